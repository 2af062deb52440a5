"""Areas in another CRS than the stored one, against brute force with pyproj and Shapely.

Set VARDE_EVERY_CRS=1 and pass -n 2 or more to try the whole EPSG register, which one cluster cannot hold.
"""

import itertools
import math
import os
import random

import numpy
import pyproj
import pytest
import shapely.geometry
from cluster import wait_until
from pyproj.enums import PJType
from service import Service, delete, feature, insert, line, point

EDGE = math.pi * 6378137  # Of Web Mercator.
WORLD_TILE = {"bbox": "-20037508.34,-20037508.34,20037508.34,20037508.34", "bbox-crs": "EPSG:3857"}
# Poles, the antimeridian, tears, datums with many shifts, grads, feet, and axes that point south or west.
AWKWARD = [4326, 3857, 5514, 2065, 3832, 2193, 3460, 3413, 3031, 3035, 25833, 3006, 23032, 2056, 27700, 31467]
AWKWARD += [4230, 4258, 4167, 4807, 27572, 2263, 2053, 6933, 8857, 4087, 5070, 3338, 28992, 27200, 3994, 5880]


def systems():
    kinds = [PJType.PROJECTED_CRS, PJType.GEOGRAPHIC_2D_CRS]
    codes = sorted(int(crs.code) for crs in pyproj.database.query_crs_info("EPSG", kinds))
    return AWKWARD + (codes if os.environ.get("VARDE_EVERY_CRS") else codes[::20])


def mercator(lon, lat):
    return lon / 180 * EDGE, numpy.arcsinh(numpy.tan(numpy.radians(lat))) * EDGE / math.pi


def joined(numbers):
    return ",".join(map(repr, map(float, numbers)))


def within(box, points):
    west, south, east, north = box
    return [i for i, (x, y) in enumerate(points) if (x - west) % 360 <= east - west and south <= y <= north]


@pytest.fixture(scope="module")
def live(make_module_cluster):
    return Service(make_module_cluster(nodes=1, shard_features=2000).url)


class Map:
    """A collection, and where pyproj shows its stored coordinates."""

    def __init__(self, live, epsg):
        self.live, self.epsg, self.random = live, epsg, random.Random(epsg)
        self.forward = pyproj.Transformer.from_crs(4326, epsg, always_xy=True).transform
        self.show = pyproj.Transformer.from_crs(epsg, 4326, always_xy=True).transform
        self.name = live.collection(storageCrs=f"EPSG:{epsg}", ids="client")
        self.stored = {"Content-Crs": f"EPSG:{epsg}:xy"}

    def at_home(self):
        west, south, east, north = pyproj.CRS(self.epsg).area_of_use.bounds
        lon = self.random.uniform(west, east if east > west else east + 360)
        return math.remainder(lon, 360), self.random.uniform(max(south, -80), min(north, 80))

    def anywhere(self):
        return self.random.uniform(-180, 180), self.random.uniform(-80, 80)

    def store(self, geometries, first=0, status=200):
        writes = [insert(self.name, {**feature(g), "id": i}) for i, g in enumerate(geometries, first)]
        body = {"writes": writes}
        return self.live.call("POST", "/transactions", status, json=body, headers=self.stored).ok

    def box_near(self, lon, lat):
        """From a metre to the world. One edge often passes very near the point."""
        size = 10 ** self.random.uniform(-5, 2.6)
        shift = self.random.choice([1e-7, -1e-7, size * self.random.uniform(-0.2, 1.2)])
        west, south = lon - shift, lat - size * self.random.random()
        return west, max(south, -85), west + size, min(south + size, 85)

    def ways_to_ask(self, west, south, east, north):
        corners = [*mercator(west, south), *mercator(east, north)]
        yield {"bbox": joined([west, south, east, north])}
        yield {"bbox": joined([south, west, north, east]), "bbox-crs": "EPSG:4326"}
        yield {"bbox": joined(corners), "bbox-crs": "EPSG:3857"}
        yield {"filter": f"S_INTERSECTS(geometry,BBOX({joined([west, south, east, north])}))"}
        if west >= -180 and east <= 180:
            outline = shapely.geometry.box(west, south, east, north).wkt.replace(" (", "\n(")
            yield {"filter": f"S_INTERSECTS(geometry,{outline})"}
            tile = shapely.geometry.box(*corners).wkt
            yield {"filter": f"S_INTERSECTS(geometry,{tile})", "filter-crs": "EPSG:3857"}
        elif east - west < 360:
            yield {"bbox": joined([math.remainder(west, 360), south, math.remainder(east, 360), north])}


