"""Open bugs: under joints, a road lands detached without a token."""

import pytest
from known import fails_from_here

from pieces.test_joints import ASIDE, ATTACH, CUT, EAST, FAR, MIDDLE, MOVE, Town


@pytest.mark.parametrize(
    ("first", "then"),
    [
        ({"e": None, "on": (MIDDLE, EAST, FAR)}, {"on": (ASIDE, EAST, FAR)}),
        ({"e": None, "on": (EAST, FAR), "a": (MIDDLE, CUT), "b": (CUT, EAST)}, {"a": (ASIDE, CUT)}),
    ],
    ids=["join", "split"],
)
def test_the_heir_of_a_road_is_not_dragged_off_its_junction(request, live, first, then):
    town = Town(live)
    town.commit({"on": (EAST, FAR)})
    edit = live.workspace()
    town.commit(first, edit)
    town.commit(then, edit)
    reply = edit.call("POST", "/commit", None)
    assert reply.status_code in (200, 422)
    fails_from_here(request, "a deleted line parts nothing, even if it has an heir")
    assert reply.status_code == 422


@pytest.mark.parametrize("changes", [(ATTACH, MOVE), (MOVE, ATTACH)], ids=["attached", "moved"])
def test_a_race_of_two_co_editors_detaches_no_road(request, live, changes):
    town, edit = Town(live), live.workspace()
    seen = {"Varde-Seen": edit.search(town.name)["snapshot"]}
    edit.commit(*town.writes(changes[0]), headers=seen)
    edit.call("POST", "/transactions", None, json={"writes": list(town.writes(changes[1]))}, headers=seen)
    assert edit.call("POST", "/commit", None).status_code in (200, 422)
    roads = town.state()
    fails_from_here(request, "only a workspace's net change is checked, as if one person had made it")
    assert "s" not in roads or roads["s"][0] == roads["n"][0]
