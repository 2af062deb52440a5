"""Landings and approvals by people whose standing in the workspace changes."""

import pytest
from cluster import wait_until
from service import point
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
