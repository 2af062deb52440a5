#!/usr/bin/python3
"""What a burst of new workspaces costs the catalogue's leader. They open at all nodes, on a schedule."""

import argparse
import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from servers import Setup, Varde, varde

CONNECTIONS_TO_A_NODE = 4


def cpu_seconds(cluster: Varde) -> list[float]:
    tasks = [Path(f"/proc/{node['pid']}/task") for node in cluster.listing()]
    return [sum(int(stat.read_text().split()[0]) for stat in one.glob("*/schedstat")) / 1e9 for one in tasks]


def open_workspaces(url: str, times: list[float]) -> list[tuple[int, float]]:
    connection, results = HTTPConnection(urlsplit(url).netloc), []
    for due in times:
        time.sleep(max(due - time.monotonic(), 0))
        x, y = random.uniform(5, 30), random.uniform(58, 70)
        connection.request("POST", "/workspaces", json.dumps({"name": "w", "bbox": [x, y, x + 0.1, y + 0.1]}))
        reply = connection.getresponse()
        reply.read()
        results.append((reply.status, 1000 * (time.monotonic() - due)))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="300k")
    parser.add_argument("--nodes", type=int, default=120, help="each takes two ports [%(default)s]")
    parser.add_argument("--workspaces", type=int, default=10_000, help="[%(default)s]")
    parser.add_argument("--within", type=float, default=10, help="seconds [%(default)s]")
    parser.add_argument("--rate", type=int, default=0, help="of the mix beside them [%(default)s]")
    parser.set_defaults(memory_mb=256)
    given = parser.parse_args()

    with varde(Setup.of(given), given.nodes) as cluster:
        cluster.wait_for(lambda status: True)
        urls = [node["url"] for node in cluster.listing()] * CONNECTIONS_TO_A_NODE
        leader = cluster.status()["catalogue"]["leader"]
        with ThreadPoolExecutor(len(urls) + 1) as pool:
            mix = given.rate and pool.submit(
                cluster.bench, "--rate", given.rate, "--seconds", given.within + 10
            )
            time.sleep(5)
            before, began = cpu_seconds(cluster), time.monotonic() + 0.5
            times = [began + given.within * index / given.workspaces for index in range(given.workspaces)]
            shares = pool.map(
                open_workspaces, urls, [times[first :: len(urls)] for first in range(len(urls))]
            )
            statuses, waits = zip(*(result for share in shares for result in share), strict=True)
            used = [after - then for then, after in zip(before, cpu_seconds(cluster), strict=True)]
        print(
            f"{statuses.count(201)} of {len(statuses)} opened, p50 {statistics.median(waits):.0f} ms,"
            f" p99 {statistics.quantiles(waits, n=100)[98]:.0f} ms. Processor seconds: the catalogue's leader"
            f" {used[leader - 1]:.2f}, the median node {statistics.median(used):.2f}, all {sum(used):.1f}"
        )
        if mix:
            mix.result()


if __name__ == "__main__":
    main()
