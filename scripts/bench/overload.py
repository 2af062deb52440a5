#!/usr/bin/python3
"""Offers one-core nodes twice what they can do. Fails if one is taken for dead, or an answer is wrong."""

import argparse
import sys

from servers import Report, Setup, Varde, varde

CROWD = ["--most-connections", 2000]
CLIENTS: dict[str, list[object]] = {
    "pooled": [],  # A few connections, as the client library has, and retries.
    "crowd": [*CROWD, "--no-retry"],  # A connection for each request.
    "crowd-retrying": CROWD,
    "crowd-any-node": [*CROWD, "--no-retry", "--any-node"],
}
TURNS = "varde_loop_turn_seconds"


def measure(cluster: Varde, given: argparse.Namespace, *options: object) -> Report:
    """A run's report, with what the nodes counted meanwhile."""
    before = cluster.metrics()
    [report] = cluster.bench("--seconds", given.seconds, "--warm-up", 5, "--edits", given.edits, *options)
    return report | {"counted": cluster.metrics() - before}


def row(name: str, peak: float, report: Report) -> str:
    counted = report["counted"]
    refused = counted['varde_http_replies_total{status="429"}']
    long_turns = counted[f"{TURNS}_count"] - counted[f'{TURNS}_bucket{{le="0.1"}}']
    return (
        f"{name:24}{report['offered']:8.0f}{report['rate']:8.0f}{report['rate'] / peak:8.0%}"
        f"{report['search']['p50']:9.0f}{report['search']['p99']:9.0f}{refused:9}{long_turns:8}"
        f"{counted['varde_peer_silences_total']:9}"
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
        silences = cluster.metrics()["varde_peer_silences_total"]

    print("                          operations a second    search, in ms            turns  taken for")
    print("clients                  offered    done of peak      p50      p99     429s  >0.1 s     dead")
    print(*rows, sep="\n")
    if silences:
        sys.exit(f"a live node was taken for dead {silences} times")


if __name__ == "__main__":
    main()
