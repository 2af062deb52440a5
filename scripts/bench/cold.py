#!/usr/bin/python3
"""Runs one node on a map that is eight times its memory, in a memory control group, beside fio.

The cases are one node's share of Nordkart. Each run starts from the same files and an empty page cache,
and several programs take turns. It needs the right to join the control group and set its limit.
"""

import argparse
import json
import os
import shlex
import shutil
import statistics
import subprocess
import threading
import time
from dataclasses import dataclass, replace
from pathlib import Path

from copies import data_file_sizes
from servers import Setup, Varde, in_background, limit_memory, p99, run, running, scheduled, scratch_folder
from stall_watch import StallWatch

NODES_SHARE = 567  # Operations a second: 68,000 over 120 nodes.


@dataclass(frozen=True)
class Case:
    features: int
    heavy: bool
    limit_mb: int  # Of the control group, which includes the page cache.
    memory_mb: int
    threads: int = 1
    padded: bool = False
    shard_features: int | None = None

    def scaled(self, scale: float) -> "Case":
        sizes = (round(size * scale) for size in (self.features, self.limit_mb, self.memory_mb))
        return replace(self, features=next(sizes), limit_mb=next(sizes), memory_mb=next(sizes))


CASES = {
    "heavy": Case(16_000_000, heavy=True, limit_mb=5120, memory_mb=2560, threads=4),
    "padded": Case(6_700_000, heavy=True, limit_mb=5120, memory_mb=2560, threads=4, padded=True),
    "lean": Case(50_000_000, False, limit_mb=768, memory_mb=512, shard_features=75_000),
}


class Node(Varde):
    def __init__(self, setup: Setup, folder: Path, program: Path) -> None:
        super().__init__(setup, folder, nodes=1)
        self.server = program
        if folder.exists():  # A kept cluster keeps its ports.
            self.url = self.listing()[0]["url"]

    def cluster(self, action: str, *options: object) -> None:
        """Only the node is of the program under test."""
        run(self.setup.as_server(self.server, "cluster", action, "--dir", self.folder, *options), quiet=True)

    def process(self) -> Path:
        return Path(f"/proc/{self.listing()[0]['pid']}")

    def keep_retries_for(self, window: str) -> None:
        run([self.program, "admin", "settings", "--url", self.url, "--retry-window", window], quiet=True)

    def files(self) -> str:
        sizes = data_file_sizes(self.folder)
        return f"{sum(sizes) / 1e9:.2f} GB in {len(sizes)} files"

    def costs(self) -> dict[str, float]:
        threads = (self.process() / "task").iterdir()
        loops = [thread for thread in threads if (thread / "comm").read_text().startswith("lane-")]
        read = (self.process() / "io").read_text().partition("\nread_bytes:")[2].split()[0]
        return {
            "loop us": sum(int((loop / "schedstat").read_text().split()[0]) for loop in loops) / 1e3,
            "all threads us": self.cpu_seconds() * 1e6,
            "KB read": int(read) / 1e3,
        }

    def costs_of_each(self, before: dict[str, float], count: float) -> str:
        return ", ".join(f"{(now - before[name]) / count:.0f} {name}" for name, now in self.costs().items())


def copy_cheaply(source: str, target: str) -> None:
    """Data files never change."""
    if source.endswith(".data"):
        os.link(source, target)
    else:
        shutil.copy2(source, target)


def await_quiet_files(node: Node) -> None:
    """Until they have stopped growing. Some merges may be left."""
    before = 0
    while before * 1.002 < (before := sum(data_file_sizes(node.folder))):
        time.sleep(15)


def plant(node: Node) -> None:
    with running(node):
        await_quiet_files(node)
        print(f"with retry records: {node.files()}", flush=True)


def load(node: Node, case: Case) -> None:
    try:
        node.start(*(["--shard-features", case.shard_features] if case.shard_features else []))
        node.load()
        await_quiet_files(node)
    finally:
        node.stop()


