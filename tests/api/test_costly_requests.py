"""Legal requests whose work could grow with the square of their size."""

import random

import pytest
from cluster import wait_until
from service import Service, feature, insert, line, point

BUILDING = feature(
    {"type": "Polygon", "coordinates": [[[10, 60], [10.001, 60], [10.001, 60.001], [10, 60.001], [10, 60]]]}
)


def still_track(points, x=10.0005):
    """What a GPS receiver logs while it lies still."""
    noise = random.Random(1)
    return line(
        *(
            [round(x + noise.gauss(0, 3e-5), 7), round(60.0005 + noise.gauss(0, 3e-5), 7)]
            for _ in range(points)
        )
    )


def zigzag(edges, shift=0.0):
    return [
        [round(10 + shift + i * 1e-7 + i % 2 * 0.1, 7), round(60 + i % 2 * 0.1, 7)] for i in range(edges + 1)
    ]


def test_a_track_that_crosses_itself_is_judged_like_any_line(live):
    tracks = live.collection()
    buildings = live.collection(enforce=True, notCrossedBy=[tracks])
    live.add(buildings, BUILDING)
    refusal = live.commit(insert(tracks, still_track(5000)), status=422)
    assert "crosses" in refusal["detail"]

    beside = still_track(5000, x=10.0015)
    beside["geometry"]["coordinates"] += [[10.001, 60.001], [10.0005, 60.001]]
    live.add(tracks, beside)


def test_new_rules_are_checked_against_such_a_track(live):
    tracks, buildings = live.collection(), live.collection()
    live.add(buildings, BUILDING)
    live.add(tracks, still_track(5000))
    rules = {"enforce": True, "notCrossedBy": [tracks]}
    reply = live.call("PATCH", f"/collections/{buildings}", 422, json=rules).json()
    assert [violation["rule"] for violation in reply["violations"]] == ["notCrossedBy"]


@pytest.mark.parametrize("alike", [point(10.0005, 60.0005), line([10, 59], [10.001, 59.001])])
def test_a_pile_that_cannot_overlap_is_not_compared_in_pairs(make_cluster, alike):
    live = Service(make_cluster(nodes=1).url)
    pile = live.collection(enforce=True, noOverlap=True)
    live.add(pile, BUILDING, *[alike] * 30_000)
    live.commit(insert(pile, BUILDING), status=422)
    live.call("PATCH", f"/collections/{pile}", 200, json={"noOverlap": False})
    live.call("PATCH", f"/collections/{pile}", None, json={"noOverlap": True})
    wait_until(lambda: live.get(f"/collections/{pile}").get("noOverlap"))


def test_a_polygon_past_the_limit_is_refused_by_name(live):
    ring = [*zigzag(100_000), [10.2, 59], [10, 59], [10, 60]]
    parcels = live.collection(enforce=True)
    refusal = live.commit(insert(parcels, feature({"type": "Polygon", "coordinates": [ring]})), status=422)
    assert "limit of 100 million steps" in refusal["detail"]


def test_a_search_whose_area_is_past_the_limit_is_refused_by_name(live, roads):
    live.add(roads, line(*zigzag(200_000)))

    def search(edges, status):
        area = ",".join(f"{x} {y}" for x, y in zigzag(edges, shift=0.03))
        return live.search(roads, status, filter=f"S_INTERSECTS(geometry,LINESTRING({area}))")

    assert search(20, 200)["features"] == []
    assert "limit of 100 million steps" in search(1000, 422)["detail"]


def test_many_wide_receipts_on_many_shards_still_protect_a_commit(make_cluster):
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    wells = live.collection()
    live.call(
        "POST", "/cluster/splits", 204, json={"keys": [f"{i * (2**62 // 300):016x}" for i in range(1, 300)]}
    )
    reads = [live.search(wells, filter=f"number={i}")["receipt"] for i in range(20)] * 500
    live.commit(insert(wells, point(1, 1, number=-1)), reads=reads)
    (found,) = live.add(wells, point(1, 1, number=7))
    refusal = live.commit(insert(wells, point(1, 1)), reads=reads, status=409)
    assert [conflict["id"] for conflict in refusal["conflicts"]] == [found]

    with open(f"/proc/{cluster.node(1).pid}/status") as status:
        peak = next(int(row.split()[1]) for row in status if row.startswith("VmHWM"))
    assert peak < 700_000
