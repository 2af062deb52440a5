"""Boxes and lines that reach the antimeridian, in collections that are not stored in WGS 84."""

import pytest
from service import Service, insert, line, point, update

BOX = "179.98,51.99,-179.98,52.02"


@pytest.fixture
def wells(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    name = live.collection(storageCrs="EPSG:4269")
    places = [
        (side * (179.99 + i / 2000), 52 + j / 2000) for side in (1, -1) for i in range(20) for j in range(20)
    ]
    return live, name, live.add(name, *(point(round(x, 6), round(y, 6)) for x, y in places))


def test_searches_and_counts_find_both_sides(wells):
    live, name, ids = wells
    assert live.ids(name, bbox=BOX) == sorted(ids)
    assert live.get(f"/collections/{name}/count", bbox=BOX)["count"] == len(ids)
    assert live.ids(name, filter=f"S_INTERSECTS(geometry,BBOX({BOX}))") == sorted(ids)


def test_receipts_workspaces_and_the_feed_see_changes_on_both_sides(wells):
    live, name, ids = wells
    page = live.search(name, bbox=BOX)
    edit = live.workspace()
    assert edit.ids(name, bbox=BOX) == sorted(ids)
    live.commit(*(update(name, one, dry=True) for one in ids))

    refusal = live.commit(update(name, ids[0], seen=True), reads=[page["receipt"]], status=409)
    assert sorted(conflict["id"] for conflict in refusal["conflicts"]) == sorted(ids)
    listed = [one["id"] for part in edit.pages("/conflicts", limit=1000) for one in part["conflicts"]]
    assert sorted(listed) == sorted(ids)
    feed = live.get("/changes", collections=name, bbox=BOX, since=page["snapshot"], limit=10000)
    assert sorted(change["id"] for change in feed["commits"][0]["changes"]) == sorted(ids)


@pytest.mark.parametrize(
    ("crs", "end", "north"), [(4258, 180, 66.5), (4269, 180, 66.5), (3857, 20037508.342789244, 10_015_000)]
)
@pytest.mark.parametrize("way", [1, -1])
def test_a_line_round_the_world_is_found_all_along(live, crs, end, north, way):
    name, headers = live.collection(storageCrs=f"EPSG:{crs}"), {"Content-Crs": f"EPSG:{crs}:xy"}
    ids = live.commit(insert(name, line((-end * way, north), (end * way, north))), headers=headers)["ids"]
    for west in range(-175, 180, 10):
        assert live.ids(name, bbox=f"{west},66,{west + 1},67") == ids
        assert live.ids(name, bbox=f"{west},64,{west + 1},65") == []
