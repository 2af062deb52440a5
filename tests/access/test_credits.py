"""Whom history and the feed credit for the commit of a workspace."""

import pytest
from service import Service, point, update
from staff import Staff


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def credited(staff, roads, road):
    version = staff.root.get(f"/collections/{roads}/items/{road}/history")["versions"][0]
    return [version.get("author"), *version.get("coAuthors", [])]


def test_the_committer_of_an_approved_workspace_is_credited(staff):
    edit = staff.kari.workspace(editors=["ola"], reviewers=["per"])
    edit.add(staff.root.collection(historySeconds=3600), point(10, 60))
    review = staff.per.visit(edit)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})
    commit = staff.ola.visit(edit).post("/commit", {"message": "by ola"})["commit"]
    authors = staff.root.get(f"/commits/{commit}")["authors"]
    assert authors == ["kari", "ola"]


def test_a_save_that_changes_nothing_is_not_credited_to_the_committer(staff):
    roads = staff.root.collection(historySeconds=3600)
    idle, changed = staff.root.add(roads, point(10, 60, lanes=1), point(11, 60, lanes=1))
    edit = staff.per.workspace(editors=["ola"])
    staff.ola.visit(edit).commit(update(roads, idle, lanes=1))
    edit.commit(update(roads, changed, lanes=2))
    edit.post("/commit")
    names = credited(staff, roads, idle)
    assert names == ["ola"]


def test_whoever_opens_a_revert_is_credited(staff):
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, speed=50))
    commit = staff.root.commit(update(roads, road, speed=80))["commit"]
    opened = staff.kari.post(f"/commits/{commit}/revert", {}, 201)
    edit = staff.kari.visit(Service(f"/workspaces/{opened['id']}"))
    edit.call("PATCH", "", 200, json={"editors": ["ola"]})
    commit = staff.ola.visit(edit).post("/commit")["commit"]
    assert credited(staff, roads, road) == ["kari"]
    assert staff.root.get(f"/commits/{commit}")["authors"] == ["kari", "ola"]


def test_merged_features_are_credited_to_their_writer_without_long_history(staff):
    roads = staff.root.collection()
    *merged, other = staff.root.add(roads, *(point(10 + n, 60, speed=50, lanes=1) for n in range(3)))
    edit = staff.per.workspace(editors=["kari", "ola"])
    staff.kari.visit(edit).commit(*(update(roads, road, speed=80) for road in merged))
    staff.ola.visit(edit).commit(update(roads, other, speed=30))
    staff.root.commit(*(update(roads, road, lanes=2) for road in merged))
    edit.post("/commit")
    names = [credited(staff, roads, road) for road in merged]
    assert names == [["kari"], ["kari"]]


def test_a_save_that_changes_nothing_takes_no_credit_for_a_colleagues_change(staff):
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, lanes=1))
    edit = staff.per.workspace(editors=["kari", "ola"])
    staff.ola.visit(edit).commit(update(roads, road, lanes=1))
    staff.kari.visit(edit).commit(update(roads, road, lanes=2))
    staff.ola.visit(edit).commit(update(roads, road, lanes=2))
    edit.post("/commit")
    assert credited(staff, roads, road) == ["kari"]
