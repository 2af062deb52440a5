"""Small writes of features that each of many shards must store."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import wait_until
from service import Service, feature, insert, point

SHARDS, AREAS, MEMORY_MB = 64, 1000, 64


def areas(name, count, text=500):
    ring = [[7, 57], [13, 57], [13, 63], [7, 63], [7, 57]]
    shape = {"type": "Polygon", "coordinates": [ring]}
    return [insert(name, feature(shape, n=n, text=random.randbytes(text // 2).hex())) for n in range(count)]


@pytest.fixture
def cut_up(make_cluster):
    cluster = make_cluster(nodes=3, threads=1, shard_features=60, memory=f"{MEMORY_MB}MB")
    live = Service(cluster.url)
    live.add(live.collection(), *(point(8 + n % 64 / 16, 58 + n // 64 / 16) for n in range(64 * 64)))
    wait_until(lambda: len(live.get("/cluster/routes")["shards"]) >= SHARDS, 120)
    live.call("PATCH", "/cluster/settings", None, json={"shardFeatures": 100_000}).raise_for_status()
    return cluster


@pytest.mark.parametrize("in_workspace", [False, True])
def test_one_that_is_alone_succeeds(cut_up, in_workspace):
    live = Service(cut_up.url)
    name, where = live.collection(), live.workspace() if in_workspace else live
    body, key = {"writes": areas(name, AREAS)}, {"Idempotency-Key": "alone"}
    reply = where.http.post(f"{where.url}/transactions", json=body, headers=key, timeout=300)
    assert reply.status_code == 200, reply.text
    for corner in ("8,58,8.1,58.1", "11.9,61.9,12,62"):
        assert where.ids(name, bbox=corner, properties="") == sorted(reply.json()["ids"])


def test_several_at_once_stay_within_the_nodes_memory(cut_up):
    name = Service(cut_up.url).collection()
    body = {"writes": areas(name, 2 * AREAS)}

    def send(_):
        return Service(cut_up.nodes[0].url).call("POST", "/transactions", None, json=body).status_code

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(send, range(8))) <= {200, 429, 503, 504}
    for node in cut_up.nodes:
        status = Path(f"/proc/{node.pid}/status").read_text()
        assert int(status.partition("VmHWM:")[2].split()[0]) >> 10 < 2 * MEMORY_MB + 150
