#!/usr/bin/python3
"""Under the mix, rebuilds one of three nodes on an empty disk, and then fills a fourth.

Prints how quickly each got its data, and the mix's p99 before, during and after. Fails if an answer is wrong.
"""

import argparse
import os
import signal
import statistics
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from repair import under_load
from servers import Report, Setup, Varde, limit_memory, p99, running, scratch_folder

FULL = 0.9  # Of an even share. The last shards of a filling are moved at leisure.


def data_file_sizes(folder: Path) -> list[int]:
    sizes = []
    for path in folder.rglob("*.data"):
        with suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sizes


def await_bytes(node: Report, wanted: float, limit: float) -> str:
    began = time.monotonic()
    while (held := sum(data_file_sizes(Path(node["data"])))) < wanted and time.monotonic() - began < limit:
        time.sleep(0.2)
    return f"{held / 1e6:.0f} of {wanted / 1e6:.0f} MB at {held / 1e6 / (time.monotonic() - began):.0f} MB/s"


def print_phase(report: Report, name: str, start: float, end: float, result: str) -> None:
    seconds = [second for second in report["timeline"] if start - 1 < second["time"] <= end]
    tails = {kind: [p99(second, kind) for second in seconds] for kind in ("search", "fix")}
    figures = (f"{kind} {statistics.median(each):.1f} ({max(each):.0f})" for kind, each in tails.items())
    failed = sum(second["failed"] for second in seconds)
    print(f"{name}: {end - start:.0f} s; {', '.join(figures)}; {failed} failed; {result}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="4800k")
    parser.add_argument("--rate", type=int, default=1700, help="operations a second [%(default)s]")
    parser.add_argument("--calm", type=int, default=30, help="seconds before each copying [%(default)s]")
    parser.add_argument("--limit", type=int, default=600, help="seconds for each [%(default)s]")
    parser.add_argument("--cgroup", type=Path, help="an empty memory control group, for all the nodes")
    parser.add_argument("--limit-mb", type=int, default=20480, help="of that [%(default)s]")
    given = parser.parse_args()
    setup = replace(Setup.of(given), heavy=True, cgroup=given.cgroup)
    if given.cgroup:
        limit_memory(given.cgroup, given.limit_mb)

    phases: list[tuple[str, float, float, str]] = []
    with scratch_folder(setup) as folder, running(cluster := Varde(setup, folder)):

        def end_phase(name: str, result: str = "") -> None:
            phases.append((name, phases[-1][2] if phases else began, time.time(), result))
            print(name, result, flush=True)

        cluster.load()
        time.sleep(given.calm)  # For the last merges.
        with under_load(cluster, given.rate, "--samples", 5, "--audit", 200, warm_up=20) as report:
            began = time.time()
            time.sleep(given.calm)
            end_phase("calm")

            lost = cluster.listing()[-1]
            whole = sum(shard["bytes"] for shard in cluster.status()["shards"])
            os.kill(lost["pid"], signal.SIGKILL)
            time.sleep(3)
            for path in Path(lost["data"]).glob("lane-*/*"):
                path.unlink()
            end_phase("loss")
            time.sleep(given.calm / 2)
            end_phase("two nodes")
            cluster.cluster("start", "--node", lost["id"])
            end_phase("rebuilding", await_bytes(lost, FULL * whole, given.limit))
            time.sleep(given.calm)
            end_phase("after")

            cluster.cluster("up", "--nodes", 4)
            end_phase("filling", await_bytes(cluster.listing()[-1], FULL * whole * 3 / 4, given.limit))
        print("The p99 of each second, in ms: the median (and the worst)")
        for phase in phases:
            print_phase(report, *phase)
        print(f"{report['wrong']} of {report['checked']} answers wrong")


if __name__ == "__main__":
    main()
