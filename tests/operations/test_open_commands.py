"""Known issues of the `varde` command."""

import socket
import subprocess
from urllib.parse import urlsplit

from cluster import VARDE, varde
from known import fails_from_here


def test_a_command_fails_if_its_output_is_lost(own_map, request):
    arguments = ["count", "roads", "--url", own_map.url]
    assert varde(*arguments).stdout
    with open("/dev/full", "w") as full:
        done = subprocess.run([VARDE, *arguments], stdout=full, timeout=60)
    fails_from_here(request, "standard output is not flushed and checked")
    assert done.returncode != 0


def test_a_cluster_that_fails_to_come_up_leaves_no_node_running(make_cluster, request):
    """Those of a copied folder would talk to the original, whose nodes have the taken ports."""
    cluster = make_cluster(nodes=3)
    cluster.down()
    with socket.create_server(("127.0.0.1", urlsplit(cluster.nodes[0].url).port)):
        failed = varde("cluster", "up", "--dir", cluster.dir, check=False)
    assert failed.returncode != 0 and "in use" in failed.stderr
    running = [node.id for node in cluster.nodes if node.alive]
    fails_from_here(request, "every node is spawned at once, and none is ended on failure")
    assert not running