@pytest.mark.parametrize("epsg", systems())
def test_boxes_from_a_metre_to_the_world_find_exactly_their_points(live, epsg):
    try:
        chart = Map(live, epsg)
    except pyproj.exceptions.ProjError:
        pytest.skip("PROJ cannot convert this system")
    stored = [chart.forward(*chart.at_home()) for _ in range(30)]
    if not numpy.isfinite(stored).all() or not numpy.isfinite([chart.show(*at) for at in stored]).all():
        pytest.skip("PROJ cannot convert this system")
    chart.store(point(*at)["geometry"] for at in stored)
    # Far from home a point may be refused. One that is stored must be found.
    for at in (chart.forward(*chart.anywhere()) for _ in range(12)):
        if numpy.isfinite(at).all() and chart.store([point(*at)["geometry"]], len(stored), status=None):
            stored.append(at)
    shown = [chart.show(*at) for at in stored]

    assert live.ids(chart.name, bbox="-180,-90,180,90") == list(range(len(shown)))
    assert live.ids(chart.name, **WORLD_TILE) == [i for i, at in enumerate(shown) if abs(at[1]) < 85.0511]
    for centre in [*shown[22:], chart.anywhere(), chart.anywhere()]:
        box = chart.box_near(centre[0], max(min(centre[1], 84), -84))
        if within(box, shown) != within(numpy.add(box, [-1e-8, -1e-8, 1e-8, 1e-8]), shown):
            continue  # A point is so near an edge that it may touch it.
        for query in chart.random.sample(list(chart.ways_to_ask(*box)), 2):
            assert live.ids(chart.name, **query) == within(box, shown), query


def densified(vertices, steps=400):
    pairs = itertools.pairwise(numpy.array(vertices))
    return numpy.concatenate([numpy.linspace(a, b, steps) for a, b in pairs])


@pytest.mark.parametrize("epsg", [4326, 3857, 5514, 2193, 3832, 3035, 25833, 23032, 2056, 4230, 4807, 5070])
def test_long_edges_stay_straight_in_their_own_crs(live, epsg):
    chart = Map(live, epsg)
    middle = chart.at_home() if epsg != 4326 else (10, 60)

    def corners():
        size = 10 ** chart.random.uniform(-1, 1)
        return [[at + chart.random.uniform(-size, size) for at in middle] for _ in range(3)]

    def traced(vertices, inverse):
        lon, lat = inverse(*densified(vertices).T)
        return numpy.column_stack([(lon - middle[0] + 180) % 360 - 180, lat])

    def unmercator(x, y):
        return x / EDGE * 180, numpy.degrees(numpy.arctan(numpy.sinh(y / EDGE * math.pi)))

    def shapes(vertices, inverse):
        ring = [*vertices, vertices[0]]
        yield shapely.geometry.LineString(vertices), shapely.geometry.LineString(traced(vertices, inverse))
        yield shapely.geometry.Polygon(ring), shapely.geometry.Polygon(traced(ring, inverse))

    features = [
        pair for _ in range(12) for pair in shapes([chart.forward(*c) for c in corners()], chart.show)
    ]
    chart.store(shapely.geometry.mapping(given) for given, _ in features)
    areas = []
    for _ in range(12):
        vertices = corners()
        areas += [("EPSG:3857", *pair) for pair in shapes([mercator(*c) for c in vertices], unmercator)]
        if all(abs(lon) <= 180 for lon, _ in vertices):
            areas += [("CRS84", *pair) for pair in shapes(vertices, lambda x, y: (x, y))]
        # A small one beside a feature's edge, where a chord and the curve differ most.
        lon, lat = chart.random.choice(chart.random.choice(features[::2])[1].coords)
        lat += chart.random.choice([-2e-4, 0, 2e-4])
        small = shapely.geometry.Point(math.remainder(lon + middle[0], 360), lat).buffer(5e-5, 2)
        areas.append(("CRS84", small, shapely.geometry.Point(lon, lat).buffer(5e-5, 2)))

    for crs, given, area in areas:
        touched = [i for i, (_, shown) in enumerate(features) if shown.intersects(area)]
        found = live.ids(chart.name, filter=f"S_INTERSECTS(geometry,{given.wkt})", **{"filter-crs": crs})
        others = live.ids(chart.name, filter=f"S_DISJOINT(geometry,{given.wkt})", **{"filter-crs": crs})
        assert found == touched and sorted(found + others) == list(range(len(features))), given.wkt


