"""What the fault tests share. FAULT_SECONDS lengthens each run, and FAULT_SEED chooses other faults."""

import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Generic, Protocol, Self, TypeVar

from cluster import VARDE, varde

SECONDS = float(os.environ.get("FAULT_SECONDS", "20"))
SEED = int(os.environ.get("FAULT_SEED", "1"))
WINDOW = "10s"

N = TypeVar("N")


class Served(Protocol):
    url: str


@contextmanager
def checked(nodes: Sequence[Served], folder: Path, *options: str) -> Iterator[list[str]]:
    """Two client processes work throughout the block, and their merged history is checked after it.

    The block must heal its faults. It may add arguments for that check to the list.
    """
    more: list[str] = []
    urls = ",".join(node.url for node in nodes)
    files = [folder / f"history-{index}" for index in range(2)]
    command = [str(VARDE), "check", "--url", urls, "--seconds=1e6", f"--recent-window={WINDOW}", *options]
    clients = [
        subprocess.Popen([*command, f"--out={file}"], stdout=subprocess.PIPE, text=True) for file in files
    ]
    try:
        for client in clients:
            assert client.stdout and client.stdout.readline().startswith("running")
        yield more
        for client in clients:
            client.send_signal(signal.SIGINT)
        assert [client.wait(timeout=300) for client in clients] == [0, 0]
    finally:
        for client in clients:
            client.kill()
    verdict = varde("check", *files, *more).stdout
    print(verdict)
    assert re.search(r"\b[1-9]\d* commits", verdict)


class Troublemaker(Generic[N]):
    """Each method of a subclass is one fault, from its start to its end."""

    def __init__(self, nodes: list[N], seed: int = SEED) -> None:
        self.nodes: list[N] = nodes
        self.random = random.Random(seed)

    def rage(self, faults: list[Callable[[Self], None]]) -> None:
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            for fault in self.random.sample(faults, len(faults)):
                self.wait()
                fault(self)

    def wait(self) -> None:
        time.sleep(self.random.uniform(0.1, 2.5))

    def outage(self, nodes: list[N], begin: Callable[[N], None], end: Callable[[N], None]) -> None:
        for node in nodes:
            begin(node)
        self.wait()
        for node in nodes:
            end(node)

    def some_nodes(self) -> list[N]:
        return self.random.sample(self.nodes, self.random.choice([1, 1, 2]))
