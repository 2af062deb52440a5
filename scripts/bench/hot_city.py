#!/usr/bin/python3
"""Floods a city that starts as one shard with commits, under open workspaces, and plants phantoms.

Fails if a phantom is missed, anything else is taken for one, or an answer is wrong.
"""

import argparse
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import requests
from servers import HERE, Setup, Varde, outside_gates, print_seconds, varde

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))
from varde import BBox, Client, Conflict, FeatureId, Workspace  # noqa: E402

COLLECTION = "nordkart"
PLANTERS = 8
REACH = 0.002  # In degrees: a block or two.


def load_as_one_shard(cluster: Varde, nodes: int) -> dict[str, int]:
    """Returns the limits on a shard's size, which are lifted until they are set again."""
    limits = {name: cluster.status()["settings"][name] for name in ("shardFeatures", "shardBytes")}
    cluster.call("PATCH", "/cluster/settings", {name: 1000 * limit for name, limit in limits.items()})
    cluster.load("--no-splits")
    cluster.wait_for(lambda status: all(shard["load"] < 0.01 for shard in status["shards"]))
    cluster.cluster("up", "--nodes", nodes)
    cluster.wait_for(lambda status: all(len(shard["replicas"]) == 3 for shard in status["shards"]))
    return limits


def find_city(cluster: Varde) -> BBox:
    """The area of the load generator's workspace."""
    while True:
        for workspace in requests.get(f"{cluster.url}/workspaces", timeout=15).json()["workspaces"]:
            if workspace.get("bbox"):
                west, south, east, north = workspace["bbox"]
                return west, south, east, north
        time.sleep(0.1)


def plant(url: str, city: BBox, end: float) -> list[tuple[FeatureId, bool]]:
    """Two clients each find a place empty and then build in the other's, so the second must be refused.

    Gives the first one's feature, and whether the second was told of exactly that one.
    """
    planted = []
    with Client(url) as one, Client(url) as other:
        while time.monotonic() < end:
            tag = uuid.uuid4().hex
            first, second = pair = one.begin(), other.begin()
            places = [(random.uniform(city[0], city[2]), random.uniform(city[1], city[3])) for _ in pair]
            for transaction, (x, y), elsewhere in zip(pair, places, reversed(places), strict=True):
                box = (x - REACH, y - REACH, x + REACH, y + REACH)
                transaction.search(COLLECTION, box, filter=f"planted='{tag}'")
                transaction.insert(COLLECTION, {"type": "Point", "coordinates": elsewhere}, {"planted": tag})
            time.sleep(random.uniform(0, 0.4))  # Thousands of inserts arrive, and shards split.
            [phantom] = first.commit().ids
            try:
                second.commit()
                planted.append((phantom, False))
            except Conflict as refusal:
                planted.append((phantom, [clash.id for clash in refusal.clashes] == [phantom]))
    return planted


def is_refused(workspace: Workspace, city: BBox) -> bool:
    workspace.transact(lambda edit: edit.insert(COLLECTION, {"type": "Point", "coordinates": city[:2]}))
    try:
        workspace.commit()
    except Conflict:
        return True
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    parser.add_argument("--nodes", type=int, default=9, help="[%(default)s]")
    parser.add_argument("--rate", type=int, default=25_000, help="of which a fifth are fixes [%(default)s]")
    parser.add_argument("--seconds", type=int, default=60, help="[%(default)s]")
    given = parser.parse_args()

    with varde(Setup.of(given), nodes=1) as cluster, Client(cluster.url) as client:
        limits = load_as_one_shard(cluster, given.nodes)
        workspace = client.open_workspace("phantoms")
        workspace.search(COLLECTION, filter="planted IS NOT NULL")
        if (count := sum(shard["bbox"] is not None for shard in cluster.status()["shards"])) != 1:
            sys.exit(f"the map begins as {count} shards")
        traffic = ["--hot-city", "--searches", 0, "--fixes", 1, "--inserts", 4, "--rate", given.rate]
        edit = ["--edits", 1, "--city-wide", "--edit-seconds", 1e7]
        checks = ["--audit", 1000, "--samples", 50]
        with ThreadPoolExecutor(2 + PLANTERS) as pool:
            load = pool.submit(
                cluster.bench, *traffic, *edit, *checks, "--seconds", given.seconds, "--warm-up", 0
            )
            end = time.monotonic() + given.seconds
            city = find_city(cluster)
            cluster.call("PATCH", "/cluster/settings", limits)
            planters = [pool.submit(plant, cluster.url, city, end) for _ in range(PLANTERS)]
            shapes = cluster.watch_shards(load.done)
            [report] = load.result()
            planted = dict(each for planter in planters for each in planter.result())
        listed = {clash.id for clash in workspace.conflicts().clashes}
        refused = is_refused(workspace, city)

    print_seconds(report, shapes, ["fix", "insert"])
    print("seconds outside the gates:", outside_gates(report["timeline"]))
    print(f"{report['rate']:.0f} a second, {report['failed']} failed, {report['wrong']} wrong")
    print(
        f"{len(planted)} phantoms: {sum(planted.values())} refused the transaction that had missed them, "
        f"and the workspace listed {len(listed & planted.keys())} and {len(listed - planted.keys())} others"
    )
    if not (planted and all(planted.values()) and listed == planted.keys() and refused):
        sys.exit("a phantom was missed, or something else was taken for one")


if __name__ == "__main__":
    main()
