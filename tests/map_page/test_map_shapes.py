"""Reshaping on the map page changes the vertex or the edge that was pointed at, and no other."""

import pytest
from service import feature, line

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER  # noqa: E402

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
