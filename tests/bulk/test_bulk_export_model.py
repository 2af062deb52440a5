"""Seeded rounds of edits to an export through GDAL, among a colleague's, checked against a model."""

import json
import random
from copy import deepcopy
from itertools import count

import pytest
from osgeo import ogr
from service import point, update

from bulk.test_bulk import exported, load
from bulk.test_bulk_formats import export

IDS = range(1, 7)
UNTOUCHED = {"a rather long name": True, "tags": {"roof": ["red"]}, "share": 1 / 7, "code": "0301"}


class Model:
    """Each value is written once, so one that lands twice, on another feature or over a colleague's shows."""

    def __init__(self, live, seed):
        self.live, self.random, self.values = live, random.Random(seed), (f"v{n}" for n in count())
        self.name, self.columns, self.new_ids = live.collection(ids="client"), list("abcd"), count(100)
        self.map = {id: {key: next(self.values) for key in self.columns} | UNTOUCHED for id in IDS}
        live.add(self.name, *(point(id / 7, 1 / 3, **self.map[id]) | {"id": id} for id in IDS))
        self.seen = deepcopy(self.map)  # What the file's edits were made to.
        self.edits, self.added = {}, {}

    def edit(self, layer):
        id, key, value = self.random.choice(IDS), self.random.choice(self.columns), next(self.values)
        [row] = [one for one in layer if one["varde_id"] == id]
        row[key] = self.edits.setdefault(id, {})[key] = value
        assert layer.SetFeature(row) == 0

    def add(self, layer):
        row, id, key = ogr.Feature(layer.GetLayerDefn()), next(self.new_ids), self.columns[0]
        self.added[id] = {key: next(self.values)}
        row["varde_id"], row[key] = id, self.added[id][key]
        if row.GetFieldIndex("WKT") >= 0:
            row["WKT"] = "POINT (5 5)"
        if layer.GetGeomType() != ogr.wkbNone:
            row.SetGeometry(ogr.CreateGeometryFromWkt("POINT (5 5)"))
        assert layer.CreateFeature(row) == 0

    def add_column(self, layer):
        assert layer.CreateField(ogr.FieldDefn(next(self.values), ogr.OFTString)) == 0

    def drop_column(self, layer):
        if len(self.columns) > 2:
            key = self.columns.pop()
            assert layer.DeleteField(layer.GetLayerDefn().GetFieldIndex(key)) == 0
            for edits in self.edits.values():
                edits.pop(key, None)

    def move_column(self, layer):
        first, second = (layer.GetLayerDefn().GetFieldIndex(key) for key in self.columns[:2])
        assert layer.ReorderField(first, second) == 0

    def colleague(self, _layer):
        id, key = self.random.choice(IDS), self.random.choice("abcd")
        self.map[id][key] = next(self.values)
        self.live.commit(update(self.name, id, **{key: self.map[id][key]}))

    def land(self, overwrite):
        """Whether all did."""
        self.map |= self.added
        for id, edits in list(self.edits.items()):
            if overwrite or all(self.map[id][key] == self.seen[id][key] for key in edits):
                self.map[id] |= edits
                self.seen[id] |= self.edits.pop(id)
        return not self.edits


@pytest.mark.parametrize(("seed", "ending"), list(enumerate(["gpkg", "shp", "csv", "sqlite", "xlsx", "ods"])))
def test_rounds_of_edits_store_just_what_the_model_does(cluster, live, tmp_path, seed, ending):
    model = Model(live, seed)
    export(cluster, model.name, path := tmp_path / f"houses.{ending}")
    steps = [model.edit, model.colleague] * 4 + [
        model.add,
        model.add_column,
        model.drop_column,
        model.move_column,
    ]
    for number in range(6):
        for step in model.random.choices(steps, k=8):
            source = ogr.Open(str(path), 1)
            step(source.GetLayer(0))
            del source
        overwrite = number % 3 == 2
        done = load(cluster, model.name, path, "--upsert", *["--overwrite"] * overwrite, check=False)
        assert (done.returncode == 0) == model.land(overwrite), done.stderr
        found = {one["id"]: one for one in exported(cluster, model.name)}
        assert found.keys() == model.map.keys()
        for id, one in found.items():
            values = {
                key: value for key, value in one["properties"].items() if id in IDS or value is not None
            }
            assert json.dumps(values, sort_keys=True) == json.dumps(model.map[id], sort_keys=True)
            assert one["geometry"]["coordinates"] == ([id / 7, 1 / 3] if id in IDS else [5, 5])
