"""What becomes of signs when a chain of deletions and joins is given up."""

import pytest
from pieces.test_ways import Direct, InWorkspace, Track
from service import delete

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
