"""No command waits long for a node that is frozen."""

from cluster import varde
from relay import relay_to


def test_a_change_gives_up_on_a_frozen_node(make_cluster):
    [node] = make_cluster(nodes=1).nodes
    node.pause()
    try:
        done = varde("snapshot", "pin", "--url", node.url, check=False, timeout=120)
    finally:
        node.resume()
    assert "it is unknown whether this has been done" in done.stderr


def test_a_read_is_repeated_when_a_balancer_has_given_it_to_a_frozen_node(make_cluster):
    with relay_to(make_cluster(nodes=1).url) as balancer:
        balancer.stalls = [3600]
        assert "All is well" in varde("status", "--url", balancer.url, timeout=100).stdout
