"""Overrides that were given under 0.4.0, and a node that one passed over."""

import shutil
from contextlib import ExitStack, nullcontext

import pytest
import requests
from cluster import varde, wait_until
from failures.test_lost_disks import ITEMS, Machines, names, put
from failures.test_old_disks import replace, start_three, status
from failures.test_overrides import TEARABLE, is_well, searches_agree_with_reads, tear

from upgrade.releases import V040


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def split(url, key):
    return requests.post(f"{url}/cluster/splits", json={"keys": [f"{key:016x}"]}).ok


def rescued(machines, index=3):
    shutil.rmtree(out := machines.root / "rescued", ignore_errors=True)
    varde(
        "admin", "rescue", "--data", machines.root / str(index), "--url", machines.urls[0], out, check=False
    )
    return next(out.glob("c.geojsonl"), None)


def pass_over_and_upgrade(machines):
    """Only node 4, which is still down, has the second feature."""
    survivor, other, _, joiner, _ = machines.urls

    def has_moved():
        cluster = requests.get(f"{other}/cluster").json()
        return all(sorted(one["replicas"]) == [2, 3, 4] for one in [*cluster["shards"], cluster["catalogue"]])

    def overrule():
        for node in (1, 2, 3):
            varde("admin", "trust-disk", node, "--accept-loss", "--url", survivor, check=False)
        return status(survivor).returncode == 0

    with V040.installed():
        start_three(machines)
        machines.kill(0)
        machines.start(3, "--join", other)
        wait_until(lambda: requests.put(f"{other}/cluster/nodes/1/drain").ok)
        wait_until(has_moved, 90)
        wait_until(lambda: split(joiner, 1))
        wait_until(lambda: put(joiner, "second") in (201, 409))
        for index in (3, 1, 2):
            machines.kill(index)
        machines.start(0, *machines.join)
        for index in (1, 2):
            shutil.rmtree(machines.root / str(index))
            replace(machines, index, by=index)
        wait_until(overrule, 60)
    for index in range(3):
        machines.kill(index)
        machines.start(index, *machines.join)
        wait_until(lambda: status(survivor).returncode == 0, 60)
    assert names(survivor) == {"first"}


def test_a_node_that_first_returns_after_the_upgrade_keeps_its_copies(machines):
    survivor, other = machines.urls[:2]
    pass_over_and_upgrade(machines)
    for key in (3, 2, 1, 4):  # New shards then outrank the shard that only node 4 has.
        wait_until(lambda key=key: split(survivor, key))
    assert not list(machines.root.glob("*/lane-*/*.aside"))
    machines.start(3, "--join", other)

    varde("import", "--collection=c", "--upsert", "--url", survivor, wait_until(lambda: rescued(machines)))
    assert names(survivor) == {"first", "second"}


def test_such_a_copy_can_be_rescued_while_it_outranks_the_clusters_shard(machines):
    survivor, other = machines.urls[:2]
    pass_over_and_upgrade(machines)
    machines.start(3, "--join", other)
    wait_until(lambda: rescued(machines))
    wait_until(lambda: "set aside" in status(survivor).stdout)


def test_so_can_one_that_a_leader_would_overwrite_at_once(machines):
    survivor, other = machines.urls[:2]

    def overrule():
        for node in (1, 2):
            varde("admin", "trust-disk", node, "--accept-loss", "--url", survivor, check=False)
        return names(survivor)

    with V040.installed():
        start_three(machines)
        machines.kill(0)
        wait_until(lambda: put(other, "second") in (201, 409))
        for index in (2, 1):
            machines.kill(index)
        shutil.rmtree(machines.root / "1")
        machines.start(0, *machines.join)
        replace(machines, 1, by=1)
        assert wait_until(overrule, 60) == {"first"}
    for index in range(2):
        machines.kill(index)
        machines.start(index, *machines.join)
        wait_until(lambda: names(survivor))
    machines.start(2, *machines.join)
    assert "second" in wait_until(lambda: rescued(machines, 2)).read_text()


@pytest.mark.parametrize("upgraded", [(1,), (1, 4)])
def test_mixed_versions_mend_what_an_old_nodes_override_has_torn(make_cluster, upgraded):
    def start(node):
        with nullcontext() if node.id in upgraded else V040.installed():
            node.start()

    with V040.installed():
        cluster = make_cluster(**TEARABLE)
    cluster.node(4).stop()
    start(cluster.node(4))
    tear(cluster, start)
    old = cluster.node(2).url

    def overrule():
        with V040.installed():
            for node in (2, 3):
                varde("admin", "trust-disk", node, "--accept-loss", "--url", old, check=False)
        # That release may pass over an upgraded node's copy, which then stays a problem until it is given up.
        for node in upgraded:
            for copy in cluster.node(node).data.glob("lane-*/*.aside"):
                copy.unlink()
        return is_well(old) and requests.get(old + ITEMS).ok

    wait_until(overrule, 60)
    assert cluster.status()["format"] == V040.format
    assert any("were mended" in node.log.read_text() for node in cluster.nodes)
    for node in cluster.nodes:
        assert searches_agree_with_reads(node.url)
