#!/usr/bin/python3
"""Offers one-core nodes more than they can do: three times the peak of one kind of request from a crowd that
retries, and twice the peak of the mix. Fails if a node is taken for dead, or a checked answer is wrong."""

import argparse
import itertools
import random
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from urllib.parse import urlsplit

import requests
from crowd import Crowd, Tally, offer
from servers import GATES, Report, Setup, Varde, outside_gates, varde

CROWD = ["--most-connections", 2000]
CLIENTS: dict[str, list[object]] = {
    "pooled": [],  # A few connections, as the client library has, and retries.
    "crowd": [*CROWD, "--no-retry"],  # A connection for each request.
    "crowd-retrying": CROWD,
    "crowd-any-node": [*CROWD, "--no-retry", "--any-node"],
}
LOADS = ["searches", "one-shard", "cross-shard", "client-ids", "hot", "hot-impatient"]
WARM_UP = 5
TURNS = "varde_loop_turn_seconds"


def probe(url: str) -> tuple[int, float]:
    """The status of a small request, and its milliseconds. The generator's times include its own backlog."""
    reply = requests.get(f"{url}/conformance", timeout=15)
    return reply.status_code, 1000 * reply.elapsed.total_seconds()


def median_time(report: Report, wanted: int) -> str:
    times = [milliseconds for status, milliseconds in report["probes"] if status == wanted]
    return f"{statistics.median(times):.0f}" if times else "-"


def measure(cluster: Varde, given: argparse.Namespace, *options: object) -> Report:
    """A run's report, with what the nodes counted meanwhile."""
    before = cluster.metrics()
    with ThreadPoolExecutor(32) as pool:
        common = ["--seconds", given.seconds, "--warm-up", WARM_UP, "--edits", given.edits]
        load = pool.submit(cluster.bench, *common, *options)
        time.sleep(WARM_UP + 1)
        probes = []
        for _ in range(20 * (given.seconds - 1)):
            probes.append(pool.submit(probe, random.choice(cluster.listing())["url"]))
            time.sleep(0.05)
        [report] = load.result()
    return report | {"counted": cluster.metrics() - before, "probes": [each.result() for each in probes]}


def seconds_to_recover(cluster: Varde, given: argparse.Namespace, peak: float) -> int | None:
    """Until a steady third of the peak is inside the gates again, after a crowd has doubled the peak."""
    after = 15
    with ThreadPoolExecutor() as pool:
        span = ["--warm-up", 0, "--seconds", 3 + given.seconds + after, "--edits", 0]
        steady = pool.submit(cluster.bench, "--rate", round(peak / 3), *span, "--samples", 0)
        time.sleep(3)
        surge = ["--warm-up", 0, "--seconds", given.seconds, "--edits", 0, "--samples", 0, "--fixes", 0]
        [crowd] = cluster.bench("--rate", round(peak * 5 / 3), *surge, *CLIENTS["crowd"])
        [report] = steady.result()
    seconds = [second for second in report["timeline"] if second["time"] > crowd["timeline"][-1]["time"]]
    outside = outside_gates(seconds)
    return next((index for index in range(len(seconds)) if index not in outside), None)


def row(name: str, peak: float, report: Report) -> str:
    counted = report["counted"]
    refused = counted['varde_http_replies_total{status="429"}']
    long_turns = counted[f"{TURNS}_count"] - counted[f'{TURNS}_bucket{{le="0.1"}}']
    return (
        f"{name:16}{report['offered']:8.0f}{report['rate']:8.0f}{report['rate'] / peak:8.0%}"
        f"{report['search']['p99']:12.0f}{median_time(report, 200):>6}{median_time(report, 429):>6}"
        f"{refused:9}{long_turns:8}{counted['varde_peer_silences_total']:9}"
    )


