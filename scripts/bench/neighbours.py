#!/usr/bin/python3
"""What the costliest legal requests cost everybody else: each runs beside the mix, on a cluster of its own.

Prints a table in Markdown, and exits with 1 if a case missed an aim. The longest turn is in CPU time, so on a
busy machine it says more than the waits do.
"""

import argparse
import json
import os
import re
import resource
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import replace
from http.client import HTTPException
from unittest.mock import patch

from costly_requests import CASES, Job
from neighbour import Neighbour, RefusedError
from servers import GATES, Report, Setup, Varde, varde

LONGEST_WAIT_MS = 100
MEMORY_SLACK = 1.25
WARM_UP = 2
SHORTEST_SECONDS = 3  # A quicker job is repeated.
WITH_TLS = {"most-accounts", "tablets-reconnect"}
HEADS = ("Case", "Its own result", "Search p99", "Fix p99", "Longest wait", "Longest turn", "Failed")


def metric(client: Neighbour, name: str) -> list[float]:
    """Of each node. Zero for a build that lacks it."""
    values = []
    for node in client.cluster.listing():
        with closing(client.connect(node["url"])) as connection:
            connection.request("GET", "/metrics", headers=client.headers)
            found = re.search(f"^{name} (.*)", connection.getresponse().read().decode(), re.MULTILINE)
        values.append(float(found[1]) if found else 0)
    return values


@contextmanager
def mix(cluster: Varde, rate: int, report: Report) -> Iterator[None]:
    """Fills in the report at the end. Raises if an answer was wrong."""
    path = cluster.folder / "report.json"
    load = ("--rate", rate, "--warm-up", WARM_UP, "--seconds", 1e6, "--edits", 0, "--audit", 100)
    options = (*load, "--samples", 20, "--threads", cluster.setup.threads, "--json", path)
    command = cluster.setup.as_client(*cluster.generator(), *options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            time.sleep(WARM_UP + 1)
            yield
        finally:
            process.terminate()
        text = process.communicate()[0]
    if process.returncode != 0:
        raise RuntimeError(text)
    report.update(json.loads(path.read_text()))


def repeat(job: Job, client: Neighbour) -> tuple[bool, str]:
    """Whether the job succeeded, and in what time or why not."""
    client.repeated = 0
    times: list[float] = []
    try:
        while sum(times) < SHORTEST_SECONDS:
            began = time.monotonic()
            job()
            times.append(time.monotonic() - began)
    except (RefusedError, OSError, HTTPException) as error:
        return False, f"{error} after {time.monotonic() - began:.0f} s"
    time.sleep(1)  # What it leaves behind counts too.
    return True, f"{max(times):.2f} s" + (f", {client.repeated} sent again" if client.repeated else "")


def measure(cluster: Varde, name: str, rate: int) -> list[tuple[bool, str]]:
    """The cells of its row, each with whether it met its aim."""
    cluster.load()
    if cluster.setup.server_cpus:
        cluster.give_each_node_a_core()  # Beside other programs, the kernel may put them all on one.
    client = Neighbour(cluster)
    client.call("POST", "/collections", {"id": "c"})
    job = CASES[name](client)
    time.sleep(2)  # Until the turns of the preparation are forgotten.
    report: Report = {}
    turn = 0.0
    with mix(cluster, rate, report), ThreadPoolExecutor(1) as pool:
        silences = sum(metric(client, "varde_peer_silences_total"))
        if not name.startswith("restart"):
            cluster.forget_peak_memory()
        result = pool.submit(repeat, job, client)
        while not result.done():
            time.sleep(0.5)
            turn = max(turn, *metric(client, "varde_loop_longest_turn_seconds"))
        silences = sum(metric(client, "varde_peer_silences_total")) - silences
    memory = cluster.peak_memory_mb()
    wait = max(report[kind]["max"] for kind in ("search", "fix"))
    return [
        (True, name),
        result.result(),
        *(
            (report[kind]["p99"] <= GATES[kind], f"{report[kind]['p99']:.1f} ms")
            for kind in ("search", "fix")
        ),
        (wait <= LONGEST_WAIT_MS, f"{wait:,.0f} ms"),
        (turn * 1000 <= LONGEST_WAIT_MS, f"{turn * 1000:,.0f} ms"),
        (report["failed"] == 0, str(report["failed"])),
        (silences == 0, f"{silences:.0f}"),
        (memory <= MEMORY_SLACK * cluster.setup.memory_mb, f"{memory:,} MB"),
    ]


def half_the_peak(setup: Setup) -> int:
    with varde(setup) as cluster:
        cluster.load()
        return int(cluster.bench("--clients", 128, "--seconds", 10, "--edits", 0)[0]["rate"] / 2)


def keep_to_other_processors(setup: Setup) -> None:
    """The neighbour's own work must slow neither the nodes nor the mix's generator."""
    taken = {*setup.server_cores(), *replace(setup, server_cpus=setup.client_cpus).server_cores()}
    if others := os.sched_getaffinity(0) - taken:
        os.sched_setaffinity(0, others)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="300k")
    parser.set_defaults(memory_mb=512, threads=2)
    parser.add_argument("--rate", type=int, help="of the mix [half its peak]")
    parser.add_argument("--only", default="", help=f"a regular expression for some of: {', '.join(CASES)}")
    given = parser.parse_args()
    setup = Setup.of(given)
    keep_to_other_processors(setup)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    rate = given.rate or half_the_peak(setup)
    print(f"Beside {rate:,} operations a second, with --memory {setup.memory_mb}MB. Bold misses its aim.\n")
    heads = (*HEADS, "Taken for dead", "Peak memory")
    print("|", " | ".join(heads), "|\n|" + " --- |" * len(heads), flush=True)
    all_met = True
    for name in filter(re.compile(given.only).search, CASES):
        with patch.dict(os.environ), varde(replace(setup, tls=name in WITH_TLS)) as cluster:
            cells = measure(cluster, name, rate)
        all_met &= all(met for met, _ in cells)
        print("|", " | ".join(text if met else f"**{text}**" for met, text in cells), "|", flush=True)
    sys.exit(not all_met)


if __name__ == "__main__":
    main()
