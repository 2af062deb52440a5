"""Known issues of rights, guests and the administrators' log."""

import pytest
from cluster import wait_until
from gis import GDAL, linked
from known import fails_from_here
from service import point
from staff import Staff

KEYED = {"Idempotency-Key": "k"}


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def test_a_demoted_admins_repeat_of_a_landing_gets_no_final_refusal(staff, request):
    staff.root.call("PUT", "/groups/chiefs", 204, json={"role": "admin"})
    boss, edit = staff.hire("boss", role="editor", groups=["chiefs"]), staff.kari.workspace()
    edit.add(staff.root.collection(), point(10, 60))
    boss.visit(edit).post("/commit", headers=KEYED)
    staff.root.call("PUT", "/groups/chiefs", 204, json={"role": "editor"})
    wait_until(lambda: boss.call("GET", "/accounts", None).status_code == 403)
    again = boss.visit(edit).call("POST", "/commit", None, headers=KEYED)
    fails_from_here(request, "rights are checked before the key's record")
    assert again.ok or "WWW-Authenticate" in again.headers


def test_a_landing_that_got_a_final_refusal_does_not_land_later(staff, request):
    edit = staff.kari.workspace()
    edit.add(staff.root.collection(), point(10, 60))
    refused = staff.ola.visit(edit).call("POST", "/commit", 403, headers=KEYED)
    edit.call("PATCH", "", 200, json={"editors": ["ola"]})
    again = staff.ola.visit(edit).call("POST", "/commit", None, headers=KEYED)
    fails_from_here(request, "that refusal is not recorded under the key")
    assert again.status_code == 403 or "WWW-Authenticate" in refused.headers


def test_an_admin_cannot_approve_what_he_has_handed_over(staff, request):
    edit = staff.kari.workspace()
    edit.add(staff.root.collection(requireApproval=True), point(10, 60))
    as_admin = staff.root.visit(edit)
    as_admin.call("PATCH", "", 200, json={"owner": "ola"})
    reply = as_admin.call("POST", "/approval", None, json={"shown": as_admin.get("/changes")["shown"]})
    fails_from_here(request, "only the former owner is barred")
    assert reply.status_code == 403


def test_a_guests_reads_store_nothing(make_cluster, request):
    one = Staff(make_cluster(nodes=1, tls=True))
    wells, nobody = one.root.collection(), one.bearer("")
    one.root.add(wells, point(10, 60, depth=1))
    one.root.call("PUT", "/groups/anonymous", 204, json={"role": "reader", "collections": [wells]})
    wait_until(lambda: nobody.call("GET", f"/collections/{wells}", None).ok)
    nobody.http.headers.update(GDAL)

    def logged():
        logs = one.cluster.nodes[0].data.glob("lane-*/*.log")
        return sum(len(log.read_bytes().replace(b"\0", b"")) for log in logs)

    before = logged()
    for _ in range(400):
        described = nobody.get(f"/collections/{wells}")
        nobody.get(linked(described, "describedBy"))
        nobody.get(linked(described, "items"), limit=10)
    grown = logged() - before
    fails_from_here(request, "each opening of a layer is noted, whoever asks")
    assert grown < 30_000
