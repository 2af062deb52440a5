"""A session whose commits a restore has lost is told so once, whatever it asks first."""

import sys

import pytest
from cluster import ROOT, varde
from service import Service, point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde as library


@pytest.fixture(scope="module")
def lost(make_module_cluster, tmp_path_factory):
    """A backup, and a session that has committed since."""
    folder = tmp_path_factory.mktemp("lost") / "backup"
    old = Service(make_module_cluster(nodes=1).url, token=True)
    old.collection(id="wells")
    varde("backup", "--url", old.url, folder)
    old.add("wells", point(1, 1))
    return folder, old.http.headers["Varde-Session"]


def test_no_other_reply_takes_its_token_away(lost, make_cluster):
    folder, token = lost
    cluster = make_cluster(nodes=1)
    tablet = Service(cluster.url, token=True)
    tablet.http.headers["Varde-Session"] = token
    tablet.search("wells", 404)
    varde("restore", "--url", cluster.url, folder)
    tablet.get("/cluster/nodes")
    tablet.add("wells", point(2, 2))
    tablet.search("wells", 410)
    assert len(tablet.ids("wells")) == 1


def test_every_node_tells_it_at_once_and_so_does_python(lost, make_cluster):
    folder, token = lost
    cluster = make_cluster()
    varde("restore", "--url", cluster.url, folder)
    for node in cluster.nodes:
        Service(node.url).call("GET", "/collections/wells/items", 410, headers={"Varde-Session": token})
    client = library.Client(cluster.url, session=token)
    with pytest.raises(library.HistoryGone):
        client.search("wells")
    assert client.search("wells") == []
