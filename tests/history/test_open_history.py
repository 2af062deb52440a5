"""Known issues of undo."""

from history_helpers import revert
from known import fails_from_here
from service import delete, point


def test_a_revert_of_a_deletion_lands_after_the_feature_has_come_and_gone(own_map, request):
    roads, road = own_map.collection(ids="client", historySeconds=3600), point(1, 1) | {"id": "A"}
    own_map.add(roads, road)
    commit = own_map.commit(delete(roads, "A"))["commit"]
    own_map.add(roads, road | {"properties": {"lanes": 2}})
    undo = revert(own_map, commit)
    own_map.commit(delete(roads, "A"))
    status = undo.call("POST", "/commit", None).status_code
    assert status in (200, 409)
    fails_from_here(request, "only a feature that exists is compared with what the revert rests on")
    assert status == 200