@pytest.mark.parametrize("epsg", [25833, 5514, 3413, 3832, 4230])
def test_a_crowded_map_gives_the_same_answers(live, epsg):
    chart = Map(live, epsg)
    homes = [chart.at_home() for _ in range(20)]
    near = [[at + chart.random.uniform(-0.3, 0.3) for at in chart.random.choice(homes)] for _ in range(3000)]
    stored = [chart.forward(math.remainder(lon, 360), lat) for lon, lat in near]
    chart.store(point(*at)["geometry"] for at in stored)
    shown = [chart.show(*at) for at in stored]
    for lon, lat in homes:
        for box in (chart.box_near(lon, lat), (lon, -90, lon + 200, lat), (lon - 200, lat, lon, 90)):
            assert live.ids(chart.name, bbox=joined(box)) == within(box, shown), box


def test_a_cap_over_the_pole_holds_what_is_under_it(live):
    chart = Map(live, 3413)
    chart.store([shapely.geometry.mapping(shapely.geometry.box(-1e5, -1e5, 1e5, 1e5))])
    chart.store([line((-1e5, 0), (1e5, 0))["geometry"], point(0, 0)["geometry"]], 1)
    assert live.ids(chart.name, bbox="-180,89.9,180,90") == [0, 1, 2]
    assert live.ids(chart.name, bbox="10,89.5,10.001,89.501") == [0]
    assert live.ids(chart.name, bbox="170,89.5,-170,89.6") == [0]
    assert live.ids(chart.name, bbox="-180,80,180,88") == []


@pytest.mark.parametrize("epsg", [4326, 3857, 25833, 23032, 2056, 4230])
def test_a_point_touches_an_area_that_ends_where_it_was_written(live, epsg):
    roads = live.collection(storageCrs=f"EPSG:{epsg}")
    ids = live.add(roads, point(8.5, 47.25))
    for box in ("8.5,47.25,9,48", "8,47,8.5,47.25", "8.5,47.25,8.5,47.25"):
        assert live.ids(roads, bbox=box) == ids
    for shape in ("POINT(8.5 47.25)", "LINESTRING(8 47, 9 47.5)"):
        assert live.ids(roads, filter=f"S_INTERSECTS(geometry,{shape})") == ids
    assert live.ids(roads, bbox="8.50000001,47,9,48") == []


@pytest.mark.parametrize("epsg", [4326, 3857, 2193])
def test_impossible_positions_are_refused(live, epsg):
    roads = live.collection(storageCrs=f"EPSG:{epsg}")
    for shape in ("POINT(90 180)", "POINT(181 0)", "LINESTRING(0 0, 0 -91)", "BBOX(1e6,1e6,2e6,2e6)"):
        assert "CRS" in live.search(roads, 400, filter=f"S_INTERSECTS(geometry,{shape})")["detail"]
    assert "CRS" in live.search(roads, 400, bbox="500000,10,600000,20")["detail"]


@pytest.mark.parametrize("epsg", [6933, 3975, 5880, 5530])
@pytest.mark.parametrize("pole", [-90, 90])
def test_a_vertex_at_a_pole_reads_back(live, epsg, pole):
    land = live.collection(storageCrs=f"EPSG:{epsg}")
    ids = live.add(land, line((-54, pole * 0.8), (-180, pole), (180, pole)))
    [found] = live.features(land)
    latitudes = [y for _, y in found["geometry"]["coordinates"]]
    assert latitudes == pytest.approx([pole * 0.8, pole, pole], abs=2e-5)
    assert live.ids(land, bbox="-180,-90,180,90") == live.ids(land, near="10,60") == ids
    stored = live.item(land, ids[0], crs=f"EPSG:{epsg}")
    live.call("PUT", f"/collections/{land}/items/{ids[0]}", 204, json=found)
    assert live.item(land, ids[0], crs=f"EPSG:{epsg}")["geometry"] == stored["geometry"]


def test_a_point_beyond_the_edge_of_its_projection_is_refused(live):
    chart = Map(live, 3857)
    chart.store([point(2.1e7, 0)["geometry"]], status=422)
    chart.store([point(20037508.35, 0)["geometry"], point(0, -242528680.9)["geometry"]])
    assert live.ids(chart.name, bbox="-180,-1,-179,1") == [0]
    assert live.ids(chart.name, bbox="-1,-90,1,-89") == [1]


