"""An app that knows only docs/reference/sync-protocol.md."""

import gzip
import hashlib
import json
import struct
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from service import Service, delete, line, point, update
from shapely.geometry import shape


def push(live, *edits, status=200, key=None, **query):
    return live.post(
        "/sync", {"edits": edits}, status, params=query, headers={"Idempotency-Key": key or uuid.uuid4().hex}
    )


def change(collection, id, field, old, new):
    sides = {"base": {"properties": {field: old}}, "mine": {"type": "Feature", "properties": {field: new}}}
    return {"collection": collection, "id": id} | sides


def remaining(etags, sketch):
    marks = {
        id: struct.unpack_from("<4I", hashlib.sha256((id + etag).encode()).digest())
        for id, etag in etags.items()
    }
    cells = [word for (word,) in struct.iter_unpack("<I", bytes.fromhex(sketch["cells"]))]
    width = len(cells) // 3
    places = {id: [part * width + mark[part + 1] % width for part in range(3)] for id, mark in marks.items()}

    def toggle(id):
        for place in places[id]:
            cells[place] ^= marks[id][0]

    for id in marks:
        toggle(id)
    while gone := next(
        (id for id in marks if any(cells[place] == marks[id][0] for place in places[id])), None
    ):
        toggle(gone)
        del marks[gone]
    total = list(struct.unpack("<4I", bytes.fromhex(sketch["sum"])))
    for mark in marks.values():
        total = [one ^ other for one, other in zip(total, mark, strict=True)]
    return None if any(total) else set(marks)


def test_without_history_little_more_than_the_difference_is_sent(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    roads = live.collection()
    ids = live.add(roads, *(point(n / 100, 1) for n in range(3000)))
    first = live.get("/sync", collections=roads)
    etags = {one["id"]: one["etag"] for one in first["collections"][0]["features"]}
    assert set(etags) == set(ids) and "WGS 84" in first["collections"][0]["wkt"]
    live.commit(update(roads, ids[0], n=1), *(delete(roads, id) for id in ids[1:20]))
    wait_until(
        lambda: (
            live.call(
                "GET", "/changes", None, params={"collections": roads, "since": first["resume"]}
            ).status_code
            == 410
        )
    )
    del etags[ids[0]]
    for spare in (0, 100, 200):  # About one sketch in a hundred cannot be read.
        reply = live.call(
            "GET", "/sync", 200, params={"collections": roads, "have": f"{3000 + spare}:{first['resume']}"}
        )
        [part] = reply.json()["collections"]
        assert [one["id"] for one in part["features"]] == ids[:1] and len(reply.content) < 1500 + 11 * spare
        if kept := remaining(etags, part["unchanged"]):
            break
    assert kept == set(ids[20:])


def test_a_geometry_is_known_by_the_hash_of_its_wkb(live, roads):
    old = line((1, 1), (2, 2), n=1)
    [road] = live.add(roads, old)
    base = {"geometryHash": hashlib.sha256(shape(old["geometry"]).wkb).hexdigest()[:16]}
    have = f"1:{live.get('/sync', collections=roads)['resume']}"
    edit = {
        "collection": roads,
        "id": road,
        "etag": live.features(roads, etags="true")[0]["etag"],
        "base": base,
    }
    [part] = push(live, edit | {"mine": point(0, 0)}, collections=roads, have=have)["collections"]
    assert (part["asSent"], part["features"]) == ([0], []) and live.item(roads, road)["properties"] == {
        "n": 1
    }
    refusal = push(live, edit | {"mine": point(1, 0)}, status=409)
    assert refusal["final"] and refusal["conflicts"][0]["contested"] == ["/geometry"]


def test_racing_tries_and_colleagues_lose_nothing(cluster, live, roads):
    """Each worker counts in a field of its own, and sends every batch to two nodes at once."""
    [road] = live.add(roads, point(1, 1))

    def count(field):
        nodes, value = [Service(node.url) for node in cluster.nodes[:2]], 0
        with ThreadPoolExecutor(2) as pool:
            while value < 25:
                edit, key = change(roads, road, field, value or None, value + 1), uuid.uuid4().hex
                one, other = pool.map(
                    lambda node, edit=edit, key=key: push(node, edit, status=None, key=key), nodes
                )
                assert one.get("commit") == other.get("commit") and (
                    "commit" in one or one["conflicts"] == []
                )
                value += "commit" in one

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(count, "abcd"))
    assert live.item(roads, road)["properties"] == dict.fromkeys("abcd", 25)


@pytest.mark.parametrize(
    ("members", "status", "reason"),
    [
        ({"base": None, "mine": None}, 400, "needs"),
        ({"mine": point(1, 1)}, 400, "geometryHash"),
        ({"base": {"properties": [1]}}, 400, "properties"),
        ({"keep": "mine"}, 400, "keep"),
        ({"base": None, "id": "made up"}, 422, "no id of this collection"),
        ({"collection": "absent"}, 404, "absent"),
    ],
)
def test_a_bad_edit_is_refused(live, roads, members, status, reason):
    [road] = live.add(roads, point(1, 1))
    assert reason in push(live, change(roads, road, "n", None, 1) | members, status=status)["detail"]
    assert [one["properties"] for one in live.features(roads)] == [{}]


def test_a_bad_request_is_refused(live, roads):
    [road] = live.add(roads, point(1, 1))
    edit = change(roads, road, "n", None, 1)
    push(live, edit, edit, status=400)
    live.post("/sync", {"edits": [edit]}, 400)
    for query in ({"have": "1"}, {"have": ",1"}, {"collections": f"{roads},{roads}"}, {"triedAfter": "soon"}):
        push(live, edit, status=400, **{"collections": roads} | query)
    packed = gzip.compress(json.dumps({"edits": [edit]}).encode())
    headers = {"Idempotency-Key": "k", "Content-Encoding": "gzip"}
    for body, status in (
        (packed[:20] + packed[-4:], 400),
        (packed + packed, 400),
        (packed[:-4] + b"\1\0\0\0", 400),
        (packed[:-4] + b"\xff" * 4, 413),
        (b"{}", 400),
    ):
        live.call("POST", "/sync", status, data=body, headers=headers)
    live.get("/sync", 400)
    assert live.item(roads, road)["properties"] == {}


def test_a_preview_lists_every_merge_and_writes_nothing(cluster):
    live = Service(cluster.url)
    roads = live.collection()
    ids = live.add(roads, *(line((at, 1), (at, 2), lanes=1, limit=50) for at in range(3)))
    edits = [
        change(roads, one["id"], "lanes", 1, 2) | {"etag": one["etag"]}
        for one in sorted(live.features(roads, etags="true"), key=lambda one: ids.index(one["id"]))
    ]
    live.post("/transactions", {"writes": [update(roads, ids[0], limit=30), update(roads, ids[1], lanes=3)]})
    before = live.features(roads)
    merges = live.post("/sync", {"edits": edits}, params={"preview": "true"})["merges"]
    assert [(one["id"], one["contested"], one["merged"]["properties"]) for one in merges] == [
        (ids[0], [], {"lanes": 2, "limit": 30}),
        (ids[1], ["/properties/lanes"], {"lanes": 2, "limit": 50}),
    ]
    push(live, edits[2], preview="true", key=(key := uuid.uuid4().hex))
    push(live, edits[2], preview="true", withdraw="true", status=400)
    assert live.features(roads) == before
    push(live, edits[2], key=key)
    assert live.item(roads, ids[2])["properties"]["lanes"] == 2
