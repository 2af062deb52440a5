"""What the isolation scripts do not reach: listings, paging, holds and restarts."""

import random
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from cluster import wait_until
from service import Service, delete, feature, insert, line, move, next_link, point, update


def listed(live):
    return [one["id"] for one in live.get("/workspaces")["workspaces"]]


def test_describe_list_and_discard(live, roads):
    track = {"collections": [roads], "fields": ["lanes"], "area": [0, 0, 1, 1]}
    edit = live.workspace(name="Bærum", bbox=[0, 0, 2, 2], track=track)
    described = edit.get("")
    assert [described[key] for key in ("name", "bbox", "track", "state")] == [
        "Bærum",
        [0, 0, 2, 2],
        track,
        "open",
    ]
    assert described["id"] in listed(live)
    edit.add(roads, point(1, 1))
    edit.call("DELETE", "", 204)
    assert described["id"] not in listed(live) and live.ids(roads) == []
    edit.search(roads, 404)
    edit.post("/commit", status=404)


def test_commit_is_final(live, roads):
    edit = live.workspace()
    made = edit.add(roads, point(1, 1), line((-100, -50), (100, 50)))
    done = edit.post("/commit")
    assert edit.post("/commit") == done and edit.get("")["commit"] == done["commit"]
    assert edit.get("")["id"] not in listed(live)
    assert 400 <= edit.call("POST", f"/collections/{roads}/items", None, json=point(2, 2)).status_code < 500
    assert live.ids(roads) == live.ids(roads, snapshot=done["commit"]) == sorted(made)
    assert live.ids(roads, snapshot=f"{int(done['commit'], 16) - 1:016x}") == []


def test_empty_workspace_commits(live):
    edit = live.workspace()
    assert edit.post("/commit")["commit"] >= edit.get("")["base"]


def test_two_editors_in_one_workspace_are_isolated(live, roads):
    edit = live.workspace()
    receipt = edit.search(roads, bbox="0,0,2,2")["receipt"]
    [first] = edit.commit(insert(roads, point(1, 1)), reads=[receipt])["ids"]
    refusal = edit.commit(insert(roads, point(1.5, 1.5)), reads=[receipt], status=409)
    assert [clash["id"] for clash in refusal["conflicts"]] == [first]


def test_pages_merge_the_overlay(live, roads):
    old = live.add(roads, *(point(x / 10, x % 7) for x in range(-50, 50)))
    edit = live.workspace()
    edit.commit(*(delete(roads, one) for one in old[:60]))
    new = edit.add(roads, *(point(x / 10, -1) for x in range(-20, 20)))
    assert edit.ids(roads, limit=7) == sorted(old[60:] + new)


def test_dependencies(live, roads):
    [road] = live.add(roads, point(8, 8))
    edit = live.workspace()
    for _ in "12":
        edit.search(roads, bbox="0,0,2,2", filter="lanes > 1", properties="name")
    edit.item(roads, road)
    edit.get(f"/collections/{roads}/schema")
    by_id, search = sorted(edit.get("/dependencies")["dependencies"], key=lambda one: one["kind"])
    assert (by_id["collection"], by_id["feature"]) == (roads, road)
    assert (search["bbox"], search["filter"], search["properties"]) == ([0, 0, 2, 2], "lanes > 1", ["name"])
    assert edit.get(f"/dependencies/{search['id']}") == search

    live.add(roads, point(1, 1, lanes=2))
    assert len(edit.get("/conflicts")["conflicts"]) == 1
    edit.call("DELETE", f"/dependencies/{search['id']}", 204)
    edit.call("DELETE", f"/dependencies/{search['id']}", 404)
    assert edit.get("/dependencies")["dependencies"] == [by_id] and edit.get("/conflicts")["conflicts"] == []


def test_depends_on_a_corridor_and_not_its_box(live, roads):
    edit = live.workspace()
    edit.search(roads, filter="S_INTERSECTS(geometry, POLYGON((0 0, 1 0, 9 8, 9 9, 0 0)))")
    inside, _ = live.add(roads, point(5.5, 5), point(1, 8))
    assert [clash["id"] for clash in edit.get("/conflicts")["conflicts"]] == [inside]


