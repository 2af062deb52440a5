"""Shapes that go round the world."""

import pytest
from mvt import Tile, place_of, units
from service import feature, insert
from shapely.geometry import Point, box


@pytest.mark.parametrize("south", [-90, 0])
def test_a_polygon_with_an_edge_along_the_pole_is_drawn_where_it_lies(live, south):
    zones, mask = live.collection(storageCrs="EPSG:4258"), box(-180, south, 180, 90) - box(4, 57, 31, 72)
    live.commit(insert(zones, feature(mask.__geo_interface__)), headers={"Content-Crs": "EPSG:4258:xy"})
    for zoom in (0, 3, 14):
        for position in [(-100, -60), (20, -20), (100, 30), (-30, 64), (15, 64)]:
            tile = Tile(live, zones, place_of(*position, zoom))
            at = Point(units(tile.place, *position))
            assert any(one.shape.contains(at) for one in tile.drawn) == mask.contains(Point(position))
