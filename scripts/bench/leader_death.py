#!/usr/bin/python3
"""Kills or freezes a node again and again under the mix, and times a write to every shard just afterwards."""

import argparse
import math
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import requests
from servers import HERE, Setup, Varde, varde

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))
from varde.routing import key_of  # noqa: E402

NODES = 6
WARM_UP = 10
SETTLING_SECONDS = 3


def point_in(shard: dict[str, Any]) -> list[float] | None:
    begin, end = (int(key, 16) for key in shard["keys"])
    west, south, east, north = shard["bbox"]
    for _ in range(1000):
        x, y = (
            random.uniform(max(west, -180), min(east, 180)),
            random.uniform(max(south, -90), min(north, 90)),
        )
        if begin <= key_of(x, y) < end and abs(x) <= 180 and abs(y) <= 90:
            return [x, y]
    return None


def seconds_to_write(url: str, point: list[float], since: float) -> float:
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": point}, "properties": {}}
    while requests.post(f"{url}/collections/probes/items", json=feature, timeout=15).status_code != 201:
        if time.monotonic() - since > 60:
            sys.exit(f"{point} cannot be written after a minute")
    return time.monotonic() - since


def slowest_writes(cluster: Varde, victim: dict[str, Any], fault: signal.Signals) -> dict[bool, float]:
    """Signals the victim, and gives the slowest write among the shards that it led (True) and the others."""
    witness = next(node["url"] for node in cluster.listing() if node["id"] != victim["id"])
    shards = requests.get(f"{witness}/cluster/routes", timeout=15).json()["shards"]
    probes = [(s["leader"] == victim["id"], point) for s in shards if s["bbox"] and (point := point_in(s))]
    slowest: dict[bool, float] = {}
    with ThreadPoolExecutor(len(probes)) as pool:
        os.kill(victim["pid"], fault)
        died = time.monotonic()
        waits = [(led, pool.submit(seconds_to_write, witness, point, died)) for led, point in probes]
        for led, wait in waits:
            slowest[led] = max(slowest.get(led, 0), wait.result())
    return slowest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--rate", type=int, help="operations a second [the highest inside the gates]")
    parser.add_argument("--kills", type=int, default=50, help="[%(default)s]")
    parser.add_argument("--freeze", action="store_true", help="stop the process, so that it falls silent")
    given = parser.parse_args()

    waits: dict[str, list[float]] = {"shards that it led": [], "other shards": [], "with no fault": []}
    led, others, unharmed = waits.values()
    with varde(Setup.of(given), nodes=NODES) as cluster:
        cluster.load()
        cluster.call("POST", "/collections", {"id": "probes"})
        rate = given.rate or cluster.highest_rate(4000 * NODES)
        mix = [*cluster.generator(), "--threads", given.threads, "--rate", rate, "--seconds", 3600]
        load = subprocess.Popen(cluster.setup.as_client(*mix, "--samples", 50))
        try:
            time.sleep(WARM_UP)
            while len(led) < given.kills:
                time.sleep(SETTLING_SECONDS)
                victim = cluster.listing()[len(others) % NODES]
                unharmed.append(max(slowest_writes(cluster, victim, signal.SIGCONT).values()))
                try:
                    slowest = slowest_writes(
                        cluster, victim, signal.SIGSTOP if given.freeze else signal.SIGKILL
                    )
                finally:
                    if given.freeze:
                        os.kill(victim["pid"], signal.SIGCONT)
                if not given.freeze:
                    cluster.cluster("start", "--node", victim["id"])
                led += [slowest[True]] if True in slowest else []
                others.append(slowest[False])
            if load.poll() is not None:
                sys.exit("the load generator stopped early")
        finally:
            load.terminate()  # It then checks the answers, and reports.
            wrong = load.wait() != 0

    print(f"the slowest write after each fault, at {rate} operations a second")
    for name, seconds in waits.items():
        seconds.sort()
        median, p99 = (seconds[math.ceil(share * len(seconds)) - 1] for share in (0.5, 0.99))
        print(f"{name}: median {median:.3f} s, p99 {p99:.3f} s, of {len(seconds)}")
    if wrong:
        sys.exit("the load generator found a wrong answer")


if __name__ == "__main__":
    main()
