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


@pytest.mark.xfail(strict=True, reason="merges that do not fit one log entry take a rebase first")
def test_a_commit_that_merges_very_much_does_not_move_the_base(live, roads):
    ids = live.add(roads, *(point(n, 1, text="x" * 2_000_000) for n in range(2)))
    edit = live.workspace()
    base = edit.get("")["base"]
    edit.commit(*(update(roads, id, a=1) for id in ids))
    live.commit(*(update(roads, id, b=1) for id in ids))
    edit.post("/commit")
    assert edit.get("")["base"] == base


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
