"""Bugs of workspaces that are still open. None loses a confirmed value."""

import pytest
from service import point, update
from staff import Staff


@pytest.mark.xfail(strict=True, reason="an edit that has had over 32 states no longer merges")
def test_a_feature_that_was_patched_often_merges_with_another_field(live, roads):
    (id,) = live.add(roads, point(1, 1, a=0, b=0))
    edit = live.workspace()
    for n in range(40):
        edit.commit(update(roads, id, a=n))
    live.commit(update(roads, id, b=1))
    edit.post("/commit")


@pytest.mark.xfail(strict=True, reason="a write that changed nothing lands as a version")
def test_history_names_no_approver_for_a_write_that_was_not_shown(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    deeds = staff.kari.collection(historySeconds=3600)
    changed, saved = staff.kari.add(deeds, point(1, 1, a=1), point(2, 2, a=1))
    edit = staff.kari.workspace(reviewers=["ola"])
    edit.commit(update(deeds, changed, a=2), update(deeds, saved, a=1))
    ola = staff.ola.visit(edit)
    ola.post("/approval", {"shown": ola.get("/changes")["shown"]})
    edit.post("/commit")
    versions = staff.kari.get(f"/collections/{deeds}/items/{saved}/history")["versions"]
    assert not any("approver" in version for version in versions)
