"""varde import and varde export."""

import gzip
import json
import re
import signal
import subprocess
from pathlib import Path

import pytest
import requests
from cluster import DATA, VARDE, varde
from osgeo import gdal


def point(x, y, **members):
    return {
        "type": "Feature",
        "geometry": {"type": "Point", "coordinates": [x, y]},
        "properties": {},
        **members,
    }


def write_lines(path, features):
    path.write_text("".join((f if isinstance(f, str) else json.dumps(f)) + "\n" for f in features))
    return path


def load(cluster, collection, path, *options, **more):
    return varde("import", "--url", cluster.url, "--collection", collection, path, *options, **more)


def exported(cluster, collection, *options):
    features = json.loads(varde("export", "--url", cluster.url, "--collection", collection, *options).stdout)[
        "features"
    ]
    for feature in features:
        del feature["etag"]
        feature.pop("etagOf", None)
    return sorted(features, key=lambda feature: str(feature["id"]))


def real_data(name):
    if not (DATA / name).exists():
        pytest.skip(f"{DATA / name} is missing")
    return DATA / name


def test_a_file_with_ids_comes_back_unchanged(cluster, tmp_path):
    features = [
        point(0.1 + 0.2, n / 3e3, id=f"p{n:05}", properties={"big": 2**63 - 1 - n}) for n in range(12_000)
    ]
    features[0]["geometry"] = None
    features[1]["geometry"]["coordinates"].append(12.5)
    text = json.dumps({"type": "FeatureCollection", "features": features}, indent=1).replace("\n", "\r\n")
    (tmp_path / "in.geojson").write_bytes(b"\xef\xbb\xbf" + text.encode())
    load(cluster, "exact", tmp_path / "in.geojson")
    assert exported(cluster, "exact") == features


def test_each_bad_record_is_named_and_the_rest_are_stored(cluster, tmp_path):
    lines = [
        point(1, 1, id=1),
        '{"type": "Feat',
        point(500, 1, id=3),
        point(4, 4),
        point(5, 5, id=5),
        point(6, 6, id=5),
    ]
    done = load(cluster, "mixed", write_lines(tmp_path / "in.ndjson", lines), check=False)
    assert done.returncode == 1
    reasons = dict(re.findall(r"^line (\d+): (.*)$", done.stderr, re.MULTILINE))
    assert sorted(reasons) == ["2", "3", "4", "6"]
    assert "longitude" in reasons["3"]
    assert "no id" in reasons["4"]
    assert [feature["id"] for feature in exported(cluster, "mixed")] == [1, 5]


def test_a_resumed_import_stores_nothing_twice(cluster, tmp_path):
    padding = {"text": "x" * 4000}
    lines = [point(n / 1e3, 2, properties={"n": n, **padding}) for n in range(10_000)]
    path = write_lines(tmp_path / "in.ndjson", [*lines, "broken"])
    stopped = load(cluster, "resumed", path, "--max-refused", 0, "--threads", 1, check=False)
    [value] = set(re.findall(r"--resume (\S+)", stopped.stderr))
    assert 0 < len(exported(cluster, "resumed")) < len(lines)
    write_lines(path, lines)
    load(cluster, "resumed", path, "--resume", value)
    load(cluster, "resumed", path, "--resume", value)
    assert sorted(feature["properties"]["n"] for feature in exported(cluster, "resumed")) == list(
        range(10_000)
    )


def test_an_interrupted_import_says_how_to_resume(cluster, tmp_path):
    path = write_lines(tmp_path / "in.ndjson", [point(1, 1), *["broken"] * 20_000])
    options = ["--url", cluster.url, "--collection=interrupted", "--max-refused=20000", path]
    with subprocess.Popen([VARDE, "import", *options], stderr=subprocess.PIPE, text=True) as process:
        process.stderr.readline()  # It cannot finish while its complaints go unread.
        process.terminate()
        [value] = re.findall(r"--resume (\S+)", process.stderr.read())
    assert process.returncode == -signal.SIGTERM
    varde("import", *options, "--resume", value, check=False)
    assert len(exported(cluster, "interrupted")) == 1


def test_a_resume_point_that_no_import_printed_is_refused(cluster):
    done = load(cluster, "skipped", "-", "--resume=abc-5", input=json.dumps(point(1, 1)), check=False)
    assert done.returncode == 1 and "not a value that an import printed" in done.stderr


def test_ids_are_not_dropped_unasked(cluster, tmp_path):
    load(cluster, "plain", "-", input=json.dumps(point(1, 1)))
    path = write_lines(tmp_path / "in.ndjson", [point(2, 2, id=7)])
    assert "--ids server" in load(cluster, "plain", path, check=False).stderr
    load(cluster, "plain", path, "--ids", "server")
    assert len(exported(cluster, "plain")) == 2


