"""Layers of editors with an area, and of guests."""

import re
import time

import pytest
from gis import GDAL, QGIS, linked
from service import feature, line, point
from staff import Staff

from gis_clients.test_qgis_saves import save


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def plot(west, east):
    ring = [[west, 60], [east, 60], [east, 60.5], [west, 60.5], [west, 60]]
    return feature({"type": "Polygon", "coordinates": [ring]})


def road(west, east):
    return line(*((x, 60 + (x - 10) / 7) for x in (west, east)))


def local_layer(staff, collection):
    """Its editor's area ends at 11 degrees east."""
    layer = staff.hire(f"editor-of-{collection}", role="editor", area=[9, 59, 11, 61])
    layer.http.headers.update(QGIS)
    layer.url = f"{linked(layer.get('/'), 'data')}/{collection}"
    return layer


@pytest.mark.parametrize("shape", [road, plot])
@pytest.mark.parametrize(("cut", "status"), [(12, 403), (11, 204), (10.5, 204)])
def test_a_split_is_begun_only_if_its_piece_can_be_saved(staff, shape, cut, status):
    roads = staff.root.collection()
    [id] = staff.root.add(roads, shape(10, 13))
    before, layer = staff.root.features(roads), local_layer(staff, roads)
    layer.call("PATCH", f"/items/{id}", status, json={"geometry": shape(10, cut)["geometry"]})
    if status == 204:
        assert save(layer, shape(cut, 13)) == 201
    else:
        assert staff.root.features(roads) == before


@pytest.mark.parametrize(
    ("old", "new"), [(road(10, 13), line((10, 60), (12, 60))), (plot(10, 13), plot(10, 14))]
)
def test_a_vertex_outside_the_area_can_still_be_moved(staff, old, new):
    roads = staff.root.collection()
    [id] = staff.root.add(roads, old)
    local_layer(staff, roads).call("PATCH", f"/items/{id}", 204, json={"geometry": new["geometry"]})


def test_guests_notes_have_a_quota_and_their_reads_go_on(make_cluster):
    staff = Staff(make_cluster(nodes=2, tls=True))
    wells = staff.root.collection()
    staff.root.add(wells, point(10, 60, depth=1))
    staff.root.run("group", "set", "anonymous", "--role=reader", "--collections", wells)

    def is_noted(token):
        """Whether another node knows the steps of an opening."""
        reader, elsewhere = staff.bearer(token, 0), staff.bearer(token, 1)
        for one in reader, elsewhere:
            one.http.headers.update(GDAL)
        items = linked(reader.get(f"/collections/{wells}"), "items").removeprefix(reader.url)
        reader.get(items.replace("/items", "/schema"), profile="geojson")
        reader.get(items, limit=1)
        assert reader.get(items, limit=5, bbox="9,59,11,61")["features"]
        return elsewhere.call("GET", items + "?limit=5&bbox=9,59,11,61", None).ok

    assert is_noted("")
    assert not all(is_noted("") for _ in range(300))
    assert is_noted(staff.guest.secret)


def test_guests_quota_never_parts_the_note_of_a_sample_from_that_of_its_schema(make_cluster):
    staff = Staff(make_cluster(nodes=2, tls=True))
    wells = staff.root.collection()
    staff.root.add(wells, point(10, 60, code="1-2-3"))
    staff.root.run("group", "set", "anonymous", "--role=reader", "--collections", wells)
    reader, elsewhere = staff.bearer("", 0), staff.bearer("", 1)
    for one in reader, elsewhere:
        one.http.headers.update(GDAL)

    def get_schema():
        items = linked(reader.get(f"/collections/{wells}"), "items").removeprefix(reader.url)
        reader.get(items.replace("/items", "/schema"), profile="geojson")
        return items

    early = [get_schema() for _ in range(10)]
    assert not all(elsewhere.call("GET", get_schema() + "?limit=1", None).ok for _ in range(300))
    for items in early:
        reader.get(items, limit=1)
        elsewhere.get(items, limit=1, bbox="9,59,11,61")


def test_a_guests_later_page_is_spelt_alike_at_a_node_without_notes(make_cluster):
    staff = Staff(make_cluster(nodes=2, tls=True))
    wells = staff.root.collection(ids="client")
    staff.root.add(
        wells, *(point(1, 1) | {"id": id, "properties": {"id": 5, "code": "1-2-3"}} for id in "abc")
    )
    last = staff.root.ids(wells)[-1]
    staff.root.call("PUT", f"/collections/{wells}/items/{last}", 204, json=point(1, 1, code="1-2-3"))
    staff.root.run("group", "set", "anonymous", "--role=reader", "--collections", wells)
    reader, elsewhere = staff.bearer("", 0), staff.bearer("", 1)
    for one in reader, elsewhere:
        one.http.headers.update(GDAL)

    for _ in range(300):
        items = linked(reader.get(f"/collections/{wells}"), "items").removeprefix(reader.url)
        reader.get(items.replace("/items", "/schema"), profile="geojson")
        if not elsewhere.call("GET", items + "?limit=2", None).ok:
            break
    else:
        pytest.fail("the quota never ran out")
    reader.get(items, limit=2)
    link = linked(reader.get(items, limit=2), "next").removeprefix(reader.url)
    assert elsewhere.get(link)["features"] == reader.get(link)["features"]


def test_guests_notes_take_few_bytes_and_their_later_values_are_still_checked(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    wells = staff.root.collection(ids="client")
    staff.root.add(wells, point(10, 60, **{f"depth {n} of the well": n for n in range(100)}) | {"id": 1})
    staff.root.run("group", "set", "anonymous", "--role=reader", "--collections", wells)

    def logged():
        metrics = staff.root.call("GET", "/metrics", 200).text
        return int(re.search(r"^varde_log_bytes (\d+)", metrics, re.MULTILINE)[1])

    def open_layers(token):
        gdal, qgis = staff.bearer(token, 0), staff.bearer(token, 0)
        gdal.http.headers.update(GDAL)
        qgis.http.headers.update(QGIS)
        qgis.get(f"{linked(qgis.get('/'), 'data')}/{wells}")
        items = linked(gdal.get(f"/collections/{wells}"), "items")
        gdal.get(items.replace("/items", "/schema"), profile="geojson")
        gdal.get(items, limit=1)
        return gdal, items

    def cost(token, times):
        before = logged()
        for _ in range(times):
            open_layers(token)
        return logged() - before

    start = time.monotonic()
    stored = cost("", 200)
    notes = 2 * (60 + time.monotonic() - start)  # Two a second, and a minute's worth at once.
    assert 0 < stored <= 2048 * notes  # A small one takes about 1 KB of the log.

    gdal, items = open_layers("")
    staff.root.add(wells, point(10, 60, **{"depth 1 of the well": 0.5}) | {"id": 2})
    gdal.get(items, 409, limit=5)
