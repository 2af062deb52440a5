"""What counts as a piece, where that is shown, and what it outlasts."""

import uuid

import pytest
from backup.test_archive import archived, start
from backup.test_backup import outlast_window
from cluster import varde
from service import Service, delete, feature, insert, line, point, update
from staff import Staff
from tablet import client

from pieces.test_races import undoing
from pieces.test_ways import Direct, InCheckout, InWorkspace, RequestByRequest, Track


@pytest.fixture
def track(cluster):
    return Track(cluster)


def newest(live, name, id):
    return live.get(f"/collections/{name}/items/{id}/history")["versions"][0]


def ties(entry):
    return {key: entry[key] for key in ("splitFrom", "joinedFrom", "passedTo") if key in entry}


def area(west, south, east, north, *holes, **values):
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return feature({"type": "Polygon", "coordinates": [ring, *holes]}, **values)


ROAD, KEPT = line((0, 0), (4, 0), (8, 0), n=1), line((0, 0), (4, 0))
WOOD, HALF = area(0, 0, 8, 8, n=1), area(0, 0, 4, 8)
METRE = 1e-5


@pytest.mark.parametrize(
    ("whole", "kept", "added", "tie"),
    [
        (ROAD, KEPT, line((4, 0), (8, 0), n=1), "sure"),
        (ROAD, KEPT, line((8, 0), (6, METRE / 1000), n=1), "sure"),
        (ROAD, KEPT, line((8, 0), (6, METRE / 100), n=1), "doubtful"),
        (ROAD, KEPT, line((4, 0), (8, 0), (8, 3), n=1), "doubtful"),
        (ROAD, KEPT, line((4, 0), (8, 0), (8, 3), path=1), "none"),
        (ROAD, KEPT, line((5, 4 * METRE), (7, 4 * METRE), n=1), "doubtful"),
        (ROAD, KEPT, line((5, 6 * METRE), (7, 6 * METRE), n=1), "none"),
        (ROAD, KEPT, line((1, 0), (3, 0), n=1), "none"),
        (ROAD, KEPT, line((6, -1), (6, 1), n=1), "doubtful"),
        (ROAD, KEPT, point(6, 0, n=1), "none"),
        (ROAD, line((0, 0), (4, 1)), line((4, 1), (8, 0), n=1), "doubtful"),
        (ROAD, line((0, 0), (4, 2 * METRE), (8, 0)), line((4, 2 * METRE), (4, 1), n=1), "none"),
        (line((0, 0), (4, 0), (0, 0), n=1), KEPT, line((4, 0), (0, 0), n=1), "sure"),
        (
            line((0, 0, 5), (8, 0, 9), n=1),
            line((0, 0, 5), (4, 0, 7)),
            line((4, 0, 7), (8, 0, 9), n=1),
            "sure",
        ),
        (line((0, 0, 5), (8, 0, 9), n=1), line((0, 0, 5), (4, 0, 7)), line((4, 0, -9), (8, 0, -9)), "none"),
        (WOOD, HALF, area(4, 0, 8, 8, n=1), "sure"),
        (WOOD, HALF, area(4, 0, 8, 8 + METRE, n=1), "doubtful"),
        (WOOD, HALF, area(6, 0, 11, 8, n=1), "doubtful"),
        (WOOD, HALF, area(5, 1, 6, 2, n=1), "none"),
        (
            WOOD,
            area(0, 0, 8, 8, area(5, 1, 6, 2)["geometry"]["coordinates"][0]),
            area(5, 1, 6, 2, n=1),
            "sure",
        ),
    ],
)
def test_the_rule(live, roads, whole, kept, added, tie):
    [id] = live.add(roads, whole)
    fixer = live.workspace()
    fixer.commit(update(roads, id, n=2))
    reshape = update(roads, id) | {"patch": {"geometry": kept["geometry"]}}
    new = live.commit(reshape, insert(roads, added))["ids"][1]
    assert ties(newest(live, roads, new)) == ({"splitFrom": id} if tie == "sure" else {})
    pieces = [
        (piece["merged"]["properties"]["n"], piece["contested"])
        for clash in fixer.get("/conflicts")["conflicts"]
        for piece in clash.get("pieces", ())
    ]
    assert pieces == {"sure": [(2, [])], "doubtful": [(1, ["/properties/n"])], "none": []}[tie]


