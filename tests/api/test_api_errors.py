"""Bad input gets a 4xx that names the cause, and writes nothing."""

import pytest
from service import Service, delete, feature, insert, point, update

GOOD = insert("roads", point(1, 1))


@pytest.fixture(scope="module")
def live(cluster):
    service = Service(cluster.url)
    service.post("/collections", {"id": "roads"}, 201)
    return service


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("bbox=1,2,3", "bbox"),
        ("bbox=1,2,3,4,", "bbox"),
        ("bbox=a,b,c,d", "bbox"),
        ("bbox=nan,0,1,1", "bbox"),
        ("bbox=0,5,1,4", "south"),
        ("bbox=262000,6649000,263000,6650000", "degrees"),
        ("filter=kind=%E2%80%98road%E2%80%99", "a property or a value"),
        ("filter=kind%C2%A0='road'", "a comparison"),
        ("bbox=0,0,1,1&bbox=0,0,2,2", "twice"),
        ("bbx=0,0,1,1", "bbx"),
        ("limit=0", "limit"),
        ("limit=-1", "limit"),
        ("limit=ten", "limit"),
        ("filter=lanes+>", "filter"),
        ("bbox=0,0,1,1&filter=a=1)+OR+(b=2", "filter"),
        ("filter=a=1&filter-lang=cql2-json", "filter-lang"),
        ("filter=a='%FF'", "UTF-8"),
        ("snapshot=yesterday", "snapshot"),
        ("cursor=junk", "cursor"),
        ("track=no", "track"),
        ("crs=EPSG:25833", "not offered"),
        ("crs=EPSG:1", "EPSG:1"),
        ("crs=metres", "CRS"),
        ("datetime=now", "datetime"),
    ],
)
def test_bad_search(live, query, cause):
    assert cause in live.get(f"/collections/roads/items?{query}", 400)["detail"]


