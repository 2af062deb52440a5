"""A restored collection says from when its history is complete."""

import pytest
from api.test_deleting_collections import remove
from api.test_undelete_tries import undelete
from cluster import varde
from service import point, update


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