def test_metres_without_a_crs_create_nothing(cluster, tmp_path):
    path = write_lines(tmp_path / "in.ndjson", [point(377333.224, 6688995.739)])
    assert "--crs" in load(cluster, "metres", path, check=False).stderr
    assert requests.get(f"{cluster.url}/collections/metres").status_code == 404


def test_export_reads_the_snapshot_that_it_is_given(cluster):
    load(cluster, "past", "-", input=json.dumps(point(1, 1, id="old")))
    snapshot = requests.post(f"{cluster.url}/snapshots", json={}).json()["snapshot"]
    load(cluster, "past", "-", input=json.dumps(point(2, 2, id="new")))
    assert [feature["id"] for feature in exported(cluster, "past", "--snapshot", snapshot)] == ["old"]


def test_csv_with_coordinate_columns(cluster, tmp_path):
    (tmp_path / "it's.csv").write_bytes("\ufeffcode,name,lon,lat\r\n0301,Bjørvika,10.75,59.9\r\n".encode())
    load(cluster, "places", tmp_path / "it's.csv", "--id-property", "code")
    assert exported(cluster, "places") == [point(10.75, 59.9, id="0301", properties={"name": "Bjørvika"})]


@pytest.mark.parametrize(
    ("text", "others"),
    [
        ("Name;Long;Lat\r\nA;10,75;59,9\r\nB;;\r\nC;ten;sixty\r\n", {}),
        ('Name,geometry\nA,"POINT (10.75 59.9)"\nB,\nC,"POINT (10 60"\n', {}),
        ('Name,x,y,WKT\nA,1,2,"POINT (10.75 59.9)"\nB,1,2,\nC,1,2,nonsense\n', {"x": "1", "y": "2"}),
    ],
)
def test_a_csv_row_loses_nothing_in_silence(cluster, tmp_path, text, others):
    (tmp_path / "in.csv").write_bytes(text.encode())
    done = load(cluster, tmp_path.name, tmp_path / "in.csv", "--id-property", "Name", check=False)
    assert done.returncode == 1
    assert "feature 3: the column" in done.stderr
    assert exported(cluster, tmp_path.name) == [
        point(10.75, 59.9, id="A", properties=others),
        point(0, 0, id="B", properties=others, geometry=None),
    ]


@pytest.mark.parametrize("rows", ['1,1,5" pipe\n2,2,b\n3,3,6" pipe\n', '1,1,"open\n2,2,b\n'])
def test_a_stray_quote_swallows_no_csv_rows(cluster, tmp_path, rows):
    sound = '\ufeff"x",y,name\n0,0,"5"" pipe,\r\n""bent"""\n'
    path = tmp_path / "in.csv"
    path.write_text(sound + rows)
    assert "line 4 has a quote" in load(cluster, tmp_path.name, path, check=False).stderr
    path.write_text(sound)
    load(cluster, tmp_path.name, path)
    assert [one["properties"] for one in exported(cluster, tmp_path.name)] == [{"name": '5" pipe,\n"bent"'}]


@pytest.mark.parametrize("separator", ",;\t")
def test_no_csv_value_is_dropped_for_lack_of_a_column(cluster, tmp_path, separator):
    sound = 'x|y|name\r\n0|0|"Oslo| Norway"||""\r\n'
    path = tmp_path / "in.csv"
    path.write_text((sound + "1|1|Bergen| Norway\r\n").replace("|", separator))
    assert "line 3 has more values" in load(cluster, tmp_path.name, path, check=False).stderr
    path.write_text(sound.replace("|", separator))
    load(cluster, tmp_path.name, path)
    assert exported(cluster, tmp_path.name)[0]["properties"] == {"name": f"Oslo{separator} Norway"}


@pytest.mark.parametrize("ending", ["shp", "dbf"])
def test_a_shapefile_that_was_cut_short_fails_the_import(cluster, tmp_path, ending):
    points = write_lines(tmp_path / "in.geojsonl", [point(n, n, properties={"n": n}) for n in range(50)])
    subprocess.run(["ogr2ogr", tmp_path / "in.shp", points], check=True)
    part = tmp_path / f"in.{ending}"
    part.write_bytes(part.read_bytes()[:-100])
    done = load(cluster, tmp_path.name, tmp_path / "in.shp", check=False)
    assert done.returncode == 1 and "it is damaged" in done.stderr


def document(crs, *features):
    return json.dumps({"type": "FeatureCollection", "crs": crs, "features": features})


