"""What a tile's edges and its rounding make of odd shapes."""

import random

import numpy as np
from mvt import EXTENT, Tile, degrees, place_of, units
from service import Service, feature, line, point
from shapely.affinity import scale
from shapely.geometry import LineString, Point, box, shape
from shapely.ops import transform, unary_union

STREET = place_of(10.75, 59.91, 15)
BUFFERED = box(-64, -64, EXTENT + 64, EXTENT + 64)


def polygon(ring):
    return feature({"type": "Polygon", "coordinates": [[*ring, ring[0]]]})


def test_an_outline_that_crosses_the_edge_very_often_is_drawn(make_cluster):
    live, teeth = Service(make_cluster(nodes=1).url), 100_000
    lakes = live.collection()
    saw = [[round(10 + 0.005 * i / teeth, 9), (59.98, 60.02)[i % 2]] for i in range(2 * teeth + 1)]
    made = live.add(lakes, polygon([*saw, [10.01, 59.97], [10, 59.97]]))
    for latitude in (59.98, 60.001, 60.019):
        assert Tile(live, lakes, place_of(10.005, latitude, 14)).ids == made


def test_a_twist_far_away_does_not_turn_a_lake_inside_out(live, roads):
    live.add(roads, polygon([[10.6, 60], [10.8, 60], [10.69999, 60.10001], [10.70001, 60.10001]]))
    for zoom in (12, 14, 16):
        place = place_of(10.7, 60, zoom)
        [lake] = Tile(live, roads, place).drawn
        x, shore = units(place, 10.7, 60)
        assert lake.shape.contains(Point(x, shore - 30)) and not lake.shape.contains(Point(x, shore + 30))


def test_mazes_keep_each_hole_in_its_own_piece(live, roads):
    draw = random.Random(1)
    corners = [(x, y) for x in range(-1500, 5500, 300) for y in range(-1500, 5500, 300)]
    mazes = [
        unary_union([box(x, y, x + 320, y + 320) for x, y in corners if draw.random() < share])
        for share in (0.4, 0.5, 0.6, 0.8) * 3
    ]
    stored = [transform(lambda x, y: degrees(STREET, x, y), maze).__geo_interface__ for maze in mazes]
    made = live.add(roads, *map(feature, stored))
    drawn = {one.properties["@id"]: one.shape for one in Tile(live, roads, STREET).drawn}
    for name, maze in zip(made, mazes, strict=True):
        assert drawn[name].equals(maze.intersection(BUFFERED))


def test_a_line_along_the_edge_of_tiles_is_in_their_overviews(live, roads):
    draw = random.Random(1)
    for _ in range(4):
        live.add(roads, *(point(draw.uniform(-0.05, 0.05), draw.uniform(51.46, 51.5)) for _ in range(5000)))
    live.add(roads, line([0, 49], [0, 54]))
    tiles = [Tile(live, roads, place_of(side, 51.48, 8)) for side in (-0.001, 0.001)]
    assert all(tile.is_overview for tile in tiles)
    assert any(one.shape.geom_type == "MultiLineString" for tile in tiles for one in tile.drawn)


def test_parts_that_would_vanish_are_drawn_at_their_own_places(live, roads):
    sheds = unary_union([box(x, 60, x + 0.00001, 60.00001) for x in (10, 10.00002, 10.4)]).__geo_interface__
    live.add(roads, feature(sheds))
    place = place_of(10, 60, 6)
    [drawn] = Tile(live, roads, place).drawn
    assert drawn.shape.hausdorff_distance(transform(lambda x, y: units(place, x, y), shape(sheds))) < 4


def forest_of(cells):
    """The largest patch of a noisy raster, as a classified image gives it."""
    noise = np.fft.fft2(np.random.default_rng(1).normal(size=(cells, cells)))
    waves = np.hypot(*np.meshgrid(np.fft.fftfreq(cells), np.fft.fftfreq(cells)))
    field = np.fft.ifft2(noise / (waves + 2 / cells)).real
    runs = [
        box(first, y, end, y + 1)
        for y, row in enumerate(field > np.quantile(field, 0.45))
        for first, end in np.flatnonzero(np.diff(row, prepend=False, append=False)).reshape(-1, 2)
    ]
    return max(unary_union(runs).geoms, key=lambda patch: patch.area)


def test_a_forest_from_a_raster_is_not_drawn_as_its_box(live):
    draw, patch = random.Random(1), forest_of(300)
    for step in (2.3, 4.7, 9.3, 18.6):
        woods, forest = live.collection(), scale(patch, step, step, origin=(0, 0))
        live.add(woods, feature(transform(lambda x, y: degrees(STREET, x, y), forest).__geo_interface__))
        [drawn] = Tile(live, woods, STREET).drawn
        for spot in (Point([draw.uniform(0, min(300 * step, 3500)) for _ in "xy"]) for _ in range(200)):
            assert abs(drawn.shape.distance(spot) - forest.distance(spot)) < 24


def test_a_long_thin_polygon_that_would_vanish_is_drawn_on_itself(live, roads):
    place = place_of(10, 60, 9)
    dyke = LineString([(1000, 1000), (1174, 1000), (1174, 1174)]).buffer(0.1, cap_style=2, join_style=2)
    live.add(roads, feature(transform(lambda x, y: degrees(place, x, y), dyke).__geo_interface__))
    [drawn] = Tile(live, roads, place).drawn
    assert drawn.shape.distance(dyke) < 2
