"""A known gap in the rule of joints, for edits that are older than the rule."""

from backup.test_backup import outlast_window
from known import fails_from_here
from service import Service

from pieces.test_joints import EAST, MIDDLE, MOVE, WEST, Checkout, Town, bind


def test_without_history_two_ends_at_a_moved_junction_are_refused(make_cluster, tmp_path, request):
    cluster = make_cluster(nodes=1)
    town = Town(Service(cluster.url), joints=[])
    me = Checkout(town, cluster, tmp_path)
    me.edit({"sw": (MIDDLE, (9.495, 47.09), WEST), "se": (MIDDLE, (9.505, 47.09), EAST)})
    town.commit(MOVE)
    bind(town)
    outlast_window(cluster, town.name, by_seconds=2)
    refusal = me.land()
    assert refusal or len(town.state()) == 5
    fails_from_here(request, "ends that meet each other look like an old split or move")
    assert refusal
