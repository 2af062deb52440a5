"""Another node keeps the archive if the catalogue's leader cannot reach it."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from cluster import wait_until
from service import Service

from backup.mock_bucket import PLACE, error
from backup.test_archive import archived, spans, start
from backup.test_kept_moments import MOUNTED, add_road, roads_in, trouble, with_own_mounts


def has_port(pid, port):
    rows = (line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(descriptor) in sockets:
                return True
    return False


def test_only_the_leader_is_refused_by_the_bucket(make_cluster, bucket):
    cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    live.collection(id="roads")
    start(live, PLACE, **bucket.keys)
    leader = cluster.node(cluster.status()["catalogue"]["leader"]).pid
    bucket.before = lambda sent: error(403, "AccessDenied") if has_port(leader, sent.port) else None
    archived(live, add_road(live))
    assert len(spans(live)) == 1


def test_only_the_leaders_mount_hangs(make_cluster, tmp_path):
    cluster, live = with_own_mounts(make_cluster, tmp_path)
    live.collection(id="roads")
    start(live, MOUNTED)
    folder = tmp_path / "share/archive"
    # A silence takes a minute to count as trouble. This is trouble at once.
    shutil.rmtree(next(folder.glob(f"parts/{0:016x}*")))
    wait_until(lambda: trouble(live))
    wait_until(lambda: spans(live))
    archived(live, add_road(live))

    (hung := tmp_path / "hung/archive/starts").mkdir(parents=True)
    for mark in (folder / "starts").iterdir():
        os.mkfifo(hung / mark.name)
    (tmp_path / "link").symlink_to(tmp_path / "hung")
    leader = cluster.node(cluster.status()["catalogue"]["leader"])
    (tmp_path / "link").rename(tmp_path / f"home-{leader.id}/mount")
    try:
        commit = add_road(live)
        wait_until(lambda: spans(live)[-1]["to"] >= commit, 90)
        assert roads_in(folder, "--at", commit) == 2
    finally:
        leader.kill()
