"""What QGIS and GDAL are sent, checked without them. test_api_qgis.py runs the real programs."""

import json
import subprocess

import pytest
from gis import GDAL, LIKE_GDAL, QGIS, client, gdal_layer, gdal_links, linked, qgis_layer
from service import point


def test_features_come_first_however_long_the_filter(live, roads):
    live.add(roads, *(point(1, 1, n=n) for n in range(3)))
    asked = {"filter": f"n IN ({','.join(map(str, range(1000)))})", "limit": 2}
    reply = live.call("GET", f"/collections/{roads}/items", 200, params=asked, headers=QGIS)
    assert reply.text.startswith('{"type":"FeatureCollection","features":[')
    plain = live.search(roads, **asked)
    assert reply.json().keys() == plain.keys() and reply.json()["features"] == plain["features"]


def test_qgis_gets_no_escape_that_it_garbles(live, roads):
    # The long text is sent in parts, some of which end within an escape.
    properties = {'a "name"': 'say "D:\\"\n', "folder": "D:\\", "long": '"\\x' * 300_000}
    live.add(roads, *({**point(1, 1), "properties": properties} for _ in range(2)))
    reply = live.call("GET", f"/collections/{roads}/items", 200, headers=QGIS)
    assert '\\"' not in reply.text and "\\\\" not in reply.text
    assert [one["properties"] for one in reply.json()["features"]] == [properties] * 2


def test_a_compact_page_is_the_same_for_gdal(live, roads):
    live.add(roads, *(point(1, n, name=f"road {n}") for n in range(5)))
    compact = {"Accept": "application/vnd.varde.features;version=2;order=position"}
    for_gdal, for_others = (
        live.call("GET", f"/collections/{roads}/items?limit=10", 200, headers=compact | agent).content
        for agent in ({"User-Agent": "GDAL/3.8.4"}, {})
    )
    rows = for_others[for_others.index(b'"name"') - 2 :]
    assert len(for_gdal) == len(for_others) and for_gdal.endswith(rows)


def test_qgis_is_shown_as_text_what_it_would_not_keep(live):
    declared = {"lanes": {"type": ["integer", "null"]}, "seen": {"type": "string", "format": "date-time"}}
    roads = live.collection(schema={"properties": declared})
    live.add(roads, point(1, 1, lanes=2, seen="2024-02-29T12:00:00+02:00", refs=["E6"], big=2**63, lit=True))
    layer = qgis_layer(live, roads)
    fields = layer.get("/schema")["properties"]
    types = {name: field["type"] for name, field in fields.items() if name != "geometry"}
    assert types == {
        "lanes": "integer",
        "seen": "string",
        "refs": "string",
        "big": "string",
        "lit": "string",
    }
    assert "format" not in fields["seen"]
    [shown] = layer.get("/items", limit=1000)["features"]
    expected = {"lanes": 2, "seen": ["2024-02-29T12:00:00+02:00"], "refs": '["E6"]', "big": str(2**63)}
    assert shown["properties"] == expected | {"lit": "true", "id": None}


def test_qgis_is_shown_a_long_id_as_text(live):
    cells = live.collection(ids="client")
    live.add(cells, *({**point(1, 1), "id": id} for id in (2**63 - 1, 2**63)))
    shown = qgis_layer(live, cells).get("/items", limit=1000)["features"]
    assert {one["id"] for one in shown} == {2**63 - 1, str(2**63)}


def test_qgis_can_edit_a_feature_whose_id_ends_like_a_route(live):
    houses = live.collection(ids="client")
    live.add(houses, {**point(1, 1), "id": "museum/history"})
    layer = qgis_layer(live, houses)
    [shown] = layer.get("/items", limit=1000)["features"]
    assert "PUT" in layer.call("OPTIONS", f"/items/{shown['id']}", 200).headers["Allow"]


def test_gdal_reads_text_beside_lists_as_it_is(live, roads):
    names = ["Storgata", ["Storgata", "Torget"], ["Kirkegata"], 2, True]
    live.add(roads, *(point(n, 1, n=n, name=name, refs=[n, 7], tags=['a"']) for n, name in enumerate(names)))
    for size in (1, 10):
        command = [
            "ogr2ogr",
            "-f",
            "GeoJSON",
            "/vsistdout/",
            "-oo",
            f"PAGE_SIZE={size}",
            f"OAPIF:{live.url}",
            roads,
        ]
        found = [one["properties"] for one in json.loads(subprocess.check_output(command))["features"]]
        found.sort(key=lambda one: one["n"])
        assert [one["name"] for one in found[:4]] == [*names[:3], "2"]  # Its writer takes JSON text for JSON.
        assert [(one["refs"], one["tags"]) for one in found] == [([n, 7], ['a"']) for n in range(5)]


def test_gdals_ids_stay_integers_within_one_read(live):
    signs = live.collection(ids="client")
    live.add(signs, *({**point(10, 60), "id": id} for id in range(4)))
    page = gdal_layer(live, signs).get("/items", limit=2)
    live.add(
        signs, *({**point(x, y), "id": f"new {x} {y}"} for x in range(-170, 180, 20) for y in (-80, 0, 80))
    )
    rest = client(linked(page, "next"), GDAL).get("")
    assert sorted(one["id"] for one in page["features"] + rest["features"]) == [0, 1, 2, 3]


