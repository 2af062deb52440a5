"""What the administrators' log must have."""

import pytest
from cluster import wait_until
from service import point
from staff import Staff


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def audit(staff, mark):
    """The administrators' log, once it has a later request."""
    log = staff.cluster.nodes[0].log
    staff.hire(mark, role="reader")
    wait_until(lambda: f"/accounts/{mark}" in log.read_text())
    return "\n".join(line for line in log.read_text().splitlines() if "audit:" in line)


def test_an_admins_deletion_in_anothers_workspace_is_logged(staff):
    roads, edit = staff.root.collection(), staff.kari.workspace()
    [road] = edit.add(roads, point(10, 60))
    staff.root.visit(edit).call("DELETE", f"/collections/{roads}/items/{road}", 204)
    lines = audit(staff, "after-deletion")
    assert f"/items/{road}" in lines


def test_a_revoked_admins_attempt_is_logged(staff):
    former = staff.hire("former", role="admin")
    staff.root.call("DELETE", "/accounts/former", 204)
    wait_until(lambda: former.call("GET", "/collections", None).status_code == 401)
    former.call("PUT", "/accounts/spare", 401, json={"role": "admin"})
    lines = audit(staff, "after-attempt")
    assert 'unverified "former" PUT "/accounts/spare" answered 401' in lines
    assert former.secret.split(".")[1] not in lines
