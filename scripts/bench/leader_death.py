#!/usr/bin/python3
"""Kills or freezes a node again and again under the mix, and times a write to every shard just afterwards."""

import argparse
import json
import math
import os
import random
import selectors
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

import requests
from servers import HERE, Setup, Varde, varde

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))
from varde.routing import key_of  # noqa: E402

WARM_UP = 10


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


def send_write(connection: HTTPConnection, point: list[float]) -> None:
    feature = {"type": "Feature", "geometry": {"type": "Point", "coordinates": point}, "properties": {}}
    connection.request(
        "POST", "/collections/probes/items", json.dumps(feature), {"Content-Type": "application/json"}
    )


def seconds_to_write(url: str, points: list[list[float]], strike: Callable[[], None]) -> list[float]:
    """Connects first and uses no threads, so that the script adds little time of its own."""
    seconds = [0.0] * len(points)
    with selectors.DefaultSelector() as waiting:
        connections = [HTTPConnection(urlsplit(url).netloc, timeout=15) for _ in points]
        for index, connection in enumerate(connections):
            connection.connect()
            waiting.register(connection.sock, selectors.EVENT_READ, index)
        strike()
        struck = time.monotonic()
        for connection, point in zip(connections, points, strict=True):
            send_write(connection, point)
        while waiting.get_map():
            if time.monotonic() - struck > 60:
                sys.exit("a shard cannot be written after a minute")
            for key, _ in waiting.select(1):
                reply = connections[key.data].getresponse()
                reply.read()
                if reply.status != 201:
                    send_write(connections[key.data], points[key.data])
                    continue
                seconds[key.data] = time.monotonic() - struck
                waiting.unregister(key.fileobj)
                connections[key.data].close()
    return seconds


def slowest_writes(cluster: Varde, victim: dict[str, Any], fault: signal.Signals) -> dict[bool, float]:
    """Signals the victim, and gives the slowest write among the shards that it led (True) and the others."""
    observer = next(node["url"] for node in cluster.listing() if node["id"] != victim["id"])
    shards = requests.get(f"{observer}/cluster/routes", timeout=15).json()["shards"]
    probes = [(s["leader"] == victim["id"], point) for s in shards if s["bbox"] and (point := point_in(s))]
    waits = seconds_to_write(observer, [point for _, point in probes], lambda: os.kill(victim["pid"], fault))
    slowest: dict[bool, float] = {}
    for (led, _), wait in zip(probes, waits, strict=True):
        slowest[led] = max(slowest.get(led, 0), wait)
    return slowest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--rate", type=int, help="operations a second [the highest inside the gates]")
    parser.add_argument("--nodes", type=int, default=6, help="[%(default)s]")
    parser.add_argument("--pause", type=float, default=3, help="seconds before each fault [%(default)s]")
    parser.add_argument("--kills", type=int, default=50, help="[%(default)s]")
    parser.add_argument("--freeze", action="store_true", help="stop the process, so that it falls silent")
    given = parser.parse_args()

    waits: dict[str, list[float]] = {"shards that it led": [], "other shards": [], "with no fault": []}
    led, others, unharmed = waits.values()
    with varde(Setup.of(given), nodes=given.nodes) as cluster:
        cluster.load()
        cluster.call("POST", "/collections", {"id": "probes"})
        rate = given.rate or cluster.highest_rate(4000 * given.nodes)
        mix = [*cluster.generator(), "--threads", given.threads, "--rate", rate, "--seconds", 3600]
        load = subprocess.Popen(cluster.setup.as_client(*mix, "--samples", 50))
        try:
            time.sleep(WARM_UP)
            while len(led) < given.kills:
                time.sleep(given.pause)
                victim = cluster.listing()[len(others) % given.nodes]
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
            lead = int(cluster.status()["clock"], 16) / 1e9 - time.time()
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
    print(f"cluster time ended {lead:.2f} s ahead of the wall clock")
    if wrong:
        sys.exit("the load generator found a wrong answer")


if __name__ == "__main__":
    main()
