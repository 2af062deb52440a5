"""The map page as a map: its first view, moving about, finding places, and reshaping."""

import math
import random

import pytest
import requests
from cluster import wait_until
from service import feature, line, point

pytest.importorskip("selenium.webdriver")
from browser import HERE, MARKUP, THERE, YONDER, id_of  # noqa: E402


def scatter(count, x, y, spread):
    draw = random.Random(count).uniform
    return [point(x + draw(-spread, spread), y + draw(-spread, spread)) for _ in range(count)]


def test_the_first_view_ignores_empty_collections_and_strays(own_map, page):
    own_map.add("roads", *scatter(50, *HERE, 0.01), point(0, 0), feature(None))
    page.browser.get(f"{own_map.url}/map")
    wait_until(lambda: page.texts("#shown") == ["50 features"])
    first = page.view()
    assert page.width() < 0.1
    page.visit(own_map.url, view="1,1,2,2")
    page.click("#home")
    wait_until(lambda: page.view() == first)


def test_the_first_view_of_a_large_map_is_all_of_it(own_map, page):
    own_map.add("roads", *scatter(3000, 15, 62, 5))
    for count in (9000, 9001):
        own_map.add("roads", *scatter(count, 18, 59, 0.05))
    page.browser.get(f"{own_map.url}/map")
    page.wait_for("#shown", "Overview of the live map")
    assert len(own_map.features("roads", bbox=",".join(map(str, page.view())))) == 21001 and page.width() < 40


@pytest.mark.parametrize("address", ["", "#bbox=3,3,1,1", "#bbox=x"])
def test_an_empty_map_shows_the_world(own_map, page, address):
    page.browser.get(f"{own_map.url}/map{address}")
    page.wait_for("#shown", "0 features")
    assert page.width() > 300


def test_zoom_buttons_and_a_true_scale(own_map, page):
    page.visit(own_map.url)
    first = page.width()
    for button, share in (("in", 0.5), ("in", 0.25), ("out", 0.5)):
        page.click(f".ol-zoom-{button}")
        wait_until(lambda share=share: page.width() == pytest.approx(first * share, rel=1e-3))
        bar = page.find(".ol-scale-line-inner")
        metres = page.width() * 111_195 * math.cos(math.radians(47.14))
        drawn = metres * bar.size["width"] / page.find("#map").size["width"]
        assert drawn == pytest.approx(int(bar.text.removesuffix(" m")), rel=0.02)


def test_a_phone_pinches_pans_and_draws(own_map, page):
    page.become_a_phone()
    page.visit(own_map.url)
    page.wait_for("#shown", "0 features")
    assert page.browser.execute_script("return document.documentElement.scrollWidth") == 390
    first = page.width()
    page.touch(*([(195 - gap, 250), (195 + gap, 250)] for gap in range(30, 121, 10)))
    wait_until(lambda: page.width() < first / 2)
    west = page.view()[0]
    page.touch(*([(x, 250)] for x in range(300, 100, -20)))
    wait_until(lambda: page.view()[0] > west + page.width() / 4)
    page.click("[data-draw=LineString]")
    for pixel in ((100, 200), (250, 260)):
        page.touch([pixel])
    page.save("{}")
    (drawn,) = own_map.features("paths")
    assert [page.shows(*vertex) for vertex in drawn["geometry"]["coordinates"]] == [True, True]


def test_finding_coordinates(own_map, page):
    page.visit(own_map.url)
    both = ["47.2° N, 9.5° E", "9.5° N, 47.2° E"]
    for text, offered in {
        "47.2, 9.5": both,
        "9.5 47.2": both,
        "47°12′0″N 9°30'E": both[:1],
        "e 9.5; n 47.2": both[:1],
        "151.25,-33.5": ["33.5° S, 151.25° E"],
        "33.5S 70.5W": ["33.5° S, 70.5° W"],
    }.items():
        assert page.look_for(text) == offered
    assert page.shows(-70.5, -33.5) and page.width() < 0.01
    page.look_for("47.2 9.5")
    page.click("#places button:last-child")
    assert page.shows(47.2, 9.5)
    for text in ("598000 6643000", "47N 9N", "47°61'N 9°E"):
        assert page.look_for(text) == []
        page.wait_for("#places", "degrees of latitude and longitude")
        assert page.shows(47.2, 9.5)


def test_finding_names(own_map, page):
    odd = ["St John's", "100%", "a_b", "back\\slash", "x') OR 1=1 --", "a+b&c#d", MARKUP]
    decoys = [point(*HERE, name=name) for name in ("1000", "axb", "backslash")]
    own_map.add("paths", *decoys, *(point(*HERE, name=name) for name in odd))
    own_map.add("paths", *(point(1, 1 + i / 100, name=f"Ålesund {i}") for i in range(40)))
    own_map.add("paths", point(6.15, 62.47, name="Ålesund"), feature(None, name="Nowhere"))
    own_map.add("roads", line(HERE, THERE, vegnavn="Straße"), line(THERE, YONDER, vegnavn="Straße"))
    own_map.add("roads", point(*HERE, **{'the "ref"': "E6"}))
    workspace = own_map.workspace()
    workspace.add("roads", point(20, 50, vegnavn="Planned"))
    page.visit(own_map.url, id_of(workspace))
    page.wait_for("#layers", "roads")
    for name in odd:
        assert page.look_for(name) == [name]
    assert page.look_for("åLESUND")[0] == "Ålesund" and page.shows(6.15, 62.47)
    page.wait_for("#places", "There are more")
    assert page.look_for("strasse") == ["Straße"] and page.shows(*HERE) and page.shows(*YONDER)
    assert page.look_for("e6") == ["E6"]
    assert page.look_for("plan") == ["Planned"] and page.shows(20, 50)
    assert page.look_for("nowhere") == []
    assert workspace.get("/dependencies")["dependencies"] == []


