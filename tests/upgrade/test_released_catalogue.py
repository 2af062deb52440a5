"""Releases up to 0.4.0 stored the catalogue without the description that waits with new rules.

Each test has the released program do that damage, and then upgrades the cluster one node at a time.
"""

import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
import requests
from cluster import Cluster, Node, varde, wait_until
from service import Service, point

from upgrade.releases import V030, Release, from_each_release
from upgrade.test_upgrade import PATIENCE, is_well
from upgrade.test_versions import FORMAT

WELLS, FEATURES = "/collections/wells", 600
LONG_SCHEMA = {"properties": {"a": {"description": "x" * 60_000}}}


def described(node: Node) -> Any:
    return requests.get(node.url + WELLS, timeout=30).json()


def restart(nodes: Iterable[Node]) -> None:
    for node in nodes:
        node.kill()
        node.start()


class Site:
    """Three nodes keep the catalogue. The other two are a shard's majority, and so can hold up a check."""

    def __init__(self, cluster: Cluster, storage: str = "EPSG:25833") -> None:
        self.cluster = cluster
        first = Service(cluster.url)
        first.post("/collections", {"id": "wells", "storageCrs": storage, "title": "old"}, 201)
        first.add("wells", *(point(15 + n / 1000, 60) for n in range(FEATURES)))
        wait_until(self.is_spread, PATIENCE)
        self.live = Service(self.keepers[0].url)

    def is_spread(self) -> bool:
        status = self.cluster.status()
        self.keepers = [node for node in self.cluster.nodes if node.id in status["catalogue"]["replicas"]]
        self.others = [node for node in self.cluster.nodes if node not in self.keepers]
        pair = {node.id for node in self.others}
        held = any(pair <= set(shard["replicas"]) for shard in status["shards"])
        return held and len(pair) == 2 and status["moves"] == 0

    def make_large(self) -> None:
        for _ in range(18):
            self.live.collection(schema=LONG_SCHEMA)

    def checkpoint(self) -> None:
        """The catalogue takes one after 32 MiB of commands, even of those that fail."""

        def files(node: Node) -> set[str]:
            found = set()
            for path in node.data.glob("lane-*/*.data"):
                with suppress(FileNotFoundError), path.open("rb") as file:
                    if file.read(8) == b"VardeCat":
                        found.add(str(path))
            return found

        before = {node: files(node) for node in self.keepers}
        for _ in range(40):
            done = all(files(node) - known for node, known in before.items())
            for _ in range(40):
                self.live.post("/collections", {"id": "wells", "schema": LONG_SCHEMA}, 409)
            if done:
                return
        pytest.fail("no checkpoint was taken")

    @contextmanager
    def checking(self) -> Iterator[None]:
        """Rules that came with a title are being checked throughout the block."""
        for node in self.others:
            node.pause()
        with ThreadPoolExecutor() as pool:
            pool.submit(
                requests.patch, self.live.url + WELLS, json={"title": "new", "enforce": True}, timeout=30
            )
            try:
                wait_until(lambda: all("proposedRules" in described(node) for node in self.keepers))
                time.sleep(1.5)  # Caches are saved twice a second.
                yield
            finally:
                for node in self.others:
                    node.resume()
        wait_until(lambda: described(self.keepers[0]).get("enforce"), PATIENCE)

    def settle(self) -> None:
        wait_until(lambda: is_well(self.keepers[0]), PATIENCE)

    def upgrade(self, *, closes: bool = False) -> None:
        restart(self.cluster.nodes)
        nodes, is_done = self.cluster.nodes, has_only_closed_collections if closes else is_well
        wait_until(lambda: all(is_done(node) and format_at(node) == FORMAT for node in nodes), PATIENCE)

    def expect_everywhere(self, title: str) -> None:
        made = self.live.collection()
        for count, node in enumerate(self.cluster.nodes):
            service = Service(node.url)
            assert service.get(WELLS)["title"] == title
            assert len(service.features("wells", bbox="14,59,16,61")) == FEATURES
            assert len(service.features(made)) == count
            service.add("wells", point(17, 60))
            service.add(made, point(17, 60))


def has_only_closed_collections(node: Node) -> bool:
    status = varde("status", "--url", node.url, check=False)
    problems = status.stdout.rpartition("\n\n")[2].splitlines()
    problems = [line for line in problems if not line.endswith("See its log.") or "takes no work" in line]
    return status.returncode == 2 and all(" is closed, since " in line for line in problems)


def format_at(node: Node) -> Any:
    return requests.get(f"{node.url}/cluster", timeout=30).json().get("format")


@pytest.fixture
def site(make_cluster: Callable[..., Cluster], release: Release) -> Site:
    with release.installed():
        return Site(make_cluster(nodes=5, threads=1, shard_features=40))


@from_each_release
def test_a_node_whose_cache_has_frozen_follows_again(site: Site, release: Release) -> None:
    frozen = site.keepers[-1]
    with release.installed(), site.checking():
        restart([frozen])
    Service(frozen.url).get(f"/collections/{site.live.collection()}", 404)

    restart([frozen])
    assert wait_until(lambda: described(frozen).get("title")) == "new"
    site.upgrade()
    site.expect_everywhere("new")


