"""A node that an override under 0.4.0 passed over returns after the upgrade."""

import shutil
from contextlib import ExitStack, contextmanager

import pytest
import requests
from cluster import varde, wait_until
from failures.outvoting import send_rescued
from failures.test_lost_disks import Machines, names, put
from failures.test_old_disks import replace, start_three, status

from upgrade.releases import is_well_as_a_copy
from upgrade.scenes import revived


@contextmanager
def machines_of(scene):
    urls = [f"http://127.0.0.1:{scene.port + 2 * index}" for index in range(5)]
    join = ("--join", ",".join(urls[:3]))
    with ExitStack() as stack:
        machines = revived(
            Machines, root=scene.folder, stack=stack, base=scene.port, running={}, urls=urls, join=join
        )
        yield machines
        for index in list(machines.running):
            machines.kill(index, reboot=True)


def split(url, key):
    return requests.post(f"{url}/cluster/splits", json={"keys": [f"{key:016x}"]}).ok


def rescued(machines, index):
    shutil.rmtree(out := machines.root / "rescued", ignore_errors=True)
    varde(
        "admin", "rescue", "--data", machines.root / str(index), "--url", machines.urls[0], out, check=False
    )
    return next(out.glob("sync-*"), None)


def passed_over(scene):
    """Only node 4, which is down, has the second feature."""
    with machines_of(scene) as machines:
        survivor, other, _, joiner, _ = machines.urls

        def has_moved():
            cluster = requests.get(f"{other}/cluster").json()
            groups = [*cluster["shards"], cluster["catalogue"]]
            return all(sorted(one["replicas"]) == [2, 3, 4] for one in groups)

        def overrule():
            for node in (1, 2, 3):
                varde("admin", "trust-disk", node, "--accept-loss", "--url", survivor, check=False)
            return status(survivor).returncode == 0

        varde("init", "--data", scene.folder / "0")
        start_three(machines)
        machines.kill(0)
        machines.start(3, "--join", other)
        wait_until(lambda: requests.put(f"{other}/cluster/nodes/1/drain").ok)
        wait_until(has_moved, 90)
        wait_until(lambda: split(joiner, 1))
        wait_until(lambda: put(joiner, "second") in (201, 409))
        for index in (3, 1, 2):
            machines.kill(index, reboot=True)
        machines.start(0, *machines.join)
        for index in (1, 2):
            shutil.rmtree(machines.root / str(index))
            replace(machines, index, by=index)
        wait_until(overrule, 60)
        assert names(survivor) == {"first"}


def start_before_node_4(machines, splits=()):
    for index in range(3):
        machines.start(index, *machines.join)
    wait_until(lambda: names(machines.urls[0]) == {"first"}, 60)
    # Nodes that have all just rebooted would take node 4's word that their disks are old, and stop.
    for index in range(3):
        wait_until(lambda: is_well_as_a_copy(machines.urls[0]), 60)
        machines.kill(index)
        machines.start(index, *machines.join)
    wait_until(lambda: is_well_as_a_copy(machines.urls[0]), 60)
    for key in splits:
        wait_until(lambda key=key: split(machines.urls[0], key))
    assert not list(machines.root.glob("*/lane-*/*.aside"))
    machines.start(3, "--join", machines.urls[1])


def test_it_keeps_its_copies(kept):
    with machines_of(kept(passed_over, "0.4.0")) as machines:
        start_before_node_4(machines, splits=(3, 2, 1, 4))  # New shards then outrank the one of node 4.
        survivor = machines.urls[0]
        assert send_rescued(survivor, wait_until(lambda: rescued(machines, 3))).ok
        assert names(survivor) == {"first", "second"}


def test_such_a_copy_can_be_rescued_while_it_outranks_the_clusters_shard(kept):
    with machines_of(kept(passed_over, "0.4.0")) as machines:
        start_before_node_4(machines)
        wait_until(lambda: rescued(machines, 3))
        wait_until(lambda: "set aside" in status(machines.urls[0]).stdout)


def passed_over_member(scene):
    with machines_of(scene) as machines:
        survivor, other = machines.urls[:2]

        def overrule():
            for node in (1, 2):
                varde("admin", "trust-disk", node, "--accept-loss", "--url", survivor, check=False)
            return names(survivor)

        varde("init", "--data", scene.folder / "0")
        start_three(machines)
        machines.kill(0)
        wait_until(lambda: put(other, "second") in (201, 409))
        for index in (2, 1):
            machines.kill(index, reboot=True)
        shutil.rmtree(machines.root / "1")
        machines.start(0, *machines.join)
        replace(machines, 1, by=1)
        assert wait_until(overrule, 60) == {"first"}


@pytest.mark.parametrize("has_started_alone", [False, True])
def test_so_can_one_that_a_leader_would_overwrite_at_once(kept, has_started_alone):
    with machines_of(kept(passed_over_member, "0.4.0")) as machines:
        if has_started_alone:
            machines.start(2, *machines.join)
            machines.kill(2)
        for index in range(3):
            machines.start(index, *machines.join)
        assert "second" in wait_until(lambda: rescued(machines, 2), 60).read_text()
