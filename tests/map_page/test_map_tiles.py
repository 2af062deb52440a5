"""The map page on a map that is too large to hold."""

import random
from functools import partial

import pytest
from cluster import wait_until
from mvt import Tile, place_of
from osgeo import gdal
from service import point

pytest.importorskip("selenium.webdriver")
from browser import id_of, properties_in  # noqa: E402

TOWN, LONELY = (10.0, 60.0), (10.3, 60.1)
COUNTRY = "9.4,59.8,10.6,60.3"

# The page keeps getting the tiles that it first saw, and they grow older.
FREEZE_TILES = """
const [original, kept, began] = [window.fetch, new Map(), performance.now()];
window.fetch = async (url, options) => {
  if (!url.includes("/tiles/")) return original(url, options);
  if (!kept.has(url)) kept.set(url, await original(url, options));
  const reply = kept.get(url).clone();
  const headers = { ETag: reply.headers.get("ETag"), "Varde-Lag": 30 + (performance.now() - began) / 1000 };
  return new Response(reply.status === 204 ? null : reply.body, { headers });
};
"""


@pytest.fixture
def town(own_map):
    spread = random.Random(1).uniform
    for _ in range(3):
        own_map.add(
            "paths",
            *(point(TOWN[0] + spread(-0.02, 0.02), TOWN[1] + spread(-0.01, 0.01)) for _ in range(5000)),
        )
    return own_map


def is_inked(page, position, reach=6):
    """By a screenshot. Only features are drawn in strong colours."""
    gdal.FileFromMemBuffer("/vsimem/map.png", page.find("#map").screenshot_as_png)
    green = gdal.Open("/vsimem/map.png").ReadAsArray()[1]
    x, y = (round(at) for at in page.pixel_of(*position))
    return bool((green[y - reach : y + reach, x - reach : x + reach] < 200).any())


def test_every_zoom_from_the_country_to_a_street_has_the_whole_picture(town, page):
    corners = [(TOWN[0] + east * 0.019, TOWN[1] + north * 0.0095) for east in (-1, 1) for north in (-1, 1)]
    for reach in (16, 4, 1, 0.25, 0.06, 0.03, 0.015, 0.004):
        page.visit(town.url, view=f"{10 - reach},{60 - reach / 2},{10 + reach},{60 + reach / 2}")
        for position in [TOWN, *(corner for corner in corners if reach > 0.02)]:
            wait_until(partial(is_inked, page, position, 6 if reach > 0.02 else 60))
        assert reach < 0.06 or not is_inked(page, (10 + reach * 0.6, 60))
    page.wait_for("#shown", "features")
    assert page.texts("#trouble") == [""]


def test_others_commits_arrive_and_a_feature_in_a_tile_can_be_edited(town, page):
    page.visit(town.url, view=COUNTRY)
    page.wait_for("#shown", "Overview of the live map")
    town.add("paths", point(*LONELY, name="Hut"))
    wait_until(lambda: is_inked(page, LONELY), 60)
    page.select(LONELY)
    page.save('{"name": "Cabin"}')
    assert {"name": "Cabin"} in properties_in(town)


def test_own_commits_show_at_once_over_an_old_overview(town, page):
    assert Tile(town, "paths", place_of(*TOWN, 9)).is_overview
    page.visit(town.url, view="-1,-1,1,1")
    page.browser.execute_script(FREEZE_TILES)
    page.visit(town.url, view=COUNTRY)
    wait_until(lambda: is_inked(page, TOWN))
    page.draw("Point", LONELY)
    page.save("{}")
    page.wait_for("#shown", "with 1 edit of yours")
    wait_until(lambda: is_inked(page, LONELY))

    edit, farther = town.workspace(), (9.7, 60.1)
    edit.add("paths", point(*farther))
    page.visit(town.url, id_of(edit), COUNTRY)
    wait_until(lambda: is_inked(page, farther))
    page.wait_for("#shown", "Overview of the live map")
    assert "may show in part" in page.find("#shown").get_attribute("title")
    page.click("#commit", then="Committed")
    page.wait_for("#shown", "with 2 edits of yours")
    wait_until(lambda: is_inked(page, farther))
