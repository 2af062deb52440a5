"""A copy of a local cluster's folder never reaches the original."""

import shutil
import socket
from urllib.parse import urlsplit

from cluster import varde


def test_a_cluster_that_fails_to_come_up_leaves_running_only_what_ran_before(make_cluster):
    cluster = make_cluster(nodes=3)
    cluster.down()
    cluster.node(3).start()
    with socket.create_server(("127.0.0.1", urlsplit(cluster.nodes[0].url).port)):
        failed = varde("cluster", "up", "--dir", cluster.dir, check=False)
    assert failed.returncode != 0 and "in use" in failed.stderr
    assert [node.id for node in cluster.nodes if node.alive] == [3]


def test_no_node_of_a_copy_starts_beside_the_original(make_cluster, tmp_path):
    cluster, copy = make_cluster(nodes=3), tmp_path / "copy"
    cluster.down()
    shutil.copytree(cluster.dir, copy)
    cluster.node(1).start()
    try:
        for command in (["start", "--node", 3], ["up"], ["restart"]):
            refused = varde("cluster", *command, "--dir", copy, check=False)
            assert refused.returncode != 0 and f"cluster down --dir {cluster.dir}" in refused.stderr
        cluster.down()
        varde("cluster", "up", "--dir", copy)
    finally:
        varde("cluster", "down", "--dir", copy)
