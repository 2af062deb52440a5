"""The two ends of a feed: where it starts, and where its history has gone."""

import time

from cluster import wait_until
from history_helpers import old_versions, settings
from service import Service, insert, next_link, point, update


def test_no_commit_lands_beneath_the_start_of_a_feed(live, roads):
    signs = live.collection()
    for _ in range(10):
        receipt = live.search(signs, bbox="9.999,59.999,10.001,60.001")["receipt"]
        live.add(signs, point(10, 60))
        start = live.get("/changes", collections=roads, since="now")["resume"]
        made = live.commit(insert(roads, point(10, 60)), reads=[receipt], status=None).get("ids", [])
        commits = live.get("/changes", collections=roads, since=start)["commits"]
        assert [change["id"] for commit in commits for change in commit["changes"]] == made


def test_a_late_page_calls_no_live_feature_removed(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    roads = live.collection()
    here = live.add(roads, *(point(10 + n / 1000, 60) for n in range(50)))
    began = time.monotonic()
    far = live.commit(*(insert(roads, point(20 + n / 1000, 60)) for n in range(500)))
    live.commit(*(update(roads, one, v=1) for one in far["ids"]))
    for one in here:
        live.commit(update(roads, one, v=1))
    feed = {"collections": roads, "since": far["commit"]}
    stalled = next_link(live.get(next_link(live.get("/changes", bbox="9,59,11,61", limit=10, **feed))))
    for value in range(2, 22):
        live.commit(*(update(roads, one, v=value) for one in here))
    # Another reader's pins keep those times, but not this area.
    steady = live.pages("/changes", bbox="19,59,21,61", limit=1, **feed)
    wait_until(lambda: old_versions(live) > 1500)
    settings(live, recentSeconds=max(6, 2 * (time.monotonic() - began)))

    def is_cleaned():
        next(steady)
        time.sleep(0.2)
        return old_versions(live) < 1000

    wait_until(is_cleaned, 120)
    live.get(stalled, 410)
