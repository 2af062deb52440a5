"""Bugs of defaults that are still open."""

import pytest
from pieces.test_ways import Direct, InWorkspace, Track

from fields.test_filled import change

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_default_that_nobody_wrote_is_not_contested(cluster):
    track = Track(cluster)
    change(track.live, track.name, schema={"properties": {"surface": {"default": 1}}})
    me = InWorkspace(track)
    me.split(3)
    Direct(track).fix(surface=2)
    assert (me.land(), track.state("surface")) == ([], [(0, 3, 2), (3, 8, 2)])
