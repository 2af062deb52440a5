"""Open bugs of an upgrade from the last release. `make test-upgrade` builds that program."""

from cluster import wait_until
from known import fails_from_here
from service import Service

from upgrade.releases import last_release
from upgrade.test_upgrade import PATIENCE, is_well


def test_a_tile_rule_with_a_new_function_waits_for_the_last_node(request, make_cluster):
    with last_release():
        cluster = make_cluster(nodes=3)
    name, first = Service(cluster.url).collection(), cluster.nodes[0]
    first.stop()
    first.start()
    wait_until(lambda: is_well(first), PATIENCE)
    rules = {"tiles": [{"filter": "GEOMETRY_TYPE(geometry) = 'Point'"}]}
    reply = Service(first.url).call("PATCH", f"/collections/{name}", None, json=rules)
    fails_from_here(request, "it is stored, and the old nodes then refuse that collection's tiles")
    assert "upgraded" in reply.text
