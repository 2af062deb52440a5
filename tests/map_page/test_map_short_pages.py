"""The map page reads on when a search ends its page early."""

import pytest
from service import point

pytest.importorskip("selenium.webdriver")
from browser import HERE  # noqa: E402

# Every search begins with an empty page, as on a node that has run short of time.
BEGIN_EMPTY = """
const [original, mark] = [window.fetch, "&resumed"];
window.fetch = async (url, options) =>
  url.includes("/items?") && !url.endsWith(mark)
    ? Response.json({ features: [], links: [{ rel: "next", href: url + mark }] })
    : original(url.replace(mark, ""), options);
"""


def test_a_name_is_found_and_shown_after_an_empty_page(own_map, page):
    own_map.add("paths", point(*HERE, name="Home"))
    own_map.add("paths", point(20, 50, name="Harbour north"), point(20, 50, name="Quay"))
    page.visit(own_map.url)
    page.wait_for("#layers", "paths")
    page.browser.execute_script(BEGIN_EMPTY)
    assert page.look_for("harbour") == ["Harbour north"]
    page.wait_for("#shown", "2 features")
