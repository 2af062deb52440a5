"""An answer to a clash is applied as the listing showed it, or refused. And only a real change clashes."""

import pytest
from cluster import wait_until
from service import Service, delete, insert, line, point, update
from staff import Staff


def rebase(edit, listing, status=200, **answers):
    return edit.post("/rebase", {"upTo": listing["upTo"], **answers}, status)


def keep(answer, collection, id):
    return [{"collection": collection, "id": id, "keep": answer}]


@pytest.fixture
def road(live, roads):
    return live.add(roads, point(1, 1, lanes=2, surface="tar"))[0]


def test_theirs_holds_though_the_dependency_has_been_dropped(live, roads, road):
    edit = live.workspace()
    edit.search(roads)
    edit.commit(update(roads, road, lanes=4))
    live.commit(update(roads, road, surface="gravel"))
    listing = edit.get("/conflicts")
    edit.call("DELETE", "/dependencies", 204)
    rebase(edit, listing, resolve=keep("theirs", roads, road))
    edit.post("/commit")
    assert live.item(roads, road)["properties"] == {"lanes": 2, "surface": "gravel"}


def test_theirs_is_refused_for_an_edit_that_was_not_listed(live, roads, road):
    edit = live.workspace()
    edit.commit(update(roads, road, lanes=4))
    rebase(edit, edit.get("/conflicts"), 409, resolve=keep("theirs", roads, road))


def test_an_answer_that_names_no_clash_or_contradicts_another_is_refused(live, roads, road):
    edit = live.workspace()
    edit.commit(update(roads, road, lanes=3))
    live.commit(update(roads, road, lanes=4))
    listing = edit.get("/conflicts")
    rebase(edit, listing, 409, resolve=keep("theirs", roads, "misspelt"), others="mine")
    rebase(edit, listing, 400, resolve=keep("mine", roads, road) + keep("theirs", roads, road))


@pytest.mark.parametrize("answered_first", [0, 1])
def test_a_clash_is_answered_once(live, roads, road, answered_first):
    edit = live.workspace()
    edit.commit(update(roads, road, lanes=3))
    live.commit(update(roads, road, lanes=4))
    listings = [edit.get("/conflicts") for _ in range(2)]
    for _ in range(2):
        rebase(edit, listings[answered_first], resolve=keep("mine", roads, road))
    for listing in listings:
        for answers in ({"resolve": keep("theirs", roads, road)}, {"others": "theirs"}):
            assert "answered already" in rebase(edit, listing, 409, **answers)["detail"]
    rebase(edit, listings[0])
    assert edit.item(roads, road)["properties"]["lanes"] == 3


@pytest.mark.parametrize(("later", "status"), [({"surface": "dirt"}, 409), ({"lanes": 5}, 200)])
def test_mine_drops_only_what_was_shown_as_contested(live, roads, road, later, status):
    edit = live.workspace()
    edit.commit(update(roads, road, lanes=3))
    live.commit(update(roads, road, lanes=4, surface="gravel"))
    listing = edit.get("/conflicts")
    edit.commit(update(roads, road, **later))
    rebase(edit, listing, status, others="mine")


def test_a_field_that_is_cleared_and_set_back_is_no_change(live, roads, road):
    earlier = live.commit(update(roads, road, lanes=3))["commit"]
    edit, other = live.workspace(), live.workspace()
    edit.search(roads)
    for place in (live, other):
        for lanes in (None, 3):
            place.commit(update(roads, road, lanes=lanes))
    assert edit.get("/conflicts")["conflicts"] == other.get("/changes")["changes"] == []
    live.post(f"/workspaces/{live.post(f'/commits/{earlier}/revert', {}, 201)['id']}/commit")
    assert live.item(roads, road)["properties"] == {"lanes": 2, "surface": "tar"}


def test_a_clash_of_a_revert_has_its_name_though_no_side_has_the_feature(live):
    roads = live.collection(ids="client")
    live.add(roads, {**point(1, 1), "id": "E6"})
    deletion = live.commit(delete(roads, "E6"))["commit"]
    live.add(roads, {**point(2, 2), "id": "E6"})
    undo = Service(f"{live.url}/workspaces/{live.post(f'/commits/{deletion}/revert', {}, 201)['id']}")
    for place in (undo, live):
        place.commit(delete(roads, "E6"))
    assert [one["id"] for one in undo.get("/conflicts")["conflicts"]] == ["E6"]