def test_tracked_area_applies_to_projected_collections(live):
    roads = live.collection(storageCrs="EPSG:25833")
    edit = live.workspace(track={"area": [10.7, 59.9, 10.8, 60]})
    edit.search(roads, bbox="10,59,12,61")
    inside, _ = live.add(roads, point(10.75, 59.95), point(11.5, 60.5))
    [clash] = edit.get("/conflicts")["conflicts"]
    assert clash["id"] == inside and clash["theirs"]["geometry"]["coordinates"] == pytest.approx(
        [10.75, 59.95]
    )


@pytest.mark.parametrize("west", [0, 175])
def test_a_tracked_area_covers_all_that_touches_it_and_was_read(live, roads, west):
    rng = random.Random(west)

    def longitude(x):
        return (west + x + 180) % 360 - 180

    def draw_box():
        xs, ys = (sorted(rng.uniform(0, 10) for _ in "12") for _ in "xy")
        return [longitude(xs[0]), ys[0], longitude(xs[1]), ys[1]]

    def touching(service, box):
        return set(service.ids(roads, bbox=",".join(map(str, box))))

    pieces = [[[longitude(rng.uniform(0, 10)), rng.uniform(0, 10)] for _ in range(6)] for _ in range(150)]
    made = live.add(roads, *(feature({"type": "MultiPoint", "coordinates": points}) for points in pieces))
    expected = {}
    for _ in range(40):
        area = next(box for box in iter(draw_box, None) if box[0] <= box[2])
        edit = live.workspace(track={"area": area})
        by_id = rng.choice(made)
        edit.item(roads, by_id)
        expected[edit] = (touching(edit, draw_box()) | {by_id}) & touching(live, area)
    live.commit(*(delete(roads, one) for one in made))
    assert sum(map(len, expected.values())) > 100
    for edit, read in expected.items():
        assert {clash["id"] for clash in edit.get("/conflicts")["conflicts"]} == read


def test_conflict_shows_three_sides(live, roads):
    [road] = live.add(roads, point(1, 1, lanes=1))
    edit = live.workspace()
    edit.search(roads, bbox="0,0,2,2")
    edit.commit(update(roads, road, lanes=2))
    new = live.commit(insert(roads, point(1, 1, lanes=7)), update(roads, road, lanes=3))["ids"][0]
    refusal = edit.post("/commit", status=409)
    sides = {
        clash["id"]: [
            clash[side] and clash[side]["properties"]["lanes"] for side in ("base", "mine", "theirs")
        ]
        for clash in refusal["conflicts"]
    }
    assert sides == {road: [1, 2, 3], new: [None, None, 7]}
    base = edit.post("/rebase", {"upTo": refusal["upTo"], "others": "mine"})["base"]
    assert edit.get("")["base"] == base and edit.search(roads)["snapshot"] >= base


def test_conflicts_page_completely(live, roads):
    edit = live.workspace()
    edit.search(roads, bbox="-20,-20,20,20")
    clashing = live.add(roads, *(line((x / 100, -1), (-x / 100, 1)) for x in range(1500)))
    for first in (edit.get("/conflicts", limit=400), edit.post("/commit", status=409)):
        pages = [first, *(edit.pages(next_link(first)) if next_link(first) else [])]
        assert sorted(clash["id"] for page in pages for clash in page["conflicts"]) == sorted(clashing)
    edit.post("/rebase", {"upTo": pages[-1]["upTo"], "others": "theirs"})
    edit.post("/commit")


def test_bad_rebase(live):
    edit, other = live.workspace(), live.workspace()
    edit.post("/rebase", {"upTo": "junk"}, 400)
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "both"}, 400)
    assert edit.call("POST", "/rebase", None, json={"upTo": other.get("/conflicts")["upTo"]}).status_code in (
        400,
        422,
    )


@pytest.mark.parametrize("ending", ["commit", "release", "expiry"])
def test_hold_makes_only_clashing_writes_wait(live, roads, ending):
    edit = live.workspace()
    edit.search(roads, bbox="0,0,2,2")
    edit.add(roads, point(1, 1))
    assert 0 < edit.post("/hold")["seconds"] < 10
    with ThreadPoolExecutor(1) as pool:
        fix = pool.submit(Service(live.url).commit, insert(roads, point(1.5, 1.5)))
        live.add(roads, point(2.1, 2.1))
        assert len(live.ids(roads)) == 1
        assert not wait([fix], 0.5).done
        if ending == "commit":
            assert edit.post("/commit")["commit"] < fix.result()["commit"]
            return
        if ending == "release":
            edit.call("DELETE", "/hold", 204)
        made = fix.result()["ids"]
    assert [clash["id"] for clash in edit.post("/commit", status=409)["conflicts"]] == made


