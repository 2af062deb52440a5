#!/usr/bin/python3
"""Measures Varde and PostGIS side by side: the same map, operations, cores and load generator.

Prints a table in Markdown last. Needs the programs varde and postgis_bench, in the folder of $VARDE, and the
packages under [bench] in scripts/packages.txt; `make compare` sees to both.
"""

import argparse
import math
import random
import statistics
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from highest_rate import find_limit
from plot import plot_latency
from servers import Database, Postgis, Report, Setup, Varde, limit_memory, outside_gates, p99, postgis, varde

CLIENTS_PER_CORE = 32  # Enough to saturate it.
POOLS = (1, 2, 4, 8, 16)
# Long edits as the mix has them at 20,000 operations a second. PostGIS is spared them.
LONG_EDITS = ("--edits", 880, "--opening", 5)

# The first open-loop trial offers each database this share of its own closed-loop peak.
FIRST_SHARE, STEP = 0.6, 0.15
# The long edits open before the warm-up, since in real use that work is spread over an hour.
# Their number grows with the rate, so they get a second for each this many operations a second.
OPENING_RATE = 4000
# Short trials find the limit roughly. Only long ones count, and they find it to about this share.
LONG_STEP = 0.07
LATE_MS = 2  # A generator whose own p99 is above this takes too much of the gates.
STOLEN = 0.01  # Of the processors' time. A host that takes more decides the p99.
LEGEND = "Search/fix p99 in ms, * if inside the gates"
PARTS = ("costs", "gates", "real", "tls-gates", "heavy")
REAL_CLIENTS = {"near": (), "far": ("--far",), "near, with a new connection for each box": ("--reconnect",)}


def spread(values: Sequence[float]) -> str:
    digits = 0 if min(values) >= 100 else 1
    middle, low, high = (
        f"{value:,.{digits}f}" for value in (statistics.median(values), min(values), max(values))
    )
    return middle if len(values) == 1 else f"{middle} ({low} to {high})"


def describe_trial(run: Report) -> str:
    notes = [gate for gate in run["missed"] if "p99" not in gate]
    if run["lateP99"] > LATE_MS:
        notes.append(f"the generator was {run['lateP99']:.1f} ms late")
    if run["stolen"] > STOLEN:
        notes.append(f"the host took {run['stolen']:.0%} of the time")
    if not run["passed"] and (slow := outside_gates(seconds := run["timeline"])):
        worst = max(slow, key=lambda index: p99(seconds[index], "fix"))
        notes.append(f"{len(slow)} s outside the gates, and fixes slowest in second {worst}")
    figures = f"{run['offered']:.0f}: {run['search']['p99']:.1f}/{run['fix']['p99']:.1f}"
    return figures + ("*" if run["passed"] else "") + "".join(f" ({note})" for note in notes)


