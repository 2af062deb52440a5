#!/usr/bin/python3
"""Offers rising rates of the mix to one Varde node and one PostGIS server, each with a heavy map in the same
memory control group, and prints each rate's p99.

PostGIS is tried with each read-ahead, and is spared the long edits. The read-ahead is that of the whole
device of --scratch, and is put back afterwards.
"""

import argparse
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from servers import Database, Postgis, Setup, Varde, limit_memory, running, scratch_folder


class LonePostgis(Postgis):
    SERVERS = ("primary",)  # type: ignore[assignment]

    def create(self, data: Path) -> None:
        super().create(data)
        with (data / "postgresql.conf").open("a") as settings:
            settings.write("synchronous_standby_names = ''\nwal_level = minimal\nmax_wal_senders = 0\n")
            settings.write("max_wal_size = 512MB\nwal_buffers = 8MB\n")


@contextmanager
def read_ahead_of(folder: Path) -> Iterator[Path]:
    device = folder.stat().st_dev
    block = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    setting = (block.parent if (block / "partition").exists() else block) / "queue/read_ahead_kb"
    before = setting.read_text()
    try:
        yield setting
    finally:
        setting.write_text(before)


def climb(database: Database, name: str, given: argparse.Namespace, *options: object) -> list[str]:
    """Up to the first rate whose search p99 passes the limit."""
    rows = []
    for rate in given.rates:
        [report] = database.bench("--rate", rate, "--seconds", given.seconds, "--warm-up", 2, *options)
        search, fix = report["search"], report["fix"]
        figures = f"{search['p50']:.1f} | {search['p99']:.1f} | {fix['p99']:.1f} | {report['failed']}"
        rows.append(f"| {name} | {rate} | {figures} |")
        if search["p99"] > given.most_ms:
            break
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cgroup", type=Path, required=True, help="an empty memory control group")
    parser.add_argument("--scratch", type=Path, required=True, help="on a device that nothing else uses")
    parser.add_argument("--features", default="1500k", help="[%(default)s]")
    parser.add_argument("--limit-mb", type=int, default=640, help="of the group [%(default)s]")
    parser.add_argument("--read-ahead-kb", type=int, nargs="+", default=[32, 128, 512], help="[%(default)s]")
    parser.add_argument("--rates", type=int, nargs="+", default=[100, 200, 400, 800, 1600, 3200])
    parser.add_argument("--most-ms", type=float, default=100, help="of search p99 [%(default)s]")
    parser.add_argument("--seconds", type=int, default=30, help="of each rate [%(default)s]")
    parser.add_argument("--node-threads", type=int, default=4, help="[%(default)s]")
    parser.add_argument("--port", type=int, default=7500, help="[%(default)s]")
    given = parser.parse_args()
    setup = Setup(given.features, given.scratch, given.port, None, None, 3, given.limit_mb // 2, heavy=True)
    setup = replace(setup, cgroup=given.cgroup, node_threads=given.node_threads)
    rows = []

    def load(database: Database) -> None:
        limit_memory(given.cgroup, 16 * given.limit_mb)
        database.load()
        time.sleep(5)
        os.sync()
        limit_memory(given.cgroup, given.limit_mb)

    with scratch_folder(setup) as folder, running(ours := Varde(setup, folder, nodes=1)):
        load(ours)
        rows += climb(ours, "Varde", given, "--samples", 10, "--audit", 100, "--opening", 2)

    setup = replace(setup, memory_mb=given.limit_mb // 4)
    with scratch_folder(setup) as folder, running(theirs := LonePostgis(setup, folder)):
        load(theirs)
        with read_ahead_of(folder) as setting:
            for kilobytes in given.read_ahead_kb:
                setting.write_text(str(kilobytes))  # Each run's new sessions open their files anew.
                rows += climb(theirs, f"PostGIS, {kilobytes} KB ahead", given)

    print("| | Rate | Search p50, ms | p99 | Fix p99 | Failed |\n| --- | --: | --: | --: | --: | --: |")
    print(*rows, sep="\n")


if __name__ == "__main__":
    main()
