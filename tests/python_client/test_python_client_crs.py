"""The Python client is east first in every system, as pyproj with always_xy and GeoPandas are."""

import math
import sys

import geopandas
import pytest
import requests
from cluster import ROOT
from pyproj import Transformer
from service import Service
from shapely.geometry import Point, box

sys.path.insert(0, str(ROOT / "clients/python"))

import varde

STOCKHOLM = (18.07, 59.33)
DATUM_ERROR = 1e-5  # In degrees. PROJ may choose another shift of datum on the way back.
# The client's system, the collection's, a place, and a short distance in the client's units.
CASES = [
    ("EPSG:3006", "EPSG:3006", STOCKHOLM, 100),
    ("http://www.opengis.net/def/crs/EPSG/0/3006", "EPSG:3006", STOCKHOLM, 100),
    ("urn:ogc:def:crs:EPSG::3035", "EPSG:3035", STOCKHOLM, 100),
    ("EPSG:4326", None, STOCKHOLM, 0.001),
    ("EPSG:4326", "EPSG:3006", STOCKHOLM, 0.001),
    ("OGC:CRS84", "EPSG:3006", STOCKHOLM, 0.001),
    ("EPSG:4258", "EPSG:4258", STOCKHOLM, 0.001),
    ("EPSG:3857", "EPSG:3006", STOCKHOLM, 100),
    ("EPSG:25833", "EPSG:25833", STOCKHOLM, 100),
    ("EPSG:2180", "EPSG:2180", (21.01, 52.23), 100),
    ("EPSG:31467", "EPSG:31467", (9.18, 48.78), 100),
    ("EPSG:2193", "EPSG:2193", (174.78, -41.29), 100),
    ("EPSG:5513", "EPSG:5513", (14.42, 50.09), 100),  # South, then west.
    ("EPSG:2053", "EPSG:2053", (28.2, -25.75), 100),  # West, then south.
    ("EPSG:32661", "EPSG:32661", (15.6, 85.2), 100),  # Polar, north first.
]


class Town:
    """A collection with one point, `here`, and a client in some system."""

    def __init__(self, url, crs, storage, place, step):
        self.live = Service(url)
        self.name = self.live.collection(**({"storageCrs": storage} if storage else {}))
        self.db = varde.Client(url, crs=crs)
        self.place, self.step = place, step
        self.here = Point(Transformer.from_crs("OGC:CRS84", crs, always_xy=True).transform(*place))
        self.around = self.here.buffer(step).bounds
        self.id = self.add(self.here)

    def add(self, shape):
        return self.db.transact(lambda tx: tx.insert(self.name, shape, {"n": 0})).ids[0]

    def east(self, steps):
        return Point(self.here.x + steps * self.step, self.here.y)

    def same(self, feature, shape):
        return feature.shape.distance(shape) < self.step / 1000


@pytest.fixture(params=CASES, ids=lambda case: f"{case[0]}-in-{case[1]}")
def town(cluster, request):
    town = Town(cluster.url, *request.param)
    with town.db:
        yield town


def test_a_written_point_is_at_its_place_and_comes_back(town):
    stored = town.live.item(town.name, town.id)["geometry"]["coordinates"]
    assert stored == pytest.approx(town.place, abs=DATUM_ERROR)
    assert town.same(town.db.get(town.name, town.id), town.here)
    found = town.db.search(town.name)
    frame = found.to_geopandas().to_crs("OGC:CRS84")
    assert frame.geometry.iloc[0].coords[0] == pytest.approx(town.place, abs=DATUM_ERROR)

    town.db.transact(lambda tx: tx.update(town.name, town.id, geometry=town.east(0.5)))
    town.db.transact(lambda tx: tx.replace(town.name, town.id, town.east(0.25), {}))
    first, second = town.db.changes(town.name, found.snapshot, town.around)
    assert town.same(first.feature, town.east(0.5)) and town.same(second.feature, town.east(0.25))


