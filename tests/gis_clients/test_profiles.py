"""Which client gets which profile, and what an opening records."""

import json
import subprocess

import pytest
from gis import LIKE_GDAL, QGIS, client, gdal_layer, gdal_links, linked, qgis_layer
from qgis_prefix import in_prefix
from service import point, update
from staff import Staff

from gis_clients import test_api_qgis

OTHER = {"User-Agent": "okhttp/4.12.0"}


@pytest.mark.parametrize("name", ["okhttp/4.12.0", "Go-http-client/1.1"])
def test_a_client_with_the_headers_of_gdal_gets_the_stored_values(live, name):
    roads = live.collection(ids="client")
    stored = {1: {"serial": 2**53 + 1, "ref": ["E6", "E18"]}, "x": {"serial": 2.5, "ref": "E39"}}
    live.add(roads, *({**point(1, 1, **values), "id": id} for id, values in stored.items()))
    plain = client(live.url, LIKE_GDAL | {"User-Agent": name})
    items = linked(plain.get(f"/collections/{roads}"), "items")
    assert items == f"{live.url}/collections/{roads}/items"
    for reader in (plain, client(live.url, LIKE_GDAL | {"User-Agent": ""})):
        assert {one["id"]: one["properties"] for one in reader.get(items)["features"]} == stored


def test_a_nameless_client_gets_stored_values_until_it_fetches_the_schema_of_gdal(cluster, live, roads):
    stored = {"built": "2024-02-29", "refs": ["E6"]}
    live.add(roads, point(1, 1, **stored))
    layer = gdal_links(live, roads, LIKE_GDAL | {"User-Agent": ""})
    layer.get("/schema")
    assert layer.get("/items")["features"][0]["properties"] == stored
    layer.get("/schema", profile="geojson")
    [shown] = at_another_node(cluster, layer).get("/items")["features"]
    assert shown["properties"]["properties"]["refs"] == '["E6"]'


@pytest.mark.parametrize("in_workspace", [False, True])
@pytest.mark.parametrize(("root", "headers"), [("", QGIS), ("/qgis", OTHER)])
def test_links_carry_the_profile_whatever_name_follows_them(live, roads, root, headers, in_workspace):
    [road] = live.add(roads, point(1, 1, lit=True))
    place = live.workspace() if in_workspace else live
    collections = linked(client(place.url + root, headers).get("/"), "data")
    assert collections.startswith(f"{place.url}/qgis/opened/")
    layer = client(f"{collections}/{roads}", OTHER)
    assert layer.get("/items", limit=1000)["features"][0]["properties"]["lit"] == "true"
    place.commit(update(roads, road, lit=False))
    layer.call("DELETE", f"/items/{road}", 412)


def test_a_layer_that_an_older_node_opened_keeps_its_guards(live, roads):
    mine, theirs = live.add(roads, point(1, 1), point(2, 2))
    layer = client(qgis_layer(live, roads).url.replace("/qgis/", "/"), QGIS)
    live.commit(update(roads, theirs, lit=False))
    layer.call("DELETE", f"/items/{mine}", 204)
    layer.call("DELETE", f"/items/{theirs}", 412)


@pytest.mark.parametrize(("root", "status"), [("/owslib", 412), ("/qgis", 412), ("/gdal", 403), ("", 204)])
def test_a_root_gives_its_guards_to_any_name(live, roads, root, status):
    [road] = live.add(roads, point(1, 1))
    client(live.url + root, OTHER).call("DELETE", f"/collections/{roads}/items/{road}", status)


def at_another_node(cluster, layer):
    return client(layer.url.replace(cluster.url, cluster.nodes[-1].url), layer.http.headers)


@pytest.mark.parametrize(
    ("opened", "path"),
    [(gdal_links, "/schema?profile=geojson"), (qgis_layer, "/schema"), (qgis_layer, "/items?limit=10")],
)
def test_another_node_gives_the_fields_that_have_just_been_declared(cluster, live, roads, opened, path):
    for name in (f"field{number}" for number in range(10)):
        declared = {"schema": {"properties": {name: {"type": "integer"}}}}
        live.call("PATCH", f"/collections/{roads}", 200, json=declared)
        assert name in at_another_node(cluster, opened(live, roads)).call("GET", path, 200).text


