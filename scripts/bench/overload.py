#!/usr/bin/python3
"""Offers one-core nodes twice what they can do. Fails if one is taken for dead, or an answer is wrong."""

import argparse
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import requests
from servers import Report, Setup, Varde, outside_gates, varde

CROWD = ["--most-connections", 2000]
CLIENTS: dict[str, list[object]] = {
    "pooled": [],  # A few connections, as the client library has, and retries.
    "crowd": [*CROWD, "--no-retry"],  # A connection for each request.
    "crowd-retrying": CROWD,
    "crowd-any-node": [*CROWD, "--no-retry", "--any-node"],
}
WARM_UP = 5
TURNS = "varde_loop_turn_seconds"


def probe(url: str) -> tuple[int, float]:
    """The status of a small request, and its milliseconds. The generator's times include its own backlog."""
    reply = requests.get(f"{url}/conformance", timeout=15)
    return reply.status_code, 1000 * reply.elapsed.total_seconds()


def median_time(report: Report, wanted: int) -> str:
    times = [milliseconds for status, milliseconds in report["probes"] if status == wanted]
    return f"{statistics.median(times):.0f}" if times else "-"


def measure(cluster: Varde, given: argparse.Namespace, *options: object) -> Report:
    """A run's report, with what the nodes counted meanwhile."""
    before = cluster.metrics()
    with ThreadPoolExecutor(32) as pool:
        common = ["--seconds", given.seconds, "--warm-up", WARM_UP, "--edits", given.edits]
        load = pool.submit(cluster.bench, *common, *options)
        time.sleep(WARM_UP + 1)
        probes = []
        for _ in range(20 * (given.seconds - 1)):
            probes.append(pool.submit(probe, random.choice(cluster.listing())["url"]))
            time.sleep(0.05)
        [report] = load.result()
    return report | {"counted": cluster.metrics() - before, "probes": [each.result() for each in probes]}


def seconds_to_recover(cluster: Varde, given: argparse.Namespace, peak: float) -> int | None:
    """Until a steady third of the peak is inside the gates again, after a crowd has doubled the peak."""
    after = 15
    with ThreadPoolExecutor() as pool:
        span = ["--warm-up", 0, "--seconds", 3 + given.seconds + after, "--edits", 0]
        steady = pool.submit(cluster.bench, "--rate", round(peak / 3), *span, "--samples", 0)
        time.sleep(3)
        surge = ["--warm-up", 0, "--seconds", given.seconds, "--edits", 0, "--samples", 0, "--fixes", 0]
        [crowd] = cluster.bench("--rate", round(peak * 5 / 3), *surge, *CLIENTS["crowd"])
        [report] = steady.result()
    seconds = [second for second in report["timeline"] if second["time"] > crowd["timeline"][-1]["time"]]
    outside = outside_gates(seconds)
    return next((index for index in range(len(seconds)) if index not in outside), None)


def row(name: str, peak: float, report: Report) -> str:
    counted = report["counted"]
    refused = counted['varde_http_replies_total{status="429"}']
    long_turns = counted[f"{TURNS}_count"] - counted[f'{TURNS}_bucket{{le="0.1"}}']
    return (
        f"{name:16}{report['offered']:8.0f}{report['rate']:8.0f}{report['rate'] / peak:8.0%}"
        f"{report['search']['p99']:12.0f}{median_time(report, 200):>6}{median_time(report, 429):>6}"
        f"{refused:9}{long_turns:8}{counted['varde_peer_silences_total']:9}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="2M")
    parser.add_argument("--nodes", type=int, default=3, help="[%(default)s]")
    parser.add_argument("--seconds", type=int, default=15, help="of each run [%(default)s]")
    parser.add_argument("--edits", type=int, default=300, help="long edits open in each run [%(default)s]")
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=list(CLIENTS), help="[all]")
    given = parser.parse_args()

    rows = []
    with varde(Setup.of(given), nodes=given.nodes) as cluster:
        cluster.load()
        cluster.give_each_node_a_core()
        measure(cluster, given, "--clients", 32 * given.nodes)  # Lets the shards split and spread.
        for name in given.clients:
            routing = [option for option in CLIENTS[name] if option == "--any-node"]
            peak = measure(cluster, given, "--clients", 32 * given.nodes, *routing)["rate"]
            for times in (2, 2 / 3) if name == "pooled" else (2,):
                report = measure(cluster, given, "--rate", round(times * peak), *CLIENTS[name])
                rows.append(row(name, peak, report))
        recovery = seconds_to_recover(cluster, given, peak)
        silences = cluster.metrics()["varde_peer_silences_total"]

    print("                     operations a second  search p99   probe's ms            turns    taken")
    print("clients          offered    done of peak       in ms   200   429     429s  >0.1 s for dead")
    print(*rows, sep="\n")
    print(f"after a crowd, inside the gates again: {'never' if recovery is None else f'in {recovery} s'}")
    if silences:
        sys.exit(f"a live node was taken for dead {silences} times")


if __name__ == "__main__":
    main()
