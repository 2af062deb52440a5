"""Known issues of the map page, which need more of the server than it offers."""

import pytest
from service import delete

from map_page.test_map_grounds import ABOVE, land, reshape, road, split, workspace  # noqa: F401
from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import THERE  # noqa: E402


@pytest.mark.xfail(strict=True, reason="the server does not record which writes belong together")
def test_a_part_that_was_moved_away_goes_with_its_line(own_map, road, workspace, page):  # noqa: F811
    split(page)
    (part,) = set(workspace.ids("roads", track="false")) - {road}
    workspace.commit(reshape(part, ABOVE, THERE))
    own_map.commit(delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    land(page, "theirs")
    assert own_map.ids("roads") == []
