"""Workspaces that an earlier release has left open."""

import itertools

import pytest
from access.test_credits import credited
from api.test_fixed_conversions import install  # noqa: F401
from cluster import varde, wait_until
from known import fails_from_here
from service import Service, delete, insert, point, update
from staff import Staff
from workspaces.test_workspace_tracking import clashes

from upgrade.scenes import PATIENCE

KEYED = {"Idempotency-Key": "k"}


def staff_and_a_road(scene):
    staff = Staff(scene.start(tls=True))
    staff.root.collection(id="roads", historySeconds=3600)
    return staff, staff.root.add("roads", point(10, 60, width=1))[0]


def olas_edit(scene):
    staff, road = staff_and_a_road(scene)
    edit = staff.ola.workspace()
    edit.commit(update("roads", road, width=2))
    return {"road": road, "edit": edit.url}


def test_an_old_workspace_that_is_handed_over_credits_its_writer(kept):
    scene = kept(olas_edit, "0.3.0")
    staff, road, edit = scene.staff(), scene.facts["road"], Service(scene.facts["edit"])
    staff.ola.visit(edit).call("PATCH", "", 200, json={"owner": "kari", "editors": ["ola"]})
    taken = staff.kari.visit(edit)
    assert "ola" in taken.commit(update("roads", road, width=3), status=412)["detail"]
    commit = taken.post("/commit")["commit"]
    assert credited(staff, "roads", road) == ["ola"]
    assert staff.root.get(f"/commits/{commit}")["authors"] == ["kari", "ola"]


def edit_handed_over_under_the_next_release(scene):
    facts = olas_edit(scene)
    scene.install("0.4.0")
    varde("cluster", "restart", "--dir", scene.cluster.dir)
    edit = Staff(scene.cluster).ola.visit(Service(facts["edit"]))
    wait_until(lambda: edit.call("PATCH", "", None, json={"owner": "kari"}).ok)
    return facts


def revert_handed_over(scene):
    staff, road = staff_and_a_road(scene)
    commit = staff.root.commit(update("roads", road, width=2))["commit"]
    path = "/workspaces/" + staff.ola.post(f"/commits/{commit}/revert", {}, 201)["id"]
    staff.ola.call("PATCH", path, 200, json={"owner": "kari"})
    return {"road": road, "edit": staff.ola.url + path}


@pytest.mark.parametrize(
    ("play", "version"), [(edit_handed_over_under_the_next_release, "0.3.0"), (revert_handed_over, "0.4.0")]
)
def test_a_workspace_that_was_handed_over_before_the_upgrade_credits_its_writer(kept, play, version, request):
    scene = kept(play, version)
    staff = scene.staff()
    staff.kari.visit(Service(scene.facts["edit"])).post("/commit")
    names = credited(staff, "roads", scene.facts["road"])
    fails_from_here(request, "its first owner was not recorded")
    assert names == ["ola"]


def approve(staff, edit):
    review = staff.ola.visit(edit)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})


def rebase(edit):
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})


def approvals(scene):
    staff = Staff(scene.start(tls=True))
    roads, paths = staff.root.collection(id="roads"), staff.root.collection(id="paths")
    made = staff.root.add(roads, *(point(n, 60) for n in range(3)))
    staff.root.call("PATCH", f"/collections/{roads}", 200, json={"requireApproval": True})
    whole, told, rebased = edits = [staff.kari.workspace(reviewers=["ola"]) for _ in made]
    for edit, road in zip(edits, made, strict=True):
        edit.commit(delete(roads, road), *([] if edit is whole else [insert(paths, point(10, 60))]))
        approve(staff, edit)
    staff.root.call("DELETE", f"/collections/{paths}", 204)
    for edit in (told, rebased):
        edit.post("/commit", {}, 410, headers=KEYED)
    rebase(rebased)
    return [edit.url for edit in edits]


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_old_approvals_stand_only_for_whole_changes_and_old_refusals_stay(kept, version):
    scene = kept(approvals, version)
    staff = scene.staff()
    whole, told, rebased = (staff.kari.visit(Service(url)) for url in scene.facts)
    whole.post("/commit")
    rebase(told)
    for edit in (told, rebased):
        assert "approvedBy" not in edit.get("")
        edit.post("/commit", status=403)
        approve(staff, edit)
        rebase(edit)
        edit.post("/commit", {}, 410, headers=KEYED)
        edit.post("/commit")
    assert staff.root.ids("roads") == []


def tracked_area(scene):
    live = Service(scene.start().url)
    live.collection(id="roads")
    body = {"name": "edit", "track": {"area": [500_000, 6_650_000, 501_000, 6_652_000]}}
    opened = live.post("/workspaces", body, 201, params={"bbox-crs": "EPSG:25833"})
    edit = Service(f"{live.url}/workspaces/{opened['id']}")
    edit.search("roads")
    inside, _ = live.add("roads", point(15.00002, 60), point(14.99, 60))  # A metre from the west edge.
    assert set(clashes(edit)) == {inside}
    return {"edit": edit.url, "inside": inside}


def test_a_leader_with_another_register_misses_no_clash_of_an_old_read(kept, install):  # noqa: F811
    scene = kept(tracked_area, "0.3.0")
    install("other-register")
    scene.upgraded()
    assert set(clashes(Service(scene.facts["edit"]))) == {scene.facts["inside"]}


def open_edits(scene):
    live = Service(scene.start(3, shard_features=60).url)
    edits = {live.collection(): live.workspace() for _ in range(9)}
    for name, edit in edits.items():
        edit.add(name, point(10, 60))
    return {name: edit.url.removeprefix(live.url) for name, edit in edits.items()}


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.4.0"])
def test_a_rebase_hides_no_deletion_from_an_old_workspace(kept, version):
    scene = kept(open_edits, version)
    cluster = scene.upgraded()
    live = Service(cluster.url)
    # Each node in turn rebases at once, and so mostly before it has heard of the deletion.
    for node, (name, edit) in zip(itertools.cycle(cluster.nodes), reversed(scene.facts.items())):
        live.call("DELETE", f"/collections/{name}", 204)
        Service(node.url).post(f"{edit}/rebase", {"upTo": live.get(f"{edit}/conflicts")["upTo"]})
        live.post(f"{edit}/commit", status=410)


def test_an_old_workspace_lands_after_the_deletion_of_another_collection(kept, request):
    scene = kept(open_edits, "0.2.0")
    live, (other, own, *_) = Service(scene.upgraded().url), scene.facts
    live.call("DELETE", f"/collections/{other}", 204)
    reply = live.call("POST", f"{scene.facts[own]}/commit", None)
    assert reply.ok or f"'{other}' has been deleted" in reply.text
    fails_from_here(request, "it has no list of its collections")
    assert reply.ok


def revert_of_a_null(scene):
    """Format 2 could not mark a workspace's edits as those of a revert."""
    live = Service(scene.start().url)
    houses = live.collection()

    def revert():
        [house] = live.add(houses, point(10, 60, colour=None))
        cleared = live.commit(update(houses, house, colour=None))["commit"]
        reply = live.call("POST", f"/commits/{cleared}/revert", None)
        return reply.status_code == 201 and reply.json()["id"]

    return wait_until(revert, PATIENCE)  # Once every node is known to stamp its commits.


def test_an_old_revert_lists_a_null_that_it_brings_back(kept):
    scene = kept(revert_of_a_null, "0.2.0")
    live = Service(scene.upgraded().url)
    assert '"colour":null' in live.call("GET", f"/workspaces/{scene.facts}/changes", 200).text
