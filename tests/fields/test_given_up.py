"""What becomes of signs when a chain of deletions and joins is given up."""

import pytest
from pieces.test_ways import Direct, InWorkspace, Track
from service import delete, point, update

from fields.test_filled import SCHEMA, change
from fields.test_references import Signs


def answer(edit, keep):
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": keep})


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
@pytest.mark.parametrize("key", [None, "uuid"])
def test_a_sign_returns_though_its_road_had_been_replaced_by_pieces(cluster, key, on_delete):
    track = Track(cluster, schema=SCHEMA)
    signs, road = Signs(track.live, track.name, on_delete, key), track.at(0)
    signs.put_up(road)
    me = InWorkspace(track)
    me.write(delete(track.name, road["id"]), *(track.new(s, **road["properties"]) for s in [(0, 6), (6, 8)]))
    me.remove(0)
    Direct(track).fix(speed=30)
    answer(me.place, "theirs")
    me.place.post("/commit")
    assert track.state() == [(0, 8, 30)]
    assert signs.roads() == [signs.name_of(road)]


@pytest.mark.parametrize("key", [None, "uuid"])
def test_a_sign_returns_through_two_joins_into_new_features(cluster, key):
    track = Track(cluster, schema=SCHEMA)
    Direct(track).split(2)
    Direct(track).split(6, start=2)
    signs, road = Signs(track.live, track.name, "cascade", key), track.at(2)
    signs.put_up(road)
    me = InWorkspace(track)
    me.write(
        delete(track.name, road["id"]),
        delete(track.name, track.at(6)["id"]),
        track.new((2, 8), **road["properties"]),
    )
    me.join(0, 2)
    Direct(track).fix(2, speed=30)
    answer(me.place, "theirs")
    me.place.post("/commit")
    assert len(track.state()) == 3
    assert signs.roads() == [signs.name_of(road)]


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
def test_a_sign_does_not_return_to_a_road_that_its_own_had_been_joined_to(cluster, on_delete):
    track = Track(cluster)
    Direct(track).split(3)
    signs = Signs(track.live, track.name, on_delete)
    signs.put_up(track.at(3))
    first = track.at(0)["id"]
    me = InWorkspace(track)
    me.join(0, 3)
    me.remove(0)
    Direct(track).fix(0, speed=30)
    answer(me.place, "theirs")
    me.place.post("/commit")
    assert [one["id"] for one in track.live.features(track.name)] == [first]
    assert signs.roads() == [None] * (on_delete == "clear")


def test_equal_splits_that_both_replace_the_road(cluster):
    track = Track(cluster)
    signs, road = Signs(track.live, track.name), track.at(0)
    signs.put_up(road)
    me = InWorkspace(track)
    for who in (me, Direct(track)):
        who.write(
            delete(track.name, road["id"]), *(track.new(s, **road["properties"]) for s in [(0, 6), (6, 8)])
        )
    answer(me.place, "mine")
    me.place.post("/commit")
    assert signs.roads() == [track.at(0)["id"]]


def test_a_default_gives_way_also_after_a_second_split(cluster):
    track = Track(cluster)
    change(track.live, track.name, schema={"properties": {"surface": {"default": 1}}})
    me = InWorkspace(track)
    me.split(3)
    me.split(5, start=3)
    Direct(track).fix(surface=2)
    me.land("mine")
    assert track.state("surface") == [(0, 3, 2), (3, 5, 2), (5, 8, 2)]


@pytest.mark.parametrize("key", [None, "uuid"])
def test_mine_undoes_a_colleagues_join(cluster, key):
    track = Track(cluster, schema=SCHEMA, historySeconds=3600)
    Direct(track).split(3)
    signs, second = Signs(track.live, track.name, key=key, historySeconds=3600), track.at(3)
    signs.put_up(second)
    me = InWorkspace(track)
    me.split(5, start=3)
    Direct(track).join(0, 3)
    answer(me.place, "mine")
    me.place.post("/commit")
    assert [one[:2] for one in track.state()] == [(0, 3), (3, 5), (5, 8)]
    assert signs.roads() == [signs.name_of(second)]


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
@pytest.mark.parametrize("key", [None, "uuid"])
def test_mine_undoes_a_colleagues_deletion_and_none_of_their_other_work(cluster, key, on_delete):
    track = Track(cluster, schema=SCHEMA, historySeconds=3600)
    live, road = track.live, track.at(0)
    signs = Signs(live, track.name, on_delete, key, historySeconds=3600)
    plates = Signs(live, signs.name, "cascade", historySeconds=3600)
    old, removed, cleared = (signs.put_up(road) for _ in range(3))
    plates.put_up({"id": old})
    me = InWorkspace(track)
    me.fix(speed=30)
    new = signs.put_up(road)
    live.commit(delete(signs.name, removed), update(signs.name, cleared, road=None))
    Direct(track).remove(0)
    answer(me.place, "mine")
    assert {old, new} < {one["id"] for one in me.place.get("/changes")["changes"]}
    me.place.post("/commit")
    assert track.state() == [(0, 8, 30)] and plates.roads() == [old]
    roads = {one["id"]: one["properties"].get("road") for one in live.features(signs.name)}
    assert roads == {old: signs.name_of(road), new: signs.name_of(road), cleared: None}


