"""Searches by distance on real nodes, against brute force."""

import math
import random
import time

import pyproj
import pytest
import requests
from cluster import varde, wait_until
from distances import Survey, assert_nearest
from service import Service, delete, feature, insert, line, move, next_link, point, update
from shapely.geometry import box, shape

KINDS = ("Point", "Point", "LineString", "Polygon", "MultiPoint", "GeometryCollection")
PLACES = [(10.7, 59.9), (179.999, -17.0), (-179.9, 65.0), (30.0, 89.99), (-100.0, -89.5), (0.0, 0.0)]


def random_geometry(rng, x, y, size, limits, kinds=KINDS):
    def vertex():
        return [
            min(max(x + rng.uniform(-size, size), limits[0]), limits[2]),
            min(max(y + rng.uniform(-size, size), limits[1]), limits[3]),
        ]

    kind = rng.choice(kinds)
    if kind == "GeometryCollection":
        return {
            "type": kind,
            "geometries": [random_geometry(rng, x, y, size, limits, kinds[:-1]) for _ in range(2)],
        }
    if kind == "Polygon":
        ring = [vertex() for _ in range(3)]
        return {"type": kind, "coordinates": [[*ring, ring[0]]]}
    return {"type": kind, "coordinates": vertex() if kind == "Point" else [vertex() for _ in range(3)]}


def scatter(rng, centres, count, unit, limits):
    """Crowded around the centres, at every scale from metres to hundreds of kilometres."""
    for _ in range(count):
        (x, y), reach = rng.choice(centres), unit * 10 ** rng.uniform(-4, 0.5)
        x, y = x + rng.uniform(-reach, reach), y + rng.uniform(-reach, reach)
        if limits[2] == 180:
            x = math.remainder(x, 360)
        geometry = random_geometry(rng, x, y, reach * 10 ** rng.uniform(-2, 0), limits)
        yield feature(geometry, kind=rng.randrange(20))


def nearest(service, collection, x, y, limit=10, **parameters):
    return service.search(collection, near=f"{x},{y}", limit=limit, **parameters)


def ids_of(page):
    return [found["id"] for found in page["features"]]


def clashes_of(refusal):
    return {(clash["id"], clash["change"]) for clash in refusal["conflicts"]}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    """Features above 200 bytes are stubs outside their homes."""
    return make_module_cluster(nodes=3, shard_features=60, copy_bytes=200)


@pytest.fixture
def live(cluster):
    """Without a session token, a commit whose reads were overwritten could still go into the past."""
    return Service(cluster.url, token=True)


@pytest.fixture(scope="module", params=["server", "client"])
def world(cluster, request):
    live, rng = Service(cluster.url), random.Random(1)
    name = live.collection(ids=request.param)
    features = [*scatter(rng, PLACES, 700, 1, (-180, -90, 180, 90)), feature(None, kind=1)]
    features += [line((-170, 80), (170, 85), kind=1), line((-60, -30), (60, 40), kind=1)]
    ids = live.add(name, *({**one, "id": index} for index, one in enumerate(features)))
    wait_until(lambda: len(cluster.status()["shards"]) >= 10)
    by_id = dict(zip(ids, features, strict=True))
    return name, by_id, Survey({key: one["geometry"] for key, one in by_id.items()})


@pytest.mark.parametrize(
    "origin", [*PLACES, (-180, -17), (180, 65), (0, 90), (77, -90), (-169.3, -59.9), (100, 20), (10.8, 60.2)]
)
def test_the_nearest_come_in_order_anywhere_on_earth(cluster, world, origin):
    name, by_id, survey = world
    truth = survey.distances(*origin)
    for node, limit in zip(cluster.nodes * 2, (1, 10, 150, 3, 600, 10000), strict=True):
        live = Service(node.url, token=limit < 100)
        live.get("/")
        page = nearest(live, name, *origin, limit)
        assert_nearest(page["features"], truth, limit)
        assert bool(next_link(page)) == (limit < len(truth))

    rare = {key: metres for key, metres in truth.items() if by_id[key]["properties"]["kind"] == 1}
    assert_nearest(nearest(live, name, *origin, 7, filter="kind = 1")["features"], rare, 7)
    area = box(10.6, 59.8, 10.69, 60.5)
    inside = {key: truth[key] for key in truth if any(map(area.intersects, parts_of(by_id[key]["geometry"])))}
    found = nearest(live, name, *origin, 7, bbox="10.6,59.8,10.69,60.5", properties="")["features"]
    assert_nearest(found, inside, 7)


