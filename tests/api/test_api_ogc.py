"""OGC API - Features: each declared conformance class, then the real GDAL and OWSLib."""

import json
import re
import subprocess

import pytest
from owslib.ogcapi.features import Features
from service import feature, line, point

CRS84 = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"
EPSG = "http://www.opengis.net/def/crs/EPSG/0/"
OSLO = (10.75, 59.91)
COVERED = set()


def covers(*classes):
    COVERED.update(f"http://www.opengis.net/spec/{name.replace(':', '/1.0/conf/')}" for name in classes)
    return lambda test: test


def links(document):
    return {link["rel"]: link for link in document["links"]}


def gdal(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, check=True, **options)
    assert "ERROR" not in done.stderr, done.stderr
    return done.stdout


def projected(epsg, lon, lat):
    """East, then north."""
    text = gdal(
        "gdaltransform", "-s_srs", "OGC:CRS84", "-t_srs", f"EPSG:{epsg}", "-output_xy", input=f"{lon} {lat}"
    )
    return [float(number) for number in text.split()]


@pytest.fixture(params=["live", "workspace"])
def service(request, live):
    return live if request.param == "live" else live.workspace()


def test_declares_only_what_is_tested(live):
    assert set(live.get("/conformance")["conformsTo"]) == COVERED


@covers("ogcapi-features-1:core", "ogcapi-features-1:geojson")
def test_links_lead_from_the_landing_page_to_features(live, service):
    roads = live.collection(title="Roads")
    [made] = (
        live.add(roads, line((10, 60), (11, 61)))
        if service is live
        else service.add(roads, line((10, 60), (11, 61)))
    )
    landing = links(service.get("/"))
    assert service.get(landing["conformance"]["href"])["conformsTo"]
    [listed] = (one for one in service.get(landing["data"]["href"])["collections"] if one["id"] == roads)
    assert (listed["title"], listed["itemType"], listed["storageCrs"]) == ("Roads", "feature", CRS84)
    assert service.get(links(listed)["self"]["href"])["links"] == listed["links"]
    west, south, east, north = listed["extent"]["spatial"]["bbox"][0]
    assert west <= 10 and south <= 60 and east >= 11 and north >= 61

    wanted = {"bbox": "10,60,0,10.1,60.1,900", "datetime": "2020-01-01T00:00:00Z/..", "f": "json"}
    page = service.call("GET", links(listed)["items"]["href"], 200, params=wanted)
    assert page.headers["Content-Type"] == "application/geo+json"
    assert [one["id"] for one in page.json()["features"]] == [made] and "self" in links(page.json())
    assert links(service.item(roads, made))["collection"]["href"] == f"{service.url}/collections/{roads}"


@covers(
    *(f"ogcapi-tiles-1:{name}" for name in ("core", "tileset", "tilesets-list", "geodata-tilesets", "mvt"))
)
def test_links_lead_to_tiles_that_gdal_reads(roads, service, tmp_path):
    service.add(roads, point(*OSLO, name="Oslo", lanes=2, lit=True))
    ogc = "http://www.opengis.net/def/rel/ogc/1.0/"
    [listed] = service.get(links(service.get(f"/collections/{roads}"))[ogc + "tilesets-vector"]["href"])[
        "tilesets"
    ]
    tileset = service.get(links(listed)["self"]["href"])
    grid = service.get(links(tileset)[ogc + "tiling-scheme"]["href"])
    [known] = service.get(links(service.get("/"))[ogc + "tiling-schemes"]["href"])["tileMatrixSets"]
    assert known["uri"] == grid["uri"] == tileset["tileMatrixSetURI"] and tileset["dataType"] == "vector"
    assert grid["tileMatrices"][1]["scaleDenominator"] == pytest.approx(279541132.014358)
    [layer] = tileset["vector_layers"]
    assert layer["fields"] == {"@id": "String", "name": "String", "lanes": "Number", "lit": "Boolean"}
    url = links(tileset)["item"]["href"].format(tileMatrix=14, tileRow=4766, tileCol=8681)
    assert url == tileset["tiles"][0].format(z=14, y=4766, x=8681) and layer["id"] == roads
    tile = service.call("GET", url, 200)
    assert tile.headers["Content-Type"] == links(tileset)["item"]["type"]

    (saved := tmp_path / "14-8681-4766.mvt").write_bytes(tile.content)
    [read] = json.loads(gdal("ogr2ogr", "-f", "GeoJSON", "/vsistdout/", saved))["features"]
    assert read["properties"]["name"] == "Oslo"
    assert read["geometry"]["coordinates"] == pytest.approx(projected(3857, *OSLO), abs=0.6)


