#!/usr/bin/python3
"""Runs the mix for long on one-core nodes that hold many times their memory, beside landings, bulk writes of
wide polygons, splits and one kill.

Fails if an answer is wrong or an operation fails, a node passes 1.5 times its memory plus 100 MB, the last
sixth of the run costs a fifth more than the first, or a landing gives others over two seconds with a search
p99 over 100 ms. With three processors in --server-cpus, each node has one.
"""

import argparse
import json
import os
import random
import secrets
import signal
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from typing import Any

from repair import under_load
from servers import Report, Setup, Varde, p99, varde

LATE_MS, MOST_LATE_SECONDS, MOST_GROWTH = 100, 2, 1.2
BATCH, WIDE_BATCH, WIDE_EVERY = 2000, 200, 20


class Soak:
    def __init__(self, cluster: Varde, landed: int) -> None:
        self.cluster = cluster
        self.stopping = threading.Event()
        self.landings: list[int] = []  # When each was asked for.
        self.peak_mb = 0
        self.places: list[list[float]] = []
        for name in ("houses", "areas"):
            self.ask("POST", "/collections", {"id": name})
        self.houses = self.build_houses(landed)

    def ask(self, method: str, path: str, body: object = None) -> Any:
        """As a client should: it repeats with one key for a while, if it is told to or has no answer."""
        data = None if body is None else json.dumps(body).encode()
        headers = {} if method == "GET" else {"Idempotency-Key": secrets.token_hex()}
        deadline = time.monotonic() + 60
        while True:
            try:
                request = urllib.request.Request(self.cluster.url + path, data, headers, method=method)
                with urllib.request.urlopen(request, timeout=60) as reply:
                    return json.loads(reply.read() or "null")
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503, 504) or time.monotonic() > deadline:
                    raise RuntimeError(f"{method} {path}: {error.read().decode()}") from error
            time.sleep(0.5)

    def insert(self, collection: str, geometries: list[Report]) -> list[str]:
        features = ({"type": "Feature", "geometry": each, "properties": {"lot": 0}} for each in geometries)
        writes = [{"op": "insert", "collection": collection, "feature": feature} for feature in features]
        return list(self.ask("POST", "/transactions", {"writes": writes})["ids"])

    def buildings(self, count: int) -> Iterator[Report]:
        path: str | None = f"/collections/nordkart/items?limit={BATCH}&filter=kind%3D%27building%27"
        while path and count > 0:
            page = self.ask("GET", path)
            yield from page["features"][:count]
            count -= len(page["features"])
            following = (link["href"] for link in page["links"] if link["rel"] == "next")
            path = next((href.removeprefix(self.cluster.url) for href in following), None)

    def build_houses(self, count: int) -> list[str]:
        """In the mix's shards, but in a collection of their own, since the mix knows all of its own."""
        shapes = [feature["geometry"] for feature in self.buildings(count)]
        for shape in shapes[:: len(shapes) // 100 + 1]:
            position = shape["coordinates"]
            while isinstance(position[0], list):
                position = position[0]
            self.places.append(position)
        batches = (shapes[first : first + BATCH] for first in range(0, len(shapes), BATCH))
        return [house for batch in batches for house in self.insert("houses", batch)]

    def land(self) -> None:
        root = "/workspaces/" + self.ask("POST", "/workspaces", {"name": "soak"})["id"]
        change = {"op": "update", "collection": "houses", "patch": {"properties": {"lot": int(time.time())}}}
        for first in range(0, len(self.houses), BATCH):
            writes = [change | {"id": house} for house in self.houses[first : first + BATCH]]
            self.ask("POST", root + "/transactions", {"writes": writes})
        if not self.stopping.is_set():
            self.landings.append(int(time.time()))
            self.ask("POST", root + "/commit")

    def write_wide_areas(self) -> None:
        rings = (random.sample(self.places, 3) for _ in range(WIDE_BATCH))
        self.insert("areas", [{"type": "Polygon", "coordinates": [[*ring, ring[0]]]} for ring in rings])

    def split(self) -> None:
        shards: list[Report] = self.ask("GET", "/cluster")["shards"]
        largest = max(shards, key=lambda shard: int(shard["features"]))
        low, high = (int(key, 16) for key in largest["keys"])
        self.ask("POST", "/cluster/splits", {"keys": [f"{(low + high) // 2:016x}"]})

    def kill(self) -> None:
        node = self.cluster.listing()[-1]
        self.watch()
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        self.cluster.cluster("start", "--node", node["id"])
        if len(self.cluster.setup.server_cores()) == self.cluster.nodes:
            self.cluster.give_each_node_a_core()

    def watch(self) -> None:
        """A small machine would have no room for the files either."""
        with suppress(OSError, IndexError):  # While a node is down.
            self.peak_mb = max(self.peak_mb, self.cluster.peak_memory_mb())
        self.cluster.empty_page_cache()

    def every(self, seconds: float, action: Callable[[], None], first: float) -> None:
        due = time.monotonic() + first
        while not self.stopping.wait(max(0, due - time.monotonic())):
            action()
            due = max(due + seconds, time.monotonic())

    def cores_used(self, seconds: float) -> float:
        before = self.cluster.cpu_seconds()
        time.sleep(seconds)
        return (self.cluster.cpu_seconds() - before) / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="8M")
    parser.set_defaults(memory_mb=128)
    parser.add_argument("--minutes", type=float, default=30, help="[%(default)s]")
    parser.add_argument("--peak", type=int, help="operations a second, of which 70%% are offered [measured]")
    parser.add_argument("--landed", type=int, default=200_000, help="features in a landing [%(default)s]")
    parser.add_argument("--land-every", type=float, default=120, help="seconds [%(default)s]")
    given = parser.parse_args()
    seconds = 60 * given.minutes

    with varde(Setup.of(given)) as cluster, ThreadPoolExecutor(5) as pool:
        cluster.load()
        soak = Soak(cluster, given.landed)
        cluster.even_out()
        held = cluster.bytes_per_replica() / (given.memory_mb << 20)
        jobs: list[Future[None]] = [pool.submit(soak.every, 1, soak.watch, 0)]
        try:
            peak = given.peak or cluster.bench("--clients", 96, "--seconds", 10, "--warm-up", 0)[0]["rate"]
            with under_load(cluster, round(0.7 * peak), warm_up=5) as report:
                jobs += [
                    pool.submit(soak.every, given.land_every, soak.land, 0),
                    pool.submit(soak.every, WIDE_EVERY, soak.write_wide_areas, WIDE_EVERY / 2),
                    pool.submit(soak.every, given.land_every, soak.split, given.land_every / 4),
                    pool.submit(soak.every, 2 * seconds, soak.kill, seconds / 2),
                ]
                first = soak.cores_used(seconds / 6)
                time.sleep(seconds * 4 / 6)
                last = soak.cores_used(seconds / 6)
        finally:
            soak.stopping.set()
        for job in jobs:
            job.result()

    late = [second["time"] for second in report["timeline"] if p99(second, "search") > LATE_MS]
    ends = pairwise([*soak.landings, sys.maxsize])
    by_landing = [sum(began <= at < ended for at in late) for began, ended in ends]
    most_mb = 1.5 * given.memory_mb + 100
    print(f"== {held:.1f} times the memory, at 70% of {peak:.0f} operations a second")
    print(f"== {report['failed']} failed, {report['checked']} answers checked")
    print(f"== at most {soak.peak_mb} MB on a node (the limit is {most_mb:.0f})")
    print(f"== {first:.2f} cores in the first sixth, and {last:.2f} in the last")
    print(f"== seconds with a search p99 over {LATE_MS} ms: {len(late)}; from each landing on: {by_landing}")
    sys.exit(
        report["failed"] > 0
        or report["checked"] == 0
        or soak.peak_mb > most_mb
        or last > MOST_GROWTH * first
        or max(by_landing, default=sys.maxsize) > MOST_LATE_SECONDS
    )


if __name__ == "__main__":
    main()
