"""Open bugs of the map page under joints and references."""

import pytest
from api.test_deleting_collections import remove
from cluster import wait_until
from known import fails_from_here
from service import line, point

from map_page.test_map_grounds import split
from map_page.test_map_networks import MIDDLE, NEWER_POST, POST, enter, refer, roads, sign  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER  # noqa: E402

# ruff: noqa: F811

UTM = "http://www.opengis.net/def/crs/EPSG/0/25832"


def outcome(page, word):
    """Waits for "Saved" or "Not saved", and the like, and tells which it was."""

    def message():
        text = page.texts("#message")[0]
        return text.startswith((word, f"Not {word.lower()}")) and text

    return wait_until(message).startswith(word)


def delete_open_feature(page):
    page.click("#delete")
    page.answer(True)
    return outcome(page, "Deleted")


def test_an_end_that_is_snapped_in_a_projected_collection_meets_its_junction(request, own_map, page):
    name = own_map.collection(id="tracks", storageCrs=UTM, enforce=True, joints=["tracks"])
    start, end = [539100.123456789, 5220400.987654321], [539700.5, 5220400.5]
    own_map.call(
        "POST", f"/collections/{name}/items", 201, json=line(start, end), headers={"Content-Crs": f"<{UTM}>"}
    )
    [old] = own_map.features(name)
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.choose("#target", name)
    page.draw("LineString", POST, old["geometry"]["coordinates"][0])
    page.click("#save", then="Saved")
    [new] = [one for one in own_map.features(name, crs=UTM) if one["id"] != old["id"]]
    snapped = new["geometry"]["coordinates"][-1]
    assert snapped == pytest.approx(start, abs=0.001)
    fails_from_here(request, "the page sends degrees, which do not convert back exactly")
    assert snapped == start


def test_a_deletion_over_tiles_does_not_detach_a_road_that_was_attached_since(request, own_map, roads, page):
    remove(own_map, "paths")  # No layer is left that is not drawn from tiles.
    own_map.add("roads", *(point(9.512 + i / 1e7, 47.148) for i in range(4100)))
    page.visit(own_map.url)
    wait_until(lambda: page.texts("#shown")[0].startswith("Over"))
    page.select(MIDDLE)
    own_map.add("roads", line(HERE, POST))
    is_deleted = delete_open_feature(page)
    fails_from_here(request, "with only tiles, the page does not say which map it has seen")
    assert not is_deleted


def test_a_road_is_deleted_beside_a_new_neighbour_that_the_page_shows(request, own_map, roads, page):
    enter(page, own_map)
    page.select(MIDDLE)
    own_map.add("roads", line(HERE, POST))
    page.wait_for("#shown", "3 features")
    is_deleted = delete_open_feature(page)
    assert is_deleted or "no longer meet" in page.find("#message").text
    fails_from_here(request, "the deletion is dated by the map on which the road was opened")
    assert is_deleted


def test_a_road_with_a_unique_key_can_be_split(request, own_map, page):
    page.expects_failed_requests = True
    own_map.collection(id="tracks", indexes=[{"fields": ["number"], "unique": True}])
    own_map.add("tracks", line(HERE, YONDER, number=7))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    split(page, then="")
    is_split = outcome(page, "Split")
    assert is_split or "number" in page.find("#violations").text
    fails_from_here(request, "both pieces are sent with the key")
    assert is_split


def test_a_deletion_names_what_goes_with_its_referrers(request, own_map, roads, page):
    refer(own_map, "cascade")
    own_map.collection(id="plates", references={"sign": {"collection": "signs", "onDelete": "cascade"}})
    own_map.add("plates", point(*NEWER_POST, sign=sign(own_map, POST, roads[0])))
    enter(page, own_map, count=4)
    page.select(MIDDLE)
    page.click("#delete")
    question = page.answer(False)
    assert "signs" in question
    fails_from_here(request, "the question follows references for one step")
    assert "plates" in question


def test_leave_to_part_ends_applies_only_while_it_is_shown(request, own_map, roads, page):
    mine = own_map.workspace()
    moved = {"geometry": line(HERE, (9.524, 47.134))["geometry"]}
    mine.call("PATCH", f"/collections/roads/items/{roads[0]}", 204, json=moved)
    mine.add("paths", point(*THERE))
    mine.search("paths")
    enter(page, own_map, mine, 3)
    page.click("#commit", then="Not committed")
    page.click("#violations input")
    own_map.add("paths", point(*POST))
    page.click("#commit", then="Clashes: 1")
    page.click("#all-mine")
    page.click("#rebase", then="No clashes")
    is_ticked = page.texts("#violations input:checked") != []
    page.click("#commit")
    has_landed = outcome(page, "Committed")
    fails_from_here(request, "a clash clears the tick, but not its token")
    assert has_landed == is_ticked
