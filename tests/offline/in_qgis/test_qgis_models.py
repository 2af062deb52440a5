"""Seeded rounds of work in QGIS on a checkout and on each kind of export, with cut-off runs and restores.

VARDE_SEEDS=N plays that many seeds of each.
"""

import os
from copy import deepcopy
from types import SimpleNamespace

import pytest
from bulk.test_bulk import load
from bulk.test_bulk_export_identity import send_and_die
from bulk.test_bulk_formats import export
from service import Service
from tablet import Tablet, client

from ..test_sync_interrupted import is_killed
from .world import UNTOUCHED, World

SEEDS = range(int(os.environ.get("VARDE_SEEDS", "1")))


@pytest.fixture
def world_of(make_cluster, desk, tmp_path):
    """A cluster of its own keeps the backups small."""
    live = Service(make_cluster(nodes=1).url)
    return lambda kind, name, seed: kind(make_cluster, live, desk, tmp_path / name, f"{name} {seed}")


class Checkout(World):
    def sync(self):
        keep, asked = self.random.choice(["mine", "theirs"]), set()
        tablet = Tablet(client.Client(self.live.url), self.path, self.roads)

        def answer(clash):
            asked.add(clash.base.properties["name"])
            return keep

        self.log.append(keep)
        self.map, clashes = self.merged(keep == "mine")
        for _ in range(self.random.randrange(3)):
            is_killed(tablet, self.random.randrange(9), answer)
        tablet.sync(answer)
        assert asked == clashes, str(self.log)
        self.check_map()
        self.take_map()

    def take_map(self):
        self.given, self.file = deepcopy(self.map), deepcopy(self.map)
        self.columns = sorted({*self.columns, *"abcd"})  # A dropped one is back.

    def forget_edits(self, key):
        """A copy that has not been synced has the value of its original."""
        super().forget_edits(key)
        for name, row in self.file.items():
            origin = name
            while origin not in self.given:
                origin = next(one[1] for one in self.log if one[0] in ("copy", "split") and one[2] == origin)
            if key in self.given[origin]:
                row[key] = self.given[origin][key]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_checkout_sends_just_what_was_done(world_of, seed):
    world = world_of(Checkout, "d.gpkg", seed)
    client.Client(world.live.url).checkout(world.path, world.roads)
    world.take_map()
    for number in range(8):
        if number == 4:
            backup = world.back_up()
            for _ in range(5):
                world.user_acts()
            world.sync()
            world.restore(backup)
        else:
            world.play()
        world.sync()


class Export(World):
    def export(self):
        self.path = self.path.with_stem(self.fresh("roads"))
        export(self.live, self.roads, self.path)
        self.given, self.file, self.frozen = deepcopy(self.map), deepcopy(self.map), set()
        self.columns = sorted({key for row in self.map.values() for key in row} - {*UNTOUCHED, "shape"})

    def copy_of(self, row):
        return {key: value for key, value in row.items() if key in (*self.columns, *UNTOUCHED, "shape")}

    def send(self, overwrite):
        self.log.append(overwrite)
        self.map, clashes = self.merged(overwrite)
        done = load(self.live, self.roads, self.path, "--upsert", *["--overwrite"] * overwrite, check=False)
        assert done.returncode == (bool(clashes) and not overwrite), (done.stderr, self.log)
        self.check_map()
        self.frozen |= self.file.keys() - self.given.keys()  # The file lacks their ids.
        self.given |= {
            name: deepcopy(row) for name, row in self.file.items() if overwrite or name not in clashes
        }

    def check_feature(self, name, properties, shape):
        """What a copy or a merge takes from another row is as the file had it, so it may be rounded."""
        meant = self.map[name]
        values = {key: value for key, value in properties.items() if value is not None}
        if name.startswith("n"):
            meant |= {key: values[key] for key in ("share", "seen")}
        if name.startswith("n") or len(shape) > 3 or any(x in self.drawn for x, _ in meant["shape"]):
            assert sum(shape, []) == pytest.approx(sum(meant["shape"], []), abs=1e-12)
            shape = meant["shape"]
        super().check_feature(name, values, shape)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("ending", ["gpkg", "shp", "csv", "geojson", "sqlite", "xlsx", "ods"])
def test_an_export_stores_just_what_was_done(world_of, ending, seed):
    world = world_of(Export, f"roads.{ending}", seed)
    world.is_export = True
    if ending in ("xlsx", "ods"):
        world.acts = [act for act in world.acts if act not in ("move", "split", "merge")]
    world.export()
    for number in range(5):
        world.play()
        world.send(overwrite=number % 2 == 1)
    world.export()
    backup = world.back_up()
    for _ in range(5):
        world.user_acts()
    world.do("edit", name := min(world.file), world.columns[0], "last")
    world.file[name][world.columns[0]] = "last"
    send_and_die(
        SimpleNamespace(path=world.path, send=lambda: load(world.live, world.roads, world.path, "--upsert"))
    )
    world.restore(backup)
    world.send(overwrite=True)