@from_each_release
def test_a_collection_that_has_lost_its_crs_is_closed_until_that_is_named(
    site: Site, release: Release
) -> None:
    site.make_large()
    with release.installed(), site.checking():
        site.checkpoint()
        restart(site.keepers)
    assert described(site.keepers[0])["storageCrs"].endswith("CRS84")

    site.upgrade(closes=True)
    assert "'wells' is closed" in varde("status", "--url", site.live.url, check=False).stdout
    for shown in (site.live.get(WELLS), site.live.get("/collections")["collections"][-1]):
        assert "storageCrs" not in shown and "erased its storageCrs" in shown["closed"]
    for node in site.cluster.nodes:
        assert "PATCH that names its storageCrs" in Service(node.url).search("wells", 503)["detail"]
    site.live.call("PATCH", WELLS, 503, json={"title": "again"})
    site.live.call("PATCH", WELLS, 200, json={"title": "again", "storageCrs": "EPSG:25833"})
    site.expect_everywhere("again")
    site.live.call("PATCH", WELLS, 400, json={"storageCrs": "EPSG:25832"})
    assert "closed" not in site.live.get(WELLS)
    site.settle()


@pytest.mark.parametrize("release", [V030])  # 0.4.0 kept the CRS with its conversion too.
def test_an_erased_crs_is_found_although_a_later_patch_has_hidden_that(site: Site, release: Release) -> None:
    site.make_large()
    sound = site.live.collection()
    site.live.add(sound, point(180, 90), point(-180, -90), {**point(0, 0), "geometry": None})
    with release.installed(), site.checking():
        site.checkpoint()
        restart(site.keepers)
    site.live.call("PATCH", WELLS, 200, json={"title": "later"})

    site.upgrade(closes=True)
    assert [one["id"] for one in site.cluster.status()["closedCollections"]] == ["wells"]
    site.live.search("wells", 503)
    site.live.call("PATCH", WELLS, 200, json={"storageCrs": "EPSG:25833"})
    site.expect_everywhere("later")


@from_each_release
def test_a_closed_collection_takes_no_workspace_and_is_restored_closed(
    site: Site, release: Release, make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    site.make_large()
    with release.installed(), site.checking():
        site.checkpoint()
        restart(site.keepers)
    sound, commits = site.live.collection(), {}
    for name in ("wells", sound):
        workspace = "/workspaces/" + site.live.post("/workspaces", {"name": name}, 201)["id"]
        site.live.call("POST", f"{workspace}/collections/{name}/items", 201, json=point(15, 60))
        commits[name] = workspace + "/commit"
    site.upgrade(closes=True)

    varde("backup", "--url", site.live.url, tmp_path / "backup")
    assert "is closed" in site.live.call("POST", commits["wells"], 503).text
    for _ in range(2):
        site.live.call("POST", commits[sound], 200)

    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, tmp_path / "backup")
    assert "is closed" in restored.search("wells", 503)["detail"]
    restored.call("PATCH", WELLS, 200, json={"storageCrs": "EPSG:25833"})
    assert len(restored.features("wells", bbox="14,59,16,61")) == FEATURES


def change_after_a_bad_checkpoint(site: Site) -> None:
    """A replica that the released program restarts after this misses a hundred commands."""
    site.make_large()
    with site.checking():
        site.checkpoint()
    for title in (*map(str, range(98)), "last"):
        site.live.call("PATCH", WELLS, 200, json={"title": title})
    time.sleep(1.5)


@from_each_release
def test_replicas_that_differ_go_on_from_the_one_that_has_missed_nothing(
    site: Site, release: Release
) -> None:
    change_after_a_bad_checkpoint(site)
    leader = site.cluster.status()["catalogue"]["leader"]
    with release.installed():
        restart([next(node for node in site.keepers[1:] if node.id != leader)])
        site.settle()
    site.checkpoint()

    site.upgrade()
    wait_until(lambda: any("differs from its leader's" in node.log.read_text() for node in site.keepers))
    wait_until(lambda: site.cluster.status()["edition"] > 1 << 32)
    for node in site.keepers:
        restart([node])
        site.settle()
        site.expect_everywhere("last")


@from_each_release
def test_undone_changes_return_and_mixed_collections_are_closed(site: Site, release: Release) -> None:
    change_after_a_bad_checkpoint(site)
    with release.installed():
        restart(site.keepers)
        site.settle()
    names: list[str] = []
    stored: list[str] = []
    while len(stored) < 3:
        names.append(name := f"made-{len(names)}")
        site.live.post("/collections", {"id": name}, 201)
        if site.live.call("POST", f"/collections/{name}/items", None, json=point(1, 1, of=name)).ok:
            stored.append(name)
    assert stored != names, "the caches have skipped no command"

    site.upgrade(closes=True)
    site.expect_everywhere("last")
    for node in site.cluster.nodes:
        for name in (names[0], *stored):
            assert "may have mixed its features" in Service(node.url).search(name, 503)["detail"]
    for name in names:
        if not site.live.call("GET", f"/collections/{name}/items", None).ok:
            site.live.call("PATCH", f"/collections/{name}", 200, json={"storageCrs": "CRS84"})
    assert [found["properties"]["of"] for name in names for found in site.live.features(name)] == stored
