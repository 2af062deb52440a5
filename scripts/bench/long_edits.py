#!/usr/bin/python3
"""What long edits cost others, how surely they land, and how long large ones take to commit.

All traffic is in the largest town, and its answers are checked. Prints a table in Markdown last.
"""

import argparse
import json
import math
import statistics
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, replace

from one_node import seconds_until
from servers import Report, Setup, Varde, in_background, varde

STEPS = ("cost", "quiet", "contested", "size")
WARM_UP = 10
CITY = ("--hot-city", "--audit", 1000, "--samples", 50, "--most-connections", 512)
WRITES = ("--searches", 0, "--fixes", 1, "--inserts", 4)
MEASURED_SECONDS = 5
SETTLING_SECONDS = 8  # For the first reads and writes of a workspace, which may take in a whole city.


@dataclass(frozen=True)
class Case:
    """Its workspaces each read and write for a start, and then stay open."""

    name: str
    workspaces: int
    opening_seconds: int
    options: tuple[object, ...] = ()


CASES = (
    Case("a pinned snapshot alone", 0, 0),
    Case("one city-wide workspace", 1, 0, ("--hot-city", "--city-wide", "--contested", 1)),
    Case("3,000 workspaces", 3000, 10),
)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def load_meanwhile(cluster: Varde, *options: object) -> AbstractContextManager[None]:
    """Raises if an answer was wrong."""
    return in_background(cluster.setup.as_client(*cluster.generator(), "--seconds", 1e6, *options))


def await_workspaces(cluster: Varde, count: int) -> None:
    seconds_until(lambda: len(cluster.call("GET", "/workspaces")["workspaces"]) == count, limit=120)


@contextmanager
def kept_open(cluster: Varde, case: Case) -> Iterator[None]:
    if case.workspaces == 0:
        pin = cluster.call("POST", "/snapshots", {})
        yield
        cluster.call("DELETE", f"/snapshots/{pin['id']}")
        return
    edits = ("--edits", case.workspaces, "--edit-seconds", 1e7, "--warm-up", case.opening_seconds)
    with load_meanwhile(cluster, "--rate", 1, "--fixes", 0, "--threads", 2, *edits, *case.options):
        time.sleep(case.opening_seconds)
        await_workspaces(cluster, case.workspaces)
        yield


def measure(cluster: Varde, settling_seconds: int) -> tuple[range, float]:
    """Some whole seconds of the clock, and the servers' CPU time in them."""
    first = math.ceil(time.time()) + settling_seconds
    sleep_until(first)
    cpu = cluster.cpu_seconds()
    sleep_until(first + MEASURED_SECONDS)
    return range(first, first + MEASURED_SECONDS), cluster.cpu_seconds() - cpu


def spread(cluster: Varde, *load: object) -> None:
    """Lets the town's shards split and move before anything is measured."""
    cluster.bench(*load, "--edits", 0, "--warm-up", 0, "--seconds", 6)


