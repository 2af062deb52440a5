"""Import reads the less usual ways in which sound files are written."""

import sqlite3
import zipfile
from contextlib import closing

import openpyxl
import pytest
import test_bulk_values
from test_bulk_formats import same
from test_bulk_values import converted, packed, with_dbf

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
