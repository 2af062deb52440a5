"""Known issues of the map page, which need more of the server than it offers."""

import pytest
from known import fails_from_here
from service import delete

from map_page.test_map_grounds import ABOVE, land, reshape, road, split, workspace  # noqa: F401
from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import THERE  # noqa: E402


def test_a_moved_part_goes_with_its_line_in_another_browser(own_map, road, workspace, page, request):  # noqa: F811
    split(page)
    page.browser.execute_script("localStorage.removeItem('splits')")
    (part,) = set(workspace.ids("roads", track="false")) - {road}
    workspace.commit(reshape(part, ABOVE, THERE))
    own_map.commit(delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    land(page, "theirs")
    fails_from_here(request, "the server does not record which writes belong together")
    assert own_map.ids("roads") == []
