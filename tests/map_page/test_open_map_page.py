"""Known issues of the map page, which need more of the server than it offers."""

import pytest
from service import delete, insert, line

from map_page.test_map_grounds import ABOVE, FURTHER, land, reshape, road, split, workspace  # noqa: F401
from map_page.test_map_grounds import roads as spans_of
from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER  # noqa: E402


@pytest.mark.xfail(strict=True, reason="the server does not record which writes belong together")
def test_a_part_that_was_moved_away_goes_with_its_line(own_map, road, workspace, page):  # noqa: F811
    split(page)
    (part,) = set(workspace.ids("roads", track="false")) - {road}
    workspace.commit(reshape(part, ABOVE, THERE))
    own_map.commit(delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    land(page, "theirs")
    assert own_map.ids("roads") == []


@pytest.mark.xfail(strict=True, reason="in an undo, a part cannot be told from an older line")
def test_undoing_a_shape_does_not_double_a_road_that_was_split_since(own_map, page):
    (road,) = own_map.add("roads", line(HERE, FURTHER, YONDER))  # noqa: F811
    commit = own_map.commit(reshape(road, HERE, ABOVE, FURTHER, YONDER))["commit"]
    own_map.commit(reshape(road, HERE, ABOVE, FURTHER), insert("roads", line(FURTHER, YONDER)))
    page.visit(own_map.url, own_map.post(f"/commits/{commit}/revert", status=201)["id"])
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert [span[:2] for span in spans_of(own_map)] == [(9.515, 9.525)]
