"""POST /commits/{timestamp}/revert."""

import sys

import pytest
from cluster import ROOT, varde, wait_until
from history_helpers import old_versions, outlast_window, revert, settings, versions
from service import Service, delete, feature, insert, line, move, point, update
from upgrade.test_kept_reads import restored

sys.path.insert(0, str(ROOT / "clients/python"))

import varde as client  # noqa: E402


def by_id(live, collection):
    return {one["id"]: one for one in live.features(collection, track="false")}


def land(live, *writes):
    edit = live.workspace()
    edit.commit(*writes)
    return edit.post("/commit")["commit"]


def fix(live, *writes):
    return live.commit(*writes)["commit"]


def answer(edit, others):
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": others})


@pytest.mark.parametrize("commit", [fix, land])
@pytest.mark.parametrize("ids", ["server", "client"])
def test_a_revert_brings_back_the_map_under_the_same_ids(live, commit, ids):
    roads, wells = live.collection(ids=ids), live.collection(ids="client", storageCrs="EPSG:25833")
    river = line((-100, -50), (100, 50), text="x" * 100_000)
    new = [point(1, 1, n=0), point(2, 2), point(3, 3), feature(None), river, river]
    made = live.add(roads, *({**one, "id": n} for n, one in enumerate(new)))
    live.add(wells, {**point(10.1234567, 60.1234567), "id": "w"})
    before = by_id(live, roads), by_id(live, wells)
    bad = commit(
        live,
        update(roads, made[0], n=1, extra=True),
        move(roads, made[1], -120, -60),
        *(delete(roads, one) for one in made[2:5]),
        update(roads, made[5], text="y" * 100_000),
        insert(roads, {**point(4, 4), "id": 9}),
        delete(wells, "w"),
    )
    after = by_id(live, roads), by_id(live, wells)

    undo = revert(live, bad)
    assert undo.get("")["name"] == f"Revert of {bad}"
    changes = [one["change"] for one in undo.get("/changes")["changes"]]
    assert sorted(changes) == ["deleted"] + ["inserted"] * 4 + ["updated"] * 3
    assert (by_id(undo, roads), by_id(undo, wells)) == before
    assert (by_id(live, roads), by_id(live, wells)) == after
    undone = undo.post("/commit")["commit"]
    assert (by_id(live, roads), by_id(live, wells)) == before
    assert [one["commit"] for one in versions(live, roads, made[2])][:2] == [undone, bad]
    assert revert(live, bad).get("/changes")["changes"] == []
    revert(live, undone).post("/commit")
    assert (by_id(live, roads), by_id(live, wells)) == after


def test_later_changes_are_ordinary_clashes(live):
    wells = live.collection(ids="client")
    live.add(wells, *({**point(n, n, a=0, b=0), "id": n} for n in range(7)))
    bad = fix(
        live,
        *(update(wells, n, a=1) for n in range(6)),
        delete(wells, 6),
        insert(wells, {**point(7, 7), "id": 7}),
    )
    live.commit(
        update(wells, 0, a=2),
        update(wells, 1, b=2),
        delete(wells, 2),
        update(wells, 3, a=5),
        insert(wells, {**point(6, 6, a=9), "id": 6}),
        update(wells, 7, a=1),
    )
    live.commit(update(wells, 3, a=1))
    undo = revert(live, bad)
    live.commit(update(wells, 4, b=4))
    undo.commit(update(wells, 1, c=1))

    clashes = {one["id"]: one for one in undo.post("/commit", status=409)["conflicts"]}
    assert {id: (one["change"], bool(one["contested"])) for id, one in clashes.items()} == {
        0: ("updated", True),
        1: ("updated", False),
        2: ("deleted", True),
        4: ("updated", False),
        6: ("inserted", True),
        7: ("updated", True),
    }
    assert [clashes[0][side]["properties"]["a"] for side in ("base", "mine", "theirs")] == [1, 0, 2]
    assert len([one for page in undo.pages("/conflicts", limit=2) for one in page["conflicts"]]) == 6
    up_to = undo.get("/conflicts")["upTo"]
    undo.post("/rebase", {"upTo": up_to, "others": "merge"}, 409)
    keep = {0: "theirs", 2: "mine", 6: "mine", 7: "theirs"}
    resolve = [{"collection": wells, "id": id, "keep": side} for id, side in keep.items()]
    undo.post("/rebase", {"upTo": up_to, "resolve": resolve, "others": "merge"})
    assert undo.get("/conflicts")["conflicts"] == []
    undo.post("/commit")
    assert {id: one["properties"] for id, one in by_id(live, wells).items()} == {
        0: {"a": 2, "b": 0},
        1: {"a": 0, "b": 2, "c": 1},
        2: {"a": 0, "b": 0},
        3: {"a": 0, "b": 0},
        4: {"a": 0, "b": 4},
        5: {"a": 0, "b": 0},
        6: {"a": 0, "b": 0},
        7: {"a": 1},
    }


