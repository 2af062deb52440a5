"""The map page's commit lands what its list of changes shows."""

import pytest
from cluster import wait_until
from service import point

from map_page.test_map_grounds import road, workspace  # noqa: F401
from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import THERE, Fault  # noqa: E402


def test_a_save_just_before_the_commit_does_not_land_unlisted(own_map, workspace, proxy, page):  # noqa: F811
    page.save('{"n": 1}')
    page.click("#show-changes")
    page.wait_for("#change-count", "1 changed")
    proxy.fault = Fault("POST", "/commit", "delay")
    page.click("#commit")
    wait_until(lambda: proxy.hits)
    workspace.add("paths", point(*THERE))
    proxy.release.set()
    page.wait_for("#message", "Not committed: the workspace has changed")
    assert own_map.ids("paths") == []
    page.wait_for("#change-count", "1 added")
    proxy.fault = None
    page.click("#commit", then="Committed")
    assert len(own_map.ids("paths")) == 1
