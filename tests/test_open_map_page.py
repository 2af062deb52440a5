"""Known faults of the map page."""

import pytest
from test_map_saves import stored_values
from test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, Fault  # noqa: E402


@pytest.mark.xfail(strict=True, reason="only a repeat can tell whether an insert has arrived")
def test_a_corrected_drawing_is_never_stored_uncorrected(own_map, proxy, page):  # noqa: F811
    page.visit(proxy.url)
    page.draw("Point", HERE)
    proxy.fault = Fault("POST", "/items", "refuse")
    page.type('{"n": 1}')
    page.click("#save", then="Not confirmed")
    proxy.fault = None
    page.save('{"n": 2}')
    assert stored_values(own_map, *own_map.ids("paths")) == [2]
