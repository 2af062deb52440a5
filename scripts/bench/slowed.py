"""Many slow one-thread nodes on a few cores, so that one machine can show what saturation does to a cluster.

Only the loops are slowed. Logs, merges, packets and syncs stay cheap, which flatters the database.
"""

import argparse
import json
import math
import mmap
import statistics
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from servers import HERE, Report, Setup, Varde, p99, run, running, scratch_folder

DAY_OF_A_NODE = 238  # Operations a second. Slowed about five times, a node is then as busy as one of 120.
USUAL_LOAD = 0.56
BAD = {"search": 100, "fix": 250}  # A second is bad if a p99 is above these milliseconds.
SLOT, SLOT_BYTES, FILE_BYTES = "dqqq", 64, 65536  # As in slowed.c.
STEADY = ["--shift-seconds", 1e6, "--seed", 1, "--edits", 0]  # The same towns stay busy.


class Slowed(Varde):
    def __init__(self, setup: Setup, folder: Path, nodes: int) -> None:
        super().__init__(setup, folder / "cluster", nodes)
        self.library, self.slots = folder / "slowed.so", folder / "slots"
        run(["clang-19", "-O2", "-shared", "-fPIC", HERE / "slowed.c", "-o", self.library])
        self.slots.write_bytes(bytes(FILE_BYTES))
        with self.slots.open("r+b") as file:
            self.shared = mmap.mmap(file.fileno(), FILE_BYTES)
        self.pool = ThreadPoolExecutor(8)
        self.busy: dict[int, list[float]] = {}  # By Unix second, each node's share of it, in rising order.
        self.slow(1)

    def start(self, *options: object) -> None:
        super().start("--zones", 3, *options)

    def cluster(self, action: str, *options: object) -> None:
        preload = ["env", f"LD_PRELOAD={self.library}", f"SLOW_FILE={self.slots}"]
        command = [*preload, self.program, "cluster", action, "--dir", self.folder, *options]
        run(self.setup.as_server(*command), quiet=True)

    def slow(self, factor: float, node: int | None = None) -> None:
        for each in range(1, self.nodes + 1) if node is None else [node]:
            struct.pack_into("d", self.shared, SLOT_BYTES * each, factor)

    def idle_seconds(self) -> list[float]:
        now = time.monotonic_ns()
        slots = (struct.unpack_from(SLOT, self.shared, SLOT_BYTES * (i + 1)) for i in range(self.nodes))
        return [(idle + (now - since if since else 0)) / 1e9 for _, idle, since, _ in slots]

    def busy_for(self, seconds: float) -> list[float]:
        began, before = time.monotonic(), self.idle_seconds()
        time.sleep(seconds)
        passed = time.monotonic() - began
        return sorted(
            1 - (now - then) / passed for then, now in zip(before, self.idle_seconds(), strict=True)
        )

    def tune(self, factor: float, until: float, load: float = USUAL_LOAD) -> float:
        """Under a warm-up, seeks the slowing at which the median node is so busy."""
        self.slow(factor)
        while time.time() + 1 < until:
            factor *= min(1.2, max(0.8, math.sqrt(load / max(statistics.median(self.busy_for(1)), 0.01))))
            self.slow(factor := max(factor, 1))
        return factor

    def watch(self, until: float) -> None:
        while (now := time.time()) < until:
            self.busy[int(now)] = self.busy_for(int(now) + 1 - now)

    def offer(self, start: int, seconds: int, *options: object, warm_up: int = 0) -> Future[Report]:
        """In the background. It measures from the Unix second `start`, and fails if an answer is wrong."""
        span = ["--start-at", start - warm_up, "--warm-up", warm_up, "--seconds", seconds]
        path = self.folder / f"report-{time.monotonic_ns()}"
        command = self.setup.as_client(*self.generator(), "--json", path, "--samples", 30, *span, *options)

        def bench() -> Report:
            text = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
            return dict(json.loads(path.read_text()), text=text)

        return self.pool.submit(bench)

    def check_answers(self) -> None:
        """Of all runs together, since each has seen the others' writes."""
        command = self.setup.as_client(self.program, "bench", "--report", *self.folder.glob("records/*.run"))
        lines = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
        [verdict] = (line for line in lines if line.startswith(("checked", "NOT CHECKED")))
        print(verdict)
        if not verdict.endswith(": 0 wrong"):
            raise ValueError("answers were wrong or went unchecked")

    def print_seconds(self, seconds: range, **reports: Report) -> None:
        print(
            "second  busy %: median, most", *(f"| {name}: done, search p50, p99, fix p99" for name in reports)
        )
        for at in seconds:
            busy = self.busy.get(at, [math.nan])
            cells = (
                f"|{one.get('operations', 0):{len(name) + 7}}{one.get('search', {}).get('p50', 0):12.0f}"
                f"{p99(one, 'search'):5.0f}{p99(one, 'fix'):9.0f}"
                for name, report in reports.items()
                for one in [second_of(report, at)]
            )
            print(f"{at - seconds.start:6}{100 * statistics.median(busy):16.0f}{100 * busy[-1]:6.0f}", *cells)


def second_of(report: Report, at: int) -> Report:
    return next((second for second in report["timeline"] if second["time"] == at), {})


def bad_seconds(report: Report, seconds: range, kinds: tuple[str, ...] = tuple(BAD)) -> list[int]:
    def is_bad(second: Report) -> bool:
        return bool(second.get("failed")) or any(p99(second, kind) > BAD[kind] for kind in kinds)

    return [at - seconds.start for at in seconds if is_bad(second_of(report, at))]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    Setup.add_arguments(parser, features="4M")
    parser.add_argument("--nodes", type=int, default=21, help="[%(default)s]")
    parser.add_argument("--day", type=int, default=DAY_OF_A_NODE, help="the rate of a node [%(default)s]")
    parser.set_defaults(memory_mb=400)


@contextmanager
def slowed(given: argparse.Namespace) -> Iterator[Slowed]:
    """Loaded, and not slowed yet."""
    setup = Setup.of(given)
    with scratch_folder(setup) as folder, running(cluster := Slowed(setup, folder, given.nodes)):
        cluster.load()
        cluster.wait_for(lambda status: True)
        yield cluster
