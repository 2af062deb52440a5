#!/usr/bin/python3
"""Every tablet syncs its district within a minute, beside the day. They have no edits, and repeat a refused
request after a pause. Fails if it misses a target."""

import argparse
import math
import os
import random
import re
import sys
import time
from urllib.parse import urlsplit

import requests
import slowed
from crowd import Crowd, offer
from slowed import STEADY, Slowed, bad_seconds

ROUNDS = 10
TABLETS = 4096  # That ask at once, at most.


def present(cluster: Slowed) -> str:
    return str(cluster.call("GET", "/changes?collections=nordkart&since=now")["resume"])


def districts(cluster: Slowed, features: int, since: str) -> list[str]:
    """The syncs of some tablets that hold about so many features, and lack nothing."""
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


def milliseconds_each(cluster: Slowed, targets: list[str]) -> float:
    """Of all nodes' processors, beyond what they use when idle."""
    sessions = [(requests.Session(), node["url"]) for node in cluster.listing()]
    began, before = time.monotonic(), cluster.cpu_seconds()
    for target in targets:
        session, url = random.choice(sessions)
        session.get(url + target, timeout=30).raise_for_status()
    took, after = time.monotonic() - began, cluster.cpu_seconds()
    time.sleep(rest := max(took, 2))
    return 1000 * (after - before - (cluster.cpu_seconds() - after) * took / rest) / len(targets)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    slowed.add_arguments(parser)
    parser.add_argument("--district", type=int, default=50_000, help="features [%(default)s]")
    parser.add_argument("--seconds", type=int, default=30, help="of each run [%(default)s]")
    parser.add_argument("--times", type=int, default=3, help="the peak that asks [%(default)s]")
    given = parser.parse_args()

    with slowed.slowed(given) as cluster:
        targets = districts(cluster, given.district, synced_at := present(cluster))
        first = milliseconds_each(cluster, targets)
        cost = milliseconds_each(cluster, targets * ROUNDS)
        boxes = [re.findall("bbox=[^&]+", target)[0] for target in targets] * ROUNDS
        since = present(cluster)
        poll = milliseconds_each(cluster, [f"/changes?collections=nordkart&since={since}&{b}" for b in boxes])
        search = milliseconds_each(cluster, [f"/collections/nordkart/items?limit=100&{b}" for b in boxes])

        def tablets(connections: int, rate: float = math.inf) -> Crowd:
            """Each run starts up to date, since a sync costs more the more of the day's fixes it lacks."""
            now = present(cluster)
            fresh = [target.removesuffix(synced_at) + now for target in targets]
            syncs = [f"GET {target} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode() for target in fresh]
            ports = [urlsplit(node["url"]).port or 0 for node in cluster.listing()]
            return Crowd(ports, lambda: random.choice(syncs), connections, given.seconds, rate)

        cores, seconds = sorted(os.sched_getaffinity(0))[-1:], range(given.seconds)

        start = math.ceil(time.time()) + 12
        rush = range(start + given.seconds + 2, start + 2 * given.seconds + 2)
        day = cluster.offer(start, rush.stop - start, *STEADY, "--rate", given.day * given.nodes, warm_up=10)
        cluster.tune(4 * slowed.DAY_OF_A_NODE / given.day, until=start)
        peak = offer(tablets(2 * given.nodes), cores).count(200, seconds)
        time.sleep(max(rush.start - 0.5 - time.time(), 0))
        crowd = tablets(TABLETS, rate=given.times * peak / given.seconds)
        done = offer(crowd, cores).count(200, seconds)
        bad = len(bad_seconds(day.result(), rush))
        cluster.check_answers()

    print(f"in ms of the nodes before they are slowed, a district's first empty sync: {first:.1f}")
    print(f"a later one: {cost:.2f} (at most 2)")
    print(f"an empty poll of its feed: {poll:.2f} (at most a search of it, {search:.2f})")
    print(f"of a peak of {peak} syncs, done when {given.times} times ask: {done / peak:.0%} (at least 90%)")
    print(f"bad seconds of the day meanwhile: {bad} (at most 2)")
    sys.exit(cost > 2 or poll > search or done < 0.9 * peak or bad > 2)


if __name__ == "__main__":
    main()
