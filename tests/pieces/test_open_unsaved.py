"""Open bugs: a checkout's edit is dated by what the file has got or sent, and not by what its editor saw."""

import pytest
from known import fails_from_here
from relay import LOSE, relay_to
from tablet import Tablet, client

from pieces.test_joints import ATTACH, MOVE, Checkout, Town
from pieces.test_ways import Direct, InCheckout, Track

UNSAVED = "an edit that is saved after a sync counts as made to what that brought in"


def sync_before_the_save(tablet):
    with tablet.being_edited():
        assert tablet.sync().received


def test_an_unsaved_split_gets_the_fix_that_a_sync_brings_in(request, cluster, tmp_path):
    track = Track(cluster)
    me = InCheckout(track, tmp_path)
    Direct(track).fix(speed=30)
    sync_before_the_save(me.tablet)
    me.split(3, second={"speed": 50})
    was_asked = me.land()
    fails_from_here(request, UNSAVED)
    assert was_asked or track.state() == [(0, 3, 30), (3, 8, 30)]


def test_an_unsaved_fix_reaches_the_piece_that_a_sync_brings_in(request, cluster, tmp_path):
    track = Track(cluster)
    me = InCheckout(track, tmp_path)
    Direct(track).split(3)
    sync_before_the_save(me.tablet)
    me.fix(speed=30)
    was_asked = me.land()
    fails_from_here(request, UNSAVED)
    assert was_asked or track.state() == [(0, 3, 30), (3, 8, 30)]


@pytest.mark.parametrize(("keep", "cut"), [("mine", 3), ("theirs", 5)])
def test_an_answer_covers_all_of_an_unsaved_split_and_its_rival(request, cluster, tmp_path, keep, cut):
    track = Track(cluster)
    me = InCheckout(track, tmp_path)
    Direct(track).split(5)
    sync_before_the_save(me.tablet)
    me.edit(0, ((0, 3), {}), ((3, 8), {}))
    assert me.land() and not me.land(keep)
    fails_from_here(request, "the client makes that clash itself, for the one row")
    assert track.state() == [(0, cut, 50), (cut, 8, 50)]


def test_an_unsaved_road_is_refused_at_a_junction_that_a_sync_moves(request, cluster, live, tmp_path):
    town = Town(live)
    me = Checkout(town, cluster, tmp_path)
    town.commit(MOVE)
    sync_before_the_save(Tablet(client.Client(live.url), me.path, town.name))
    me.first = town.state()
    me.edit(ATTACH)
    refusal = me.land()
    assert refusal or sorted(town.state().values()) == sorted((MOVE | ATTACH).values())
    fails_from_here(request, UNSAVED)
    assert refusal


def test_a_fix_after_a_lost_reply_reaches_a_piece_that_the_file_has_not_got(request, cluster, tmp_path):
    track = Track(cluster)
    me = InCheckout(track, tmp_path)
    me.fix(name="High Street")
    Direct(track).split(3)
    with relay_to(track.live.url) as relay, pytest.raises(client.OutcomeUnknown):
        relay.otherwise = LOSE
        client.Client(relay.url, route=False, patience=1).sync(me.path)
    assert track.state("name") == [(0, 3, "High Street"), (3, 8, "High Street")]
    me.edit(0, ((0, 8), {"speed": 30}))
    was_asked = me.land()
    fails_from_here(request, "the row is dated by the commit that landed, which the file has not got")
    assert was_asked or track.state() == [(0, 3, 30), (3, 8, 30)]
