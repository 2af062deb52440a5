#!/usr/bin/python3
"""Runs the mix on a heavy map that is many times the nodes' memory.

The nodes' files are dropped from the page cache four times a second, so that --memory-mb is nearly all
that caches them. That needs no control group, and so no root. What they still had there is printed too.
"""

import argparse
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from servers import Setup, Varde, outside_gates, p99, varde

OPENING, WARM_UP = 30, 30
DROP_SECONDS, DROPS_PER_SAMPLE = 0.25, 40


def page_cache_mb(cluster: Varde) -> float:
    """Of the mean node. A file may have gone meanwhile."""
    command = ["fincore", "--bytes", "--noheadings", "--output", "RES", *cluster.folder.rglob("*.data")]
    sizes = subprocess.run(list(map(str, command)), capture_output=True, check=False).stdout.split()
    return sum(map(int, sizes)) / cluster.nodes / 2**20


def bytes_read(cluster: Varde) -> int:
    counters = (Path(f"/proc/{node['pid']}/io").read_text() for node in cluster.listing())
    return sum(int(text.partition("read_bytes:")[2].split()[0]) for text in counters)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="2400k")
    parser.add_argument("--rate", type=int, default=1700, help="three of 120 nodes' share [%(default)s]")
    parser.add_argument("--seconds", type=int, default=1800, help="[%(default)s]")
    parser.set_defaults(memory_mb=768)
    given = parser.parse_args()
    with varde(replace(Setup.of(given), heavy=True)) as cluster, ThreadPoolExecutor(1) as pool:
        print(f"load: {cluster.load():.0f} s, {cluster.bytes_per_replica() >> 20:,} MB a node", flush=True)
        cluster.forget_peak_memory()
        before, cached, drops = bytes_read(cluster), [], 0
        timing = ("--seconds", given.seconds, "--opening", OPENING, "--warm-up", WARM_UP)
        mix = pool.submit(cluster.bench, "--rate", given.rate, "--samples", 20, *timing)
        while not mix.done():
            if (drops := drops + 1) % DROPS_PER_SAMPLE == 0:
                cached.append(page_cache_mb(cluster))
            cluster.empty_page_cache()
            time.sleep(DROP_SECONDS)
        [report] = mix.result()
        read = (bytes_read(cluster) - before) / (given.rate * (given.seconds + WARM_UP))
        seconds = report["timeline"]
        print(f"A node's files: {cluster.bytes_per_replica() >> 20:,} MB")
        print(f"Its peak memory: {cluster.peak_memory_mb():,} MB")
        print(f"Its page cache: {statistics.median(cached):.0f} MB, and {max(cached):.0f} at most")
        print(f"Read from the disk: {read / 1000:.0f} KB an operation, with merges, long edits and the audit")
        print(f"Seconds outside the gates: {len(outside_gates(seconds))} of {len(seconds)}")
        for kind in ("search", "fix"):
            print(f"Median {kind} p99: {statistics.median(p99(s, kind) for s in seconds):.1f} ms")


if __name__ == "__main__":
    main()
