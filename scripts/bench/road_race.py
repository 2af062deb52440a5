#!/usr/bin/python3
"""Eight clients race edits of a road network under all its rules, while nodes are killed and paused.

They fix, split, join, move, attach and delete roads and put up signs, by transactions, workspaces, syncs,
imports of exports and reverts. First one edits alone, and must land everything at its first try. It exits
with 1 unless that holds, and every commit in the change feed passes road_audit.py.
"""

import argparse
import os
import random
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import groupby, product
from pathlib import Path

from osgeo import ogr
from road_audit import Audit, Intents, Road
from road_edits import CRS, KINDS, ROADS, SIGNS, Box, Editor, line, road_of
from servers import HERE, Setup, Varde, running, scratch_folder

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))
import varde as client  # noqa: E402

CLIENTS, PLACES, REACH, SECONDS_AT_A_PLACE, SECONDS_BETWEEN_FAULTS = 8, 2, 100, 10, 8
WAYS = (Editor.transaction, Editor.workspace, Editor.sync, Editor.export, Editor.revert)
GENERATED = {"uuid": "uuid", "metres": "length", "edited": "modified"}
OUTCOMES = {
    client.Conflict: "clashed",
    client.Stale: "clashed",
    client.NotFound: "clashed",
    client.Ambiguous: "clashed",
    client.RuleBroken: "refused",
    client.Unavailable: "unanswered",
    client.OutcomeUnknown: "unanswered",
}

Tally = Counter[tuple[str, str]]  # By way and outcome.


class SmallShards(Varde):
    def start(self, *options: object) -> None:
        super().start("--shard-features=500", *options)


def load(cluster: Varde, db: client.Client, source: str, layer: str | None) -> None:
    common = {"storageCrs": CRS, "historySeconds": 86400}
    schema = {"properties": {name: {"x-varde-generated": kind} for name, kind in GENERATED.items()}}
    cluster.call(
        "POST", "/collections", {"id": ROADS, "schema": schema, "enforce": True, "joints": [ROADS]} | common
    )
    db.create_collection(SIGNS, storage_crs=CRS, history_seconds=86400)
    db.set_reference(SIGNS, "road", ROADS, key="uuid", on_delete="cascade")
    file = ogr.Open(f"/vsizip/{source}" if source.endswith(".zip") else source)
    transaction = db.begin()
    for row in file.GetLayer(layer or 0):
        path = [vertex[:2] for vertex in row.GetGeometryRef().GetPoints()]
        transaction.insert(ROADS, line(Road(None, path, {})), {"speed": 50})
    transaction.commit()
    transaction = db.begin()
    for road in map(road_of, db.search(ROADS)[::2]):
        transaction.insert(
            SIGNS, {"type": "Point", "coordinates": road.path[0]}, {"road": road.values["uuid"]}
        )
    transaction.commit()


def box_around(road: Road) -> Box:
    x, y = road.path[0]
    return x - REACH, y - REACH, x + REACH, y + REACH


def attempt(editor: Editor, way: int, kind: str, box: Box) -> Tally:
    with tempfile.TemporaryDirectory(dir=editor.folder) as folder:
        own = replace(editor, folder=Path(folder), fixes=[])
        try:
            outcome = WAYS[way](own, kind, box)
        except tuple(OUTCOMES) as error:
            outcome = OUTCOMES[type(error)]
    if outcome in ("landed", "merged"):
        editor.intents.landed.update(own.fixes)
    return Counter([(WAYS[way].__name__, outcome)] if outcome else [])


def edit_alone(editor: Editor, roads: list[Road], rounds: int) -> Tally:
    """Half of the edits are reverted at once."""
    tally: Tally = Counter()
    for _, way, kind in product(range(rounds), range(len(WAYS) - 1), KINDS):
        editor.commits.clear()
        tally += attempt(editor, way, kind, box := box_around(random.choice(roads)))
        if random.random() < 0.5:
            tally += attempt(editor, -1, kind, box)
    return tally


def race(editor: Editor, roads: list[Road], seed: int, until: float) -> Tally:
    tally: Tally = Counter()
    while (now := time.monotonic()) < until or not any(outcome == "landed" for _, outcome in tally):
        places = random.Random(seed + int(now / SECONDS_AT_A_PLACE)).sample(roads, PLACES)
        [way] = random.choices(range(len(WAYS)), (4, 6, 3, 1, 2))
        tally += attempt(editor, way, random.choice(KINDS), box_around(random.choice(places)))
    return tally


