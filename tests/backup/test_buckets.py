"""Backups and archives in a bucket that is slow, strict or troubled."""

import base64
import hashlib

from cluster import varde, wait_until
from history_helpers import outlast_window
from service import Service, insert, point, update

from backup.mock_bucket import PLACE, error
from backup.test_archive import archived, refusal, spans


def many_points():
    return [point(n / 77, n / 99) for n in range(2000)]


def test_stop_waits_for_a_slow_last_link(own_map, bucket):
    varde("archive", "start", "--url", own_map.url, "--step", "1h", PLACE, env=bucket.env)
    archived(own_map, "")
    bucket.trickle_seconds = 10
    own_map.add("roads", *many_points())
    varde("archive", "stop", "--url", own_map.url)
    assert "roads: 2000 features" in varde("backup", "verify", PLACE, env=bucket.env).stdout


def test_a_base_gets_through_a_slow_line(own_map, bucket):
    own_map.add("roads", *many_points())
    bucket.trickle_seconds = 16
    varde("archive", "start", "--url", own_map.url, PLACE, env=bucket.env)
    wait_until(lambda: spans(own_map), 90)
    assert "roads: 2000 features" in varde("backup", "verify", PLACE, env=bucket.env).stdout


def test_passing_errors_are_outlasted(own_map, make_cluster, bucket):
    own_map.commit(insert("roads", point(1, 1)))
    seen = set()

    def fail_first(request):
        is_first = (request.method, request.key) not in seen
        seen.add((request.method, request.key))
        return error(503, "SlowDown") if is_first else None

    bucket.before = fail_first
    varde("backup", "--url", own_map.url, PLACE, env=bucket.env)
    seen.clear()
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, PLACE, env=bucket.env)
    assert restored.features("roads") == own_map.features("roads")


def test_a_refused_backup_shows_the_reason_and_can_be_run_again(own_map, bucket):
    own_map.commit(insert("roads", point(1, 1)))
    command = ["backup", "--url", own_map.url, PLACE]
    bucket.before = lambda request: (
        error(403, "AccessDenied", "Over quota") if "/index/" in request.key else None
    )
    assert "403 AccessDenied: Over quota" in refusal(*command, env=bucket.env)

    def as_with_object_lock(request):
        digest = base64.b64encode(hashlib.md5(request.body, usedforsecurity=False).digest()).decode()
        is_sound = request.method != "PUT" or request.headers["Content-MD5"] == digest
        return None if is_sound else error(400, "InvalidRequest")

    bucket.before = as_with_object_lock
    assert "roads: 1 features" in varde(*command, env=bucket.env).stdout
    assert "not empty" in refusal(*command, env=bucket.env)


def test_a_prefix_that_a_store_would_tidy_is_refused(own_map, bucket):
    for prefix in ("a//b", "/a", "a/./b", "a/..", "a\\b"):
        for command in (["archive", "start"], ["backup"]):
            assert "must not have" in refusal(
                *command, "--url", own_map.url, f"s3://maps/{prefix}", env=bucket.env
            )
    assert not bucket.objects


def test_a_backup_keeps_the_history_of_a_collection_that_is_purged_meanwhile(make_cluster, bucket):
    live = Service(make_cluster(nodes=1, shard_features=100).url)
    roads = live.collection(historySeconds=3600)
    first = live.commit(*(insert(roads, one) for one in many_points()[::5]))
    live.commit(*(update(roads, one, lanes=2) for one in first["ids"]))
    wait_until(lambda: len(live.get("/cluster")["shards"]) > 4)
    outlast_window(live)

    def purge_once(request):
        if request.method == "PUT" and not bucket.objects:
            for step in ("delete", "purge"):
                varde("collection", step, "--url", live.url, roads, "--confirm", roads)

    bucket.before = purge_once
    varde("backup", "--url", live.url, "--threads=1", PLACE, env=bucket.env)
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, PLACE, env=bucket.env)
    assert restored.ids(roads, snapshot=first["commit"]) == sorted(first["ids"])
