"""An overview joins the pieces of a polygon that had to be drawn on a grid."""

import math
import random

from bystander import forget_peak, peak_mb
from mvt import EXTENT, Tile, place_of
from service import Service, feature, point
from shapely.geometry import box
from shapely.ops import unary_union


def test_a_tangle_is_drawn_in_an_overview_within_the_memory(make_cluster):
    cluster = make_cluster(nodes=1, threads=2)
    live, draw = Service(cluster.url), random.Random(3)
    areas, turn = live.collection(), math.tau / 2000
    ring = [[10 + 10 * math.cos(i * turn), 50 + 10 * math.sin(i * turn)] for i in range(2000)]
    draw.shuffle(ring)
    live.add(areas, feature({"type": "Polygon", "coordinates": [[*ring, ring[0]]]}))
    places = [(draw.uniform(8.5, 11), draw.uniform(49, 52)) for _ in range(6000)]
    live.add(areas, *(point(*place, text=draw.randbytes(200).hex()) for place in places))
    before = forget_peak(cluster)
    place = place_of(10, 50, 6)
    path = f"/collections/{areas}/tiles/WebMercatorQuad/{'/'.join(map(str, place))}"
    statuses = (live.call("GET", path, None).status_code for _ in range(6))
    assert next(status for status in statuses if status != 503) == 200
    assert peak_mb(cluster) - before < 200
    tile = Tile(live, areas, place)
    shapes = [one.shape for one in tile.drawn if one.shape.area > 0]
    assert tile.is_overview and all(shape.is_valid for shape in shapes)
    assert unary_union(shapes).intersection(box(0, 0, EXTENT, EXTENT)).area > EXTENT**2 / 3
