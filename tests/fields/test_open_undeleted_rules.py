"""An open bug of the rules of a collection that comes back."""

from cluster import varde, wait_until
from known import fails_from_here
from service import delete, point


def test_an_orphan_of_one_reference_does_not_end_the_others(request, live):
    towns, owners = live.collection(), live.collection()
    [town], [owner] = live.add(towns, point(1, 1)), live.add(owners, point(1, 1))
    roads = live.collection(references={"town": {"collection": towns}, "owner": {"collection": owners}})
    live.add(roads, point(1, 1, town=town, owner=owner))
    live.commit(delete(owners, owner), status=422)
    varde("collection", "delete", roads, f"--confirm={roads}", "--url", live.url)
    live.commit(delete(towns, town))
    varde("collection", "undelete", roads, "--as", roads, "--url", live.url)
    path = f"/collections/{roads}"
    wait_until(lambda: live.get(path).get("proposedRules", {}).get("state") != "checking", 120)
    reply = live.call("POST", "/transactions", None, json={"writes": [delete(owners, owner)]})
    fails_from_here(request, "all rules that name other collections are proposed as one, and fail as one")
    assert reply.status_code == 422
