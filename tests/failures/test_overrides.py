"""A map whose shards went on from different moments, after an override."""

import pytest
import requests
from cluster import Node, varde, wait_until

from failures.test_lost_disks import ITEMS, make_collection

IDS = [str(number) for number in range(100)]
TEARABLE = {"nodes": 4, "shard_features": 10, "repair_after": "1h"}


def point(name, step):
    return {"type": "Point", "coordinates": [5 + (int(name) + step) % 100 / 5, 60]}


def commit(url, writes):
    body = {"writes": [{"collection": "c"} | write for write in writes]}
    requests.post(f"{url}/transactions", json=body).raise_for_status()


def is_well(url):
    return varde("status", "--url", url, check=False).returncode == 0


def searches_agree_with_reads(url):
    found = requests.get(url + ITEMS, params={"bbox": "0,50,30,70", "limit": 1000}).json()["features"]
    read = [requests.get(f"{url}{ITEMS}/{name}").json() for name in IDS]
    places = [sorted((one["id"], one["geometry"]["coordinates"]) for one in each) for each in (found, read)]
    return places[0] == places[1]


def tear(cluster, start):
    """All features moved while node 1 was down. Only its copy is left of the shards that node 4 lacks."""
    url = cluster.node(4).url
    assert make_collection(url) == 201
    features = [{"type": "Feature", "id": name, "geometry": point(name, 0), "properties": {}} for name in IDS]
    commit(url, [{"op": "insert", "feature": feature} for feature in features])

    def has_spread():
        status = cluster.status()
        teams = [shard["replicas"] for shard in status["shards"] if shard["features"]]
        lacking = sum(4 not in team for team in teams)
        return status["moves"] == 0 and len(teams) >= 16 and 2 <= lacking <= len(teams) - 4 and is_well(url)

    wait_until(has_spread, timeout=60)
    cluster.node(1).stop()
    commit(url, [{"op": "update", "id": name, "patch": {"geometry": point(name, 50)}} for name in IDS])
    for node in (2, 3):
        cluster.node(node).wipe()
    for node in (1, 2, 3):
        start(cluster.node(node))


def tear_and_overrule(cluster, start=Node.start):
    url = cluster.node(4).url
    tear(cluster, start)

    def overrule():
        for node in (1, 2, 3, 4):
            varde("admin", "trust-disk", node, "--accept-loss", "--url", url, check=False)
        return is_well(url) and requests.get(url + ITEMS).ok

    wait_until(overrule, timeout=60)
    return url


@pytest.fixture(scope="module")
def overruled(make_module_cluster):
    return tear_and_overrule(make_module_cluster(**TEARABLE))


def test_searches_agree_with_reads_by_id(overruled):
    assert searches_agree_with_reads(overruled)


def test_they_agree_in_a_cluster_that_is_restored_from_it(overruled, make_cluster, tmp_path):
    varde("backup", tmp_path / "backup", "--url", overruled)
    url = make_cluster(nodes=1).url
    varde("restore", tmp_path / "backup", "--url", url)
    assert searches_agree_with_reads(url)
