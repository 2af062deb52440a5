"""Reshaping on the map page changes the vertex or the edge that was pointed at, and no other."""

import pytest
from service import feature, line

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER  # noqa: E402
from selenium.webdriver.common.keys import Keys  # noqa: E402

MIDDLE, ABOVE = (9.52, 47.135), (9.52, 47.14)


def path(*vertices):
    return line(*map(list, vertices))["geometry"]


def collection(*geometries):
    return {"type": "GeometryCollection", "geometries": list(geometries)}


def area(*ring):
    return {"type": "Polygon", "coordinates": [path(*ring)["coordinates"]]}


def open_shape(own_map, page, geometry):
    (id,) = own_map.add("roads", feature(geometry))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    return id


@pytest.mark.parametrize(
    ("before", "vertex", "after"),
    [
        (
            collection(path(HERE, (9.517, 47.135), MIDDLE, YONDER), path(MIDDLE, ABOVE, THERE)),
            MIDDLE,
            collection(path(HERE, (9.517, 47.135), YONDER), path(ABOVE, THERE)),
        ),
        (path(HERE, YONDER, THERE, ABOVE, HERE), HERE, path(YONDER, THERE, ABOVE, YONDER)),
        (area(HERE, YONDER, THERE, ABOVE, HERE), HERE, area(YONDER, THERE, ABOVE, YONDER)),
        (area(HERE, YONDER, THERE, HERE), HERE, area(HERE, YONDER, THERE, HERE)),
    ],
)
def test_a_click_with_alt_removes_that_vertex(own_map, page, before, vertex, after):
    id = open_shape(own_map, page, before)
    page.alt_click(vertex)
    page.click("#save", then="nothing to save" if before == after else "Saved")
    assert own_map.item("roads", id)["geometry"] == after


def test_every_level_or_upright_edge_takes_a_vertex(own_map, page):
    corners = [(9.515 + (i + 1) // 2 * 0.0020001, 47.135 + i // 2 * 0.0020001) for i in range(13)]
    id = open_shape(own_map, page, path(*corners))
    for (x1, y1), (x2, y2) in zip(corners, corners[1:], strict=False):
        page.drag(((x1 + x2) / 2, (y1 + y2) / 2), 8, 8)
    page.click("#save", then="Saved")
    vertices = own_map.item("roads", id)["geometry"]["coordinates"]
    assert len(vertices) == 25 and vertices[::2] == path(*corners)["coordinates"]


def test_vertices_snap_to_those_of_other_features(own_map, page):
    corners = [[9.5250000123456, 47.1450000123456], [9.5200000654321, 47.1400000654321]]
    own_map.add("roads", line(*corners))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.draw("LineString", HERE, (THERE[0] + 0.0001, THERE[1]))
    page.click("#save", then="Saved")
    assert own_map.features("paths")[0]["geometry"]["coordinates"][1] == corners[0]
    page.select(HERE)
    page.point_at(*HERE).click_and_hold().perform()
    page.point_at(ABOVE[0] + 0.0001, ABOVE[1]).release().perform()
    page.point_at(*THERE).key_down(Keys.SHIFT).click_and_hold().move_by_offset(5, 0).release().key_up(
        Keys.SHIFT
    ).perform()
    page.click("#save", then="Saved")
    first, last = own_map.features("paths")[0]["geometry"]["coordinates"]
    assert first == corners[1] and last[0] > corners[0][0] + 0.00005


@pytest.mark.parametrize(("ids", "place", "sizes"), [("server", MIDDLE, [2, 3]), ("client", YONDER, [2, 2])])
def test_a_line_is_split_in_one_commit(own_map, page, ids, place, sizes):
    rails = own_map.collection(ids=ids)
    (id,) = own_map.add(
        rails, line([*HERE, 10], [*YONDER, 20], [*THERE, 30], gauge=2**60 + 1) | {"id": "constructor"}
    )
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.click("#split", then="Click the line")
    page.point_at(*THERE).click().perform()
    page.wait_for("#message", "between its ends")
    page.point_at(*place).click().perform()
    page.wait_for("#message", "Split in two")
    kept, new = sorted(own_map.features(rails, etags="true"), key=lambda one: one["id"] != id)
    assert kept["etag"] == new["etag"] and kept["properties"] == new["properties"] == {"gauge": 2**60 + 1}
    first, second = (one["geometry"]["coordinates"] for one in (kept, new))
    assert [len(first), len(second)] == sizes and (first[0], second[-1]) == ([*HERE, 10], [*THERE, 30])
    assert first[-1] == second[0] == pytest.approx([*place, 15 if place == MIDDLE else 20], rel=0.01)
