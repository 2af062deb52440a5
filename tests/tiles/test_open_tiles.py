"""Shapes that tiles are known to draw wrongly."""

from known import fails_from_here
from mvt import Tile, place_of
from service import feature

from tiles.test_seas import covered, ring


def test_a_hole_outside_its_outline_is_drawn_as_a_search_reads_it(own_map, request):
    rings = [ring(10, 60, [0.01] * 8), ring(10.03, 60, [0.01] * 8)]
    own_map.add("roads", feature({"type": "Polygon", "coordinates": rings}))
    assert own_map.ids("roads", bbox="10.03,60,10.03,60") == []
    tile = Tile(own_map, "roads", place_of(10.03, 60, 8))
    fails_from_here(request, "repair makes an outline of such a hole")
    assert not covered(tile, [(10.03, 60)])