class Runs:
    def __init__(self, given: argparse.Namespace) -> None:
        self.given = given
        self.rows = ["| Measure | Result |", "| --- | --- |"]

    @contextmanager
    def cluster(self, features: str | None = None) -> Iterator[Varde]:
        """A new one each time, since inserts soon make a town several times as dense."""
        with varde(
            replace(Setup.of(self.given), features=features or self.given.features), self.given.nodes
        ) as cluster:
            cluster.load()
            yield cluster

    def cost(self) -> None:
        for _ in range(self.given.repeats):
            self.alternate()

    def alternate(self) -> None:
        """Under one stream of writes, each phase with workspaces is compared with the two around it."""
        with self.cluster() as cluster:
            # So that closed workspaces leave nothing behind, and only open ones keep old versions.
            cluster.call("PATCH", "/cluster/settings", {"recentSeconds": 10})
            spread(cluster, *CITY, *WRITES, "--rate", self.given.rate // 2)
            path = cluster.folder / "report.json"
            load = (*CITY, *WRITES, "--rate", self.given.rate, "--edits", 0, "--warm-up", WARM_UP)
            with load_meanwhile(cluster, *load, "--threads", self.given.threads, "--json", path):
                spans = [measure(cluster, WARM_UP + 2)]
                for case in CASES:
                    with kept_open(cluster, case):
                        spans.append(measure(cluster, SETTLING_SECONDS))
                    await_workspaces(cluster, 0)
                    spans.append(measure(cluster, 2))
                time.sleep(1)
            report = json.loads(path.read_text())

        timeline = {second["time"]: second for second in report["timeline"]}
        if any(second not in timeline for span, _ in spans for second in span):
            sys.exit("the cluster fell far behind: give it more nodes or a lower rate")
        per_cpu = [sum(timeline[second]["operations"] for second in span) / cpu for span, cpu in spans]
        p99 = [statistics.median(timeline[second]["fix"]["p99"] for second in span) for span, _ in spans]
        for index, case in enumerate(CASES):
            around = slice(2 * index, 2 * index + 3)
            self.rows.append(
                f"| Before, with and after {case.name} | Commits per CPU-second "
                f"{', '.join(f'{rate:.0f}' for rate in per_cpu[around])}; "
                f"fix p99 {', '.join(f'{ms:.1f}' for ms in p99[around])} ms |"
            )
        self.rows.append(
            f"| That whole run | {report['failed']} failed; fix p99 {report['fix']['p99']:.0f} ms |"
        )

    def quiet(self) -> None:
        self.landing("reads what no fix changes", contested=0)

    def contested(self) -> None:
        self.landing("reads what fixes change", contested=1)

    def landing(self, name: str, contested: int) -> None:
        edits = ("--edits", 1, "--city-wide", "--edit-size", 100, "--edit-seconds", 0)
        load = (*CITY, *WRITES, "--rate", self.given.rate, "--warm-up", 0, "--seconds", self.given.seconds)
        total: Counter[str] = Counter()
        reports: list[Report] = []
        while (judged := total["withoutClash"] + total["withClash"]) < self.given.landings:
            with self.cluster() as cluster:
                spread(cluster, *CITY, *WRITES, "--rate", self.given.rate // 2)
                reports += cluster.bench(*load, *edits, "--contested", contested)
            total.update(reports[-1]["edits"])
            if total["withoutClash"] + total["withClash"] == judged:
                sys.exit("no edit came as far as its commit")
        p99 = ", ".join(f"{report['fix']['p99']:.0f}" for report in reports)
        self.rows.append(
            f"| A city-wide edit that {name} | {total['landed']} of {judged} landed: "
            f"{total['withoutClash'] - total['refusedNeedlessly']} first time, "
            f"{total['withinThreeRebases']} after one to three rebases; "
            f"{sum(report['failed'] for report in reports)} operations failed; fix p99 {p99} ms |"
        )

    def size(self) -> None:
        """Under the usual mix. A million features need a town that has room for them."""
        for size, features, seconds in ((10_000, None, 15), (100_000, None, 20), (1_000_000, "8M", 50)):
            edits = ("--edits", 1, "--city-wide", "--edit-size", size, "--edit-seconds", 0, "--contested", 0)
            with self.cluster(features) as cluster:
                load = (*CITY, "--rate", self.given.rate // 4)
                spread(cluster, *load)
                report = cluster.bench(*load, *edits, "--warm-up", 0, "--seconds", seconds)[0]
                memory = cluster.peak_memory_mb()
            landed, timeline = report["edits"], report["timeline"]
            landings = [index for index, second in enumerate(timeline) if "landing" in second]
            around = [second for index in landings for second in timeline[index : index + 2]]
            self.rows.append(
                f"| {landed['landed']} commits of {size:,} features | {landed['commitP50']:,.0f} ms, "
                f"at most {landed['commitMax']:,.0f}. In their second and the next: {slowest(around)}. "
                f"In the whole run: {slowest(timeline)}. {memory:,} MB a node |"
            )


def slowest(seconds: list[Report]) -> str:
    def of(*kinds: str) -> float:
        return max((second[kind]["max"] for second in seconds for kind in kinds if kind in second), default=0)

    return f"slowest search {of('search', 'large search'):,.0f} ms, fix {of('fix'):,.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="2M")
    parser.add_argument("--nodes", type=int, default=9, help="[%(default)s]")
    parser.add_argument("--rate", type=int, default=25_000, help="commits a second [%(default)s]")
    parser.add_argument("--seconds", type=int, default=20, help="of a run that lands edits [%(default)s]")
    parser.add_argument("--repeats", type=int, default=3, help="of the run for cost [%(default)s]")
    parser.add_argument("--landings", type=int, default=100, help="at least, of each kind [%(default)s]")
    parser.add_argument("--only", choices=STEPS, nargs="+", default=STEPS)
    given = parser.parse_args()
    runs = Runs(given)
    for step in given.only:
        getattr(runs, step)()
    print("", *runs.rows, sep="\n")


if __name__ == "__main__":
    main()
