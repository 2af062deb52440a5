#!/usr/bin/python3
"""Times edits of a grid of streets on three nodes, with the rule of joints and without, in turn."""

import argparse
import json
import math
import random
import statistics
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from rules import STEP, Api, corner, seconds, show
from servers import Setup, Varde, varde

EDITS, ROUNDS, FIXERS = 1000, 3, 2
Node = tuple[int, int]
Street = tuple[Node, Node]
Json = dict[str, Any]


class Grid:
    def __init__(self, api: Api, name: str, side: int, **rules: object) -> None:
        self.name, self.side = name, side
        self.places = {(x, y): corner(x, y) for x in range(side + 1) for y in range(side + 1)}
        streets = [((x, y), to) for x in range(side) for y in range(side) for to in ((x + 1, y), (x, y + 1))]
        api.call("POST", "/collections", {"id": name} | rules)
        self.ids: dict[Street, str] = {}
        for first in range(0, len(streets), 5000):
            batch = streets[first : first + 5000]
            features = [
                {"type": "Feature", "geometry": self.shape(one), "properties": {"speed": 50}} for one in batch
            ]
            writes = [{"op": "insert", "collection": name, "feature": one} for one in features]
            self.ids |= zip(batch, api.call("POST", "/transactions", {"writes": writes})["ids"], strict=True)

    def shape(self, street: Street) -> Json:
        start, end = (self.places[node] for node in street)
        bend = [(a + b) / 2 + random.uniform(0.05, 0.1) * STEP for a, b in zip(start, end, strict=True)]
        return {"type": "LineString", "coordinates": [start, bend, end]}

    def update(self, street: Street, patch: Json) -> Json:
        return {"op": "update", "collection": self.name, "id": self.ids[street], "patch": patch}

    def anywhere(self) -> Node:
        return random.randrange(1, self.side), random.randrange(1, self.side)

    def fix_a_field(self) -> list[Json]:
        x, y = self.anywhere()
        return [self.update(((x, y), (x + 1, y)), {"properties": {"speed": random.randrange(120)}})]

    def move_a_vertex(self) -> list[Json]:
        x, y = self.anywhere()
        street = (x, y), (x + 1, y)
        return [self.update(street, {"geometry": self.shape(street)})]

    def move(self, nodes: list[Node]) -> list[Json]:
        streets = set()
        for x, y in nodes:
            self.places[x, y] = [at + random.uniform(0, 0.02) * STEP for at in corner(x, y)]
            streets |= {
                ((x, y), (x + 1, y)),
                ((x, y), (x, y + 1)),
                ((x - 1, y), (x, y)),
                ((x, y - 1), (x, y)),
            }
        return [self.update(one, {"geometry": self.shape(one)}) for one in streets if one in self.ids]

    def move_a_junction(self) -> list[Json]:
        return self.move([self.anywhere()])


def small_edits(cluster: Varde, grids: list[Grid], what: str, draw: Callable[[Grid], list[Json]]) -> None:
    api = Api(cluster.url)
    for grid in grids * ROUNDS:
        bodies = [json.dumps({"writes": draw(grid)}).encode() for _ in range(EDITS)]
        before = cluster.cpu_seconds()
        times = [seconds(partial(api.send, "POST", "/transactions", body)) for body in bodies]
        used = 1e6 * (cluster.cpu_seconds() - before) / EDITS
        print(
            f"  {what:16}{grid.name:8}{1000 * statistics.median(times):7.2f} ms {used:6.0f} us of CPU",
            flush=True,
        )


def reshape_all(api: Api, grid: Grid) -> str:
    """Moves every junction in a workspace, and gives its path."""
    root: str = "/workspaces/" + api.call("POST", "/workspaces", {"name": "survey"})["id"]
    writes = sorted(grid.move(list(grid.places)), key=lambda one: str(one["id"]))
    parts = [{"writes": writes[first : first + 5000]} for first in range(0, len(writes), 5000)]
    show(
        f"{grid.name}: writing",
        [seconds(lambda: [api.call("POST", f"{root}/transactions", one) for one in parts])],
    )
    return root


def landing(url: str, grid: Grid) -> None:
    """A workspace moves every junction, and lands while others fix the same roads."""
    api, done = Api(url), threading.Event()

    def keep_fixing() -> list[float]:
        own, times = Api(url), []
        while not done.wait(0.01):
            times.append(seconds(partial(own.call, "POST", "/transactions", {"writes": grid.fix_a_field()})))
        return times

    root = reshape_all(api, grid)
    with ThreadPoolExecutor(FIXERS) as pool:
        fixers = [pool.submit(keep_fixing) for _ in range(FIXERS)]
        try:
            show(
                f"{grid.name}: the commit of {len(grid.ids):,}",
                [seconds(partial(api.call, "POST", f"{root}/commit"))],
            )
        finally:
            done.set()
    show(f"{grid.name}: fixes meanwhile", [took for fixer in fixers for took in fixer.result()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, "100000")
    setup = Setup.of(parser.parse_args())
    with varde(setup) as cluster:
        api, side = Api(cluster.url), math.isqrt(int(setup.features) // 2) + 1
        grids = [Grid(api, "plain", side), Grid(api, "joints", side, enforce=True, joints=["joints"])]
        small_edits(cluster, grids, "fix a field", Grid.fix_a_field)
        small_edits(cluster, grids, "move a vertex", Grid.move_a_vertex)
        small_edits(cluster, grids, "move a junction", Grid.move_a_junction)
        for grid in grids * ROUNDS:
            landing(cluster.url, grid)


if __name__ == "__main__":
    main()
