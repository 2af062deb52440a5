"""Commits of workspaces that are known to be refused needlessly."""

from known import fails_from_here
from service import Service, point, update


def test_a_revert_does_not_clash_over_a_change_that_was_taken_back(own_map, request):
    [road] = own_map.add("roads", point(10, 60, lanes=1, speed=50))
    commit = own_map.commit(update("roads", road, lanes=2))["commit"]
    own_map.commit(update("roads", road, speed=80))
    opened = own_map.post(f"/commits/{commit}/revert", {}, 201)
    own_map.commit(update("roads", road, speed=50))
    reply = Service(f"{own_map.url}/workspaces/{opened['id']}").post("/commit", status=None)
    fails_from_here(request, "the clash is fixed when the revert is opened")
    assert "commit" in reply
