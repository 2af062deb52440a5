#!/usr/bin/python3
"""Runs the mix while a node, and then a zone, dies, is rebuilt elsewhere, and returns with its disks.

Counts the replicas copied and the shards moved in each phase. Fails if an answer is wrong.
"""

import argparse
import json
import math
import os
import signal
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from servers import Report, Setup, Varde, in_background, outside_gates, running, scratch_folder

AFTERMATH_SECONDS = 12


def copies_taken(nodes: list[Report]) -> Counter[int]:
    taken: Counter[int] = Counter()
    for node in nodes:
        with urllib.request.urlopen(f"{node['url']}/metrics", timeout=15) as reply:
            text = reply.read().decode()
        taken[node["id"]] = int(text.partition("\nvarde_snapshots_installed_total ")[2].split()[0])
    return taken


def watch(cluster: Varde, is_done: Callable[[Report], bool]) -> str:
    """Until a while after it is done. A shard that moves twice between two looks counts once."""
    began, took = time.monotonic(), math.inf
    teams: dict[int, set[int]] = {}
    moves = at_once = 0
    while (passed := time.monotonic() - began) < took + AFTERMATH_SECONDS:
        status = cluster.status()
        now = {
            shard["id"]: set(shard["replicas"]) for shard in status["shards"] if len(shard["replicas"]) == 3
        }
        moves += sum(teams.get(shard, team) != team for shard, team in now.items())
        teams |= now
        at_once = max(at_once, status["moves"])
        if is_done(status):
            took = min(took, passed)
        if passed > 600:
            raise TimeoutError("the cluster has not been repaired")
        time.sleep(0.2)
    return f"{took:.0f} s, {moves} moves, {at_once} at once"


def lose_and_regain(cluster: Varde, ids: range) -> None:
    lost = [node for node in cluster.listing() if node["id"] in ids]
    others = [node for node in cluster.listing() if node["id"] not in ids]

    def held(status: Report) -> list[int]:
        return [node["replicas"] for node in status["nodes"] if node["id"] in ids]

    def is_back(status: Report) -> bool:
        zones = ({node % 3 for node in shard["replicas"]} for shard in status["shards"])
        return sum(held(status)) >= 0.8 * had and all(len(used) == 3 for used in zones)

    def report(phase: str, course: str, taken: Counter[int]) -> None:
        most = max(taken.values(), default=0)
        print(f"{phase}: {course}, {taken.total()} copies to {len(taken)} nodes, at most {most} to one")

    had = sum(held(cluster.status()))
    print(f"lost: {had} replicas")
    at_first = copies_taken(others)
    course = watch(cluster, lambda _: True)
    before = copies_taken(others)
    report("undisturbed", course, before - at_first)
    for node in lost:
        os.kill(node["pid"], signal.SIGKILL)
    course = watch(cluster, lambda status: not any(held(status)))
    rebuilt = copies_taken(others)
    report("rebuilding", course, rebuilt - before)
    with ThreadPoolExecutor() as pool:
        returning = pool.submit(watch, cluster, is_back)
        for node in lost:
            cluster.cluster("start", "--node", node["id"])
        report("return", returning.result(), copies_taken(cluster.listing()) - rebuilt)


@contextmanager
def under_load(cluster: Varde, rate: int, *options: object, warm_up: int = 1) -> Iterator[Report]:
    """Fills in the report at the end."""
    reports = cluster.folder / "reports.json"
    load = ["--rate", rate, "--seconds", 3600, "--warm-up", warm_up, "--threads", cluster.setup.threads]
    report: Report = {}
    with in_background(cluster.setup.as_client(*cluster.generator(), *load, *options, "--json", reports)):
        time.sleep(warm_up + 2)
        yield report
    report.update(json.loads(reports.read_text().splitlines()[-1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    parser.add_argument("--nodes", type=int, default=30, help="in three zones [%(default)s]")
    parser.add_argument("--shard-features", type=int, default=2000, help="[%(default)s]")
    parser.add_argument("--rate", type=int, default=1000, help="operations a second [%(default)s]")
    given = parser.parse_args()
    setup = Setup.of(given)

    class Zoned(Varde):
        def start(self, *options: object) -> None:
            super().start(
                "--zones", 3, "--shard-features", given.shard_features, "--repair-after", "5s", *options
            )

    with scratch_folder(setup) as folder, running(cluster := Zoned(setup, folder, given.nodes)):
        cluster.load()
        watch(cluster, lambda _: True)
        zone = range(3, given.nodes + 1, 3)
        for lost in (zone[-1:], zone):
            with under_load(cluster, given.rate) as report:
                lose_and_regain(cluster, lost)
            slow = outside_gates(seconds := report["timeline"])
            print(f"{report['failed']} failed, {len(slow)} of {len(seconds)} s outside the gates: {slow}")


if __name__ == "__main__":
    main()