def test_gdal_is_known_under_the_name_of_qgis(live):
    signs = live.collection(ids="client", storageCrs="EPSG:25833")
    live.add(signs, {**point(15, 60), "id": 1})
    headers = QGIS | {"Cache-Control": "no-cache", "Accept": "application/json"}
    layer = gdal_layer(live, signs, headers)
    assert layer.get("/items/1")["geometry"]["coordinates"][0] == pytest.approx(500_000)
    layer.call("DELETE", "/items/1", 403)


def test_the_sample_gives_qgis_every_field_and_a_page_of_ten_is_plain(live, roads):
    live.add(roads, *(point(1, 1, width=2) for _ in range(20)), point(20, 70, width=2.6, id="R7"))
    layer = qgis_layer(live, roads)
    assert layer.get("/items", limit=10)["features"][-1]["properties"] == {"width": 0.5, "id": "text"}
    page = layer.call("GET", "/items?limit=10", 200, headers={"Cache-Control": "no-cache"}).json()
    assert [one["properties"] for one in page["features"]] == [{"width": 2, "id": None}] * 10


@pytest.mark.parametrize(("code", "exchanged"), [(32661, True), (5041, False)])
def test_qgis_has_its_own_order_of_polar_axes(live, code, exchanged):
    crs = f"EPSG:{code}"
    huts = live.collection(storageCrs=crs)
    live.add(huts, point(15, 85))
    east, north = live.features(huts, crs=crs + ":xy")[0]["geometry"]["coordinates"]
    x, y = (north, east) if exchanged else (east, north)
    layer = qgis_layer(live, huts)
    view = {"crs": crs, "bbox-crs": crs, "bbox": f"{x - 1},{y - 1},{x + 1},{y + 1}"}
    assert layer.get("/items", **view)["features"][0]["geometry"]["coordinates"] == [x, y]
    drawn = layer.post("/items", point(x, y), 201, headers={"Content-Crs": crs})["id"]
    assert live.item(huts, drawn)["geometry"]["coordinates"] == pytest.approx([15, 85])


def test_qgis_is_given_a_collections_id_in_ascii(live):
    live.collection(id="område")
    listed = {one["title"]: one["id"] for one in client(live.url, QGIS).get("/collections")["collections"]}
    assert listed["område"] == "omr%C3%A5de"


def test_a_pattern_that_qgis_may_have_garbled_is_refused(live, roads):
    layer = qgis_layer(live, roads)
    for pattern, status in {"%2020": 400, "P": 400, "%25%252020": 200, "a_c": 200}.items():
        layer.call("GET", f"/items?filter=(name%20LIKE%20'{pattern}')&filter-lang=cql2-text", status)


def test_owslib_is_given_ids_that_it_can_append_to_a_url(live):
    houses = live.collection(ids="client")
    live.add(houses, *({**point(1, 1, name=name), "id": name} for name in ("B", "B#1", "B;", "B\t")))
    owslib = client(live.url, {"User-Agent": "OWSLib 0.35.0"})
    shown = owslib.features(houses, filter="name <> 'B'")
    assert sorted(one["id"] for one in shown) == ["B%09", "B%231", "B%3B"]
    for one in shown:
        owslib.call("PUT", f"/collections/{houses}/items/{one['id']}", 204, json=one)
        owslib.call("DELETE", f"/collections/{houses}/items/{one['id']}", 204, headers={"If-Match": "*"})
    assert live.ids(houses) == ["B"]


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_stale_update_from_owslib_is_refused(live, roads, in_workspace):
    [road] = live.add(roads, point(1, 1, lanes=1))
    place = live.workspace() if in_workspace else live
    owslib, path = client(place.url, {"User-Agent": "OWSLib 0.35.0"}), f"/collections/{roads}/items/{road}"
    [found], read = owslib.features(roads), owslib.item(roads, road)
    place.call("PUT", path, 204, json=point(1, 1, lanes=2))
    for stale in (found, read):
        owslib.call("PUT", path, 412, json=stale | {"geometry": None})
    owslib.call("PUT", path, 204, json=owslib.item(roads, road) | {"geometry": None})
    assert place.item(roads, road)["properties"] == {"lanes": 2}


def test_a_condition_for_other_writes_does_not_excuse_a_stale_update_from_owslib(live, roads):
    [road] = live.add(roads, point(1, 1))
    owslib, path = client(live.url, {"User-Agent": "OWSLib 0.35.0"}), f"/collections/{roads}/items/{road}"
    stale = owslib.item(roads, road)
    live.call("PUT", path, 204, json=point(1, 1, lanes=2))
    fresh = owslib.item(roads, road)
    for body, condition in (stale, "*"), (stale, fresh["etag"]), (fresh, stale["etag"]):
        owslib.call("PUT", path, 412, json=body, headers={"If-Match": condition})
    owslib.call("PUT", path, 204, json=fresh, headers={"If-Match": fresh["etag"]})
    owslib.call("PUT", path, 204, json=owslib.item(roads, road), headers={"If-Match": "*"})


