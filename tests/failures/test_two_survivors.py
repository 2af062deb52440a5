"""An override where an old copy of a shard and a later one are both left."""

import time

from cluster import varde, wait_until
from service import Service, point


def test_the_later_copy_wins_although_both_have_missed_a_split(make_cluster):
    cluster = make_cluster(nodes=5, threads=1)
    node, live = cluster.node, Service(cluster.node(5).url)

    def write_once_on(nodes, value):
        wait_until(
            lambda: all(sorted(one["replicas"]) == nodes for one in live.get("/cluster")["shards"]), 90
        )
        time.sleep(3)
        live.add(collection, point(-100, -40, value=value), point(100, 40, value=value))
        time.sleep(3)  # For the third replica.

    collection = live.collection()
    for id in (4, 5):
        live.call("PUT", f"/cluster/nodes/{id}/drain", 204)
    write_once_on([1, 2, 3], "old")
    node(1).kill()
    time.sleep(2)
    live.call("DELETE", "/cluster/nodes/4/drain", 204)
    live.call("PUT", "/cluster/nodes/1/drain", 204)
    write_once_on([2, 3, 4], "new")
    node(4).reboot()
    time.sleep(2)
    live.call("POST", "/cluster/splits", 204, json={"keys": ["2000000000000000"]})
    time.sleep(4)
    for id in (2, 3):
        node(id).kill()
    for id in (2, 3):
        node(id).wipe()
    for id in (1, 4, 2, 3):
        varde("cluster", "start", "--dir", cluster.dir, "--node", id, check=False)
    time.sleep(8)
    for gap in (3, 0, 0):
        for one in cluster.nodes:
            Service(one.url).call(
                "POST", f"/cluster/nodes/{one.id}/trust-disk", 200, json={"acceptLoss": True}
            )
            time.sleep(gap)
        time.sleep(3)
    time.sleep(5)
    values = sorted(feature["properties"]["value"] for feature in live.features(collection))
    assert values == ["new", "new", "old", "old"]
