"""Costly requests get right answers, and end when nobody waits for them."""

import socket
import time
from pathlib import Path
from urllib.parse import quote

import requests
from cluster import wait_until

# With 100,000 features, this is over a minute of work for their leader.
COSTLY_SEARCH = "/collections/c/items?filter=" + quote(" OR ".join(f"v+1<{-v}" for v in range(14_000)))


def patiently(method, url, **options):
    """Repeats a request while a busy node asks for that, for a minute at most."""
    deadline = time.monotonic() + 60
    while (reply := requests.request(method, url, **options)).status_code == 429:
        assert time.monotonic() < deadline, reply.text
        time.sleep(0.1)
    return reply


def insert(url, collection, values):
    features = [
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [9 + v % 200 / 100, 47 + v / 1e5]}}
        | {"properties": {"v": v}}
        for v in values
    ]
    writes = [{"op": "insert", "collection": collection, "feature": feature} for feature in features]
    patiently("POST", f"{url}/transactions", json={"writes": writes}).raise_for_status()


def search(url, collection, condition):
    reply = requests.get(f"{url}/collections/{collection}/items", {"filter": condition, "limit": 10000})
    reply.raise_for_status()
    return reply.json()


def test_a_long_list_finds_exactly_its_members(cluster, roads):
    insert(cluster.url, roads, range(3000))
    wanted = range(-30000, 3000, 3)
    for condition in (f"v IN ({','.join(map(str, wanted))})", " OR ".join(f"v={v}" for v in wanted)):
        found = search(cluster.url, roads, condition)["features"]
        assert sorted(feature["properties"]["v"] for feature in found) == list(range(0, 3000, 3))


def test_one_clash_is_found_among_many_receipts_and_changes(cluster, roads):
    receipts = [search(cluster.url, roads, f"v = {-v}")["receipt"] for v in range(1, 300)]
    insert(cluster.url, roads, range(3000))
    assert requests.post(f"{cluster.url}/transactions", json={"reads": receipts, "writes": []}).ok
    insert(cluster.url, roads, [-250])
    refused = requests.post(f"{cluster.url}/transactions", json={"reads": receipts, "writes": []})
    assert refused.status_code == 409
    assert len(refused.json()["conflicts"]) == 1


def test_a_search_ends_on_every_node_when_its_client_has_gone(make_cluster):
    cluster = make_cluster()
    requests.post(f"{cluster.url}/collections", json={"id": "c"}).raise_for_status()
    for first in range(0, 100_000, 10_000):
        insert(cluster.url, "c", range(first, first + 10_000))

    abandon_on_every_node(cluster, COSTLY_SEARCH)


def test_a_review_ends_on_every_node_when_its_client_has_gone(make_cluster):
    cluster = make_cluster()
    requests.post(f"{cluster.url}/collections", json={"id": "c"}).raise_for_status()
    space = "/workspaces/" + requests.post(f"{cluster.url}/workspaces", json={"name": "w"}).json()["id"]
    requests.get(cluster.url + space + COSTLY_SEARCH).raise_for_status()
    for first in range(0, 100_000, 10_000):
        insert(cluster.url, "c", range(first, first + 10_000))

    abandon_on_every_node(cluster, f"{space}/conflicts")


def abandon_on_every_node(cluster, target):
    """Hangs up once the work has begun, and waits until the cluster is idle."""

    def ticks():
        stats = [Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.nodes]
        return sum(int(stat[13]) + int(stat[14]) for stat in stats)

    for node in cluster.nodes:
        host, port = node.url.removeprefix("http://").split(":")
        before = ticks()
        with socket.create_connection((host, int(port))) as client:
            client.sendall(f"GET {target} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
            wait_until(lambda before=before: ticks() > before + 30)
        wait_until(lambda node=node: "the client has closed its connection" in node.log.read_text())

    def idle():
        before = ticks()
        time.sleep(1)
        return ticks() - before < 20

    wait_until(idle)


def test_a_feature_that_splits_have_spread_over_thousands_of_shards_can_be_changed(make_cluster):
    cluster = make_cluster(nodes=1, shard_features=20)
    requests.post(f"{cluster.url}/collections", json={"id": "c"}).raise_for_status()
    ring = [[8, 46], [12, 46], [12, 49], [8, 49], [8, 46]]
    country = {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [ring]}}
    made = requests.post(
        f"{cluster.url}/collections/c/items", json=country | {"properties": {"text": "x" * 100}}
    )
    for first in range(0, 35_000, 1000):
        insert(cluster.url, "c", range(first, first + 1000))
    wait_until(lambda: len(cluster.status()["shards"]) > 2100, timeout=120)

    assert (
        patiently("PATCH", made.headers["Location"], json={"properties": {"name": "new"}}).status_code == 204
    )
    assert [len(f["properties"]["text"]) for f in search(cluster.url, "c", "name = 'new'")["features"]] == [
        100
    ]
    assert patiently("DELETE", made.headers["Location"]).status_code == 204
    assert search(cluster.url, "c", "name = 'new'")["features"] == []
