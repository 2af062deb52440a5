"""Types, geometry and CRS through the formats that GDAL reads and writes."""

import json
import math
import os
import random
import re
import resource
import signal
import struct
import subprocess
import zipfile
from itertools import product

import pytest
import requests
from cluster import VARDE, varde, wait_until
from osgeo import gdal, ogr, osr

from bulk.test_bulk import document, exported, load, named, point, write_lines

gdal.UseExceptions()
ogr.UseExceptions()

SITE_GRID = "+proj=tmerc +lat_0=59.9 +lon_0=10.7 +ellps=GRS80"
LAMBERT_93 = (
    'PROJCS["RGF93_Lambert_93",GEOGCS["GCS_RGF93_geographiques_dms",DATUM["D_RGF_1993",'
    'SPHEROID["GRS_1980",6378137.0,298.257222101]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],'
    'PROJECTION["Lambert_Conformal_Conic"],PARAMETER["False_Easting",700000.0],'
    'PARAMETER["False_Northing",6600000.0],PARAMETER["Central_Meridian",3.0],'
    'PARAMETER["Standard_Parallel_1",44.0],PARAMETER["Standard_Parallel_2",49.0],'
    'PARAMETER["Latitude_Of_Origin",46.5],UNIT["Meter",1.0]]'
)


@pytest.fixture
def name(tmp_path):
    """Of a collection that does not exist."""
    return tmp_path.name


def make_file(path, fields=(), shapes=("POINT (10 60)",), crs="EPSG:4326", options=()):
    """Each field is a name, a type, a subtype and the value that every feature has."""
    drivers = {".gpkg": "GPKG", ".shp": "ESRI Shapefile", ".gdb": "OpenFileGDB", ".fgb": "FlatGeobuf"}
    system = osr.SpatialReference()
    system.SetFromUserInput(crs)
    dataset = ogr.GetDriverByName(drivers[path.suffix]).CreateDataSource(str(path))
    kind = ogr.wkbUnknown if path.suffix == ".gpkg" else ogr.wkbPoint
    layer = dataset.CreateLayer(path.stem, system, kind, list(options))
    for key, kind, subtype, _ in fields:
        field = ogr.FieldDefn(key, kind)
        field.SetSubType(subtype)
        layer.CreateField(field)
    for shape in shapes:
        feature = ogr.Feature(layer.GetLayerDefn())
        for key, *_, value in fields:
            feature[key] = value
        parse = ogr.CreateGeometryFromWkt if isinstance(shape, str) else ogr.CreateGeometryFromWkb
        feature.SetGeometry(parse(shape))
        layer.CreateFeature(feature)
    return path


def export(cluster, name, path, *options, **more):
    return varde("export", "--url", cluster.url, "--collection", name, path, *options, **more)


def refusal(done):
    assert done.returncode == 1 and "Traceback" not in done.stderr, done.stderr
    return done.stderr


def there_and_back(cluster, name, path, features, *options):
    load(cluster, name, write_lines(path.with_name("in.ndjson"), features), *options)
    said = export(cluster, name, path).stderr
    load(cluster, f"{name}_again", path)
    again = exported(cluster, f"{name}_again")
    for feature in again:
        feature["properties"] = {k: v for k, v in feature["properties"].items() if v is not None}
    return again, said


def storage_crs(cluster, name):
    return requests.get(f"{cluster.url}/collections/{name}").json()["storageCrs"].rsplit("/", 1)[1]


def same(left, right):
    """Python's == takes 1, 1.0 and True for one value."""
    return json.dumps(left, sort_keys=True, indent=0) == json.dumps(right, sort_keys=True, indent=0)


SCALARS = {
    "text": ["[12] and [13]", "[007]", '{"a": 1}', "0301", "null", 'Tromsø, "北"', "a\r\nb"],
    "int": [0, -(2**31), 2**31 - 1],
    "long": [2**63 - 1, -(2**63) + 1, 7],
    "real": [0.1 + 0.2, 2.0, 1e-30, -1.5e22],
    "day": ["2024-02-29", "1900-01-01"],
    "not_day": ["2023-02-29", "2024-01-01"],
    "moment": ["2024-02-29T23:59:59Z", "2024-01-01T00:00:00.125+05:30", "2024-01-01T12:00:00"],
    "fine_time": ["2024-01-01T00:00:00.123456Z", "2024-01-01T00:00:00.000Z"],
    "FID": [41, 41],
    "geom": ["x"],
}
FLAGS = {"flag": [True, False]}
NESTED = {
    "list": [["shop, small", "flat"], [], [1, 2.5, None]],
    "object": [{"a": {"b": [1]}}, {}],
    "mixed": [1, "1", True, 1.5, "a\0b"],
    "huge": [2**64 - 1, 0.5],
}
NAMES = {"Name": ["a"], "name": ["b"], "varde_id": ["c"], "": ["d"], 'it\'s "long", and odd': ["e"]}


