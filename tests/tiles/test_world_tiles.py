"""Shapes that go round the world."""

import pytest
from mvt import Tile, place_of, units
from service import feature, insert
from shapely.affinity import rotate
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


def test_a_belt_round_the_pole_is_drawn_only_where_it_is(live):
    ice = live.collection(storageCrs="EPSG:3031", enforce=True)
    belt = Point(0, 0).buffer(3.3e6) - rotate(Point(0, 0).buffer(2e6), 115)
    live.commit(insert(ice, feature(belt.__geo_interface__)), headers={"Content-Crs": "EPSG:3031:xy"})
    for spot in [(x, y) for x in range(-172, 180, 15) for y in (-40, -55, -66, -78, -82)]:
        tile = Tile(live, ice, place_of(*spot, 1))
        at = Point(units(tile.place, *spot))
        assert any(one.shape.contains(at) for one in tile.drawn) == (spot[1] == -66)
