"""The map page shows what joints and references refuse, and takes the answers."""

import pytest
from cluster import wait_until
from service import feature, line

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER, id_of  # noqa: E402

MIDDLE, POST, NEWER_POST = (9.52, 47.135), (9.517, 47.142), (9.52, 47.142)


@pytest.fixture
def roads(own_map, page):
    """They meet yonder."""
    page.expects_failed_requests = True
    ids = own_map.add("roads", line(HERE, YONDER), line(YONDER, THERE))
    own_map.call("PATCH", "/collections/roads", 200, json={"enforce": True, "joints": ["roads"]})
    return ids


def enter(page, own_map, workspace=None, count=2):
    page.visit(own_map.url, id_of(workspace) if workspace else "")
    page.wait_for("#shown", f"{count} features")


def ends(place, id):
    return [tuple(one) for one in place.get(f"/collections/roads/items/{id}")["geometry"]["coordinates"]]


def sign(own_map, place, road):
    return own_map.add("signs", feature({"type": "Point", "coordinates": place}, road=road))[0]


def refer(own_map, on_delete):
    own_map.collection(id="signs", references={"road": {"collection": "roads", "onDelete": on_delete}})


def test_a_save_that_tears_a_junction_names_its_roads_and_can_part_them(own_map, roads, page):
    enter(page, own_map)
    page.select(MIDDLE)
    page.drag(YONDER, -60, 40)
    page.click("#save", then="Not saved: ends of lines would no longer meet")
    assert page.texts("#violations .link") == [f"roads {id}" for id in roads]
    assert "token" not in page.find("#violations").text
    page.click("#save", then="Not saved")
    page.click("#violations input")
    page.click("#save", then="Saved")
    assert ends(own_map, roads[0])[1] != YONDER == ends(own_map, roads[1])[0]


def test_a_junction_is_moved_in_a_workspace_that_the_refused_edit_goes_into(own_map, roads, page):
    enter(page, own_map)
    page.select(MIDDLE)
    page.drag(YONDER, -60, 40)
    page.click("#save", then="Not saved")
    page.click("#violations input")  # A workspace's save must not carry this.
    page.find("#open input").send_keys("Junction\n")
    page.wait_for("#message", "private")
    page.click("#save", then="Saved")
    page.click("#commit", then="Not committed")
    page.select((9.525, 47.14))
    page.drag(YONDER, -60, 40)
    page.click("#save", then="Saved")
    page.click("#commit", then="Committed")
    assert ends(own_map, roads[0])[1] == ends(own_map, roads[1])[0] != YONDER


def test_a_line_whose_junction_has_moved_lands_loose_only_if_that_is_meant(own_map, roads, page):
    enter(page, own_map, own_map.workspace())
    page.choose("#target", "roads")
    page.draw("LineString", POST, HERE)
    page.click("#save", then="Saved")
    moved = line((9.515, 47.1355), YONDER)["geometry"]
    own_map.call("PATCH", f"/collections/roads/items/{roads[0]}", 204, json={"geometry": moved})
    page.click("#commit", then="Clashes: 1")
    page.click("#all-mine")
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Not committed")
    assert "moved or removed" in page.find("#violations").text and len(own_map.features("roads")) == 2
    page.click("#violations input")
    page.click("#commit", then="Committed")
    assert len(own_map.features("roads")) == 3


def test_a_deletion_does_not_detach_a_road_that_was_attached_since(own_map, roads, page):
    enter(page, own_map)
    page.select(MIDDLE)
    (newer,) = own_map.add("roads", line(HERE, POST))
    page.click("#delete")
    page.answer(True)
    page.wait_for("#message", "Not deleted")
    assert f"roads {newer}" in page.texts("#violations .link")


def test_a_deletion_that_a_reference_refuses_names_what_refers(own_map, roads, page):
    refer(own_map, "refuse")
    post = sign(own_map, POST, roads[0])
    enter(page, own_map, count=3)
    page.select(MIDDLE)
    page.click("#delete")
    assert "refer" not in page.answer(True)
    page.wait_for("#message", "Not deleted")
    assert page.texts("#violations .link") == [f"signs {post}", f"roads {roads[0]}"]
    assert "It refers to" in page.find("#violations").text


@pytest.mark.parametrize(("on_delete", "told"), [("cascade", "are deleted too"), ("clear", 'their "road"')])
def test_a_deletion_says_what_it_does_to_others(own_map, roads, page, on_delete, told):
    refer(own_map, on_delete)
    enter(page, own_map)
    page.select(MIDDLE)
    page.click("#delete")
    assert told in page.answer(False)


def test_a_colleagues_sign_stops_a_commit_until_it_is_dealt_with(own_map, roads, page):
    refer(own_map, "cascade")
    sign(own_map, POST, roads[0])
    enter(page, own_map, own_map.workspace(), 3)
    page.select(MIDDLE)
    page.click("#delete", then="Deleted")
    page.click("#show-changes")
    page.wait_for("#change-count", "2 deleted")
    newer = sign(own_map, NEWER_POST, roads[0])
    page.click("#commit", then="Not committed")
    assert page.texts("#violations .link")[0] == f"signs {newer}"
    page.click("#rebase", then="No clashes")
    page.wait_for("#shown", "2 features")
    page.select(NEWER_POST)
    page.click("#delete", then="Deleted")
    wait_until(lambda: page.texts("#change-count") == ["3 deleted"])
    page.click("#commit", then="Committed")
    assert own_map.features("signs") == []
