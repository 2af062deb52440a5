"""Counts, filters, and values that come after a layer was opened."""

import csv
import subprocess

import pytest
from gis import gdal_layer, qgis_layer
from service import point

from gis_clients.test_profiles import BOTH, at_another_node

NO_CACHE = {"Cache-Control": "no-cache"}


def test_qgis_gets_the_count_only_where_it_asks_for_it(live, roads):
    live.add(roads, *(point(n / 100, 1) for n in range(1200)))
    edit = live.workspace()
    edit.add(roads, point(1, 2))
    for place, count in ((live, 1200), (edit, 1201)):
        layer = qgis_layer(place, roads)
        assert layer.get("/items", limit=1)["numberMatched"] == count
        assert "numberMatched" not in layer.call("GET", "/items?limit=1", 200, headers=NO_CACHE).json()


def described_qgis_layer(place, collection):
    layer = qgis_layer(place, collection)
    layer.get("")
    return layer


@pytest.mark.parametrize("in_workspace", [False, True])
@pytest.mark.parametrize(
    ("open_layer", "old", "new", "status"),
    [
        (described_qgis_layer, 3, 2.75, 200),
        (described_qgis_layer, 0.5, "12B", 200),
        (described_qgis_layer, 3, 5_000_000_000, 200),
        (described_qgis_layer, True, [1], 200),
        (gdal_layer, 3, 2.75, 409),
        (gdal_layer, 3, 5_000_000_000, 409),
        (gdal_layer, "2024-02-29", "soon", 409),
        (gdal_layer, 5_000_000_000, 3, 200),
        (gdal_layer, 0.5, 3, 200),
        (gdal_layer, "12B", 3, 200),
        (gdal_layer, 3, None, 200),
    ],
)
def test_only_gdal_is_refused_a_value_that_it_cannot_hold(
    live, roads, in_workspace, open_layer, old, new, status
):
    live.add(roads, point(1, 1, width=old))
    place = live.workspace() if in_workspace else live
    layer = open_layer(place, roads)
    place.add(roads, point(2, 2, width=new))
    layer.get("/items", status, limit=100, bbox="0,0,3,3")
    assert len(open_layer(place, roads).get("/items", limit=100, bbox="0,0,3,3")["features"]) == 2


@pytest.mark.parametrize("in_workspace", [False, True])
@pytest.mark.parametrize("limit", [1, 3, 100])
@pytest.mark.parametrize(
    ("old", "new", "status"), [(3, 2.75, 409), (0.5, "12B", 409), (3, 5_000_000_000, 200), (True, [1], 200)]
)
def test_qgis_gets_every_feature_and_then_hears_of_a_value_that_it_cannot_hold(
    live, roads, in_workspace, limit, old, new, status
):
    live.add(roads, point(1, 1, width=old), point(3, 3, width=old))
    place = live.workspace() if in_workspace else live
    layer = described_qgis_layer(place, roads)
    place.add(roads, point(2, 2, width=new))
    for reader, last_status in (layer, status), (described_qgis_layer(place, roads), 200):
        url, count = f"/items?limit={limit}", 0
        while url and (reply := reader.call("GET", url, None, headers=NO_CACHE)).ok:
            count += len(reply.json()["features"])
            url = next((link["href"] for link in reply.json()["links"] if link["rel"] == "next"), None)
        assert (count, reply.status_code) == (3, last_status)


@pytest.mark.parametrize("ogr2ogr", BOTH)
def test_gdal_finds_the_rows_of_a_filter(live, roads, ogr2ogr):
    live.add(
        roads,
        point(1, 1, n=1, name=None, built="2020-01-01"),
        point(2, 2, n=2, name="Storgata", built="2024-01-01"),
        point(3, 3, n=3, built="2021-01-01", **{"km/h": 50}),
    )
    for where, rows in {
        "name IS NULL": "1 3",
        '"km/h" IS NOT NULL': "3",
        "NOT (name IS NULL AND n = 1)": "2 3",
        "built > '2022-01-01'": "2",
        "1 = 1 AND n > 1": "2 3",
        "0 = 1": "",
    }.items():
        arguments = ["-f", "CSV", "/vsistdout/", "-where", where, f"OAPIF:{live.url}/gdal", roads]
        done = subprocess.run([*ogr2ogr, *arguments], capture_output=True, text=True, timeout=120, check=True)
        assert sorted(row["n"] for row in csv.DictReader(done.stdout.splitlines())) == rows.split(), where


@pytest.mark.parametrize("in_workspace", [False, True])
def test_gdal_keeps_ids_as_text_when_the_first_has_become_an_integer(cluster, live, in_workspace):
    roads, place = live.collection(ids="client"), live.workspace() if in_workspace else live
    place.add(roads, {**point(1, 1), "id": "B"})
    layer = gdal_layer(place, roads)
    place.add(roads, {**point(2, 2), "id": 7})
    place.call("DELETE", f"/collections/{roads}/items/B", 204)
    session = {
        "Varde-Session": place.call("GET", f"/collections/{roads}/items/7", 200).headers["Varde-Session"]
    }
    for reader in (layer, at_another_node(cluster, layer)):
        page = reader.call("GET", "/items?limit=100&bbox=0,0,3,3", 200, headers=session).json()
        assert [one["id"] for one in page["features"]] == ["7"]


@pytest.mark.parametrize("in_workspace", [False, True])
def test_gdal_is_refused_a_first_id_that_has_become_text(live, in_workspace):
    roads, edit = live.collection(ids="client"), live.workspace() if in_workspace else live
    edit.add(roads, {**point(1, 1), "id": 7})
    layer = gdal_layer(edit, roads)
    assert layer.get("/items", limit=100, bbox="0,0,3,3")["features"][0]["id"] == 7
    edit.add(roads, {**point(2, 2), "id": "B"})
    edit.call("DELETE", f"/collections/{roads}/items/7", 204)
    layer.get("/items", 409, limit=100, bbox="0,0,3,3")
    assert gdal_layer(edit, roads).get("/items", limit=100, bbox="0,0,3,3")["features"][0]["id"] == "B"
