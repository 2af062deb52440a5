"""Large writes that wait for a shard without a majority leave the node's memory to the other shards."""

import threading
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from service import Service, feature, insert, point, update
from upgrade.test_old_reads import key_at

WRITERS = 24
NO_OVERLAP = {"enforce": True, "noOverlap": True}


def places_by_leader(live, places):
    shards = live.get("/cluster")["shards"]
    return {
        next(one["leader"] for one in shards if one["keys"][0] <= key_at(*place) < one["keys"][1]): place
        for place in places
    }


def split_between_two_nodes(make_cluster):
    """Gives the node that has the catalogue, the other, a collection, and large features in many shards."""
    cluster = make_cluster(nodes=2, threads=1, replicas=1, shard_features=20, memory="64MB")
    live = Service(cluster.url)
    name = live.collection()
    places = [(x, y) for x in range(-150, 151, 100) for y in (-40, 40)]
    for x, y in places:
        live.add(name, *(point(x + i / 100, y) for i in range(15)))
    large = {place: live.add(name, point(*place, text=uuid.uuid4().hex * 4000))[0] for place in places}

    def has_settled():
        status = cluster.status()
        held = Counter(shard["leader"] for shard in status["shards"])
        return status["moves"] == 0 and min(held[1], held[2]) >= 3

    wait_until(has_settled, timeout=90)
    keeper = cluster.status()["catalogue"]["leader"]
    return cluster.node(keeper), cluster.node(3 - keeper), name, large


@pytest.mark.parametrize("keyed", [False, True])
def test_fixes_in_healthy_shards_go_on(make_cluster, keyed):
    keeper, other, name, large = split_between_two_nodes(make_cluster)
    other.kill()

    def fix(place):
        body = {"writes": [update(name, large[place], n=uuid.uuid4().hex)]}
        return Service(keeper.url).call("POST", "/transactions", None, json=body).status_code

    with ThreadPoolExecutor(len(large)) as pool:
        places = dict(zip(pool.map(fix, large), large, strict=True))
    body = {"writes": [insert(name, point(*places[503], text="ab" * 40_000))]}
    ended, replies = threading.Event(), []

    def write():
        client = Service(keeper.url)
        while not ended.wait(0.1):
            headers = {"Idempotency-Key": uuid.uuid4().hex} if keyed else {}
            replies.append(client.call("POST", "/transactions", None, json=body, headers=headers))

    with ThreadPoolExecutor(WRITERS) as pool:
        writing = [pool.submit(write) for _ in range(WRITERS)]
        try:
            while len(replies) < 3 * WRITERS and not any(each.done() for each in writing):
                assert fix(places[200]) == 200
        finally:
            ended.set()
            other.start()
    for each in writing:
        each.result()
    early = replies[: 3 * WRITERS]
    assert {reply.status_code for reply in early} == {504 if keyed else 503}
    assert all("needs a majority" in reply.json()["detail"] for reply in early)

    live = Service(keeper.url)
    live.call("POST", "/transactions", 200, json=body)
    made = 1 + sum(reply.status_code == 200 for reply in replies)
    assert live.get(f"/collections/{name}/count", filter="text LIKE 'abab%'")["count"] == made


@pytest.mark.parametrize("rules", [{"indexes": [{"fields": ["number"], "unique": True}]}, NO_OVERLAP])
def test_checks_of_rules_that_need_a_dead_shard_keep_no_memory(make_cluster, rules):
    keeper, other, name, large = split_between_two_nodes(make_cluster)
    live = Service(keeper.url)
    parcels, places = live.collection(**rules), places_by_leader(live, large)
    (x, y), text = places[keeper.id], "ab" * 40_000
    far_x, far_y = places[other.id]
    ring = [[x, y], [far_x + 0.001, far_y + 0.002], [far_x, far_y], [x, y]]  # No two places lie so.
    shape = feature({"type": "Polygon", "coordinates": [ring]}) if rules is NO_OVERLAP else point(x, y)
    body = {"writes": [insert(parcels, shape | {"properties": {"number": 1, "text": text}})]}
    other.kill()
    ended, replies = threading.Event(), []

    def write():
        client = Service(keeper.url)
        while not ended.wait(0.1):
            replies.append(client.call("POST", "/transactions", None, json=body))

    with ThreadPoolExecutor(WRITERS) as pool:
        writing = [pool.submit(write) for _ in range(WRITERS)]
        try:
            while len(replies) < 3 * WRITERS and not any(each.done() for each in writing):
                live.commit(update(name, large[x, y], text=text))
        finally:
            ended.set()
            other.start()
    early = replies[: 3 * WRITERS]
    assert {reply.status_code for reply in early} == {503}
    assert all("needs a majority" in reply.json()["detail"] for reply in early)