@covers("ogcapi-features-1:oas30")
def test_openapi_describes_the_routes(service):
    described = links(service.get("/"))["service-desc"]
    reply = service.call("GET", described["href"], 200)
    assert (
        reply.headers["Content-Type"] == described["type"] == "application/vnd.oai.openapi+json;version=3.0"
    )
    document = reply.json()
    assert document["servers"] == [{"url": service.url}]
    for kind, name in re.findall(r'"#/components/(\w+)/([\w-]+)"', reply.text):
        assert name in document["components"][kind]
    for path, operations in document["paths"].items():
        allowed = service.call("OPTIONS", re.sub(r"{\w+}", "0000000000000001", path), 200).headers["Allow"]
        assert set(allowed.lower().split(", ")) - {"head", "options"} == set(operations)


@covers("ogcapi-features-2:crs")
@pytest.mark.parametrize(("epsg", "north_first"), [(25833, False), (3006, True)])
def test_projected_storage(live, epsg, north_first):
    uri, roads = f"{EPSG}{epsg}", live.collection(storageCrs=f"EPSG:{epsg}")
    native = projected(epsg, *OSLO)[:: -1 if north_first else 1]
    path = f"/collections/{roads}/items"
    exact = live.post(path, point(*native), 201, headers={"Content-Crs": f"<{uri}>"})["id"]
    converted = live.post(path, point(*OSLO), 201)["id"]
    live.add(roads, point(OSLO[0] + 0.02, OSLO[1]))

    reply = live.call("GET", f"{path}/{exact}", 200, params={"crs": uri})
    assert reply.headers["Content-Crs"] == f"<{uri}>" and reply.json()["geometry"]["coordinates"] == native
    assert live.item(roads, converted, crs=uri)["geometry"]["coordinates"] == pytest.approx(native, abs=1e-3)
    assert live.item(roads, exact)["geometry"]["coordinates"] == pytest.approx(OSLO, abs=1e-8)
    assert live.item(roads, exact, crs=f"{EPSG}4326")["geometry"]["coordinates"] == pytest.approx(
        OSLO[::-1], abs=1e-8
    )

    around = ",".join(str(number + margin) for margin in (-1, 1) for number in native)
    for area in [
        {"bbox": around, "bbox-crs": uri},
        {"bbox": "10.7499,59.9099,10.7501,59.9101"},
        {"bbox": "59.9099,10.7499,59.9101,10.7501", "bbox-crs": f"{EPSG}4326"},
        {"bbox": "-180,-90,10.76,90"},
        {"filter": "S_INTERSECTS(geometry, BBOX(10.74, 59.9, 10.76, 59.92))"},
        {"filter": "S_INTERSECTS(geometry, POLYGON((10.74 59.9, 10.76 59.9, 10.75 59.92, 10.74 59.9)))"},
        {"filter": f"S_INTERSECTS(geometry, BBOX({around}))", "filter-crs": uri},
    ]:
        assert live.ids(roads, **area) == sorted([exact, converted]), area
    # In metres this box is tilted, and its envelope holds the points.
    assert live.ids(roads, bbox="10.7,59.9101,10.8,59.92") == live.ids(roads, bbox="-100,-50,-90,-40") == []

    described = live.get(f"/collections/{roads}")
    assert described["storageCrs"] == uri and {uri, CRS84} <= set(described["crs"])


