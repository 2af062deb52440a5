"""Cursors, dates and receipts that reach back beyond the recent window, or beyond a deletion."""

import time
from datetime import UTC, datetime

import pytest
from cluster import wait_until
from history_helpers import old_versions, outlast_window
from service import Service, delete, insert, line, next_link, point, update


@pytest.fixture
def own(make_cluster):
    return Service(make_cluster(nodes=1, recent_window="6s").url)


def key_at(*position):
    x, y = (2**30 + degrees * 2**21 for degrees in position)
    return f"{sum((x >> i & 1) << 2 * i | (y >> i & 1) << 2 * i + 1 for i in range(31)):016x}"


def horizon(live):
    return live.get("/cluster")["horizon"]


def test_a_net_feed_keeps_its_two_moments_while_pages_follow(own):
    roads = own.collection()
    since = own.search(roads)["snapshot"]
    commit = own.commit(*(insert(roads, point(10, i / 100)) for i in range(2000)))
    last = [own.get("/changes", collections=roads, since=since, net="true", limit=1)]

    def next_page_is_past_the_window():
        last.append(own.get(next_link(last[-1])))
        return horizon(own) > commit["commit"]

    wait_until(next_page_is_past_the_window)
    assert own.get(next_link(last[-1]))["commits"]


@pytest.mark.parametrize("history", [0, 8])
def test_a_feed_that_falls_behind_keeps_its_commits_while_pages_follow(own, history):
    roads = own.collection(historySeconds=history)
    (road,) = own.add(roads, point(1, 1, lanes=0))
    since = own.search(roads)["snapshot"]
    commits = [own.commit(update(roads, road, lanes=lanes))["commit"] for lanes in range(1, 61)]
    later = own.commit(update(roads, road, lanes=0))["commit"]
    pages = [own.get("/changes", collections=roads, since=since, until=commits[-1], limit=1)]
    while next_link(pages[-1]):
        if own.call("GET", f"/collections/{roads}/count?snapshot={later}", None).ok:
            time.sleep(0.3)
        pages.append(own.get(next_link(pages[-1])))
    listed = [commit for page in pages for commit in page["commits"]]
    assert [commit["commit"] for commit in listed] == commits
    assert [commit["changes"][0]["feature"]["properties"]["lanes"] for commit in listed] == list(range(1, 61))
    own.get(f"/collections/{roads}/count", 410, snapshot=later)


def test_a_search_outlasts_its_collections_history_while_pages_follow(own):
    roads = own.collection(historySeconds=8)
    ids = own.add(roads, *(point(1, n / 10) for n in range(60)))
    pages = [own.search(roads, limit=1)]
    later = own.commit(*(delete(roads, id) for id in ids))["commit"]
    while next_link(pages[-1]):
        if own.call("GET", f"/collections/{roads}/count?snapshot={later}", None).ok:
            time.sleep(0.3)
        pages.append(own.get(next_link(pages[-1])))
    assert sorted(one["id"] for page in pages for one in page["features"]) == sorted(ids)
    own.get(f"/collections/{roads}/count", 410, snapshot=later)


def test_the_first_page_of_an_old_snapshot_keeps_it(own):
    roads = own.collection()
    commit = own.commit(insert(roads, point(1, 1)), insert(roads, point(2, 2)))["commit"]
    wait_until(lambda: int(own.search(roads)["snapshot"], 16) > int(commit, 16) + 4.5e9)
    first = own.search(roads, snapshot=commit, limit=1)
    wait_until(lambda: horizon(own) > commit)
    assert len(own.get(next_link(first))["features"]) == 1


@pytest.mark.parametrize("is_pinned", [False, True])
def test_first_pages_of_an_old_snapshot_do_not_add_a_pin_each(own, is_pinned):
    roads = own.collection()
    at = own.commit(insert(roads, point(1, 1)), insert(roads, point(2, 2)))["commit"]
    if is_pinned:
        at = own.call("POST", "/snapshots", 201, json={}).json()["snapshot"]
    wait_until(lambda: int(own.search(roads)["snapshot"], 16) > int(at, 16) + 2.5e9)
    for east in range(3, 43):
        assert next_link(own.search(roads, snapshot=at, limit=1, bbox=f"0,0,{east},5"))
    assert len(own.get("/cluster")["pins"]) <= (1 if is_pinned else 10)