def test_hold_stops_a_merge_only_if_it_would_alter_a_search(live, roads):
    [road] = live.add(roads, point(5, 5, lanes=1))
    edit = live.workspace()
    edit.commit(move(roads, road, 1, 1))
    assert edit.ids(roads, bbox="0,0,2,2", properties="lanes") == [road]
    edit.post("/hold")
    live.commit(update(roads, road, name="unread"))
    with ThreadPoolExecutor(1) as pool:
        fix = pool.submit(Service(live.url).commit, update(roads, road, lanes=2))
        assert not wait([fix], 0.5).done
        assert edit.post("/commit")["commit"] < fix.result()["commit"]


def test_hold_stops_a_write_that_was_waiting_for_another(live, roads):
    first, second = live.workspace(), live.workspace()
    for edit in (first, second):
        edit.search(roads, bbox="0,0,2,2")
    first.post("/hold")
    with ThreadPoolExecutor(1) as pool:
        fix = pool.submit(Service(live.url).commit, insert(roads, point(1, 1)))
        assert not wait([fix], 0.5).done
        second.post("/hold")
        first.call("DELETE", "/hold", 204)
        assert not wait([fix], 0.3).done
        assert second.post("/commit")["commit"] < fix.result()["commit"]


def test_repeated_holds_cannot_starve_a_fix(live, roads):
    edit = live.workspace()
    edit.search(roads, bbox="0,0,2,2")
    edit.post("/hold")
    with ThreadPoolExecutor(1) as pool:
        fix = pool.submit(Service(live.url).add, roads, point(1, 1))
        while not wait([fix], 0.2).done:
            assert edit.call("POST", "/hold", None).status_code in (200, 429)
        assert live.ids(roads) == fix.result()


def test_survives_splits_and_a_crash_of_every_node(make_cluster):
    cluster = make_cluster(nodes=3, shard_features=100)
    live = Service(cluster.url)
    roads = live.collection()
    [road] = live.add(roads, point(1, 1, lanes=1))
    pin = live.post("/snapshots", status=201)
    edit = live.workspace()
    edit.search(roads, bbox="0,0,2,2")
    edit.commit(update(roads, road, lanes=2))
    mine = edit.add(roads, *(point(x / 10, 5) for x in range(-200, 200)))
    theirs = live.add(roads, *(point(x / 10, 6) for x in range(-200, 200)))
    keyed = live.commit(insert(roads, point(1.5, 1.5)), headers={"Idempotency-Key": "k"})
    wait_until(lambda: len(cluster.status()["shards"]) > 4)

    for node in cluster.nodes:
        node.kill()
    cluster.up()
    live, edit = Service(live.url), Service(edit.url)
    assert live.commit(insert(roads, point(1.5, 1.5)), headers={"Idempotency-Key": "k"}) == keyed
    assert live.ids(roads, snapshot=pin["snapshot"]) == [road]
    assert edit.ids(roads, track="false") == sorted([road, *mine])
    refusal = edit.post("/commit", status=409)
    assert [clash["id"] for clash in refusal["conflicts"]] == keyed["ids"]
    edit.post("/rebase", {"upTo": refusal["upTo"], "others": "theirs"})
    edit.post("/commit")
    assert live.ids(roads) == sorted([road, *mine, *theirs, *keyed["ids"]])
    assert live.item(roads, road)["properties"] == {"lanes": 2}


@pytest.mark.parametrize("kind", ["workspaces", "snapshots"])
def test_opening_with_a_retry_key_applies_once(cluster, live, kind):
    def start(node, east):
        body = {"bbox": [0, 0, east, 1], **({"name": "once"} if kind == "workspaces" else {})}
        made = Service(node.url).post(f"/{kind}", body, 201, headers={"Idempotency-Key": "opening"})
        return made["id"], made.get("base") or made["snapshot"]

    def ids():
        return {one["id"] for one in live.get(f"/{kind}")[kind]}

    before = ids()
    [first] = {start(node, 1) for node in cluster.nodes}
    with ThreadPoolExecutor() as pool:
        [raced] = {id for id, _ in pool.map(start, cluster.nodes * 3, [2] * 9)}
    assert first[0] != raced and ids() == before | {first[0], raced}
