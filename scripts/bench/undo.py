#!/usr/bin/python3
"""Times long history and reverts on one node, at one size and at ten times that.

A twin without historySeconds gets the same writes, and passes of searches and of the mix alternate with it.
"""

import argparse
import statistics
import sys
import time
import urllib.error
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from one_node import OneNode, one_node
from servers import Setup

SEARCHES = 10_000
ROUNDS = 11
YEAR = 365 * 86400


def spread(values: list[float], unit: str = "") -> str:
    return f"{statistics.median(values):.4g}{unit} ({min(values):.4g}-{max(values):.4g})"


def timed(action: Callable[[], object], rounds: int = ROUNDS) -> str:
    times = []
    for _ in range(rounds):
        started = time.monotonic()
        action()
        times.append((time.monotonic() - started) * 1000)
    return spread(times, " ms")


def pages(node: OneNode, path: str) -> Iterator[Any]:
    while path:
        page = node.call("GET", path)
        yield page
        path = next((link["href"] for link in page["links"] if link["rel"] == "next"), "").removeprefix(
            node.url
        )


def write(node: OneNode, root: str, writes: list[Any]) -> Any:
    while True:
        try:
            return node.call("POST", f"{root}/transactions", {"writes": writes})
        except urllib.error.HTTPError as error:
            if error.code != 429:
                raise
            time.sleep(0.1)


def insert(collection: str, number: int) -> Any:
    place = {"type": "Point", "coordinates": [-50 + number % 1000 / 1000, number // 1000 / 1000]}
    feature = {"type": "Feature", "geometry": place, "properties": {"n": 0, "name": f"Well {number}"}}
    return {"op": "insert", "collection": collection, "feature": feature}


def update(collection: str, feature: str, value: int) -> Any:
    return {"op": "update", "collection": collection, "id": feature, "patch": {"properties": {"n": value}}}


def searches_and_feed(node: OneNode, twin: OneNode) -> None:
    (name,) = (
        one["id"] for one in node.call("GET", "/collections")["collections"] if one["approximateCount"] > 100
    )
    node.call("PATCH", f"/collections/{name}", {"historySeconds": YEAR})
    since = node.call("GET", f"/collections/{name}/items?limit=1")["snapshot"]
    original = node.search(SEARCHES).versions
    for passes in (range(1, 2), range(2, 11)):
        for seed in passes:
            node.renew(seed=seed)
            twin.renew(seed=seed)
        node.settle()
        if node.search(SEARCHES, since).versions != original:
            sys.exit("the answers of the past have changed")
        live, past = [], []
        for _ in range(ROUNDS):
            yardstick = twin.search(SEARCHES).cpu_us
            live.append(node.search(SEARCHES).cpu_us / yardstick)
            past.append(node.search(SEARCHES, since).cpu_us / yardstick)
        print(f"{node.old_versions():,} old versions, in {node.data_mb()} MB; twin {twin.data_mb()}")
        print(f"  CPU of a search over the twin's: live {spread(live)}, of the past {spread(past)}")
        started, cpu = time.monotonic(), node.cpu_seconds()
        feed = pages(node, f"/changes?collections={name}&since={since}&limit=10000")
        changes = sum(len(commit["changes"]) for page in feed for commit in page["commits"])
        took, cpu = time.monotonic() - started, node.cpu_seconds() - cpu
        print(f"  the feed: {changes:,} changes in {took:.1f} s, and {cpu:.1f} s of CPU", flush=True)


def the_mix(node: OneNode, twin: OneNode, rate: int) -> None:
    for _ in range(3):
        for title, one in (("with history", node), ("twin", twin)):
            report = one.mix(rate, 10)
            work, fix = report["perCpuSecond"], report["fix"]["p50"]
            print(f"the mix, {title}: {work:.0f} ops a CPU-second, fix p50 {fix:.2f} ms", flush=True)


def count_versions(node: OneNode, path: str) -> int:
    return sum(len(page["versions"]) for page in pages(node, path))


def histories(node: OneNode) -> None:
    node.call("POST", "/collections", {"id": "kept", "historySeconds": YEAR})
    for count in (10, 100, 1000, 10_000):
        (feature,) = write(node, "", [insert("kept", count)])["ids"]
        for value in range(1, count):
            write(node, "", [update("kept", feature, value)])
        path = f"/collections/kept/items/{feature}/history"
        if count_versions(node, path) != count:
            sys.exit("versions are missing")
        first, whole = timed(partial(node.call, "GET", path)), timed(partial(count_versions, node, path))
        print(f"{count:,} versions: the first page {first}, all {whole}", flush=True)


def revert(node: OneNode, title: str, commit: str, changes: int) -> None:
    opened: list[str] = []
    took = timed(lambda: opened.append(node.call("POST", f"/commits/{commit}/revert")["id"]), 5)
    if (
        sum(len(page["changes"]) for page in pages(node, f"/workspaces/{opened[0]}/changes?limit=10000"))
        != changes
    ):
        sys.exit("the revert has other changes")
    for workspace in opened:
        node.call("DELETE", f"/workspaces/{workspace}")
    print(f"reverting {title}: {took}", flush=True)


def reverts(node: OneNode, largest: int) -> None:
    revert(node, "a fix", write(node, "", [insert("kept", 0)])["commit"], 1)
    node.call("POST", "/collections", {"id": "plain"})
    for count in (largest // 100, largest // 10, largest):
        batches = [range(first, min(first + 5000, count)) for first in range(0, count, 5000)]
        ids = [write(node, "", [insert("plain", number) for number in batch])["ids"] for batch in batches]
        root = "/workspaces/" + node.call("POST", "/workspaces", {"name": "edit"})["id"]
        for batch in ids:
            write(node, root, [update("plain", feature, 1) for feature in batch])
        revert(
            node, f"a workspace of {count:,} updates", node.call("POST", f"{root}/commit")["commit"], count
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="200k")
    parser.add_argument("--rate", type=int, default=2000, help="of the mix [%(default)s]")
    parser.add_argument("--largest", type=int, default=100_000, help="of the reverts [%(default)s]")
    given = parser.parse_args()
    setup = Setup.of(given)
    with one_node(setup, 2) as node, one_node(setup.beside(), 2) as twin:
        node.load()
        twin.load()
        searches_and_feed(node, twin)
        the_mix(node, twin, given.rate)
        node.call("PATCH", "/cluster/settings", {"recentSeconds": 300})
        histories(node)
        reverts(node, given.largest)


if __name__ == "__main__":
    main()