def test_a_new_road_that_begins_outside_the_bbox_is_read_by_id(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    roads = live.collection()
    edit = live.workspace(bbox=[5, 60, 6, 61])
    outside = {"bbox": "20,20,21,21", "track": "false"}
    wait_until(
        lambda: edit.call("GET", f"/collections/{roads}/items", None, params=outside).status_code == 410
    )
    (id,) = edit.add(roads, line((4.9, 60.5), (5.5, 60.5)))
    assert edit.item(roads, id)["id"] == id
    edit.post("/commit")


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def test_an_approver_can_withdraw_after_the_sharing_has_ended(staff):
    deeds = staff.kari.collection(requireApproval=True)
    edit = staff.kari.workspace(reviewers=["ola"])
    edit.commit(insert(deeds, point(1, 1)))
    ola = staff.ola.visit(edit)
    ola.post("/approval", {"shown": ola.get("/changes")["shown"]})
    edit.call("PATCH", "", 200, json={"reviewers": []})
    staff.per.visit(edit).call("DELETE", "/approval", 403)
    ola.call("DELETE", "/approval", 204)
    ola.get("", 403)
    edit.post("/commit", status=403)


def test_a_deletion_has_its_author_on_a_page_of_its_own(staff):
    roads = staff.kari.collection(ids="client")
    staff.kari.add(roads, {**point(1, 1), "id": 1})
    staff.ola.commit(delete(roads, 1))
    (deletion,) = staff.kari.get(f"/collections/{roads}/items/1/history", limit=1)["versions"]
    assert deletion["author"] == "ola"


@pytest.mark.parametrize(("query", "status"), [("", 409), ("?track=false", 200)])
def test_a_condition_holds_until_the_commit(live, roads, road, query, status):
    edit, path = live.workspace(), f"/collections/{roads}/items/{road}"
    etag = edit.call("GET", f"{path}?track=false", 200).headers["ETag"]
    edit.call("PATCH", path + query, 204, json={"properties": {"lanes": 3}}, headers={"If-Match": etag})
    live.commit(update(roads, road, surface="gravel"))
    edit.post("/commit", status=status)


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("is_taken", [False, True])
def test_a_name_that_was_written_and_deleted_clashes_with_a_colleagues_feature(live, at_once, is_taken):
    roads, edit = live.collection(ids="client"), live.workspace()
    writes = [{**insert(roads, point(1, 1) | {"id": "e6"}), "op": "upsert"}, delete(roads, "e6")]
    for batch in [writes] if at_once else [[write] for write in writes]:
        edit.commit(*batch)
    assert edit.get("/changes")["changes"] == []
    if is_taken:
        live.add(roads, point(2, 2) | {"id": "e6"})
        listing = edit.post("/commit", status=409)
        assert [(one["id"], one["change"]) for one in listing["conflicts"]] == [("e6", "inserted")]
        rebase(edit, listing, others="merge")
    edit.post("/commit")
    assert live.ids(roads) == ["e6"] * is_taken
    live.get(f"/collections/{roads}/items/e6/history", 200 if is_taken else 404)


def test_a_receipt_stands_after_a_field_is_cleared_and_set_back(live, roads):
    (road,) = live.add(roads, point(1, 1, speed=50, name="Storgata"))
    page = live.search(roads, bbox="0,0,2,2")
    for speed in (None, 50):
        live.commit(update(roads, road, speed=speed))
    assert live.features(roads) == page["features"]
    # A write to what was read cannot be ordered before the two changes.
    live.commit(update(roads, road, lanes=2), reads=[page["receipt"]])
    live.commit(update(roads, road, lanes=3), reads=[page["receipt"]], status=409)


def test_tracked_fields_that_are_reordered_beside_another_change_do_not_clash(live, roads, road):
    edit = live.workspace(track={"fields": ["lanes", "surface"]})
    assert edit.ids(roads) == [road]
    for lanes in (None, 2):
        live.commit(update(roads, road, lanes=lanes, name="Storgata"))
    assert edit.get("/conflicts")["conflicts"] == []


def test_a_rebase_over_an_import_carries_every_edit(live):
    wells = live.collection(ids="client")
    live.add(wells, *(point(1, 1, depth=1) | {"id": id} for id in ("merged", "contested")))
    edit = live.workspace()
    edit.search(wells, bbox="0,0,2,2")
    edit.commit(update(wells, "merged", name="a"), update(wells, "contested", depth=2))
    edit.add(wells, point(1, 1) | {"id": "cancelled"})
    edit.commit(delete(wells, "cancelled"))
    live.add(wells, *(point(1, 1, depth=0) | {"id": id} for id in ["cancelled", *range(2000)]))
    live.commit(update(wells, "merged", depth=3), update(wells, "contested", depth=3))
    listing = edit.get("/conflicts", limit=1)
    assert "contested" in [one["id"] for one in rebase(edit, listing, 409, others="merge")["conflicts"]]
    rebase(edit, listing, others="theirs")
    assert edit.get(f"/collections/{wells}/items/cancelled")["properties"] == {"depth": 0}
    assert edit.get(f"/collections/{wells}/items/contested")["properties"] == {"depth": 3}
    assert edit.get(f"/collections/{wells}/items/merged")["properties"]["depth"] == 3
    edit.post("/commit")