def test_degrees_in_other_systems(live):
    roads = live.collection()
    [made] = live.add(roads, point(*OSLO))
    x, y = projected(3857, *OSLO)
    web = {"crs": f"{EPSG}3857", "bbox-crs": f"{EPSG}3857", "bbox": f"{x - 1},{y - 1},{x + 1},{y + 1}"}
    [found] = live.features(roads, **web)
    assert found["id"] == made and found["geometry"]["coordinates"] == pytest.approx([x, y])


def test_box_across_the_antimeridian(live):
    roads = live.collection()
    split = feature({"type": "MultiPoint", "coordinates": [[180, -17], [-180, -17]]})
    *inside, _ = live.add(roads, point(179, -17), point(-179, -17), split, point(0, -17))
    assert live.ids(roads, bbox="178,-18,-178,-16", limit=1) == sorted(inside)


@covers("ogcapi-features-3:filter", "ogcapi-features-3:features-filter", "cql2:cql2-text", "cql2:basic-cql2")
@covers(
    "cql2:advanced-comparison-operators", "cql2:case-insensitive-comparison", "cql2:basic-spatial-functions"
)
def test_filters(live):
    roads = live.collection(ids="client")
    first = point(1, 1, name="Storgata", lanes=1, built="1990-05-01")
    live.add(roads, {**first, "id": 1}, {**point(2, 2, name="POINT(1 2)", lanes=4), "id": 2})
    for condition, expected in {
        "lanes = 1 OR NOT (lanes < 4)": [1, 2],
        "built IS NULL": [2],
        "built < DATE('2000-01-01')": [1],
        "name LIKE 'St_r%' AND lanes BETWEEN 0 AND 2": [1],
        "name IN ('POINT(1 2)')": [2],
        "CASEI(name) = CASEI('STORGATA')": [1],
        "S_INTERSECTS(geometry, POINT(1 2)) OR S_INTERSECTS(geometry, BBOX(2, 2, 3, 3))": [2],
    }.items():
        for crs in (CRS84, f"{EPSG}4326"):
            assert (
                live.ids(roads, filter=condition, **{"filter-lang": "cql2-text", "filter-crs": crs})
                == expected
            )


@covers("ogcapi-features-3:queryables", "ogcapi-features-5:schemas")
def test_schema_has_the_declared_fields_and_the_found_ones(live):
    roads = live.collection()
    live.add(roads, point(1, 1, lanes=1, width=3, name=None), point(2, 2, lanes=2, width=3.5, lit=True))
    related = links(live.get(f"/collections/{roads}"))

    def fields(kind):
        reply = live.call("GET", related[f"http://www.opengis.net/def/rel/ogc/1.0/{kind}"]["href"], 200)
        assert reply.headers["Content-Type"] == "application/schema+json"
        return {
            name: field.get("type") or field["format"] for name, field in reply.json()["properties"].items()
        }

    found = {
        "geometry": "geometry-point",
        "lanes": "integer",
        "width": "number",
        "name": "string",
        "lit": "boolean",
    }
    assert fields("schema") == fields("queryables") == found
    declared = {"geometry": {"format": "geometry-multipoint"}, "speed": {"type": "integer"}}
    live.call("PATCH", f"/collections/{roads}", 200, json={"schema": {"properties": declared}})
    assert (
        fields("schema")
        == fields("queryables")
        == found | {"geometry": "geometry-point-or-multipoint", "speed": "integer"}
    )


