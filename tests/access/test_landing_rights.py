"""Landings and approvals by people whose standing in the workspace changes."""

import pytest
from cluster import wait_until
from service import Service, delete, point, update
from staff import Staff

KEYED = {"Idempotency-Key": "k"}


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def test_a_demoted_admins_repeat_of_a_landing_gets_no_final_refusal(staff):
    staff.root.call("PUT", "/groups/chiefs", 204, json={"role": "admin"})
    boss, edit = staff.hire("boss", role="editor", groups=["chiefs"]), staff.kari.workspace()
    edit.add(staff.root.collection(), point(10, 60))
    boss.visit(edit).post("/commit", headers=KEYED)
    staff.root.call("PUT", "/groups/chiefs", 204, json={"role": "editor"})
    wait_until(lambda: boss.call("GET", "/accounts", None).status_code == 403)
    again = boss.visit(edit).call("POST", "/commit", None, headers=KEYED)
    assert again.ok or "WWW-Authenticate" in again.headers


def test_a_landing_that_got_a_final_refusal_does_not_land_later(staff):
    edit = staff.kari.workspace()
    edit.add(staff.root.collection(), point(10, 60))
    refused = staff.ola.visit(edit).call("POST", "/commit", 403, headers=KEYED)
    edit.call("PATCH", "", 200, json={"editors": ["ola"]})
    again = staff.ola.visit(edit).call("POST", "/commit", None, headers=KEYED)
    assert again.status_code == 403 or "WWW-Authenticate" in refused.headers


def test_an_admin_cannot_approve_what_he_has_handed_over(staff):
    edit = staff.kari.workspace()
    edit.add(staff.root.collection(requireApproval=True), point(10, 60))
    as_admin = staff.root.visit(edit)
    as_admin.call("PATCH", "", 200, json={"owner": "ola"})
    reply = as_admin.call("POST", "/approval", None, json={"shown": as_admin.get("/changes")["shown"]})
    assert reply.status_code == 403


def test_a_landing_that_lacks_approval_gets_a_final_refusal(staff):
    edit = staff.kari.workspace()
    edit.add(staff.root.collection(requireApproval=True), point(10, 60))
    for _ in range(2):
        assert "WWW-Authenticate" not in edit.call("POST", "/commit", 403, headers=KEYED).headers


def test_a_revert_that_lists_no_change_deletes_nothing_unapproved(staff):
    wells = staff.root.collection(ids="client")
    staff.root.add(wells, {**point(10, 60, depth=1), "id": "a"})
    changed = staff.root.commit(update(wells, "a", depth=2))["commit"]
    staff.root.commit(delete(wells, "a"))
    opened = staff.kari.post(f"/commits/{changed}/revert", {}, 201)
    revert = staff.kari.visit(Service(f"{staff.kari.url}/workspaces/{opened['id']}"))
    revert.commit(delete(wells, "a"))
    staff.root.add(wells, {**point(10, 60, depth=2), "id": "a"})
    staff.root.call("PATCH", f"/collections/{wells}", 200, json={"requireApproval": True})
    assert revert.get("/changes")["changes"] == []
    revert.call("POST", "/commit", 409)
    staff.root.item(wells, "a")
