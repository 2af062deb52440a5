"""What a released program left on disk in some situation, kept so that no test needs that program.

A scene is a function that plays the situation and returns what its tests must know. It runs once, when its
archive is missing and VARDE_RELEASES names a folder that has VERSION/varde. No archive is ever made again.
"""

import fcntl
import itertools
import json
import os
import shutil
import tarfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import cluster as harness
import pytest
import service
from cluster import Cluster, Node, notes_of, wait_until
from conftest import CRASH
from service import Json, Service
from staff import Staff

from upgrade.releases import FORMAT, is_well_as_a_copy

T = TypeVar("T")

KEPT = harness.ROOT / "tests/kept/scenes"
PATIENCE = 180
# Nodes remember each other's ports. These are below those of free_ports().
PORTS = range(19_000, 20_000, 20)


def revived(kind: type[T], **attributes: object) -> T:
    """A test's helper, without the set-up that a scene has already done."""
    helper = object.__new__(kind)
    vars(helper).update(attributes)
    return helper


def format_at(node: Node) -> Any:
    return Service(node.url).call("GET", "/cluster", None).json().get("format")


def is_well(node: Node) -> bool:
    return is_well_as_a_copy(node.url)


class Scene:
    def __init__(self, folder: Path, port: int, patch: pytest.MonkeyPatch) -> None:
        self.folder, self.port, self.patch = folder, port, patch
        self.facts: Json = None
        self.cluster: Cluster | None = None

    def install(self, version: str) -> None:
        self.patch.setattr(harness, "VARDE", Path(os.environ["VARDE_RELEASES"], version, "varde"))

    def start(self, nodes: int = 1, **options: object) -> Cluster:
        self.cluster = Cluster(self.folder / "cluster", nodes, base_port=self.port, **options)
        return self.cluster

    def reopen(self) -> Cluster:
        """On this version, as after a power cut. It does not wait for the nodes to serve."""
        self.cluster = revived(Cluster, dir=self.folder / "cluster")
        for node in self.cluster.listing():
            Node(self.cluster, node).start()
        self.cluster.nodes = [Node(self.cluster, node) for node in self.cluster.listing()]
        return self.cluster

    def upgraded(self) -> Cluster:
        cluster = self.reopen()
        wait_until(
            lambda: all(is_well(node) and format_at(node) == FORMAT for node in cluster.nodes), PATIENCE
        )
        return cluster

    def staff(self) -> Staff:
        """The same accounts, with new tokens."""
        cluster = self.reopen()
        cluster.up()
        return Staff(cluster)

    def cut_the_power(self) -> None:
        if self.cluster:
            alive = [node for node in self.cluster.nodes if node.alive]
            notes = [note for node in alive for note in notes_of(node.pid)]
            for node in alive:
                node.kill()
            for note in notes:
                note.unlink(missing_ok=True)

    def forget_the_cluster(self) -> None:
        self.cut_the_power()
        self.cluster = None
        shutil.rmtree(self.folder / "cluster")

    def pack(self, archive: Path) -> None:
        """Certificates expire, and `varde cluster` makes new ones."""
        for log in self.folder.glob("cluster/node-*.log"):
            log.unlink()
        shutil.rmtree(self.folder / "cluster/tls", ignore_errors=True)
        for path in self.folder.glob("cluster/cluster.json"):
            listing = json.loads(path.read_text())
            listing["nodes"] = [node | {"pid": 0, "data": ""} for node in listing["nodes"]]
            path.write_text(json.dumps(listing))
        (self.folder / "facts.json").write_text(json.dumps(self.facts))
        archive.parent.mkdir(parents=True, exist_ok=True)
        with tarfile.open(archive, "x:xz") as made:
            made.add(self.folder, ".")


def make(play: Callable[[Scene], Json], version: str, folder: Path, port: int, archive: Path) -> None:
    folder.mkdir()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(service, "_numbers", itertools.count(1_000_000))  # Beyond the names that tests make.
        scene = Scene(folder, port, patch)
        scene.install(version)
        try:
            scene.facts = play(scene)
        finally:
            scene.cut_the_power()
    scene.pack(archive)
    shutil.rmtree(folder)


@contextmanager
def opened(play: Callable[[Scene], Json], version: str, folder: Path) -> Iterator[Scene]:
    archive = KEPT / play.__name__ / f"{version}.tar.xz"
    port = PORTS[zlib.crc32(f"{play.__name__} {version}".encode()) % len(PORTS)]
    with open(f"/tmp/varde-scene-{port}", "w") as turn, pytest.MonkeyPatch.context() as patch:
        fcntl.flock(turn, fcntl.LOCK_EX)
        if not archive.exists() and "VARDE_RELEASES" in os.environ:
            make(play, version, folder, port, archive)
        with tarfile.open(archive) as kept:
            kept.extractall(folder)
        scene = Scene(folder, port, patch)
        scene.facts = json.loads((folder / "facts.json").read_text())
        try:
            yield scene
        finally:
            scene.cut_the_power()
    for log in folder.glob("cluster/node-*.log"):
        shutil.rmtree(log.with_suffix(""))
        assert not CRASH.search(log.read_text(errors="replace")), log