@pytest.mark.parametrize(
    ("write", "status", "cause"),
    [
        (7, 400, "object"),
        ({"collection": "roads"}, 400, '"op"'),
        ({**GOOD, "op": "merge"}, 400, "merge"),
        ({**GOOD, "op": "upsert"}, 422, "client-chosen"),
        ({**GOOD, "collection": "lanes"}, 404, "lanes"),
        ({**GOOD, "patch": {}}, 400, "patch"),
        ({**delete("roads", "x"), "ifmatch": "*"}, 400, "ifmatch"),
        (delete("roads", 1.5), 400, '"id"'),
        (delete("roads", "absent"), 404, ""),
        (update("roads", "absent", lanes=1), 404, ""),
        ({"op": "update", "collection": "roads", "id": "x"}, 400, '"patch"'),
        (insert("roads", {"type": "Point", "coordinates": [1, 1]}), 400, "Feature"),
        (insert("roads", feature({"type": "Circle", "coordinates": [1, 1]})), 400, "Circle"),
        (
            insert("roads", feature({"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 1]]]})),
            400,
            "ring",
        ),
        (insert("roads", point("1", "1")), 400, "number"),
        (insert("roads", point(597000, 6643000)), 422, "storageCrs"),
        (insert("roads", point(45, 120)), 422, "latitude"),
        (insert("roads", {**point(1, 1), "properties": []}), 400, "properties"),
    ],
)
def test_bad_write_spoils_its_transaction(live, write, status, cause):
    assert cause in live.commit(GOOD, write, status=status)["detail"]
    assert live.ids("roads") == []


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"{",
        b"[]",
        b'{"writes": {}}',
        b'{"writes": [], "read": []}',
        b'{"writes": [], "reads": "r"}',
        b'{"writes": [], "reads": ["junk"]}',
        b'{"writes": [], "reads": [], "reads": []}',
        b'{"writes": ["\xff"]}',
        b"[" * 5000,
    ],
    ids=lambda body: repr(body[:50]),
)
def test_bad_transaction(live, body):
    assert live.call("POST", "/transactions", 400, data=body).json()["code"] == "invalid"


@pytest.mark.parametrize(
    ("path", "body", "cause"),
    [
        ("/collections", {}, '"id"'),
        ("/collections", {"id": "a/b"}, "a/b"),
        ("/collections", {"id": ".."}, ".."),
        ("/collections", {"id": "a", "ids": "mine"}, "mine"),
        ("/collections", {"id": "a", "storageCrs": "EPSG:5941"}, "two-dimensional"),
        ("/collections", {"id": "a", "schema": {"lanes": "integer"}}, "schema"),
        ("/snapshots", {"bbox": [1, 2, 3]}, "bbox"),
        ("/snapshots", {"seconds": -1}, "seconds"),
        ("/workspaces", {}, "name"),
        ("/workspaces", {"name": "a", "bbox": [0, 5, 1, 4]}, "bbox"),
        ("/workspaces", {"name": "a", "track": {"field": []}}, "field"),
        ("/workspaces", {"name": "a", "track": {"area": [262000, 6649000, 263000, 6650000]}}, "longitude"),
        ("/cluster/splits", {"keys": ["12"]}, "12"),
    ],
)
def test_bad_body(live, path, body, cause):
    assert cause in live.post(path, body, 400)["detail"]


@pytest.mark.parametrize(
    "path",
    [
        "/nothing",
        "/collections/lanes",
        "/collections/lanes/items",
        "/collections/roads/items/unknown_id",
        "/snapshots/0000000000000001",
        "/workspaces/junk",
        "/workspaces/0000000000000000/collections/roads/items",
        "/workspaces/0000000000000001",
        "/workspaces/0000000000000001/collections",
        "/workspaces/0000000000000001/collections/roads/items",
        "/workspaces/0000000000000001/conflicts",
    ],
)
def test_absent(live, path):
    assert live.get(path, 404)["code"] == "not-found"


def test_wrong_method(live):
    assert live.call("GET", "/transactions", 405).headers["Allow"] == "POST, OPTIONS"


def test_bad_headers(live):
    live.call("GET", "/collections/roads/items", 400, headers={"Varde-Session": "junk"})
    live.commit(GOOD, status=400, headers={"Idempotency-Key": "k" * 256})
    live.commit(GOOD, status=400, headers={"Content-Crs": b"\xff"})
    assert live.ids("roads") == []


def test_snapshot_in_the_future(live):
    assert (
        400 <= live.call("GET", "/collections/roads/items?snapshot=7fffffffffffffff", None).status_code < 500
    )
    assert live.ids("roads") == []


def test_past_a_limit(live):
    assert live.post("/collections", {"id": "a", "description": "x" * 70000}, 413)["code"] == "too-large"
    assert "commas" in live.call("POST", "/transactions", 413, data=b"[" + b"0," * 12_000_000 + b"0]").text


def test_without_a_majority_errors_say_what_may_have_happened(make_cluster):
    cluster = make_cluster(nodes=3)
    service = Service(cluster.url)
    roads = service.collection()
    for node in cluster.nodes[1:]:
        node.kill()
    assert service.search(roads, 503)["code"] == "unavailable"
    unkeyed = service.call("POST", f"/collections/{roads}/items", None, json=point(1, 1))
    keyed = {"json": point(2, 2), "headers": {"Idempotency-Key": "k"}}
    # An earlier try with this key cannot be ruled out.
    assert (
        service.call("POST", f"/collections/{roads}/items", 504, **keyed).json()["code"] == "outcome-unknown"
    )

    cluster.up()
    service.call("POST", f"/collections/{roads}/items", 201, **keyed)
    assert len(service.ids(roads, bbox="2,2,2,2")) == 1
    assert unkeyed.status_code == 504 or (unkeyed.status_code, service.ids(roads, bbox="1,1,1,1")) == (
        503,
        [],
    )
