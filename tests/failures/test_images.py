"""A machine returns from an image that includes its memory, beside a node that has missed the last commit."""

import shutil
import subprocess
import time

import pytest
import requests
from cluster import VARDE, notes_of, varde, wait_until

from failures.test_lost_disks import make_collection, names, put

IN_THE_PAST = ["unshare", "--map-root-user", "--time", "--fork", "--monotonic"]


def start_with_a_commit(make_cluster):
    cluster = make_cluster(nodes=3)
    assert make_collection(cluster.url) == put(cluster.url, "first") == 201
    wait_until(lambda: varde("status", "--url", cluster.url, check=False).returncode == 0)
    time.sleep(1)  # Until every thread has had pings.
    return cluster.nodes


def forget_a_commit(ahead, reverted, behind, image):
    """Leaves all three down. Only `ahead` has the second commit."""
    behind.stop()
    reverted.pause()
    shutil.copytree(reverted.data, image)
    notes = {note: note.read_bytes() for note in notes_of(reverted.pid)}
    reverted.resume()
    wait_until(lambda: put(ahead.url, "second") in (201, 409))
    ahead.kill()
    reverted.wipe()
    image.rename(reverted.data)
    for note, content in notes.items():
        note.write_bytes(content)


def test_an_image_whose_clock_has_gone_back_loses_no_commit(make_cluster, tmp_path):
    if subprocess.run([*IN_THE_PAST, "-1", "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no time namespaces")
    ahead, reverted, behind = start_with_a_commit(make_cluster)
    began = time.monotonic()
    forget_a_commit(ahead, reverted, behind, tmp_path / "image")
    time.sleep(4)
    start = [VARDE, "cluster", "start", "--dir", reverted.cluster.dir, "--node", str(reverted.id)]
    subprocess.run([*IN_THE_PAST, str(round(began - time.monotonic())), *start], check=True)
    behind.start()
    assert requests.get(f"{behind.url}/collections/c/items").status_code == 503
    assert "has returned from an image" in behind.log.read_text()
    ahead.start()
    assert wait_until(lambda: names(reverted.url)) == {"first", "second"}


def test_neither_a_pause_nor_a_kill_passes_for_an_image(make_cluster):
    dead, *others = start_with_a_commit(make_cluster)
    dead.kill()
    for node in others:
        for leave, come_back in ((node.pause, node.resume), (node.kill, node.start)):
            leave()
            time.sleep(4)
            come_back()
            wait_until(lambda node=node: put(node.url, "second") in (201, 409))
    assert not any("has returned from an image" in node.log.read_text() for node in others)
