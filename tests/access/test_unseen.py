"""Nobody approves or ends what they were not shown."""

import pytest
from service import delete, feature, insert, line, point


@pytest.mark.parametrize("granted_after_pages", [1, 3])
def test_an_approval_covers_no_change_that_its_listing_left_out(staff, granted_after_pages):
    root, group = staff.root, f"/groups/review{granted_after_pages}"
    roads, parcels = root.collection(), root.collection()
    root.call("PUT", group, 204, json={"role": "editor", "collections": [roads]})
    reviewer = staff.hire(f"reviewer{granted_after_pages}", 0, groups=[group.split("/")[-1]])
    edit = staff.ola.workspace(reviewers=["*"])
    edit.commit(insert(parcels, point(1, 1)), *(insert(roads, point(n, n)) for n in (2, 3, 4)))
    review = reviewer.visit(edit)
    pages = []
    for page in review.pages("/changes", limit=1):
        pages.append(page)
        if len(pages) == granted_after_pages:
            root.call("PUT", group, 204, json={"role": "editor", "collections": [roads, parcels]})
    assert {change["collection"] for page in pages for change in page["changes"]} == {roads}
    review.post("/approval", {"shown": pages[-1]["shown"]}, 412)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})


def test_an_approval_ends_when_a_deletion_takes_some_of_the_changes(staff):
    root = staff.root
    roads, paths = root.collection(), root.collection()
    [road] = root.add(roads, point(10, 60))
    root.call("PATCH", f"/collections/{roads}", 200, json={"requireApproval": True})
    edit = staff.ola.workspace(reviewers=["kari"])
    edit.commit(delete(roads, road), insert(paths, point(10, 60)))
    review = staff.kari.visit(edit)
    approval = {"shown": review.get("/changes")["shown"]}
    review.post("/approval", approval)
    root.call("DELETE", f"/collections/{paths}", 204)
    edit.post("/commit", status=410)
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    edit.post("/commit", status=403)
    review.post("/approval", approval, 412)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})
    edit.post("/commit")


def test_a_rule_against_a_hidden_collection_outlives_a_change_of_the_list(staff):
    root = staff.root
    roads, rails, pipes = (root.collection() for _ in range(3))
    houses = root.collection(enforce=True, notCrossedBy=[roads, pipes])
    root.add(pipes, line((9, 60.5), (12, 60.5)))
    grants = [{"role": "admin", "collections": [houses]}, {"role": "editor", "collections": [roads, rails]}]
    change = {"notCrossedBy": [rails]}
    reply = staff.hire("builder", grants=grants).call("PATCH", f"/collections/{houses}", 200, json=change)
    assert reply.json()["notCrossedBy"] == [rails]
    assert set(root.get(f"/collections/{houses}")["notCrossedBy"]) == {rails, pipes}
    house = feature({"type": "Polygon", "coordinates": [[[10, 60], [11, 60], [11, 61], [10, 60]]]})
    root.commit(insert(houses, house), status=422)
