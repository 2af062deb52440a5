"""Another node keeps the archive if the catalogue's leader cannot reach it."""

import os
import threading
from contextlib import suppress
from pathlib import Path

from cluster import wait_until
from service import Service

from backup.mock_bucket import PLACE, error
from backup.test_archive import archived, spans, start
from backup.test_kept_moments import add_road, trouble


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


def test_only_the_leader_is_kept_waiting(make_cluster, bucket):
    cluster, over = make_cluster(nodes=3), threading.Event()
    live = Service(cluster.url)
    live.collection(id="roads")
    start(live, PLACE, **bucket.keys)
    # A silence takes a minute to count as trouble. This is trouble at once.
    for key in [key for key in list(bucket.objects) if f"/parts/{0:016x}" in key]:
        del bucket.objects[key]
    wait_until(lambda: trouble(live))
    wait_until(lambda: spans(live))
    leader = cluster.node(cluster.status()["catalogue"]["leader"]).pid

    def hold_up(sent):
        if has_port(leader, sent.port):
            over.wait()

    bucket.before = hold_up
    try:
        commit = add_road(live)
        wait_until(lambda: spans(live)[-1]["to"] >= commit, 120)
    finally:
        over.set()
