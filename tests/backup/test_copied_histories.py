"""A restored collection says from when its history is complete, and has no false past."""

import pytest
from api.test_deleting_collections import remove
from api.test_undelete_tries import undelete
from cluster import varde
from failures.test_overrides import IDS, TEARABLE, tear_and_overrule
from service import Service, point, update

from backup.test_restore_chains import backed_up, lead_of
from backup.test_restored_clients import restore


def versions_in(history):
    return {
        (one["commit"], one["feature"] and one["feature"]["properties"]["lanes"])
        for one in history["versions"]
    }


@pytest.mark.parametrize("then", ["nothing", "an undeletion"])
def test_a_restored_collection_has_a_true_history_back_to_its_since(own_map, tmp_path, then):
    [road] = own_map.add("roads", point(10, 60, lanes=1))
    own_map.workspace()  # It keeps the first version, without its successor.
    for lanes in (2, 3, 4):
        own_map.commit(update("roads", road, lanes=lanes))
    varde("backup", tmp_path / "backup", "--url", own_map.url)
    varde("restore", tmp_path / "backup", "--collection", "roads", "--as", "copy", "--url", own_map.url)
    if then == "an undeletion":
        remove(own_map, "copy")
        undelete(own_map, "copy")
    original, copy = (own_map.get(f"/collections/{name}/items/{road}/history") for name in ("roads", "copy"))
    true, told = versions_in(original), versions_in(copy)
    assert {version for version in true if version[0] > copy.get("since", "")} <= told <= true
    assert max(true) in told


def test_versions_from_another_restore_have_no_false_dates(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1).url)
    source.collection(id="roads", historySeconds=10**8)
    [road] = source.add("roads", point(10, 60, lanes=1))
    first = backed_up(source, tmp_path / "first")
    behind, ahead = sorted((Service(restore(make_cluster, first).url) for _ in range(2)), key=lead_of)
    behind.commit(update("roads", road, lanes=2))
    second = backed_up(behind, tmp_path / "second")

    def times(live, name):
        versions = live.get(f"/collections/{name}/items/{road}/history")["versions"]
        return [one.get("time") for one in versions]

    for live in (behind, ahead):
        varde("restore", second, "--collection", "roads", "--as", "copy", "--url", live.url)
    own, shared = times(behind, "roads")
    assert own and shared and times(behind, "copy") == [own, shared]
    ahead.commit(update("copy", road, lanes=3))
    latest, *earlier = times(ahead, "copy")
    assert latest and earlier == [None, shared]


def test_a_restored_collection_refuses_the_past_that_an_override_tore(make_cluster, tmp_path):
    # A history is torn only if the shard of its area lost what that of its id kept. The cluster places
    # them as it likes, and about one in ten has no such pair.
    for attempt in range(8):
        live, backup = Service(tear_and_overrule(make_cluster(**TEARABLE))), tmp_path / f"backup-{attempt}"
        live.call("PATCH", "/collections/c", 200, json={"historySeconds": 9999})
        varde("backup", backup, "--url", live.url)
        varde("restore", backup, "--collection", "c", "--as", "copy", "--url", live.url)
        original, copy = (
            [live.call("GET", f"/collections/{name}/items/{one}/history", None).status_code for one in IDS]
            for name in ("c", "copy")
        )
        assert copy == original
        assert len(live.features("copy")) == len(IDS)
        if 410 in original:
            return
    pytest.fail("no history was refused")
