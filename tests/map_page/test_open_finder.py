"""Open bugs of finding a feature by its name on the map page."""

import pytest
from fields.test_filled import SCHEMA, UUID
from known import fails_from_here
from service import point

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE  # noqa: E402


def found(page, own_map, text):
    page.visit(own_map.url)
    page.wait_for("#shown", "feature")
    return page.look_for(text)


def test_a_name_that_may_be_null_is_found(request, own_map, page):
    own_map.collection(id="stops", schema={"properties": {"name": {"type": ["string", "null"]}}})
    own_map.add("stops", point(*HERE, name="Harbour"))
    names = found(page, own_map, "Harbour")
    fails_from_here(request, "only fields whose one type is text are searched")
    assert "Harbour" in names


def test_a_match_in_another_field_is_listed_or_offered(request, own_map, page):
    own_map.add("roads", point(10, 48, street="Mill Lane"))
    own_map.add("paths", point(*HERE, name="Mill Lane school"))
    names = found(page, own_map, "Mill Lane")
    assert "Mill Lane school" in names
    fails_from_here(request, "a match in a field of names ends the search")
    assert "Mill Lane" in names or page.texts("#places .more")


def test_uuids_that_begin_like_a_name_do_not_hide_it(request, own_map, page):
    own_map.collection(id="routes", schema=SCHEMA)
    own_map.add("routes", point(*THERE, uuid="e6" + UUID[2:]), point(10, 48, name="E6"))
    names = found(page, own_map, "E6")
    fails_from_here(request, "a match in an index ends the search of its layer")
    assert "E6" in names