def test_two_reverts_cannot_both_bring_a_feature_back(live, roads):
    (road,) = live.add(roads, point(1, 1, n=0))
    live.commit(move(roads, road, -100, -50))
    bad = fix(live, delete(roads, road))
    first, second = revert(live, bad), revert(live, bad)
    first.commit(move(roads, road, 100, 50))
    first.post("/commit")
    assert [one["change"] for one in second.post("/commit", status=409)["conflicts"]] == ["inserted"]
    answer(second, "mine")
    second.post("/commit")
    assert [one["geometry"]["coordinates"] for one in live.features(roads)] == [[-100, -50]]


def test_commits_that_share_a_timestamp_are_told_apart(cluster, live):
    def in_the_past():
        """Transactions that rest on a read which was overwritten commit just after that read."""
        roads, marks = live.collection(), live.collection()
        receipt = live.search(marks, bbox="0,0,0.01,0.01")["receipt"]
        live.add(marks, point(0.005, 0.005))
        batches = [[insert(roads, point(0.005, 0.005, n=n))] * n for n in (1, 1, 2, 300)]
        replies = [live.commit(*batch, reads=[receipt], status=None) for batch in batches]
        return len({reply.get("commit", id(reply)) for reply in replies}) == 1 and replies

    replies = wait_until(in_the_past)
    shared = replies[0]["commit"]
    problem = live.post(f"/commits/{shared}/revert", status=409)
    assert problem["code"] == "ambiguous"
    assert sorted(one["changes"] for one in problem["commits"]) == [1, 1, 2, 300]
    for _ in range(2):
        keyed = live.call("POST", f"/commits/{shared}/revert", None, headers={"Idempotency-Key": "again"})
        assert keyed.json() == problem
    for listed in problem["commits"]:
        (made,) = (reply["ids"] for reply in replies if listed["example"]["id"] in reply["ids"])
        changes = revert(live, shared, pick=listed["id"]).get("/changes")["changes"]
        assert sorted(one["id"] for one in changes) == sorted(made)
    live.post(f"/commits/{shared}/revert?pick={'0' * 16}", status=404)

    refused = varde("revert", "--url", cluster.url, shared, check=False)
    assert refused.returncode == 1 and refused.stderr.count("--pick=") == 4
    assert varde("revert", "--url", cluster.url, shared, refused.stderr.split()[0]).stdout.strip()
    with client.Client(cluster.url) as db, pytest.raises(client.Ambiguous) as raised:
        db.revert(shared)
    assert raised.value.commits == problem["commits"]


def test_a_repeat_gives_the_same_workspace(cluster, live, roads):
    bad = fix(live, insert(roads, point(1, 1)))
    keyed = {"status": 201, "headers": {"Idempotency-Key": "k"}}
    first = live.post(f"/commits/{bad}/revert", {"name": "Oops"}, **keyed)
    assert first["name"] == "Oops"
    other = Service(cluster.nodes[2].url)
    assert other.post(f"/commits/{bad}/revert", {"name": "Oops"}, **keyed)["id"] == first["id"]
    live.post(f"/workspaces/{first['id']}/commit")
    assert other.post(f"/commits/{bad}/revert", {"name": "Oops"}, **keyed)["id"] == first["id"]
    another = fix(live, insert(roads, point(1, 1)))
    assert live.post(f"/commits/{another}/revert", {"name": "Oops"}, **keyed)["id"] != first["id"]


def test_a_refusal_leaves_no_workspace(live, roads):
    bad = fix(live, insert(roads, point(1, 1)))
    open_before = live.get("/workspaces")
    live.post(f"/commits/{live.search(roads)['snapshot']}/revert", status=404)
    live.post("/commits/0000000000000000/revert", status=None)
    live.post("/commits/7fffffffffffffff/revert", status=400)
    live.post("/commits/yesterday/revert", status=400)
    live.post(f"/commits/{bad}/revert?pick=first", status=400)
    live.post(f"/commits/{bad}/revert", {"name": ""}, 400)
    live.post(f"/commits/{bad}/revert", {"bbox": [0, 0, 1, 1]}, 400)
    assert live.get("/workspaces") == open_before