def parts_of(geometry):
    if geometry["type"] != "GeometryCollection":
        return [shape(geometry)]
    return [part for one in geometry["geometries"] for part in parts_of(one)]


def test_pages_go_on_outwards_in_one_snapshot(live, world):
    name, _, survey = world
    pages = live.pages(f"/collections/{name}/items", near="179.999,-17", limit=37)
    found = next(pages)["features"]
    newcomers = live.add(name, {**point(-179, -17), "id": "new"})
    found += [one for page in pages for one in page["features"]]
    live.commit(delete(name, newcomers[0]))
    assert_nearest(found, survey.distances(179.999, -17), 10000)


@pytest.mark.parametrize(
    ("crs", "centres", "far"),
    [
        ("EPSG:25833", [(10.7, 59.9), (29, 70.5)], (-120, -40)),
        ("EPSG:3857", [(179.99, 70), (-179.99, 70), (5, 5)], (20, 89)),
        ("EPSG:3413", [(0, 90), (180, 75)], (10, -60)),
        ("EPSG:2263", [(-74, 40.7)], (100, 0)),
    ],
)
def test_a_projected_collection_goes_by_distance_on_the_ground(live, crs, centres, far):
    name, rng = live.collection(storageCrs=crs), random.Random(2)
    project = pyproj.Transformer.from_crs("EPSG:4326", crs, always_xy=True).transform
    limits = (-20037508, -2e7, 20037508, 2e7)
    features = list(scatter(rng, [project(*centre) for centre in centres], 300, 50_000, limits))
    ids = live.commit(*(insert(name, one) for one in features), headers={"Content-Crs": f"{crs}:xy"})["ids"]
    survey = Survey({key: one["geometry"] for key, one in zip(ids, features, strict=True)}, crs)
    for x, y in [*centres, (centres[0][0] - 3, centres[0][1] - 2), far]:
        truth = survey.distances(x, y)
        for limit in (1, 20, 1000):
            assert_nearest(nearest(live, name, x, y, limit)["features"], truth, limit)
    given = nearest(live, name, *project(*centres[0]), 20, **{"near-crs": f"{crs}:xy"})
    assert_nearest(given["features"], survey.distances(*centres[0]), 20)

    live.commit(reads=[given["receipt"]])
    [newcomer] = live.add(name, point(*centres[0]))
    assert clashes_of(live.commit(reads=[given["receipt"]], status=409)) == {(newcomer, "inserted")}


def test_a_degree_east_is_shorter_than_a_degree_north(live, roads):
    north, east, passing = live.add(
        roads, point(10, 70.01), point(10.02, 70), line((9, 69.999), (11, 69.999))
    )
    assert ids_of(nearest(live, roads, 10, 70)) == [passing, east, north]


@pytest.mark.parametrize("x", [10, 179.9995])
def test_only_a_change_to_the_answer_breaks_the_receipt(live, roads, x):
    def east(steps):
        return math.remainder(x + steps / 1000, 360)

    first, second, third = live.add(roads, *(point(east(steps), 50, v=0, w=0) for steps in (1, 2, 3)))

    def clashes_after(*writes):
        receipt = nearest(live, roads, x, 50, 2, properties="v")["receipt"]
        ids = live.commit(*writes)["ids"]
        reply = live.call("POST", "/transactions", None, json={"reads": [receipt], "writes": []})
        return ids[0], clashes_of(reply.json()) if reply.status_code == 409 else set()

    # In a corner of the circle's box, just beyond its edge, and without a place.
    harmless = [point(east(1.9), 50.0012), point(east(-2.0001), 50), feature(None)]
    assert not clashes_after(*(insert(roads, one) for one in harmless))[1]
    assert not clashes_after(update(roads, third, v=1), update(roads, first, w=1))[1]
    assert clashes_after(update(roads, second, v=1))[1] == {(second, "updated")}
    newcomer, clashes = clashes_after(insert(roads, point(east(-1.9999), 50)))
    assert clashes == {(newcomer, "inserted")}
    assert clashes_after(delete(roads, newcomer))[1] == {(newcomer, "deleted")}
    assert clashes_after(move(roads, third, x, 50))[1] == {(third, "updated")}
    passing, clashes = clashes_after(insert(roads, line((x, 49), (x, 51))))
    assert clashes == {(passing, "inserted")}


def test_a_short_answer_is_broken_from_anywhere(live, roads):
    live.add(roads, point(10, 50))
    short, full = (nearest(live, roads, 10, 50.1, limit) for limit in (2, 1))
    assert not next_link(full)
    [antipode] = live.add(roads, point(-170, -50.1))
    live.commit(reads=[full["receipt"]])
    assert clashes_of(live.commit(reads=[short["receipt"]], status=409)) == {(antipode, "inserted")}