def test_the_nearest_of_many_namesakes_is_found(own_map, page):
    own_map.add(
        "roads", *(point(i / 10, 1, name="Storgata") for i in range(50)), point(*HERE, name="Storgata")
    )
    page.visit(own_map.url)
    page.wait_for("#layers", "roads")
    page.look_for("storgata")
    assert page.shows(*HERE) and page.width() < 0.01


def test_reshaping_changes_only_the_vertex_that_is_dragged(own_map, page):
    ring = [[9.5150000001234, 47.135, 400], [9.525, 47.1350000009876, 500], [9.5212345678901, 47.145, 450.25]]
    (road,) = own_map.add("roads", line(*ring, ring[0]))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")

    def saved():
        page.click("#save", then="Saved")
        vertices = own_map.item("roads", road)["geometry"]["coordinates"]
        page.select(YONDER)
        return vertices

    page.select(YONDER)
    page.point_at(9.52, 47.135).click().perform()
    page.wait_for("#message", "Drag a vertex")
    assert not page.resists_unloading()
    page.drag(YONDER, 40, 40)
    assert page.resists_unloading()
    page.click("#undo")
    assert not page.resists_unloading()

    page.drag((9.52, 47.135), 0, 50)
    first, added, *rest = saved()
    assert [first, *rest] == [*ring, ring[0]]
    assert added[1] < 47.1345 and added[2] == pytest.approx(450, abs=1)

    page.drag(HERE, -40, 0)
    first, *middle, last = saved()
    assert first == last and first[0] < 9.514 and first[2] == 400 and middle == [added, *ring[1:]]

    page.alt_click(added[:2])
    wait_until(page.resists_unloading)
    assert saved() == [first, *ring[1:], first]


def test_a_drawing_can_be_corrected(own_map, page):
    page.visit(own_map.url)
    page.draw("Polygon", HERE, YONDER, YONDER, (9.52, 47.142))
    page.click("#undo")
    page.click("#save", then="at least 3")
    page.drag(YONDER, 0, -100)
    page.point_at(*THERE).click().perform()
    page.save("{}")
    ((first, moved, third, last),) = own_map.features("paths")[0]["geometry"]["coordinates"]
    assert first == last == pytest.approx(HERE, abs=1e-4) and third == pytest.approx(THERE, abs=1e-4)
    assert moved[1] > 47.137


def test_every_kind_of_geometry_is_shown_and_picked(own_map, page):
    def square(x, y, half):
        corners = ((-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1))
        return [[x + half * right, y + half * up] for right, up in corners]

    nested = {"type": "GeometryCollection", "geometries": [point(*YONDER)["geometry"]]}
    shapes = {
        (9.52, 47.147): {"type": "Polygon", "coordinates": [square(9.52, 47.14, 0.009)]},
        THERE: {"type": "MultiPolygon", "coordinates": [[square(*THERE, 0.001)]]},
        HERE: {"type": "MultiPoint", "coordinates": [HERE, (9.5, 90)]},
        YONDER: {"type": "GeometryCollection", "geometries": [nested]},
        (9.52, 47.14): {"type": "MultiLineString", "coordinates": [[(9.51, 47.14), (9.53, 47.14)]]},
    }
    ids = own_map.add("roads", *(feature(shape, name=MARKUP) for shape in shapes.values()))
    page.visit(own_map.url)
    page.wait_for("#shown", "5 features")
    for position, one in zip(shapes, ids, strict=True):
        page.select(position)
        assert page.find("#feature-title").text == f"roads: {one}"
        page.click("#close")
    page.look_for(MARKUP)


def test_a_deleted_collection_leaves_the_map(own_map, page):
    page.expects_failed_requests = True
    for name in ("paths", "roads"):
        own_map.add(name, point(9.52, 47.14))
    page.visit(own_map.url)
    page.wait_for("#shown", "2 features")
    page.draw("Point", HERE)
    own_map.call("DELETE", "/collections/paths", 204)
    page.click(".ol-zoom-out")
    page.wait_for("#shown", "1 feature")
    assert page.texts("#layers label") == ["roads"] and page.find("#trouble").text == ""
    page.click("#save", then="paths")
    assert page.find("#message.error") and len(own_map.features("roads")) == 1
    page.choose("#target", "roads")
    page.save("{}")
    assert len(own_map.features("roads")) == 2


def test_the_library_is_served_with_its_licences(own_map):
    licences = requests.get(f"{own_map.url}/map/licences.txt").text
    assert all(name in licences for name in ("OpenLayers Contributors", "rbush", "quickselect"))
    library = requests.get(f"{own_map.url}/map/ol.js")
    assert "/map/licences.txt" in library.text[:200] and library.headers["Content-Encoding"] == "gzip"