def overload_with_the_mix(given: argparse.Namespace) -> int:
    """Gives how often a node was taken for dead."""
    rows = []
    with varde(Setup.of(given), nodes=given.nodes) as cluster:
        cluster.load()
        cluster.give_each_node_a_core()
        measure(cluster, given, "--clients", 32 * given.nodes)  # Lets the shards split and spread.
        for name in given.clients:
            routing = [option for option in CLIENTS[name] if option == "--any-node"]
            peak = measure(cluster, given, "--clients", 32 * given.nodes, *routing)["rate"]
            for times in (2, 2 / 3) if name == "pooled" else (2,):
                report = measure(cluster, given, "--rate", round(times * peak), *CLIENTS[name])
                rows.append(row(name, peak, report))
        recovery = seconds_to_recover(cluster, given, peak)
        silences = cluster.metrics()["varde_peer_silences_total"]

    print("                     operations a second  search p99   probe's ms            turns    taken")
    print("clients          offered    done of peak       in ms   200   429     429s  >0.1 s for dead")
    print(*rows, sep="\n")
    print(f"after a crowd, inside the gates again: {'never' if recovery is None else f'in {recovery} s'}")
    return silences


def write(operation: str, geometry: str, feature_id: int | None = None) -> bytes:
    collection, member = ("points", "") if feature_id is None else ("named", f'"id":{feature_id},')
    key = random.getrandbits(96)
    feature = f'{{"type":"Feature",{member}"geometry":{{{geometry}}},"properties":{{"v":{key % 10**6}}}}}'
    body = f'{{"writes":[{{"op":"{operation}","collection":"{collection}","feature":{feature}}}]}}'
    return (
        "POST /transactions HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
        f"Idempotency-Key: {key:x}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


def requests_of(load: str, setup: Setup) -> Callable[[], bytes]:
    with subprocess.Popen(
        [Varde.program, "generate", *setup.map_options()], stdout=subprocess.PIPE
    ) as source:
        sample = b"".join(itertools.islice(source.stdout or [], 0, None, 100)).decode()
    places = re.findall(r'"coordinates":\[+([\d.]+,[\d.]+)', sample)

    def point() -> str:
        return f'"type":"Point","coordinates":[{random.choice(places)}]'

    def far_apart() -> str:
        return f'"type":"MultiPoint","coordinates":[[{random.choice(places)}],[{random.choice(places)}]]'

    def hot() -> bytes:
        feature = random.randrange(20)
        return write(
            "upsert", f'"type":"Point","coordinates":[{places[len(places) * feature // 20]}]', feature
        )

    def search(place: str) -> bytes:
        x, y = map(float, place.split(","))
        box = f"{x - 0.004:.6f},{y - 0.002:.6f},{x + 0.004:.6f},{y + 0.002:.6f}"
        target = f"/collections/nordkart/items?bbox={box}&limit=100"
        return f"GET {target} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode()

    searches = [search(place) for place in places]
    return {
        "searches": lambda: random.choice(searches),
        "one-shard": lambda: write("insert", point()),
        "cross-shard": lambda: write("insert", far_apart()),
        "client-ids": lambda: write("upsert", point(), random.getrandbits(50)),  # All share their home shard.
        "hot": hot,
        "hot-impatient": hot,
    }[load]


def rate_of(crowd: Crowd, connections: int, cores: list[int]) -> float:
    return (
        offer(replace(crowd, connections=connections), cores).count(200, range(crowd.seconds)) / crowd.seconds
    )


def first_calm_second(tally: Tally, crowd: Crowd, gate: float) -> int | None:
    """The first of three in which the rate was carried, nothing failed, and p99 was inside the gate."""

    def is_calm(second: int) -> bool:
        times = tally.sorted_times(200, range(second, second + 1))
        failed = any(tally.statuses[second, status] for status in (0, 429, 503, 504))
        return not failed and len(times) > 0.9 * crowd.rate and 1000 * times[len(times) * 99 // 100] <= gate

    return next((at for at in range(crowd.seconds - 2) if all(map(is_calm, range(at, at + 3)))), None)


@contextmanager
def warmed_up(given: argparse.Namespace, load: str, cores: list[int]) -> Iterator[tuple[Varde, Crowd, float]]:
    """A new cluster, the crowd that gets most from it in a few seconds, and that rate."""
    setup = Setup.of(given)
    with varde(setup, nodes=given.nodes) as cluster:
        cluster.load()
        cluster.call("POST", "/collections", {"id": "points"})
        cluster.call("POST", "/collections", {"id": "named", "ids": "client"})
        cluster.give_each_node_a_core()
        few = Crowd(
            [urlsplit(node["url"]).port or 0 for node in cluster.listing()], requests_of(load, setup), 300, 3
        )
        offer(few, cores)  # Lets the shards split and spread.
        peak, best = max(
            (rate_of(few, each * given.nodes, cores), each * given.nodes) for each in (20, 80, 300)
        )
        yield cluster, replace(few, connections=best), peak


def overload_with_a_crowd(given: argparse.Namespace, load: str) -> int:
    """Prints a row, and gives how often a node was taken for dead."""
    setup = Setup.of(given)
    cores = replace(setup, server_cpus=setup.client_cpus).server_cores()[-setup.threads :]
    # Writes make the map larger, and a longer run pays for more splits and merges, overloaded or not.
    with warmed_up(given, load, cores) as (_, few, _):
        lasting = rate_of(replace(few, seconds=given.seconds), few.connections, cores)
    with warmed_up(given, load, cores) as (cluster, few, peak):
        timeout = 2 if load == "hot-impatient" else None
        crowd = replace(
            few, connections=given.connections, seconds=given.seconds, rate=3 * peak, timeout=timeout
        )
        tally, seconds = offer(crowd, cores), range(given.seconds)
        steady = replace(few, connections=900, seconds=13, rate=peak / 3)
        after = offer(steady, cores)
        calm = first_calm_second(after, steady, GATES["search" if load == "searches" else "fix"])
        recovery = "never" if calm is None else f"{after.ended - steady.seconds + calm - tally.ended:.1f}"
        done, late = (tally.count(200, span) / len(span) for span in (seconds, seconds[-5:]))
        slowest = max(tally.sorted_times(status, seconds)[-1] for status in (200, 429, 503, 504))
        print(
            f"{load:14}{peak:7.0f}{lasting:8.0f}{done:7.0f}{done / peak:8.0%}{late / peak:9.0%}"
            f"{done / lasting:9.0%}{tally.count(429, seconds):8}"
            f"{tally.count(503, seconds) + tally.count(504, seconds):8}"
            f"{tally.count(0, seconds):9}{slowest:8.1f}{recovery:>9}{tally.busiest:10.0%}",
            flush=True,
        )
        return cluster.metrics()["varde_peer_silences_total"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="2M")
    parser.add_argument("--nodes", type=int, default=3, help="[%(default)s]")
    parser.add_argument("--seconds", type=int, default=15, help="of each run [%(default)s]")
    parser.add_argument("--edits", type=int, default=300, help="long edits open in each run [%(default)s]")
    parser.add_argument(
        "--clients", nargs="*", choices=CLIENTS, default=list(CLIENTS), help="of the mix [all]"
    )
    parser.add_argument("--loads", nargs="*", choices=LOADS, default=LOADS, help="of the crowd [all]")
    parser.add_argument("--connections", type=int, default=15_000, help="of the crowd [%(default)s]")
    given = parser.parse_args()

    if given.loads:
        print(
            " " * 14
            + "   peak a second    done of the short peak   of the"
            + "          503,          slowest in gates  clients'"
        )
        print(
            "load            short lasting   done     all last 5 s  lasting"
            "     429     504 timeouts    in s     in s       CPU"
        )
    silences = sum(overload_with_a_crowd(given, load) for load in given.loads)
    silences += overload_with_the_mix(given) if given.clients else 0
    if silences:
        sys.exit(f"a live node was taken for dead {silences} times")


if __name__ == "__main__":
    main()