def test_mine_leaves_a_sign_that_has_since_been_given_another_road(cluster):
    track = Track(cluster, historySeconds=3600)
    Direct(track).split(3)
    signs = Signs(track.live, track.name, "clear", historySeconds=3600)
    sign, me = signs.put_up(track.at(0)), InWorkspace(track)
    me.fix(speed=30)
    Direct(track).remove(0)
    track.live.commit(update(signs.name, sign, road=track.at(3)["id"]))
    assert not me.land("mine")
    assert signs.roads() == [track.at(3)["id"]]


def test_a_write_that_changed_nothing_brings_back_no_sign(cluster):
    track = Track(cluster, historySeconds=3600)
    signs, me = Signs(track.live, track.name, "cascade", historySeconds=3600), InWorkspace(track)
    signs.put_up(track.at(0))
    me.fix(speed=50)
    Direct(track).remove(0)
    answer(me.place, "mine")
    me.place.post("/commit")
    assert len(signs.roads()) == len(track.state())


def with_a_turn(cluster, on_delete):
    """Gives the track, and the collection of a turn between its two roads."""
    track = Track(cluster, historySeconds=3600)
    Direct(track).split(3)
    rule = {"collection": track.name, "onDelete": on_delete}
    references = {"from": rule | {"onDelete": "cascade"}, "to": rule}
    turns = track.live.collection(references=references, historySeconds=3600)
    track.live.add(turns, point(1, 1, **{"from": track.at(0)["id"], "to": track.at(3)["id"]}))
    return track, turns


@pytest.mark.parametrize("fixed", [[0], [0, 3]], ids=str)
def test_mine_brings_back_a_turn_only_with_both_its_roads(cluster, fixed):
    track, turns = with_a_turn(cluster, "cascade")
    me = InWorkspace(track)
    for start in fixed:
        me.fix(start, speed=30)
    Direct(track).remove(0)
    Direct(track).remove(3)
    answer(me.place, "mine")
    me.place.post("/commit")
    assert len(track.live.features(turns)) == len(fixed) - 1


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
@pytest.mark.parametrize("both_return", [False, True])
def test_a_turn_between_two_deleted_roads_of_which_one_returns(cluster, on_delete, both_return):
    track, turns = with_a_turn(cluster, on_delete)
    second, me = track.at(3)["id"], InWorkspace(track)
    me.remove(0)
    me.remove(3)
    for start in [0, 3] if both_return else [0]:
        Direct(track).fix(start, speed=30)
        answer(me.place, "theirs")
    me.place.post("/commit")
    left = [second] if both_return else [None] * (on_delete == "clear")
    assert [one["properties"].get("to") for one in track.live.features(turns)] == left


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
@pytest.mark.parametrize("then", ["join", "delete"])
def test_a_sign_returns_though_its_roads_heir_has_gone_too(cluster, then, on_delete):
    track = Track(cluster, historySeconds=3600)
    they = Direct(track)
    they.split(3)
    they.split(6, start=3)
    signs, road = Signs(track.live, track.name, on_delete, historySeconds=3600), track.at(6)
    signs.put_up(road)
    me = InWorkspace(track)
    me.split(7, start=6)
    they.join(3, 6)
    they.join(0, 3) if then == "join" else they.remove(3)
    answer(me.place, "mine")
    me.place.post("/commit")
    assert signs.roads() == [road["id"]]


def test_a_turn_returns_whole_though_it_was_cleared_before_it_was_deleted(cluster):
    track, turns = with_a_turn(cluster, "clear")
    [before], me = track.live.features(turns), InWorkspace(track)
    for start in (3, 0):
        me.fix(start, speed=30)
        Direct(track).remove(start)
    answer(me.place, "mine")
    me.place.post("/commit")
    assert [turn["properties"] for turn in track.live.features(turns)] == [before["properties"]]
