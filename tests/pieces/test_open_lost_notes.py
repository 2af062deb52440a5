"""Known issues of joints after an override."""

from known import fails_from_here
from service import line

from pieces.test_joints_after_losses import junctions_moved_before_an_override


def test_a_writer_that_does_not_say_what_it_saw_is_stopped_at_a_moved_junction(make_cluster, request):
    live, left, _ = junctions_moved_before_an_override(make_cluster)
    roads = (line((x, y), (x, 59)) for x, y in left)
    statuses = {live.call("POST", "/collections/roads/items", None, json=one).status_code for one in roads}
    fails_from_here(request, "an override mends features, and not the notes of joints")
    assert statuses == {422}
