"""Redrawing many features whose boxes all meet must not compare every pair."""

import math

from service import insert, line, update

METRES = {"Content-Crs": "EPSG:3067"}


def contour(height, vertices):
    angles = (step % vertices * math.tau / vertices for step in range(vertices + 1))
    radius = 50 + 2 * height
    return line(*((370000 + radius * math.cos(a), 6680000 + radius * math.sin(a)) for a in angles), h=height)


def test_nested_contours_are_redrawn_in_one_transaction(live):
    contours = live.collection(storageCrs="EPSG:3067")
    ids = live.commit(*(insert(contours, contour(height, 100)) for height in range(1500)), headers=METRES)[
        "ids"
    ]
    writes = [
        update(contours, id) | {"patch": {"geometry": contour(height, 70)["geometry"]}}
        for height, id in enumerate(ids)
    ]
    live.commit(*writes, headers=METRES)
    stored = live.get(f"/collections/{contours}/items/{ids[-1]}")
    assert len(stored["geometry"]["coordinates"]) == 71
