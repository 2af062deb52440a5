#!/usr/bin/env python3
"""What the archive and a backup cost the mix, how far the archive trails, and how fast it restores."""

import argparse
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from neighbours import mix
from servers import Report, Setup, Varde, varde


def megabytes_in(folder: Path) -> float:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


def live_megabytes(cluster: Varde) -> float:
    """One copy of the map, as the nodes store it."""
    return float(sum(shard["bytes"] for shard in cluster.status()["shards"]) / 1e6)


def chill(cluster: Varde) -> None:
    os.sync()
    for path in (path for node in cluster.listing() for path in Path(node["data"]).rglob("*")):
        with suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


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


def beside_the_mix(name: str, cluster: Varde, rate: int, job: Callable[[], object]) -> float:
    """From cold. Gives the seconds that the job took."""
    report: Report = {}
    (cluster.folder / "report.json").unlink(missing_ok=True)
    chill(cluster)
    with mix(cluster, rate, report):
        began = time.monotonic()
        job()
        took = time.monotonic() - began
    waits = ", ".join(f"{kind} p99 {report[kind]['p99']:.1f} ms" for kind in ("search", "fix"))
    print(f"{name}: {took:.1f} s; {waits}, {report['failed']} failed", flush=True)
    return took


def measure_bystanders(cluster: Varde, folder: Path, rate: int, seconds: int) -> None:
    lags: list[float] = []

    def watch() -> None:
        for _ in range(5 * seconds):
            lags.append(cluster.call("GET", "/cluster/archive")["lagSeconds"])
            time.sleep(0.2)

    size, backup = live_megabytes(cluster), cluster.folder / "backup"
    beside_the_mix("Alone", cluster, rate, lambda: time.sleep(10))
    beside_the_mix("A backup", cluster, rate, lambda: quietly(cluster.command("backup", backup)))
    shutil.rmtree(backup)
    took = beside_the_mix("A base", cluster, rate, lambda: start_anew(cluster, folder))
    base = megabytes_in(folder)
    print(f"  {size:,.0f} MB became {base:,.0f} MB, at {size / took / cluster.nodes:.0f} MB/s a node")
    beside_the_mix("Links", cluster, rate, watch)
    print(f"  {megabytes_in(folder) - base:.1f} MB, and at most {max(lags):.1f} s behind", flush=True)


def measure_peak(cluster: Varde, folder: Path, seconds: int) -> None:
    def peak() -> float:
        options = ("--clients", 128, "--seconds", seconds, "--warm-up", 2, "--edits", 0, "--audit", 100)
        return float(cluster.bench(*options)[0]["rate"])

    cluster.call("DELETE", "/cluster/archive")
    without = peak()
    start_anew(cluster, folder)
    archived = peak()
    lag = cluster.call("GET", "/cluster/archive")["lagSeconds"]
    print(
        f"Peak: {without:,.0f} a second alone, {archived:,.0f} archived "
        f"({archived / without - 1:+.1%}), then {lag:.0f} s behind",
        flush=True,
    )


def measure_restore(setup: Setup, folder: Path, nodes: int, size: float, count: object) -> None:
    with varde(setup, nodes) as cluster:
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
            f"Restore to {nodes} nodes: {took:.1f} s, {checked:.1f} of them to check; "
            f"each stored {each:.0f} MB/s; {cpu:.0f} CPU-s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="4M")
    parser.set_defaults(memory_mb=512, threads=2)
    parser.add_argument("--heavy", action="store_true", help="features of about 6 KB")
    parser.add_argument("--rate", type=int, default=1700, help="of the mix [%(default)s]")
    parser.add_argument("--seconds", type=int, default=30, help="of each run with links [%(default)s]")
    parser.add_argument(
        "--peaks", type=int, default=1, help="pairs of runs at the highest rate [%(default)s]"
    )
    parser.add_argument("--restore-to", type=int, nargs="*", default=[3], help="sizes of clusters [3]")
    given = parser.parse_args()
    setup = replace(Setup.of(given), heavy=given.heavy)
    with TemporaryDirectory(dir=setup.scratch) as scratch:
        folder = Path(scratch) / "archive"
        with varde(setup) as cluster:
            cluster.load()
            cluster.wait_for(lambda _: True)
            time.sleep(10)  # For the merges that follow a load.
            measure_bystanders(cluster, folder, given.rate, given.seconds)
            for _ in range(given.peaks):
                measure_peak(cluster, folder, given.seconds)
            cluster.call("DELETE", "/cluster/archive")
            size, count = (
                live_megabytes(cluster),
                quietly(cluster.command("count", "nordkart")),
            )
        for nodes in given.restore_to:
            measure_restore(setup, folder, nodes, size, count)


if __name__ == "__main__":
    main()
