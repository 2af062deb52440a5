"""Real clusters for tests, driven through the `varde` command as a user would drive them."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import requests
from service import note_large_write

ROOT = Path(__file__).resolve().parent.parent
VARDE = Path(os.environ.get("VARDE", ROOT / "build/bin/varde"))
DATA = ROOT.parent / "shared/data"

# The nodes of tests/kept/clusters remember each other at these ports.
KEPT_PORTS = range(21990, 21996)

T = TypeVar("T")

# Tests that run side by side must not choose a port that is only about to be used, or whose node is down.
_claims: deque[socket.socket] = deque(maxlen=200)


def varde(*arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs the command. Other keywords go to subprocess.run."""
    options.setdefault("timeout", 300)
    command = [str(VARDE), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert not check or done.returncode == 0, f"{' '.join(command)}\n{done.stdout}{done.stderr}"
    if {"import", "generate", "restore"} & set(command[1:2]):
        note_large_write()
    return done


def wait_until(condition: Callable[[], T], timeout: float = 30) -> T:
    """The condition's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still not true after {timeout} s"
        time.sleep(0.05)
    return value


def thread_states(pid: int) -> list[str]:
    states = []
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            states.append(stat.read_text().rpartition(")")[2].split()[0])
    return states


def free_ports(count: int) -> int:
    """The first of some consecutive free ports, below those that outgoing connections take."""
    while True:
        first = random.SystemRandom().randrange(20000, 32000 - count)
        if first < KEPT_PORTS.stop and first + count > KEPT_PORTS.start:
            continue
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
                _claims.append(socket.socket(socket.AF_UNIX))
                _claims[-1].bind(f"\0varde-test-port-{port}")
        except OSError:
            continue
        return first


def answers(url: str) -> bool:
    try:
        return requests.get(f"{url}/health", timeout=5).ok
    except requests.ConnectionError:
        return False


@contextmanager
def lone_node(data: Path, port: int, *options: str) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `varde node` as on a machine of its own, and kills it at the end."""
    command = [str(VARDE), "node", f"--data={data}", f"--listen=127.0.0.1:{port}", "--memory=128MB", *options]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: process.poll() is not None or answers(f"http://127.0.0.1:{port}"))
            assert process.poll() is None
            yield process
        finally:
            process.kill()


def notes_of(pid: int) -> list[Path]:
    """The shared memory in which a running node notes what it has synced. A reboot deletes it."""
    return [Path(name) for name in re.findall(r"/dev/shm/varde-\S+", Path(f"/proc/{pid}/maps").read_text())]


class Node:
    def __init__(self, cluster: "Cluster", listing: dict[str, Any]) -> None:
        self.cluster = cluster
        self.id: int = listing["id"]
        self.url: str = listing["url"]
        self.peer: str = listing["peer"]
        self.data = Path(listing["data"])
        self.log = cluster.dir / f"node-{self.id}.log"

    @property
    def pid(self) -> int:
        return int(next(node["pid"] for node in self.cluster.listing() if node["id"] == self.id))

    @property
    def alive(self) -> bool:
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return False
        return "State:\tZ" not in status or "Threads:\t1\n" not in status

    def kill(self) -> None:
        if self.alive:
            os.kill(self.pid, signal.SIGKILL)
        wait_until(lambda: not self.alive)

    def reboot(self) -> None:
        """Kills it, and leaves its machine as a reboot would."""
        notes = notes_of(self.pid)
        self.kill()
        for note in notes:
            note.unlink()

    def stop(self) -> None:
        """A planned stop."""
        varde("cluster", "stop", "--dir", self.cluster.dir, "--node", self.id)

    def start(self) -> None:
        """Returns when the node answers. Cluster.up also waits for leaders."""
        varde("cluster", "start", "--dir", self.cluster.dir, "--node", self.id)

    def pause(self) -> None:
        """Returns once every thread has stopped, which on a busy machine is well after the signal."""
        os.kill(self.pid, signal.SIGSTOP)
        wait_until(lambda: all(state in "TtZ" for state in thread_states(self.pid)))

    def resume(self) -> None:
        os.kill(self.pid, signal.SIGCONT)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data)


class Cluster:
    """Keywords become options of `varde cluster up`: shard_features=50 is --shard-features=50."""

    def __init__(self, directory: Path, nodes: int = 3, **options: object) -> None:
        self.dir = directory
        self.nodes: list[Node] = []
        # Twice the ports that it needs, so that a test can grow it.
        options.setdefault("memory", "256MB")
        options.setdefault("base_port", free_ports(4 * nodes + 4))
        self.up(nodes=nodes, **options)

    def up(self, **options: object) -> None:
        """Starts the nodes that are down, and waits until all serve."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        varde("cluster", "up", "--dir", self.dir, *flags)
        self.nodes = [Node(self, listing) for listing in self.listing()]

    def down(self) -> None:
        varde("cluster", "down", "--dir", self.dir)

    def listing(self) -> list[dict[str, Any]]:
        return list(json.loads((self.dir / "cluster.json").read_text())["nodes"])

    def node(self, node_id: int) -> Node:
        return next(node for node in self.nodes if node.id == node_id)

    @property
    def url(self) -> str:
        """Of the first node that is alive."""
        return next(node.url for node in self.nodes if node.alive)

    def status(self) -> dict[str, Any]:
        reply = requests.get(f"{self.url}/cluster", timeout=15)
        reply.raise_for_status()
        return dict(reply.json())
