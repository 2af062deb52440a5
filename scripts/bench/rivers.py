"""How long the locks of a wide commit stay held when its coordinator fails, as another client sees it."""

import json
import math
import random
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPException

from servers import Varde

SHARDS = 5
PATIENCE = 0.5  # Seconds, after which a write is left to its fate.
PROMISED = 10


def rename(url: str, river: str, timeout: float) -> bool:
    body = json.dumps({"properties": {"name": random.getrandbits(40)}}).encode()
    headers = {"Content-Type": "application/merge-patch+json"}
    request = urllib.request.Request(url + river, body, headers, method="PATCH")
    try:
        with urllib.request.urlopen(request, timeout=timeout):
            return True
    except (OSError, HTTPException):
        return False


def keep_writing(coordinator: str, others: list[str], river: str, done: threading.Event) -> list[float]:
    """For each write that was cut off, the seconds until another node had written the river."""
    waits, was_up = [], True
    while not done.wait(0.005 if was_up else 0.5):
        began = time.monotonic()
        is_up = rename(coordinator, river, PATIENCE)
        if was_up and not is_up:
            while not rename(random.choice(others), river, 2) and time.monotonic() - began < 6 * PROMISED:
                time.sleep(0.05)
            waits.append(time.monotonic() - began)
        was_up = is_up
    return waits


def draw_rivers(cluster: Varde, count: int) -> Iterator[str]:
    """Each runs through neighbouring shards. Gives their paths."""
    collection = f"rivers-{random.getrandbits(32):x}"
    cluster.call("POST", "/collections", {"id": collection})
    boxes = [shard["bbox"] for shard in cluster.status()["shards"] if shard["features"] and shard["bbox"]]
    centres = [((west + east) / 2, (south + north) / 2) for west, south, east, north in boxes]
    courses = [centres[first : first + SHARDS] for first in range(0, len(centres) - 1, SHARDS)]
    # The longer ones leave their town, and cross many more shards.
    courses.sort(key=lambda course: max(math.dist(course[0], point) for point in course))
    for course in random.choices(courses[: len(courses) // 2 + 1], k=count):
        river = {"type": "Feature", "geometry": {"type": "LineString", "coordinates": course}}
        insert = {"op": "insert", "collection": collection, "feature": river | {"properties": {}}}
        [made] = cluster.call("POST", "/transactions", {"writes": [insert]})["ids"]
        yield f"/collections/{collection}/items/{made}"


@contextmanager
def wide_commits(cluster: Varde, coordinators: list[str]) -> Iterator[None]:
    """Keeps each of those nodes in the middle of one. Raises if a river stayed locked for too long."""
    others = [node["url"] for node in cluster.listing() if node["url"] not in coordinators]
    rivers, done = list(draw_rivers(cluster, len(coordinators))), threading.Event()
    with ThreadPoolExecutor(len(rivers)) as pool:
        writers = pool.map(lambda url, river: keep_writing(url, others, river, done), coordinators, rivers)
        try:
            yield
        finally:
            done.set()
        waits = sorted((wait for writer in writers for wait in writer), reverse=True)
    longest = ", ".join(f"{wait:.1f}" for wait in waits[:8])
    print(f"{len(waits)} wide commits were cut off; the most seconds until their locks were free: {longest}")
    if waits and waits[0] > PROMISED:
        raise AssertionError(f"a river could not be written for {waits[0]:.1f} s")
