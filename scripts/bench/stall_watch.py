"""Tells whether a node's slow seconds were its own doing or its disk's.

Beside the node's counters, it times small reads and syncs of its own on the same disk, from outside the
node's control group, and a sleep, which shows whether the whole machine stood still.
"""

import json
import mmap
import os
import random
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from servers import Report, Varde, outside_gates, p99

PAGE, PAGES = 4096, 4096
COUNTERS = {
    "loop ms": ("varde_loop_turn_seconds_sum", 1e3),
    "log ms": ("varde_log_write_seconds_sum", 1e3),
    "merges": ("varde_merges_total", 1),
    "checkpoints": ("varde_checkpoints_total", 1),
}
GAUGES = {
    "longest turn ms": ("varde_loop_longest_turn_seconds", 1e3),
    "merges due": ("varde_merge_backlog", 1),
    "memory MB": ("process_resident_memory_bytes", 1e-6),
    "descriptors": ("process_open_fds", 1),
}
PROBES = ("read ms", "sync ms", "sleep ms")


class StallWatch:
    def __init__(self, node: Varde) -> None:
        self.node = node
        self.process = Path(f"/proc/{node.listing()[0]['pid']}")
        self.seconds: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self.done = threading.Event()

    def probe(self, name: str, call: Callable[[], object]) -> None:
        """Each second has the longest call that overlapped it."""
        while not self.done.wait(0.02):
            began = time.time()
            call()
            ended = time.time()
            for second in range(int(began), int(ended) + 1):
                figures = self.seconds[second]
                figures[name] = max(figures.get(name, 0), 1e3 * (ended - began))

    def metrics(self) -> dict[str, float]:
        with urllib.request.urlopen(f"{self.node.url}/metrics", timeout=120) as reply:
            samples = (line.split() for line in reply.read().decode().splitlines() if line[0] != "#")
            return {name: float(value) for name, value in samples}

    def totals(self, metrics: dict[str, float]) -> dict[str, float]:
        device = self.node.folder.stat().st_dev
        disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        io = dict(line.split(": ") for line in (self.process / "io").read_text().splitlines())
        return {name: metrics[metric] * unit for name, (metric, unit) in COUNTERS.items()} | {
            "major faults": int((self.process / "stat").read_text().rpartition(")")[2].split()[9]),
            "node read MB": int(io["read_bytes"]) / 1e6,
            "node wrote MB": int(io["write_bytes"]) / 1e6,
            "disk read MB": int(disk[2]) * 512 / 1e6,
            "disk wrote MB": int(disk[6]) * 512 / 1e6,
            "disk discarded MB": int(disk[13]) * 512 / 1e6,
        }

    def count(self) -> None:
        before = self.totals(self.metrics())
        while not self.done.wait(1 - time.time() % 1):
            second = round(time.time()) - 1
            now = self.totals(metrics := self.metrics())
            self.seconds[second] |= {name: now[name] - before[name] for name in now}
            self.seconds[second] |= {name: metrics[metric] * unit for name, (metric, unit) in GAUGES.items()}
            before = now

    @contextmanager
    def running(self) -> Iterator[None]:
        file = os.open(self.node.folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT)
        with mmap.mmap(-1, PAGE * PAGES) as contents, mmap.mmap(-1, PAGE) as page:
            contents.write(random.randbytes(len(contents)))
            os.write(file, contents)
            os.fsync(file)
            calls: list[Callable[[], object]] = [
                lambda: os.preadv(file, [page], PAGE * random.randrange(1, PAGES)),
                lambda: os.pwritev(file, [page], 0, os.RWF_DSYNC),
                lambda: time.sleep(0.001),
            ]
            with ThreadPoolExecutor(len(calls) + 1) as pool:
                jobs = [*(pool.submit(self.probe, *each) for each in zip(PROBES, calls, strict=True))]
                jobs.append(pool.submit(self.count))
                try:
                    yield
                finally:
                    self.done.set()
                    for job in jobs:
                        job.result()
        os.close(file)

    def explain(self, report: Report, log: Path) -> list[str]:
        """Writes each second to the log."""
        timeline = report["timeline"]
        rows = [
            {"second": index, "search p99": p99(each, "search"), "fix p99": p99(each, "fix")}
            | self.seconds[each["time"]]
            for index, each in enumerate(timeline)
        ]
        log.write_text("".join(json.dumps(row) + "\n" for row in rows))
        stalls = sorted((row for row in rows if row["search p99"] > 50), key=lambda row: -row["search p99"])
        shared = sum(max(row.get(name, 0) for name in PROBES) > row["search p99"] / 4 for row in stalls)
        counts = f"{len(outside_gates(timeline))} of {len(rows)} seconds were outside the gates"
        blame = (
            f"{len(stalls)} had a search p99 above 50 ms; in {shared} of those a probe took a quarter of it"
        )
        names = dict.fromkeys(name for row in rows for name in row if name != "second")
        usual = {name: sorted(row.get(name, 0) for row in rows)[len(rows) // 2] for name in names}

        def show(row: dict[str, float]) -> str:
            return ", ".join(f"{name} {round(value, 1):g}" for name, value in row.items())

        return [
            f"{counts}; {blame}",
            f"medians: {show(usual)}",
            *(f"stall: {show(row)}" for row in stalls[:3]),
        ]
