"""Recognising pieces has a budget, so no shape and no crowd of shapes keeps a change from landing."""

import math

import pytest
from service import delete, feature, insert, line, update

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


def polygon(*ring, **values):
    return feature({"type": "Polygon", "coordinates": [[list(at) for at in (*ring, ring[0])]]}, **values)


def comb(teeth, is_turned):
    ring = [(0, -2)]
    for i in range(0, 2 * teeth, 2):
        ring += [(i, 2 * teeth), (i + 1, 2 * teeth), (i + 1, -1), (i + 2, -1)]
    ring.append((2 * teeth, -2))
    return polygon(
        *(
            (370000 + (y + 0.25 if is_turned else x), 6680000 + (x + 0.25 if is_turned else y))
            for x, y in ring
        )
    )


def shuttle(aside):
    return line(*((370000 + i % 2 * 1000 + aside, 6680000 + i % 2 * 1000 + i / 1000) for i in range(6000)))


def trips(aside):
    return [line((370000, 6680000 + aside * n), (370100, 6680000 + aside * n), n=n) for n in range(3000)]


@pytest.mark.parametrize(
    "shapes",
    [
        lambda new: [comb(4000, new)],
        lambda new: [shuttle(new / 1000)],
        lambda new: trips(0),
        lambda new: trips((1 + new) / 10000),
    ],
    ids=["combs", "shuttles", "one course", "nearly one course"],
)
def test_a_crowded_replacement_lands_and_still_meets_a_fix(live, shapes):
    name = live.collection(storageCrs="EPSG:3067")
    ids = live.commit(*(insert(name, one) for one in shapes(False)), headers=METRES)["ids"]
    fixer = live.workspace()
    fixer.commit(update(name, ids[0], fixed=True))
    live.commit(
        *(delete(name, id) for id in ids), *(insert(name, one) for one in shapes(True)), headers=METRES
    )
    [clash] = fixer.get("/conflicts")["conflicts"]
    assert clash["pieces"]


def test_a_large_polygon_that_is_cut_into_tiles_gives_them_all_a_fix(live):
    side, dense = 24, 1000

    def at(x, y):
        return 370000 + 1000 * x, 6680000 + 1000 * y

    def tile(x, y):
        south = [at(x + i / dense, y + (i % 2) / 100) for i in range(dense)] if y == 0 else [at(x, y)]
        return [*south, at(x + 1, y), at(x + 1, y + 1), at(x, y + 1)]

    shore = [vertex for x in range(side) for vertex in tile(x, 0)[:dense]]
    name = live.collection(storageCrs="EPSG:3067")
    lake = polygon(*shore, at(side, 0), at(side, side), at(0, side), depth=1)
    [id] = live.commit(insert(name, lake), headers=METRES)["ids"]
    fixer = live.workspace()
    fixer.commit(update(name, id, depth=2))
    tiles = (insert(name, polygon(*tile(x, y), depth=1)) for x in range(side) for y in range(side))
    live.commit(delete(name, id), *tiles, headers=METRES)
    fixer.post("/rebase", {"upTo": fixer.get("/conflicts")["upTo"], "others": "merge"})
    fixer.post("/commit")
    assert [one["properties"]["depth"] for one in live.features(name)] == [2] * side**2


def test_a_fix_is_asked_about_after_thousands_are_joined_and_split_again(live, roads):
    def stretches(aside):
        return [
            line((max(n - aside, 0) / 1000, 0), ((n + 1 - aside) / 1000, 0), speed=80) for n in range(5000)
        ]

    ids = live.add(roads, *stretches(0))
    fixer = live.workspace()
    fixer.commit(update(roads, ids[-1], speed=60))
    join = insert(roads, line((0, 0), (5, 0), speed=80))
    whole = live.commit(join, *(delete(roads, id) for id in ids))["ids"][0]
    live.commit(delete(roads, whole), *(insert(roads, one) for one in stretches(0.5)))
    [clash] = fixer.get("/conflicts")["conflicts"]
    assert "/properties/speed" in clash["contested"]


def test_a_transaction_states_only_so_many_ties(live, roads):
    ids = live.add(roads, *(line((0, n), (1, n)) for n in range(50)))
    pieces = (insert(roads, line((2, n), (3, n))) | {"joinedFrom": ids} for n in range(50))
    refusal = live.commit(*(delete(roads, id) for id in ids), *pieces, status=413)
    assert "1400 features" in refusal["detail"]


def test_long_values_do_not_put_plain_splits_in_doubt(live, roads):
    note = "x" * 15_000
    ids = live.add(roads, *(line((0, n / 100), (1, n / 100), speed=50, note=note) for n in range(1000)))
    fixer = live.workspace()
    fixer.commit(update(roads, ids[0], speed=30))
    kept = (line((0, n / 100), (0.4, n / 100))["geometry"] for n in range(1000))
    live.commit(
        *(update(roads, id) | {"patch": {"geometry": shape}} for id, shape in zip(ids, kept, strict=True)),
        *(insert(roads, line((0.4, n / 100), (1, n / 100), speed=50, note=note)) for n in range(1000)),
    )
    assert [clash["contested"] for clash in fixer.get("/conflicts")["conflicts"]] == [[]]
