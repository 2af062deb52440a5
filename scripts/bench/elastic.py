#!/usr/bin/python3
"""Measures a cluster that grows and shrinks, follows a hot spot, cuts its map, or rests with many shards."""

import argparse
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from servers import Report, Setup, Varde, outside_gates, p99, print_seconds, varde

WARM_UP = 10
KINDS = ["search", "fix"]


def is_even(status: dict[str, Any]) -> bool:
    counts = [node["replicas"] for node in status["nodes"]]
    return bool(min(counts) >= 0.7 * statistics.mean(counts))


def print_phase(report: Report, name: str, start: float, end: float) -> None:
    seconds = [second for second in report["timeline"] if start - 1 < second["time"] <= end]
    figures = "".join(
        f"{statistics.median(values := [p99(second, kind) for second in seconds]):14.1f}{max(values):9.1f}"
        for kind in KINDS
    )
    print(f"{name:16}{end - start:8.1f}{sum(second['failed'] for second in seconds):8}{figures}")


def resize(given: argparse.Namespace) -> None:
    """Doubles the number of one-core nodes and halves it. Rate 0 is half the highest inside the gates."""
    with varde(Setup.of(given), nodes=given.nodes) as cluster, ThreadPoolExecutor() as pool:
        cluster.call("PATCH", "/cluster/settings", {"shardFeatures": given.shard_features})
        cluster.load()
        cluster.give_each_node_a_core()
        cluster.wait_for(is_even)
        rate = given.rate or cluster.highest_rate(4000 * given.nodes) // 2
        load = pool.submit(cluster.bench, "--rate", rate, "--seconds", given.seconds, "--warm-up", WARM_UP)
        time.sleep(WARM_UP + 1)
        marks = [time.time()]
        added = range(given.nodes + 1, 2 * given.nodes + 1)

        def rest() -> None:
            time.sleep(given.seconds / 5)
            marks.append(time.time())

        rest()
        # As new machines would, the new nodes start on processors of their own.
        spare = ",".join(map(str, cluster.setup.server_cores()[given.nodes :]))
        Varde(replace(cluster.setup, server_cpus=spare), cluster.folder).cluster("up", "--nodes", added[-1])
        cluster.give_each_node_a_core()
        cluster.wait_for(is_even)
        marks.append(time.time())
        print("replicas by node:", [node["replicas"] for node in cluster.status()["nodes"]])
        rest()
        for node in added:
            cluster.call("PUT", f"/cluster/nodes/{node}/drain")
        cluster.wait_for(lambda status: not any(node["replicas"] for node in status["nodes"][given.nodes :]))
        for node in added:
            cluster.call("DELETE", f"/cluster/nodes/{node}")
            cluster.cluster("stop", "--node", node)
        marks.append(time.time())
        [report] = load.result()

    marks.append(report["timeline"][-1]["time"])
    print_seconds(report, {}, KINDS)
    print("                                 p99 of each second, in ms: median and worst")
    print("phase            seconds  failed        search                    fix")
    for index, name in enumerate(["before", "growing", "doubled", "shrinking", "after"]):
        print_phase(report, name, marks[index], marks[index + 1])


def hot_spot(given: argparse.Namespace) -> None:
    """Aims the mix at one town, then at another."""
    with varde(Setup.of(given), nodes=given.nodes) as cluster, ThreadPoolExecutor() as pool:
        cluster.load()
        cluster.give_each_node_a_core()
        cluster.wait_for(is_even)
        options = [
            "--hot-city",
            "--jump",
            "--shift-seconds",
            given.seconds / 3,
            "--seconds",
            given.seconds,
            "--warm-up",
            0,
        ]
        load = pool.submit(cluster.bench, "--rate", given.rate, *options)
        shapes = cluster.watch_shards(load.done)
        [report] = load.result()

    print_seconds(report, shapes, KINDS)
    period = given.seconds // 3
    for jump in (period, 2 * period):
        outside = outside_gates(report["timeline"][jump : jump + period - 1])
        print(f"after the jump at {jump} s, these seconds were outside the gates: {outside}")
    print(f"{report['failed']} operations failed")


def recut(given: argparse.Namespace) -> None:
    """Runs the mix while the cluster cuts a map that was loaded without cuts."""
    with varde(Setup.of(given), nodes=given.nodes) as cluster, ThreadPoolExecutor() as pool:
        cluster.load("--no-splits")
        load = pool.submit(cluster.bench, "--rate", given.rate, "--seconds", given.seconds)
        shapes = cluster.watch_shards(load.done)
        [report] = load.result()

    print_seconds(report, shapes, KINDS)
    print(f"these seconds were outside the gates: {outside_gates(report['timeline'])}")


def cpu_seconds(pid: int) -> float:
    return (
        sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    )


def idle(given: argparse.Namespace) -> None:
    """Cuts an empty map into many shards on many nodes, and measures what they use at rest."""
    started = time.monotonic()
    with varde(Setup.of(given), nodes=given.nodes) as cluster:
        print(f"{given.nodes} nodes started in {time.monotonic() - started:.1f} s")
        # Empty shards merge after a fifth of this window.
        cluster.call("PATCH", "/cluster/settings", {"recentSeconds": 86_400})
        time.sleep(5)  # Until every node knows.
        started = time.monotonic()
        keys = [f"{index * 2**62 // given.shards:016x}" for index in range(1, given.shards)]
        batches = -(-len(keys) // 1000)
        for batch in range(batches):
            cluster.call("POST", "/cluster/splits", {"keys": keys[batch::batches]})
        cluster.wait_for(is_even)
        status = cluster.status()
        print(f"{len(status['shards'])} shards were made and spread in {time.monotonic() - started:.1f} s")

        time.sleep(20)
        pids = {node["id"]: node["pid"] for node in cluster.listing()}
        before = {node: cpu_seconds(pid) for node, pid in pids.items()}
        time.sleep(given.seconds)
        used = {node: 100 * (cpu_seconds(pid) - before[node]) / given.seconds for node, pid in pids.items()}
        files = [
            sum(os.readlink(fd).startswith("socket") for fd in Path(f"/proc/{pid}/fd").iterdir())
            for pid in pids.values()
        ]
        pages = [int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids.values()]

    leader = used.pop(status["catalogue"]["leader"])
    print(
        f"% of a core: median {statistics.median(used.values()):.2f}, most {max(used.values()):.2f}, "
        f"the catalogue's leader {leader:.2f}"
    )
    print(f"sockets: median {statistics.median(files):.0f}, most {max(files)}")
    print(f"memory: median {statistics.median(pages) * os.sysconf('SC_PAGE_SIZE') / 1e6:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    experiments = parser.add_subparsers(required=True)

    def add(experiment: Callable[[argparse.Namespace], None], **defaults: int) -> None:
        command = experiments.add_parser(experiment.__name__.replace("_", "-"), help=experiment.__doc__)
        Setup.add_arguments(command, features="3M")
        for name, default in defaults.items():
            command.add_argument(
                f"--{name.replace('_', '-')}", type=int, default=default, help="[%(default)s]"
            )
        command.set_defaults(experiment=experiment)

    add(resize, nodes=6, rate=0, seconds=100, shard_features=50_000)
    add(hot_spot, nodes=12, rate=20_000, seconds=90)
    add(recut, nodes=24, rate=13_680, seconds=300)
    add(idle, nodes=200, shards=25_000, seconds=20)
    given = parser.parse_args()
    given.experiment(given)


if __name__ == "__main__":
    main()
