#!/usr/bin/python3
"""Times fixes on three nodes, with and without generated fields, references and joints, in turn.

Both maps have the same roads, with a sign on each. At the end it checks UUIDs and references in the first
10,000 of each.
"""

import argparse
import math
import random
import statistics
import time
from collections.abc import Callable
from typing import Any

from rules import Api
from servers import Setup, Varde, varde

ROUNDS, FIXES, BATCH = 3, 400, 5000
GENERATED = {"uuid": "uuid", "metres": "length", "edited": "modified", "by": "author"}
SCHEMA = {"properties": {name: {"x-varde-generated": kind} for name, kind in GENERATED.items()}}

Write = dict[str, Any]


class Roads:
    def __init__(self, api: Api, name: str, count: int, ruled: bool) -> None:
        self.api, self.roads, self.signs, self.ruled = api, f"{name}-roads", f"{name}-signs", ruled
        self.random = random.Random(1)
        rules: dict[str, Any] = {"schema": SCHEMA} if ruled else {}
        joints: dict[str, Any] = {"enforce": True, "joints": [self.roads]} if ruled else {}
        api.call("POST", "/collections", {"id": self.roads, **rules, **joints})
        if ruled:
            rules["references"] = {"road": {"collection": self.roads, "onDelete": "cascade"}}
        api.call("POST", "/collections", {"id": self.signs, **rules})
        self.places = [(10 + self.random.random() ** 3, 60 + self.random.random() ** 3) for _ in range(count)]
        self.road_ids = self.load([self.insert(self.roads, self.line(n)) for n in range(count)])
        self.sign_ids = self.load([self.sign(n) for n in range(count)])

    def commit(self, *writes: Write, root: str = "") -> Any:
        return self.api.call("POST", f"{root}/transactions", {"writes": writes})

    def load(self, writes: list[Write], root: str = "") -> list[str]:
        batches = (writes[first : first + BATCH] for first in range(0, len(writes), BATCH))
        return [id for batch in batches for id in self.commit(*batch, root=root)["ids"]]

    def line(self, n: int) -> Any:
        x, y = self.places[n]
        path = [[x + step / 1e4, y + step * self.random.random() / 1e4] for step in range(8)]
        return {"type": "LineString", "coordinates": path}

    @staticmethod
    def insert(collection: str, geometry: Any, **values: Any) -> Write:
        feature = {"type": "Feature", "geometry": geometry, "properties": {"speed": 50, **values}}
        return {"op": "insert", "collection": collection, "feature": feature}

    def sign(self, n: int) -> Write:
        return self.insert(
            self.signs, {"type": "Point", "coordinates": self.places[n]}, road=self.road_ids[n]
        )

    def fix(self, n: int) -> Write:
        patch = {"properties": {"speed": self.random.randrange(1000)}}
        return {"op": "update", "collection": self.roads, "id": self.road_ids[n], "patch": patch}

    def reshape(self, n: int) -> Write:
        return self.fix(n) | {"patch": {"geometry": self.line(n)}}

    def fix_sign(self, n: int) -> Write:
        return self.fix(n) | {"collection": self.signs, "id": self.sign_ids[n]}

    def repoint(self, n: int) -> Write:
        return self.fix_sign(n) | {"patch": {"properties": {"road": self.random.choice(self.road_ids)}}}

    def delete(self, _: int) -> Write:
        self.places.pop()
        self.sign_ids.pop()
        return {"op": "delete", "collection": self.roads, "id": self.road_ids.pop()}

    def delete_both(self, n: int) -> list[Write]:
        sign = {"op": "delete", "collection": self.signs, "id": self.sign_ids[-1]}
        return [self.delete(n)] if self.ruled else [self.delete(n), sign]

    def check(self) -> None:
        for name in (self.roads, self.signs):
            found = self.api.call("GET", f"/collections/{name}/items?limit=10000")["features"]
            if len({one["properties"]["uuid"] for one in found}) != len(found):
                raise RuntimeError("a UUID is repeated")
        if not {one["properties"]["road"] for one in found} <= set(self.road_ids):
            raise RuntimeError("a sign is an orphan")


Draw = Callable[[Roads, int], Write | list[Write]]
KINDS: dict[str, Draw] = {
    "fix a road's field": Roads.fix,
    "reshape a road": Roads.reshape,
    "fix a sign's field": Roads.fix_sign,
    "delete a road with its sign": Roads.delete_both,
    "delete a road, and only under rules its sign": Roads.delete,
    "refer to another road": Roads.repoint,
    "add a sign": Roads.sign,
}


def timed(cluster: Varde, roads: Roads, write: Draw) -> tuple[float, float]:
    """The median, and the servers' processor time for each, in ms."""
    times, busy = [], cluster.cpu_seconds()
    for _ in range(FIXES):
        one = write(roads, math.floor(roads.random.random() ** 2 * len(roads.road_ids)))
        started = time.perf_counter()
        roads.commit(*one if isinstance(one, list) else [one])
        times.append(time.perf_counter() - started)
    return 1000 * statistics.median(times), 1000 * (cluster.cpu_seconds() - busy) / FIXES


def landing(roads: Roads) -> str:
    root = "/workspaces/" + roads.api.call("POST", "/workspaces", {"name": "all"})["id"]
    started = time.perf_counter()
    roads.load([roads.reshape(n) for n in range(len(roads.road_ids))], root)
    written = time.perf_counter()
    roads.api.call("POST", f"{root}/commit")
    return f"{written - started:.1f} s to write and {time.perf_counter() - written:.2f} s to land"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="100000")
    setup = Setup.of(parser.parse_args())
    with varde(setup) as cluster:
        api = Api(cluster.url)
        maps = {name: Roads(api, name, int(setup.features), name == "ruled") for name in ("plain", "ruled")}
        for kind, write in KINDS.items():
            runs = [
                {name: timed(cluster, roads, write) for name, roads in maps.items()} for _ in range(ROUNDS)
            ]
            for name in maps:
                walls, cpus = (" ".join(f"{run[name][part]:.2f}" for run in runs) for part in (0, 1))
                print(f"{kind}, {name}: {walls} ms; processor {cpus} ms")
        for name, roads in maps.items():
            print(f"reshape every road in a workspace, {name}: {landing(roads)}")
        maps["ruled"].check()


if __name__ == "__main__":
    main()