@pytest.mark.parametrize(
    ("ending", "columns"),
    [
        ("gpkg", SCALARS | FLAGS | NESTED | NAMES),
        ("csv", SCALARS | FLAGS | NESTED),
        ("tsv", SCALARS | FLAGS | NESTED),
        ("fgb", SCALARS | FLAGS),
        ("shp", SCALARS),
        ("shp.zip", SCALARS),
    ],
)
def test_values_make_the_round_trip(cluster, tmp_path, name, ending, columns):
    features = [
        point(
            n / 7,
            1.5,
            id=n,
            properties={key: values[n] for key, values in columns.items() if n < len(values)},
        )
        for n in range(9)
    ]
    again, said = there_and_back(cluster, name, tmp_path / f"out.{ending}", features)
    assert again == features
    assert same([f["properties"] for f in again], [f["properties"] for f in features])
    assert "GDAL" not in said


@pytest.mark.parametrize("ending", ["gpkg", "csv", "fgb", "shp", "xlsx", "ods"])
def test_text_that_looks_like_a_date_keeps_its_value(cluster, tmp_path, name, ending):
    days = ["1000-01-01", "1582-10-10", "1899-12-30", "1900-02-28", "1900-03-01", "2020-02-30", "9999-12-31"]
    times = ["00:00:00", "12:00:59.999Z", "12:00:00-00:30", "12:00:00+00:00", "24:00:00Z"]
    texts = days + [f"2020-01-31T{time}" for time in times]
    features = [point(1, 2, id="2020-01-31", properties={f"p{n}": text for n, text in enumerate(texts)})]
    assert there_and_back(cluster, name, tmp_path / f"out.{ending}", features)[0] == features


def random_geometry(chance, kind):
    def position():
        return [chance.uniform(-9, 9), chance.random() ** 9, *[chance.random()] * (chance.random() < heights)]

    def path():
        return [position() for _ in range(3)]

    def polygon():
        return [[*ring, ring[0]] for ring in (path(), path())]

    heights = chance.choice([0, 0.5, 1])
    if kind == "GeometryCollection":
        return {
            "type": kind,
            "geometries": [random_geometry(chance, one) for one in ("Point", "MultiPolygon")],
        }
    one = {"Point": position, "LineString": path, "Polygon": polygon}[kind.removeprefix("Multi")]
    return {"type": kind, "coordinates": [one(), one()] if kind.startswith("Multi") else one()}


ALL_KINDS = [multi + kind for multi in ("", "Multi") for kind in ("Point", "LineString", "Polygon")]
ALL_KINDS.append("GeometryCollection")


@pytest.mark.parametrize(
    ("ending", "kinds"),
    [
        *((ending, ALL_KINDS) for ending in ("gpkg", "fgb", "csv", "xlsx", "ods")),
        ("shp", ["Point"]),
        ("shp", ["LineString", "MultiLineString"]),
    ],
)
def test_geometry_makes_the_round_trip(cluster, tmp_path, name, ending, kinds):
    chance = random.Random(1)
    shapes = [random_geometry(chance, kind) for kind in kinds * 10]
    if ending != "fgb":
        shapes.append(None)
    if ending in ("gpkg", "csv"):
        shapes += [{"type": kind, "coordinates": []} for kind in kinds[:-1]]
    features = [point(0, 0, id=f"f{n:03}", geometry=shape) for n, shape in enumerate(shapes)]
    assert there_and_back(cluster, name, tmp_path / f"out.{ending}", features)[0] == features


@pytest.mark.parametrize(
    ("ending", "code"), [*product(["gpkg", "fgb", "shp", "csv"], [3006, 25833, 4258, 2263]), ("csv", 22289)]
)
def test_the_crs_makes_the_round_trip(cluster, tmp_path, name, ending, code):
    features = [point(10.5, 60.5, id=1) if code == 4258 else point(500000.5, 3000000.5, id=1)]
    again, _ = there_and_back(cluster, name, tmp_path / f"out.{ending}", features, f"--crs=EPSG:{code}")
    assert again == features
    assert storage_crs(cluster, f"{name}_again") == str(code)