def test_owslib_must_choose_a_blind_write(live, roads):
    [road] = live.add(roads, point(1, 1))
    owslib = client(f"{live.url}/collections/{roads}", {"User-Agent": "OWSLib 0.35.0"})
    owslib.call("PUT", f"/items/{road}", 412, json=point(2, 2))
    owslib.call("DELETE", f"/items/{road}", 412)
    owslib.http.headers["If-Match"] = "*"
    owslib.call("PUT", f"/items/{road}", 204, json=point(2, 2))
    owslib.call("DELETE", f"/items/{road}", 204)
    owslib.post("/items", point(3, 3), 201)


@pytest.mark.parametrize("refused", ["/items?limit=20", "/schema?profile=unknown"])
@pytest.mark.parametrize("headers", [GDAL, LIKE_GDAL | {"User-Agent": ""}])
def test_gdal_gets_no_features_after_it_was_refused_their_fields(live, roads, refused, headers):
    ids = live.add(roads, *(point(1, 1, **{"km/h": 50}) for _ in range(30)), point(20, 70, **{"km/h": [50]}))
    layer = gdal_links(live, roads, headers)
    layer.get("/schema", profile="geojson")
    layer.call("GET", refused, 400)
    assert "open it again" in layer.get("/items", 400, limit=1000, bbox="0,0,2,2")["detail"]
    live.call("DELETE", f"/collections/{roads}/items/{ids[-1]}", 204)
    layer.get("/items", 400, limit=1000, bbox="0,0,2,2")
    gdal_layer(live, roads, headers).get("/items", limit=1000, bbox="0,0,2,2")


@pytest.mark.parametrize(
    "own", [{"User-Agent": "okhttp/4.12.0"}, {"User-Agent": ""}, {**QGIS, "Accept": "application/json"}]
)
def test_a_client_with_the_habits_of_gdal_needs_no_schema(live, roads, own):
    live.add(roads, point(1, 1, lanes=1))
    plain = client(live.url, {**LIKE_GDAL, **own})
    items = linked(plain.get(f"/collections/{roads}"), "items")
    [feature] = plain.get(items.removeprefix(live.url))["features"]
    assert feature["properties"] == {"lanes": 1}


def test_gdal_is_led_to_test_dates_itself(live, roads):
    gdal = client(live.url, GDAL)
    [operation] = gdal.get("/api")["paths"].values()
    assert operation["get"]["parameters"][-1]["schema"]["enum"] == ["json-filter-expr"]
    assert gdal.get(f"/collections/{roads}/queryables")["properties"] == {}
    gdal.search(roads, 400, datetime="2020-01-01T/..")


def test_gdal_gets_a_feature_in_the_one_crs_that_it_is_offered(live):
    poles = live.collection(storageCrs="EPSG:3067")
    pole = live.post(
        f"/collections/{poles}/items", point(385003, 6672000), 201, headers={"Content-Crs": "EPSG:3067"}
    )
    layer = gdal_layer(live, poles)
    assert layer.get("")["crs"] == ["http://www.opengis.net/def/crs/EPSG/0/3067"]
    assert layer.get(f"/items/{pole['id']}")["geometry"]["coordinates"] == [385003, 6672000]


def read_ids(live, ids, status=200):
    areas = live.collection(ids="client")
    live.add(areas, *({**point(1 + n, 1 + n, cell=2**63), "id": name} for n, name in enumerate(ids)))
    return gdal_layer(live, areas).get("/items", status, limit=100).get("features")


def test_gdal_keeps_ids_and_long_integers_or_is_refused(live):
    assert [one["properties"] for one in read_ids(live, [7, -62])] == [
        {"cell": str(2**63), "id": name} for name in (7, -62)
    ]
    assert [one["id"] for one in read_ids(live, ["x", 7])] == ["x", "7"]
    read_ids(live, [7, "x"], 400)
    read_ids(live, [7, -1], 400)


def test_gdal_is_known_by_its_url_under_another_name(live, roads):
    live.add(roads, point(1, 1, **{"km/h": 2}), point(20, 70, **{"km/h": 2.6}))
    renamed = {
        "User-Agent": "ours",
        "Accept": "application/geo+json, application/json",
        "Accept-Encoding": "gzip",
    }
    page = live.call("GET", f"/gdal/collections/{roads}/items?limit=1", 200, headers=renamed)
    assert '"km/h":2.0' in page.text


@pytest.mark.parametrize(("field", "offered"), [("lanes", False), ("end", True)])
def test_qgis_is_offered_cql_only_for_a_layer_that_needs_it(live, roads, field, offered):
    live.add(roads, point(1, 1, **{field: 1}))
    layer = qgis_layer(live, roads)
    layer.get("")
    classes = layer.get(layer.url.split("/collections")[0] + "/conformance")["conformsTo"]
    assert any("cql2" in name for name in classes) == offered
