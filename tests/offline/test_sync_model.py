"""A crew's edits in GDAL, a colleague's on the map, and syncs that are cut off, against a model.

The model knows only what each of them did. Every value that they enter is new, so a field that both have set
must clash, and any other field must end as its one author left it.
"""

import itertools
import json
import random
from contextlib import nullcontext
from copy import deepcopy

import pytest
from osgeo import ogr
from service import delete, move, point, update
from tablet import Tablet, by_name, client

from .merging import merge
from .test_sync_interrupted import is_killed

UNTOUCHED = [3, 2.5, "4", "E6", True, [{"a": [1]}], "2024-03-01T00:30:00", "2024-03-01T00:30:00+01:00", 2**40]


class World:
    """A feature is its properties and its "x". `given` is the map as the file last got it."""

    def __init__(self, live, roads, path, seed):
        self.live, self.roads, self.random, self.numbers = (
            live,
            roads,
            random.Random(seed),
            itertools.count(1),
        )
        self.map, self.fields, self.odd = {}, ["x", "m", "n"], self.random.choice(UNTOUCHED)
        for _ in range(6):
            self.colleague_adds()
        self.tablet = Tablet(client.Client(live.url), path, roads).check_out()
        self.given, self.file = deepcopy(self.map), deepcopy(self.map)

    def colleague_adds(self):
        name = f"f{next(self.numbers)}"
        self.live.add(self.roads, point(0, 1, name=name, m=0, n=0, odd=self.odd))
        self.map[name] = {"x": 0, "m": 0, "n": 0, "odd": self.odd}

    def colleague_acts(self):
        act = self.random.choice(["add", "delete", "odd", *self.fields])
        if act == "add" or len(self.map) < 3:
            return self.colleague_adds()
        name = self.random.choice(sorted(self.map))
        id = by_name(self.live, self.roads)[name]["id"]
        if act == "delete":
            del self.map[name]
            return self.live.commit(delete(self.roads, id))
        value = self.map[name][act] = self.random.choice(UNTOUCHED) if act == "odd" else next(self.numbers)
        return self.live.commit(
            move(self.roads, id, value / 8, 1) if act == "x" else update(self.roads, id, **{act: value})
        )

    def crew_acts(self):
        act, value = self.random.choice(["add", "copy", "delete", "field", *self.fields]), next(self.numbers)
        name = self.random.choice(sorted(self.file)) if len(self.file) > 2 else None
        if act == "add" or not name:
            self.tablet.change(None, "POINT(0 1)", name=f"f{value}")
            self.file[f"f{value}"] = {"x": 0}
        elif act == "copy":
            self.tablet.change(name, name=f"f{value}", copy=True)
            self.file[f"f{value}"] = dict(self.file[name])
        elif act == "delete":
            self.tablet.remove(name)
            del self.file[name]
        elif act == "x":
            self.tablet.change(name, f"POINT({value / 8} 1)")
            self.file[name]["x"] = value
        else:
            if act == "field":
                with self.tablet.layer() as layer:
                    layer.CreateField(ogr.FieldDefn(act := f"c{value}", ogr.OFTInteger))
            self.tablet.change(name, **{act: value})
            self.file[name][act] = value

    def merged(self, keep):
        """What the map must become, and the features that must clash."""
        result, clashes = deepcopy(self.map), set()
        for name in self.given | self.file:
            base, mine, theirs = (side.get(name) for side in (self.given, self.file, self.map))
            if mine == base:
                continue
            is_clash, mine = merge(base, mine, theirs)
            if is_clash:
                clashes.add(name)
            result[name] = theirs if is_clash and keep == "theirs" else mine
        return {name: feature for name, feature in result.items() if feature}, clashes

    def sync(self):
        keep, asked = self.random.choice(["mine", "theirs"]), set()

        def answer(clash):
            asked.add(clash.base.properties["name"])
            return keep

        self.map, clashes = self.merged(keep)
        for _ in range(self.random.randrange(3)):
            is_killed(self.tablet, self.random.randrange(9), answer)
        if self.random.random() < 0.3 and self.tablet.sql(
            "SELECT 1 FROM pragma_table_info('LAYER') WHERE name = 'odd'"
        ):
            self.tablet.sql("ALTER TABLE LAYER DROP odd")
        self.tablet.sync(answer)
        assert asked == clashes
        self.given, self.file = deepcopy(self.map), deepcopy(self.map)
        assert sorted(name for (name,) in self.tablet.sql("SELECT name FROM LAYER")) == sorted(self.file)

    def check_map(self):
        found = {}
        for one in by_name(self.live, self.roads).values():
            name = one["properties"].pop("name")
            found[name] = one["properties"] | {"x": int(8 * one["geometry"]["coordinates"][0])}
        assert found == self.map and json.dumps(found, sort_keys=True) == json.dumps(self.map, sort_keys=True)


@pytest.mark.parametrize("seed", range(6))
def test_the_map_gets_just_what_was_edited(live, roads, tmp_path, seed):
    world = World(live, roads, tmp_path / "d.gpkg", seed)
    for _ in range(12):
        for _ in range(world.random.randrange(6)):
            world.colleague_acts()
        is_unsaved = world.random.random() < 0.3  # During a first sync.
        with world.tablet.being_edited() if is_unsaved else nullcontext():
            assert not is_unsaved or world.tablet.sync().sent == 0
            for _ in range(world.random.randrange(6)):
                world.crew_acts()
        world.sync()
        world.check_map()