def test_the_fields_of_a_geopackage_keep_their_types(cluster, tmp_path, name):
    fields = [
        ("ref", ogr.OFTString, ogr.OFSTNone, "[12] and [13]"),
        ("built", ogr.OFTDate, ogr.OFSTNone, "1987-06-05"),
        ("seen", ogr.OFTDateTime, ogr.OFSTNone, "2024-01-02T03:04:05.678Z"),
        ("lit", ogr.OFTInteger, ogr.OFSTBoolean, True),
        ("lanes", ogr.OFTInteger, ogr.OFSTNone, 2),
        ("osm", ogr.OFTInteger64, ogr.OFSTNone, 2**60 + 1),
        ("width", ogr.OFTReal, ogr.OFSTNone, 3.0),
        ("uses", ogr.OFTString, ogr.OFSTJSON, '["a, b"]'),
    ]
    single = ("single", ogr.OFTReal, ogr.OFSTFloat32, 0.1)
    load(cluster, name, make_file(tmp_path / "in.gpkg", [*fields, single]))
    wanted = {key: value for key, *_, value in fields} | {"uses": ["a, b"], "single": 0.1}
    assert same(exported(cluster, name)[0]["properties"], wanted)
    export(cluster, name, tmp_path / "out.gpkg")
    dataset = ogr.Open(str(tmp_path / "out.gpkg"))
    types = [(field.GetName(), field.GetType(), field.GetSubType()) for field in dataset.GetLayer(0).schema]
    assert types[1:-2] == [field[:3] for field in fields]
    assert types[-1] == ("varde_etag", ogr.OFTString, ogr.OFSTNone)


def test_a_height_that_is_not_a_number_is_left_out(cluster, tmp_path, name):
    shapes = [
        struct.pack("<BII6d", 1, 1002, 2, 1, 2, math.nan, 3, 4, 5),
        "POINT ZM (1 2 3 4)",
        struct.pack("<BI3d", 1, 1001, 1, 2, math.inf),
    ]
    said = refusal(load(cluster, name, make_file(tmp_path / "in.gpkg", shapes=shapes), check=False))
    assert "feature 3: it has a coordinate" in said and "M values" in said
    assert [f["geometry"]["coordinates"] for f in exported(cluster, name)] == [[[1, 2], [3, 4, 5]], [1, 2, 3]]


@pytest.mark.parametrize(
    "crs", [SITE_GRID, 'LOCAL_CS["Site",UNIT["metre",1]]', "ESRI:54009", "+proj=longlat +a=6377000 +rf=299"]
)
@pytest.mark.parametrize("options", [[], ["--crs=EPSG:4326"], ["--crs=EPSG:25832"]])
def test_a_crs_without_a_code_is_not_taken_for_another(cluster, tmp_path, name, crs, options):
    path = make_file(tmp_path / "in.gpkg", crs=crs)
    assert "no EPSG code" in refusal(load(cluster, name, path, *options, check=False))
    assert requests.get(f"{cluster.url}/collections/{name}").status_code == 404


def test_a_crs_under_another_name_can_be_imported(cluster, tmp_path, name):
    path = make_file(tmp_path / "in.shp", shapes=["POINT (700000 6600000)"])
    path.with_suffix(".prj").write_text(LAMBERT_93)
    refusal(load(cluster, name, path, "--crs=EPSG:27572", check=False))
    load(cluster, name, path, "--crs=EPSG:2154")
    assert storage_crs(cluster, name) == "2154"


@pytest.mark.parametrize("ending", ["gpkg", "shp", "fgb", "geojson"])
@pytest.mark.parametrize(("declared", "given"), [(25832, 25833), (4326, 25833), (25832, 4326)])
def test_the_crs_option_relabels_no_file(cluster, tmp_path, name, ending, declared, given):
    path = tmp_path / f"in.{ending}"
    if ending == "geojson":
        path.write_text(document(named(f"EPSG:{declared}"), point(10, 60)))
    else:
        make_file(path, crs=f"EPSG:{declared}")
    assert "but --crs says" in refusal(load(cluster, name, path, f"--crs=EPSG:{given}", check=False))
    load(cluster, name, path, f"--crs=EPSG:{declared}")
    assert len(exported(cluster, name)) == 1


