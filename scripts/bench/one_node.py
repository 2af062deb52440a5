"""A single node, watched from outside, for the benchmarks of storage."""

import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from servers import Report, Setup, Varde, run, running, scratch_folder

WARM_UP = 5
RECENT_SECONDS = 10  # Instead of five minutes, so that a run need not wait for versions to grow old.


@dataclass(frozen=True)
class Searches:
    """A pass over some areas. `content` digests the features found, and `versions` their timestamps too."""

    found: int
    content: str
    versions: str
    p50_us: int
    p99_us: int
    cpu_us: float  # Of the whole node, for each search.


class OneNode(Varde):
    def __init__(self, setup: Setup, folder: Path, loops: int) -> None:
        super().__init__(replace(setup, node_threads=loops), folder, nodes=1)

    def start(self, *options: object) -> None:
        super().start(f"--recent-window={RECENT_SECONDS}s", *options)

    def load(self, *more: object) -> float:
        started = time.monotonic()
        options = [*self.setup.map_options(), "--threads", self.setup.threads, *more]
        run(self.setup.as_client(self.program, "generate", "--url", self.url, *options), quiet=True)
        return time.monotonic() - started

    @property
    def pid(self) -> int:
        return int(self.listing()[0]["pid"])

    def memory_mb(self, field: str = "VmRSS") -> int:
        lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024

    def data_files(self) -> list[Path]:
        return list(Path(self.listing()[0]["data"]).rglob("*.data"))

    def data_mb(self) -> int:
        total = 0
        for path in self.data_files():
            with suppress(FileNotFoundError):
                total += path.stat().st_size
        return total >> 20

    def old_versions(self) -> int:
        """Counts each copy of a feature that lies in several shards."""
        return sum(shard.get("oldVersions", 0) for shard in self.status()["shards"])

    def probe(self, *options: object) -> dict[str, Any]:
        command = self.setup.as_client(self.program, "probe", "--url", self.url, *options)
        return dict(json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout))

    def renew(self, share: float = 1, seed: int = 1) -> None:
        """Gives that share of the features a new version."""
        self.probe("--seed", seed, "renew", "--share", share, "--threads", self.setup.threads)

    def search(self, count: int, snapshot: str | None = None, seed: int = 1) -> Searches:
        before = self.cpu_seconds()
        found = self.probe(
            "--seed", seed, "search", "--searches", count, *(["--snapshot", snapshot] if snapshot else [])
        )
        return Searches(**found, cpu_us=(self.cpu_seconds() - before) * 1e6 / count)

    def mix(self, rate: int, seconds: int) -> Report:
        """Searches and fixes. Raises if an answer was wrong."""
        path = self.folder / "reports.json"
        options = ["--rate", rate, "--seconds", seconds, "--warm-up", WARM_UP, "--edits", 0, "--json", path]
        run(self.setup.as_client(*self.generator(), *options), quiet=True)
        return dict(json.loads(path.read_text().splitlines()[-1]))

    def settle(self) -> None:
        """Waits until merges and clean-up have left the files alone for longer than they ever pause."""
        seen, since = None, time.monotonic()
        while time.monotonic() - since < RECENT_SECONDS + 25:
            if (files := set(self.data_files())) != seen:
                seen, since = files, time.monotonic()
            time.sleep(1)


def seconds_until(condition: Callable[[], bool], limit: float = 600) -> float:
    started = time.monotonic()
    while not condition():
        if time.monotonic() - started > limit:
            raise TimeoutError(f"still waiting after {limit} s")
        time.sleep(0.5)
    return time.monotonic() - started


@contextmanager
def one_node(setup: Setup, loops: int) -> Iterator[OneNode]:
    with scratch_folder(setup) as folder, running(node := OneNode(setup, folder, loops)):
        try:
            yield node
        except Exception:
            sys.stderr.write((folder / "node-1.log").read_text())  # The folder is about to go.
            raise
