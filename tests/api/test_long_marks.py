"""Texts with long runs of combining marks, which take the square of their length to sort by insertion."""

from cluster import wait_until
from service import Service, point

ACCENTS = "\u1ea1" + "\u0301\u0316" * 1_000_000


def test_such_a_value_is_indexed_found_and_deleted_also_after_a_restart(make_cluster):
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    places = live.collection(indexes=[{"fields": ["name"]}])
    [odd] = live.add(places, point(10, 60, name=ACCENTS))
    live.add(places, *[point(10, 60, name="Eik")] * 100)
    assert live.ids(places, filter="ACCENTI(name)='a'") == [odd]
    assert live.ids(places, filter="name='" + "\u0f73" * 85_000 + "'") == []

    cluster.node(1).kill()
    cluster.node(1).start()
    live = Service(cluster.url)
    wait_until(lambda: live.call("GET", f"/collections/{places}/count", None).ok)
    assert live.ids(places, filter="ACCENTI(name)='a'") == [odd]
    live.call("DELETE", f"/collections/{places}/items/{odd}", 204)
