"""Retry keys, receipts, snapshots, the binary encoding and racing clients."""

import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from service import Service, delete, insert, line, move, point, update

BINARY = "application/vnd.varde.features"


def test_a_collection_is_made_once_for_a_retry_key(cluster, live):
    wanted, keyed = {"id": "once", "title": "First"}, {"Idempotency-Key": "k"}
    first = live.post("/collections", wanted, 201, headers=keyed)
    live.call("PATCH", "/collections/once", 200, json={"title": "Later"})
    assert live.post("/collections", wanted, 201, headers=keyed) == first
    assert Service(cluster.nodes[2].url).post("/collections", wanted, 201, headers=keyed)["title"] == "First"
    live.post("/collections", wanted, 409)
    live.post("/collections", wanted, 409, headers={"Idempotency-Key": "other"})
    live.post("/collections", {"id": "once"}, 409, headers=keyed)
    assert live.get("/collections/once")["title"] == "Later"


def test_writes_apply_in_order(live):
    roads = live.collection(ids="client")
    upsert = {"op": "upsert", "collection": roads, "feature": {**point(2, 2, lanes=5), "id": "b"}}
    first = insert(roads, {**point(1, 1, lanes=1), "id": "a"})
    done = live.commit(first, update(roads, "a", speed=50), upsert, delete(roads, "b"), upsert, upsert)
    assert done["ids"] == ["a", "a", "b", "b", "b", "b"]
    found = {one["id"]: one["properties"] for one in live.features(roads)}
    assert found == {"a": {"lanes": 1, "speed": 50}, "b": {"lanes": 5}}


@pytest.mark.parametrize("in_workspace", [False, True])
def test_retry_key_applies_once_at_any_node(cluster, live, roads, in_workspace):
    service = live.workspace() if in_workspace else live
    [old] = service.add(roads, point(-100, -50))
    writes, key = [insert(roads, point(1, 1)), delete(roads, old)], {"Idempotency-Key": roads}
    urls = [node.url + service.url.removeprefix(live.url) for node in cluster.nodes] * 2

    def send_until_decided(url):
        def attempt():
            reply = Service(url).call("POST", "/transactions", None, json={"writes": writes}, headers=key)
            assert reply.status_code in (200, 504), reply.text
            return reply.ok and reply.json()

        return wait_until(attempt)

    with ThreadPoolExecutor(len(urls)) as pool:
        replies = list(pool.map(send_until_decided, urls))
    assert all(reply == replies[0] for reply in replies)
    assert service.ids(roads) == replies[0]["ids"][:1]

    other = service.call(
        "POST", "/transactions", None, json={"writes": [insert(roads, point(1, 1))]}, headers=key
    )
    assert other.status_code == 422 or other.json()["commit"] != replies[0]["commit"]


def test_retry_key_on_single_writes(live, roads):
    key = {"Idempotency-Key": roads}
    urls = {
        live.call("POST", f"/collections/{roads}/items", 201, json=point(1, 1), headers=key).headers[
            "Location"
        ]
        for _ in "12"
    }
    [url] = urls
    live.call("PATCH", url, 204, json={"lanes": 1}, headers=key)
    live.call("PATCH", url, 204, json={"lanes": 2})
    live.call("PATCH", url, 204, json={"lanes": 1}, headers=key)
    assert live.get(url)["properties"] == {"lanes": 2}
    for _ in "12":
        live.call("DELETE", url, 204, headers=key)


def test_retry_is_not_refused_by_its_own_commit(live, roads):
    receipt = live.search(roads, bbox="0,0,2,2")["receipt"]
    first, again = (
        live.commit(insert(roads, point(1, 1)), reads=[receipt], headers={"Idempotency-Key": "k"})
        for _ in "12"
    )
    assert first == again


def test_receipt_for_an_absent_feature(live):
    roads = live.collection(ids="client")
    receipts = [
        live.call("GET", f"/collections/{roads}/items/{name}", 404).headers["Varde-Receipt"] for name in "ab"
    ]
    live.commit(insert(roads, {**point(1, 1), "id": "b"}), reads=receipts[:1])
    refusal = live.commit(insert(roads, {**point(1, 1), "id": "a"}), reads=receipts[1:], status=409)
    assert refusal["code"] == "conflict"
    assert refusal["conflicts"] == [{"collection": roads, "id": "b", "change": "inserted"}]


def test_receipts_cannot_be_altered_or_taken_from_a_workspace(live, roads):
    receipt = live.search(roads)["receipt"]
    middle = len(receipt) // 2
    altered = receipt[:middle] + ("A" if receipt[middle] != "A" else "B") + receipt[middle + 1 :]
    live.commit(insert(roads, point(1, 1)), reads=[altered], status=400)
    live.commit(insert(roads, point(1, 1)), reads=[live.workspace().search(roads)["receipt"]], status=422)
    assert live.ids(roads) == []


