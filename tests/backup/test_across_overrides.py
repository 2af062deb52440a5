"""An override changes the past, so neither a backup nor a restore goes on across one."""

import signal
import subprocess
import threading

from cluster import VARDE, varde, wait_until
from failures.test_overrides import TEARABLE, is_well, tear_and_overrule
from service import Service, point

from backup.mock_bucket import PLACE
from backup.test_archive import refusal
from backup.test_backup import relay


def test_a_restore_does_not_go_on_after_an_override(own_map, make_cluster, tmp_path):
    own_map.add("roads", point(1, 1))
    varde("backup", "--url", own_map.url, tmp_path / "backup")
    target = make_cluster(nodes=3)
    with relay(target, lambda _: True) as url:
        refusal("restore", "--url", url, tmp_path / "backup")
    target.node(1).kill()
    for node in target.nodes[1:]:
        node.wipe()
    for node in target.nodes:
        node.start()

    def is_overridden():
        for node in target.nodes:
            varde("admin", "trust-disk", node.id, "--accept-loss", "--url", target.url, check=False)
        about = Service(target.url).call("GET", "/cluster", None).json()
        return all(group.get("leader") for group in [about.get("catalogue", {}), *about.get("shards", [])])

    wait_until(is_overridden, 60)
    assert "to an override" in refusal("restore", "--url", target.url, tmp_path / "backup")


def test_an_override_ends_a_running_backup(make_cluster, bucket):
    cluster, paused = make_cluster(**TEARABLE), threading.Event()
    live = Service(cluster.node(4).url)
    live.add(live.collection(), point(1, 1))

    def pause_once(request):
        if request.method == "PUT" and not paused.is_set():
            backup.send_signal(signal.SIGSTOP)
            paused.set()

    bucket.before = pause_once
    command = [VARDE, "backup", "--url", live.url, "--threads=1", PLACE]
    with subprocess.Popen(command, env=bucket.env, stderr=subprocess.PIPE, text=True) as backup:
        try:
            assert paused.wait(30)
            tear_and_overrule(cluster)
            backup.send_signal(signal.SIGCONT)
            assert "been released" in backup.communicate(timeout=60)[1]
        finally:
            backup.kill()
    assert "not a finished backup" in refusal("backup", "verify", PLACE, env=bucket.env)


def test_status_names_an_undeletion_that_an_override_may_have_torn(make_cluster):
    cluster = make_cluster(threads=1)
    live = Service(cluster.url)
    name = live.collection()
    live.add(name, point(1, 1))
    live.call("DELETE", f"/collections/{name}", 204)
    varde("collection", "undelete", name, "--as", name, "--url", cluster.url)
    wait_until(lambda: is_well(cluster.url))
    assert "undeleted" not in varde("status", "--url", cluster.url).stdout
    for node in cluster.nodes[1:]:
        node.wipe()
    for node in cluster.nodes[1:]:
        node.start()

    def overrule():
        for node in cluster.nodes:
            varde("admin", "trust-disk", node.id, "--accept-loss", "--url", cluster.url, check=False)
        said = varde("status", "--url", cluster.url, check=False).stdout
        return f"'{name}' was undeleted shortly before an override" in said

    wait_until(overrule, 60)
    wait_until(lambda: "may lack what was committed there after" in cluster.node(1).log.read_text())