def named(name):
    return {"type": "name", "properties": {"name": name}}


@pytest.mark.parametrize(
    ("crs", "code"),
    [
        ({"type": "EPSG", "properties": {"code": 4230}}, "4230"),
        (named("urn:ogc:def:crs:EPSG::5973"), "25833"),
        (named("urn:ogc:def:crs,crs:EPSG::25833,crs:EPSG::5941"), "25833"),
        (named("EPSG:4979"), "CRS84"),
        (None, "CRS84"),
    ],
)
def test_the_crs_of_a_file_is_understood(cluster, tmp_path, crs, code):
    load(cluster, tmp_path.name, "-", input=document(crs, point(10, 60)))
    assert requests.get(f"{cluster.url}/collections/{tmp_path.name}").json()["storageCrs"].endswith(code)


def test_features_are_never_taken_for_another_crs_in_silence(cluster):
    def complaint(text):
        done = load(cluster, "misread", "-", input=text, check=False)
        assert done.returncode == 1
        return done.stderr

    assert "does not name a CRS" in complaint(document({"type": "link", "properties": {"href": "a.prj"}}))
    assert "differ in their CRS" in complaint(document(named("EPSG:25833")) + document(named("EPSG:25832")))
    for in_degrees in (document(None, point(10, 60)), json.dumps([point(10, 60)]), json.dumps(point(10, 60))):
        assert "differ in their CRS" in complaint(document(named("EPSG:25833")) + in_degrees)
    features = [point(10, 60, properties={"text": "x" * 4000})] * 5000
    assert "--crs EPSG:4230" in complaint(json.dumps({"features": features, "crs": named("EPSG:4230")}))


def test_a_feature_that_names_its_own_crs_is_not_relabelled(cluster, tmp_path):
    features = [point(10, 60, id=n) for n in range(2)]
    features[0]["crs"] = features[1]["geometry"]["crs"] = named("EPSG:4230")
    path = write_lines(tmp_path / "own.ndjson", features)
    for collection, options in (("own_plain", []), ("own_other", ["--crs", "EPSG:4258"])):
        done = load(cluster, collection, path, *options, check=False)
        assert done.returncode == 1 and done.stderr.count("it is in EPSG:4230") == 2
        assert exported(cluster, collection) == []
    load(cluster, "own_same", path, "--crs", "EPSG:4230")
    assert exported(cluster, "own_same") == [point(10, 60, id=n) for n in range(2)]


def test_geojson_in_a_table_keeps_its_crs(cluster, tmp_path):
    cell = json.dumps(point(10, 60)["geometry"] | {"crs": named("EPSG:4230")}).replace('"', '""')
    path = tmp_path / "cells.csv"
    path.write_text(f'geometry,name\n"{cell}",Mill\n')
    assert load(cluster, "cells", path, "--crs", "EPSG:4258", check=False).returncode == 1
    load(cluster, "cells", path)
    assert requests.get(f"{cluster.url}/collections/cells").json()["storageCrs"].endswith("4230")
    assert exported(cluster, "cells")[0]["geometry"] == point(10, 60)["geometry"]


def test_a_crs_after_many_features_is_known_before_any_is_stored(cluster, tmp_path):
    features = [point(10, 60, id=n, properties={"text": "x" * 100_000}) for n in range(400)]
    path = tmp_path / "late.geojson"
    path.write_text(json.dumps({"features": features, "crs": named("EPSG:4230")}))
    assert "--crs says" in load(cluster, "late", path, "--crs", "EPSG:4258", check=False).stderr
    assert requests.get(f"{cluster.url}/collections/late").status_code == 404
    load(cluster, "late", path)
    assert requests.get(f"{cluster.url}/collections/late").json()["storageCrs"].endswith("4230")
    assert exported(cluster, "late") == sorted(features, key=lambda feature: str(feature["id"]))

    piped = load(cluster, "late_piped", "-", input=path.read_text(), check=False)
    assert piped.returncode != 0
    assert f"imported {len(exported(cluster, 'late_piped'))} features" in piped.stderr
    assert "--resume" not in piped.stderr.partition("imported")[2]


def test_a_point_off_the_earth_cannot_spoil_a_projected_collection(cluster):
    text = document(named("EPSG:25833"), point(5e5, 7e6), point(5e9, 7e9))
    assert "feature 2: the point at east" in load(cluster, "far", "-", input=text, check=False).stderr
    assert requests.get(f"{cluster.url}/collections/far/items").json()["numberReturned"] == 1


