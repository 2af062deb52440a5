"""Counts that are known to run out of time while they make progress."""

from bystander import at_once
from known import fails_from_here
from service import Service, point


def test_many_costly_counts_of_a_pile_earn_their_time(make_cluster, request):
    live = Service(make_cluster(nodes=1, threads=1).url)
    name = live.collection()
    for first in range(0, 60_000, 5000):
        numbers = range(first, first + 5000)
        live.add(
            name, *(point(10 if i % 10 else 10 + i / 60_000, 60, t="ab" * 300 + str(i)) for i in numbers)
        )
    terms = " AND ".join(f"ACCENTI(CASEI(t)) NOT LIKE ACCENTI(CASEI('%a_b%x{i}%'))" for i in range(12))

    def count(_):
        return Service(live.url).call("GET", f"/collections/{name}/count", None, params={"filter": terms})

    replies = at_once(32, count)
    assert {reply.status_code for reply in replies} <= {200, 503}
    fails_from_here(request, "a shard's part of a count does not end early, so it earns no time")
    assert [reply.json().get("count") for reply in replies] == [60_000] * 32
