"""A copy that may be newer than the cluster's own is kept, and `varde status` names it."""

import re
import shutil
from contextlib import ExitStack

import pytest
import requests
from cluster import varde, wait_until

from failures.outvoting import send_rescued
from failures.test_lost_disks import Machines, names, put
from failures.test_old_disks import replace, start_three, status


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def test_a_node_that_an_override_did_not_know_of_keeps_its_copies(machines):
    survivor, other, _, joiner, _ = machines.urls
    start_three(machines)
    machines.kill(0)
    machines.start(3, "--join", other)
    wait_until(lambda: requests.put(f"{other}/cluster/nodes/1/drain").ok)

    def has_moved():
        cluster = requests.get(f"{other}/cluster").json()
        return all(sorted(one["replicas"]) == [2, 3, 4] for one in [*cluster["shards"], cluster["catalogue"]])

    wait_until(has_moved, 90)
    wait_until(lambda: put(joiner, "second") in (201, 409))
    for index in (3, 1, 2):
        machines.kill(index)
    machines.start(0, *machines.join)
    for index in (1, 2):
        shutil.rmtree(machines.root / str(index))
        replace(machines, index, by=index)

    def overrule():
        for node in (1, 2, 3):
            varde("admin", "trust-disk", node, "--accept-loss", "--url", survivor, check=False)
        return status(survivor).returncode == 0

    wait_until(overrule, 60)
    assert names(survivor) == {"first"}
    machines.start(3, "--join", other)

    def files_named():
        said = status(survivor)
        files = re.findall(r"lane-\d/\d+\.aside(?=, a copy of shard)", said.stdout)
        return said.returncode == 2 and "Node 4 has set copies aside" in said.stdout and files

    assert all((machines.root / "3" / name).exists() for name in wait_until(files_named))

    def rescued():
        shutil.rmtree(out := machines.root / "rescued", ignore_errors=True)
        varde("admin", "rescue", "--data", machines.root / "3", "--url", survivor, out)
        return next(out.glob("sync-*"), None)

    assert send_rescued(survivor, wait_until(rescued)).ok
    assert names(survivor) == {"first", "second"}

    def give_them_up():
        for file in machines.root.glob("3/lane-*/*.aside"):
            file.unlink()
        return status(survivor).returncode == 0

    wait_until(give_them_up, 60)