def test_history_the_feed_and_a_reviewer_are_told(track):
    live, name, road = track.live, track.name, track.at(0)["id"]
    since, edit = live.search(name)["snapshot"], RequestByRequest(track)
    edit.split(3)
    piece = track.at(3, edit.place)["id"]
    told = {road: {"passedTo": [piece]}, piece: {"splitFrom": road}}
    assert {one["id"]: ties(one) for one in edit.place.get("/changes")["changes"]} == told
    assert (
        f'split from "{road}"'
        in varde("workspace", "changes", "--url", live.url, edit.place.get("")["id"]).stdout
    )
    assert not edit.land()
    assert {id: ties(newest(live, name, id)) for id in told} == told
    Direct(track).join(0, 3)
    Direct(track).fix(speed=30)
    commits = live.get("/changes", collections=name, since=since)["commits"]
    assert [{one["id"]: ties(one) for one in commit["changes"]} for commit in commits] == [
        told,
        {road: {"joinedFrom": [piece]}, piece: {"passedTo": [road]}},
        {road: {}},
    ]
    assert f'joined from "{piece}"' in varde("history", "--url", live.url, name, "--", road).stdout
    assert client.Client(live.url).history(name, piece)[-1].ties == client.Ties(split_from=road)


def test_a_stated_piece_may_lie_anywhere_and_a_feature_may_deny_being_one(track):
    edit, road = InWorkspace(track), track.at(0)
    with client.Client(track.live.url) as db:
        transaction = db.workspace(edit.place.get("")["id"]).begin()
        transaction.update(track.name, road["id"], geometry=track.shape((0, 3)))
        transaction.insert(track.name, track.shape((20, 30)), road["properties"], split_from=road["id"])
        transaction.insert(track.name, track.shape((3, 8)), road["properties"], joined_from=[])
        transaction.commit()
    edit.write(track.new((40, 41)))
    Direct(track).fix(speed=30)
    assert not edit.land()
    assert track.state()[:3] == [(0, 3, 30), (3, 8, 50), (20, 30, 30)]


@pytest.mark.parametrize(
    ("statement", "status"),
    [
        ({"splitFrom": 1}, 422),
        ({"splitFrom": 9}, 422),
        ({"joinedFrom": [[]]}, 400),
        ({"splitFrom": 1, "joinedFrom": []}, 400),
    ],
)
def test_a_statement_needs_a_source_that_gives_way(cluster, statement, status):
    track = Track(cluster, ids="client")
    track.live.commit(update(track.name, 1, speed=30), track.new((3, 8)) | statement, status=status)
    assert track.state() == [(0, 8, 50)]


def test_a_piece_stays_one_when_it_is_moved_and_cut_again(track):
    edit = RequestByRequest(track)
    edit.split(3)
    edit.write(edit.reshaping(track.at(3, edit.place), (20, 30)))
    edit.split(25, start=20)
    Direct(track).fix(speed=30)
    assert not edit.land()
    assert track.state() == [(0, 3, 30), (20, 25, 30), (25, 30, 30)]


def test_a_split_that_is_taken_back_leaves_no_trace(track):
    edit = RequestByRequest(track)
    edit.split(3)
    edit.join(0, 3)
    edit.fix(name="High")
    edit.place.post("/commit")
    assert ties(newest(track.live, track.name, track.at(0)["id"])) == {}


