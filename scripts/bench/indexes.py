#!/usr/bin/python3
"""Searches by attributes without and with indexes, beside PostGIS, and what indexes and unique keys cost.

Prints tables in Markdown. One client waits for each answer, and asks the nodes in turn without a token. Every
answer is checked. PostGIS runs afterwards, as one server with the fields in columns.
"""

import argparse
import itertools
import json
import random
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar
from urllib.parse import quote

import psycopg2
from servers import Postgis, Setup, Varde, run, running, scratch_folder
from wide_requests import MAP, Desk, FinelyCut, cpu_during

T = TypeVar("T")
Sample = list[dict[str, Any]]  # Features.
SCANS, NAMES = 21, 21
PLAIN = [{"fields": ["n"]}, {"fields": ["name"]}]
UNIQUE = [{"fields": ["n"], "unique": True}, {"fields": ["name"]}]


def timed(inputs: Iterable[T], job: Callable[[T], object]) -> str:
    waits = []
    for one in inputs:
        began = time.perf_counter()
        job(one)
        waits.append(1000 * (time.perf_counter() - began))
    return f"{statistics.median(waits):,.2f} | {max(waits):,.1f}"


class Trial:
    def __init__(self, cluster: Varde, repeats: int) -> None:
        self.cluster, self.desk, self.numbers = cluster, Desk(cluster), itertools.count(2**50)
        shards = [shard for shard in cluster.status()["shards"] if shard["features"] and shard.get("bbox")]
        found: Sample = []
        while len(found) < repeats:
            box = ",".join(map(str, random.choice(shards)["bbox"]))
            page = self.desk.get(f"{MAP}/items?limit=500&bbox={box}")["features"]
            found += random.sample(page, min(len(page), 10))
        self.sample = random.sample(found, repeats)
        self.scanned: dict[str, list[int]] = {}

    def row(self, name: str, inputs: Sequence[T], job: Callable[[T], object]) -> None:
        cells: list[str] = []
        used, _ = cpu_during(self.cluster, lambda: cells.append(timed(inputs, job)))
        print(f"| {name} | {cells[0]} | {used / len(inputs):,.2f} |", flush=True)

    def find(self, text: str, limit: int = 10_000) -> list[int]:
        """A page may end early, for want of time."""
        found: list[int] = []
        targets = [f"{MAP}/items?limit={limit}&filter={quote(text)}"]
        while targets and len(found) < limit:
            page = self.desk.get(targets[0][targets[0].index(MAP) :])
            found += [one["properties"]["n"] for one in page["features"]]
            targets = [link["href"] for link in page["links"] if link["rel"] == "next"]
        return found[:limit]

    def by_number(self, feature: Any) -> None:
        number = feature["properties"]["n"]
        assert self.find(f"n = {number}") == [number]

    def count(self, feature: Any) -> None:
        assert self.desk.get(f"{MAP}/count?filter=n%3D{feature['properties']['n']}")["count"] == 1

    def as_scanned(self, text: str) -> None:
        found = sorted(self.find(text, limit=100))
        assert found and self.scanned.setdefault(text, found) == found

    def searches(self, label: str, repeats: int) -> None:
        names = list(itertools.islice(itertools.cycle(names_in(self.sample)), repeats))
        self.row(f"{label}: one by number", self.sample[:repeats], self.by_number)
        self.row(f"{label}: count it", self.sample[:repeats], self.count)
        self.row(f"{label}: 100 by name", [f"name = '{name}'" for name in names], self.as_scanned)
        prefixes = [f"CASEI(name) LIKE CASEI('{name[:-1].upper()}%')" for name in names]
        self.row(f"{label}: 100 by prefix, in any case", prefixes, self.as_scanned)

    def define(self, indexes: Any) -> None:
        described = self.desk.call("PATCH", MAP, {"indexes": indexes})
        while "proposedRules" in described or any(
            index["state"] == "building" for index in described.get("indexes", [])
        ):
            assert described.get("proposedRules", {}).get("state") != "refused"
            time.sleep(0.05)
            described = self.desk.get(MAP)
        self.indexes = described.get("indexes", [])
        assert all(index["state"] == "ready" for index in self.indexes), self.indexes

    def insert(self, features: Iterable[Any], desk: Desk | None = None, root: str = "") -> None:
        writes = [
            {
                "op": "insert",
                "collection": "nordkart",
                "feature": {
                    "type": "Feature",
                    "geometry": one["geometry"],
                    "properties": {"n": next(self.numbers)},
                },
            }
            for one in features
        ]
        (desk or self.desk).call("POST", f"{root}/transactions", {"writes": writes})

    def patch(self, field: str, feature: Any) -> None:
        self.desk.call("PATCH", f"{MAP}/items/{feature['id']}", {"properties": {field: next(self.numbers)}})

    def side_by_side(self, clients: int) -> None:
        def work(part: int) -> None:
            desk = Desk(self.cluster)
            for feature in self.sample[part::clients]:
                self.insert([feature], desk)

        with ThreadPoolExecutor(clients) as pool:
            list(pool.map(work, range(clients)))

    def landing(self) -> None:
        root = f"/workspaces/{self.desk.call('POST', '/workspaces', {'name': 'keys'})['id']}"
        for _ in range(6):
            self.insert(self.sample[:100] * 100, root=root)
        self.row("A landing of 60,000 new keys", [f"{root}/commit"], partial(self.desk.call, "POST"))

    def writes(self, label: str) -> None:
        self.row(f"{label}: a fix of another field", self.sample, partial(self.patch, "survey"))
        self.row(f"{label}: a fix of the number", self.sample, partial(self.patch, "n"))
        self.row(f"{label}: an insert", [[one] for one in self.sample], self.insert)
        self.row(f"{label}: {len(self.sample)} of them from 8 clients", [8] * 3, self.side_by_side)
        self.row(f"{label}: 10,000 in a transaction", [self.sample[:100] * 100] * 3, self.insert)


