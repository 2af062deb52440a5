#!/usr/bin/python3
"""Runs Nordkart's day on many one-thread nodes on this machine. Fails if an answer is wrong."""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from elastic import cpu_seconds
from servers import Report, Setup, Varde, in_background, outside_gates, run, running, scratch_folder

WARM_UP = 20
ZONES = 3
NATIONAL_RATE = 68_000
CONNECTIONS_PER_PROCESS = 15_000  # Below a common limit on open files.


class Nation(Varde):
    reports: Path | None = None

    def start(self, *options: object) -> None:
        super().start("--zones", ZONES, *options)

    def offer(self, loads: list[list[object]], seconds: int) -> Report:
        """Runs a generator for each load, all at once, and judges their records together."""
        records, report = self.folder / "records", self.reports or self.folder / "reports"
        earlier = set(records.glob("*.run"))
        common = ["--records", records, "--seconds", seconds, "--warm-up", WARM_UP, "--samples", 20]
        common += ["--start-at", int(time.time()) + 2, "--threads", self.setup.threads]
        # Their own verdicts are of parts of the record. The merged report below says what was wrong.
        commands = [self.command("bench", *common, *load) for load in loads]
        for generator in [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]:
            generator.wait()
        merged = set(records.glob("*.run")) - earlier
        if len(merged) != len(loads):
            raise AssertionError("a load generator left no record")
        run([self.program, "bench", "--json", report, "--threads", 8, "--report", *merged])
        return dict(json.loads(report.read_text().splitlines()[-1]))

    def signal(self, node: int, number: int) -> None:
        os.kill(self.listing()[node - 1]["pid"], number)

    def seconds_to_repair(self, lost: set[int]) -> float:
        """Until no shard counts on those nodes. It includes the grace period."""
        return self.wait_for(lambda status: all(lost.isdisjoint(s["replicas"]) for s in status["shards"]))


