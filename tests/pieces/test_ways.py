"""A road or a strip of land along one axis, and each way in which somebody can edit it."""

import json

import pytest
from bulk.test_bulk import load
from bulk.test_bulk_formats import export
from osgeo import ogr
from service import Service, delete, feature, insert, update
from tablet import Tablet, client

WEST, SOUTH, STEP = 9.5, 47.125, 1 / 1024


class Track:
    """A stretch is (start, end). It begins as (0, 8), with the speed 50."""

    def __init__(self, cluster, kind="LineString", ids="server", live=None, **options):
        self.cluster, self.live, self.kind = cluster, live or Service(cluster.url), kind
        self.name, self.has_names, self.made = self.live.collection(ids=ids, **options), ids == "client", 0
        self.live.commit(self.new((0, 8), speed=50, name="Main"))

    def shape(self, stretch):
        west, east = (WEST + STEP * at for at in stretch)
        if self.kind == "LineString":
            return {"type": self.kind, "coordinates": [[west, SOUTH], [east, SOUTH]]}
        ring = [[west, SOUTH], [east, SOUTH], [east, SOUTH + STEP], [west, SOUTH + STEP], [west, SOUTH]]
        return {"type": self.kind, "coordinates": [ring]}

    def stretch_of(self, geometry):
        path = geometry["coordinates"] if self.kind == "LineString" else geometry["coordinates"][0]
        return tuple(round((x - WEST) / STEP) for x, _ in path[:2])

    def new_name(self):
        self.made += 1
        return self.made if self.has_names else None

    def new(self, stretch, **values):
        name = self.new_name()
        return insert(self.name, feature(self.shape(stretch), **values) | ({"id": name} if name else {}))

    def at(self, start, place=None):
        features = (place or self.live).features(self.name, track="false", etags="true")
        [found] = [one for one in features if self.stretch_of(one["geometry"])[0] == start]
        return found

    def state(self, field="speed", place=None):
        features = (place or self.live).features(self.name, track="false")
        return sorted((*self.stretch_of(one["geometry"]), one["properties"].get(field)) for one in features)


class Direct:
    """Each edit is a transaction. `land` gives what was contested, or nothing if it has landed."""

    def __init__(self, track, folder=None):
        self.track, self.place = track, track.live

    def write(self, *writes):
        return self.place.commit(*writes)

    def reshaping(self, one, stretch, **values):
        patch = {"geometry": self.track.shape(stretch), "properties": values}
        return update(self.track.name, one["id"]) | {"patch": patch}

    def fix(self, start=0, **values):
        return self.write(update(self.track.name, self.track.at(start, self.place)["id"], **values))

    def split(self, cut, start=0, first=None, second=None):
        one = self.track.at(start, self.place)
        end = self.track.stretch_of(one["geometry"])[1]
        piece = self.track.new((cut, end), **one["properties"] | (second or {}))
        return self.write(self.reshaping(one, (start, cut), **first or {}), piece)

    def join(self, start, other):
        one, two = self.track.at(start, self.place), self.track.at(other, self.place)
        ends = [end for each in (one, two) for end in self.track.stretch_of(each["geometry"])]
        return self.write(self.reshaping(one, (min(ends), max(ends))), delete(self.track.name, two["id"]))

    def remove(self, start):
        return self.write(delete(self.track.name, self.track.at(start, self.place)["id"]))


class InWorkspace(Direct):
    def __init__(self, track, folder=None):
        self.track, self.place = track, track.live.workspace(track={"fields": []})

    def land(self, keep="merge"):
        reply = self.place.call("POST", "/commit", None)
        if reply.status_code == 200:
            return []
        [clash] = reply.json()["conflicts"]
        body = {"upTo": reply.json()["upTo"], "others": keep}
        if keep == "merge" and clash["contested"]:
            self.place.post("/rebase", body, 409)
            return clash["contested"]
        self.place.post("/rebase", body)
        self.place.post("/commit")
        return []


class RequestByRequest(InWorkspace):
    """As QGIS saves."""

    def write(self, *writes):
        for write in writes:
            self.place.commit(write)


class InFile:
    """Edits a GeoPackage."""

    def __init__(self, track, folder):
        self.track, self.path = track, folder / "edit.gpkg"

    def edit(self, start, *rows):
        """The first of `rows` replaces the row. Each is (stretch, values)."""
        source = ogr.Open(str(self.path), 1)
        layer = source.GetLayer(0)
        geometries = {row.GetFID(): json.loads(row.GetGeometryRef().ExportToJson()) for row in layer}
        [fid] = [fid for fid, one in geometries.items() if self.track.stretch_of(one)[0] == start]
        old = self.track.stretch_of(geometries[fid])
        for place, (row, (stretch, values)) in enumerate(
            zip([layer.GetFeature(fid) for _ in rows], rows, strict=True)
        ):
            stretch = [old[end] if at is None else at for end, at in enumerate(stretch)]
            row.SetGeometry(ogr.CreateGeometryFromJson(json.dumps(self.track.shape(stretch))))
            for key, value in values.items():
                row[key] = value
            if place > 0:
                self.make_new(row)
            assert (layer.CreateFeature if place > 0 else layer.SetFeature)(row) == 0
        if not rows:
            layer.DeleteFeature(fid)
        source.Destroy()
        return old

    def make_new(self, row):
        row.SetFID(-1)

    def fix(self, start=0, **values):
        self.edit(start, ((None, None), values))

    def split(self, cut, start=0, first=None, second=None):
        self.edit(start, ((None, cut), first or {}), ((cut, None), second or {}))

    def join(self, start, other):
        west, east = self.edit(other)
        self.edit(start, ((None, east) if start < other else (west, None), {}))

    def remove(self, start):
        self.edit(start)


class InCheckout(InFile):
    def __init__(self, track, folder):
        super().__init__(track, folder)
        self.tablet = Tablet(client.Client(track.live.url), self.path, track.name).check_out()

    def land(self, keep="merge"):
        try:
            self.tablet.sync(keep)
        except client.Conflict as refusal:
            [clash] = refusal.clashes
            return list(clash.contested)
        self.tablet.assert_equals(self.track.live)
        return []


class InExport(InFile):
    options = ()

    def __init__(self, track, folder):
        super().__init__(track, folder)
        export(track.cluster, track.name, self.path)

    def make_new(self, row):
        super().make_new(row)
        row["varde_etag"], row["varde_id"] = None, self.track.new_name()

    def land(self, keep="merge"):
        options = [*self.options, *["--overwrite"] * (keep == "mine")]
        done = load(self.track.cluster, self.track.name, self.path, "--upsert", *options, check=False)
        assert done.returncode == 0 or "a clash" in done.stderr, done.stderr
        return [one for one in ("/geometry", "/properties/speed", "/properties/name") if one in done.stderr]


class InAtomicImport(InExport):
    options = ("--atomic",)


@pytest.mark.parametrize("way", [InWorkspace, RequestByRequest, InCheckout, InExport, InAtomicImport])
def test_a_split_that_races_nobody_lands_first_time(cluster, tmp_path, way):
    track = Track(cluster)
    me = way(track, tmp_path)
    me.split(3, second={"speed": 30})
    assert me.place.post("/commit") if isinstance(me, InWorkspace) else not me.land()
    assert track.state() == [(0, 3, 50), (3, 8, 30)]
