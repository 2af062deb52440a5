"""What a rule has written in a workspace is nobody's edit."""

import pytest
from pieces.test_ways import Direct, InWorkspace, RequestByRequest, Track
from service import delete, insert, point, update

from fields.test_filled import SCHEMA, change
from fields.test_references import Signs


@pytest.fixture
def track(cluster):
    track = Track(cluster)
    Direct(track).split(3)
    return track


def answer(edit, keep):
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": keep})


@pytest.mark.parametrize("way", [InWorkspace, RequestByRequest])
@pytest.mark.parametrize("keep", ["mine", "theirs"])
def test_a_sign_stays_on_its_road_if_the_join_is_given_up(track, way, keep):
    signs, (first, second) = Signs(track.live, track.name), (track.at(0), track.at(3))
    signs.put_up(second)
    me = way(track)
    me.join(0, 3)
    Direct(track).fix(3, speed=30)
    me.land(keep)
    assert signs.roads() == [(first if keep == "mine" else second)["id"]]


@pytest.mark.parametrize("on_delete", ["clear", "cascade"])
@pytest.mark.parametrize("options", [{}, {"schema": SCHEMA}], ids=["plain", "generated"])
def test_a_deletion_that_is_given_up_leaves_no_change(track, on_delete, options):
    live, signs = track.live, Signs(track.live, track.name, on_delete, **options)
    plates = Signs(live, signs.name, "cascade")
    plates.put_up({"id": signs.put_up(track.at(3))})
    before = [live.features(one.name, etags="true") for one in (signs, plates)]
    me = InWorkspace(track)
    me.remove(3)
    Direct(track).fix(3, speed=30)
    answer(me.place, "theirs")
    assert me.place.get("/changes")["changes"] == []
    me.place.post("/commit")
    assert [live.features(one.name, etags="true") for one in (signs, plates)] == before


@pytest.mark.parametrize("on_delete", ["clear", "cascade"])
def test_only_what_the_deletion_did_is_undone(track, on_delete):
    live, signs, (first, second) = (
        track.live,
        Signs(track.live, track.name, on_delete),
        (track.at(0), track.at(3)),
    )
    edited, other = signs.put_up(second), signs.put_up(first)
    edit = live.workspace()
    added = edit.commit(
        update(signs.name, edited, text="Stop"), insert(signs.name, point(2, 2, road=second["id"]))
    )
    edit.commit(delete(track.name, first["id"]))
    edit.commit(delete(track.name, second["id"]))
    live.commit(update(signs.name, edited, height=2))
    answer(edit, "mine")
    Direct(track).fix(3, speed=30)
    answer(edit, "theirs")
    edit.post("/commit")
    assert {one["id"]: one["properties"] for one in live.features(signs.name)} == {
        edited: {"road": second["id"], "text": "Stop", "height": 2},
        added["ids"][1]: {"road": second["id"]},
    } | ({other: {}} if on_delete == "clear" else {})


def test_a_later_write_of_the_field_stays(track):
    signs, (first, second) = Signs(track.live, track.name, "clear"), (track.at(0), track.at(3))
    sign = signs.put_up(second)
    me = InWorkspace(track)
    me.remove(3)
    me.write(update(signs.name, sign, road=first["id"]))
    Direct(track).fix(3, speed=30)
    me.land("theirs")
    assert signs.roads() == [first["id"]]


def test_a_sign_goes_back_through_two_joins_and_keeps_their_fix(track):
    Direct(track).split(5, start=3)
    signs, last = Signs(track.live, track.name), track.at(5)
    sign = signs.put_up(last)
    me = InWorkspace(track)
    me.join(3, 5)
    me.join(0, 3)
    Direct(track).fix(5, speed=30)
    track.live.commit(update(signs.name, sign, height=2))
    me.land("theirs")
    assert track.live.item(signs.name, sign)["properties"] == {"road": last["id"], "height": 2}


def test_a_sign_stays_with_the_road_that_their_equal_join_has_kept(track):
    signs, second = Signs(track.live, track.name), track.at(3)
    signs.put_up(second)
    me = InWorkspace(track)
    me.join(0, 3)
    Direct(track).join(3, 0)
    assert not me.land()
    assert signs.roads() == [second["id"]]


@pytest.mark.parametrize(("typed", "contested"), [({}, []), ({"surface": 1}, ["/properties/surface"])])
def test_a_default_is_contested_only_if_somebody_wrote_it(cluster, typed, contested):
    track = Track(cluster)
    change(track.live, track.name, schema={"properties": {"surface": {"default": 1}}})
    me = InWorkspace(track)
    me.split(3, second=typed)
    Direct(track).fix(surface=2)
    assert me.land() == contested
    assert track.state("surface") == ([(0, 8, 2)] if contested else [(0, 3, 2), (3, 8, 2)])