def make_faults(cluster: Varde, until: float) -> int:
    count = 0
    while time.monotonic() + SECONDS_BETWEEN_FAULTS / 2 < until:
        time.sleep(SECONDS_BETWEEN_FAULTS / 2)
        node, kills = random.choice(cluster.listing()), count % 2 == 0
        os.kill(node["pid"], signal.SIGKILL if kills else signal.SIGSTOP)
        time.sleep(random.uniform(1, SECONDS_BETWEEN_FAULTS / 2))
        if kills:
            cluster.cluster("start", "--node", node["id"])
        else:
            os.kill(node["pid"], signal.SIGCONT)
        count += 1
    return count


def commits_in(
    db: client.Client, feed: Iterable[client.Change]
) -> Iterator[tuple[str, str, list[client.Change]]]:
    """With their timestamps and messages. Those that share a timestamp are told apart by history."""
    for at, group in groupby(feed, lambda change: change.commit):
        changes = list(group)
        if not any(one.message for one in changes):
            yield at, "", changes
            continue
        commits = defaultdict(list)
        for one in changes:
            [version] = [each for each in db.history(one.collection, one.id) if each.commit == at]
            commits[version.pick, version.message or ""].append(one)
        yield from ((at, message, own) for (_, message), own in commits.items())


def replay(db: client.Client, audit: Audit, since: str) -> list[str]:
    faults, end = [], db.search(ROADS)
    feed = db.changes([ROADS, SIGNS], since, until=end.snapshot)
    for commit, message, changes in commits_in(db, feed):
        roads = {
            one.id: road_of(one.feature) if one.feature else None
            for one in changes
            if one.collection == ROADS
        }
        signs = {
            one.id: one.feature.properties["road"] if one.feature else None
            for one in changes
            if one.collection == SIGNS
        }
        faults += audit.apply(commit, message, roads, signs)
    if audit.roads != {one.id: road_of(one) for one in end}:
        faults.append("the feed does not lead to the map")
    return faults + audit.lost_fixes()


def show(title: str, tally: Tally) -> None:
    print(f"{title}: {tally.total():,} edits")
    for way in WAYS:
        outcomes = (
            f"{count:,} {outcome}" for (name, outcome), count in sorted(tally.items()) if name == way.__name__
        )
        print(f"  {way.__name__:12}{', '.join(outcomes)}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="0")
    parser.add_argument("source", help=f"a file of lines in {CRS}")
    parser.add_argument("--layer", help="in that file [the first]")
    parser.add_argument("--seconds", type=float, default=600, help="of the race [%(default)s]")
    parser.add_argument("--rounds", type=int, default=20, help="of each edit alone [%(default)s]")
    given = parser.parse_args()
    setup = Setup.of(given)
    with scratch_folder(setup) as folder, running(cluster := SmallShards(setup, folder)):
        intents, commits = Intents(), deque[str](maxlen=20)

        def editor(seconds: float) -> Editor:
            db = client.Client(*(node["url"] for node in cluster.listing()), crs=CRS)
            return Editor(
                cluster, db, folder, intents, lambda: time.sleep(random.random() * seconds), commits
            )

        first = editor(0)
        load(cluster, first.db, given.source, given.layer)
        found = first.db.search(ROADS)
        roads = [road_of(one) for one in found]
        signs = {one.id: one.properties["road"] for one in first.db.search(SIGNS, snapshot=found.snapshot)}
        show("Alone", alone := edit_alone(first, roads, given.rounds))
        seed, until = random.getrandbits(32), time.monotonic() + given.seconds
        with ThreadPoolExecutor(CLIENTS) as pool:
            races = [pool.submit(race, editor(0.3), roads, seed, until) for _ in range(CLIENTS)]
            count = make_faults(cluster, until)
            show(f"Racing, through {count} faults", sum((one.result() for one in races), Counter()))
        faults = replay(editor(0).db, audit := Audit(roads, signs, intents), found.snapshot)
    print(f"{audit.given_up} fixes landed without a piece on which their editors had given them up")
    faults += [f"alone, {way} was {outcome}" for way, outcome in alone if outcome != "landed"]
    print(*faults[:30], f"{len(faults)} faults", sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