def test_snapshot_holds_exactly_the_commits_up_to_it(live, roads):
    commits = [live.commit(insert(roads, line((-100, -50), (100, 50)))) for _ in range(5)]
    assert [done["commit"] for done in commits] == sorted({done["commit"] for done in commits})
    for count, done in enumerate(commits, 1):
        assert live.ids(roads, snapshot=done["commit"]) == sorted(one["ids"][0] for one in commits[:count])


def test_history_after_clean_up(make_cluster):
    live = Service(make_cluster(nodes=3).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    roads = live.collection()
    quiet, busy = live.add(roads, point(1, 1, lanes=1), point(5, 5, lanes=1))
    pin = live.post("/snapshots", {}, 201)
    assert live.get(f"/snapshots/{pin['id']}") == pin and live.get("/snapshots")["snapshots"] == [pin]
    live.commit(update(roads, busy, lanes=2))
    standing, overtaken = live.search(roads, bbox="0,0,2,2"), live.search(roads, bbox="4,4,6,6")
    live.commit(update(roads, busy, lanes=3))

    def gone(snapshot):
        return live.call("GET", f"/collections/{roads}/items?snapshot={snapshot}", None).status_code == 410

    wait_until(lambda: gone(overtaken["snapshot"]), 60)
    assert live.search(roads, 410, snapshot=overtaken["snapshot"])["code"] == "history-gone"
    assert live.item(roads, busy, snapshot=pin["snapshot"])["properties"] == {"lanes": 1}
    # A tablet that was offline: its receipt is good if the answer still stands.
    live.commit(update(roads, quiet, lanes=2), reads=[standing["receipt"]])
    assert (
        live.commit(update(roads, busy, lanes=9), reads=[overtaken["receipt"]], status=409)["code"]
        == "conflict"
    )

    live.call("DELETE", f"/snapshots/{pin['id']}", 204)
    live.call("DELETE", f"/snapshots/{pin['id']}", 404)
    wait_until(lambda: gone(pin["snapshot"]), 60)


def test_an_old_receipt_names_only_real_clashes(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    roads = live.collection()
    gone, moved, changed, innocent = live.add(roads, *(point(1, 1, lanes=1) for _ in range(4)))
    many = live.add(roads, *(point(5, 5, lanes=1) for _ in range(40)))
    live.add(roads, *(point(9, 9, lanes=1) for _ in range(40)))
    small, large, grown = (
        live.search(roads, bbox=box, properties="lanes") for box in ("0,0,2,2", "4,4,6,6", "8,8,10,10")
    )
    live.commit(
        delete(roads, gone),
        move(roads, moved, 3, 3),
        update(roads, changed, lanes=2),
        update(roads, innocent, name="unread"),
        delete(roads, many[0]),
        update(roads, many[1], name="unread"),
    )
    new, arrived = live.add(roads, point(1, 1), point(9, 9))
    old = f"/collections/{roads}/count?snapshot={grown['snapshot']}"
    wait_until(lambda: live.call("GET", old, None).status_code == 410, 60)

    def refusal(page):
        problem = live.commit(insert(roads, point(0, 50)), reads=[page["receipt"]], status=409)
        listed = {clash["id"]: clash["change"] for clash in problem["conflicts"]}
        return listed, problem.get("incomplete"), [one["id"] for one in problem.get("suspects", [])]

    exact = {gone: "deleted", moved: "updated", changed: "updated", new: "inserted"}
    assert refusal(small) == (exact, None, [])
    assert refusal(grown) == ({arrived: "inserted"}, None, [])
    assert refusal(large) == ({}, True, [many[1]])


@pytest.mark.parametrize("token", [False, True])
def test_racing_increments_are_all_counted(cluster, live, roads, token):
    [river] = live.add(roads, line((-100, -50), (100, -50), (100, 50), count=0))

    def increment_ten_times(number):
        service, done = Service(cluster.nodes[number % 3].url, token), 0
        while done < 10:
            page = service.search(roads, bbox="99,0,101,1")
            write = update(roads, river, count=page["features"][0]["properties"]["count"] + 1)
            reply = service.call(
                "POST", "/transactions", None, json={"reads": [page["receipt"]], "writes": [write]}
            )
            assert reply.status_code in (200, 409), reply.text
            done += reply.ok

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(increment_ten_times, range(6)))
    assert live.item(roads, river)["properties"] == {"count": 60}


def varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def sized(data):
    return varint(len(data)) + data


class Reader:
    """The binary encoding, read as docs/reference/api.md describes it."""

    def __init__(self, body):
        assert body[0] == 1
        self.rest = body[1:]

    def take(self, size):
        taken, self.rest = self.rest[:size], self.rest[size:]
        return taken

    def varint(self):
        [byte] = self.take(1)
        return byte if byte < 0x80 else byte & 0x7F | self.varint() << 7

    def timestamp(self):
        return self.take(8)[::-1].hex()


def binary_page(live, collection, **parameters):
    reply = live.call(
        "GET", f"/collections/{collection}/items", 200, params=parameters, headers={"Accept": BINARY}
    )
    assert reply.headers["Content-Type"] == BINARY
    reader = Reader(reply.content)
    page = {"snapshot": reader.timestamp(), "count": reader.varint(), "features": []}
    page["receipt"], page["next"] = reader.take(reader.varint()), reader.take(reader.varint())
    while reader.rest:
        size, _version = struct.unpack("<IQ", reader.take(12))
        page["features"].append(reader.take(size))
    assert len(page["features"]) == page["count"]
    return page


def binary_commit(live, status, op, collection, stored=b"", target=None, properties=b"", receipts=()):
    named = b"\1" + b"".join(map(varint, struct.unpack("<QQ", target[:16]))) if target else b"\0"
    write = varint(op) + sized(collection.encode()) + named + sized(stored) + sized(properties) + b"\0"
    body = b"\1" + varint(len(receipts)) + b"".join(map(sized, receipts)) + varint(1) + write
    return live.call(
        "POST", "/transactions", status, data=body, headers={"Content-Type": BINARY, "Accept": BINARY}
    )


def test_binary_encoding(live, roads):
    live.add(roads, line((1, 1), (2, 2.5), lanes=1), point(3, 3))
    page = binary_page(live, roads, limit=1)
    last = binary_page(live, roads, limit=1, cursor=page["next"])
    assert last["snapshot"] == page["snapshot"] and last["count"] == 1 and not last["next"]

    [stored], copies = page["features"], live.collection()
    reader = Reader(binary_commit(live, 200, 0, copies, stored).content)
    [copy] = live.features(copies, snapshot=reader.timestamp())
    assert reader.varint() == 1 and copy["geometry"]["coordinates"] == [[1, 1], [2, 2.5]]

    change = {"target": stored, "properties": b'{"lanes": 2}', "receipts": [page["receipt"]]}
    binary_commit(live, 200, 2, roads, **change)
    binary_commit(live, 409, 2, roads, **{**change, "properties": b'{"lanes": 3}'})
    assert len(live.ids(roads, filter="lanes = 2")) == 1
    binary_commit(live, 200, 3, roads, target=stored)
    assert len(live.ids(roads)) == 1

    binary_commit(live, 400, 0, copies, stored[:-3])
    binary_commit(live, 400, 9, copies, stored)
    binary_commit(live, 400, 3, copies)
    assert (
        "version"
        in live.call("POST", "/transactions", 400, data=b"\2", headers={"Content-Type": BINARY}).json()[
            "detail"
        ]
    )


def test_a_refused_request_stays_refused_when_its_conflict_is_undone(live):
    """Otherwise a try that the client gave up on could commit after its repeat was refused."""
    wells = live.collection()
    items = f"/collections/{wells}/items"
    body = {"reads": [live.get(f"{items}?bbox=0,0,2,2")["receipt"]], "writes": [insert(wells, point(1, 1))]}
    [intruder] = live.add(wells, point(1.5, 1.5))
    live.features(wells)  # Or the request could commit before the intruder.

    def send(key, status):
        return live.call("POST", "/transactions", status, json=body, headers={"Idempotency-Key": key}).json()

    assert [clash["id"] for clash in send("first", 409)["conflicts"]] == [intruder]
    live.call("DELETE", f"{items}/{intruder}", 204)
    assert [clash["id"] for clash in send("first", 409)["conflicts"]] == [intruder]
    assert live.features(wells) == []
    send("second", 200)


def test_a_refusal_of_several_receipts_lists_one_snapshot(cluster, roads):
    live = Service(cluster.url, token=True)  # So that it cannot commit before the first insert.
    places = [(x, 1) for x in range(-40, 40, 10)]
    receipts = [live.search(roads, bbox=f"{x},{y},{x},{y}")["receipt"] for x, y in places]
    (token,) = live.add(roads, point(*places[0]))

    def pass_on(token):
        other = Service(cluster.nodes[1].url)
        for turn in range(600):
            token = other.commit(insert(roads, point(*places[turn * 3 % 8])), delete(roads, token))["ids"][0]

    with ThreadPoolExecutor(1) as pool:
        passing = pool.submit(pass_on, token)
        while not passing.done():
            assert len(live.commit(reads=receipts, status=409)["conflicts"]) == 1
        passing.result()
