"""An archive keeps every moment that it has listed, and says so when it cannot have one."""

import shutil
import time

import pytest
from cluster import varde, wait_until
from history_helpers import start_with_a_wrong_clock
from service import Service, insert, point

from backup.mock_bucket import PLACE, error
from backup.test_archive import archived, refusal, spans, start

MOUNTED = "/proc/self/cwd/mount/archive"


def add_road(live):
    return live.commit(insert("roads", point(1, 1)))["commit"]


def roads_in(folder, *options):
    return int(varde("backup", "verify", folder, *options).stdout.split("roads: ")[1].split()[0])


def trouble(live):
    return live.get("/cluster/archive").get("trouble", "")


def outlast_upkeep(live):
    for _ in range(40):
        archived(live, live.commit(insert("paths", point(1, 1)))["commit"])


def test_stop_fails_without_its_last_link_unless_forced(own_map, tmp_path):
    start(own_map, tmp_path / "archive")
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    add_road(own_map)
    assert "--force" in refusal("archive", "stop", "--url", own_map.url)
    assert "mounted" in trouble(own_map)
    assert "lacks the latest commits" in varde("archive", "stop", "--url", own_map.url, "--force").stdout
    own_map.get("/cluster/archive", 404)


def test_a_start_after_a_stop_has_the_earlier_terms(own_map, tmp_path):
    start(own_map, tmp_path / "archive", retentionSeconds=90 * 86_400, holdSeconds=77)
    varde("archive", "stop", "--url", own_map.url)
    varde("archive", "start", "--url", own_map.url, tmp_path / "archive", "--step", "2s")
    now = own_map.get("/cluster/archive")
    assert (now["stepSeconds"], now["retentionSeconds"], now["holdSeconds"]) == (2, 90 * 86_400, 77)


def test_a_new_archive_in_an_emptied_folder_has_the_usual_terms(own_map, tmp_path):
    start(own_map, tmp_path / "archive", retentionSeconds=60)
    varde("archive", "stop", "--url", own_map.url)
    shutil.rmtree(tmp_path / "archive")
    said = varde("archive", "start", "--url", own_map.url, tmp_path / "archive").stdout
    assert own_map.get("/cluster/archive")["retentionSeconds"] == 7 * 86_400
    assert "--step 15s --keep 604800s" in said


def test_a_start_after_a_forced_stop_has_the_terms_that_the_destination_missed(own_map, bucket):
    start(own_map, PLACE, retentionSeconds=86_400, **bucket.keys)
    wait_until(lambda: "varde/standing" in bucket.objects)
    bucket.before = lambda request: error(403, "QuotaExceeded") if request.method == "PUT" else None
    wait_until(lambda: trouble(own_map))
    start(own_map, PLACE, retentionSeconds=90 * 86_400, **bucket.keys)
    own_map.call("DELETE", f"/cluster/archive?until={0:016x}", 200)
    bucket.before = lambda _: None
    start(own_map, PLACE, **bucket.keys)
    assert own_map.get("/cluster/archive")["retentionSeconds"] == 90 * 86_400


def test_a_repeated_stop_leaves_a_later_archive_alone(own_map, tmp_path):
    replies = []
    for name in ("first", "second"):
        start(own_map, tmp_path / name)
        replies.append(
            own_map.call("DELETE", "/cluster/archive", 200, headers={"Idempotency-Key": "k"}).json()
        )
    assert replies[0] == replies[1] and spans(own_map)


def test_the_folder_of_an_earlier_start_does_not_pass_for_the_archive(own_map, tmp_path):
    folder = tmp_path / "archive"
    start(own_map, folder)
    varde("archive", "stop", "--url", own_map.url)
    folder.rename(tmp_path / "earlier")
    start(own_map, folder, stepSeconds=3600)
    folder.rename(tmp_path / "later")
    shutil.copytree(tmp_path / "earlier", folder, dirs_exist_ok=True)
    assert "mounted" in refusal("archive", "start", "--url", own_map.url, folder)


def with_own_mounts(make_cluster, tmp_path):
    """Each node reaches MOUNTED through a link in its own working directory."""
    cluster = make_cluster(nodes=3)
    cluster.down()
    (tmp_path / "share").mkdir()
    for node in cluster.nodes:
        (home := tmp_path / f"home-{node.id}").mkdir()
        (home / "mount").symlink_to(tmp_path / "share")
        varde("cluster", "start", "--dir", cluster.dir, "--node", node.id, cwd=home)
    cluster.up()
    return cluster, Service(cluster.node(1).url)


