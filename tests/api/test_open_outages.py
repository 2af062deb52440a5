"""Known issues of writes in an outage."""

from concurrent.futures import ThreadPoolExecutor, wait

from known import fails_from_here
from service import Service, insert, point

from api.test_memory_in_an_outage import WRITERS, places_by_leader, split_between_two_nodes


def write_beside_a_pause(make_cluster):
    keeper, other, name, large = split_between_two_nodes(make_cluster)
    live = Service(keeper.url)
    places = places_by_leader(live, large)
    stranded, healthy = (
        {"writes": [insert(name, point(*places[node.id], text="ab" * 40_000))]} for node in (other, keeper)
    )
    other.pause()
    with ThreadPoolExecutor(2 * WRITERS) as pool:
        try:
            writing = [
                pool.submit(Service(keeper.url).call, "POST", "/transactions", None, json=stranded)
                for _ in range(2 * WRITERS)
            ]
            wait(writing, timeout=0.5)
            return live.call("POST", "/transactions", None, json=healthy)
        finally:
            other.resume()


def test_writes_to_a_shard_that_has_just_been_paused_leave_memory_to_others(make_cluster, request):
    # On a crowded machine the writers may come too late, or their shard may just have moved.
    for _ in range(8):
        if (reply := write_beside_a_pause(make_cluster)).status_code != 200:
            break
    assert reply.status_code == 200 or "this node's memory" in reply.json()["detail"]
    fails_from_here(request, "they are in doubt, and keep their memory until their deadline")
    assert reply.status_code == 200
