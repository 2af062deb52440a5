"""Known issues of work that spans an upgrade."""

from access.test_credits import credited
from api.test_fixed_conversions import add_mark, install, shown  # noqa: F401
from cluster import varde, wait_until
from known import fails_from_here
from service import Service, point, update
from staff import Staff

from upgrade.releases import V030, V040
from upgrade.test_released_workspaces import approval_after_wider_rights, upgrade


def test_nodes_with_other_grids_agree_during_an_upgrade(make_cluster, install, request):  # noqa: F811
    install("grid")
    with V030.installed():
        cluster = make_cluster(nodes=2)
    old, new = (Service(node.url) for node in cluster.nodes)
    at = add_mark(old)
    install("no-grid")
    cluster.nodes[1].stop()
    cluster.up()
    refused = new.call("GET", "/collections/marks/items", None).status_code == 503
    same = refused or shown(new) == at
    fails_from_here(request, "the cluster has no recipes until format 4")
    assert same


def test_a_workspace_that_is_handed_over_before_the_upgrade_credits_its_writer(make_cluster, request):
    with V030.installed():
        staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, width=1))
    edit = staff.ola.workspace()
    edit.commit(update(roads, road, width=2))
    with V040.installed():
        varde("cluster", "restart", "--dir", staff.cluster.dir)
    wait_until(lambda: edit.call("PATCH", "", None, json={"owner": "kari"}).ok)
    upgrade(staff.cluster, staff.root)
    staff.kari.visit(edit).post("/commit")
    names = credited(staff, roads, road)
    fails_from_here(request, "its first owner was not recorded")
    assert names == ["ola"]


def test_so_does_a_revert(make_cluster, request):
    with V040.installed():
        staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, width=1))
    commit = staff.root.commit(update(roads, road, width=2))["commit"]
    path = "/workspaces/" + staff.ola.post(f"/commits/{commit}/revert", {}, 201)["id"]
    staff.ola.call("PATCH", path, 200, json={"owner": "kari"})
    upgrade(staff.cluster, staff.root)
    staff.kari.post(path + "/commit")
    names = credited(staff, roads, road)
    fails_from_here(request, "its first owner was not recorded")
    assert names == ["ola"]


def test_a_listing_approves_nothing_if_rights_widen_between_its_pages(make_cluster, request):
    status = approval_after_wider_rights(make_cluster, between_pages=True)
    assert status < 300 or status == 412
    fails_from_here(request, "a cursor that older nodes can read has no room for what it left out")
    assert status == 412
