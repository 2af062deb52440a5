"""Known needless refusals where defaults and references meet a merge."""

from known import fails_from_here
from pieces.test_ways import Direct, InWorkspace, Track

from fields.test_filled import change
from fields.test_given_up import answer, with_a_turn


def test_the_default_of_a_colleagues_piece_gives_way_to_a_fix(cluster, request):
    track = Track(cluster)
    change(track.live, track.name, schema={"properties": {"surface": {"default": 1}}})
    me = InWorkspace(track)
    me.fix(surface=2)
    Direct(track).split(3)
    contested = me.land()
    assert contested in ([], ["/properties/surface"])
    fails_from_here(request, "the live map does not record that nobody wrote the default")
    assert not contested


def test_a_turn_whose_other_road_was_joined_away_returns_as_no_orphan(cluster, request):
    track, _ = with_a_turn(cluster, "cascade")
    Direct(track).split(6, start=3)
    me = InWorkspace(track)
    me.remove(0)
    me.join(6, 3)
    Direct(track).fix(0, speed=30)
    answer(me.place, "theirs")
    reply = me.place.call("POST", "/commit", None)
    assert reply.ok or [one["rule"] for one in reply.json()["violations"]] == ["reference"]
    fails_from_here(request, "what comes back is not passed on to the heir of a joined road")
    assert reply.ok
