"""A batch is reverted whole, and takes nobody else's work with it."""

import pytest
from cluster import wait_until
from history_helpers import old_versions, outlast_window, revert, settings
from service import Service, delete, insert, point, update


def test_a_batch_is_not_reverted_in_only_the_collection_with_history(make_cluster):
    live, batch = Service(make_cluster(nodes=1).url), {"Varde-Batch": "reclassify"}
    paths, roads = live.collection(historySeconds=86400), live.collection()
    features = [point(10 + n / 100, 60) for n in range(50)]
    first = live.commit(*(insert(roads, one) for one in features))
    for value in range(20):
        live.commit(*(update(roads, one, v=value) for one in first["ids"]))
    live.commit(*(insert(paths, one) for one in features), headers=batch)
    live.commit(*(delete(roads, one) for one in first["ids"]), headers=batch)
    wait_until(lambda: old_versions(live) > 1000)
    settings(live, undoSeconds=1)
    outlast_window(live, seconds=2)
    wait_until(lambda: old_versions(live) < 50, 120)
    live.post(f"/commits/{first['commit']}/revert?batch=reclassify", {}, 410)


@pytest.mark.parametrize("second_pass", [{"lanes": 2}, {"lanes": 2, "speed": 90}])
def test_a_commit_between_two_writes_of_a_batch_is_a_clash(live, roads, second_pass):
    live.token, batch = True, {"Varde-Batch": roads}
    first = live.commit(*[insert(roads, point(10, 60, name="Misspelt", speed=50, lanes=1))] * 2)
    fixed, other = first["ids"]
    live.commit(*(update(roads, one, speed=80) for one in first["ids"]), headers=batch)
    live.commit(update(roads, fixed, name="Corrected"))
    live.commit(*(update(roads, one, **second_pass) for one in first["ids"]), headers=batch)

    undo = revert(live, first["commit"], batch=roads)
    refusal = undo.post("/commit", status=409)
    assert [clash["id"] for clash in refusal["conflicts"]] == [fixed]
    undo.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
    undo.post("/commit")
    assert live.item(roads, fixed)["properties"] == {"name": "Corrected", "speed": 50, "lanes": 1}
    assert live.item(roads, other)["properties"] == {"name": "Misspelt", "speed": 50, "lanes": 1}


@pytest.mark.parametrize("deleter", ["batch", "colleague"])
def test_a_feature_that_a_colleague_remade_or_deleted_in_between_is_contested(live, deleter):
    wells = live.collection(ids="client")
    live.token, batch = True, {"Varde-Batch": wells}
    old, new = ({**point(10, 60, name=name), "id": 7} for name in ("old", "new"))
    before = live.commit(insert(wells, old))["commit"]
    if deleter == "batch":
        live.commit(delete(wells, 7), headers=batch)
        live.commit(insert(wells, new))
        live.commit(update(wells, 7, checked=True), headers=batch)
    else:
        live.commit(update(wells, 7, checked=True), headers=batch)
        live.commit(delete(wells, 7))
        live.commit(insert(wells, new), headers=batch)
    undo = revert(live, before, batch=wells)
    refusal = undo.post("/commit", status=409)
    assert refusal["conflicts"][0]["contested"]
    undo.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"}, 409)


def test_a_name_that_is_used_again_reverts_no_earlier_commit(live, roads):
    live.token, batch = True, {"Varde-Batch": roads}
    earlier = live.commit(insert(roads, point(10, 60)), headers=batch)["commit"]
    between = live.commit(insert(roads, point(11, 60)))["commit"]
    live.commit(insert(roads, point(12, 60)), headers=batch)
    assert earlier in live.post(f"/commits/{between}/revert?batch={roads}", {}, 422)["detail"]


def test_it_is_a_clash_also_if_the_batch_has_overwritten_that_commit(live, roads):
    live.token, batch = True, {"Varde-Batch": roads}
    first = live.commit(*[insert(roads, point(10, 60, name="Misspelt"))] * 2)
    deleted, renamed = first["ids"]
    live.commit(*(update(roads, one, speed=80) for one in first["ids"]), headers=batch)
    live.commit(*(update(roads, one, name="Corrected") for one in first["ids"]))
    live.commit(delete(roads, deleted), update(roads, renamed, name="Job"), headers=batch)
    refusal = revert(live, first["commit"], batch=roads).post("/commit", status=409)
    assert {clash["id"] for clash in refusal["conflicts"]} == {deleted, renamed}


def test_a_batch_that_wrote_one_feature_very_often_is_reverted(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    gauges = live.collection(historySeconds=3600)
    first = live.commit(insert(gauges, point(10, 60, level=-1)))
    for level in range(5000):
        live.commit(update(gauges, first["ids"][0], level=level), headers={"Varde-Batch": "job"})
    revert(live, first["commit"], batch="job").post("/commit")
    assert live.item(gauges, first["ids"][0])["properties"] == {"level": -1}
