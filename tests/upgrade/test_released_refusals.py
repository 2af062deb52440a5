"""Beside a node of 0.3.0, what its format cannot do safely is refused with the reason."""

import re

import pytest
from api.test_fixed_conversions import install  # noqa: F401
from cluster import varde, wait_until
from service import Service, insert, point
from workspaces.test_workspace_tracking import clashes

from upgrade.releases import V030
from upgrade.test_upgrade import PATIENCE, is_well
from upgrade.test_versions import FORMAT


def upgrade(*nodes):
    for node in nodes:
        node.stop()
        node.start()
        wait_until(lambda node=node: is_well(node), PATIENCE)


def finish(*nodes):
    upgrade(*nodes)
    wait_until(lambda: Service(nodes[0].url).get("/cluster")["format"] == FORMAT, PATIENCE)


@pytest.fixture
def old(make_cluster):
    with V030.installed():
        return make_cluster(nodes=3)


def test_no_rule_ends_until_its_end_can_be_recorded(old):
    live = Service(old.url)
    ruled, plain = live.collection(enforce=True, noOverlap=True), live.collection()
    upgrade(old.nodes[0])
    endings = [
        {"noOverlap": False},
        {"noOverlap": False, "schema": {"properties": {"a": {"type": "string"}}}},
    ]
    for ending in endings:
        assert "upgraded" in live.call("PATCH", f"/collections/{ruled}", 503, json=ending).text
    described = live.call("PATCH", f"/collections/{ruled}", 200, json={"title": "new"}).json()
    assert described["noOverlap"] and "proposedRules" not in described
    live.call("PATCH", f"/collections/{plain}", 200, json={"enforce": True})
    live.collection(enforce=True, notCrossedBy=[plain])
    finish(*old.nodes[1:])
    live.call("PATCH", f"/collections/{ruled}", 200, json=endings[0])


def test_replicas_are_not_lowered_while_an_old_node_may_lead(old):
    live = Service(old.url)
    upgrade(old.nodes[0])
    assert "upgraded" in live.call("PATCH", "/cluster/settings", 503, json={"replicas": 1}).text
    assert live.call("PATCH", "/cluster/settings", 200, json={"repairSeconds": 30}).json()["replicas"] == 3
    finish(*old.nodes[1:])
    live.call("PATCH", "/cluster/settings", 200, json={"replicas": 1})


def test_no_list_of_collections_is_given_without_the_catalogue(make_cluster):
    with V030.installed():
        cluster = make_cluster(nodes=2, replicas=1)
    live = Service(cluster.url)
    live.collection(id="roads")
    wait_until(lambda: {shard["leader"] for shard in cluster.status()["shards"]} == {1, 2}, PATIENCE)
    keeper = cluster.node(cluster.status()["catalogue"]["leader"])
    other = cluster.node(3 - keeper.id)
    upgrade(other)
    other.kill()
    seen = Service(keeper.url, token=True)
    seen.collection(id="wells")
    keeper.kill()
    other.start()
    token = {"Varde-Session": seen.http.headers["Varde-Session"]}
    Service(other.url).call("GET", "/collections", 503, headers=token)
    Service(other.url).call("GET", "/gdal/collections", 503)
    wait_until(lambda: Service(other.url).call("GET", "/collections/roads", None).ok)


def test_a_batch_across_the_upgrade_is_not_reverted_in_part_unasked(make_cluster):
    with V030.installed():
        cluster = make_cluster(nodes=1)
    live, batch = Service(cluster.url), {"Varde-Batch": "job"}
    roads = live.collection(historySeconds=3600)
    before = live.get(f"/collections/{roads}/count")["snapshot"]
    unrecorded = live.commit(insert(roads, point(10, 60)), headers=batch)["ids"]
    varde("cluster", "restart", "--dir", cluster.dir)
    wait_until(lambda: live.get("/cluster", None).get("format") == FORMAT, PATIENCE)
    wait_until(lambda: "commit" in live.commit(insert(roads, point(11, 60)), headers=batch, status=None))

    refusal = live.post(f"/commits/{before}/revert?batch=job", status=422)["detail"]
    [offered] = re.findall(r"use the timestamp (\w+)", refusal)
    opened = live.post(f"/commits/{offered}/revert?batch=job", status=201)
    live.post(f"/workspaces/{opened['id']}/commit")
    assert live.ids(roads) == unrecorded


def test_a_leader_with_another_register_misses_no_clash_of_an_old_read(make_cluster, install):  # noqa: F811
    install("grid")
    with V030.installed():
        cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    live.collection(id="roads")
    body = {"name": "edit", "track": {"area": [500_000, 6_650_000, 501_000, 6_652_000]}}
    opened = live.post("/workspaces", body, 201, params={"bbox-crs": "EPSG:25833"})
    edit = Service(f"{live.url}/workspaces/{opened['id']}")
    edit.search("roads")
    inside, _ = live.add("roads", point(15.00002, 60), point(14.99, 60))  # A metre from the west edge.
    assert set(clashes(edit)) == {inside}
    install("other-register")
    finish(*cluster.nodes)
    assert set(clashes(edit)) == {inside}
