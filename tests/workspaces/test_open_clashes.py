"""Lists of clashes that are inexact. journal/clashes-that-stay-inexact.md has the arguments."""

import pytest
from history_helpers import outlast_window
from known import fails_from_here
from service import insert, move, next_link, point, update

from workspaces.test_reordered_fields import FEW, TOO_MANY_TO_LIST, read_roads, rest_on, set_back
from workspaces.test_workspace_tracking import clashes

BOX = "0,0,2,2"


def old_clashes(live, receipt):
    outlast_window(live)
    return live.commit(insert("paths", point(1, 1)), reads=[receipt], status=409).get("conflicts", [])


def test_an_old_receipt_does_not_call_a_feature_that_moved_in_inserted(own_map, request):
    [road] = own_map.add("roads", point(50, 50))
    receipt = own_map.search("roads", bbox=BOX)["receipt"]
    own_map.commit(move("roads", road, 1, 1))
    [clash] = old_clashes(own_map, receipt)
    assert clash["id"] == road
    fails_from_here(request, "a version does not say whether it had a predecessor")
    assert clash["change"] != "inserted"


def test_an_old_receipt_of_many_features_names_the_one_that_left(own_map, request):
    roads = own_map.add("roads", *(point(1 + n / 100, 1) for n in range(40)))
    receipt = own_map.search("roads", bbox=BOX)["receipt"]
    own_map.commit(move("roads", roads[0], 50, 50))
    named = [clash["id"] for clash in old_clashes(own_map, receipt)]
    fails_from_here(request, "the receipt has only a digest of the answer")
    assert named == roads[:1]


def test_an_old_receipt_of_a_later_page_names_the_feature_that_left(own_map, request):
    roads = own_map.add("roads", *(point(1 + n / 100, 1) for n in range(3)))
    receipt = own_map.get(next_link(own_map.search("roads", bbox=BOX, limit=2)))["receipt"]
    own_map.commit(move("roads", roads[0], 50, 50))
    named = [clash["id"] for clash in old_clashes(own_map, receipt)]
    fails_from_here(request, "the receipt has only a digest of the answer")
    assert named == roads[:1]


@pytest.mark.parametrize(
    ("count", "features", "names"), [(FEW, 1, ["lanes", "name", "speed"]), (TOO_MANY_TO_LIST, 2, ["speed"])]
)
def test_an_old_receipt_stands_after_many_fields_are_set_back(own_map, request, count, features, names):
    roads, receipt = read_roads(own_map, count)
    for road in roads[:features]:
        set_back(own_map, road, *names)
    outlast_window(own_map)
    reply = rest_on(own_map, [receipt], None)
    assert "commit" in reply or reply["status"] == 409
    fails_from_here(request, "only a few earlier orders of fields are tried")
    assert "commit" in reply


def test_a_search_clashes_only_under_the_version_that_it_saw(own_map, request):
    [road] = own_map.add("roads", point(1, 1, lanes=1, speed=50))
    edit, fast_and_wide = own_map.workspace(), "lanes = 2 AND speed = 80"
    assert edit.ids("roads", filter=fast_and_wide) == []
    edit.commit(update("roads", road, lanes=2))
    own_map.commit(update("roads", road, speed=80))
    assert own_map.ids("roads", filter=fast_and_wide) == []
    found = clashes(edit)
    fails_from_here(request, "a workspace does not record that the search came before the patch")
    assert found == []


def test_a_receipt_of_many_named_fields_stands_after_another_has_changed(own_map, request):
    named = {f"a_field_with_a_long_name_{number}": 1 for number in range(40)}
    [road] = own_map.add("roads", point(1, 1, speed=50, **named))
    read = own_map.call("GET", f"/collections/roads/items/{road}?properties={','.join(named)}", 200)
    own_map.commit(update("roads", road, speed=30))
    own_map.search("paths")  # So that the commit cannot go before that change.
    reply = own_map.commit(insert("paths", point(1, 1)), reads=[read.headers["Varde-Receipt"]], status=None)
    assert "commit" in reply or reply["status"] == 409
    fails_from_here(request, "a header has no room for the names, so the receipt covers every field")
    assert "commit" in reply
