"""Import reads the less usual ways in which sound files are written."""

import sqlite3
import subprocess
import zipfile
from contextlib import closing

import openpyxl
import pytest
from cluster import varde

from bulk import test_bulk_values
from bulk.test_bulk import exported, load, point, write_lines
from bulk.test_bulk_formats import same
from bulk.test_bulk_values import converted, packed, with_dbf

read, refused = test_bulk_values.read, test_bulk_values.refused


def run_sql(path, script):
    with closing(sqlite3.connect(path)) as database:
        database.executescript(script)
    return path


def values(features):
    return [one["properties"]["v"] for one in features]


@pytest.mark.parametrize("zipped", [False, True])
@pytest.mark.parametrize("columns", ["geom, k, v", "fid, geom, k, v"])
def test_the_dates_of_a_view_stay_with_their_features(read, tmp_path, columns, zipped):
    path = run_sql(
        converted(tmp_path / "t.gpkg", "-lco", "SPATIAL_INDEX=NO", count=3),
        f"""ALTER TABLE t ADD v DATE; UPDATE t SET v = '2020-01-0' || (5 - k); CREATE INDEX i ON t(v);
        CREATE VIEW w AS SELECT {columns} FROM t;
        INSERT INTO gpkg_contents(table_name, data_type, srs_id) VALUES('w', 'features', 4326);
        INSERT INTO gpkg_geometry_columns VALUES('w', 'geom', 'POINT', 4326, 0, 0)""",
    )
    if zipped:
        path = packed(tmp_path / "t.zip", {"t.gpkg": path.read_bytes()})
    assert values(read(path, "--layer=w")) == ["2020-01-05", "2020-01-04", "2020-01-03"]


@pytest.mark.parametrize(
    "layout",
    [
        "(k TEXT PRIMARY KEY, v INTEGER, o TEXT) WITHOUT ROWID; CREATE VIEW w AS SELECT 1",
        "(k TEXT, v INTEGER, o TEXT); CREATE VIEW w AS SELECT * FROM t",
        "(k TEXT, v INTEGER, o TEXT); CREATE VIEW w AS SELECT * FROM t ORDER BY random()",
        "(id INTEGER PRIMARY KEY, k TEXT, v INTEGER, o TEXT); CREATE VIEW w AS SELECT * FROM t",
    ],
)
def test_an_index_moves_no_value_to_another_row(read, tmp_path, layout):
    wanted = {f"k{n}": 9 - n for n in range(9)}
    rows = ", ".join(map(str, wanted.items()))
    script = f"CREATE TABLE t{layout}; INSERT INTO t(k, v) VALUES {rows}; CREATE INDEX i ON t(v)"
    path = run_sql(tmp_path / "t.sqlite", script)
    for layer in "t" if "WITHOUT" in layout else "tw":
        found = [one["properties"] for one in read(path, f"--layer={layer}")]
        assert {one["k"]: one["v"] for one in found} == wanted


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le", "UTF-16be"])
def test_sqlite_is_read_in_its_encoding_and_with_julian_days(read, tmp_path, encoding):
    script = f"""PRAGMA encoding = '{encoding}'; CREATE TABLE t(a, b TEXT, c DATETIME, d DATE);
        INSERT INTO t VALUES('blå', 'øy', julianday('2020-01-01 10:00:00'), julianday('2020-01-02'))"""
    [one] = read(run_sql(tmp_path / "t.sqlite", script))
    assert one["properties"] == {"a": "blå", "b": "øy", "c": "2020-01-01T10:00:00", "d": "2020-01-02"}


def kml(inside):
    return f'<kml xmlns="http://earth.google.com/kml/2.1"><Document><name>d</name>{inside}</Document></kml>'


@pytest.mark.parametrize("plain", [0, 1])
def test_a_placemark_of_a_schemas_kind_is_stored(read, tmp_path, plain):
    point = "<Point><coordinates>{},60</coordinates></Point>".format
    (tmp_path / "t.kml").write_text(
        kml(
            '<Schema name="well" parent="Placemark"><SimpleField name="v" type="int"/></Schema>'
            f"<well><v>4</v>{point(10)}</well><well><v>5</v>{point(11)}</well>"
            + (f"<Placemark>{point(12)}</Placemark>" if plain else "")
        )
    )
    assert [one["properties"].get("v") for one in read(tmp_path / "t.kml")] == [4, 5] + [None] * plain


