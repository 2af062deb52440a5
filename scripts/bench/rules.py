#!/usr/bin/python3
"""Times rules and the deletion of a collection on three nodes, at one size and at ten times that.

Parcels are quadrilaterals that tile the land with slanted edges, so GEOS must judge all eight neighbours of
each. A road follows the southern edge of every tenth.
"""

import argparse
import json
import math
import random
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http.client import HTTPConnection
from itertools import islice
from typing import Any
from urllib.parse import urlsplit

from servers import Setup, Varde, varde

STEP = 0.0005
FIXES = 300
FIXERS = 4
SCHEMA = {
    "required": ["owner"],
    "properties": {
        "geometry": {"format": "geometry-polygon"},
        "owner": {"type": "string", "pattern": "^[A-Z]"},
        "floors": {"type": "integer", "minimum": 0},
    },
}
LEVELS: dict[str, dict[str, Any]] = {
    "no rules": {"enforce": False},
    "enforce": {"enforce": True, "schema": SCHEMA},
    "all rules": {"noOverlap": True, "notCrossedBy": ["roads"]},
}


class Api:
    def __init__(self, url: str) -> None:
        self.connection = HTTPConnection(urlsplit(url).netloc, timeout=600)

    def call(self, method: str, path: str, body: object = None) -> Any:
        return self.send(method, path, b"" if body is None else json.dumps(body).encode())

    def send(self, method: str, path: str, body: bytes) -> Any:
        """It waits out an overload, and that counts in the timings."""
        for _ in range(20):
            self.connection.request(method, path, body)
            reply = self.connection.getresponse()
            answer = json.loads(reply.read() or "null")
            if reply.status < 400:
                return answer
            if reply.status != 429:
                break
            time.sleep(0.2)
        raise RuntimeError(answer)

    def set_rules(self, rules: dict[str, Any]) -> None:
        described = self.call("PATCH", "/collections/parcels", rules)
        while "proposedRules" in described:
            if described["proposedRules"]["state"] != "checking":
                raise RuntimeError(described)
            time.sleep(0.1)
            described = self.call("GET", "/collections/parcels")


def corner(x: int, y: int) -> list[float]:
    wobble = hash((x, y))
    return [10 + (x + wobble % 97 / 300) * STEP, 60 + (y + wobble % 89 / 300) * STEP]


def insert(collection: str, kind: str, coordinates: object) -> dict[str, Any]:
    geometry = {"type": kind, "coordinates": coordinates}
    feature = {"type": "Feature", "geometry": geometry, "properties": {"owner": "Kari", "floors": 2}}
    return {"op": "insert", "collection": collection, "feature": feature}


def parcel(x: int, y: int) -> dict[str, Any]:
    ring = [corner(x, y), corner(x + 1, y), corner(x + 1, y + 1), corner(x, y + 1), corner(x, y)]
    return insert("parcels", "Polygon", [ring])