def test_a_clash_lists_every_piece_though_the_workspace_has_read_them(track):
    edit = InWorkspace(track)
    edit.place.search(track.name)
    edit.split(3)
    Direct(track).split(5)
    [clash] = edit.place.get("/conflicts")["conflicts"]
    sides = [
        [
            one[side] and track.stretch_of(one[side]["geometry"])
            for side in ("base", "mine", "theirs", "merged")
        ]
        for one in (clash, *sorted(clash["pieces"], key=lambda one: not one["mine"]))
    ]
    assert sides == [
        [(0, 8), (0, 3), (0, 5), (0, 3)],
        [None, (3, 8), None, (3, 8)],
        [None, None, (5, 8), None],
    ]
    listed = varde("workspace", "conflicts", "--url", track.live.url, edit.place.get("")["id"]).stdout
    assert (
        "with mine it stays; with theirs it goes" in listed
        and "with mine it goes; with theirs it stays" in listed
    )


def test_a_piece_that_is_written_after_the_listing_is_not_dropped(track):
    edit = InWorkspace(track)
    edit.split(3)
    Direct(track).split(5)
    listing = edit.place.get("/conflicts")
    edit.fix(3, name="New")
    edit.place.post("/rebase", {"upTo": listing["upTo"], "others": "theirs"}, 409)


def test_a_split_rests_on_the_fields_that_its_receipt_left_out(track):
    road, receipt = track.at(0), track.live.search(track.name, properties="name")["receipt"]
    Direct(track).fix(speed=30)
    writes = Direct(track).reshaping(road, (0, 3)), track.new((3, 8), **road["properties"])
    refusal = track.live.commit(*writes, reads=[receipt], status=409)
    assert [one["id"] for one in refusal["conflicts"]] == [road["id"]]
    track.live.commit(*writes, reads=[track.live.search(track.name, properties="name")["receipt"]])


def test_a_sync_without_the_whole_base_cannot_halve_a_fix(track):
    road = track.at(0)
    Direct(track).fix(speed=30)
    whole = client.exchange.Edit(
        track.name, road["id"], road["etag"], road, road | {"geometry": track.shape((0, 3))}
    )
    id = client.exchange.new_id(b"", track.shape((3, 8)), False)
    piece = {"collection": track.name, "id": id, "mine": feature(track.shape((3, 8)), **road["properties"])}
    body = {"edits": [client.exchange._spell(whole, False), piece]}
    [clash] = track.live.post("/sync", body, 409, headers={"Idempotency-Key": uuid.uuid4().hex})["conflicts"]
    assert clash["contested"] == ["/properties/speed"] and clash["pieces"][0]["id"] == id


def test_an_answered_clash_still_finds_later_pieces(track, tmp_path):
    Direct(track).split(4)
    me = InCheckout(track, tmp_path)
    for at in (0, 4):
        me.fix(at, speed=30)
        Direct(track).fix(at, speed=60)
    with pytest.raises(client.Conflict):
        me.tablet.sync(lambda clash: "mine" if clash.id == track.at(0)["id"] else "merge")
    Direct(track).split(2)
    assert not me.land("mine")
    assert track.state() == [(0, 2, 30), (2, 4, 30), (4, 8, 30)]


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_huge_transaction_keeps_its_pieces(live, roads, in_workspace):
    rows = [n / 1000 for n in range(4500)]
    ids = live.add(roads, *(line((0, y), (0.01, y), speed=50) for y in rows))
    colleague, place = live.workspace(), live.workspace() if in_workspace else live
    colleague.commit(*(update(roads, id, speed=30) for id in ids))
    place.commit(
        *(
            update(roads, id) | {"patch": {"geometry": line((0, y), (0.004, y))["geometry"]}}
            for id, y in zip(ids, rows, strict=True)
        ),
        *(insert(roads, line((0.004, y), (0.01, y), speed=50)) for y in rows),
    )
    if in_workspace:
        place.post("/commit")
    colleague.post("/rebase", {"upTo": colleague.post("/commit", status=409)["upTo"], "others": "merge"})
    colleague.post("/commit")
    assert [one["properties"]["speed"] for one in live.features(roads)] == [30] * 9000


