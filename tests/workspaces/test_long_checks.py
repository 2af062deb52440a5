"""A workspace's commit goes on for as long as the check of its rules makes progress."""

import math
from itertools import pairwise

from service import feature

VERTICES, BANDS = 20_000, 60


def ring(radius):
    angles = (n * math.tau / VERTICES for n in range(VERTICES))
    reaches = ((radius + 0.01 * math.sin(200 * angle), angle) for angle in angles)
    vertices = [[round(10 + r * math.cos(a), 7), round(60 + r * math.sin(a), 7)] for r, a in reaches]
    return vertices + vertices[:1]


def test_a_few_detailed_bands_land(own_map):
    zones, edit = own_map.collection(enforce=True, noOverlap=True), own_map.workspace()
    rings = [ring(0.5 + n * 0.002) for n in range(BANDS + 1)]
    for inner, outer in pairwise(rings):
        edit.add(zones, feature({"type": "Polygon", "coordinates": [outer, inner[::-1]]}))
    assert edit.http.post(edit.url + "/commit", timeout=600).status_code == 200
    assert own_map.get(f"/collections/{zones}/count")["count"] == BANDS