def test_a_date_does_not_reach_the_successor_of_a_deleted_collection(own):
    roads = own.collection()
    own.add(roads, point(1, 1))
    date = datetime.now(UTC).isoformat()
    own.call("DELETE", f"/collections/{roads}", 204)
    own.collection(id=roads)
    assert own.search(roads, 410, snapshot=date)["code"] == "collection-deleted"
    assert own.get("/changes", 410, collections=roads, since=date)["code"] == "collection-deleted"


@pytest.mark.parametrize(("harmless", "gained"), [(1, 1), (10, 3), (40, 1)])
def test_an_old_receipt_names_what_its_answer_gained(own, harmless, gained):
    wells = own.collection()
    ids = own.add(wells, *(point(10, i, depth=1) for i in range(50)))
    receipts = [
        own.get(f"/collections/{wells}/count")["receipt"],
        own.search(wells, properties="depth")["receipt"],
    ]
    own.commit(*(update(wells, one, note="b") for one in ids[:harmless]))
    new = own.add(wells, *(point(11, i, depth=2) for i in range(gained)))
    outlast_window(own)
    for receipt in receipts:
        refusal = own.commit(update(wells, new[0], depth=3), reads=[receipt], status=409)
        assert sorted(conflict["id"] for conflict in refusal["conflicts"]) == sorted(new)
        assert not refusal.get("incomplete")


def test_a_long_search_of_a_workspace_finds_a_large_feature_that_it_moved(make_cluster):
    live = Service(make_cluster(nodes=1, recent_window="4s", shard_features=150).url)
    water = live.collection()
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(12, 60), key_at(16, 60)]})
    west = live.add(water, *(point(10.1 + n / 1000, 60.1) for n in range(120)))
    live.add(water, *(point((14.1 if n < 40 else 15.5) + n / 1000, 60.1) for n in range(120)))

    def course(x):
        return line(*((x + n / 100_003, 60.5 + n * n % 997 / 1_000_003) for n in range(6000)))

    (river,) = live.add(water, course(10.5))
    edit = live.workspace()
    edit.commit({**update(water, river), "patch": {"geometry": course(14.5)["geometry"]}})
    pages = [edit.search(water, bbox="14,60,15,61", limit=1, track="false")]
    edit.commit(update(water, river, name="Glomma"))
    for n in range(5):  # Work for the clean-up.
        live.commit(*(update(water, id, n=n) for id in west))
    while next_link(pages[-1]):
        if old_versions(live) >= len(west) or len(pages) < 10:
            time.sleep(0.5)
        pages.append(live.get(next_link(pages[-1])))
    ids = [one["id"] for page in pages for one in page["features"]]
    assert (len(ids), ids[-1]) == (41, river)


@pytest.mark.parametrize("net", ["false", "true"])
def test_a_slow_feed_of_a_box_tells_deleted_from_left(own, net):
    roads = own.collection()
    litter = own.add(roads, *(point(-50, -50) for _ in range(5000)))
    deleted, left = own.add(roads, point(50, 50), point(50, 50))
    own.commit(
        *({"op": "replace", "collection": roads, "id": id, "feature": point(1, 1)} for id in (deleted, left))
    )
    since = own.search(roads)["snapshot"]
    own.add(roads, *(point(1, 1) for _ in range(200)))
    own.commit(delete(roads, deleted))
    last = own.commit({"op": "replace", "collection": roads, "id": left, "feature": point(60, 60)})["commit"]
    feed = {"collections": roads, "bbox": "0,0,2,2", "since": since, "until": last, "net": net}
    own.commit(*(delete(roads, id) for id in [left, *litter]))
    pages = [own.get("/changes", **feed, limit=1)]
    for littered in (False, True):  # Until the clean-up has had work, and has done it.
        while (old_versions(own) >= len(litter)) == littered:
            time.sleep(0.3)
            pages.append(own.get(next_link(pages[-1])))
    while next_link(pages[-1]):
        pages.append(own.get(next_link(pages[-1])))
    changes = {
        one["id"]: one["change"] for page in pages for commit in page["commits"] for one in commit["changes"]
    }
    assert (changes[deleted], changes[left]) == ("deleted", "left")
