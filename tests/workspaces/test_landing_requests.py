"""What a commit of a workspace is told, by its key, its body and what others have done since."""

import pytest
from service import insert, point, update


def test_a_used_key_with_another_body_makes_a_new_commit(own_map):
    [road] = own_map.add("roads", point(10, 60, lanes=1))
    edit, keyed = own_map.workspace(), {"Idempotency-Key": "k"}
    edit.commit(update("roads", road, lanes=2))
    own_map.commit(update("roads", road, lanes=3))
    refused = edit.post("/commit", {"message": "one"}, 409, headers=keyed)
    edit.post("/rebase", {"upTo": refused["upTo"], "others": "mine"})
    edit.post("/commit", {"message": "one"}, 409, headers=keyed)
    edit.post("/commit", {"message": "two"}, headers=keyed)


@pytest.mark.parametrize("status", [409, 410])
def test_a_refusal_outlasts_its_workspace(own_map, status):
    [road] = own_map.add("roads", point(10, 60, lanes=1))
    edit, keyed, paths = own_map.workspace(), {"Idempotency-Key": "k"}, own_map.collection()
    edit.commit(update("roads", road, lanes=2), insert(paths, point(10, 60)))
    if status == 409:
        own_map.commit(update("roads", road, lanes=3))
    else:
        own_map.call("DELETE", f"/collections/{paths}", 204)
    edit.post("/commit", {}, status, headers=keyed)
    edit.call("DELETE", "", 204)
    edit.post("/commit", {}, status, headers=keyed)
    edit.post("/commit", {}, 404, headers={"Idempotency-Key": "another"})


def test_a_commit_lands_only_the_listing_that_it_names(own_map):
    edit = own_map.workspace()
    made = edit.add("roads", point(10, 60))
    first = {"shown": edit.get("/changes")["shown"]}
    made += edit.add("roads", point(11, 60))
    for headers in ({}, {"Idempotency-Key": "k"}, {"Idempotency-Key": "k"}):
        assert "has changed" in edit.post("/commit", first, 412, headers=headers)["detail"]
    for wrong in ("", "nonsense", own_map.workspace().get("/changes")["shown"]):
        edit.post("/commit", {"shown": wrong}, 400)
    assert own_map.ids("roads") == []
    second = {"shown": edit.get("/changes")["shown"]}
    assert edit.post("/commit", second) == edit.post("/commit", second)
    assert sorted(own_map.ids("roads")) == sorted(made)
