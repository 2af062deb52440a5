"""Known bugs once old versions are gone. Only `pytest.fail` is excused, not a failed set-up."""

import pytest
from cluster import wait_until
from history_helpers import outlast_window
from service import Service, next_link, point, update


@pytest.fixture
def live(make_cluster):
    return Service(make_cluster(nodes=1).url)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="nothing keeps versions for a feed that is being read"
)
def test_a_feed_that_falls_a_window_behind_goes_on(live, roads):
    (road,) = live.add(roads, point(1, 1, lanes=0))
    pin = live.post("/snapshots", {}, 201)["snapshot"]
    commits = [live.commit(update(roads, road, lanes=lanes))["commit"] for lanes in range(1, 5)]
    first = live.get("/changes", collections=roads, since=pin, limit=1)
    outlast_window(live)
    between = f"/collections/{roads}/count?snapshot={commits[2]}"
    wait_until(lambda: live.call("GET", between, None).status_code == 410, 60)
    reply = live.call("GET", next_link(first), None)
    if not reply.ok:
        assert reply.status_code == 410
        pytest.fail("the feed's next page is gone")
