"""What a costly request must leave alone: a node's memory, and everybody else's requests."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import pytest
from cluster import Cluster
from service import Service, point, update

T = TypeVar("T")


def megabytes(cluster: Cluster, figure: str) -> int:
    status = Path(f"/proc/{cluster.node(1).pid}/status").read_text()
    return int(status.partition(f"{figure}:")[2].split()[0]) // 1024


def peak_mb(cluster: Cluster) -> int:
    """Of the first node."""
    return megabytes(cluster, "VmHWM")


def forget_peak(cluster: Cluster) -> int:
    """Gives what the first node has now."""
    Path(f"/proc/{cluster.node(1).pid}/clear_refs").write_text("5")
    return megabytes(cluster, "VmRSS")


def count_only_what_is_held(monkeypatch: pytest.MonkeyPatch) -> None:
    """For nodes that start afterwards. What their allocator keeps for some seconds depends on the machine."""
    monkeypatch.setenv("MALLOC_CONF", "dirty_decay_ms:0")


def at_once(clients: int, send: Callable[[int], T]) -> list[T]:
    with ThreadPoolExecutor(clients) as pool:
        return list(pool.map(send, range(clients)))


@contextmanager
def bystander(service: Service) -> Iterator[None]:
    """It searches and fixes meanwhile, on a connection of its own. Each request must succeed."""
    name, ended = service.collection(), threading.Event()
    [own] = service.add(name, point(-70, -30, n=0))

    def work() -> None:
        for number in range(1, 10**9):
            service.commit(update(name, own, n=number))
            [found] = service.features(name, bbox="-71,-31,-69,-29")
            assert found["properties"] == {"n": number}
            if ended.wait(0.02):
                return

    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        try:
            yield
        finally:
            ended.set()
        working.result()