@pytest.mark.parametrize("how", ["undelete", "restore", "restore one", "archive"])
def test_pieces_outlast_history_and_come_back(make_cluster, tmp_path, how):
    cluster = make_cluster(nodes=1)
    track = Track(cluster)
    live, road, edit = track.live, track.at(0), InWorkspace(track)
    if how == "archive":
        start(live, tmp_path / "saved")
    edit.split(3)
    assert not edit.land()
    unlanded = InWorkspace(track)
    unlanded.split(6, start=3)
    outlast_window(cluster, track.name, by_seconds=2)
    if how == "undelete":
        live.call("DELETE", f"/collections/{track.name}", 204)
        varde("collection", "undelete", "--url", live.url, track.name, "--as", "back")
    elif how != "archive":
        varde("backup", "--url", live.url, tmp_path / "saved")
    else:
        archived(live, live.search(track.name)["snapshot"])
    if how == "restore one":
        varde("restore", "--url", live.url, tmp_path / "saved", "--collection", track.name, "--as", "back")
    if how in ("restore", "archive"):
        url = make_cluster(nodes=1).url
        varde("restore", "--url", url, tmp_path / "saved")
        track.live, unlanded.place = Service(url), Service(unlanded.place.url.replace(live.url, url))
    else:
        track.name = "back"
    fix = {"base": {"properties": {"speed": 50}}, "mine": feature(None, speed=30), "etag": road["etag"]}
    body = {"edits": [{"collection": track.name, "id": road["id"], **fix}]}
    track.live.post("/sync", body, headers={"Idempotency-Key": "fix"})
    assert track.state() == [(0, 3, 30), (3, 8, 30)]
    if how in ("restore", "archive"):
        assert not unlanded.land()
        assert track.state() == [(0, 3, 30), (3, 6, 30), (6, 8, 30)]


def test_a_merge_over_pieces_needs_a_new_approval(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    kari, ola = staff.kari, staff.ola
    track = Track(None, live=staff.root)
    edit = InWorkspace(track)
    edit.place = kari.workspace(reviewers=["ola"], track={"fields": []})
    edit.fix(speed=30)
    Direct(track).split(3)
    staff.root.call("PATCH", f"/collections/{track.name}", 200, json={"requireApproval": True})
    review = ola.visit(edit.place)

    def approve():
        listing = review.get("/changes")
        review.post("/approval", {"shown": listing["shown"]})
        return len(listing["changes"])

    assert approve() == 1
    edit.place.post("/rebase", {"upTo": edit.place.post("/commit", status=409)["upTo"], "others": "merge"})
    edit.place.post("/commit", status=403)
    assert approve() == 2
    edit.place.post("/commit")
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


def test_my_deletion_of_a_road_takes_their_pieces_only_if_i_say_so(track):
    edit = InWorkspace(track)
    edit.write(delete(track.name, track.at(0)["id"]))
    Direct(track).split(3)
    assert edit.land() == ["", "/geometry"]
    assert not edit.land("mine") and track.state() == []


def test_a_fix_that_meets_a_new_road_in_a_join_is_contested_without_history(make_cluster):
    track = Track(cluster := make_cluster(nodes=1))
    me, them = InWorkspace(track), Direct(track)
    me.fix(speed=30)
    them.write(track.new((8, 12), speed=50, name="Main"))
    them.join(0, 8)
    outlast_window(cluster, track.name, by_seconds=2)
    assert me.land() == ["/properties/speed"] and not me.land("mine")
    assert track.state() == [(0, 12, 30)]


def test_mine_is_refused_where_a_revert_no_longer_knows_what_they_joined(make_cluster):
    cluster = make_cluster(nodes=1)
    track = Track(cluster)
    Direct(track).split(3)
    edit = InWorkspace(track)
    edit.split(5, start=3)
    commit = edit.place.post("/commit")
    Direct(track).join(0, 3)
    outlast_window(cluster, track.name, by_seconds=2)
    undo = undoing(track, commit)
    assert undo.land()
    undo.place.post("/rebase", {"upTo": undo.place.get("/conflicts")["upTo"], "others": "mine"}, 422)
    assert not undo.land("theirs") and track.state() == [(0, 5, 50), (5, 8, 50)]
