"""Requests that are each within the limits take turns at a node's memory, and one alone always gets it."""

import json
import uuid

import pytest
from bystander import at_once, bystander, count_only_what_is_held, forget_peak, peak_mb
from service import Service, insert, point, update
from staff import Staff


def growth_mb(cluster, clients, send, status):
    """Some must get that status, and the others be told to try again."""
    with bystander(Service(cluster.url)):
        before = forget_peak(cluster)
        statuses = set(at_once(clients, lambda number: send(Service(cluster.url), number).status_code))
    assert {status} <= statuses <= {status, 429}
    return peak_mb(cluster) - before


@pytest.fixture
def small(make_cluster, monkeypatch):
    count_only_what_is_held(monkeypatch)
    return make_cluster(nodes=1, threads=4, memory="128MB")


def test_small_changes_to_huge_features_take_turns(small):
    """They lose at the vote, so that what the store takes does not count."""
    live = Service(small.url)
    notes, marks = live.collection(), live.collection()
    ids = [live.add(notes, point(10, 60, text="ab" * 4_000_000))[0] for _ in range(2)]
    reads = [live.search(marks)["receipt"]]
    live.add(marks, point(10, 60))

    def change(client, number):
        body = {"reads": reads, "writes": [update(notes, ids[number % 2], n=1)]}
        return client.call("POST", "/transactions", None, json=body)

    assert growth_mb(small, 100, change, 409) < 400


def test_bodies_of_middling_size_take_turns(small):
    lists = Service(small.url).collection()
    body = json.dumps(point(10, 60, list=[0] * 1_900_000), separators=(",", ":"))
    assert (
        growth_mb(
            small,
            60,
            lambda client, _: client.call("POST", f"/collections/{lists}/items", None, data=body),
            201,
        )
        < 550
    )


def test_the_threads_of_a_node_share_one_overdraft(small):
    places = Service(small.url).collection(ids="client")
    mine = {"type": "Feature", "geometry": None, "properties": {}}

    def sync(client, number):
        edits = [{"collection": places, "id": f"{number}-{i}", "mine": mine} for i in range(100_000)]
        return client.call(
            "POST", "/sync", None, json={"edits": edits}, headers={"Idempotency-Key": uuid.uuid4().hex}
        )

    assert growth_mb(small, 10, sync, 200) < 400


def test_a_lone_large_request_succeeds_in_little_memory(make_cluster):
    live = Service(make_cluster(nodes=3, memory="32MB").url)
    places = live.collection()
    ids = live.add(places, *(point(10 + i / 1e5, 60, text=uuid.uuid4().hex * 30) for i in range(20_000)))
    edit = live.workspace()
    edit.commit(*(update(places, one, mine=1) for one in ids[:9000]))
    live.commit(*(update(places, one, theirs=1) for one in ids[:9000]))
    edit.post("/commit")
    live.commit(insert(places, point(10, 61, text="ab" * 8_000_000)))
    assert live.get(f"/collections/{places}/count", filter="mine = 1 AND theirs = 1")["count"] == 9000


def test_long_grants_have_a_limit_together(make_cluster):
    root = Staff(make_cluster(nodes=1, tls=True)).root
    grant = {"role": "reader", "collections": [f"{i:03x}" for i in range(4000)]}
    statuses = [root.call("PUT", f"/groups/g{i}", None, json=grant).status_code for i in range(1922)]
    assert statuses == [204] * 1916 + [413] * 6
    root.call("PUT", "/accounts/long", 413, json=grant)
    root.call("PUT", "/accounts/member", 200, json={"groups": ["g1"]})
    root.call("PUT", "/groups/g1", 204, json=grant | {"role": "editor"})
    root.call("DELETE", "/groups/g2", 204)
    root.call("PUT", "/accounts/long", 200, json=grant)
