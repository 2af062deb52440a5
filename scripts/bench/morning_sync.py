#!/usr/bin/python3
"""Every tablet syncs its district within a minute, beside the day. They have no edits, and repeat a refused
request after 1 to 3 s. Fails if it misses a target."""

import argparse
import math
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import requests
import slowed
from slowed import STEADY, Slowed, bad_seconds


def districts(cluster: Slowed, features: int) -> list[str]:
    """The syncs of some tablets that hold about so many features, and lack nothing."""
    since = cluster.call("GET", "/changes?collections=nordkart&since=now")["resume"]
    boxes = [
        shard["bbox"] for shard in cluster.status()["shards"] if shard["bbox"] and shard["features"] > 500
    ]
    targets = []
    for west, south, east, north in random.Random(1).sample(boxes, min(len(boxes), 80)):
        x, y = (west + east) / 2, (south + north) / 2
        for half in (0.00125 * math.sqrt(features / 50) * 1.25**step for step in range(6)):
            box = f"{x - half:.5f},{y - half / 2:.5f},{x + half:.5f},{y + half / 2:.5f}"
            count = cluster.call("GET", f"/collections/nordkart/count?bbox={box}")["count"]
            if count > 0.8 * features:
                targets.append(f"/sync?collections=nordkart&bbox={box}&have={count}:{since}")
                break
    return targets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    slowed.add_arguments(parser)
    parser.add_argument("--district", type=int, default=50_000, help="features [%(default)s]")
    parser.add_argument("--seconds", type=int, default=30, help="of each run [%(default)s]")
    parser.add_argument("--times", type=int, default=3, help="the peak that asks [%(default)s]")
    given = parser.parse_args()

    with slowed.slowed(given) as cluster:
        targets, urls = districts(cluster, given.district), [node["url"] for node in cluster.listing()]
        before = cluster.cpu_seconds()
        for target in targets:
            cluster.call("GET", target)
        cost = 1000 * (cluster.cpu_seconds() - before) / len(targets)

        def sync(due: float, end: float) -> bool:
            time.sleep(max(due - time.time(), 0))
            url = random.choice(urls) + random.choice(targets)
            while time.time() < end:
                if requests.get(url, timeout=30).ok:
                    return time.time() < end
                time.sleep(random.uniform(1, 3))
            return False

        def keep_syncing(end: float) -> int:
            return sum(iter(lambda: sync(0, end), False))

        start = math.ceil(time.time()) + 12
        rush = range(start + given.seconds + 2, start + 2 * given.seconds + 2)
        day = cluster.offer(start, rush.stop - start, *STEADY, "--rate", given.day * given.nodes, warm_up=10)
        cluster.tune(4 * slowed.DAY_OF_A_NODE / given.day, until=start)
        with ThreadPoolExecutor(4096) as pool:
            few = 2 * given.nodes
            peak = sum(pool.map(keep_syncing, [start + given.seconds] * few))
            dues = [random.uniform(rush.start, rush.stop) for _ in range(given.times * peak)]
            done = sum(pool.map(sync, dues, [rush.stop] * len(dues)))
        bad = len(bad_seconds(day.result(), rush))
        cluster.check_answers()

    print(f"an empty sync, in ms of the nodes before they are slowed: {cost:.1f} (at most 2)")
    print(f"of a peak of {peak} syncs, done when {given.times} times ask: {done / peak:.0%} (at least 90%)")
    print(f"bad seconds of the day meanwhile: {bad} (at most 2)")
    sys.exit(cost > 2 or done < 0.9 * peak or bad > 2)


if __name__ == "__main__":
    main()
