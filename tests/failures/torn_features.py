"""A cluster whose map shard has lost commits that the shard of the clients' ids has kept."""

import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import requests
from cluster import Cluster, Node, notes_of, varde, wait_until

# Once every node has a replica, none moves.
FIVE = {"nodes": 5, "threads": 1, "repair_after": 3600}


def try_to_write(url: str, name: str, shape: str, coordinates: object, value: str) -> bool:
    geometry = {"type": shape, "coordinates": coordinates}
    feature = {"type": "Feature", "id": name, "geometry": geometry, "properties": {"value": value}}
    body = {"writes": [{"op": "upsert", "collection": "c", "feature": feature}]}
    return requests.post(f"{url}/transactions", json=body).ok


def write(url: str, name: str, shape: str, coordinates: object, value: str) -> None:
    wait_until(lambda: try_to_write(url, name, shape, coordinates, value), 60)


def delete(url: str, name: str) -> None:
    wait_until(lambda: requests.delete(f"{url}/collections/c/items/{name}").status_code in (204, 404), 60)


def searched(url: str) -> dict[str, str]:
    page = wait_until(lambda: requests.get(f"{url}/collections/c/items?bbox=0,0,20,70"), 60).json()
    return {str(one["id"]): one["properties"]["value"] for one in page["features"]}


def tear(
    make_cluster: Callable[..., Cluster],
    folder: Path,
    old: Sequence[str],
    lost: Callable[[str], None],
    kept: Callable[[str], None] = lambda _url: None,
) -> tuple[Node, str]:
    """The node that has set the commits of `lost` aside, and another's URL. `old` are at 10 E, 60 N."""
    for attempt in range(5):
        cluster = make_cluster(**FIVE)
        assert requests.post(f"{cluster.url}/collections", json={"id": "c", "ids": "client"}).ok
        for name in old:
            write(cluster.url, name, "Point", [10, 60], "old")
        kept(cluster.url)
        if torn := outvote(cluster, folder / f"image-{attempt}", lost):
            return torn
    raise AssertionError("the old image was noticed each time")


def outvote(cluster: Cluster, image: Path, lost: Callable[[str], None]) -> tuple[Node, str] | None:
    """Nothing if a bystander has heard from the node since its image was taken, which prevents the loss."""

    def teams() -> list[set[int]]:
        area, ids = (set(shard["replicas"]) for shard in cluster.status()["shards"])
        is_well = varde("status", "--url", cluster.url, check=False).returncode == 0
        return [area, ids] if is_well and len(area) == len(ids) == 3 and len(area | ids) == 5 else []

    area, ids = wait_until(teams, 90)
    reverted = cluster.node(min(area - ids))  # So the shard of the ids loses nothing.
    ahead, behind = (cluster.node(each) for each in sorted(area - {reverted.id}))
    behind.stop()
    write(ahead.url, "untouched", "Point", [9, 59], "old")
    time.sleep(1)  # Until the follower has synced all that it was sent.
    reverted.pause()
    shutil.copytree(reverted.data, image)
    notes = {note: note.read_bytes() for note in notes_of(reverted.pid)}
    reverted.resume()
    lost(ahead.url)
    # Both shards know the outcomes once they have answered, and have logged them before the next vote.
    wait_until(lambda: requests.get(f"{ahead.url}/collections/c/items?limit=100"), 60)
    write(ahead.url, "last", "Point", [9, 59], "lost")
    for node in (reverted, ahead):
        node.pause()
    ahead.kill()
    reverted.wipe()
    image.rename(reverted.data)
    for note, content in notes.items():
        note.write_bytes(content)
    reverted.start()
    behind.start()

    def is_noticed() -> bool:
        return "remembers more of this host" in reverted.log.read_text()

    wait_until(lambda: is_noticed() or try_to_write(behind.url, "later", "Point", [8, 58], "later"), 60)
    if is_noticed():
        return None
    ahead.start()
    wait_until(lambda: "a copy of shard" in varde("status", "--url", behind.url, check=False).stdout, 60)
    return ahead, behind.url
