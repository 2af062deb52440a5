#!/usr/bin/python3
"""Times `varde sync` over a slow link, or a crowd of tablets that sync beside the mix.

Fails if an edit is lost or doubled, or a file differs from its snapshot.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from itertools import repeat
from multiprocessing import Manager
from multiprocessing.managers import SyncManager
from operator import itemgetter
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Barrier, Lock
from typing import Any

from osgeo import ogr
from servers import HERE, Setup, Varde, outside_gates, run, varde
from slow_link import slow_link

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))
from varde import BBox, Client, Synced  # noqa: E402
from varde.cells import positions  # noqa: E402
from varde.offline import synchronise  # noqa: E402
from varde.transport import Reply, Transport  # noqa: E402
from varde.wkb import from_wkb  # noqa: E402

COLLECTION = "survey"  # The mix's oracle allows no other writer in its own.
UP, DOWN, CREW = 200, 1000, 5


def as_stored(url: str) -> Client:
    with Client(url) as db:
        return Client(url, crs=db.describe(COLLECTION)["storageCrs"])


def shifted(items: Any, step: float, digits: int = 17) -> Any:
    if isinstance(items, dict):
        return items | {"coordinates": shifted(items["coordinates"], step, digits)}
    if isinstance(items, list | tuple):
        return [shifted(item, step, digits) for item in items]
    return round(items + step, digits)


def edit(path: Path, ids: list[str], mark: str) -> None:
    """Of ten edits, six change a field, two also move the feature, one adds one and one deletes one.

    The vertices that it makes have all 17 digits, as those from a GIS do.
    """
    dataset = ogr.Open(str(path), 1)
    layer, turns = dataset.GetLayer(0), {id: turn % 10 for turn, id in enumerate(ids)}
    if layer.FindFieldIndex("crew", True) < 0:
        layer.CreateField(ogr.FieldDefn("crew"))
    layer.StartTransaction()
    for row in [row for row in layer if row["varde_id"] in turns]:
        turn, row["crew"] = turns[row["varde_id"]], mark
        if turn in (6, 7, 8):
            shape = from_wkb(row.GetGeometryRef().ExportToIsoWkb())
            row.SetGeometry(
                ogr.CreateGeometryFromJson(json.dumps(shifted(shape, random.uniform(1, 2) * 1e-8)))
            )
        if turn == 8:
            row.SetFID(-1)
            layer.CreateFeature(row)
        elif turn == 9:
            layer.DeleteFeature(row.GetFID())
        else:
            layer.SetFeature(row)
    layer.CommitTransaction()


def change_in_the_office(url: str, ids: list[str]) -> None:
    """Each gets a new value, and every fifth is moved. They are commits of five features."""
    with as_stored(url) as db:
        for first in range(0, len(ids), 5):
            transaction, moved = db.begin(), db.get(COLLECTION, ids[first])
            for id in ids[first : first + 5]:
                transaction.update(COLLECTION, id, {"office": random.randrange(1000)})
            if moved and moved.geometry:
                digits = 7 if abs(next(positions(moved.geometry))[0]) <= 180 else 3
                transaction.update(
                    COLLECTION, moved.id, geometry=shifted(moved.geometry, 10**-digits, digits)
                )
            transaction.commit()


def check(url: str, path: Path, box: BBox | None, done: Synced, mark: str) -> None:
    with as_stored(url) as db:
        features = db.search(COLLECTION, box, snapshot=done.snapshot)
        around = box and (box[0] - 1e-6, box[1] - 1e-6, box[2] + 1e-6, box[3] + 1e-6)
        marked = db.count(COLLECTION, around, filter=f"crew='{mark}'")

    def brief(geometry: Any, values: dict[str, Any]) -> object:
        return list(map(list, positions(geometry or []))), values.get("crew"), values.get("office")

    dataset = ogr.Open(str(path))
    rows = {
        row["varde_id"]: brief(from_wkb(row.GetGeometryRef().ExportToIsoWkb()), row.items())
        for row in dataset.GetLayer(0)
    }
    if rows != {str(one.id): brief(one.geometry, one.properties) for one in features}:
        sys.exit(f"{path.name} differs from its snapshot")
    if (done.sent, marked) != (UP, UP * 9 // 10):
        sys.exit(f"{path.name} sent {done.sent} edits, and the map has {marked} of its features")


def one_tablet(cluster: Varde, given: argparse.Namespace) -> None:
    path, db = cluster.folder / "district.gpkg", Client(cluster.url)
    run(cluster.command("checkout", "--collection", COLLECTION, path))
    print("| Seconds | Sent | Received | KB up | KB down |\n| --: | --: | --: | --: | --: |")
    for turn in range(given.rounds):
        ids = [str(feature.id) for feature in db.search(COLLECTION)]
        edit(path, mine := random.sample(ids, UP), f"round {turn}")
        reshaped = {id for turn, id in enumerate(mine) if turn % 10 >= 6}
        change_in_the_office(cluster.url, random.sample(sorted(set(ids) - reshaped), DOWN))
        with slow_link(cluster.setup.port, given.kilobits, given.round_trip_ms / 1000) as (port, up, down):
            url, began = f"{cluster.url.rpartition(':')[0]}:{port}", time.monotonic()
            command = cluster.setup.as_client(cluster.program, "sync", "--url", url, "--json", path)
            done = Synced(**json.loads(subprocess.check_output(command)))
            seconds = time.monotonic() - began
        check(cluster.url, path, None, done, f"round {turn}")
        print(f"| {seconds:.2f} | {done.sent} | {done.received} | {up.bytes >> 10} | {down.bytes >> 10} |")


def districts(places: list[tuple[Any, ...]], count: int) -> list[tuple[BBox, list[str]]]:
    """Each has as many of the places, which are east, north and id."""
    east, north, ids = zip(*places, strict=True)
    if count == 1:
        return [((min(east), min(north), max(east), max(north)), random.sample(ids, len(ids)))]
    axis = int(max(east) - min(east) < max(north) - min(north))
    places.sort(key=itemgetter(axis))
    cut = len(places) * (count // 2) // count
    return districts(places[:cut], count // 2) + districts(places[cut:], count - count // 2)


def prepare_crew(url: str, stem: Path, box: BBox, ids: list[str]) -> list[tuple[Path, BBox]]:
    """With those of their crew, each gets DOWN changes on average."""
    paths = [stem.with_name(f"{stem.name}-{member}.gpkg") for member in range(CREW)]
    with Client(url) as db:
        db.checkout(paths[0], COLLECTION, box)
        change_in_the_office(url, ids[CREW * UP :][: DOWN - (CREW - 1) * UP // 2])
    for path in paths[1:]:
        shutil.copy(paths[0], path)
    for member, path in enumerate(paths):
        edit(path, ids[member * UP :][:UP], path.stem)
    return [(path, box) for path in paths]


class Window:
    """Real tablets do not share the servers' machine. So these read their files before the measured time,
    and write them after it. Only the exchange, in which edits land and changes come, falls within it."""

    def __init__(self, manager: SyncManager) -> None:
        self.ready, self.waits = manager.Queue(), manager.Queue()
        self.opened, self.closed, self.start = manager.Event(), manager.Event(), manager.Value("d", 0.0)

    def sync_all(self, tablets: list[tuple[str, Path, float]]) -> list[tuple[Synced, int]]:
        """Each has a node, a file and its time in the window. Gives results, with numbers of requests."""
        times, waits = list[float](), list[float]()

        def await_opening() -> None:
            self.ready.put(None)
            self.opened.wait()
            times.append(self.start.value)

        def await_closing() -> None:
            self.waits.put((waits, time.monotonic()))
            self.closed.wait()

        opening, closing = (Barrier(len(tablets), action, 3600) for action in (await_opening, await_closing))
        working = Lock()

        def sync(url: str, path: Path, due: float) -> tuple[Synced, int]:
            requests = 0

            class Timed(Transport):
                def send(self, *arguments: Any, **options: Any) -> Reply:
                    nonlocal requests
                    if (requests := requests + 1) > 1:
                        return super().send(*arguments, **options)
                    working.release()
                    opening.wait()
                    time.sleep(max(0, times[0] + due - time.monotonic()))
                    try:
                        return super().send(*arguments, **options)
                    finally:
                        waits.append(time.monotonic() - times[0] - due)
                        closing.wait()
                        working.acquire()

            with working:
                token = {"Authorization": f"Bearer {os.environ.get('VARDE_TOKEN')}"}
                transport = Timed([url], token, os.environ.get("VARDE_CA"), 30, False)
                return synchronise(transport, str(path), "merge", {}, []), requests

        with ThreadPoolExecutor(len(tablets)) as threads:
            return list(threads.map(sync, *zip(*tablets, strict=True)))


def crowd(cluster: Varde, given: argparse.Namespace) -> None:
    url, urls = cluster.url, [node["url"] for node in cluster.listing()]
    cores = replace(cluster.setup, server_cpus=given.tablet_cpus).server_cores()
    with Client(url) as db:
        places = [
            (*next(positions(one.geometry))[:2], str(one.id))
            for page in db.pages(COLLECTION, properties=[])
            for one in page
        ]
        db.keep_history(COLLECTION, 3600)  # For the checks. A sync reads none.
    boxes, ids = zip(*districts(places, given.tablets // CREW), strict=True)
    if len(ids[0]) < CREW * UP + DOWN:
        sys.exit("the map is too small for so many tablets")
    with (
        TemporaryDirectory(dir=given.tablet_folder) as folder,
        Manager() as manager,
        ProcessPoolExecutor(len(cores), None, os.sched_setaffinity, (0, cores)) as pool,
    ):
        stems = [Path(folder, f"tablet-{number}") for number in range(len(boxes))]
        tablets = [one for crew in pool.map(prepare_crew, repeat(url), stems, boxes, ids) for one in crew]
        random.shuffle(tablets)
        paths, areas = zip(*tablets, strict=True)
        os.sync()
        mix = "--rate", given.rate, "--seconds", given.seconds + 5, "--warm-up", 5
        spent = [cluster.cpu_seconds()]
        [alone] = cluster.bench(*mix)
        spent.append(cluster.cpu_seconds())
        window = Window(manager)
        plans = [(random.choice(urls), path, random.uniform(0, given.seconds)) for path in paths]
        size = -(-len(plans) // len(cores))
        groups = [pool.submit(window.sync_all, plans[at : at + size]) for at in range(0, len(plans), size)]
        for _ in groups:
            window.ready.get()
        window.start.value, extra = time.monotonic() + 7, spent[0] - spent[1] - cluster.cpu_seconds()
        window.opened.set()
        try:
            [beside] = cluster.bench(*mix)
            extra += cluster.cpu_seconds()
            lists, ends = zip(*(window.waits.get() for _ in groups), strict=True)
        finally:
            window.closed.set()
        waits, took = [wait for some in lists for wait in some], max(ends) - window.start.value
        results, requests = zip(*(one for group in groups for one in group.result()), strict=True)
        list(pool.map(check, repeat(url), paths, areas, results, [path.stem for path in paths]))
    for name, report in (("alone", alone), ("beside the tablets", beside)):
        tails = ", ".join(f"{kind} p99 {report[kind]['p99']:.1f} ms" for kind in ("search", "fix"))
        print(f"The mix {name}: {tails}, {len(outside_gates(report['timeline']))} seconds outside the gates")
    down = statistics.mean(done.received for done in results)
    print(f"{len(tablets)} tablets in {took:.1f} s, each with {UP} up and on average {down:.0f} down")
    print(f"An exchange took {statistics.median(waits):.3f} s (median) to {max(waits):.3f} s")
    print(f"{sum(requests) - len(requests)} further requests came after the measured time")
    print(f"{1000 * extra / len(tablets):.1f} ms of server CPU each")
    if not beside["passed"]:
        sys.exit("the mix was outside the gates")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    kinds = parser.add_subparsers(required=True)
    link, many = kinds.add_parser("link"), kinds.add_parser("crowd")
    Setup.add_arguments(link, features="3200")
    link.add_argument("--file", help="a file to import in place of a generated map, with options")
    link.add_argument("--kilobits", type=int, default=512, help="a second [%(default)s]")
    link.add_argument("--round-trip-ms", type=int, default=300, help="[%(default)s]")
    link.add_argument("--rounds", type=int, default=5, help="[%(default)s]")
    link.set_defaults(measure=one_tablet)
    Setup.add_arguments(many, features="640k")
    many.add_argument("--tablets", type=int, default=1000, help="[%(default)s]")
    many.add_argument("--tablet-cpus", help="pin them to these")
    many.add_argument("--tablet-folder", default="/dev/shm", help="for 4 GB of files [%(default)s]")
    many.add_argument("--seconds", type=int, default=58, help="within which all begin [%(default)s]")
    many.add_argument("--rate", type=int, default=6000, help="of the mix [%(default)s]")
    many.set_defaults(measure=crowd, file=None)
    given = parser.parse_args()

    with varde(Setup.of(given)) as cluster:
        if not given.file:
            with open(generated := cluster.folder / "map.ndjson", "wb") as file:
                subprocess.run(
                    [cluster.program, "generate", *cluster.setup.map_options()], stdout=file, check=True
                )
        source = given.file.split() if given.file else [generated]
        if given.measure is crowd:
            cluster.load()
        subprocess.run(
            cluster.command("import", "--collection", COLLECTION, "--ids", "server", *source), check=True
        )
        given.measure(cluster, given)


if __name__ == "__main__":
    main()
