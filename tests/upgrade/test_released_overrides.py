"""An override that was given under 0.4.0, and a node that it passed over."""

import shutil
from contextlib import ExitStack

import pytest
import requests
from cluster import varde, wait_until
from failures.test_lost_disks import Machines, names, put
from failures.test_old_disks import replace, start_three, status

from upgrade.releases import V040


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def split(url, key):
    return requests.post(f"{url}/cluster/splits", json={"keys": [f"{key:016x}"]}).ok


def test_a_node_that_first_returns_after_the_upgrade_keeps_its_copies(machines):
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
    for key in (3, 2, 1, 4):  # New shards then outrank the shard that only node 4 has.
        wait_until(lambda key=key: split(survivor, key))
    assert not list(machines.root.glob("*/lane-*/*.aside"))
    machines.start(3, "--join", other)

    def rescued():
        shutil.rmtree(out := machines.root / "rescued", ignore_errors=True)
        varde("admin", "rescue", "--data", machines.root / "3", "--url", survivor, out, check=False)
        return next(out.glob("c.geojsonl"), None)

    varde("import", "--collection=c", "--upsert", "--url", survivor, wait_until(rescued))
    assert names(survivor) == {"first", "second"}
