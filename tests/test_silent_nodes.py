"""No command waits long for a node that is frozen."""

from cluster import varde


def test_a_change_gives_up_on_a_frozen_node(make_cluster):
    [node] = make_cluster(nodes=1).nodes
    node.pause()
    try:
        done = varde("snapshot", "pin", "--url", node.url, check=False, timeout=120)
    finally:
        node.resume()
    assert "it is unknown whether this has been done" in done.stderr