def district(count: int, west: int) -> list[dict[str, Any]]:
    side = math.isqrt(count)
    return [parcel(west + number // side, number % side) for number in range(count)]


def seconds(action: Callable[[], object]) -> float:
    started = time.monotonic()
    action()
    return time.monotonic() - started


def show(what: str, times: list[float]) -> None:
    median, least, most = 1000 * statistics.median(times), 1000 * min(times), 1000 * max(times)
    print(f"  {what:48}{median:10.1f} ms ({least:.1f}-{most:.1f})", flush=True)


def load(api: Api, side: int) -> list[tuple[int, int, str]]:
    """The place and id of each parcel."""
    for name in ("parcels", "roads"):
        api.call("POST", "/collections", {"id": name})
    places: Iterator[tuple[int, int]] = ((x, y) for x in range(side) for y in range(side))
    made = []
    while batch := list(islice(places, 5000)):
        roads = [insert("roads", "LineString", [corner(x, y), corner(x + 1, y)]) for x, y in batch[::10]]
        reply = api.call("POST", "/transactions", {"writes": [parcel(x, y) for x, y in batch] + roads})
        made += [(x, y, name) for (x, y), name in zip(batch, reply["ids"], strict=False)]
    return made


def dented(x: int, y: int) -> dict[str, Any]:
    """A patch that gives a parcel a new shape within its old one."""
    geometry = parcel(x, y)["feature"]["geometry"]
    ring = geometry["coordinates"][0]
    ring.insert(1, [(a + b) / 2 for a, b in zip(ring[0], ring[2], strict=True)])
    ring[1][1] -= random.uniform(0.01, 0.05) * STEP
    return {"geometry": geometry}


def fixes(api: Api, parcels: list[tuple[int, int, str]], level: str) -> None:
    reshaped, renamed = [], []
    for x, y, name in random.sample(parcels, FIXES):
        patch = partial(api.call, "PATCH", f"/collections/parcels/items/{name}")
        reshaped.append(seconds(partial(patch, dented(x, y))))
        renamed.append(seconds(partial(patch, {"properties": {"owner": "Ola"}})))
    show(f"{level}: reshape a parcel", reshaped)
    show(f"{level}: change its owner", renamed)


def among_fixes(url: str, parcels: list[tuple[int, int, str]]) -> None:
    """A workspace reshapes every other parcel of a district, and lands while others reshape the rest."""
    api, done = Api(url), threading.Event()

    def keep_fixing() -> list[float]:
        own, times = Api(url), []
        while not done.is_set():
            x, y, name = parcels[random.randrange(1, len(parcels), 2)]
            times.append(
                seconds(partial(own.call, "PATCH", f"/collections/parcels/items/{name}", dented(x, y)))
            )
        return times

    landings, fixed = [], []
    for _ in range(3):
        root = "/workspaces/" + api.call("POST", "/workspaces", {"name": "district"})["id"]
        writes = [
            {"op": "update", "collection": "parcels", "id": name, "patch": dented(x, y)}
            for x, y, name in parcels[::2]
        ]
        api.call("POST", f"{root}/transactions", {"writes": writes})
        done.clear()
        with ThreadPoolExecutor(FIXERS) as pool:
            fixers = [pool.submit(keep_fixing) for _ in range(FIXERS)]
            try:
                landings.append(seconds(partial(api.call, "POST", f"{root}/commit")))
            finally:
                done.set()
        fixed += [took for fixer in fixers for took in fixer.result()]
    show(
        f"the commit of {len(parcels) // 2:,} among {len(fixed) / sum(landings):,.0f} fixes a second",
        landings,
    )
    show("those fixes", fixed)


def large_edits(api: Api, count: int, west: int, level: str) -> None:
    body = json.dumps({"writes": district(count, west)}).encode()
    transactions, landings = [], []

    def remove(ids: list[str]) -> None:
        writes = [{"op": "delete", "collection": "parcels", "id": name} for name in ids]
        api.call("POST", "/transactions", {"writes": writes})

    for _ in range(3):
        started = time.monotonic()
        ids = api.send("POST", "/transactions", body)["ids"]
        transactions.append(time.monotonic() - started)
        remove(ids)
        root = "/workspaces/" + api.call("POST", "/workspaces", {"name": "district"})["id"]
        ids = api.send("POST", f"{root}/transactions", body)["ids"]
        landings.append(seconds(partial(api.call, "POST", f"{root}/commit")))
        remove(ids)
    show(f"{level}: a transaction of {count:,} parcels", transactions)
    show(f"{level}: the commit of a workspace of {count:,}", landings)


def megabytes(cluster: Varde) -> float:
    total = 0
    for path in cluster.folder.glob("node-*/*/*.data"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total / 1e6


def deletion(api: Api, cluster: Varde) -> None:
    before, shards = megabytes(cluster), len(cluster.status()["shards"])
    started = time.monotonic()
    show(f"delete it, on {shards} shards", [seconds(partial(api.call, "DELETE", "/collections/parcels"))])
    api.call("DELETE", "/collections/roads")
    while megabytes(cluster) > before / 20 and time.monotonic() - started < 120:
        time.sleep(0.1)
    show(f"from {before:.0f} to {megabytes(cluster):.1f} MB of data files", [time.monotonic() - started])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="100000")
    setup = Setup.of(parser.parse_args())
    for count in (int(setup.features), 10 * int(setup.features)):
        with varde(setup) as cluster:
            api, side = Api(cluster.url), math.isqrt(count)
            parcels = load(api, side)
            print(f"{len(parcels):,} parcels")
            for level, rules in LEVELS.items():
                show(f"{level}: enable", [seconds(partial(api.set_rules, rules))])
                fixes(api, parcels, level)
                for share in (100, 10):
                    large_edits(api, count // share, side, level)
            among_fixes(cluster.url, parcels[: count // 5])
            deletion(api, cluster)


if __name__ == "__main__":
    main()
