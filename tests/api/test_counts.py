"""Counts, ETags in searches, and renewing pins."""

import json
import random
import time

import pytest
from cluster import varde, wait_until
from service import Service, delete, feature, insert, line, move, point, update
from shapely.geometry import box, shape


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    """Features above 200 bytes are stubs outside their homes."""
    return make_module_cluster(nodes=3, shard_features=400, copy_bytes=200)


@pytest.fixture
def live(cluster):
    """Without a session token, a commit whose reads were overwritten could still go into the past."""
    return Service(cluster.url, token=True)


def count(service, collection, status=200, **parameters):
    return service.get(f"/collections/{collection}/count", status, **parameters)


def clashes_of(refusal):
    return {(clash["id"], clash["change"]) for clash in refusal["conflicts"]}


@pytest.mark.parametrize("ids", ["server", "client"])
def test_each_feature_counts_once_while_shards_split(cluster, live, ids):
    name, rng = live.collection(ids=ids), random.Random(3)

    def random_line():
        x, y, size = rng.uniform(10, 11), rng.uniform(60, 61), 10 ** rng.uniform(-4, 0)
        return line(
            *((x + rng.uniform(0, size), y + rng.uniform(0, size)) for _ in range(3)), v=rng.randrange(9)
        )

    features = (
        [random_line() for _ in range(3000)] + [point(10.5, 60.5, v=0)] * 1500 + [point(-179.5, 0, v=0)]
    )
    shapes = [shape(one["geometry"]) for one in features]
    live.add(name, *({**one, "id": index} for index, one in enumerate([*features, feature(None, v=1)])))
    for index in range(30):
        node = Service(cluster.nodes[index % 3].url)
        x, y, side = rng.uniform(9.8, 11), rng.uniform(59.8, 61), 10 ** rng.uniform(-2, 0.3)
        inside = [
            one
            for one, it in zip(features, shapes, strict=True)
            if box(x, y, x + side, y + side).intersects(it)
        ]
        bbox = f"{x},{y},{x + side},{y + side}"
        assert count(node, name, bbox=bbox)["count"] == len(inside)
        low = sum(one["properties"]["v"] < 3 for one in inside)
        assert count(node, name, bbox=bbox, filter="v < 3")["count"] == low
        assert count(node, name)["count"] == len(features) + 1
    assert len(cluster.status()["shards"]) > 3
    assert count(live, name, bbox="179,-1,-179,1")["count"] == 1
    assert count(live, name, near="0,0", limit=5, properties="v")["count"] == len(features)
    mercator = {"bbox": "1150000,8450000,1190000,8520000", "bbox-crs": "EPSG:3857"}
    assert count(live, name, **mercator)["count"] == len(live.ids(name, **mercator)) > 0


