"""Three nodes, of which two outvote the commits that only the third still has."""

import shutil
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import requests
from cluster import Cluster, notes_of, varde, wait_until


def outvote(cluster: Cluster, folder: Path, lost: Callable[[], object], later: Callable[[], object]) -> None:
    """`lost` writes at the first node, which then has the copies. `later` writes at the last."""
    ahead, reverted, behind = cluster.nodes
    time.sleep(1)  # Until the follower has synced all that it was sent.
    reverted.pause()
    shutil.copytree(reverted.data, folder / "image")
    notes = {note: note.read_bytes() for note in notes_of(reverted.pid)}
    reverted.resume()
    lost()
    for node in (reverted, ahead):
        node.pause()
    ahead.kill()
    reverted.wipe()
    (folder / "image").rename(reverted.data)
    for note, content in notes.items():
        note.write_bytes(content)
    reverted.start()
    behind.start()
    later()
    ahead.start()
    wait_until(lambda: "`varde admin rescue`" in varde("status", "--url", behind.url, check=False).stdout)
    wait_until(lambda: "catch up" not in varde("status", "--url", behind.url, check=False).stdout)


def stop_the_last(cluster: Cluster, collection: str) -> None:
    ahead, _, behind = cluster.nodes
    wait_until(lambda: varde("status", "--url", ahead.url, check=False).returncode == 0)
    behind.stop()
    wait_until(lambda: requests.get(f"{ahead.url}/collections/{collection}/items").ok)


def send_rescued(url: str, file: Path) -> requests.Response:
    """As the manual does."""
    headers = {"Content-Type": "application/json", "Idempotency-Key": uuid.uuid4().hex}
    return requests.post(f"{url}/sync", data=file.read_bytes(), headers=headers)
