"""Which large features a feed's shards mark depends on how the shards lie."""

from cluster import wait_until
from history_helpers import settings
from service import insert, line, next_link, point


def test_a_cut_commit_ends_although_a_merge_has_taken_its_last_mark(own_map):
    live = own_map
    live.call("PATCH", "/collections/roads", 200, json={"historySeconds": 3600})
    since = live.get("/changes", collections="roads", since="now")["resume"]

    def shards():
        return len(live.get("/cluster/routes")["shards"])

    before = shards()
    live.call("POST", "/cluster/splits", 204, json={"keys": ["302b960000000000"]})  # 11 E, 60.5 N.
    wait_until(lambda: shards() > before)
    river = line(*((14 - n / 2500, 60.5 + n * n % 997 * 1e-5) for n in range(10_000)), what="river")
    roads = [point(10.1 + n / 100, 60.5, what="road") for n in range(3)]
    commit = live.commit(*(insert("roads", one) for one in (*roads, river)))["commit"]
    feed = {"collections": "roads", "bbox": "10,60.4,10.3,60.6", "filter": "what='road'", "limit": 3}
    first = live.get("/changes", since=since, **feed)
    assert [(part["commit"], part["complete"]) for part in first["commits"]] == [(commit, False)]

    settings(live, recentSeconds=1)
    wait_until(lambda: shards() <= before, 120)
    [last] = live.get(next_link(first).removeprefix(live.url))["commits"]
    assert (last["commit"], last["complete"], last["changes"]) == (commit, True, [])
