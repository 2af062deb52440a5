#!/usr/bin/python3
"""Compares searches by distance with searches of a box that has about as many features, and times counts. One
node serves both kinds in turns, so that they share whatever else the machine does. Prints tables in Markdown.
"""

import argparse
import itertools
import json
import math
import random
import statistics
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import quote

from one_node import OneNode, one_node
from servers import Setup

COLLECTION = "/collections/nordkart"
CONNECTIONS, PLACES, TURNS = 16, 320, 5
GEOJSON, BINARY = "application/geo+json", "application/vnd.varde.features;version=2"
METRES_IN_A_DEGREE = 111_400

Point = tuple[float, float]


@dataclass(frozen=True)
class Case:
    name: str
    limit: int
    accept: str = GEOJSON
    anywhere: bool = False  # Instead of where the features are.
    more: str = ""


CASES = [
    *(Case("In towns", limit) for limit in (1, 10, 100, 1000)),
    *(Case("In towns, binary", limit, BINARY) for limit in (10, 100)),
    Case("Rivers only, 2% of all", 10, more="&filter=" + quote("kind='river'")),
    Case("Anywhere in the country", 10, anywhere=True),
]


class Load:
    """Keeps one request on each of several connections, so that the node does not sleep between them."""

    def __init__(self, node: OneNode) -> None:
        self.node = node
        self.connections = [HTTPConnection("127.0.0.1", node.setup.port) for _ in range(CONNECTIONS)]
        self.session: dict[str, str] = {}

    def bodies(self, targets: Sequence[str], accept: str = GEOJSON) -> Iterator[bytes]:
        for first in range(0, len(targets), CONNECTIONS):
            wave = list(zip(self.connections, targets[first : first + CONNECTIONS], strict=False))
            for connection, target in wave:
                connection.request("GET", target, headers={"Accept": accept, **self.session})
            for connection, target in wave:
                reply = connection.getresponse()
                body = reply.read()
                if reply.status != 200:
                    raise RuntimeError(f"{target}: {body.decode()}")
                self.session = {"Varde-Session": reply.headers["Varde-Session"]}
                yield body

    def cpu_seconds(self) -> float:
        threads = Path(f"/proc/{self.node.pid}/task").glob("*/schedstat")
        return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9

    def microseconds_each(self, targets: Sequence[str], accept: str) -> float:
        before = self.cpu_seconds()
        return 1e6 / len(list(self.bodies(targets, accept))) * (self.cpu_seconds() - before)

    def median_wait(self, targets: Sequence[str], accept: str) -> float:
        """In microseconds, for one request at a time."""
        waits = []
        for target in targets:
            started = time.perf_counter()
            list(self.bodies([target], accept))
            waits.append(time.perf_counter() - started)
        return 1e6 * statistics.median(waits)


def generated(node: OneNode) -> Iterator[bytes]:
    command = [str(node.program), "generate", *node.setup.map_options()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as generator:
        assert generator.stdout
        yield from generator.stdout


def places_of_features(node: OneNode) -> list[Point]:
    """Within 50 m of features from all over the map, so the larger a town is, the more of them it has."""
    rng, places = random.Random(1), list[Point]()
    for index, text in enumerate(generated(node)):
        if (slot := index if index < PLACES else rng.randrange(index + 1)) < PLACES:
            position = json.loads(text)["geometry"]["coordinates"]
            while isinstance(position[0], list):
                position = position[0]
            east, north = rng.uniform(-8e-4, 8e-4), rng.uniform(-4e-4, 4e-4)
            places[slot : slot + 1] = [(position[0] + east, position[1] + north)]
    return places


def square_like_circle(centre: Point, radius: float) -> str:
    north = radius * math.sqrt(math.pi) / 2 / METRES_IN_A_DEGREE
    east = north / math.cos(math.radians(centre[1]))
    return f"{centre[0] - east},{centre[1] - north},{centre[0] + east},{centre[1] + north}"


def compare(load: Load, case: Case, towns: list[Point]) -> str:
    rng, (xs, ys) = random.Random(2), zip(*towns, strict=True)
    anywhere = [(rng.uniform(min(xs), max(xs)), rng.uniform(min(ys), max(ys))) for _ in towns]
    places = anywhere if case.anywhere else towns
    items = f"{COLLECTION}/items?"
    near = [f"{items}near={x},{y}&limit={case.limit}{case.more}" for x, y in places]
    radii = [json.loads(body)["features"][-1]["distance"] for body in load.bodies(near)]
    # Far from all features, such a square is empty or holds a town. The search is then one in a town.
    around = (
        radii
        if not case.anywhere
        else [
            json.loads(body)["features"][-1]["distance"]
            for body in load.bodies([f"{items}near={x},{y}&limit={case.limit}" for x, y in towns])
        ]
    )
    boxes = [
        f"{items}bbox={square_like_circle(place, radius)}&bbox-crs=OGC:CRS84&limit=10000{case.more}"
        for place, radius in zip(towns, around, strict=True)
    ]
    found = statistics.mean(json.loads(body)["numberReturned"] for body in load.bodies(boxes))
    turns = [[load.microseconds_each(kind, case.accept) for kind in (near, boxes)] for _ in range(TURNS + 1)][
        1:
    ]
    by_distance, by_box = (statistics.median(turn[kind] for turn in turns) for kind in (0, 1))
    waits = " / ".join(f"{load.median_wait(kind, case.accept):,.0f}" for kind in (near, boxes))
    costs = f"{by_distance:,.0f} / {by_box:,.0f} | {by_distance / by_box:.1f}"
    sizes = f"{case.limit:,} | {statistics.median(radii):,.0f} | {found:.1f}"
    return f"| {case.name} | {sizes} | {costs} | {waits} |"


def time_count(load: Load, name: str, query: str) -> str:
    def once() -> tuple[float, Any]:
        started = time.perf_counter()
        [body] = load.bodies([f"{COLLECTION}/count?{query}"])
        return 1000 * (time.perf_counter() - started), json.loads(body)["count"]

    (first, count), *later = [once() for _ in range(TURNS + 1)]
    return f"| {name} | {count:,} | {first:,.0f} | {statistics.median(ms for ms, _ in later):,.0f} |"


def measure(node: OneNode) -> None:
    load, towns = Load(node), places_of_features(node)
    print("| Count | Features | First, ms | Later, ms |\n| --- | --: | --: | --: |")
    middle = statistics.median(y for _, y in towns)
    print(time_count(load, "All", ""))
    print(time_count(load, "The southern half", f"bbox=-180,-90,180,{middle}"))
    print(time_count(load, "With a filter", "filter=" + quote("kind='road'")))
    print("\n| Nearest | Limit | Median radius, m | Features in the box | CPU µs | Ratio | Wait, µs |")
    print("| --- | --: | --: | --: | --: | --: | --: |")
    for case in CASES:
        print(compare(load, case, towns), flush=True)


def load_projected(node: OneNode, crs: str) -> None:
    node.call("POST", "/collections", {"id": "nordkart", "storageCrs": crs})
    features = generated(node)
    while batch := list(itertools.islice(features, 2000)):
        writes = [{"op": "insert", "collection": "nordkart", "feature": json.loads(text)} for text in batch]
        node.call("POST", "/transactions", {"writes": writes})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    parser.add_argument("--storage-crs", help="store the map in this system, such as EPSG:25833")
    given = parser.parse_args()
    setup = Setup.of(given)
    with one_node(setup, setup.node_threads) as node:
        if given.storage_crs:
            load_projected(node, given.storage_crs)
        else:
            node.load()
        node.settle()
        measure(node)


if __name__ == "__main__":
    main()
