"""Old disks that no node can tell from a power cut. src/replica/README.md has the arguments."""

import shutil
from contextlib import ExitStack

import pytest
from cluster import varde, wait_until
from test_lost_disks import Machines, make_collection, names, put
from test_old_disks import start_three


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


class OldMapError(Exception):
    """The wrong answer itself, so that a failed set-up is no expected failure."""


def expect(url, wanted):
    if wait_until(lambda: names(url)) != wanted:
        raise OldMapError


def keep_images(machines, indexes):
    for index in indexes:
        machines.kill(index)
        shutil.copytree(machines.root / str(index), machines.root / f"image-{index}")
        machines.start(index, *machines.join)
        wait_until(lambda: varde("status", "--url", machines.urls[0], check=False).returncode == 0)


def restore_images(machines, indexes):
    for index in indexes:
        shutil.rmtree(machines.root / str(index))
        (machines.root / f"image-{index}").rename(machines.root / str(index))


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="nothing tells it that the cluster has grown")
def test_a_founders_whole_machine_from_its_days_alone_that_no_peer_reaches(machines, state_home):
    machines.grow_and_restore_the_first_image(reboot=True)
    shutil.rmtree(state_home)
    machines.start(0)
    expect(machines.urls[0], {"alone", "grown"})


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="no disk or process remembers the commit")
def test_two_old_disks_after_a_reboot_of_all_three(machines):
    start_three(machines)
    keep_images(machines, (0, 1))
    machines.kill(2, reboot=True)
    wait_until(lambda: put(machines.urls[0], "second") in (201, 409))
    for index in (0, 1):
        machines.kill(index, reboot=True)
    restore_images(machines, (0, 1))
    for index in range(3):
        machines.start(index, *machines.join)
    expect(machines.urls[0], {"first", "second"})


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="the cluster calls no node that it has removed")
def test_all_former_members_return_from_images_after_their_removal(make_cluster):
    cluster = make_cluster()
    former = cluster.nodes
    assert make_collection(cluster.url) == put(cluster.url, "first") == 201
    cluster.down()
    shutil.copytree(cluster.dir, cluster.dir.with_name("images"))
    cluster.up(nodes=6)
    present = cluster.node(4).url
    for node in former:
        wait_until(
            lambda n=node.id: varde("admin", "remove", n, "--url", present, check=False).returncode == 0
        )
    wait_until(lambda: put(present, "second") in (201, 409))
    wait_until(lambda: not any(node.alive for node in former))
    try:
        varde("cluster", "up", "--dir", cluster.dir.with_name("images"))
        expect(former[0].url, {"first", "second"})
    finally:
        varde("cluster", "down", "--dir", cluster.dir.with_name("images"))
