"""Bugs of defaults and references that are still open."""

import pytest
from pieces.test_ways import Direct, InWorkspace, Track

from fields.test_filled import change
from fields.test_references import Signs

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_default_that_nobody_wrote_is_not_contested(cluster):
    track = Track(cluster)
    change(track.live, track.name, schema={"properties": {"surface": {"default": 1}}})
    me = InWorkspace(track)
    me.split(3)
    Direct(track).fix(surface=2)
    assert (me.land(), track.state("surface")) == ([], [(0, 3, 2), (3, 8, 2)])


def test_theirs_to_a_join_leaves_a_sign_on_its_road(cluster):
    track = Track(cluster)
    Direct(track).split(3)
    signs, road = Signs(track.live, track.name), track.at(3)
    signs.put_up(road)
    me = InWorkspace(track)
    me.join(0, 3)
    Direct(track).fix(3, speed=30)
    me.land("theirs")
    assert signs.roads() == [road["id"]]