@pytest.mark.parametrize(
    ("epsg", "query", "inside", "outside"),
    [
        (25833, WORLD_TILE, (15, 65), (15, 86)),
        (5514, {"bbox": "-25,34,45,72"}, (15, 50), (15, 33.9)),
        (3832, {"bbox": "170,-20,190,0"}, (-175, -10), (-169, -10)),
        (4326, {"bbox": "190,-20,200,0"}, (-165, -10), (-175, -10)),
        (
            25833,
            {"filter": "S_INTERSECTS(geometry,POLYGON((0 60,30 60,30 70,0 60)))"},
            (15, 60.1),
            (15, 65.1),
        ),
    ],
)
def test_receipts_workspaces_and_the_feed_see_what_enters_an_area_and_nothing_else(
    live, roads, epsg, query, inside, outside
):
    wells = live.collection(storageCrs=f"EPSG:{epsg}")
    page = live.search(wells, **query)
    everywhere = {"area": [-180, -90, 180, 90]}
    workspaces = [live.workspace(), live.workspace(track=everywhere)]
    for workspace in workspaces:
        workspace.search(wells, **query)

    live.add(wells, point(*outside))
    live.commit(insert(roads, point(0, 0)), reads=[page["receipt"]])
    assert [workspace.get("/conflicts")["conflicts"] for workspace in workspaces] == [[], []]

    # The colleague reads where I write, so that my commit cannot be ordered before theirs.
    entered = live.commit(insert(wells, point(*inside)), reads=[live.search(roads)["receipt"]])["ids"]
    refusals = [live.commit(insert(roads, point(0, 0)), reads=[page["receipt"]], status=409)]
    refusals += [workspace.get("/conflicts") for workspace in workspaces]
    assert [[clash["id"] for clash in refusal["conflicts"]] for refusal in refusals] == [entered] * 3
    commits = live.get("/changes", collections=wells, since=page["snapshot"], **query)["commits"]
    assert [change["id"] for commit in commits for change in commit["changes"]] == entered


@pytest.mark.parametrize("epsg", AWKWARD)
@pytest.mark.parametrize("crs", ["CRS84", "EPSG:4326", "EPSG:3857"])
def test_saving_moves_no_vertex_that_was_left_alone(live, epsg, crs):
    chart = Map(live, epsg)
    vertices = [[*chart.forward(*chart.at_home()), 5] for _ in range(60)]
    surveyed = [[round(x, 7 if pyproj.CRS(epsg).is_geographic else 3) for x in at] for at in vertices[:3]]
    chart.store([line(*vertices)["geometry"], line(*surveyed)["geometry"]])
    path, sent = f"/collections/{chart.name}/items", {"Content-Crs": crs}

    def read(number, crs=f"EPSG:{epsg}:xy"):
        return live.item(chart.name, number, crs=crs)["geometry"]["coordinates"]

    shown = read(0, crs)
    live.call("PUT", f"{path}/0", 204, json=line(*shown), headers=sent)
    assert read(0) == vertices

    # A split that also turns the road round and raises it.
    first, second = ([[x, y, 9] for x, y, _ in half] for half in (shown[30::-1], shown[30:]))
    shorten = {
        "op": "update",
        "collection": chart.name,
        "id": 0,
        "patch": {"geometry": line(*first)["geometry"]},
    }
    live.commit(shorten, insert(chart.name, {**line(*second), "id": 2}), headers=sent)
    assert read(0)[::-1] + read(2)[1:] == [[x, y, 9] for x, y, _ in vertices]

    # A new road that is snapped to a neighbour's nodes shares them.
    for number in (3, 4):
        live.post(path, {**line(*read(1 if number == 3 else 3, crs)), "id": number}, 201, headers=sent)
        assert read(number) == surveyed


def test_a_box_in_degrees_keeps_the_history_of_every_crs(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    # Paris as the meridian, a datum shift, a projection's origin, and a box that a projection tears in.
    cases = [
        (4807, [2, 48, 3, 49]),
        (4230, [2, 41, 2.01, 41.01]),
        (3857, [-1, -1, 1, 1]),
        (3832, [-31, 0, -29, 1]),
    ]
    held = []
    for epsg, box in cases:
        roads = live.collection(storageCrs=f"EPSG:{epsg}")
        ids = sorted(live.add(roads, point(*box[:2]), point(*box[2:])))
        held.append(
            (roads, joined(box), ids, live.post("/snapshots", {"bbox": box}, 201), live.workspace(bbox=box))
        )
        unpinned = live.commit(*(delete(roads, each) for each in ids))["commit"]
    wait_until(
        lambda: live.call("GET", f"/collections/{roads}/items?snapshot={unpinned}", None).status_code == 410,
        60,
    )
    for roads, box, ids, pin, workspace in held:
        assert live.ids(roads, bbox=box, snapshot=pin["snapshot"]) == workspace.ids(roads, bbox=box) == ids
        [read] = workspace.get("/dependencies")["dependencies"]
        assert (joined(read["bbox"]), read["bboxCrs"].rpartition("/")[2]) == (box, "CRS84")
