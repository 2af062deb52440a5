"""A commit merges a colleague's fields in the same step as it lands, and several at once do not deadlock."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from service import Service, feature, line, move, point, update


def square(x, y):
    return {"type": "Polygon", "coordinates": [[[x, y], [x + 1, y], [x + 1, y + 1], [x, y + 1], [x, y]]]}


def reshape(collection, id, geometry):
    return {**update(collection, id), "patch": {"geometry": geometry}}


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "first"}])
def test_a_commit_that_a_rule_refuses_leaves_the_base(live, headers):
    parcels = live.collection(enforce=True, noOverlap=True)
    mine, _ = live.add(parcels, feature(square(0, 0), owners="Kari"), feature(square(2, 0)))
    edit = live.workspace(track={"fields": []})
    base = edit.get("")["base"]
    edit.commit(reshape(parcels, mine, square(1.5, 0)))
    live.commit(update(parcels, mine, owners="Kari, Ola"))
    edit.post("/commit", status=422, headers=headers)
    assert edit.get("")["base"] == base
    edit.commit(reshape(parcels, mine, square(0.5, 0)), update(parcels, mine, owners="Kari, Per"))
    (clash,) = edit.post("/commit", status=409)["conflicts"]
    assert clash["contested"] == ["/properties/owners"]


def test_rules_judge_the_merged_feature(live):
    parcels = live.collection()
    (id,) = live.add(parcels, point(1, 1, a=1))
    edit = live.workspace()
    edit.commit(update(parcels, id, a=2))
    live.commit(update(parcels, id, owner="Kari"))
    schema = {"properties": {"owner": {"type": "string"}}, "required": ["owner"]}
    live.call("PATCH", f"/collections/{parcels}", 200, json={"schema": schema, "enforce": True})
    edit.post("/commit")
    assert live.item(parcels, id)["properties"] == {"a": 2, "owner": "Kari"}


def test_a_merged_feature_lands_where_it_has_moved_and_can_be_reverted(live, roads):
    live.add(roads, *(point(n / 10 - 100, 40) for n in range(2000)))  # For several shards.
    (id,) = live.add(roads, point(-99, 41, lanes=1))
    edit = live.workspace()
    edit.commit(update(roads, id, lanes=2))
    live.commit(move(roads, id, 99, 41))
    commit = edit.post("/commit")["commit"]
    assert [one["properties"] for one in live.features(roads, bbox="98,40.5,100,42")] == [{"lanes": 2}]
    assert live.features(roads, bbox="-100,40.5,-98,42") == []
    undo = live.post(f"/commits/{commit}/revert", {}, 201)["id"]
    live.post(f"/workspaces/{undo}/commit")
    found = live.item(roads, id)
    assert (found["properties"], found["geometry"]["coordinates"]) == ({"lanes": 1}, [99, 41])


def test_commits_that_race_fixes_and_each_other_all_land_and_never_move_their_bases(live, roads):
    (id,) = live.add(roads, line((1, 1), (2, 2)))
    rounds = 15

    def editor(name):
        for n in range(rounds):
            edit = Service(live.url).workspace()
            edit.commit(update(roads, id, **{name: n}))
            base = edit.get("")["base"]
            edit.post("/commit")
            assert edit.get("")["base"] == base

    with ThreadPoolExecutor() as pool:
        editors = [pool.submit(editor, name) for name in "abcd"]
        fixes = 0
        while not all(one.done() for one in editors):
            live.commit(update(roads, id, fixes=(fixes := fixes + 1)))
        for one in editors:
            one.result()
    assert live.item(roads, id)["properties"] == {**dict.fromkeys("abcd", rounds - 1), "fixes": fixes}


def test_a_keyed_commit_that_was_too_large_stays_refused(live, roads):
    (id,) = live.add(roads, point(1, 1))
    edit, key = live.workspace(), {"Idempotency-Key": "large"}
    edit.commit(update(roads, id, mine="m" * 9_000_000))
    live.commit(update(roads, id, theirs="t" * 9_000_000))
    edit.post("/commit", status=413, headers=key)
    live.commit(update(roads, id, theirs=None))
    edit.post("/commit", status=413, headers=key)
    edit.post("/commit")


def test_a_keyed_commit_whose_copies_were_too_large_stays_refused(own_map):
    live, roads, key = own_map, "roads", {"Idempotency-Key": "wide"}

    def copy_up_to(size):
        live.call("PATCH", "/cluster/settings", 200, json={"copyBytes": size})

    copy_up_to(1024)
    # These cut the square into 256 shards.
    keys = [f"{(3 << 60) + (n << 46):016x}" for n in range(256)]
    live.call("POST", "/cluster/splits", 204, json={"keys": keys})
    square = {"type": "Polygon", "coordinates": [[[1, 1], [63, 1], [63, 63], [1, 63], [1, 1]]]}
    ids = live.add(roads, *[feature(square, text="x" * 25_000)] * 44)
    edit = live.workspace()
    edit.commit(*(update(roads, id, mine=1) for id in ids))
    live.commit(*(update(roads, id, theirs=1) for id in ids))
    copy_up_to(65536)
    edit.post("/commit", status=413, headers=key)
    copy_up_to(1024)
    edit.post("/commit", status=413, headers=key)
    edit.post("/commit")


def test_a_commit_that_merges_very_much_does_not_move_the_base(own_map):
    live, roads = own_map, "roads"
    ids = live.add(roads, *(point(n, 1, text="x" * 2_000_000) for n in range(2)))
    edit = live.workspace()
    base = edit.get("")["base"]
    edit.commit(*(update(roads, id, a=1) for id in ids))
    live.commit(*(update(roads, id, b=1) for id in ids))
    edit.post("/commit")
    assert edit.get("")["base"] == base
    for id in ids:
        assert live.item(roads, id)["properties"] == {"text": "x" * 2_000_000, "a": 1, "b": 1}


def test_thousands_of_merges_land_where_they_have_moved_and_can_be_reverted(own_map):
    live, roads = own_map, "roads"
    ids = live.add(roads, *(point(n / 1000 - 60, -40, lanes=1) for n in range(9000)))
    edit = live.workspace()
    base = edit.get("")["base"]
    edit.commit(*(update(roads, id, lanes=2) for id in ids))
    live.commit(*(move(roads, id, n / 1000 + 60, 40) for n, id in enumerate(ids)))
    commit = edit.post("/commit")["commit"]
    assert edit.get("")["base"] == base

    def lanes_in(bbox):
        return [one["properties"]["lanes"] for one in live.features(roads, bbox=bbox, limit=10_000)]

    assert (lanes_in("-61,-41,-50,-39"), lanes_in("59,39,70,41")) == ([], [2] * 9000)
    assert len(live.get(f"/collections/{roads}/items/{ids[0]}/history")["versions"]) == 3
    undo = live.post(f"/commits/{commit}/revert", {}, 201)["id"]
    live.post(f"/workspaces/{undo}/commit")
    assert (lanes_in("-61,-41,-50,-39"), lanes_in("59,39,70,41")) == ([], [1] * 9000)


@pytest.mark.parametrize(("patches", "size"), [(40, 1), (4, 300_000)], ids=["often", "large"])
def test_a_feature_that_was_patched_often_merges_with_another_field(live, roads, patches, size):
    (id,) = live.add(roads, point(1, 1, a=0, b=0, text="x" * size))
    edit = live.workspace(track={"fields": ["a"]})
    assert edit.ids(roads, bbox="0,0,2,2") == [id]
    for n in range(patches):
        edit.commit(update(roads, id, a=n))
    live.commit(update(roads, id, b=1))
    edit.post("/commit")
    assert live.item(roads, id)["properties"] == {"a": patches - 1, "b": 1, "text": "x" * size}


def test_a_search_that_saw_one_of_very_many_states_is_protected(live, roads):
    (id,) = live.add(roads, point(1, 1, b=0))
    edit = live.workspace()
    edit.commit(move(roads, id, 50, 50))
    assert edit.ids(roads, bbox="49,49,51,51", filter="b=1") == []
    for n in range(80):
        edit.commit(move(roads, id, 2, n / 100))
    live.commit(update(roads, id, b=1))
    assert [one["id"] for one in edit.post("/commit", status=409)["conflicts"]] == [id]


def test_reads_right_after_thousands_of_merges_in_place_find_every_feature(own_map):
    """They come while the shard still has two images of each, with the same place and time."""
    live, size = own_map, 20_000
    ids = live.add("roads", *(point(5 + n % 199 / 10, 58 + n / 2000) for n in range(size)))

    def count():
        return live.get("/collections/roads/count")["count"]

    def search():
        return len(live.features("roads", bbox="0,50,30,75", properties=""))

    for turn, read in enumerate([count, search]):
        edit = live.workspace()
        edit.commit(*(update("roads", id, mine=turn) for id in ids))
        live.commit(*(update("roads", id, theirs=turn) for id in ids))
        edit.post("/commit")
        assert read() == size
