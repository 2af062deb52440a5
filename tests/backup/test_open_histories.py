"""A known issue of a restored collection's history."""

from cluster import varde
from known import fails_from_here
from service import point, update


def test_a_restored_collection_has_a_true_history_back_to_its_since(own_map, tmp_path, request):
    [road] = own_map.add("roads", point(10, 60, lanes=1))
    own_map.workspace()  # It keeps the first version, without its successor.
    for lanes in (2, 3, 4):
        own_map.commit(update("roads", road, lanes=lanes))
    varde("backup", tmp_path / "backup", "--url", own_map.url)
    varde("restore", tmp_path / "backup", "--collection", "roads", "--as", "copy", "--url", own_map.url)
    original, copy = (own_map.get(f"/collections/{name}/items/{road}/history") for name in ("roads", "copy"))
    true, told = (
        {
            (one["commit"], one["feature"] and one["feature"]["properties"]["lanes"])
            for one in history["versions"]
        }
        for history in (original, copy)
    )
    fails_from_here(request, "the copy's horizon lies before the moment from which it is whole")
    assert {version for version in true if version[0] > copy.get("since", "")} <= told <= true
