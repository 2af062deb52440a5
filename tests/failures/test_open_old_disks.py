"""Old disks that no node can tell from a power cut. src/replication/README.md has the arguments."""

import shutil
from contextlib import ExitStack

import pytest
from cluster import varde, wait_until

from failures.test_lost_disks import Machines, make_collection, names, put
from failures.test_old_disks import (
    give_up_two_nodes,
    remove_all_members,
    start_three,
)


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


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="to them it is a power cut")
def test_all_former_members_return_from_images_while_no_present_one_reaches_them(make_cluster):
    cluster = make_cluster()
    url, images = cluster.url, remove_all_members(cluster)
    cluster.down()
    try:
        varde("cluster", "up", "--dir", images)
        expect(url, {"first", "second"})
    finally:
        varde("cluster", "down", "--dir", images)


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="neither knows of the other, or of any peer")
def test_twins_of_a_single_node(machines, tmp_path):
    machines.start(0)
    assert make_collection(machines.urls[0]) == 201
    machines.kill(0)
    shutil.copytree(tmp_path / "0", tmp_path / "3")
    for index in (0, 3):
        machines.start(index)
    wait_until(lambda: put(machines.urls[0], "first") in (201, 409))
    wait_until(lambda: put(machines.urls[3], "second") in (201, 409))
    expect(machines.urls[0], {"first", "second"})


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="only the operator can know that the disk is old")
def test_an_override_on_a_founders_whole_machine_from_its_days_alone(machines, state_home):
    machines.grow_and_restore_the_first_image(reboot=True, with_caches=True)
    shutil.rmtree(state_home)
    machines.start(0, *machines.join)
    varde("admin", "trust-disk", 1, "--accept-loss", "--url", machines.urls[0])
    expect(machines.urls[0], {"alone", "grown"})


@pytest.mark.xfail(strict=True, raises=OldMapError, reason="to them, the third node has merely died")
def test_nodes_that_an_override_gave_up_return_while_nobody_reaches_them(machines):
    notes = give_up_two_nodes(machines)
    for index in (0, 3, 4):
        machines.kill(index)
    for note, kept in notes.items():  # As on machines of their own.
        note.write_bytes(kept)
    for index in (1, 2):
        machines.start(index, *machines.join)
    expect(machines.urls[1], {"first", "second"})