def test_boxes_and_filters_find_it(town):
    town.add(town.east(3))
    area = box(*town.around)
    for query in (
        {"bbox": town.around},
        {"bbox": geopandas.GeoSeries([area]).total_bounds},
        {"intersects": area},
        {"filter": f"S_INTERSECTS(geometry, {area.wkt})"},
        {"filter": f"S_INTERSECTS(geometry, BBOX{town.around})"},
    ):
        assert [found.id for found in town.db.search(town.name, **query)] == [town.id], query


def test_clashes_come_in_the_clients_system(town):
    edit = town.db.open_workspace("move")
    edit.transact(lambda tx: tx.update(town.name, town.id, geometry=town.east(1)))
    town.db.transact(lambda tx: tx.update(town.name, town.id, geometry=town.east(2)))
    review = edit.conflicts()
    with pytest.raises(varde.Conflict) as at_commit:
        edit.commit()
    with pytest.raises(varde.Conflict) as at_rebase:
        edit.rebase(varde.Review(review.up_to, []), lambda clash: "mine")
    for [clash] in (review.clashes, at_commit.value.clashes, at_rebase.value.clashes):
        for steps, version in enumerate((clash.base, clash.mine, clash.theirs)):
            assert town.same(version, town.east(steps))
    edit.discard()


def test_the_boxes_of_pins_and_workspaces_are_in_the_clients_system(town):
    far = town.add(town.east(5))
    bounds = geopandas.GeoSeries([box(*town.around)]).total_bounds
    with town.db.snapshot(bounds) as pinned:
        assert len(town.db.search(town.name, town.around, snapshot=pinned)) == 1

    edit = town.db.open_workspace("near", bounds, track={"area": bounds})
    area = box(*town.live.get(f"/workspaces/{edit.id}")["bbox"])
    assert area.contains(Point(town.place)) and area.area < 0.001
    assert len(edit.search(town.name)) == 2
    for changed in (town.id, far):
        town.db.transact(lambda tx, id=changed: tx.update(town.name, id, {"n": 1}))
    assert [clash.id for clash in edit.conflicts().clashes] == [town.id]
    edit.discard()


def test_a_reply_names_its_axis_order_and_its_next_page_keeps_it(cluster):
    town = Town(cluster.url, *CASES[0])
    ids = [town.id, town.add(town.here)]
    items = f"{cluster.url}/collections/{town.name}/items/{town.id}"
    for name, order in {"EPSG:3006": -1, "EPSG:3006:xy": 1}.items():
        reply = requests.get(items, {"crs": name})
        assert reply.json()["geometry"]["coordinates"][::order] == [town.here.x, town.here.y]
        assert requests.get(items, {"crs": reply.headers["Content-Crs"]}).json() == reply.json()

    edit = town.db.open_workspace("both")
    for side in (edit, town.db):
        side.transact(lambda tx, side=side: [tx.update(town.name, id, {"n": side is edit}) for id in ids])
    pages = town.live.pages(f"/workspaces/{edit.id}/conflicts", limit=1, crs="EPSG:3006:xy")
    bases = [clash["base"]["geometry"]["coordinates"] for page in pages for clash in page["conflicts"]]
    assert bases == [[town.here.x, town.here.y]] * 2
    town.live.post(f"/workspaces/{edit.id}/commit?crs=EPSG:1", status=400)


def test_a_vertex_without_a_height_has_nan_in_a_shape(live):
    db = varde.Client(live.url, crs="EPSG:25833")
    roads = live.collection(storageCrs="EPSG:25833")
    path = [[262000.123456789, 6650000.123456789], [262100.123456789, 6650100, 5]]
    db.transact(lambda tx: tx.insert(roads, {"type": "LineString", "coordinates": path}))
    found = db.search(roads)
    for shape in (found.to_geopandas().geometry.iloc[0], found[0].shape):
        first, second = shape.coords
        assert [list(first[:2]), list(second)] == path and math.isnan(first[2])