@covers("ogcapi-features-4:create-replace-delete", "ogcapi-features-4:update", "ogcapi-features-4:features")
@covers("ogcapi-features-4:optimistic-locking-etags")
def test_editing(live, service):
    items = f"/collections/{live.collection()}/items"
    assert "POST" in service.call("OPTIONS", items, 200).headers["Allow"]
    assert "PUT, PATCH, DELETE" in service.call("OPTIONS", f"{items}/unknown_id", 200).headers["Allow"]
    made = service.call("POST", items, 201, json={**point(1, 1), "id": "ignored"})
    url, first = made.headers["Location"], {"If-Match": made.headers["ETag"]}
    assert url.startswith(service.url + items) and not url.endswith("ignored")
    service.call("PUT", url, 204, json=point(2, 3, a=1), headers={**first, "Content-Crs": f"{EPSG}4326"})
    service.call("PATCH", url, 412, json={"a": 2}, headers=first)
    service.call("PATCH", url, 204, json={"b": 2}, headers={"Content-Type": "application/merge-patch+json"})
    found = service.get(url)
    assert (found["geometry"]["coordinates"], found["properties"]) == ([3, 2], {"a": 1, "b": 2})
    service.call("DELETE", url, 204)
    service.get(url, 404)


def test_gdal_reads_every_page_and_field(live, service):
    roads = live.collection(ids="client")
    source = [
        {**line((x / 10, 60), (x / 10, 60.1234567), lanes=x, way=2**62 + x), "id": 2**40 + x}
        for x in range(120)
    ]
    source[-1]["properties"]["rare"] = "only here"
    service.add(roads, *source)

    def read(*options):
        command = ["ogr2ogr", "-f", "GeoJSON", "-preserve_fid", "/vsistdout/", f"OAPIF:{service.url}", roads]
        return sorted(json.loads(gdal(*command, *options))["features"], key=lambda one: one["id"])

    assert read() == source
    assert read("-spat", "0.95", "60", "2.05", "61", "-where", "lanes <> 15") == source[10:15] + source[16:21]


def test_owslib_reads(live, service):
    """Debian's OWSLib cannot write. test_api_qgis.py has a newer one that does."""
    roads = live.collection()
    near, _ = service.add(roads, point(1, 1, lanes=1), point(5, 5))
    client = Features(service.url)
    assert roads in client.feature_collections() and client.api()["openapi"]
    assert [one["id"] for one in client.collection_items(roads, bbox=[0, 0, 2, 2])["features"]] == [near]
    assert client.collection_item(roads, near)["properties"] == {"lanes": 1}
    assert "lanes" in client.collection_queryables(roads)["properties"]


def test_filters_are_read_as_their_sender_means_them(live, roads):
    percent, path, phone = live.add(
        roads, *(point(0, 0, name=name, **{"2020": 1}) for name in ("1%", "1\\2", "+47 1"))
    )
    assert live.ids(roads, filter=r"name LIKE '1\\%'") == [path]
    assert "2020" in live.get(f"/collections/{roads}/queryables")["properties"]
    live.http.headers["User-Agent"] = "Mozilla/5.0 QGIS/34407/Debian GNU/Linux 12"
    assert live.ids(roads, filter=r"name LIKE '1\\%'") == [percent]
    assert live.get(f"/collections/{roads}/queryables")["properties"] == {}
    [odd] = live.add(roads, point(0, 0, TRUE=5, null=6))
    assert set(live.get(f"/collections/{roads}/queryables")["properties"]) == {
        "geometry",
        "name",
        "tRUE",
        "null",
    }
    compiled = {"filter-lang": "cql2-text"}
    assert live.ids(roads, filter="(((tRUE = 5) AND (null = 6)) = TRUE)", **compiled) == [odd]
    for constant, count in {"(1 = 0)": 0, "NULL": 0, "0": 0, "1": 4, "TRUE": 4}.items():
        assert len(live.ids(roads, filter=constant, **compiled)) == count
    assert "would ignore the rest" in live.search(roads, 400, filter="(1 = 1)", **compiled)["detail"]
    assert "to_date" in live.search(roads, 400, datetime="2024-01-31/9999-12-31T00:00:00Z")["detail"]
    for written in ("(name%20%3D%20'+47%201')", "name+%3D+'%2B47+1'"):
        [found] = live.get(f"/collections/{roads}/items?filter={written}")["features"]
        assert found["id"] == phone
