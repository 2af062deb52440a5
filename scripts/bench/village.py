#!/usr/bin/python3
"""A village takes the busiest town's share of the day, and then another does. Fails if it misses a target.

By default each of its shards gets as much, counted in nodes' days, as in a village of a cluster of 450.
"""

import argparse
import math
import sys
import time

import slowed
from slowed import STEADY, bad_seconds

MOST_BAD_SECONDS = 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    slowed.add_arguments(parser)
    parser.add_argument("--share", type=float, default=0.18, help="of the day [%(default)s]")
    parser.add_argument("--rank", type=int, default=110, help="of the first village, by size [%(default)s]")
    parser.add_argument("--period", type=int, default=25, help="seconds for each village [%(default)s]")
    parser.add_argument("--changes", type=int, default=2, help="[%(default)s]")
    parser.add_argument("--settle", type=int, default=45, help="for standing readers to come [%(default)s]")
    parser.set_defaults(nodes=64, day=150, features="2M")
    given = parser.parse_args()

    day, seconds = given.day * given.nodes, given.period * given.changes
    with slowed.slowed(given) as cluster:
        time.sleep(given.settle)
        start = math.ceil(time.time()) + 14
        usual = [*STEADY, "--threads", 2, "--rate", day * (1 - given.share)]
        others = cluster.offer(start - 2, 2 + seconds, *usual, warm_up=10)
        hot = ["--hot-city", "--rank", given.rank, "--jump", "--shift-seconds", given.period, "--edits", 0]
        crowd = cluster.offer(start, seconds, *hot, "--threads", given.threads, "--rate", day * given.share)
        load = slowed.USUAL_LOAD * (1 - given.share / 2)
        factor = cluster.tune(4 * slowed.DAY_OF_A_NODE / given.day, until=start - 2, load=load)
        cluster.watch(until=start + seconds)
        rest, village = others.result(), crowd.result()
        cluster.print_seconds(range(start, start + seconds), elsewhere=rest, village=village)
        print(f"slowed {factor:.1f} times; in the villages: {village['text']}")
        cluster.check_answers()

    periods = [range(at, at + given.period) for at in range(start, start + seconds, given.period)]
    bad = [len(bad_seconds(report, period)) for report in (village, rest) for period in periods]
    print(
        f"bad seconds of each change, in the village and then elsewhere: {bad} (at most {MOST_BAD_SECONDS})"
    )
    sys.exit(max(bad) > MOST_BAD_SECONDS)


if __name__ == "__main__":
    main()
