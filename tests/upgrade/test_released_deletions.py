"""What an older format cannot keep, or bring back safely, waits for the end of the upgrade."""

from api.test_undelete import kept
from cluster import varde, wait_until
from service import Service, point

from upgrade.releases import from_each_release
from upgrade.test_upgrade import PATIENCE, is_well
from upgrade.test_versions import FORMAT


@from_each_release
def test_a_collection_that_is_deleted_at_an_upgraded_node_can_come_back(make_cluster, release):
    with release.installed():
        cluster = make_cluster(nodes=3)
    live = Service(cluster.nodes[0].url)
    roads = live.collection()
    made = live.add(roads, point(10, 60))

    def upgrade(nodes):
        for node in nodes:
            node.stop()
            node.start()
            wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)

    upgrade(cluster.nodes[:1])
    if release.format < 4:
        refused = live.call("DELETE", f"/collections/{roads}", 503).json()
    else:
        live.call("DELETE", f"/collections/{roads}", 204)
        number = kept(live)[roads]["number"]
        refused = live.post(f"/cluster/deleted-collections/{number}/undelete", {"as": roads}, 503)
    assert "upgrade" in refused["detail"]
    upgrade(cluster.nodes[1:])
    wait_until(lambda: cluster.status()["format"] == FORMAT, PATIENCE)
    if release.format < 4:
        live.call("DELETE", f"/collections/{roads}", 204)
    varde("collection", "undelete", "--url", live.url, roads, "--as", roads)
    assert live.ids(roads) == made