@pytest.mark.parametrize(
    ("text", "height"), [("10,60,5, 11,61,5", [5]), ("10,60, 11,61", []), ("10, 60, 5 11, 61, 5", [5])]
)
def test_a_kmz_from_a_mac_with_loose_commas_is_read(read, tmp_path, text, height):
    line = kml(f"<Placemark><LineString><coordinates>{text}</coordinates></LineString></Placemark>")
    [one] = read(packed(tmp_path / "t.kmz", {"doc.kml": line, "__MACOSX/._doc.kml": b"\0\5\26\7"}))
    assert one["geometry"]["coordinates"] == [[10, 60, *height], [11, 61, *height]]


@pytest.mark.parametrize(
    ("text", "positions"),
    [
        ("10,60,0,11,61,0", [[10, 60, 0], [11, 61, 0]]),
        ("10,60,5,11,61,6,12,62,7,", [[10, 60, 5], [11, 61, 6], [12, 62, 7]]),
        ("10,60,11,61,12,62", None),
    ],
)
def test_kml_positions_between_commas_are_read_if_they_are_clear(read, refused, tmp_path, text, positions):
    path = tmp_path / "t.kml"
    path.write_text(kml(f"<Placemark><LineString><coordinates>{text}</coordinates></LineString></Placemark>"))
    if positions:
        assert read(path)[0]["geometry"]["coordinates"] == positions
    else:
        assert "cannot be read" in refused(path)


def test_a_placemark_keeps_its_holes_rings_and_plain_elements(read, refused, tmp_path):
    def ring(at, size):
        corners = f"{at},{at} {at + size},{at} {at},{at + size} {at},{at}"
        return f"<LinearRing><coordinates>{corners}</coordinates></LinearRing>"

    outer, holes = f"<outerBoundaryIs>{ring(0, 9)}</outerBoundaryIs>", ring(1, 1) + ring(3, 1)
    shapes = f"<Polygon>{outer}<innerBoundaryIs>{holes}</innerBoundaryIs></Polygon>{ring(20, 1)}"
    others = """<address>Storgata 1</address><TimeStamp><when>1997</when></TimeStamp>
        <ExtendedData><Data name="v"><value>x <b>y</b> z</value></Data></ExtendedData>"""
    path = tmp_path / "t.kml"
    path.write_text(kml(f"<Placemark>{others}<MultiGeometry>{shapes}</MultiGeometry></Placemark>"))
    [one] = read(path)
    lake, line = one["geometry"]["geometries"]
    assert len(lake["coordinates"]) == 3 and line["type"] == "LineString"
    assert one["properties"].items() >= {"address": "Storgata 1", "timestamp": "1997", "v": "x y z"}.items()
    path.write_text(kml(f"<Placemark>{shapes}</Placemark>"))
    assert "several geometries" in refused(path)


def test_times_blobs_and_lists_of_sqlite_are_read_as_they_are(read, tmp_path):
    script = """CREATE TABLE t(a TIME, b TIME, c BLOB, d BLOB, e JSONINTEGERLIST);
        INSERT INTO t VALUES('12:30:45.123456', '25:10:00', 'abc', x'0aff', '[1,5000000000,2.5]')"""
    [one] = read(run_sql(tmp_path / "t.sqlite", script))
    assert list(one["properties"].values()) == [
        "12:30:45.123456",
        "25:10:00",
        "abc",
        "0AFF",
        [1, 5 * 10**9, 2.5],
    ]


def test_a_gpx_track_keeps_its_heights(read, tmp_path):
    points = "".join(f'<trkpt lat="47" lon="{n}"><ele>61{n}.5</ele></trkpt>' for n in (1, 2))
    (tmp_path / "t.gpx").write_text(f'<gpx version="1.1"><trk><trkseg>{points}</trkseg></trk></gpx>')
    [track] = read(tmp_path / "t.gpx", "--layer=tracks")
    assert track["geometry"]["coordinates"] == [[[1, 47, 611.5], [2, 47, 612.5]]]


def test_a_workbook_may_name_a_japanese_date_format_by_its_number(read, tmp_path):
    book = openpyxl.Workbook()
    for row in (["lon", "lat", "v"], [139.7, 35.7, 45351]):
        book.active.append(row)
    book.active["C2"].number_format = "mm-dd-yy"
    book.save(path := tmp_path / "t.xlsx")
    with zipfile.ZipFile(path) as archive:
        parts = {name: archive.read(name) for name in archive.namelist()}
    assert b'numFmtId="14"' in parts["xl/styles.xml"]
    packed(path, {name: part.replace(b'numFmtId="14"', b'numFmtId="57"') for name, part in parts.items()})
    assert values(read(path)) == ["2024-02-29"]