def test_thousands_on_one_spot_are_paged_once_each(live, roads):
    ids = live.add(roads, *[point(20, 20)] * 2500)
    pages = list(live.pages(f"/collections/{roads}/items", near="20.1,20", limit=700))
    assert [found for page in pages for found in ids_of(page)] == sorted(ids)
    live.commit(delete(roads, max(ids)))
    live.commit(reads=[pages[-2]["receipt"]])
    live.commit(reads=[pages[-1]["receipt"]], status=409)


def test_a_workspace_sees_its_own_edits_and_depends_on_the_circle(live, roads):
    gone, moved, stays, _ = live.add(roads, *(point(12 + step / 100, 55) for step in (1, 2, 3, 9)))
    edit = live.workspace()
    mine = edit.commit(insert(roads, point(12.04, 55)), delete(roads, gone), move(roads, moved, -40, 10))[
        "ids"
    ][0]
    assert ids_of(nearest(edit, roads, 12, 55, 2)) == [stays, mine]
    assert ids_of(nearest(edit, roads, -40, 11, 1, track="false")) == [moved]
    [dependency] = edit.get("/dependencies")["dependencies"]
    assert dependency["near"] == [12, 55] and dependency["withinMetres"] == pytest.approx(2559.8, abs=0.1)

    _, nearer = live.add(roads, point(11.95, 55), point(11.97, 55))
    assert ids_of(nearest(edit, roads, 12, 55, 2)) == [stays, mine]
    assert clashes_of(edit.post("/commit", status=409)) == {(nearer, "inserted")}


def test_an_old_snapshot_is_answered_rightly_or_not_at_all(make_cluster):
    live = Service(make_cluster(nodes=1, recent_window="1s").url, token=True)
    name = live.collection()
    ids = live.add(name, *(point(10 + step / 100, 50) for step in (1, 2, 3, 50)))
    recent = nearest(live, name, 10, 50, 2)
    pin = live.post("/snapshots", {"bbox": [9.9, 49.9, 10.1, 50.1]}, 201)["snapshot"]
    live.add(name, point(30, 30))
    wait_until(lambda: requests.get(f"{live.url}/collections/{name}/items?snapshot={pin}").status_code == 410)
    time.sleep(2)
    live.commit(reads=[recent["receipt"]])
    live.commit(*(delete(name, one) for one in ids), insert(name, point(10, 50)))
    assert ids_of(nearest(live, name, 10, 50, 2, snapshot=pin)) == ids[:2]
    assert ids_of(nearest(live, name, 10, 50, 9, snapshot=pin, bbox="9.95,49.95,10.1,50.1")) == ids[:3]
    nearest(live, name, 10, 50, 4, snapshot=pin, status=410)
    assert len(live.commit(reads=[recent["receipt"]], status=409)["conflicts"]) == 3


def test_a_full_page_at_a_boxed_pin_does_not_claim_to_be_the_last(make_cluster):
    live = Service(make_cluster(nodes=1, recent_window="1s").url)
    name = live.collection()
    ids = live.add(name, point(10.01, 50), point(10.02, 50))
    pin = live.post("/snapshots", {"bbox": [9.9, 49.9, 10.1, 50.1]}, 201)["snapshot"]
    wait_until(lambda: requests.get(f"{live.url}/collections/{name}/items?snapshot={pin}").status_code == 410)
    page = nearest(live, name, 10, 50, 2, snapshot=pin)
    assert ids_of(page) == ids
    assert next_link(page)
    live.get(next_link(page), 410)


def test_bad_points_are_refused(live, roads):
    for text in ("", "10", "10,91", "a,b", "1,2,3", "nan,0", "500000,6600000"):
        assert "near" in live.search(roads, 400, near=text)["detail"]
    assert live.search(roads, near="370,5")["features"] == []
    live.add(roads, point(1, 1), point(2, 2))
    link = next_link(nearest(live, roads, 0, 0, 1))
    live.get(link.replace("near=0", "near=1"), 400)


def test_the_command_lists_them(live, roads):
    ids = live.add(roads, point(-10, -5.001, name="b"), point(-10, -5, name="a"), point(-11, -5))
    lines = varde("near", "--point", "-10,-5", roads, "--limit=2", "--url", live.url).stdout.splitlines()
    assert [text.split() for text in lines] == [
        ["0.0", "m", f'"{ids[1]}"', '{"name":"a"}'],
        ["110.6", "m", f'"{ids[0]}"', '{"name":"b"}'],
    ]
