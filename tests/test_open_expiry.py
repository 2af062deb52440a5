"""Known bugs once old versions are gone. Only `pytest.fail` is excused, not a failed set-up."""

import pytest
from cluster import wait_until
from history_helpers import outlast_window
from service import Service, delete, insert, next_link, point, update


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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="nothing is left of an expired commit but its timestamp"
)
def test_reverting_an_expired_commit_does_not_revert_another_of_its_timestamp(live):
    brief, lasting = live.collection(), live.collection(historySeconds=3600)

    def in_the_past():
        """Transactions that rest on a read which was overwritten commit just after that read."""
        marks = live.collection()
        receipt = live.search(marks, bbox="0,0,0.01,0.01")["receipt"]
        live.add(marks, point(0.005, 0.005))
        writes = [insert(name, point(0.005, 0.005)) for name in (brief, lasting)]
        replies = [live.commit(write, reads=[receipt], status=None) for write in writes]
        return len({reply.get("commit", id(reply)) for reply in replies}) == 1 and replies

    expiring, other = wait_until(in_the_past)
    revert = f"/commits/{expiring['commit']}/revert"
    assert live.post(revert, status=409)["code"] == "ambiguous"
    live.commit(delete(brief, *expiring["ids"]))
    outlast_window(live)
    reply = wait_until(
        lambda: (body := live.post(revert, status=None)).get("code") != "ambiguous" and body, 60
    )
    if "code" not in reply:
        changes = live.get(f"/workspaces/{reply['id']}/changes")["changes"]
        assert [one["id"] for one in changes] == other["ids"]
        pytest.fail("the workspace undoes the other commit")
