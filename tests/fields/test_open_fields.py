"""Bugs of references that are still open."""

import pytest
from backup.test_backup import outlast_window
from pieces.test_ways import Direct, InCheckout, InWorkspace, Track

from fields.test_references import Signs

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.mark.parametrize("way", [InWorkspace, InCheckout])
def test_mine_undoes_a_colleagues_deletion_without_history(make_cluster, tmp_path, way):
    track = Track(cluster := make_cluster(nodes=1))
    signs, road = Signs(track.live, track.name, "cascade"), track.at(0)
    signs.put_up(road)
    me = way(track, tmp_path)
    me.fix(speed=30)
    Direct(track).remove(0)
    outlast_window(cluster, track.name, by_seconds=2)
    me.land("mine")
    if track.state() != [(0, 8, 30)]:
        pytest.fail("not even the road is back")
    assert signs.roads() == [road["id"]]
