"""Small requests that could take many times a node's memory, or go on for minutes."""

import itertools
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from cluster import wait_until
from mvt import Tile, place_of
from service import Service, feature, insert, line, point, update
from shapely.geometry import box
from staff import Staff


def peak_mb(cluster):
    status = Path(f"/proc/{cluster.node(1).pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024


def disc(x, y, radius, vertices, **properties):
    turns = [2 * math.pi * i / vertices for i in range(vertices)]
    ring = [[round(x + radius * math.cos(a), 7), round(y + radius * math.sin(a), 7)] for a in turns]
    return feature({"type": "Polygon", "coordinates": [[*ring, ring[0]]]}, **properties)


def clashing_sync(live, count, vertices):
    lakes, lake = live.collection(ids="client"), disc(10, 60, 0.01, vertices, kind=0)
    for number in range(count):
        live.add(lakes, {**lake, "id": number})
        live.commit(update(lakes, number, kind=1))
    edit = {"base": {"properties": {"kind": 0}}, "mine": {"type": "Feature", "properties": {"kind": 2}}}
    return {"edits": [{"collection": lakes, "id": number, **edit} for number in range(count)]}


def test_the_clashes_of_a_sync_are_written_while_they_are_sent(make_cluster):
    cluster = make_cluster(nodes=1, memory="128MB")
    body = clashing_sync(Service(cluster.url), 150, 20_000)
    before = peak_mb(cluster)
    headers = {"Idempotency-Key": "one", "Accept-Encoding": "identity"}
    reply = requests.post(cluster.url + "/sync", json=body, headers=headers, timeout=60)
    assert reply.status_code == 409 and reply.content.count(b'"merged":') == 150
    assert peak_mb(cluster) - before < 128


def test_a_list_of_huge_clashes_ends_early_and_says_so(own_map):
    body = clashing_sync(own_map, 6, 200_000)
    refusal = own_map.http.post(own_map.url + "/sync", json=body, headers={"Idempotency-Key": "one"}).json()
    assert refusal["status"] == 409 and refusal.get("more") and 0 < len(refusal["conflicts"]) < 6
    for clash in refusal["conflicts"]:
        assert [clash[side]["properties"]["kind"] for side in ("theirs", "merged")] == [1, 2]


def test_listings_of_violations_take_turns(make_cluster):
    cluster = make_cluster(nodes=1, memory="128MB")
    live = Service(cluster.url)
    parcels = live.collection(enforce=True, noOverlap=True, indexes=[{"fields": ["n"], "unique": True}])
    edit = live.workspace()
    for row in range(4):
        edit.add(parcels, *(disc(20 + i / 1000, 60 + row, 1e-4, 12, n=4 * i + row) for i in range(5000)))
    before = peak_mb(cluster)
    with ThreadPoolExecutor(40) as pool:
        replies = list(pool.map(lambda _: Service(edit.url).call("GET", "/violations", None), range(40)))
    assert {200} <= {reply.status_code for reply in replies} <= {200, 429}
    assert peak_mb(cluster) - before < 128


def test_the_members_of_a_group_share_its_grants(make_cluster):
    staff = Staff(make_cluster(nodes=1, memory="128MB", tls=True))
    groups = [f"group{i}" for i in range(8)]
    for group in groups:
        grant = {"role": "reader", "collections": [f"{i:04}" for i in range(1000)]}
        staff.root.call("PUT", f"/groups/{group}", 204, json=grant)
    before, tablet = peak_mb(staff.cluster), staff.bearer("")
    for i in range(400):
        hired = staff.hire(f"tablet{i}", role="editor", area=[10, 60, 11 + i / 1000, 61], groups=groups)
        tablet.call("GET", "/collections", 200, headers={"Authorization": f"Bearer {hired.secret}"})
    assert peak_mb(staff.cluster) - before < 50


def test_a_search_by_distance_has_a_deadline_at_its_own_leader(own_map):
    draw, routes = random.Random(1).random, own_map.collection(storageCrs="EPSG:25833")
    for _ in range(10):
        lines = (line([10 - draw(), 60 - draw()], [10 + draw(), 60 + draw()]) for _ in range(5000))
        made = own_map.add(routes, *lines)
    edit = own_map.workspace()
    edit.commit(update(routes, made[0], checked=True))
    reply = requests.get(f"{edit.url}/collections/{routes}/items?near=20,65&limit=1000", timeout=20)
    assert reply.status_code in (200, 503)


@pytest.mark.parametrize(("length", "status"), [(10_000, 200), (4_000_000, 422)])
def test_a_large_pattern_limits_the_length_of_its_text(live, length, status):
    notes = live.collection(enforce=True, schema={"properties": {"text": {"pattern": "a[ab]{900}c"}}})
    reply = live.commit(insert(notes, point(10, 60, text="a" * length + "c")), status=status)
    assert status == 200 or "the limit for the pattern" in reply["detail"]


def test_a_wide_tile_of_very_many_long_edges_is_drawn(make_cluster):
    cluster = make_cluster(nodes=1, memory="128MB")
    live = Service(cluster.url)
    routes = live.collection()
    live.add(routes, line(*[[5, 1], [170, 84]] * 75_000))
    assert Tile(live, routes, (0, 0, 0)).drawn
    assert peak_mb(cluster) < 300


def test_tiles_over_one_huge_polygon_take_turns(make_cluster):
    live = Service(make_cluster(nodes=1, memory="256MB").url)
    land = live.collection()
    live.add(land, disc(10, 60, 1, 1_000_000))
    places = [place_of(10 + 0.011 * i, 60, 15) for i in range(18)]
    with ThreadPoolExecutor(6) as pool:
        assert all(pool.map(lambda place: Tile(Service(live.url), land, place).drawn, places))


def test_thousands_of_small_indexes_are_built(own_map):
    fields = {f"f{i}": i for i in range(8)}
    made = [own_map.collection(indexes=[{"fields": [name]} for name in fields]) for _ in range(1500)]
    own_map.commit(*(insert(name, point(10, 60, **fields)) for name in made + made[-1:] * 300))
    last = f"/collections/{made[-1]}"
    wait_until(lambda: all(index["state"] == "ready" for index in own_map.get(last)["indexes"]))


def test_a_search_by_name_ends_under_a_few_large_areas(make_cluster):
    cluster = make_cluster(nodes=1)
    live, names = Service(cluster.url), ["Sentrum", "Oslo", "Viken", "Østlandet", "Sørnorge", "Norge"]

    def area(name, reach):
        outline = box(10.7 - reach, 59.9 - reach / 2, 10.7 + reach, 59.9 + reach / 2).__geo_interface__
        more = {f"name:l{i}": f"{name} in language no {i}" for i in range(110)}
        return feature(outline, name=f"({name})", **more)

    maps = [live.collection() for _ in range(6)]
    for seed, places in enumerate(maps):
        near = random.Random(seed).gauss
        live.add(places, *(area(name, 0.2 + 0.5 * i) for i, name in enumerate(names)))
        live.add(places, *(point(near(10.7, 0.01), near(59.9, 0.005), name=f"Sted {i}") for i in range(5000)))
    time.sleep(12)  # Until the rows are in files.
    for places, name in itertools.product(maps, names):
        assert (
            len(live.ids(places, limit=10, filter=f"ACCENTI(CASEI(name)) LIKE ACCENTI(CASEI('%({name})%'))"))
            == 1
        )
