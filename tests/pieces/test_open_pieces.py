"""Known issues of splits and joins."""

import pytest
from known import fails_from_here
from tablet import client

from pieces.test_races import undoing
from pieces.test_ways import Direct, InCheckout, InWorkspace, Track


@pytest.fixture
def track(cluster):
    return Track(cluster)


def test_a_fix_is_not_lost_on_ground_that_passes_to_a_neighbour(track, tmp_path, request):
    track.live.commit(track.new((8, 9), speed=50, name="Main"))
    me = InCheckout(track, tmp_path)
    me.split(1)
    me.join(8, 1)
    Direct(track).fix(speed=30)
    contested = me.land()
    fails_from_here(request, "two features that both stay are not tied")
    assert contested or track.state() == [(0, 1, 30), (1, 9, 30)]


def test_a_piece_is_known_across_a_rebase(track, request):
    me, road = InWorkspace(track), track.at(0)
    me.write(track.new((3, 8), **road["properties"]))
    Direct(track).fix(speed=30)
    me.place.post("/rebase", {"upTo": me.place.get("/conflicts")["upTo"], "others": "merge"})
    me.write(me.reshaping(road, (0, 3)))
    contested = me.land()
    fails_from_here(request, "the fix was taken in before the piece had a source")
    assert contested or track.state() == [(0, 3, 30), (3, 8, 30)]


def test_a_revert_that_wins_against_a_later_join_doubles_no_ground(track, request):
    them = Direct(track)
    them.split(3)
    commit = them.split(5, start=3)
    them.join(0, 3)
    edit = undoing(track, commit)
    assert edit.land() and not edit.land("mine")
    fails_from_here(request, "a revert does not know the neighbour's earlier shape")
    assert track.state() == [(0, 3, 50), (3, 8, 50)]


def test_a_split_that_is_sent_in_parts_gets_their_fix(track, tmp_path, monkeypatch, request):
    monkeypatch.setattr(client.offline, "_MOST_EDITS", 1)
    monkeypatch.setattr(client.offline, "_PART_BYTES", 1)
    me = InCheckout(track, tmp_path)
    me.split(3)
    Direct(track).fix(speed=30)
    contested = me.land()
    fails_from_here(request, "each part is merged by itself")
    assert contested or track.state() == [(0, 3, 30), (3, 8, 30)]
