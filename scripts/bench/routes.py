#!/usr/bin/python3
"""Times the routes that the mix leaves out: at an ordinary size, on a map ten times as large, and on that
map with jobs ten times as large. Prints a table in Markdown, of the milliseconds that one client waits.
"""

import argparse
import json
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import replace
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

from servers import Setup, Varde, run, varde

ITEMS = "/collections/nordkart/items"
WRITES_PER_REQUEST = 1000

Timings = dict[str, list[float]]


class Stopwatch:
    """A client that counts only the time from each request to the end of its reply."""

    def __init__(self, cluster: Varde, timings: Timings) -> None:
        self.connection = HTTPConnection("127.0.0.1", cluster.setup.port, timeout=60)
        self.timings = timings
        self.waited = 0.0

    def call(self, method: str, target: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body)
        started = time.perf_counter()
        self.connection.request(method, target, data, {"Content-Type": "application/json"})
        reply = self.connection.getresponse()
        text = reply.read()
        self.waited += time.perf_counter() - started
        if reply.status >= 300:
            raise RuntimeError(f"{method} {target}: {text.decode()}")
        return json.loads(text or "null")

    def pages(self, target: str) -> list[Any]:
        pages = [self.call("GET", target)]
        while following := [link["href"] for link in pages[-1].get("links", []) if link["rel"] == "next"]:
            parts = urlsplit(following[0])
            pages.append(self.call("GET", f"{parts.path}?{parts.query}"))
        return pages

    def ids(self, target: str) -> list[str]:
        return [feature["id"] for page in self.pages(target) for feature in page["features"]]

    def update(self, service: str, ids: Sequence[str]) -> None:
        patch = {"properties": {"timed": time.time()}}
        for first in range(0, len(ids), WRITES_PER_REQUEST):
            writes = [
                {"op": "update", "collection": "nordkart", "id": id, "patch": patch}
                for id in ids[first : first + WRITES_PER_REQUEST]
            ]
            self.call("POST", f"{service}/transactions", {"writes": writes})

    def time(self, name: str, job: Callable[..., Any], *arguments: object) -> Any:
        self.waited = 0
        result = job(*arguments)
        self.timings[name].append(self.waited * 1000)
        return result


def box_holding(client: Stopwatch, cluster: Varde, features: int) -> str:
    """Around a feature of the fullest shard."""
    shard = max(cluster.status()["shards"], key=lambda shard: int(shard.get("features", 0)))
    sample = client.call("GET", f"{ITEMS}?limit=10000&bbox={','.join(map(str, shard['bbox']))}")["features"]
    x, y = next(one for one in reversed(sample) if one["properties"]["kind"] == "building")["geometry"][
        "coordinates"
    ][0][0]
    reach, step = 0.001, 2.0
    while True:
        box = f"{x - 2 * reach},{y - reach},{x + 2 * reach},{y + reach}"
        found = len(client.ids(f"{ITEMS}?limit=10000&properties=&bbox={box}"))
        if abs(found - features) < features / 20 or step < 1.001:
            return box
        if found > features:
            reach, step = reach / step, step**0.5
        reach *= step


def time_live_map(client: Stopwatch, area: str, ids: list[str]) -> None:
    for id in ids[:: len(ids) // 20]:
        client.time("Get by id", client.call, "GET", f"{ITEMS}/{id}")
    client.time("First 10 features of the map", client.call, "GET", ITEMS)
    client.time("Describe the collection", client.call, "GET", "/collections/nordkart")
    for when in ("after a load or edits", "again"):
        client.time(f"The collection's schema, {when}", client.call, "GET", "/collections/nordkart/schema")
    client.time("The cluster's status", client.call, "GET", "/cluster")
    client.time("Search N features in pages of 100", client.pages, f"{area}&limit=100")
    whole = f"{area}&limit=10000"
    client.time("... in pages of 10,000", client.pages, whole)
    client.time("... with a filter", client.pages, f"{whole}&filter=kind%3D'river'")
    client.time("... with one property", client.pages, f"{whole}&properties=name")
    client.time("... in another CRS", client.pages, f"{whole}&crs=EPSG:3857")
    pin = client.time("Pin a snapshot", client.call, "POST", "/snapshots", {})
    client.time("Update N features", client.update, "", ids)
    client.time("Search them at the pin", client.pages, f"{whole}&snapshot={pin['snapshot']}")
    changes = f"/changes?collections=nordkart&since={pin['snapshot']}"
    client.time("Their changes, in pages of 100", client.pages, f"{changes}&limit=100")
    client.time("Their net changes", client.pages, f"{changes}&net=true")
    client.call("DELETE", f"/snapshots/{pin['id']}")


def time_workspace(client: Stopwatch, area: str, ids: list[str]) -> None:
    opened = client.time("Open a workspace", client.call, "POST", "/workspaces", {"name": "timed"})
    space = f"/workspaces/{opened['id']}"
    client.time("Search N features in it, in pages of 100", client.pages, f"{space}{area}&limit=100")
    client.time("Update them in it", client.update, space, ids)
    client.time("Search them again", client.pages, f"{space}{area}&limit=10000")
    for id in ids[:: len(ids) // 20]:
        client.time("Get by id in it", client.call, "GET", f"{space}{ITEMS}/{id}")
    client.time("List its dependencies", client.pages, f"{space}/dependencies")
    client.update("", ids[::2])
    listed = client.time("List N/2 clashes, in pages of 100", client.pages, f"{space}/conflicts?limit=100")
    answer = {"upTo": listed[0]["upTo"], "others": "mine"}
    client.time("Rebase over them", client.call, "POST", f"{space}/rebase", answer)
    client.time("Commit it", client.call, "POST", f"{space}/commit")


def time_export(cluster: Varde, timings: Timings, name: str, *options: str) -> None:
    command = [cluster.program, "export", "--url", cluster.url, "--collection", "nordkart", *options, "-"]
    started = time.perf_counter()
    run(cluster.setup.as_client(*command), quiet=True)
    timings[name].append((time.perf_counter() - started) * 1000)


def time_routes(cluster: Varde, features: int, repeats: int) -> Timings:
    timings: Timings = defaultdict(list)
    client = Stopwatch(cluster, timings)
    box = box_holding(client, cluster, features)
    area = f"{ITEMS}?bbox={box}"
    ids = client.ids(f"{area}&limit=10000")
    for _ in range(repeats):
        time_live_map(client, area, ids)
        time_workspace(client, area, ids)
        time_export(cluster, timings, "Export N features", f"--bbox={box}")
    time_export(cluster, timings, "Export the map")
    return timings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="300000")
    parser.add_argument("--job", type=int, default=3000, help="N, the features in a job [%(default)s]")
    parser.add_argument("--repeats", type=int, default=3, help="[%(default)s]")
    given = parser.parse_args()
    if not given.features.isdigit():
        parser.error("give --features in digits")

    setup, size = Setup.of(given), int(given.features)
    columns: dict[str, Timings] = {}
    for features, jobs in ((size, [given.job]), (10 * size, [given.job, 10 * given.job])):
        with varde(replace(setup, features=str(features))) as cluster:
            cluster.load()
            for job in jobs:
                columns[f"Map of {features:,}, N = {job:,}"] = time_routes(cluster, job, given.repeats)
    print("| ms |", " | ".join(columns), "|\n| --- | --: | --: | --: |")
    for name in next(iter(columns.values())):
        medians = (statistics.median(column[name]) for column in columns.values())
        print(f"| {name} |", " | ".join(f"{ms:,.{int(ms < 10)}f}" for ms in medians), "|")


if __name__ == "__main__":
    main()
