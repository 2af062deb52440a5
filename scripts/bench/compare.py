#!/usr/bin/python3
"""Measures Varde and PostGIS side by side: the same map, operations, cores and load generator.

Prints a table in Markdown last. Needs the programs varde and postgis_bench, in the folder of $VARDE, and the
packages under [bench] in scripts/packages.txt; `make compare` sees to both.
"""

import argparse
import random
import statistics
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path

from plot import plot_latency
from servers import Database, Report, Setup, Varde, postgis, varde

SATURATE = ("--clients", 96)
# Long edits as the mix has them at 20,000 operations a second. PostGIS is spared them.
LONG_EDITS = ("--edits", 880)

# The first open-loop trial offers each database this share of its own closed-loop peak.
FIRST_SHARE, STEP = 0.6, 0.15
# Long enough for the long edits to open, which in real use they do over an hour.
TRIAL_WARM_UP = 15
PARTS = ("costs", "gates", "heavy")


def median_rate(reports: Sequence[Report]) -> float:
    return float(statistics.median(report["rate"] for report in reports))


def next_rate(peak: float, trials: Sequence[Report]) -> float:
    """Steps until one trial has passed and one has failed, and then halves the gap between them."""
    passed = max((trial["offered"] for trial in trials if trial["passed"]), default=None)
    failed = min((trial["offered"] for trial in trials if not trial["passed"]), default=None)
    if passed is None:
        return FIRST_SHARE * peak if failed is None else float(max(failed - STEP * peak, failed / 2))
    return float(passed + STEP * peak if failed is None else (passed + failed) / 2)


class Comparison:
    def __init__(self, given: argparse.Namespace) -> None:
        self.given = given
        self.timing = ("--seconds", given.seconds, "--warm-up", 3)
        self.trials: list[str] = []
        self.rows = [
            "| Measure | Varde | PostGIS | Varde is better by | Target |",
            "| --- | --- | --- | --- | --- |",
        ]

    def add(
        self, measure: str, ours: Sequence[float], theirs: Sequence[float], target: float, less: bool = False
    ) -> None:
        def spread(values: Sequence[float]) -> str:
            digits = 0 if min(values) >= 100 else 1
            middle, low, high = (
                f"{value:,.{digits}f}" for value in (statistics.median(values), min(values), max(values))
            )
            return middle if len(values) == 1 else f"{middle} ({low} to {high})"

        above, below = (
            statistics.median(theirs if less else ours),
            statistics.median(ours if less else theirs),
        )
        ratio = f"{above / below:.1f}x" if below > 0 else "-"
        self.rows.append(f"| {measure} | {spread(ours)} | {spread(theirs)} | {ratio} | {target}x |")

    def alternate(self, ours: Callable[[int], Report], theirs: Callable[[int], Report]) -> list[list[Report]]:
        """Each is given the same seeds."""
        runs = [
            (ours(seed), theirs(seed))
            for seed in range(len(self.rows) * 100, len(self.rows) * 100 + self.given.repeats)
        ]
        return [list(side) for side in zip(*runs, strict=True)]

    def run(self, database: Database, *options: object) -> Callable[[int], Report]:
        def once(seed: int) -> Report:
            print(f"\n== {database.name}", *options, flush=True)
            return database.bench(*self.timing, "--seed", seed, *options)[0]

        return once

    def per_cpu(
        self, measure: str, target: float, ours: Callable[[int], Report], theirs: Callable[[int], Report]
    ) -> list[list[Report]]:
        sides = self.alternate(ours, theirs)
        first, second = ([report["perCpuSecond"] for report in side] for side in sides)
        self.add(f"{measure}, per CPU-second", first, second, target)
        return sides

    def load(self, ours: Database, theirs: Database) -> None:
        self.add("Bulk load to searchable, seconds", [ours.load()], [theirs.load()], 4, less=True)
        self.add(
            "Disk per replica, MB",
            [ours.bytes_per_replica() / 1e6],
            [theirs.bytes_per_replica() / 1e6],
            2,
            less=True,
        )
        for database in (ours, theirs):
            self.run(database, *SATURATE, "--fixes", 0, "--shift-seconds", 0.1)(0)  # Fills the caches.

    def costs(self, ours: Database, theirs: Database) -> None:
        searches = (*SATURATE, "--fixes", 0)
        for encoding, option, target in (("binary", (), 6), ("GeoJSON", ("--geojson",), 4)):
            self.per_cpu(
                f"Searches alone, {encoding}",
                target,
                self.run(ours, *searches, *option),
                self.run(theirs, *searches, *option, "--unedited"),
            )
        mix = self.per_cpu(
            "The mix, binary, routed", 5, self.run(ours, *SATURATE, *LONG_EDITS), self.run(theirs, *SATURATE)
        )
        casual = self.run(ours, *SATURATE, *LONG_EDITS, "--geojson", "--any-node", "--no-token")
        self.per_cpu(
            "The mix, GeoJSON, any node, no token", 2.5, casual, self.run(theirs, *SATURATE, "--geojson")
        )

        # At its very peak an open loop's queue grows without end.
        rate = round(0.9 * median_rate(mix[1]))
        sides = self.alternate(self.run(ours, "--rate", rate), self.run(theirs, "--rate", rate))
        for kind in ("search", "fix"):
            first, second = ([report[kind]["p99"] for report in side] for side in sides)
            self.add(
                f"p99 of a {kind} at {rate:,} a second (90% of PostGIS's peak), ms",
                first,
                second,
                3,
                less=True,
            )
        fixes = (*SATURATE, "--searches", 0)
        self.per_cpu("Fixes alone", 4, self.run(ours, *fixes), self.run(theirs, *fixes, "--connections", 12))

    def gates(self, ours: Varde, theirs: Database) -> None:
        # Otherwise the kernel often leaves two loops on one core for a tick. PostGIS's primary needs all.
        ours.give_each_node_a_core()
        peaks = {database: self.run(database, *SATURATE)(1)["rate"] for database in (ours, theirs)}
        curves: dict[str, list[Report]] = {database.name: [] for database in peaks}
        timing = ("--seconds", self.given.trial_seconds, "--warm-up", TRIAL_WARM_UP)
        for _ in range(self.given.trials):
            seed = random.getrandbits(48)
            for database, peak in peaks.items():
                rate = round(next_rate(peak, curves[database.name]), -2)
                print(f"\n== {database.name}: {rate / peak:.0%} of its peak", flush=True)
                curves[database.name] += database.bench(*timing, "--seed", seed, "--rate", rate)
        if self.given.plot:
            self.given.plot.write_text(plot_latency(curves))
        for (name, runs), peak in zip(curves.items(), peaks.values(), strict=True):
            self.trials.append(f"{name}, peak {peak:.0f}. Search/fix p99 in ms, * if inside the gates")
            self.trials.append(
                "  ".join(
                    f"{run['offered']:.0f}: {run['search']['p99']:.1f}/{run['fix']['p99']:.1f}"
                    + "*" * run["passed"]
                    for run in runs
                )
            )
        best = [max((run["offered"] for run in runs if run["passed"]), default=0) for runs in curves.values()]
        self.add("Highest rate of the mix inside the gates, a second", best[:1], best[1:], 5)

    def heavy(self, ours: Database, theirs: Database) -> None:
        for database in (ours, theirs):
            database.load()
        sizes = ([database.bytes_per_replica() / 1e6] for database in (ours, theirs))
        self.add("The heavy map's disk per replica, MB", next(sizes), next(sizes), 2, less=True)
        where = "in memory"
        if self.given.heavy_cgroups:
            where = f"in {self.given.heavy_limit_mb:,} MB for three servers"
            for cgroup in self.given.heavy_cgroups:
                limit_memory(cgroup, self.given.heavy_limit_mb)
        # The towns that are busy change often, as they would over a longer run.
        mix = (*SATURATE, "--shift-seconds", 2)
        sides = self.per_cpu(
            f"The mix on it, {where}", 2, self.run(ours, *mix, "--edits", 40), self.run(theirs, *mix)
        )
        first, second = ([report["rate"] for report in side] for side in sides)
        self.add("The same, a second", first, second, 2)