def names_in(sample: Sample) -> list[str]:
    return [one["properties"]["name"] for one in sample[:NAMES]]


def measure_mix(trial: Trial, rate: int) -> None:
    """The mix checks its answers, so this must come before other writes."""
    costs: dict[str, list[float]] = {"without indexes": [], "with two": []}
    for _, (label, indexes) in itertools.product(range(3), zip(costs, ([], PLAIN), strict=True)):
        trial.define(indexes)
        (report,) = trial.cluster.bench("--rate", rate, "--seconds", 10, "--warm-up", 3)
        costs[label].append(round(report["perCpuSecond"]))
    print(f"\nOperations of the mix in a second of processor time: {json.dumps(costs)}\n")
    trial.define([])


def measure_varde(cluster: Varde, given: argparse.Namespace) -> None:
    cluster.load()
    cluster.even_out()
    if given.mix:
        measure_mix(Trial(cluster, 1), given.mix)
    trial = Trial(cluster, given.repeats)
    print(f"| Varde, {len(cluster.status()['shards']):,} shards, ms | Median | Longest | Processor |")
    print("| --- | --: | --: | --: |")
    for _ in range(30):  # Files may still be being merged.
        if cpu_during(cluster, lambda: time.sleep(1))[0] < 50 * given.nodes:
            break
    trial.count(trial.sample[0])  # It fills the caches.
    trial.searches("Scan", SCANS)
    trial.row("Build two indexes", [PLAIN], trial.define)
    megabytes = [round(index["bytes"] / 1e6, 1) for index in trial.indexes]
    trial.searches("Index", given.repeats)
    print(f"| The indexes of the number and the name, MB | {megabytes} | | |")
    if given.no_writes:
        return
    trial.row("Check that the number is unique", [UNIQUE], trial.define)
    for label, indexes in (("Unique", UNIQUE), ("Indexes", PLAIN), ("None", [])):
        trial.define(indexes)
        trial.writes(label)
        if indexes == UNIQUE:
            trial.landing()