def test_a_projected_collection_is_counted_in_degrees(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    name = live.collection(storageCrs="EPSG:25833")
    live.add(name, *(point(5 + x / 10, 60 + y / 10) for x in range(20) for y in range(20)))
    assert count(live, name, bbox="5.05,60.05,5.55,60.35")["count"] == 15

    rng = random.Random(4)
    town = [(rng.uniform(20, 20.2), rng.uniform(65, 65.1), rng.randrange(2)) for _ in range(9000)]
    live.add(name, *(point(x, y, v=v) for x, y, v in town))
    for west, south in ((19, 64), (20.03, 65.01), (20.1, 65.05)):
        inside = [v for x, y, v in town if west <= x <= 20.19 and y >= south]
        assert count(live, name, bbox=f"{west},{south},20.19,66")["count"] == len(inside)
        north_first = {"bbox": f"{south},{west},66,20.19", "bbox-crs": "EPSG:4326", "filter": "v = 1"}
        assert count(live, name, **north_first)["count"] == sum(inside)


@pytest.mark.parametrize("crowd", [0, 100])
def test_the_receipt_stands_while_the_same_features_match(live, roads, crowd):
    first, second, outside, *_ = live.add(
        roads, point(1, 1, v=1), point(2, 2, v=1), point(9, 9, v=1), *[point(3, 3, v=1)] * crowd
    )
    counted = count(live, roads, bbox="0,0,5,5", filter="v > 0")
    assert set(counted) == {"count", "snapshot", "receipt"} and counted["count"] == 2 + crowd
    live.commit(update(roads, first, v=2), move(roads, second, 4, 4), insert(roads, point(1, 1, v=0)))
    live.commit(update(roads, outside, w=1), reads=[counted["receipt"]])

    [newcomer, *_] = live.commit(insert(roads, point(1, 2, v=1)), update(roads, first, v=0))["ids"]
    refusal = live.commit(reads=[counted["receipt"]], status=409)
    assert clashes_of(refusal) == {(newcomer, "inserted"), (first, "updated")}
    live.commit(delete(roads, second))
    assert count(live, roads, bbox="0,0,5,5", filter="v > 0")["count"] == 1 + crowd
    assert (
        count(live, roads, bbox="0,0,5,5", filter="v > 0", snapshot=counted["snapshot"])["count"] == 2 + crowd
    )


def test_a_workspace_counts_its_edits_and_depends_on_the_count(live, roads):
    gone, moved, kept = live.add(roads, point(1, 1), point(2, 2), point(3, 3))
    edit = live.workspace()
    edit.commit(delete(roads, gone), move(roads, moved, 50, 50), insert(roads, point(4, 4)))
    assert count(edit, roads, track="false")["count"] == 3
    assert count(edit, roads, bbox="0,0,5,5")["count"] == 2
    assert [one["kind"] for one in edit.get("/dependencies")["dependencies"]] == ["count"]
    newcomer = live.commit(insert(roads, point(1, 4)), insert(roads, point(7, 7)), update(roads, kept, v=1))[
        "ids"
    ][0]
    assert clashes_of(edit.post("/commit", status=409)) == {(newcomer, "inserted")}


def test_an_old_receipt_is_judged_without_history(make_cluster):
    live = Service(make_cluster(nodes=1, recent_window="1s").url, token=True)
    name = live.collection()
    first, *_ = live.add(name, *(point(x / 100, 0) for x in range(100)))
    every, few = count(live, name), count(live, name, bbox="0,0,0.05,1")
    live.commit(update(name, first, v=1))
    path = f"/collections/{name}/count?snapshot={few['snapshot']}"
    wait_until(lambda: live.call("GET", path, None).status_code == 410)
    live.commit(reads=[every["receipt"], few["receipt"]])
    live.commit(delete(name, first))
    assert clashes_of(live.commit(reads=[few["receipt"]], status=409)) == {(first, "deleted")}
    assert live.commit(reads=[every["receipt"]], status=409)["incomplete"]


def test_mistakes_in_a_count_are_refused(live, roads):
    count(live, "nowhere", 404)
    for parameters in ({"bbox": "1,2,3"}, {"filter": "v >"}, {"cursor": "x"}, {"snapshot": "x"}):
        count(live, roads, 400, **parameters)


def test_a_search_gives_the_etags_that_a_write_can_rest_on(cluster, live, roads):
    long = line(*((index / 1e5, index % 7) for index in range(100_000)))
    ids = live.add(roads, point(1, 1), point(2, 2), long)
    live.commit(update(roads, ids[0], v=1))
    assert "etag" not in live.search(roads)["features"][0]
    expected = {
        one: live.call("GET", f"/collections/{roads}/items/{one}", 200).headers["ETag"] for one in ids
    }
    for node in cluster.nodes:
        for more in ({}, {"near": "0,0"}, {"crs": "EPSG:3857", "properties": "v"}):
            found = Service(node.url).features(roads, etags="true", **more)
            assert {one["id"]: one["etag"] for one in found} == expected

    [whole] = live.search(roads, near="1,1", limit=1, etags="true")["features"]
    path, condition = f"/collections/{roads}/items/{whole['id']}", {"If-Match": whole["etag"]}
    live.call("PATCH", path, 204, json={**whole, "properties": {"v": 2}}, headers=condition)
    assert live.item(roads, whole["id"])["properties"] == {"v": 2}
    live.call("DELETE", path, 412, headers=condition)

    edit = live.workspace()
    edit.commit(update(roads, ids[1], v=1))
    edit.commit(
        *({**delete(roads, one["id"]), "ifMatch": one["etag"]} for one in edit.features(roads, etags="true"))
    )


def test_a_renewed_pin_outlives_its_first_term(make_cluster):
    cluster = make_cluster(nodes=3, recent_window="1s")
    live = Service(cluster.url)
    name = live.collection()
    [old] = live.add(name, point(1, 1))
    renewed, again, lapsing = (live.post("/snapshots", {"seconds": 5}, 201) for _ in range(3))
    live.commit(delete(name, old))
    path = f"/snapshots/{renewed['id']}"
    other = Service(cluster.nodes[2].url)
    assert other.call("PATCH", path, 200, json={"seconds": 600}).json() == {**renewed, "seconds": 600}

    def has_lapsed():
        assert live.call("PATCH", f"/snapshots/{again['id']}", 200).json() == again
        time.sleep(0.3)
        return live.call("GET", f"/snapshots/{lapsing['id']}", None).status_code == 404

    wait_until(has_lapsed)
    for pin in (renewed, again):
        assert live.ids(name, snapshot=pin["snapshot"]) == [old]
    live.call("PATCH", f"/snapshots/{lapsing['id']}", 404, json={})
    for body in ({"seconds": 0}, {"seconds": "long"}, {"bbox": [0, 0, 1, 1]}):
        live.call("PATCH", path, 400, json=body)
    cluster.down()
    cluster.up()
    assert Service(cluster.url).get(path)["seconds"] == 600


def test_the_commands_count_and_pin(live, roads):
    def run(*arguments):
        return json.loads(varde(*arguments, "--url", live.url).stdout or "null")

    live.add(roads, point(-1, 1, name="a&b"), point(2, 2))
    pin = run("snapshot", "pin", "--for=2h", "--bbox", "-5,0,5,5")
    live.add(roads, point(3, 3))
    assert run("count", roads) == 3
    assert (
        run("count", "--bbox", "-5,0,2.5,5", roads) == run("count", roads, "--snapshot", pin["snapshot"]) == 2
    )
    assert run("count", roads, "--filter", "name = 'a&b'", "--json")["count"] == 1
    assert run("snapshot", "renew", pin["id"])["seconds"] == 7200
    assert run("snapshot", "renew", pin["id"], "--for=3d") in run("snapshot", "list")["snapshots"]
    assert live.get(f"/snapshots/{pin['id']}")["seconds"] == 3 * 86400
    run("snapshot", "release", pin["id"])
    assert (
        "no pinned snapshot" in varde("snapshot", "renew", pin["id"], "--url", live.url, check=False).stderr
    )
