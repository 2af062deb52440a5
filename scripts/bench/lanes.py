#!/usr/bin/python3
"""Offers the mix to nodes of several threads, and shows what each thread was doing in each second.

A trial's line has its p99s, its costs and one mark for each second: `.` inside the gates, and otherwise `H`
if a loop was saturated, `D` if the disk was slow, and `?` if neither.
"""

import argparse
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from compare import CLIENTS_PER_CORE, describe_trial
from servers import Report, Setup, Varde, outside_gates, p99, varde

SATURATED = 0.85
SYNCS, QUICK_SYNCS = "varde_log_write_seconds_count", 'varde_log_write_seconds_bucket{le="0.01"}'


@dataclass
class Sample:
    """Totals until one moment, or within one second."""

    running: Counter[str]  # Seconds, for each loop and for each other kind of thread.
    waiting: Counter[str]  # For a processor.
    metrics: Counter[str]

    def __sub__(self, earlier: "Sample") -> "Sample":
        return Sample(
            self.running - earlier.running, self.waiting - earlier.waiting, self.metrics - earlier.metrics
        )

    def loops(self) -> list[float]:
        return [self.running[name] + self.waiting[name] for name in sorted(self.running) if "lane" in name]

    def slow_syncs(self) -> int:
        return self.metrics[SYNCS] - self.metrics[QUICK_SYNCS]


def threads_of(cluster: Varde) -> Iterator[tuple[str, list[str]]]:
    for index, node in enumerate(cluster.listing()):
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            name = (thread / "comm").read_text().strip()
            yield f"{index}/{name}" if "lane" in name else name, (thread / "schedstat").read_text().split()


def sample(cluster: Varde) -> Sample:
    running: Counter[str] = Counter()
    waiting: Counter[str] = Counter()
    for name, (ran, waited, _) in threads_of(cluster):
        running.update({name: int(ran) / 1e9})
        waiting.update({name: int(waited) / 1e9})
    return Sample(running, waiting, cluster.metrics())


def trial(cluster: Varde, *options: object) -> tuple[Report, list[Sample]]:
    """The report, and the totals at the start of each of its seconds and at the end."""
    samples = {}
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.bench, *options)
        while not bench.done():
            time.sleep(1 - time.time() % 1)
            samples[int(time.time())] = sample(cluster)
    [report] = bench.result()
    times = [second["time"] for second in report["timeline"]]
    return report, [samples[min(at for at in samples if at >= wanted)] for wanted in [*times, times[-1] + 1]]


def summary(report: Report, totals: list[Sample]) -> str:
    whole, seconds = totals[-1] - totals[0], [b - a for a, b in zip(totals, totals[1:], strict=False)]
    outside = outside_gates(report["timeline"])
    marks = "".join(
        "." if i not in outside else "H" if max(one.loops()) > SATURATED else "D" if one.slow_syncs() else "?"
        for i, one in enumerate(seconds)
    )
    operations = report["operations"]
    others = (
        f"{name} {1e6 * took / operations:.0f}"
        for name, took in whole.running.items()
        if "lane" not in name and took > 1
    )
    return (
        f"{describe_trial(report)} did {report['rate']:.0f} at {1e6 / report['perCpuSecond']:.0f} us"
        f" ({', '.join(others)});"
        f" loops {statistics.mean(whole.loops()) / len(seconds):.0%},"
        f" the busiest {statistics.median(max(one.loops()) for one in seconds):.0%};"
        f" {whole.metrics[SYNCS] / len(seconds):.0f} syncs/s, {whole.slow_syncs()} slow;"
        f" followers {whole.metrics['varde_follower_searches_total'] / operations:.0%};"
        f" {totals[-1].metrics['varde_leaders']} leaders, {whole.metrics['varde_elections_total']} elections,"
        f" {whole.metrics['varde_snapshots_sent_total']} copies\n{marks}"
    )


def print_seconds(report: Report, totals: list[Sample]) -> None:
    print("second  search p99  fix p99  syncs  slow  elections  each loop, % busy")
    for index, second in enumerate(report["timeline"]):
        one = totals[index + 1] - totals[index]
        print(
            f"{index:6}{p99(second, 'search'):12.1f}{p99(second, 'fix'):9.1f}{one.metrics[SYNCS]:7}"
            f"{one.slow_syncs():6}{one.metrics['varde_elections_total']:11} ",
            *(f"{100 * loop:3.0f}" for loop in one.loops()),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.set_defaults(node_threads=4, threads=16)
    parser.add_argument("rates", type=int, nargs="+", help="one trial each; 0 for a closed loop")
    parser.add_argument("--seconds", type=int, default=120, help="of each trial [%(default)s]")
    parser.add_argument("--warm-up", type=int, default=30, help="[%(default)s]")
    parser.add_argument("--mix", default="", help="more options for `varde bench`")
    given = parser.parse_args()
    lines = []
    with varde(Setup.of(given)) as cluster:
        cluster.load()
        if given.server_cpus:
            cluster.give_each_node_a_core()
        saturate = ("--clients", 3 * CLIENTS_PER_CORE * given.node_threads)
        cluster.bench(*saturate, "--fixes", 0, "--shift-seconds", 0.1, "--seconds", 3, "--warm-up", 0)
        for rate in given.rates:
            load = ("--rate", rate) if rate else saturate
            timing = ("--seconds", given.seconds, "--warm-up", given.warm_up)
            report, totals = trial(cluster, *load, *timing, *given.mix.split())
            print_seconds(report, totals)
            lines.append(summary(report, totals))
    print("", *lines, sep="\n")


if __name__ == "__main__":
    main()