def test_a_folder_that_only_one_node_has_is_refused(make_cluster, tmp_path):
    _, live = with_own_mounts(make_cluster, tmp_path)
    (tmp_path / "home-1/mount").unlink()
    assert "mounted" in refusal("archive", "start", "--url", live.url, MOUNTED)


def test_others_write_for_a_leader_without_the_folder(make_cluster, tmp_path):
    cluster, live = with_own_mounts(make_cluster, tmp_path)
    live.collection(id="roads")
    start(live, MOUNTED)
    (tmp_path / f"home-{cluster.status()['catalogue']['leader']}/mount").unlink()
    archived(live, add_road(live))
    live.collection(id="paths")
    archived(live, live.commit(insert("paths", point(1, 1)))["commit"])
    assert len(spans(live)) == 1
    varde("archive", "stop", "--url", live.url)
    restorable = varde("backup", "verify", tmp_path / "share/archive").stdout
    assert "roads: 1 " in restorable and "paths: 1 " in restorable


def test_a_node_from_an_old_image_leaves_its_archive_alone(make_cluster, tmp_path):
    cluster, folder = make_cluster(nodes=1), tmp_path / "archive"
    live, [node] = Service(cluster.url), cluster.nodes
    for name in ("roads", "paths"):
        live.collection(id=name)
    start(live, folder)
    node.reboot()
    shutil.copytree(node.data, tmp_path / "image")
    cluster.up()
    forgotten = archived(live, add_road(live))
    archived(live, add_road(live))
    node.reboot()
    shutil.rmtree(node.data)
    (tmp_path / "image").rename(node.data)
    cluster.up()
    wait_until(lambda: "older image" in trouble(live))
    assert roads_in(folder) == 2

    live.call("DELETE", f"/cluster/archive?until={0:016x}", 200)
    start(live, folder)
    outlast_upkeep(live)
    assert len(spans(live)) == 2 and roads_in(folder, "--at", forgotten) == 1 and roads_in(folder) == 0


@pytest.mark.parametrize("hours", [2, -2])
def test_a_wrong_clock_expires_nothing(make_cluster, monkeypatch, tmp_path, hours):
    def set_clock(error):
        (tmp_path / "next").symlink_to(str(error * 3_600_000))
        (tmp_path / "next").rename(tmp_path / "error")
        time.sleep(2)

    start_with_a_wrong_clock(monkeypatch, tmp_path, 0)
    live, folder = Service(make_cluster(nodes=1).url), tmp_path / "archive"
    for name in ("roads", "paths"):
        live.collection(id=name)
    start(live, folder, retentionSeconds=3600)
    young = archived(live, add_road(live))
    varde("archive", "stop", "--url", live.url)
    set_clock(min(hours, 0))
    start(live, folder, retentionSeconds=3600)  # For a second base.
    archived(live, add_road(live))
    set_clock(max(hours, 0))
    outlast_upkeep(live)
    assert roads_in(folder, "--at", young) == 1


def test_moments_behind_a_lost_part_are_no_longer_listed(own_map, bucket):
    start(own_map, PLACE, **bucket.keys)
    bucket.before = lambda request: (
        (200, b"") if request.method == "PUT" and "/parts/1" in request.key else None
    )
    wait_until(lambda: add_road(own_map) and len(spans(own_map)) > 1, 60)
    assert "missing" in trouble(own_map)


def test_a_second_lost_part_is_noticed_too(own_map, bucket):
    start(own_map, PLACE, **bucket.keys)
    for gaps in (1, 2):
        bucket.before = lambda request: (
            (200, b"") if request.method == "PUT" and "/parts/1" in request.key else None
        )
        for _ in range(3):  # A link that is alone in its window is not read.
            lost = archived(own_map, add_road(own_map))
        bucket.before = lambda _: None
        wait_until(lambda gaps=gaps: len(spans(own_map)) > gaps, 60)
        assert not any(span["from"] <= lost <= span["to"] for span in spans(own_map))


def test_a_backup_goes_to_a_new_file_system(own_map, tmp_path):
    (tmp_path / "disk/lost+found").mkdir(parents=True)
    add_road(own_map)
    varde("backup", "--url", own_map.url, tmp_path / "disk")
    assert roads_in(tmp_path / "disk") == 1
