"""Known issues of archives."""

import shutil
from contextlib import ExitStack

from cluster import varde, wait_until
from failures.test_lost_disks import Machines, replicas
from known import ever, fails_from_here
from service import Service

from backup.test_archive import archived, spans, start
from backup.test_kept_moments import add_road, roads_in, trouble
from backup.test_lost_parts import await_upkeep, is_listed


def test_a_founder_from_its_days_alone_archives_no_false_moments(tmp_path, state_home, request):
    folder, disk = tmp_path / "archive", tmp_path / "0"
    with ExitStack() as stack:
        machines = Machines(tmp_path, stack)
        machines.start(0)
        live = Service(machines.urls[0])
        live.collection(id="roads")
        start(live, folder)
        folder.rename(tmp_path / "unmounted")  # So that no link tells of the growth.
        machines.kill(0)
        shutil.copytree(disk, tmp_path / "image")
        machines.start(0)
        for index in (1, 2):
            machines.start(index, *machines.join)
        wait_until(lambda: replicas(live.url) == {3})
        commit = add_road(live)
        for index in (0, 1, 2):
            machines.kill(index, reboot=True)
        for gone in (disk, state_home):
            shutil.rmtree(gone)
        (tmp_path / "image").rename(disk)
        (tmp_path / "unmounted").rename(folder)
        machines.start(0)
        wait_until(lambda: live.call("GET", "/cluster/archive", None).ok)
        listed = ever(lambda: is_listed(live, commit))
    varde("backup", "verify", folder)
    fails_from_here(request, "neither its disk nor the archive knows that the cluster grew")
    assert not listed or roads_in(folder, "--at", commit) == 1


def test_a_lost_index_is_still_trouble_for_the_next_archiver(make_cluster, tmp_path, request):
    cluster, folder = make_cluster(nodes=1), tmp_path / "archive"
    live = Service(cluster.url)
    live.collection(id="roads")
    start(live, folder)
    moment = archived(live, add_road(live))
    [index] = folder.glob(f"index/{0:016x}-{'?' * 16}")
    index.unlink()
    wait_until(lambda: spans(live) and not is_listed(live, moment))
    wait_until(lambda: "an index is missing" in trouble(live))
    cluster.nodes[0].kill()
    cluster.up()
    live = Service(cluster.url)
    archived(live, add_road(live))
    fails_from_here(request, "the record does not say why there is a gap")
    assert ever(lambda: "an index is missing" in trouble(live), 5)


def test_an_index_that_is_lost_while_the_archive_is_stopped_is_trouble(own_map, tmp_path, request):
    folder = tmp_path / "archive"
    start(own_map, folder)
    moment = archived(own_map, add_road(own_map))
    varde("archive", "stop", "--url", own_map.url)
    [index] = folder.glob(f"index/{0:016x}-{'?' * 16}")
    index.unlink()
    start(own_map, folder)
    await_upkeep(own_map, folder)
    assert not is_listed(own_map, moment)
    fails_from_here(request, "a new start does not know what was listed before")
    assert "an index is missing" in trouble(own_map)
