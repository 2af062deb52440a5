#!/usr/bin/python3
"""Most of the day moves into one area of about 2 km, and then leaves. Fails if it misses a target."""

import argparse
import math
import sys
import time

import slowed
from servers import p99
from slowed import STEADY, bad_seconds

AFTER = 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    slowed.add_arguments(parser)
    parser.add_argument("--share", type=float, default=0.8, help="of the day that goes there [%(default)s]")
    parser.add_argument("--times", type=float, default=1, help="the area gets so many shares [%(default)s]")
    parser.add_argument("--seconds", type=int, default=45, help="[%(default)s]")
    parser.add_argument("--blocks", type=int, default=16, help="a side, in the capital [%(default)s]")
    parser.add_argument("--own-connections", action="store_true", help="for each tablet there")
    given = parser.parse_args()

    day = given.day * given.nodes
    with slowed.slowed(given) as cluster:
        start = math.ceil(time.time()) + 13
        during, after = (
            range(start, start + given.seconds),
            range(start + given.seconds, start + given.seconds + AFTER),
        )
        usual = [*STEADY, "--threads", 1, "--rate"]
        others = cluster.offer(
            start - 2, 2 + given.seconds + AFTER, *usual, day * (1 - given.share), warm_up=10
        )
        cluster.offer(start - 2, 2, *usual, day * given.share, warm_up=10)
        spot = ["--hot-city", "--spot", given.blocks, "--edits", 0, "--threads", given.threads]
        spot += ["--own-connections"] * given.own_connections
        crowd = cluster.offer(start, given.seconds, *spot, "--rate", day * given.share * given.times)
        factor = cluster.tune(4 * slowed.DAY_OF_A_NODE / given.day, until=start - 2)
        cluster.watch(until=after.stop)
        rest, area = others.result(), crowd.result()
        cluster.print_seconds(range(start, after.stop, 2), elsewhere=rest, area=area)
        print(f"slowed {factor:.1f} times; in the area: {area['text']}")
        silences = cluster.metrics()["varde_peer_silences_total"]
        cluster.check_answers()

    figures = {
        "seconds until the area's searches are good": (
            max(bad_seconds(area, during, ("search",)), default=-1) + 1,
            5,
        ),
        "fix p99 there, in ms": (p99(area, "fix"), 1000),
        "conflicts for each fix": (area["fixConflicts"] / area["fix"]["count"], 0.2),
        "bad seconds elsewhere": (len(bad_seconds(rest, during)), 2),
        "seconds until all is good afterwards": (max(bad_seconds(rest, after), default=-1) + 1, 2),
        "live nodes taken for dead": (silences, 0),
    }
    for name, (value, target) in figures.items():
        print(f"{name}: {value:.5g} (at most {target})")
    sys.exit(any(value > target for value, target in figures.values()))


if __name__ == "__main__":
    main()