@pytest.mark.parametrize(("got", "missed"), [([], "schema"), (["/schema?profile=geojson"], "first page")])
def test_no_node_gives_gdal_features_before_their_fields(cluster, live, roads, got, missed):
    live.add(roads, point(1, 1, lanes=1))
    layer, page = gdal_links(live, roads), {"limit": 1000, "crs": "OGC:CRS84"}
    for path in got:
        layer.get(path)
    for reader in (layer, at_another_node(cluster, layer)):
        assert missed in reader.get("/items", 400, **page)["detail"]
    assert at_another_node(cluster, gdal_layer(live, roads)).get("/items", **page)["features"]


RECENT = in_prefix("ogr2ogr")
BOTH = [["ogr2ogr"], pytest.param(RECENT, marks=test_api_qgis.pytestmark)]


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize(("root", "size"), [("", 1), ("", 100), ("/gdal", 2)])
def test_gdal_keeps_text_that_looks_like_a_date(live, ogr2ogr, root, size):
    roads = live.collection(ids="client")
    stored = [
        {"code": "1-2-3", "note": "2024-02-29", "at": "12:30", "_id": 7, "properties": "p"},
        {"code": "4/5/6", "note": "soon", "type": True, "built": "2024-02-29", "refs": [1, 2]},
        {},
        {"code": "7-8-9", "width": 2.5, "seen": "2024-02-29T12:00:00+02:00"},
    ]
    live.add(roads, *({**point(id, 1, **values), "id": id} for id, values in enumerate(stored)))
    options = ["-preserve_fid", "-oo", f"PAGE_SIZE={size}"]
    options += ["--config", "GDAL_HTTP_USERAGENT", "ours"] if root else []
    command = [*ogr2ogr, "-f", "GeoJSON", "/vsistdout/", *options, f"OAPIF:{live.url}{root}", roads]
    found = {one["id"]: one["properties"] for one in json.loads(subprocess.check_output(command))["features"]}
    assert {name for values in found.values() for name in values} == {name for one in stored for name in one}
    assert [{k: v for k, v in found[id].items() if v is not None} for id in range(4)] == stored


def read_with(ogr2ogr, live, roads, size):
    options = ["-preserve_fid", "-oo", f"PAGE_SIZE={size}", "-lco", "ID_GENERATE=YES"]
    command = [*ogr2ogr, "-f", "GeoJSON", "/vsistdout/", *options, f"OAPIF:{live.url}", roads]
    done = subprocess.run(command, capture_output=True, text=True)
    if "ERROR" in done.stderr:
        return done.stderr
    found = sorted(json.loads(done.stdout)["features"], key=lambda one: one["geometry"]["coordinates"])
    return [{k: v for k, v in one["properties"].items() if v is not None} for one in found]


def collection_of(live, stored):
    roads = live.collection(ids="client")
    live.add(roads, *(point(id, 1) | {"id": id, "properties": values} for id, values in enumerate(stored)))
    return roads


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("size", [1, 100])
def test_gdal_keeps_such_text_under_any_name(live, ogr2ogr, size):
    names = ["type", "properties", "_id", "_rev", "id", "km/h"]
    stored = [{"n": 1}, dict.fromkeys(names, "1-2-3"), dict.fromkeys(names, "4/5/6")]
    assert read_with(ogr2ogr, live, collection_of(live, stored), size) == stored


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("size", [1, 100])
def test_such_text_costs_gdal_no_value_of_another_field(live, ogr2ogr, size):
    others = dict.fromkeys(["TYPE", "Properties", "_ID", "_Rev"], "road")
    stored = [{"code": "1-2-3"}, others | {"code": "4-5-6"}, dict.fromkeys(others, "7-8-9")]
    assert read_with(ogr2ogr, live, collection_of(live, stored), size) == stored


@pytest.mark.parametrize("ogr2ogr", BOTH)
def test_gdal_is_refused_such_text_where_it_would_go_to_a_namesake(live, ogr2ogr):
    roads = collection_of(live, [{"type": "1-2-3"}, {"Type": "road"}])
    assert "rename" in read_with(ogr2ogr, live, roads, 1)


def test_only_an_editor_may_answer_the_questions_of_a_save(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.kari.collection()
    token = staff.root.call("PUT", "/accounts/guest", 200, json={"role": "reader"}).json()["token"]
    for answer in ("repeat", "digits?text=ref"):
        link = f"{linked(staff.kari.get('/qgis'), 'data')}/{roads}/{answer}"
        staff.root.call("GET", link, 403, headers={"Authorization": f"Bearer {token}"})
        staff.kari.call("GET", link, 200)
