"""Known issues of a sync while a node is down."""

import ctypes
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from cluster import wait_until
from known import fails_from_here
from service import Service, point

OFF_MAP, AT_ONCE = 1 << 63, 24


def home_of(tag):
    """As in src/api/sync/siblings.cc."""
    hash64 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash64.restype = ctypes.c_uint64
    return f"{OFF_MAP | hash64(tag.encode(), ctypes.c_size_t(len(tag))) >> 2:016x}"


def test_an_addition_is_synced_without_the_shard_that_knows_of_copies(make_cluster, request):
    cluster = make_cluster(nodes=2, threads=1, replicas=1, shard_features=20)
    keeper = cluster.node(cluster.status()["catalogue"]["leader"])
    other, live = cluster.node(3 - keeper.id), Service(keeper.url)
    name = live.collection(ids="client")
    live.add(name, *(point(1, 1) | {"id": n, "geometry": None} for n in range(200)))
    tags = [f"tag{n}" for n in range(100)]

    def tags_at(node):
        held = [one["keys"] for one in live.get("/cluster")["shards"] if one["leader"] == node.id]
        return [tag for tag in tags if any(first <= home_of(tag) < end for first, end in held)]

    def has_settled():
        return cluster.status()["moves"] == 0 and min(len(tags_at(keeper)), len(tags_at(other))) >= 25

    wait_until(has_settled, timeout=120)
    tag = tags_at(other)[0]
    other.kill()

    def send(id, headers):
        edit = {"collection": name, "id": id, "mine": point(1, 1) | {"geometry": None}}
        headers = headers | {"Idempotency-Key": str(id)}
        return Service(keeper.url).call("POST", "/sync", None, json={"edits": [edit]}, headers=headers)

    def tagged_and_not(id):
        return send(id, {"Varde-Copies": tag}).status_code, send(id, {}).status_code

    # The feature and the retry key have random shards too. Both are up if it lands without a tag.
    ids, tagged = count(1000), []

    def some_land():
        with ThreadPoolExecutor(AT_ONCE) as pool:
            replies = pool.map(tagged_and_not, [next(ids) for _ in range(AT_ONCE)])
            tagged.extend(first for first, second in replies if second == 200)
        return tagged

    wait_until(some_land, timeout=180)
    fails_from_here(request, "only that shard knows whether a copy of the file has sent it")
    assert set(tagged) == {200}
