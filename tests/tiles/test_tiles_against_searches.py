"""Seeded shapes in several systems: at random places and zooms, a tile must draw what searches find."""

import math
import os
import random

import pytest
from mvt import EXTENT, Tile, degrees, place_of, units
from service import feature, insert
from shapely.geometry import Point

SEEDS = range(int(os.environ.get("TILE_SEEDS", "2")))
SLACK = 12  # Units. Rounding and simplifying may move an outline by less.

# The middle of each system's shapes in its own coordinates, their largest radius, and the degrees to look at.
SYSTEMS = {
    "EPSG:4326": ((10, 20), 60, (-60, -45, 80, 84)),
    "EPSG:4258": ((10, 55), 25, (-20, 25, 40, 84)),
    "EPSG:25833": ((500e3, 7000e3), 600e3, (0, 56, 30, 70)),
    "EPSG:3857": ((0, 0), 15e6, (-150, -80, 150, 80)),
    "EPSG:3832": ((3340e3, -2000e3), 2000e3, (160, -35, 200, 2)),  # Across the antimeridian.
    "EPSG:3031": ((0, 0), 3500e3, (-180, -85, 180, -52)),
    "EPSG:3995": ((0, 0), 3000e3, (-180, 58, 180, 85)),
}


def star(draw, x, y, least, most, corners=None):
    corners, start = corners or draw.choice([8, 12, 40]), draw.uniform(0, math.tau)
    turn = draw.choice([-1, 1]) * math.tau / corners
    radii = [draw.uniform(least, most) for _ in range(corners)]
    ring = [
        [x + r * math.cos(start + n * turn), y + r * math.sin(start + n * turn)] for n, r in enumerate(radii)
    ]
    return [*ring, ring[0]]


def polygon(draw, x, y, radius):
    """Perhaps with a hole round its middle, and with small ones beside that."""
    rings = [star(draw, x, y, 0.8 * radius, radius)]
    if draw.random() < 0.6:
        rings.append(star(draw, x, y, 0.2 * radius, 0.35 * radius))
    for n in draw.sample(range(8), draw.choice([0, 3, 8])):
        east, north = math.cos(n * math.tau / 8), math.sin(n * math.tau / 8)
        rings.append(star(draw, x + 0.55 * radius * east, y + 0.55 * radius * north, radius / 12, radius / 7))
    return rings


def shapes(draw, crs):
    (x, y), reach, _ = SYSTEMS[crs]

    def near(share):
        return x + draw.uniform(-share, share) * reach, y + draw.uniform(-share, share) * reach

    for _ in range(3):
        yield {"type": "Polygon", "coordinates": polygon(draw, *near(0.1), draw.uniform(0.4, 0.9) * reach)}
    apart = [polygon(draw, x + side * 0.6 * reach, y, reach / draw.choice([3, 30])) for side in (-1, 1)]
    yield {"type": "MultiPolygon", "coordinates": apart}
    twisted = star(draw, *near(0.5), reach / 4, reach / 3, corners=8)
    twisted[2], twisted[3] = twisted[3], twisted[2]
    yield {"type": "Polygon", "coordinates": [twisted]}
    middle = near(0.2)
    stray = [star(draw, *near(0.4), reach / 8, reach / 4) for _ in range(4)]
    yield {"type": "Polygon", "coordinates": [star(draw, *middle, reach / 3, reach / 2), *stray]}
    yield {"type": "MultiLineString", "coordinates": [[near(0.7) for _ in range(4)] for _ in range(3)]}
    yield {"type": "MultiPoint", "coordinates": [near(0.7) for _ in range(30)]}
    if crs in ("EPSG:4326", "EPSG:4258"):
        south, north = sorted(draw.uniform(-90, 90) for _ in range(2))
        world = [[-180, south], [180, south], [180, north], [-180, north], [-180, south]]
        yield {"type": "Polygon", "coordinates": [world]}
        yield {"type": "LineString", "coordinates": [[-180, south], [180, north]]}


def found_within(live, collection, place, x, y, reach):
    (west, north), (east, south) = degrees(place, x - reach, y - reach), degrees(place, x + reach, y + reach)
    return set(live.ids(collection, bbox=f"{west},{south},{east},{north}"))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("crs", SYSTEMS)
def test_a_tile_draws_what_searches_find(live, crs, seed):
    draw, things = random.Random(f"{crs} {seed}"), live.collection(storageCrs=crs)
    added = [insert(things, feature(shape)) for shape in shapes(draw, crs)]
    live.commit(*added, headers={"Content-Crs": f"{crs}:xy"})
    west, south, east, north = SYSTEMS[crs][2]
    hits = 0
    for _ in range(25):
        spot = (draw.uniform(west, east) + 180) % 360 - 180, draw.uniform(south, north)
        tile = Tile(live, things, place_of(*spot, draw.choice([0, 1, 2, 3, 4, 6, 9, 14, 20])))
        drawn = [(one.properties["@id"], one.shape) for one in tile.drawn]
        own = [min(max(unit, 300), EXTENT - 300) for unit in units(tile.place, *spot)]
        for x, y in [own, *([draw.uniform(300, EXTENT - 300) for _ in "xy"] for _ in range(2))]:
            reach = draw.choice([SLACK + 1, 60, 250])
            probe = Point(x, y).buffer(reach, cap_style=3)
            shown = {name for name, shape in drawn if shape.intersects(probe)}
            surely = found_within(live, things, tile.place, x, y, reach - SLACK)
            perhaps = found_within(live, things, tile.place, x, y, reach + SLACK)
            assert surely <= shown <= perhaps, (tile.place, x, y, reach)
            hits += len(surely)
    assert hits > 10
