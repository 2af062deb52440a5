"""Overviews of areas that are too intricate to keep their shapes."""

import math
import random

import pytest
from cluster import wait_until
from mvt import Tile, degrees, place_of, units
from service import feature, point
from shapely.geometry import Point


def ring(x, y, radii, start=0.0):
    angles = (start + n * math.tau / len(radii) for n in range(len(radii)))
    vertices = [(x + r * math.cos(a), y + r * math.sin(a)) for r, a in zip(radii, angles, strict=True)]
    return vertices + vertices[:1]


def covered(tile, spots):
    areas = [one.shape for one in tile.drawn if one.shape.geom_type == "MultiPolygon"]
    return [spot for spot in spots if any(area.intersects(Point(units(tile.place, *spot))) for area in areas)]


def test_an_overview_covers_a_sea_with_many_islands(own_map):
    frame, step, chance = place_of(21.5, 60.1, 8), 2040 / 140, random.Random(1)
    cells = [(i * step, j * step) for i in range(1, 139) for j in range(1, 139) if abs(i - j) <= 33]
    rings = [[(0, 0), (510, 0), (2040, 1530), (2040, 2040), (1530, 2040), (0, 510), (0, 0)]]
    for x, y in cells:
        rings.append(ring(x + step / 2, y + step / 2, [step * chance.uniform(0.38, 0.45) for _ in range(40)]))
    sea = [[degrees(frame, *vertex) for vertex in one] for one in rings]
    water = [degrees(frame, *cell) for cell in cells[::40]]
    own_map.add("roads", feature({"type": "Polygon", "coordinates": sea}))
    own_map.add("roads", *(point(*chance.choice(water)) for _ in range(6000)))
    path = "/collections/roads/tiles/WebMercatorQuad/{}/{}/{}".format(*frame)
    wait_until(lambda: own_map.call("GET", path, None).ok, 120)
    tile = Tile(own_map, "roads", frame)
    assert tile.is_overview
    wet = covered(tile, water)
    assert len(wet) > len(water) / 2
    assert not covered(tile, [degrees(frame, 1800, 204), degrees(frame, 204, 1804)])


@pytest.mark.parametrize("zoom", [8, 13, 18])
def test_stray_holes_are_drawn_as_a_search_reads_them(own_map, zoom):
    outside, across, over_that = (ring(x, 60, [0.006] * 8) for x in (10.03, 10.01, 10.005))
    rings = [ring(10, 60, [0.01] * 8), outside, across, over_that]
    own_map.add("roads", feature({"type": "Polygon", "coordinates": rings}))
    for x, is_inside in ((9.995, True), (10.007, False), (10.014, False), (10.03, False)):
        assert bool(own_map.ids("roads", bbox=f"{x},60,{x},60")) == is_inside
        assert bool(covered(Tile(own_map, "roads", place_of(x, 60, zoom)), [(x, 60)])) == is_inside, x


def test_a_valid_lake_is_not_taken_for_one_with_stray_holes(own_map):
    frame = place_of(10, 60, 12)

    def diamond(x, y, reach):
        return [degrees(frame, *vertex) for vertex in ring(x, y, [reach] * 4)]

    # Just beyond the buffer, at each distance at which the grid of that test could end.
    beyond = [
        [
            degrees(frame, x, y)
            for x, y in (
                (4160.1, 200 * n),
                (4300, 200 * n),
                (4300, 200 * n + 150),
                (4160.1, 200 * n + 150),
                (4160.1, 200 * n),
            )
        ]
        for n in (6, 7, 8)
    ]
    for shift in range(17):
        holes = [diamond(500 + shift / 2, 500, 200), diamond(4100, 3000, 200), *beyond]
        own_map.add("roads", feature({"type": "Polygon", "coordinates": [diamond(2048, 2048, 9000), *holes]}))
    lakes = [one.shape for one in Tile(own_map, "roads", frame).drawn]
    assert len(lakes) == 17
    assert all(len(ring.coords) < 12 for lake in lakes for part in lake.geoms for ring in part.interiors)
