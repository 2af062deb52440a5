"""Known issues of work that spans an upgrade from 0.3.0."""

from api.test_fixed_conversions import add_mark, install, shown  # noqa: F401
from known import fails_from_here
from service import Service

from upgrade.releases import V030


def test_nodes_with_other_grids_agree_during_an_upgrade(make_cluster, install, request):  # noqa: F811
    install("grid")
    with V030.installed():
        cluster = make_cluster(nodes=2)
    old, new = (Service(node.url) for node in cluster.nodes)
    at = add_mark(old)
    install("no-grid")
    cluster.nodes[1].stop()
    cluster.up()
    refused = new.call("GET", "/collections/marks/items", None).status_code == 503
    same = refused or shown(new) == at
    fails_from_here(request, "the cluster has no recipes until format 4")
    assert same
