"""Known issues of work that spans an upgrade from 0.3.0."""

from access.test_open_credits import credited
from cluster import varde, wait_until
from known import fails_from_here
from service import Service, insert, point, update
from staff import Staff

from upgrade.releases import V030
from upgrade.test_upgrade import PATIENCE
from upgrade.test_versions import FORMAT


def upgrade(cluster, admin):
    varde("cluster", "restart", "--dir", cluster.dir)
    wait_until(lambda: admin.get("/cluster", None).get("format") == FORMAT, PATIENCE)


def test_a_batch_across_an_upgrade_is_reverted_whole_or_not_at_all(make_cluster, request):
    with V030.installed():
        cluster = make_cluster(nodes=1)
    live, batch = Service(cluster.url), {"Varde-Batch": "job"}
    roads = live.collection(historySeconds=3600)
    before = live.get(f"/collections/{roads}/count")["snapshot"]
    live.commit(insert(roads, point(10, 60)), headers=batch)
    upgrade(cluster, live)
    wait_until(lambda: "commit" in live.commit(insert(roads, point(11, 60)), headers=batch, status=None))
    opened = live.call("POST", f"/commits/{before}/revert?batch=job", None)
    assert opened.status_code < 500
    if opened.ok:
        live.post(f"/workspaces/{opened.json()['id']}/commit")
    left = live.ids(roads)
    fails_from_here(request, "0.3.0 drops the batch's name, and the revert does not refuse that time")
    assert not opened.ok or not left


def test_an_old_workspace_that_is_handed_over_credits_its_writer(make_cluster, request):
    with V030.installed():
        staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, width=1))
    edit = staff.ola.workspace()
    edit.commit(update(roads, road, width=2))
    upgrade(staff.cluster, staff.root)
    wait_until(lambda: edit.call("PATCH", "", None, json={"owner": "kari", "editors": ["ola"]}).ok)
    staff.kari.visit(edit).post("/commit")
    names = credited(staff, roads, road)
    fails_from_here(request, "an edit without writers goes to the present owner")
    assert "ola" in names
