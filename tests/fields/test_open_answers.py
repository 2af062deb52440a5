"""Open bugs of the answer "mine" beside references and joints."""

from known import fails_from_here
from pieces.test_ways import Direct, InWorkspace, Track

from fields.test_filled import change
from fields.test_given_up import answer
from fields.test_references import Signs


def three_roads(cluster):
    """They start at 0, 3 and 6. The last has a sign."""
    track = Track(cluster, historySeconds=3600)
    Direct(track).split(3)
    Direct(track).split(6, start=3)
    Signs(track.live, track.name, "cascade", historySeconds=3600).put_up(track.at(6))
    return track


def test_theirs_gives_up_the_signs_that_mine_brought_back(request, cluster):
    track = three_roads(cluster)
    me = InWorkspace(track)
    me.split(7, start=6)
    Direct(track).join(3, 6)
    answer(me.place, "mine")
    Direct(track).split(5, start=3)
    answer(me.place, "theirs")
    fails_from_here(request, "the sign is left an orphan")
    me.place.post("/commit")


def test_mine_lands_a_rival_join_that_leaves_every_end_attached(request, cluster):
    track = three_roads(cluster)
    change(track.live, track.name, enforce=True, joints=[track.name])
    me = InWorkspace(track)
    me.join(6, 3)
    Direct(track).join(3, 0)
    answer(me.place, "mine")
    assert track.state(place=me.place) == [(0, 3, 50), (3, 8, 50)]
    fails_from_here(request, "both ends count as snapped to a junction that has gone")
    me.place.post("/commit")