def day(cluster: Nation, rate: int, connections: int) -> list[list[object]]:
    parts = max(2, -(-connections // CONNECTIONS_PER_PROCESS))
    each = -(-connections // (parts * cluster.setup.threads * cluster.nodes))
    options = ["--rate", rate, "--seed", random.getrandbits(40), "--connections", each, "--office", 1]
    return [[*options, "--part", f"{part + 1}/{parts}"] for part in range(parts)]


def hot_city(rate: int) -> list[object]:
    """5,000 fixes and 20,000 inserts a second at the national rate, under one city-wide workspace."""
    mix = ["--searches", 0, "--fixes", 1, "--inserts", 4, "--edits", 1, "--city-wide", "--contested", 0]
    return ["--hot-city", "--rate", 25_000 * rate // NATIONAL_RATE, *mix]


@contextmanager
def old_snapshot(cluster: Varde) -> Iterator[None]:
    pin = cluster.call("POST", "/snapshots", {})
    probe = cluster.command("probe", "search", "--searches", 2000, "--snapshot", pin["snapshot"])
    before = json.loads(subprocess.check_output(probe))["versions"]
    yield
    if json.loads(subprocess.check_output(probe))["versions"] != before:
        raise AssertionError("the pinned snapshot changed")
    versions = sum(shard["oldVersions"] for shard in cluster.status()["shards"])
    print(f"the snapshot is unchanged, under {versions} old versions")
    cluster.call("DELETE", f"/snapshots/{pin['id']}")


def history_check(cluster: Varde) -> AbstractContextManager[None]:
    """Its commits cross shards, and any node coordinates them. Raises if a promise was broken."""
    urls = ",".join(node["url"] for node in cluster.listing())
    return in_background(cluster.setup.as_client(cluster.program, "check", "--url", urls, "--seconds", 1e6))


def fail_nodes(cluster: Nation, seconds: int) -> None:
    """Loses one node for good, and then kills or freezes another every few seconds."""
    end = time.monotonic() + seconds - 10
    lost, *others = random.sample(range(2, cluster.nodes + 1), cluster.nodes - 1)
    cluster.signal(lost, signal.SIGKILL)
    print(f"a lost node's replicas were rebuilt after {cluster.seconds_to_repair({lost}):.0f} s")
    faults = 0
    while time.monotonic() < end:
        victim, freeze = random.choice(others), faults % 3 == 2
        cluster.signal(victim, signal.SIGSTOP if freeze else signal.SIGKILL)
        time.sleep(3)
        if freeze:
            cluster.signal(victim, signal.SIGCONT)
        else:
            cluster.cluster("start", "--node", victim)
        time.sleep(3)
        faults += 1
    print(f"{faults} more nodes were killed or frozen")


def lose_zone(cluster: Nation, seconds: int) -> None:
    time.sleep(seconds / 6)
    nodes = cluster.status()["nodes"]
    lost = {node["id"] for node in nodes if node["zone"] == nodes[1]["zone"]}
    for node in cluster.listing():
        if node["id"] in lost:
            os.kill(node["pid"], signal.SIGKILL)
    print(
        f"the replicas of {len(lost)} lost nodes were rebuilt after {cluster.seconds_to_repair(lost):.0f} s"
    )


def watch(cluster: Nation, seconds: int) -> None:
    """Prints what the nodes use, as the kernel counts it."""
    pids = {node["id"]: node["pid"] for node in cluster.listing()}
    before = {node: cpu_seconds(pid) for node, pid in pids.items()}
    time.sleep(seconds - 3)
    used = {node: 100 * (cpu_seconds(pid) - before[node]) / (seconds - 3) for node, pid in pids.items()}
    pages = [int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids.values()]
    status = cluster.status()
    print(
        f"{sum(used.values()) / 100:.1f} cores; "
        f"% of a core a node: median {statistics.median(used.values()):.1f}, "
        f"most {max(used.values()):.1f}, the catalogue's leader {used[status['catalogue']['leader']]:.1f}; "
        f"most memory {max(pages) * os.sysconf('SC_PAGE_SIZE') >> 20} MB; {len(status['shards'])} shards; "
        f"{cluster.metrics()['varde_http_connections']} client connections"
    )


def measure(
    cluster: Nation, loads: list[list[object]], seconds: int, meanwhile: Callable[[Nation, int], None]
) -> bool:
    """Whether the gates were passed."""
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.offer, loads, seconds)
        time.sleep(WARM_UP + 2)
        meanwhile(cluster, seconds)
        report = load.result()
    calm = len(report["timeline"]) - len(outside_gates(report["timeline"]))
    print(f"{calm} of {len(report['timeline'])} seconds were inside the latency gates\n")
    return bool(report["passed"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="30M")
    parser.add_argument("--nodes", type=int, default=120, help="each takes two ports [%(default)s]")
    parser.add_argument("--rates", default=str(NATIONAL_RATE), help="to run in turn, until one misses a gate")
    parser.add_argument("--connections", type=int, default=40_000, help="of all clients [%(default)s]")
    parser.add_argument("--seconds", type=int, default=60, help="of each run [%(default)s]")
    parser.add_argument("--then", choices=["failures", "zone"], help="run the first rate again, with these")
    parser.add_argument("--json", type=Path, help="append each run's report, second by second, to this file")
    parser.set_defaults(memory_mb=1024)
    given = parser.parse_args()
    rates = [int(rate) for rate in given.rates.split(",")]

    setup, began = Setup.of(given), time.monotonic()
    with scratch_folder(setup) as folder, running(cluster := Nation(setup, folder, given.nodes)):
        formed = time.monotonic() - began
        cluster.reports = given.json and given.json.resolve()
        print(f"{given.nodes} nodes formed in {formed:.1f} s, and loaded in {cluster.load():.0f} s")
        for rate in rates:
            if not measure(cluster, day(cluster, rate, given.connections), given.seconds, watch):
                break
        again = day(cluster, rates[0], given.connections)
        if given.then == "failures":
            with old_snapshot(cluster), history_check(cluster):
                measure(cluster, [*again, hot_city(rates[0])], given.seconds, fail_nodes)
        if given.then == "zone":
            with history_check(cluster):
                measure(cluster, again, given.seconds, lose_zone)


if __name__ == "__main__":
    main()
