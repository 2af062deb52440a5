#!/usr/bin/python3
"""Loads ever larger maps onto one node of fixed memory, and prints a table of what each costs."""

import argparse
import os
import signal
import statistics
import time
from dataclasses import replace
from pathlib import Path

from one_node import OneNode, one_node, seconds_until
from servers import Setup

COLUMNS = (
    "Features",
    "Shards",
    "Files MB",
    "Load s",
    "Memory MB",
    "Peak MB",
    "Idle CPU %",
    "Cached CPU us",
    "Spread CPU us",
    "Disk p50 us",
    "Disk p99 us",
    "Restart s",
)


def idle_percent(node: OneNode, seconds: int = 10) -> float:
    before = node.cpu_seconds()
    time.sleep(seconds)
    return (node.cpu_seconds() - before) * 100 / seconds


def restart_seconds(node: OneNode) -> float:
    """From a crash, with nothing in the page cache, until a search of every shard is answered."""
    pid = node.pid
    os.kill(pid, signal.SIGKILL)
    seconds_until(lambda: not Path(f"/proc/{pid}/fd/0").exists())
    node.empty_page_cache()
    started = time.monotonic()
    node.cluster("start", "--node", 1)
    node.call("GET", "/collections/nordkart/items?limit=1")
    return time.monotonic() - started


def measure(node: OneNode) -> list[object]:
    load = node.load()
    node.settle()
    idle = idle_percent(node)
    # A few areas again and again, and then ever new ones, which fill the cache and mostly miss it.
    cached = statistics.median([node.search(2000).cpu_us for _ in range(8)][1:])
    spread = statistics.median(node.search(10_000, seed=seed).cpu_us for seed in range(2, 7))
    shards, memory, peak = len(node.status()["shards"]), node.memory_mb(), node.memory_mb("VmHWM")
    before = node.search(2000)
    restart = restart_seconds(node)
    # So few that they seldom meet a block that an earlier one has read.
    node.empty_page_cache()
    disk = node.search(200, seed=7)
    if node.search(2000).versions != before.versions:
        raise AssertionError("answers changed in the restart")
    sizes = [node.setup.features, shards, node.data_mb(), round(load), memory, peak, round(idle, 1)]
    return [*sizes, round(cached), round(spread), disk.p50_us, disk.p99_us, round(restart, 1)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M,4M,16M")
    parser.add_argument("--loops", type=int, default=1, help="the node's threads [%(default)s]")
    parser.add_argument("--heavy", action="store_true", help="features of 6 KB")
    parser.set_defaults(memory_mb=512)
    given = parser.parse_args()

    print("|", " | ".join(COLUMNS), "|\n|" + " ---: |" * len(COLUMNS))
    for features in given.features.split(","):
        with one_node(replace(Setup.of(given), features=features, heavy=given.heavy), given.loops) as node:
            print("|", " | ".join(map(str, measure(node))), "|", flush=True)


if __name__ == "__main__":
    main()
