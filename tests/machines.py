"""Nodes that each have a network, a disk and a wall clock of their own, on one Linux machine.

All of it lives in private namespaces, so it needs no privilege and touches nothing outside them.
"""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest
import requests
from cluster import ROOT, VARDE, answers, wait_until

UNSHARE = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]
INSIDE = "VARDE_TEST_IN_NAMESPACES"


def run(command: str) -> None:
    subprocess.run(command.split(), check=True)


def repeated_in_namespaces(test: str, folder: Path) -> bool:
    """Runs the test again inside new namespaces. False if this is that run."""
    if INSIDE in os.environ:
        return False
    if subprocess.run([*UNSHARE, "ip", "link", "add", "type", "veth"], check=False).returncode != 0:
        pytest.skip("this machine allows no network namespaces")
    command = [*UNSHARE, sys.executable, "-m", "pytest", "-s", f"--basetemp={folder}/inside", test]
    subprocess.run(command, env=os.environ | {INSIDE: "1"}, check=True)
    return True


class Machine:
    def __init__(self, folder: Path, number: int, options: list[str]) -> None:
        self.name = f"machine{number}"
        self.address = f"10.0.0.{number}"
        self.url = f"http://{self.address}:7400"
        self.disk = folder / self.name
        self.log = folder / f"{self.name}.log"
        self.clock = folder / f"{self.name}.clock"
        self.options = options
        self.disk.mkdir()
        run(f"mount -t tmpfs -o size=500m disk {self.disk}")
        run(f"ip netns add {self.name}")
        run(f"ip link add {self.name} up master switch type veth peer name wire netns {self.name}")
        self.run(f"ip address add {self.address}/24 dev wire")
        self.run("ip link set wire up")
        self.run("ip link set lo up")
        self.run("nft add table ip faults")
        self.run("nft add chain ip faults arriving { type filter hook input priority 0 ; }")
        if number == 1:
            run(f"{VARDE} init --data={self.disk}/data")
        self.start()

    def run(self, command: str) -> None:
        run(f"ip netns exec {self.name} {command}")

    def start(self) -> None:
        clock = [f"LD_PRELOAD={self.clock.with_name('wrong_clock.so')}", f"CLOCK_ERROR={self.clock}"]
        node = [str(VARDE), "node", f"--data={self.disk}/data", f"--listen={self.address}:7400", "--insecure"]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                ["ip", "netns", "exec", self.name, "env", *clock, *node, *self.options], stderr=log
            )

    def sees_every_shard_served(self, replicas: int = 3) -> bool:
        if not answers(self.url) or not (reply := requests.get(f"{self.url}/cluster", timeout=15)).ok:
            return False
        return all(shard["leader"] and len(shard["replicas"]) >= replicas for shard in reply.json()["shards"])

    def kill(self) -> None:
        assert self.process.poll() is None, f"{self.log} ended by itself"
        self.process.kill()
        self.process.wait()

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def ignore(self, other: "Machine") -> None:
        """Silently drops what arrives from there. Clients still get through."""
        self.run(f"nft add rule ip faults arriving ip saddr {other.address} drop")

    def listen(self) -> None:
        self.run("nft flush chain ip faults arriving")

    def vanish(self) -> None:
        """Dies without closing its connections."""
        run(f"ip link set {self.name} nomaster")
        self.kill()

    def reappear(self) -> None:
        run(f"ip link set {self.name} master switch")
        self.start()

    def fill_disk(self) -> None:
        with suppress(OSError), (self.disk / "ballast").open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 20))

    def free_disk(self) -> None:
        (self.disk / "ballast").unlink()

    def set_clock(self, error_seconds: float) -> None:
        self.clock.with_suffix(".new").symlink_to(str(round(1000 * error_seconds)))
        self.clock.with_suffix(".new").rename(self.clock)


def await_service(nodes: list[Machine], replicas: int = 3) -> None:
    for machine in nodes:
        wait_until(partial(machine.sees_every_shard_served, replicas))


@contextmanager
def machines(folder: Path, count: int, *settings: str, replicas: int = 3) -> Iterator[list[Machine]]:
    """Only inside the namespaces. Fails if a node has ended by itself."""
    run(f"clang-19 -shared -fPIC -o {folder}/wrong_clock.so {ROOT}/tests/wrong_clock.c")
    run("mount -t tmpfs names /run")
    run("ip link set lo up")
    run("ip link add switch up type bridge")
    run("ip address add 10.0.0.254/24 dev switch")
    nodes: list[Machine] = []
    for number in range(1, count + 1):
        role = [f"--join={nodes[0].url}"] if nodes else [f"--replicas={replicas}", *settings]
        nodes.append(Machine(folder, number, ["--threads=1", "--memory=256MB", *role]))
        wait_until(lambda: answers(nodes[-1].url))
    await_service(nodes, replicas)
    yield nodes
    for machine in nodes:
        machine.kill()