@pytest.mark.parametrize("name", ["in.geojson", "in.csv"])
@pytest.mark.parametrize(
    ("encode", "advice"),
    [
        (lambda text: text.encode("utf-16"), "UTF-16: save it as UTF-8"),
        (lambda text: text.encode("cp1252"), "not UTF-8: save the file"),
        (lambda text: gzip.compress(text.encode()), "gunzip"),
    ],
)
def test_a_file_in_another_encoding_says_what_to_do(cluster, tmp_path, name, encode, advice):
    feature = json.dumps(point(1, 1, properties={"name": "Tromsø"}), ensure_ascii=False)
    (tmp_path / name).write_bytes(encode("name,x,y\nTromsø,1,1\n" if name == "in.csv" else feature))
    assert advice in load(cluster, "encoded", tmp_path / name, check=False).stderr


def test_a_file_of_several_layers_lists_them(cluster):
    done = load(cluster, "osm", real_data("liechtenstein-2013.osm.pbf"), check=False)
    assert "--layer: points, lines" in done.stderr


def test_a_format_that_drops_features_fails_the_export(cluster, tmp_path):
    load(cluster, "holes", write_lines(tmp_path / "in.ndjson", [point(1, 1), point(1, 1, geometry=None)]))
    done = varde("export", "--url", cluster.url, "--collection", "holes", tmp_path / "out.fgb", check=False)
    assert "1 of the 2 features" in done.stderr


def contents(features):
    """Without ids, and without null properties, which tables cannot tell from absent ones."""
    return sorted(
        json.dumps(
            [f["geometry"], {k: v for k, v in f["properties"].items() if v is not None}], sort_keys=True
        )
        for f in json.loads(json.dumps(features), parse_int=float)
    )


def check_against_gdal(stored, converted, layer):
    """GDAL drops the relations without a shape, some outlines of areas, and some tags of areas."""
    dropped = re.compile(r'"(area|created_by|note)"=>"[^"]*",?')

    def plain(feature):
        tags = feature["properties"]
        if "osm_way_id" in tags:
            tags = tags | {"other_tags": dropped.sub("", tags.get("other_tags", "")).rstrip(",") or None}
        return feature | {"properties": tags}

    outlines = ("246", "2619") if layer == "multipolygons" else ()
    more = [one for one in stored if not one["geometry"] or one["properties"].get("osm_way_id") in outlines]
    assert len(more) == {"multilinestrings": 3, "multipolygons": 30, "other_relations": 8}.get(layer, 0)
    assert contents([plain(one) for one in stored if one not in more]) == contents(converted)


OSM, FINLAND, RIVERS = "liechtenstein-2013.osm.pbf", "nls-finland-L4132R.shp.zip", "ne_50m_rivers.geojson"


@pytest.mark.parametrize(
    ("name", "layer", "ending"),
    [
        (OSM, "points", "csv"),
        (OSM, "lines", "fgb"),
        (OSM, "multilinestrings", "geojson"),
        (OSM, "multipolygons", "gpkg"),
        (OSM, "other_relations", "gpkg"),
        (FINLAND, "l_L4132R_v", "shp"),
        (FINLAND, "m_L4132R_p", "gpkg"),
        (RIVERS, "ne_50m_rivers", "gpkg"),
    ],
)
def test_real_data_makes_the_round_trip(cluster, tmp_path, name, layer, ending):
    source = real_data(name)
    load(cluster, layer, source, "--layer", layer, *(["--crs", "EPSG:3067"] if name == FINLAND else []))
    stored = exported(cluster, layer)
    convert = ["ogr2ogr", "-f", "GeoJSON", "-lco", "SIGNIFICANT_FIGURES=21", "/vsistdout/", source, layer]
    if name == OSM:  # By default GDAL leaves some tags out.
        settings = Path(gdal.FindFile("gdal", "osmconf.ini")).read_text()
        (tmp_path / "osm.ini").write_text(re.sub(r"(?m)^(ignore|unsignificant)=", "#", settings))
        convert += ["-oo", f"CONFIG_FILE={tmp_path / 'osm.ini'}"]
    original = source.read_bytes() if name == RIVERS else subprocess.check_output(convert)
    if name == OSM:
        check_against_gdal(stored, json.loads(original)["features"], layer)
    else:
        assert contents(stored) == contents(json.loads(original)["features"])

    varde("export", "--url", cluster.url, "--collection", layer, tmp_path / f"out.{ending}")
    load(cluster, f"{layer}_again", tmp_path / f"out.{ending}")
    again = exported(cluster, f"{layer}_again")
    assert [feature["id"] for feature in again] == [feature["id"] for feature in stored]
    assert contents(again) == contents(stored)
