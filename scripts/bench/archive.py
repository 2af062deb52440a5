#!/usr/bin/env python3
"""What the archive and a backup cost the mix, how far the archive trails, and how fast it restores."""

import argparse
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from neighbours import mix
from servers import Report, Setup, Varde, outside_gates, varde


def megabytes_in(folder: Path) -> float:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


def live_megabytes(cluster: Varde) -> float:
    """One copy of the map, as the nodes store it."""
    return float(sum(shard["bytes"] for shard in cluster.status()["shards"]) / 1e6)


@contextmanager
def kept_cold(cluster: Varde) -> Iterator[None]:
    """Drops the nodes' files from the page cache again and again."""
    stop = threading.Event()

    def drop() -> None:
        while not stop.wait(0.25):
            cluster.empty_page_cache()

    threading.Thread(target=drop).start()
    try:
        yield
    finally:
        stop.set()


def quietly(command: list[str]) -> str:
    return subprocess.run(
        command, check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ).stdout


def start_anew(cluster: Varde, folder: Path) -> None:
    cluster.call("DELETE", "/cluster/archive")
    shutil.rmtree(folder, ignore_errors=True)
    cluster.call("PUT", "/cluster/archive", {"destination": str(folder)})
    while not cluster.call("GET", "/cluster/archive")["restorable"]:
        time.sleep(0.1)


def show(name: str, report: Report) -> None:
    waits = " and ".join(f"{report[kind]['p99']:.1f}" for kind in ("search", "fix"))
    print(
        f"* {name}: {report['perCpuSecond']:.0f} a CPU-second, p99 {waits} ms, {report['failed']} failed",
        flush=True,
    )


def beside_the_mix(name: str, cluster: Varde, rate: int, job: Callable[[], object]) -> Report:
    report: Report = {}
    (cluster.folder / "report.json").unlink(missing_ok=True)
    with mix(cluster, rate, report):
        began = time.monotonic()
        job()
        report["took"] = time.monotonic() - began
    show(f"{name}, {report['took']:.0f} s", report)
    return report


def first_inside_the_gates(cluster: Varde, rates: list[int]) -> int:
    for rate in rates[:-1]:
        report = beside_the_mix(f"Trying {rate}", cluster, rate, lambda: time.sleep(5))
        if not outside_gates([report]):
            return rate
    return rates[-1]


def measure_base(cluster: Varde, folder: Path, rate: int) -> None:
    size = live_megabytes(cluster)
    took = beside_the_mix(f"A base at {rate}", cluster, rate, lambda: start_anew(cluster, folder))["took"]
    each = size / took / cluster.nodes
    print(f"* {size:,.0f} MB became {megabytes_in(folder):,.0f}, at {each:.0f} MB/s a node")


def measure_links(cluster: Varde, folder: Path, load: list[object], archives: bool) -> None:
    if not archives:
        cluster.call("DELETE", "/cluster/archive")
    elif "archive" not in cluster.status():
        start_anew(cluster, folder)
    lag = 0.0
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(cluster.bench, *load)
        while archives and not running.done():
            lag = max(lag, cluster.call("GET", "/cluster/archive")["lagSeconds"])
            time.sleep(0.5)
    show(f"Links, at most {lag:.0f} s behind" if archives else "Alone", running.result()[0])


def measure_restore(setup: Setup, folder: Path, shape: str, size: float, count: object) -> None:
    nodes, cores = map(int, shape.split("x"))
    with varde(replace(setup, node_threads=cores), nodes) as cluster:
        cluster.give_each_node_a_core()
        began = time.monotonic()
        with subprocess.Popen(
            cluster.command("restore", folder), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as restore:
            assert restore.stdout is not None
            restore.stdout.readline()
            checked = time.monotonic() - began
            restore.communicate()
        took, cpu = time.monotonic() - began, cluster.cpu_seconds()
        if restore.returncode != 0 or quietly(cluster.command("count", "nordkart")) != count:
            raise RuntimeError("the restore failed, or has other features")
        each = size * min(nodes, 3) / nodes / took
        print(
            f"* Restore of {size:,.0f} MB to {shape}: {took:.1f} s, {checked:.1f} of them to check; "
            f"each stored {each:.0f} MB/s; {cpu:.0f} CPU-s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="4M")
    parser.set_defaults(memory_mb=512, threads=2)
    parser.add_argument("--heavy", action="store_true", help="features of about 6 KB")
    parser.add_argument("--cold", action="store_true", help="keep the nodes' files out of the page cache")
    parser.add_argument(
        "--rate",
        type=int,
        nargs="*",
        default=[1700],
        help="of the mix: the first that keeps the gates [1700]",
    )
    parser.add_argument("--seconds", type=int, default=60, help="of each run in a pair [%(default)s]")
    parser.add_argument("--pairs", type=int, default=3, help="without and with links [%(default)s]")
    parser.add_argument("--backup", action="store_true", help="also run varde backup beside the mix")
    parser.add_argument("--restore-to", nargs="*", default=["3x1"], help="nodes, and the cores of each [3x1]")
    given = parser.parse_args()
    setup = replace(Setup.of(given), heavy=given.heavy)
    with TemporaryDirectory(dir=setup.scratch) as scratch:
        folder = Path(scratch) / "archive"
        with varde(setup) as cluster, kept_cold(cluster) if given.cold else nullcontext():
            cluster.load()
            cluster.wait_for(lambda _: True)
            if given.rate:
                time.sleep(10)  # For the merges that follow a load.
                rate = first_inside_the_gates(cluster, given.rate)
                if given.backup:
                    backup = cluster.command("backup", Path(scratch) / "backup")
                    beside_the_mix("A backup", cluster, rate, lambda: quietly(backup))
                measure_base(cluster, folder, rate)
                load = ["--rate", rate, "--seconds", given.seconds, "--samples", 20, "--audit", 100]
                for archives in random.sample([True, False], 2) * given.pairs:
                    measure_links(cluster, folder, load, archives)
            if not given.restore_to:
                return
            if "archive" not in cluster.status():
                start_anew(cluster, folder)
            cluster.call("DELETE", "/cluster/archive")
            size, count = live_megabytes(cluster), quietly(cluster.command("count", "nordkart"))
        for shape in given.restore_to:
            measure_restore(setup, folder, shape, size, count)


if __name__ == "__main__":
    main()