def test_ids_come_only_from_the_property_that_is_named(cluster, tmp_path, name):
    path = make_file(tmp_path / "in.gpkg", [("ref", ogr.OFTString, ogr.OFSTNone, "w1")])
    assert 'has: "ref"' in refusal(load(cluster, name, path, "--id-property=REF", check=False))
    assert "only one" in refusal(load(cluster, name, path, "--id-property=ref", "--ids=server", check=False))
    load(cluster, name, path, "--id-property=fid")
    lines = write_lines(tmp_path / "in.ndjson", [point(1, 1, properties={"ref": "a"}), point(2, 2, id="b")])
    assert "line 2: it has no value" in refusal(load(cluster, name, lines, "--id-property=ref", check=False))
    assert [feature["id"] for feature in exported(cluster, name)] == [1, "a"]


def test_a_stopped_import_counts_what_it_stored(cluster, tmp_path, name):
    features = [point(n / 100, 1, id=n) for n in range(3000)]
    load(cluster, name, write_lines(tmp_path / "some.ndjson", features[2000:2010]))
    path = write_lines(tmp_path / "all.ndjson", features)
    said = refusal(load(cluster, name, path, "--max-refused=3", check=False))
    count = int(re.findall(r"imported (\d+)", said)[-1])
    assert 0 < count == len(exported(cluster, name)) - 10


def test_a_shapefile_from_windows_keeps_its_letters(cluster, tmp_path, name):
    path = make_file(tmp_path / "in.shp", [("name", ogr.OFTString, ogr.OFSTNone, "?" * 12)])
    table = path.with_suffix(".dbf")
    table.write_bytes(table.read_bytes().replace(b"?" * 12, "Šmarje – 5 €".encode("cp1252")))
    load(cluster, name, path)
    assert exported(cluster, name)[0]["properties"] == {"name": "Šmarje – 5 €"}
    path.with_suffix(".cpg").write_text("UTF-8")
    assert "not UTF-8" in refusal(load(cluster, name, path, check=False))
    table.unlink()
    assert ".dbf" in refusal(load(cluster, name, path, check=False))


@pytest.mark.parametrize("inner", ["wells.shp", "wells.gdb", "wells.gpkg", "wells.csv", "wells.geojson"])
def test_a_dataset_is_found_in_a_folder_or_an_archive(cluster, tmp_path, name, inner):
    path = tmp_path / "folder/data" / inner
    path.parent.mkdir(parents=True)
    path.with_name("README.txt").write_text("Wells")
    texts = {".csv": "x,y,ref\n10,60,[1]\n", ".geojson": json.dumps(point(10, 60, properties={"ref": "[1]"}))}
    if path.suffix in texts:
        path.write_text(texts[path.suffix])
    else:
        make_file(path, [("ref", ogr.OFTString, ogr.OFSTNone, "[1]")])
    with zipfile.ZipFile(tmp_path / "in.zip", "w") as archive:
        for file in (tmp_path / "folder").rglob("*"):
            archive.write(file, file.relative_to(tmp_path))
        archive.writestr(f"__MACOSX/._{inner}", "")
    for source in (path, tmp_path / "folder", tmp_path / "in.zip"):
        load(cluster, name, source, "--ids=server", "--allow-duplicates")
    found = [(f["geometry"]["coordinates"], f["properties"]) for f in exported(cluster, name)]
    assert found == [([pytest.approx(10), pytest.approx(60)], {"ref": "[1]"})] * 3


def test_a_shapefile_whose_parts_disagree_is_refused(cluster, tmp_path, name):
    path = make_file(tmp_path / "in.shp", shapes=["POINT (1 1)"] * 2)
    path.with_suffix(".prj").write_text("unknown")
    assert ".prj" in refusal(load(cluster, name, path, check=False))
    make_file(tmp_path / "short.shp").with_suffix(".dbf").replace(path.with_suffix(".dbf"))
    assert "2 shapes but 1 rows" in refusal(load(cluster, name, path, check=False))


@pytest.mark.parametrize(
    ("kind", "value"), [(ogr.OFTInteger, "'12b'"), (ogr.OFTInteger, "2.6"), (ogr.OFTDate, "'spring'")]
)
def test_a_value_that_does_not_fit_its_column_is_not_cut(cluster, tmp_path, name, kind, value):
    path = make_file(tmp_path / "in.gpkg", [("odd", kind, ogr.OFSTNone, None)])
    ogr.Open(str(path), update=True).ExecuteSQL(f'UPDATE "in" SET odd = {value}')
    assert "odd" in refusal(load(cluster, name, path, check=False))


