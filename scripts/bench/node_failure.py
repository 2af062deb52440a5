#!/usr/bin/python3
"""Runs the mix on six nodes while one is killed and later restarted. Fails if an answer is wrong."""

import argparse
import os
import signal
import sys
import threading

from servers import Setup, outside_gates, print_seconds, scheduled, varde

WARM_UP = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="10M")
    parser.add_argument("--rate", type=int, help="operations a second [70%% of the highest inside the gates]")
    parser.add_argument("--seconds", type=int, default=300, help="[%(default)s]")
    given = parser.parse_args()
    kill_at, restart_at = given.seconds / 3, given.seconds / 2

    with varde(Setup.of(given), nodes=6) as cluster:
        cluster.load()
        rate = given.rate or round(0.7 * cluster.highest_rate(24_000))
        victim = cluster.listing()[1]
        faults = [
            threading.Timer(WARM_UP + kill_at, os.kill, [victim["pid"], signal.SIGKILL]),
            threading.Timer(WARM_UP + restart_at, cluster.cluster, ["start", "--node", victim["id"]]),
        ]
        with scheduled(faults):
            [report] = cluster.bench("--rate", rate, "--seconds", given.seconds, "--warm-up", WARM_UP)
        down = [node["id"] for node in cluster.status()["nodes"] if not node["up"]]

    print_seconds(report, {}, ["search", "fix"])
    print(
        f"at {rate} a second, node {victim['id']} died at {kill_at:.0f} s and returned at {restart_at:.0f} s"
    )
    print("seconds outside the gates:", outside_gates(report["timeline"]))
    if down:
        sys.exit(f"nodes {down} were down at the end")
    if report["checked"] == 0 or report["failed"] * 1000 > report["operations"]:
        sys.exit("no answer was checked, or more than 0.1% of operations failed")


if __name__ == "__main__":
    main()
