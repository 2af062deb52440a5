"""The setting that keeps leaders in one zone."""

from cluster import varde, wait_until
from service import Service


def leading_zones(cluster):
    status = cluster.status()
    zones = {node["id"]: node["zone"] for node in status["nodes"]}
    return {zones.get(group["leader"]) for group in [status["catalogue"], *status["shards"]]}


def test_leaders_gather_in_the_zone_and_return_after_its_outage(make_cluster):
    cluster = make_cluster(nodes=3, zones=3, leader_zone="zone-2")
    live = Service(cluster.url)
    live.call("POST", "/cluster/splits", 204, json={"keys": [f"{key << 56:016x}" for key in range(1, 7)]})
    wait_until(lambda: leading_zones(cluster) == {"zone-2"})

    varde("admin", "settings", "--url", cluster.url, "--leader-zone", "zone-3")
    wait_until(lambda: leading_zones(cluster) == {"zone-3"})

    cluster.nodes[2].kill()
    wait_until(lambda: leading_zones(cluster) <= {"zone-1", "zone-2"})
    cluster.nodes[2].start()
    wait_until(lambda: leading_zones(cluster) == {"zone-3"})

    live.call("PATCH", "/cluster/settings", 200, json={"leaderZone": ""})
    wait_until(lambda: leading_zones(cluster) == {"zone-1", "zone-2", "zone-3"})


def test_a_zone_without_nodes_is_refused_or_named(make_cluster):
    cluster = make_cluster(nodes=1, leader_zone="north")
    assert 'No node is in the leaders\' zone "north"' in varde("status", "--url", cluster.url).stdout
    refusal = Service(cluster.url).call("PATCH", "/cluster/settings", 422, json={"leaderZone": "south"})
    assert "south" in refusal.json()["detail"]