class Comparison:
    def __init__(self, given: argparse.Namespace) -> None:
        self.given = given
        self.timing = ("--seconds", given.seconds, "--warm-up", 3)
        self.saturate = ("--clients", 3 * CLIENTS_PER_CORE * given.node_threads)
        self.trials: list[str] = []
        self.rows = [
            "| Measure | Varde | PostGIS | Varde is better by | Target |",
            "| --- | --- | --- | --- | --- |",
        ]

    def add(
        self,
        measure: str,
        ours: Sequence[float],
        theirs: Sequence[float],
        target: float | None,
        less: bool = False,
    ) -> None:
        above, below = (
            statistics.median(theirs if less else ours),
            statistics.median(ours if less else theirs),
        )
        ratio = f"{above / below:.1f}x" if below > 0 else "-"
        aim = f"{target}x" if target else ""
        self.rows.append(f"| {measure} | {spread(ours)} | {spread(theirs)} | {ratio} | {aim} |")

    def alternate(self, ours: Callable[[int], Report], theirs: Callable[[int], Report]) -> list[list[Report]]:
        """Each is given the same new seeds."""
        runs = [(ours(seed), theirs(seed)) for seed in random.sample(range(10**9), self.given.repeats)]
        return [list(side) for side in zip(*runs, strict=True)]

    def run(self, database: Database, *options: object) -> Callable[[int], Report]:
        def once(seed: int) -> Report:
            print(f"\n== {database.name}", *options, flush=True)
            return database.bench(*self.timing, "--seed", seed, *options)[0]

        return once

    def per_cpu(
        self,
        measure: str,
        target: float | None,
        ours: Callable[[int], Report],
        theirs: Callable[[int], Report],
    ) -> list[list[Report]]:
        sides = self.alternate(ours, theirs)
        first, second = ([report["perCpuSecond"] for report in side] for side in sides)
        self.add(f"{measure}, per CPU-second", first, second, target)
        return sides

    def with_best_pool(self, theirs: Postgis, *options: object) -> Callable[[int], Report]:
        best = (0.0, 0)
        for pool in POOLS:
            theirs.pool = pool
            print(f"\n== {theirs.name}: trying a pool of {pool}", *options, flush=True)
            [report] = theirs.bench("--seconds", 3, "--warm-up", 1, "--seed", 1, *options)
            best = max(best, (report["rate"], pool))
        theirs.pool = best[1]
        self.trials.append(f"PostGIS's pool for {' '.join(map(str, options))}: {theirs.pool} a thread")
        return self.run(theirs, *options)

    def load(self, ours: Database, theirs: Database) -> None:
        self.add("Bulk load to searchable, seconds", [ours.load()], [theirs.load()], 4, less=True)
        self.add(
            "Disk per replica, MB",
            [ours.bytes_per_replica() / 1e6],
            [theirs.bytes_per_replica() / 1e6],
            2,
            less=True,
        )

    def fill_caches(self, *databases: Database) -> None:
        for database in databases:
            self.run(database, *self.saturate, "--fixes", 0, "--shift-seconds", 0.1)(0)

    def costs(self, ours: Database, theirs: Postgis) -> None:
        searches = (*self.saturate, "--fixes", 0)
        for encoding, option, target in (("binary", (), 15), ("GeoJSON", ("--geojson",), 7)):
            self.per_cpu(
                f"Searches alone, {encoding}",
                target,
                self.run(ours, *searches, *option),
                self.with_best_pool(theirs, *searches, *option, "--unedited"),
            )
        mix = self.run(ours, *self.saturate, *LONG_EDITS)
        self.per_cpu("The mix, binary, routed", 8, mix, self.with_best_pool(theirs, *self.saturate))
        plain = self.run(ours, *self.saturate, *LONG_EDITS, "--geojson", "--any-node", "--no-token")
        self.per_cpu(
            "The mix, GeoJSON, any node, no token", 5, plain, self.run(theirs, *self.saturate, "--geojson")
        )
        fixes = (*self.saturate, "--searches", 0)
        self.per_cpu("Fixes alone", 5, self.run(ours, *fixes), self.with_best_pool(theirs, *fixes))

    def trial(self, database: Database, rate: float, seconds: int) -> Report:
        print(f"\n== {database.name}: {rate:.0f} a second for {seconds} s", flush=True)
        opening = math.ceil(rate / OPENING_RATE)
        timing = ("--seconds", seconds, "--opening", opening, "--warm-up", self.given.trial_warm_up)
        return database.bench(*timing, "--rate", round(rate, -2))[0]

    def search(self, database: Database, start: float, curve: list[Report] | None = None) -> float:
        """The highest rate that passed the gates, or zero. With a curve, by short trials that it keeps."""
        given, runs = self.given, []
        short = curve is not None

        def passes_as_it_is(rate: float) -> bool:
            runs.append(self.trial(database, rate, given.trial_seconds if short else given.long_seconds))
            return bool(runs[-1]["passed"])

        def passes(rate: float) -> bool:
            if not short or not isinstance(database, Postgis):
                return passes_as_it_is(rate)
            # The pool that does most at saturation need not have the best p99.
            usual = database.pool
            for database.pool in dict.fromkeys((usual, max(usual // 2, 1), usual * 2)):
                if passes_as_it_is(rate):
                    return True
            database.pool = usual
            return False

        limit = find_limit(
            passes, start, *((STEP, given.trials) if short else (LONG_STEP, given.long_trials))
        )
        notes = f", pool {database.pool}" if isinstance(database, Postgis) else ""
        notes += ", NONE FAILED" if limit.failed is None else ""
        trials = "  ".join(map(describe_trial, runs))
        self.trials.append(f"  {database.name}, {'short' if short else 'long'}{notes}: {trials}")
        if curve is not None:
            curve += runs
        return round(limit.passed, -2)

    def gates(self, ours: Varde, theirs: Postgis) -> None:
        # Otherwise the kernel often leaves two loops on one core for a tick. PostGIS's primary needs all.
        ours.give_each_node_a_core()
        measure = "Highest rate of the mix inside the gates" + ", with TLS and accounts" * ours.setup.tls
        peaks = self.run(ours, *self.saturate), self.with_best_pool(theirs, *self.saturate)
        self.trials.append(f"{measure}. {LEGEND}")
        curves: dict[str, list[Report]] = {ours.name: [], theirs.name: []}

        def roughly(database: Database, peak: Callable[[int], Report]) -> float:
            first = FIRST_SHARE * float(peak(1)["rate"])
            return self.search(database, first, curves[database.name]) or first / 2

        found: list[list[float]] = []
        with ThreadPoolExecutor(2 if self.given.postgis_cpus else 1) as pool:
            starts = self.given.start_rates or list(pool.map(roughly, (ours, theirs), peaks))
            for _ in range(self.given.repeats):
                found.append(list(pool.map(self.search, (ours, theirs), starts)))
                starts = [rate or start / 2 for rate, start in zip(found[-1], starts, strict=True)]
        if self.given.plot and ours.setup.tls == self.given.tls:
            self.given.plot.write_text(plot_latency(curves))
        first, second = zip(*found, strict=True)
        self.add(
            f"{measure}, a second", first, second, 8 if ours.setup.tls or self.given.node_threads > 1 else 10
        )

    def real_clients(self, ours: Database, theirs: Postgis) -> None:
        """PostGIS's clients keep their connections in every row, as QGIS's do."""
        mix = (*self.saturate, *LONG_EDITS)
        routed, _ = self.per_cpu(
            "The mix with TLS, binary, routed",
            8,
            self.run(ours, *mix),
            self.with_best_pool(theirs, *self.saturate),
        )
        real = (*mix, "--geojson", "--gzip", "--any-node", "--no-token")
        for clients, options in REAL_CLIENTS.items():
            sides = self.per_cpu(
                f"Real clients, {clients}",
                None,
                self.run(ours, *real, *options),
                self.run(theirs, *self.saturate, "--geojson"),
            )
            if not options:
                times = [a["perCpuSecond"] / b["perCpuSecond"] for a, b in zip(routed, sides[0], strict=True)]
                self.rows.append(f"| Their cost, in routed operations with TLS | {spread(times)} | | | 2 |")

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
        mix = (*self.saturate, "--shift-seconds", 2)
        sides = self.per_cpu(
            f"The mix on it, {where}", 2, self.run(ours, *mix, "--edits", 40), self.run(theirs, *mix)
        )
        first, second = ([report["rate"] for report in side] for side in sides)
        self.add("The same, a second", first, second, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--seconds", type=int, default=20, help="of each run [%(default)s]")
    parser.add_argument(
        "--varde-threads",
        type=int,
        default=8,
        help="of Varde's generator, which needs a core for each 8,000 operations a second [%(default)s]",
    )
    parser.add_argument(
        "--postgis-cpus",
        nargs=2,
        metavar=("SERVERS", "CLIENT"),
        help="give PostGIS cores of its own, and run its gated trials beside Varde's, on the same disk",
    )
    parser.add_argument("--repeats", type=int, default=3, help="[%(default)s]")
    parser.add_argument("--plot", type=Path, help="write latency against throughput to this SVG file")
    parser.add_argument(
        "--trials", type=int, default=6, help="short open loops of each, at most [%(default)s]"
    )
    parser.add_argument("--trial-seconds", type=int, default=15, help="of a short one [%(default)s]")
    parser.add_argument("--trial-warm-up", type=int, default=10, help="in seconds [%(default)s]")
    parser.add_argument("--long-trials", type=int, default=5, help="in each repeat, at most [%(default)s]")
    parser.add_argument(
        "--start-rates",
        type=int,
        nargs=2,
        metavar=("VARDE", "POSTGIS"),
        help="run no short trials, and begin the long ones at these rates",
    )
    parser.add_argument("--long-seconds", type=int, default=120, help="of a long one [%(default)s]")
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

    faster = replace(setup, threads=given.varde_threads)
    servers, client = given.postgis_cpus or (setup.server_cpus, setup.client_cpus)
    beside = replace(setup.beside(), server_cpus=servers, client_cpus=client)
    if "costs" in given.only or "gates" in given.only:
        with varde(faster) as ours, postgis(beside) as theirs:
            comparison.load(ours, theirs)
            comparison.fill_caches(ours, theirs)
            if "costs" in given.only:
                comparison.costs(ours, theirs)
            if "gates" in given.only:
                comparison.gates(ours, theirs)
    if "real" in given.only or "tls-gates" in given.only:
        with varde(replace(faster, tls=True)) as ours, postgis(replace(beside, tls=True)) as theirs:
            for database in (ours, theirs):
                database.load()
            comparison.fill_caches(ours, theirs)
            if "real" in given.only:
                comparison.real_clients(ours, theirs)
            if "tls-gates" in given.only:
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