def fio(setup: Setup, folder: Path) -> str:
    """What a cold search of 100 heavy features asks of the disk: ten reads of 32 KB at once."""
    largest = max(folder.rglob("*.data"), key=lambda path: path.stat().st_size)
    job = ["--name=search", f"--filename={largest}", "--readonly", "--rw=randread", "--direct=1", "--bs=32k"]
    batch = ["--ioengine=libaio", "--iodepth=10", "--iodepth_batch=10", "--iodepth_batch_complete=10"]
    command = setup.as_client("fio", *job, *batch, "--runtime=2", "--time_based", "--output-format=json")
    read = json.loads(subprocess.check_output(command))["jobs"][0]["read"]
    median, tail = (read["clat_ns"]["percentile"][rank] / 1e6 for rank in ("50.000000", "99.000000"))
    return f"fio p50 {median:.2f} ms, p99 {tail:.2f}, {read['bw_bytes'] / 1e6:.0f} MB/s"


def search_alone(node: Node, searches: int, seed: int, *options: object) -> str:
    """One search at a time. Equal digests show equal answers."""
    before = node.costs()
    probe = node.command("probe", "--seed", seed, "search", "--searches", searches, *options)
    printed = subprocess.check_output(probe, text=True).strip()
    return f"{printed}; each: {node.costs_of_each(before, searches)}"


def searches_alone(node: Node, searches: int, seed: int) -> list[str]:
    """The first, which are plain and digested, also fill the caches."""
    return [
        f"plain: {search_alone(node, searches, 3 * seed)}",
        f"of 100: {search_alone(node, searches, 3 * seed + 1, '--compact')}",
        f"of 900: {search_alone(node, searches // 5 + 1, 3 * seed + 2, '--compact', '--features', 900)}",
    ]


def mix(node: Node, given: argparse.Namespace, seed: int) -> list[str]:
    before, files = node.costs(), node.files()
    timing = ("--seconds", given.seconds, "--opening", given.opening, "--warm-up", given.warm_up)
    checking = ("--seed", seed, "--samples", 20, "--audit", 200)
    windows = given.retry_windows
    pairs = ((given.warm_up + given.seconds * i / len(windows), each) for i, each in enumerate(windows))
    timers = [threading.Timer(at, node.keep_retries_for, [each]) for at, each in pairs]
    with (watch := StallWatch(node)).running(), scheduled(timers):
        [report] = node.bench("--rate", given.rate, *checking, *timing, *shlex.split(given.traffic))
    seconds = [p99(second, "search") for second in report["timeline"]]
    times = ("{} p50 {p50:.1f} ms, p99 {p99:.1f}".format(kind, **report[kind]) for kind in ("search", "fix"))
    each = node.costs_of_each(before, given.rate * (given.seconds + given.warm_up))
    checks = f"{report['failed']} failed, {report['wrong']} of {report['checked']} wrong"
    course = f"search p99 of a second {statistics.median(seconds):.1f}, at worst {max(seconds):.0f}"
    verdict = "inside the gates" if report["passed"] else f"missed: {', '.join(report['missed'])}"
    return [
        f"{'; '.join(times)}; {course}; {checks}; each, with long edits: {each}",
        f"{verdict}; mean reply {report['meanReplyBytes']:.0f} bytes; from {files} to {node.files()}",
        *watch.explain(report, given.scratch / f"{given.case}-seconds-{seed}.jsonl"),
    ]


