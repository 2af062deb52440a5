#!/usr/bin/python3
"""Under the day, one node's processor becomes much slower, and later recovers. Fails if that costs more
than the three bad seconds of a dead node."""

import argparse
import math
import sys
import time

import slowed
from servers import p99
from slowed import STEADY, bad_seconds, second_of

MOST_BAD_SECONDS = 3
PAUSE = 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    slowed.add_arguments(parser)
    parser.add_argument("--times", type=float, nargs="+", default=[3, 10], help="a node for each [3 10]")
    parser.add_argument("--seconds", type=int, default=30, help="of each [%(default)s]")
    given = parser.parse_args()

    with slowed.slowed(given) as cluster:
        start, step = math.ceil(time.time()) + 13, given.seconds + PAUSE
        onsets = range(start + 2, start + step * len(given.times), step)
        spells = [range(at, at + given.seconds) for at in onsets]
        rate = ["--threads", given.threads, "--rate", given.day * given.nodes]
        mix = cluster.offer(start, spells[-1].stop - start, *STEADY, *rate, warm_up=11)
        factor = cluster.tune(4 * slowed.DAY_OF_A_NODE / given.day, until=start)
        for index, (spell, times) in enumerate(zip(spells, given.times, strict=True)):
            cluster.watch(until=spell.start)
            cluster.slow(factor * times, node=1 + (4 + 7 * index) % given.nodes)
            cluster.watch(until=spell.stop)
            cluster.slow(factor)
        report = mix.result()
        cluster.print_seconds(range(start, spells[-1].stop), day=report)
        silences = cluster.metrics()["varde_peer_silences_total"]
        cluster.check_answers()

    print(f"all were slowed {factor:.1f} times; live nodes taken for dead: {silences}")
    for spell, times in zip(spells, given.times, strict=True):
        bad, worst = bad_seconds(report, spell), max(p99(second_of(report, at), "search") for at in spell)
        print(f"{times:g} times as slow: {len(bad)} bad seconds {bad}, worst search p99 {worst:.0f} ms")
    sys.exit(silences > 0 or any(len(bad_seconds(report, spell)) > MOST_BAD_SECONDS for spell in spells))


if __name__ == "__main__":
    main()