def test_rules_bind_a_revert(live):
    roads = live.collection(schema={"properties": {"lanes": {"type": "integer"}}})
    (road,) = live.add(roads, point(1, 1, lanes="many"))
    mended = fix(live, update(roads, road, lanes=2))
    live.call("PATCH", f"/collections/{roads}", 200, json={"enforce": True})
    (violation,) = revert(live, mended).post("/commit", status=422)["violations"]
    assert violation["id"] == road and live.item(roads, road)["properties"] == {"lanes": 2}


def test_a_revert_leaves_out_a_collection_that_was_deleted(live, roads):
    gone = live.collection(ids="client")
    live.add(gone, {**point(1, 1), "id": 1})
    bad = land(live, insert(roads, point(1, 1)), delete(gone, 1))
    live.call("DELETE", f"/collections/{gone}", 204)
    live.post("/collections", {"id": gone, "ids": "client"}, 201)
    revert(live, bad).post("/commit")
    assert live.features(roads) == live.features(gone) == []
    live.get(f"/collections/{gone}/items/1/history", 404)


def test_huge_commits(make_cluster):
    live = Service(make_cluster(nodes=3, shard_features=4000, memory="1GB").url)
    roads = live.collection()
    made = live.commit(*(insert(roads, point(n % 200 / 10, n // 200 / 10, n=n)) for n in range(24_000)))
    ids, before = made["ids"], by_id(live, roads)
    bad = fix(
        live, *(delete(roads, one) for one in ids[::2]), *(update(roads, one, n=0) for one in ids[1::2])
    )
    live.commit(update(roads, ids[1], n=-1))
    undo = revert(live, bad)
    assert [one["id"] for one in undo.post("/commit", status=409)["conflicts"]] == [ids[1]]
    answer(undo, "mine")
    undo.post("/commit")
    assert by_id(live, roads) == before
    revert(live, made["commit"]).post("/commit")
    assert live.features(roads) == []


def test_what_can_be_reverted_beyond_the_recent_window(make_cluster):
    cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    assert live.get("/cluster/settings")["undoSeconds"] == 30 * 86400
    plain, kept = live.collection(), live.collection(historySeconds=86400)
    a, b, c, *rest = live.add(plain, *(point(n / 10, n / 10, n=0) for n in range(-3, 400)))
    d, e, f = live.add(kept, *(point(n, n, n=0) for n in range(3)))
    landed = land(live, update(plain, a, n=1), delete(plain, b), update(kept, f, n=1))
    live.commit(update(plain, a, n=2))
    short = fix(live, *(update(plain, one, n=1) for one in rest))
    mixed = fix(live, delete(plain, c), update(kept, d, n=1))
    recorded, recorded_landing = fix(live, delete(kept, e)), land(live, update(kept, d, n=2))
    wait_until(lambda: old_versions(live) > 400)
    live.call("POST", "/cluster/splits", 204, json={"keys": [f"{3 << 60:016x}"]})
    outlast_window(live)
    wait_until(lambda: old_versions(live) < 20, 90)
    cluster.nodes[0].kill()
    live = Service(cluster.url)

    for gone in (short, mixed):
        live.post(f"/commits/{gone}/revert", status=410)
    assert e in by_id(revert(live, recorded), kept)
    undo = revert(live, landed)
    assert len(undo.get("/changes")["changes"]) == 3 and b in by_id(undo, plain)
    (clash,) = undo.get("/conflicts")["conflicts"]
    assert [clash[side]["properties"]["n"] for side in ("mine", "base", "theirs")] == [0, 1, 2]

    settings(live, undoSeconds=1, recentSeconds=2)
    wait_until(lambda: live.call("POST", f"/commits/{landed}/revert", None).status_code == 410, 60)
    settings(live, undoSeconds=86400, recentSeconds=300)
    live.post(f"/commits/{landed}/revert", status=410)
    assert len(revert(live, recorded_landing).get("/changes")["changes"]) == 1
    answer(undo, "mine")
    undo.post("/commit")
    assert live.item(plain, a)["properties"] == {"n": 0}


def test_reverting_an_expired_commit_does_not_revert_another(own_map):
    live = own_map
    brief, lasting = live.collection(), live.collection(historySeconds=3600)

    def in_the_past():
        """Transactions that rest on a read which was overwritten commit just after that read."""
        marks = live.collection()
        receipt = live.search(marks, bbox="0,0,0.01,0.01")["receipt"]
        live.add(marks, point(0.005, 0.005))
        batches = [[lasting], [brief], [brief, lasting]]
        replies = [
            live.commit(*(insert(name, point(0.005, 0.005)) for name in names), reads=[receipt], status=None)
            for names in batches
        ]
        return all("commit" in reply for reply in replies) and replies

    kept, expiring, mixed = wait_until(in_the_past)
    assert kept["commit"] not in (expiring["commit"], mixed["commit"])
    outlast_window(live)
    for reply in (expiring, mixed):
        live.post(f"/commits/{reply['commit']}/revert", status=410)
    assert [one["id"] for one in revert(live, kept["commit"]).get("/changes")["changes"]] == kept["ids"]


def pick_the_only_one(live, commit):
    (only,) = live.post(f"/commits/{commit}/revert", status=409)["commits"]
    opened = live.post(f"/commits/{commit}/revert", {}, 201, params={"pick": only["id"]})
    return [one["id"] for one in live.get(f"/workspaces/{opened['id']}/changes")["changes"]]


def test_reverting_an_expired_commit_of_format_2_does_not_revert_another(make_cluster, tmp_path):
    """kept/ties is a backup by 0.2.0 after two such commits. Only that to "lasting" has been kept."""
    live = restored(make_cluster, tmp_path, "ties/0.2.0.tar.xz")
    (road,) = live.ids("lasting")
    commit = live.call("GET", f"/collections/lasting/items/{road}", 200).headers["ETag"].strip('"')
    assert pick_the_only_one(live, commit) == [road]


def test_reverting_a_deleted_collections_commit_does_not_revert_another(live):
    scratch, roads = live.collection(), live.collection()

    def shared_timestamp():
        marks = live.collection()
        receipt = live.search(marks, bbox="0,0,0.01,0.01")["receipt"]
        live.add(marks, point(0.005, 0.005))
        mine, other = (
            live.commit(*(insert(name, point(0.005, 0.005)) for name in names), reads=[receipt], status=None)
            for names in ([scratch], [scratch, roads])
        )
        return mine.get("commit") == other.get("commit") and mine.get("commit")

    def is_forgotten():
        return len(live.post(f"/commits/{shared}/revert", status=409)["commits"]) == 1

    shared = wait_until(shared_timestamp)
    live.call("DELETE", f"/collections/{scratch}", 204)
    wait_until(is_forgotten)


def test_a_revert_that_only_brings_back_a_null_lists_it(live, roads):
    (road,) = live.add(roads, point(1, 1, name=None))
    undo = revert(live, live.commit(update(roads, road, name=None))["commit"])
    assert [one["mine"]["properties"] for one in undo.get("/changes")["changes"]] == [{"name": None}]


def test_a_history_names_each_commit_for_a_revert(own_map):
    """Once its oldest collection is deleted, the timestamp alone could be another commit's."""
    live = own_map
    older, wells = live.collection(), live.collection()
    well = live.commit(insert(older, point(1, 1)), *[insert(wells, point(1, 1, depth=0))] * 3)["ids"][2]
    live.commit(update(wells, well, depth=1))
    edit = live.workspace()
    edit.commit(update(wells, well, depth=2))
    edit.post("/commit")
    live.call("DELETE", f"/collections/{older}", 204)
    versions = live.get(f"/collections/{wells}/items/{well}/history")["versions"]
    assert edit.url.endswith(versions[0]["pick"])
    live.post(f"/commits/{versions[2]['commit']}/revert", status=409)
    for version in versions:
        live.post(f"/commits/{version['commit']}/revert?pick={version['pick']}", status=201)
    live.post(f"/commits/{versions[1]['commit']}/revert?pick={versions[2]['pick']}", status=404)


@pytest.mark.parametrize("born", [point(1, 1), feature(None)], ids=["with a geometry", "without"])
def test_a_feature_that_a_revert_revives_and_deletes_again_leaves_nothing_to_clash(live, born):
    roads = live.collection(historySeconds=3600)
    [road] = live.add(roads, born)
    deletion = fix(live, delete(roads, road))
    mine, theirs = revert(live, deletion), revert(live, deletion)
    mine.commit(delete(roads, road))
    theirs.post("/commit")
    mine.post("/commit")
    assert live.ids(roads) == [road]
