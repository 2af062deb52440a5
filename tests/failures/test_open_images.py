"""A known loss after a machine returns from an image that includes its memory."""

import shutil

from cluster import notes_of, varde, wait_until
from known import fails_from_here

from failures.test_lost_disks import make_collection, names, put


def test_one_image_with_memory_loses_no_commit(make_cluster, tmp_path, request):
    cluster = make_cluster(nodes=3)
    ahead, reverted, behind = cluster.nodes
    assert make_collection(ahead.url) == put(ahead.url, "first") == 201
    wait_until(lambda: varde("status", "--url", ahead.url, check=False).returncode == 0)
    behind.stop()
    reverted.pause()
    shutil.copytree(reverted.data, tmp_path / "image")
    notes = {note: note.read_bytes() for note in notes_of(reverted.pid)}
    reverted.resume()
    wait_until(lambda: put(ahead.url, "second") in (201, 409))
    ahead.kill()
    reverted.wipe()
    (tmp_path / "image").rename(reverted.data)
    for note, content in notes.items():
        note.write_bytes(content)
    reverted.start()
    behind.start()
    served = wait_until(lambda: names(behind.url))
    fails_from_here(request, "the note in memory vouches for the old disk")
    assert served == {"first", "second"}
