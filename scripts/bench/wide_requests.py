#!/usr/bin/python3
"""What requests without a box cost when the same map, on the same nodes, is cut into more shards.

Prints a table in Markdown: the milliseconds that a client waits, and those of processor time that all nodes
spend beyond what they do at rest. VARDE names the program, which may be 0.3.0.
"""

import argparse
import json
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from servers import Setup, Varde, running, scratch_folder

MAP, SIGNS = "/collections/nordkart", 5
Cost = tuple[float, float, float]  # The median wait, the longest, and the processor time.


class FinelyCut(Varde):
    shard_features = 0

    def start(self, *options: object) -> None:
        super().start("--shard-features", self.shard_features, *options)


class Desk:
    """A plain client, which asks each node in turn and keeps no token."""

    def __init__(self, cluster: Varde) -> None:
        self.connections = [HTTPConnection(urlsplit(node["url"]).netloc) for node in cluster.listing()]

    def call(self, method: str, target: str, body: object = None) -> Any:
        self.connections.append(connection := self.connections.pop(0))
        data = None if body is None else json.dumps(body)
        connection.request(method, target, data, {"Content-Type": "application/json"})
        reply = connection.getresponse()
        text = reply.read()
        if reply.status >= 300:
            raise RuntimeError(f"{method} {target}: {text.decode()}")
        return json.loads(text or "null")

    def get(self, target: str) -> Any:
        return self.call("GET", target)


def cpu_ms(cluster: Varde) -> float:
    stats = (
        stat for node in cluster.listing() for stat in Path(f"/proc/{node['pid']}/task").glob("*/schedstat")
    )
    return sum(int(stat.read_text().split()[0]) for stat in stats) / 1e6


def cpu_during(cluster: Varde, job: Callable[[], object]) -> tuple[float, float]:
    before, began = cpu_ms(cluster), time.perf_counter()
    job()
    return cpu_ms(cluster) - before, time.perf_counter() - began


def measure(cluster: Varde, repeats: int) -> dict[str, Cost]:
    desk, costs = Desk(cluster), {}
    for name in ("empty", "signs"):
        desk.call("POST", "/collections", {"id": name})
    shards = [shard for shard in cluster.status()["shards"] if shard["features"] and shard.get("bbox")]
    box = ",".join(map(str, shards[len(shards) // 2]["bbox"]))
    for shard in shards[:: len(shards) // SIGNS][-SIGNS:]:
        point = {"type": "Point", "coordinates": shard["bbox"][:2]}
        desk.call(
            "POST", "/collections/signs/items", {"type": "Feature", "geometry": point, "properties": {}}
        )
    idle_ms, idle_seconds = cpu_during(cluster, lambda: time.sleep(5))

    def row(name: str, request: Callable[[int], Any], is_right: Callable[[Any], object] = bool) -> list[Any]:
        waits, answers = [], []

        def repeat() -> None:
            for index in range(repeats):
                began = time.perf_counter()
                answers.append(request(index))
                waits.append(1000 * (time.perf_counter() - began))

        used_ms, seconds = cpu_during(cluster, repeat)
        if wrong := [answer for answer in answers if not is_right(answer)]:
            raise AssertionError(f"{name}: {wrong[0]}")
        costs[name] = (
            statistics.median(waits),
            max(waits),
            (used_ms - idle_ms * seconds / idle_seconds) / repeats,
        )
        return answers

    def reading(name: str, target: str, is_right: Callable[[Any], object]) -> list[Any]:
        return row(name, lambda _: desk.get(target), is_right)

    def has_kind(schema: Any) -> bool:
        return "kind" in schema["properties"]

    reading(
        "List the collections",
        "/collections",
        lambda got: all("approximateCount" in one for one in got["collections"]),
    )
    reading("Describe one", MAP, lambda got: got["approximateCount"] > 0)
    reading("Its schema", f"{MAP}/schema", has_kind)
    reading("Its queryables", f"{MAP}/queryables", has_kind)
    reading("Its first page", f"{MAP}/items?limit=10", lambda got: len(got["features"]) == 10)
    reading("... of a tiny collection", "/collections/signs/items", lambda got: len(got["features"]) == SIGNS)
    reading("... of an empty one", "/collections/empty/items", lambda got: not got["features"])
    reading("Count the tiny one", "/collections/signs/count", lambda got: got["count"] == SIGNS)
    since = row("Pin a snapshot", lambda _: desk.call("POST", "/snapshots", {}))[-1]["snapshot"]
    spaces = [
        f"/workspaces/{one['id']}"
        for one in row("Open a workspace", lambda _: desk.call("POST", "/workspaces", {"name": "w"}))
    ]
    for space in spaces:
        street = desk.get(f"{space}{MAP}/items?limit=1&bbox={box}")["features"][0]
        desk.call(
            "POST",
            f"{space}/collections/empty/items",
            {"type": "Feature", "geometry": street["geometry"], "properties": {}},
        )
    row("The schema in it", lambda i: desk.get(f"{spaces[i]}{MAP}/schema"), has_kind)
    listed = row(
        "Its conflicts", lambda i: desk.get(f"{spaces[i]}/conflicts"), lambda got: not got["conflicts"]
    )
    row("Rebase it", lambda i: desk.call("POST", f"{spaces[i]}/rebase", {"upTo": listed[i]["upTo"]}))
    commits = [
        f"/commits/{one['commit']}"
        for one in row("Commit it", lambda i: desk.call("POST", f"{spaces[i]}/commit", {"message": "Signs"}))
    ]
    row("Who made the last", lambda _: desk.get(commits[-1]), lambda got: got["message"] == "Signs")
    row("Open its revert", lambda _: desk.call("POST", f"{commits[-1]}/revert", {}))
    feed = f"/changes?collections=nordkart,empty&since={since}&limit=1000"
    reading("The feed of those commits", feed, lambda got: len(got["commits"]) == repeats)
    row("Change a title", lambda i: desk.call("PATCH", MAP, {"title": f"Edition {i}"}))
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1000000")
    parser.add_argument("--nodes", type=int, default=15, help="each takes two ports [%(default)s]")
    parser.add_argument("--shards", default="250,25000", help="roughly [%(default)s]")
    parser.add_argument(
        "--repeats", type=int, default=200, help="of each request, 1,000 at most [%(default)s]"
    )
    parser.set_defaults(memory_mb=1024)
    given = parser.parse_args()

    setup, heads, cells = Setup.of(given), [], defaultdict(list)
    for shards in map(int, given.shards.split(",")):
        with scratch_folder(setup) as folder:
            cluster = FinelyCut(setup, folder, given.nodes)
            cluster.shard_features = 2 * int(given.features) // shards
            with running(cluster):
                cluster.load()
                cluster.wait_for(lambda status: True)
                heads.append(f"{len(cluster.status()['shards']):,} shards: median, longest | Processor")
                for name, (median, longest, cpu) in measure(cluster, given.repeats).items():
                    cells[name].append(f"{median:,.1f}, {longest:,.0f} | {cpu:,.1f}")
    print(f"| ms | {' | '.join(heads)} |\n| --- |{' --: | --: |' * len(heads)}")
    for name, row in cells.items():
        print(f"| {name} | {' | '.join(row)} |")


if __name__ == "__main__":
    main()
