"""`varde status` advises only a removal that the cluster would accept."""

from cluster import varde, wait_until


def test_a_drained_node_is_no_spare_one(make_cluster):
    cluster = make_cluster(nodes=4)

    def advice(node):
        lines = varde("status", "--url", cluster.url, check=False).stdout.splitlines()
        return next((line for line in lines if f"Node {node} is down" in line), "")

    varde("admin", "drain", 4, "--url", cluster.url)
    wait_until(lambda: sorted(cluster.status()["catalogue"]["replicas"]) == [1, 2, 3])
    wait_until(lambda: [node["replicas"] for node in cluster.status()["nodes"] if node["id"] == 4] == [0])
    for node in (3, 4):
        cluster.node(node).kill()
    wait_until(lambda: "admin remove 4" in advice(4))
    assert "admin remove" not in wait_until(lambda: advice(3))
    wait_until(lambda: "too few" in varde("admin", "remove", 3, "--url", cluster.url, check=False).stderr)