class LonePostgis(Postgis):
    SERVERS = ("primary",)  # type: ignore[assignment]

    def sql(self, *statements: str) -> str:
        return super().sql("SET synchronous_commit = local", *statements)

    def start(self) -> None:
        super().start()
        self.sql("ALTER SYSTEM SET synchronous_commit = local", "SELECT pg_reload_conf()")


def measure_postgis(server: Postgis, repeats: int) -> None:
    server.sql("ALTER TABLE nordkart SET UNLOGGED")
    run(server.setup.as_client(*server.generator(), "--load", "--threads", 6))
    server.sql(
        "CREATE UNLOGGED TABLE roads AS SELECT n, shape, survey, kind, class, name, source, updated, "
        "accuracy_cm, geom FROM nordkart, json_to_record(properties::json) "
        "AS fields(kind text, class text, name text, source text, updated date, accuracy_cm integer)",
        "DROP TABLE nordkart CASCADE",
        "VACUUM (FREEZE, ANALYZE) roads",
    )
    connection = psycopg2.connect(server.address)
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute(
        "SET enable_seqscan = on; SET enable_bitmapscan = on; SET max_parallel_workers_per_gather = 2"
    )

    cursor.execute("SELECT name FROM roads ORDER BY random() LIMIT %s", [NAMES])
    some_names = [name for (name,) in cursor.fetchall()]

    def find(condition: str, value: object) -> None:
        cursor.execute(f"SELECT ST_AsGeoJSON(roads.*) FROM roads WHERE {condition}", [value])
        assert cursor.fetchall()

    def searches(label: str, repeats: int) -> None:
        names = list(itertools.islice(itertools.cycle(some_names), repeats))
        cursor.execute("SELECT n FROM roads ORDER BY random() LIMIT %s", [repeats])
        for name, condition, values in (
            ("one by number", "n = %s", [number for (number,) in cursor.fetchall()]),
            ("100 by name", "name = %s LIMIT 100", names),
            (
                "100 by prefix, in any case",
                "lower(name) LIKE lower(%s) LIMIT 100",
                [f"{x[:-1]}%" for x in names],
            ),
        ):
            print(f"| {label}: {name} | {timed(values, partial(find, condition))} |", flush=True)

    print("| PostGIS, ms | Median | Longest |\n| --- | --: | --: |")
    searches("Scan", SCANS)
    built = timed(["CREATE INDEX ON roads (n); CREATE INDEX ON roads (name)"], cursor.execute)
    print(f"| Build two indexes | {built} |")
    cursor.execute("CREATE INDEX ON roads (lower(name)); ANALYZE roads")
    searches("Index", repeats)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1000000")
    parser.add_argument("--nodes", type=int, default=3, help="each takes two ports [%(default)s]")
    parser.add_argument("--shards", type=int, help="cut the map into roughly so many")
    parser.add_argument("--repeats", type=int, default=300, help="of each quick request [%(default)s]")
    parser.add_argument("--mix", type=int, help="first run the mix at this rate, without and with indexes")
    parser.add_argument("--only", choices=["varde", "postgis"])
    parser.add_argument("--no-writes", action="store_true", help="leave out unique keys too")
    given = parser.parse_args()

    setup = Setup.of(given)
    if given.only != "postgis":
        with scratch_folder(setup) as folder:
            cluster = Varde(setup, folder, given.nodes)
            if given.shards:
                cluster = FinelyCut(setup, folder, given.nodes)
                cluster.shard_features = 2 * int(given.features) // given.shards
            with running(cluster):
                measure_varde(cluster, given)
    if given.only != "varde":
        with scratch_folder(setup) as folder, running(server := LonePostgis(setup, folder)):
            measure_postgis(server, given.repeats)


if __name__ == "__main__":
    main()