def test_an_export_follows_a_link(cluster, tmp_path, name):
    load(cluster, name, "-", input=json.dumps(point(1, 1)))
    (tmp_path / "link.geojson").symlink_to("file.geojson")
    export(cluster, name, tmp_path / "link.geojson")
    assert len(json.loads((tmp_path / "file.geojson").read_text())["features"]) == 1


def test_an_empty_file_is_no_document(cluster, tmp_path, name):
    (tmp_path / "in.geojson").touch()
    assert "empty" in refusal(load(cluster, name, tmp_path / "in.geojson", check=False))


def test_a_lone_geometry_is_a_feature(cluster, name):
    shape = point(10, 60)["geometry"]
    load(cluster, name, "-", input=json.dumps(shape))
    assert [feature["geometry"] for feature in exported(cluster, name)] == [shape]


@pytest.mark.parametrize(
    ("file", "other", "cause"),
    [
        ("out.shp", point(0, 0, geometry={"type": "LineString", "coordinates": [[0, 0], [1, 1]]}), "Point"),
        ("out.shp", point(0, 0, properties={"note": "ø" * 128}), "254 bytes"),
        ("out.fgb", point(0, 0, geometry=None), "1 of the 2"),
        ("out.unheard", point(0, 0), "no format"),
    ],
)
def test_a_failed_export_leaves_no_file(cluster, tmp_path, name, file, other, cause):
    load(cluster, name, "-", input=document(None, point(1, 1), other))
    assert cause in refusal(export(cluster, name, tmp_path / file, check=False))
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("ending", ["geojson", "gpkg"])
def test_an_export_that_runs_out_of_room_leaves_no_file(cluster, tmp_path, name, ending):
    def limit():
        size = 500 if ending == "geojson" else 60_000  # Enough for all but the GeoPackage itself.
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))

    load(cluster, name, "-", input=document(None, *[point(1, 1)] * 20))
    assert "write" in refusal(
        export(cluster, name, tmp_path / f"out.{ending}", check=False, preexec_fn=limit)
    )
    assert not list(tmp_path.iterdir())


def test_an_interrupted_export_leaves_no_file(cluster, tmp_path, name):
    load(cluster, name, "-", input=json.dumps(point(1, 1)))
    stuck, folder = tmp_path / "python", tmp_path / "out"
    stuck.write_text('#!/bin/sh\ntouch "$5"\nexec sleep 600\n')
    stuck.chmod(0o755)
    folder.mkdir()
    command = [VARDE, "export", "--url", cluster.url, "--collection", name, folder / "out.gpkg"]
    with subprocess.Popen(command, env=os.environ | {"VARDE_PYTHON": str(stuck)}) as process:
        wait_until(lambda: list(folder.rglob("out.gpkg")))
        process.terminate()
    assert process.returncode == -signal.SIGTERM
    assert not list(folder.iterdir())


def test_what_another_format_loses_is_named(cluster, tmp_path, name):
    load(cluster, name, "-", input=json.dumps(point(math.pi, 1, properties={"kind": "well"})))
    assert "does not keep the geometry" in export(cluster, name, tmp_path / "out.tab").stderr


@pytest.mark.parametrize(
    ("crs", "place", "empty", "wrong"),
    [
        ("EPSG:25833", (2.6e5, 6.6e6), "4e5,7e6,5e5,7.1e6", ["10,59,11,60", "6.5e6,2e5,6.7e6,3e5"]),
        ("EPSG:4326", (10, 60), "0,0,1,1", ["2e5,6.5e6,3e5,6.7e6"]),
    ],
)
def test_a_box_in_the_wrong_units_fails_the_export(cluster, tmp_path, name, crs, place, empty, wrong):
    load(cluster, name, "-", input=document(named(crs), point(*place)))
    for box in wrong:
        assert "bbox" in refusal(export(cluster, name, tmp_path / "out.geojson", "--bbox", box, check=False))
    assert not list(tmp_path.iterdir())
    assert exported(cluster, name, "--bbox", empty) == []
    for ending in ("gpkg", "shp", "fgb", "csv"):
        export(cluster, name, tmp_path / f"out.{ending}", "--bbox", empty)


def test_a_missing_gdal_is_named(cluster, tmp_path, name):
    bare = tmp_path / "python"
    bare.write_text('#!/bin/sh\nexec /usr/bin/python3 -S "$@"\n')
    bare.chmod(0o755)
    path = make_file(tmp_path / "in.gpkg")
    for python in (bare, tmp_path / "absent"):
        done = load(cluster, name, path, check=False, env=os.environ | {"VARDE_PYTHON": str(python)})
        assert "python3-gdal" in refusal(done)