def limit_memory(cgroup: Path, megabytes: int) -> None:
    limit = cgroup / "memory.max"
    (limit if limit.exists() else cgroup / "memory.limit_in_bytes").write_text(str(megabytes << 20))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--seconds", type=int, default=20, help="of each run [%(default)s]")
    parser.add_argument("--repeats", type=int, default=3, help="[%(default)s]")
    parser.add_argument("--plot", type=Path, help="write latency against throughput to this SVG file")
    parser.add_argument("--trial-seconds", type=int, default=60, help="of each open loop [%(default)s]")
    parser.add_argument("--trials", type=int, default=6, help="open loops for each database [%(default)s]")
    parser.add_argument("--only", nargs="+", choices=PARTS, default=PARTS, help="just these parts")
    parser.add_argument("--heavy-features", default="300k", help="[%(default)s]")
    parser.add_argument("--heavy-memory-mb", type=int, help="of each server for the heavy map")
    parser.add_argument(
        "--heavy-cgroups",
        type=Path,
        nargs=2,
        metavar=("VARDE", "POSTGIS"),
        help="two empty control groups for the heavy map's servers; their memory limit covers the page cache",
    )
    parser.add_argument(
        "--heavy-limit-mb", type=int, default=600, help="set on each after the load [%(default)s]"
    )
    given = parser.parse_args()
    setup, comparison = Setup.of(given), Comparison(given)

    if "costs" in given.only or "gates" in given.only:
        with varde(setup) as ours, postgis(setup.beside()) as theirs:
            comparison.load(ours, theirs)
            if "costs" in given.only:
                comparison.costs(ours, theirs)
            if "gates" in given.only:
                comparison.gates(ours, theirs)
    if "heavy" in given.only:
        heavy = replace(
            setup,
            heavy=True,
            features=given.heavy_features,
            memory_mb=given.heavy_memory_mb or setup.memory_mb,
        )
        first, second = (replace(heavy, cgroup=cgroup) for cgroup in given.heavy_cgroups or [None, None])
        with varde(first) as ours, postgis(second.beside()) as theirs:
            comparison.heavy(ours, theirs)
    print("", *comparison.trials, "", *comparison.rows, sep="\n")


if __name__ == "__main__":
    main()
