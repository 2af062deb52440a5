"""A restore revives no node's certificate."""

import shutil

import pytest
from api.test_access import Secured, tls_node
from cluster import wait_until


def renew(cluster):
    cluster.down()
    shutil.rmtree(cluster.dir / "tls/node-1")
    cluster.up()


def assert_cannot_join(secured, tls, data):
    with tls_node(secured, data, tls / "node-1") as node:
        assert "certificate has been revoked" in node.communicate(timeout=30)[1]


@pytest.fixture(params=["backup", "archive"])
def saved(request, make_cluster, tmp_path):
    """The command that restores a cluster, and its keys from before it renewed them."""
    kind = request.param
    source, folder = Secured(make_cluster(nodes=1, tls=True)), tmp_path / kind
    source.ask("POST", "/collections", source.root, json={"id": "poles"}).raise_for_status()
    stolen = shutil.copytree(source.tls, tmp_path / "stolen")
    restore = ["restore", folder]
    if kind == "archive":  # The moment is before the revocation.
        source.run("archive", "start", folder, "--step", "1s")
        spans = wait_until(lambda: source.ask("GET", "/cluster/archive", source.root).json()["restorable"])
        restore += ["--at", spans[0]["to"]]
    renew(source.cluster)
    assert_cannot_join(source, stolen, tmp_path / "thief")
    source.run(*(["backup", folder] if kind == "backup" else ["archive", "stop"]))
    source.cluster.down()
    return restore, stolen


def new_cluster_with(make_cluster, tls):
    cluster = make_cluster(nodes=1, tls=True)
    cluster.down()
    shutil.rmtree(cluster.dir / "tls")
    shutil.copytree(tls, cluster.dir / "tls")
    cluster.up()
    return Secured(cluster)


def test_a_member_with_a_revoked_certificate_is_named(saved, make_cluster):
    restore, stolen = saved
    target = new_cluster_with(make_cluster, stolen)
    refused = target.run(*restore, check=False)
    assert refused.returncode == 1 and "node 1 " in refused.stderr and "varde certs" in refused.stderr
    renew(target.cluster)
    target.run(*restore)
    target.ask("GET", "/collections/poles", target.root).raise_for_status()


def test_a_revoked_certificate_cannot_join_the_restored_cluster(saved, make_cluster, tmp_path):
    restore, stolen = saved
    authority = shutil.copytree(stolen, tmp_path / "authority", ignore=shutil.ignore_patterns("node-1"))
    target = new_cluster_with(make_cluster, authority)
    target.run(*restore)
    assert_cannot_join(target, stolen, tmp_path / "thief")
