"""Bugs of references and defaults that are still open."""

import pytest
from pieces.test_ways import Direct, InWorkspace, Track
from service import point

from fields.test_given_up import answer
from fields.test_references import Signs

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_mine_undoes_a_colleagues_join(cluster):
    track = Track(cluster)
    Direct(track).split(3)
    signs, second = Signs(track.live, track.name), track.at(3)
    signs.put_up(second)
    me = InWorkspace(track)
    me.split(5, start=3)
    Direct(track).join(0, 3)
    answer(me.place, "mine")
    me.place.post("/commit")
    assert [one[:2] for one in track.state()] == [(0, 3), (3, 5), (5, 8)]
    assert signs.roads() == [second["id"]]


def test_mine_undoes_a_colleagues_deletion(cluster):
    track = Track(cluster)
    signs, road = Signs(track.live, track.name, "cascade"), track.at(0)
    signs.put_up(road)
    me = InWorkspace(track)
    me.fix(speed=30)
    Direct(track).remove(0)
    me.land("mine")
    assert (track.state(), signs.roads()) == ([(0, 8, 30)], [road["id"]])


def test_a_turn_between_two_deleted_roads_of_which_one_returns(cluster):
    track = Track(cluster)
    Direct(track).split(3)
    rule = {"collection": track.name, "onDelete": "cascade"}
    turns = track.live.collection(references={"from": rule, "to": rule})
    track.live.add(turns, point(1, 1, **{"from": track.at(0)["id"], "to": track.at(3)["id"]}))
    me = InWorkspace(track)
    me.remove(0)
    me.remove(3)
    Direct(track).fix(0, speed=30)
    answer(me.place, "theirs")
    me.place.post("/commit")
    assert track.live.features(turns) == []
