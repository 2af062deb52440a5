"""Known issues of whom history and the feed credit."""

import pytest
from known import fails_from_here
from service import Service, point, update
from staff import Staff


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def credited(staff, roads, road):
    version = staff.root.get(f"/collections/{roads}/items/{road}/history")["versions"][0]
    return [version.get("author"), *version.get("coAuthors", [])]


def test_the_committer_of_an_approved_workspace_is_credited(staff, request):
    edit = staff.kari.workspace(editors=["ola"], reviewers=["per"])
    edit.add(staff.root.collection(historySeconds=3600), point(10, 60))
    review = staff.per.visit(edit)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})
    commit = staff.ola.visit(edit).post("/commit", {"message": "by ola"})["commit"]
    authors = staff.root.get(f"/commits/{commit}")["authors"]
    fails_from_here(request, "with an approver, the owner stands in for the committer")
    assert "ola" in authors


def test_a_save_that_changes_nothing_is_not_credited_to_the_committer(staff, request):
    roads = staff.root.collection(historySeconds=3600)
    idle, changed = staff.root.add(roads, point(10, 60, lanes=1), point(11, 60, lanes=1))
    edit = staff.per.workspace(editors=["ola"])
    staff.ola.visit(edit).commit(update(roads, idle, lanes=1))
    edit.commit(update(roads, changed, lanes=2))
    edit.post("/commit")
    names = credited(staff, roads, idle)
    fails_from_here(request, "a version without writers gets the whole commit's")
    assert "per" not in names


def test_whoever_opens_a_revert_is_credited(staff, request):
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, speed=50))
    commit = staff.root.commit(update(roads, road, speed=80))["commit"]
    opened = staff.kari.post(f"/commits/{commit}/revert", {}, 201)
    edit = staff.kari.visit(Service(f"/workspaces/{opened['id']}"))
    edit.call("PATCH", "", 200, json={"editors": ["ola"]})
    staff.ola.visit(edit).post("/commit")
    names = credited(staff, roads, road)
    fails_from_here(request, "a revert's edits have no writers")
    assert "kari" in names


def test_merged_features_are_credited_to_their_writer_without_long_history(staff, request):
    roads = staff.root.collection()
    *merged, other = staff.root.add(roads, *(point(10 + n, 60, speed=50, lanes=1) for n in range(3)))
    edit = staff.per.workspace(editors=["kari", "ola"])
    staff.kari.visit(edit).commit(*(update(roads, road, speed=80) for road in merged))
    staff.ola.visit(edit).commit(update(roads, other, speed=30))
    staff.root.commit(*(update(roads, road, lanes=2) for road in merged))
    edit.post("/commit")
    names = [credited(staff, roads, road) for road in merged]
    fails_from_here(request, "merged features share one stamp")
    assert names == [["kari"], ["kari"]]
