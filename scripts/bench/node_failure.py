#!/usr/bin/python3
"""Runs the mix while a node is killed, frozen or cut off, all restart in turn, or a zone is killed.

What is lost stays away until it has been rebuilt, and then returns. Fails if an answer is wrong, an operation
fails, or a loss, a return or a restart costs over two seconds outside the gates.
Clients still reach a node that is cut off. That fault needs root, nft, and a network with only loopback:
unshare --net sh -c 'ip link set lo up; scripts/bench/node_failure.py --faults cut'
"""

import argparse
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from itertools import pairwise

from repair import under_load
from servers import Report, Setup, Varde, outside_gates, p99, run, running, scratch_folder

CALM_SECONDS, MOST_SECONDS_OUTSIDE = 8, 2
# Of the highest rate inside the gates.
SHARES = {"kill": 0.7, "freeze": 0.7, "cut": 0.7, "restart": 0.7, "zone": 0.5}
MARKED_GROUP = 65534


def mark_connections(cluster: Varde) -> None:
    """Of the node that will be cut off. All have one address, so it is restarted under a group of its own."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("a cut changes the firewall, so it needs a network of its own: see --help")
    run(["nft", "add table ip faults; add chain ip faults cuts { type filter hook input priority 0; }"])
    run(["nft", "add chain ip faults marks { type filter hook output priority 0; }"])
    run(["nft", f"add rule ip faults marks meta skgid {MARKED_GROUP} ct mark set 1"])
    cluster.cluster("stop", "--node", 2)
    start = cluster.setup.as_server(cluster.program, "cluster", "start", "--dir", cluster.folder, "--node", 2)
    subprocess.run(start, group=MARKED_GROUP, stdout=subprocess.DEVNULL, check=True)


def lose_and_regain(cluster: Varde, fault: str, mark: Callable[[str], None]) -> None:
    lost = cluster.listing()[2::3] if fault == "zone" else cluster.listing()[1:2]

    def held(status: Report) -> list[int]:
        return [node["replicas"] for node in status["nodes"] if node["id"] in {each["id"] for each in lost}]

    mark("loss and rebuilding")
    if fault == "cut":
        ports = ", ".join(node["peer"].rpartition(":")[2] for node in cluster.listing())
        for end in ("sport", "dport"):
            run(["nft", f"add rule ip faults cuts ct mark 1 tcp {end} {{ {ports} }} drop"])
    else:
        for node in lost:
            os.kill(node["pid"], signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
    try:
        time.sleep(2)
        cluster.wait_for(lambda status: not any(held(status)))
        time.sleep(2)
        mark("return")
    finally:
        for node in lost:
            if fault == "freeze":
                os.kill(node["pid"], signal.SIGCONT)
            elif fault == "cut":
                run(["nft", "delete table ip faults"])
            else:
                cluster.cluster("start", "--node", node["id"])
    cluster.wait_for(lambda status: all(held(status)))


def restart_in_turn(cluster: Varde, mark: Callable[[str], None]) -> None:
    for node in cluster.listing():
        mark(f"of node {node['id']}")
        cluster.cluster("stop", "--node", node["id"])
        cluster.cluster("up")
        time.sleep(3)


def holds_through(cluster: Varde, fault: str, rate: int) -> bool:
    marks: list[tuple[int, str]] = []

    def mark(event: str) -> None:
        marks.append((int(time.time()), event))

    if fault == "cut":
        mark_connections(cluster)
    with under_load(cluster, rate, warm_up=5) as report:
        mark("before it")
        time.sleep(CALM_SECONDS)
        if fault == "restart":
            restart_in_turn(cluster, mark)
        else:
            lose_and_regain(cluster, fault, mark)
        time.sleep(CALM_SECONDS)
        mark("")
    held = report["failed"] == 0 and report["checked"] > 0
    print(f"== {fault} at {rate} a second: {report['failed']} failed, {report['checked']} answers checked")
    for (began, event), (ended, _) in pairwise(marks):
        seconds = [second for second in report["timeline"] if began <= second["time"] < ended]
        outside = {index: round(p99(seconds[index], "search")) for index in outside_gates(seconds)}
        count = f"{len(outside)} of {ended - began} s outside the gates"
        print(f"== {fault}, {event}: {count}; search p99 {outside}", flush=True)
        held &= len(outside) <= MOST_SECONDS_OUTSIDE
    return bool(held)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="10M")
    parser.add_argument("--nodes", type=int, default=6, help="in three zones [%(default)s]")
    parser.add_argument("--gated-rate", type=int, help="the highest inside the gates [searched for]")
    usual = [fault for fault in SHARES if fault != "cut"]
    parser.add_argument("--faults", nargs="+", choices=SHARES, default=usual, help="[all but cut]")
    parser.add_argument("--repair-after", default="20s", help="the cluster's setting [%(default)s]")
    given = parser.parse_args()
    setup = Setup.of(given)

    class Zoned(Varde):
        def start(self, *options: object) -> None:
            super().start("--zones", 3, "--repair-after", given.repair_after, *options)

    with scratch_folder(setup) as folder, running(cluster := Zoned(setup, folder, given.nodes)):
        cluster.load()
        gated = given.gated_rate or cluster.highest_rate(4000 * given.nodes)
        results = [holds_through(cluster, fault, round(SHARES[fault] * gated)) for fault in given.faults]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