@pytest.mark.parametrize("codes", [["0301", "7"], ["+4712345678"], ["12345678901234567890"], [7], [2.5]])
def test_a_code_in_a_gpx_extension_is_kept(read, tmp_path, codes):
    place = '<wpt lat="60" lon="1{}"><name>å</name><extensions><x:v>{}</x:v></extensions></wpt>'.format
    places = "".join(place(*one) for one in enumerate(codes))
    (tmp_path / "t.gpx").write_text(f'<?xml version="1.0"?><gpx version="1.1" xmlns:x="x">{places}</gpx>')
    found = [one["properties"] for one in read(tmp_path / "t.gpx", "--layer=waypoints")]
    assert same(found, [{"name": "å", "x_v": code} for code in codes])


@pytest.mark.parametrize("kind", ["REAL", "FLOAT"])
def test_a_record_with_an_infinite_number_is_refused(cluster, tmp_path, kind):
    path = run_sql(
        converted(tmp_path / "t.gpkg", "-lco", "SPATIAL_INDEX=NO", count=2),
        f"ALTER TABLE t ADD v {kind}; UPDATE t SET v = CASE k WHEN 0 THEN -9e999 ELSE 1.5 END",
    )
    done = load(cluster, tmp_path.name, path, check=False)
    assert done.returncode == 1 and "not finite" in done.stderr
    assert values(exported(cluster, tmp_path.name)) == [1.5]


@pytest.mark.parametrize("share", [0, 0.5])
def test_a_mapinfo_table_whose_id_file_has_lost_shapes_is_refused(read, refused, tmp_path, share):
    features = [point(10, 60, properties={"n": n}) for n in range(40)]
    features[3]["geometry"] = None
    path = tmp_path / "t.tab"
    subprocess.run(["ogr2ogr", path, write_lines(tmp_path / "t.geojsonl", features)], check=True)
    assert sum(one["geometry"] is None for one in read(path)) == 1
    whole = path.with_suffix(".id").read_bytes()
    path.with_suffix(".id").write_bytes(whole[: int(len(whole) * share)].ljust(len(whole), b"\0"))
    assert "counts 39 shapes" in refused(path)


def test_text_like_an_escape_of_excel_is_exported_as_it_is(cluster, read, tmp_path):
    properties = {"a_x0041_": "tile_x1024_x2048_ _x005F_"}
    load(cluster, "escapes", write_lines(tmp_path / "t.geojsonl", [point(10, 60, properties=properties)]))
    varde("export", "--url", cluster.url, "--collection", "escapes", tmp_path / "t.xlsx")
    assert read(tmp_path / "t.xlsx")[0]["properties"] == properties


def test_a_workbook_keeps_escaped_text_and_numbers_with_units(read, tmp_path):
    cells = [
        ("ESCAPED", "General", "tile_x1024_y x005F_\r"),
        (12.5, "#,##0.00 USD", 12.5),
        (3, "0 m²", 3),
        (3, "0.0 ms", 3),
        (3, "Standard", 3),
        (3, "General m", 3),
        (0.5, "mm:ss.000", "12:00:00"),
        (45000.75, "yyyy-mm-ddThh:mm:ss UTC", "2023-03-15T18:00:00"),
    ]
    book = openpyxl.Workbook()
    book.active.append(["lon", "lat", "v"])
    for line, (value, style, _) in enumerate(cells, 2):
        book.active.append([10 + line, 60, value])
        book.active.cell(line, 3).number_format = style
    book.save(path := tmp_path / "t.xlsx")
    with zipfile.ZipFile(path) as archive:
        parts = {name: archive.read(name) for name in archive.namelist()}
    escaped = b"tile_x005F_x1024_y x005F__x000D_"
    packed(path, {name: part.replace(b"ESCAPED", escaped) for name, part in parts.items()})
    assert same(values(read(path)), [cell[2] for cell in cells])


def test_a_shapefile_may_have_zero_for_no_date_and_zeros_after_an_integer(read, tmp_path):
    assert values(read(with_dbf(tmp_path, b"D", b"       0", b"20200102"))) == [None, "2020-01-02"]
    assert same(values(read(with_dbf(tmp_path, b"N", b"12.000", b"-3.000"))), [12, -3])


@pytest.mark.parametrize("width", [6, 12])
def test_a_fraction_in_a_shapefiles_integer_is_refused(refused, tmp_path, width):
    assert "12.050" in refused(with_dbf(tmp_path, b"N", b"12.050".rjust(width)))