def floor(setup: Setup, kept: Path, given: argparse.Namespace) -> None:
    """The same arrivals and reply sizes, from a server that only reads and sends so many bytes."""
    address = f"127.0.0.1:{setup.port}"
    load = ("--rate", given.rate, "--seconds", min(given.seconds, 60) or 15, "--threads", setup.threads)
    reading = ("--read", kept, "--threads", setup.node_threads)
    server = setup.as_server(Varde.program, "floor", "--listen", address, *reading, "--scratch")
    with scratch_folder(setup) as folder, in_background([*server, str(folder)]):
        time.sleep(1)
        target = ("--floor", f"http://{address}", "--reply-bytes", given.floor)
        run(setup.as_client(Varde.program, "bench", *target, *load))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--cgroup", type=Path, required=True, help="an empty memory control group")
    parser.add_argument("--scratch", type=Path, required=True, help="keeps the map for later runs")
    parser.add_argument("--scale", type=float, default=1, help="of both map and memory [%(default)s]")
    parser.add_argument("--programs", type=Path, nargs="+", default=[Varde.program], help="the oldest first")
    parser.add_argument("--rounds", type=int, default=1, help="[%(default)s]")
    parser.add_argument("--in-place", action="store_true", help="change the kept map, to need less disk")
    parser.add_argument("--searches", type=int, default=2000, help="alone, before the mix [%(default)s]")
    parser.add_argument("--rate", type=int, default=NODES_SHARE, help="of the mix [%(default)s]")
    parser.add_argument("--seconds", type=int, default=1800, help="of the mix, or 0 [%(default)s]")
    parser.add_argument("--opening", type=int, default=10, help="seconds for long edits [%(default)s]")
    parser.add_argument("--warm-up", type=int, default=10, help="[%(default)s]")
    parser.add_argument("--node-threads", type=int, help="[one for lean, or else four]")
    parser.add_argument("--threads", type=int, default=8, help="of the load generator [%(default)s]")
    parser.add_argument("--traffic", default="", help="for varde bench, as in --traffic='--edits 0'")
    parser.add_argument("--retry-windows", nargs="*", default=[], help="set in turn during the mix, as 20s")
    parser.add_argument("--planter", type=Path, help="a build with journal/retry-records-planting.patch")
    parser.add_argument("--floor", type=int, metavar="BYTES", help="end with the floor, at this mean reply")
    parser.add_argument("--port", type=int, default=7500, help="[%(default)s]")
    parser.add_argument("--server-cpus", help="pin the node to these, such as 0-3")
    parser.add_argument("--client-cpus", help="pin the load generator and fio to these")
    given = parser.parse_args()

    case = CASES[given.case].scaled(given.scale)
    roomy = Setup(
        str(case.features),
        given.scratch,
        given.port,
        given.server_cpus,
        given.client_cpus,
        threads=given.threads,
        memory_mb=min(2048, 4 * case.memory_mb),
        heavy=case.heavy,
        node_threads=given.node_threads or case.threads,
        padded=case.padded,
    )
    setup = replace(roomy, memory_mb=case.memory_mb, cgroup=given.cgroup)
    folder = given.scratch.resolve() / given.case
    kept = folder.with_name(f"{given.case}-{case.features}-{roomy.node_threads}")
    limit_memory(given.cgroup, case.limit_mb)
    if not kept.exists():
        load(Node(roomy, folder, given.programs[0].resolve()), case)
        if given.planter:
            plant(Node(roomy, folder, given.planter.resolve()))
        folder.rename(kept)

    for seed in range(1, given.rounds + 1):
        for program in given.programs:
            if given.in_place:
                kept.rename(folder)
            else:
                shutil.copytree(kept, folder, copy_function=copy_cheaply)
            node = Node(setup, folder, program.resolve())
            node.empty_page_cache()
            began = time.monotonic()
            try:
                with running(node):
                    results = [f"up in {time.monotonic() - began:.1f} s; {fio(setup, folder)}"]
                    if given.searches:
                        results += searches_alone(node, given.searches, seed)
                    if given.seconds:
                        results += [*mix(node, given, seed), fio(setup, folder)]
                    results.append(f"peak memory {node.peak_memory_mb()} MB of {case.limit_mb}")
            finally:
                if given.in_place:
                    folder.rename(kept)
                else:
                    shutil.rmtree(folder)
            print(*(f"{program}, round {seed}: {result}" for result in results), sep="\n", flush=True)
    if given.floor:
        floor(setup, kept, given)


if __name__ == "__main__":
    main()
