"""Import stores each value as the file has it, or says why it cannot."""

import csv
import json
import os
import sqlite3
import struct
import subprocess
import zipfile
from contextlib import closing

import openpyxl
import pytest
import xlwt
from osgeo import ogr, osr

from bulk.test_bulk import document, exported, load, named, point, write_lines
from bulk.test_bulk_formats import make_file, refusal, same, storage_crs


@pytest.fixture
def read(cluster, tmp_path):
    """The features of a file, which must leave nothing beside it."""
    names = (f"{tmp_path.name}_{number}" for number in range(100))

    def run(path, *options):
        before, run.name = set(tmp_path.iterdir()), next(names)
        load(cluster, run.name, path, *options)
        assert set(tmp_path.iterdir()) == before
        return sorted(exported(cluster, run.name), key=lambda one: json.dumps(one["geometry"]))

    return run


@pytest.fixture
def refused(cluster, tmp_path):
    return lambda path, *options: refusal(load(cluster, tmp_path.name, path, *options, check=False))


def converted(path, *options, count=1):
    features = [point(10 + n, 60, properties={"k": n}) for n in range(count)]
    source = write_lines(path.with_name("t.geojsonl"), features)
    subprocess.run(["ogr2ogr", path, source, *options], check=True)
    return path


def with_column(path, kind, value):
    converted(path, "-lco", "SPATIAL_INDEX=NO", count=2)
    with closing(sqlite3.connect(path)) as database, database:
        database.execute(f"ALTER TABLE t ADD COLUMN v {kind}")
        database.execute("UPDATE t SET v = ? WHERE k = 1", [value])
    return path


@pytest.mark.parametrize("ending", ["gpkg", "sqlite"])
@pytest.mark.parametrize(
    ("kind", "value"),
    [
        ("character varying(30)", "Storgata 'ø'"),
        ("BIGINT", 2**62 + 1),
        ("INTEGER", 3_000_000_000),
        ("DECIMAL(10,2)", 0.1 + 0.2),
        ("FLOAT", 0.123456789012),
        ("", 7),
        ("SMALLINT", 70_000),
        ("TIMESTAMP", "2026-05-17T12:00:00Z"),
        ("DATE", "2026-05-17T12:34:56Z"),
        ("DATE", 20260517),
        ("DATETIME", "2026-12-31T23:59:59.9997+01:00"),
    ],
)
def test_a_column_of_any_sql_type_is_read_exactly(read, tmp_path, ending, kind, value):
    features = read(with_column(tmp_path / f"t.{ending}", kind, value))
    assert same([one["properties"] for one in features], [{"k": 0, "v": None}, {"k": 1, "v": value}])


@pytest.mark.parametrize(
    ("ending", "kind", "value"),
    [
        ("gpkg", "MEDIUMINT", 4_791_234_567),
        ("gpkg", "BOOLEAN", 2),
        ("gpkg", "DATE", "17 May"),
        ("gpkg", "TEXT", "a\0b"),
        ("sqlite", "BIGINT", 2.5),
        ("sqlite", "FLOAT", "12b"),
    ],
)
def test_a_value_that_would_be_cut_is_refused(refused, tmp_path, ending, kind, value):
    assert 'the column "v"' in refused(with_column(tmp_path / f"t.{ending}", kind, value))


@pytest.mark.parametrize(("ending", "driver"), [("sqlite", "SQLite"), ("gdb", "OpenFileGDB")])
def test_a_key_column_is_kept(read, tmp_path, ending, driver):
    path = converted(tmp_path / f"t.{ending}", "-f", driver, "-lco", "FID=parcel")
    assert read(path)[0]["properties"] == {"k": 0, "parcel": 1}


def with_dbf(tmp_path, kind, *cells):
    path = converted(tmp_path / "t.shp", count=len(cells))
    width = max(map(len, cells))
    head = struct.pack("<4BIHH20x11sc4xB15x", 3, 126, 1, 1, len(cells), 65, width + 1, b"v", kind, width)
    path.with_suffix(".dbf").write_bytes(head + b"\r" + b"".join(b" " + cell for cell in cells))
    return path


def test_a_logical_field_is_a_boolean(read, tmp_path):
    features = read(with_dbf(tmp_path, b"L", b"T", b"n", b"?"))
    assert same([one["properties"]["v"] for one in features], [True, False, None])


@pytest.mark.parametrize(
    ("kind", "cell", "cause"),
    [
        (b"N", b"1,50", "1,50"),
        (b"F", b"2.3e+003", "2.3e"),
        (b"D", b"20201332", "date"),
        (b"M", b"12", "type M"),
    ],
)
def test_a_field_that_gdal_would_misread_is_refused(refused, tmp_path, kind, cell, cause):
    assert cause in refused(with_dbf(tmp_path, kind, cell))


@pytest.mark.parametrize(
    ("ending", "part", "damage"),
    [
        *(("shp", part, damage) for part in ("shp", "shx", "dbf") for damage in ("zeros", "cut", "stub")),
        *(("mif", "mid", damage) for damage in ("gone", "cut", "zeros")),
        *(("mif", "mif", damage) for damage in ("cut", "zeros")),
        *(("tab", part, damage) for part in ("map", "dat") for damage in ("gone", "cut", "zeros")),
        ("fgb", "fgb", "zeros"),
    ],
)
def test_a_damaged_part_fails_the_import(refused, tmp_path, ending, part, damage):
    path = converted(tmp_path / f"t.{ending}", count=160)
    file = path.with_suffix(f".{part}")
    whole = file.read_bytes()
    half = whole[: len(whole) // 2]
    file.write_bytes({"zeros": half.ljust(len(whole), b"\0"), "stub": whole[:40]}.get(damage, half))
    if damage == "gone":
        file.unlink()
    refused(path)


CELLS = [
    (45000.75, r"yyyy\-mm\-dd\ h:mm:ss", "2023-03-15T18:00:00"),
    (45000.75, "m/d/yy", "2023-03-15T18:00:00"),
    (45000, "d-mmm;@", "2023-03-15"),
    (0.75, "h:mm AM/PM", "18:00:00"),
    (1.5, "[hh]:mm", "36:00:00"),
    (12.5, r"0.0\ \m", 12.5),
    (3, '0 "yyds";[Red]0', 3),
    (1e-7, "0.00E+00", 1e-7),
    ("n/a", "General", "n/a"),
    (True, "General", True),
]


@pytest.mark.parametrize("ending", ["xlsx", "xls"])
def test_each_cell_of_a_workbook_has_its_own_type(read, tmp_path, ending):
    rows = [[(name, "General") for name in ("lon", "lat", "v")]]
    rows += [[(10 + n, "0"), (60, "0"), cell[:2]] for n, cell in enumerate(CELLS)]
    book = openpyxl.Workbook() if ending == "xlsx" else xlwt.Workbook()
    sheet = book.active if ending == "xlsx" else book.add_sheet("Wells")
    for line, cells in enumerate(rows):
        for column, (value, style) in enumerate(cells):
            if ending == "xlsx":
                sheet.cell(line + 1, column + 1, value).number_format = style
            else:
                sheet.write(line, column, value, xlwt.easyxf(num_format_str=style))
    book.save(path := tmp_path / f"t.{ending}")
    assert same([one["properties"]["v"] for one in read(path)], [cell[2] for cell in CELLS])


def test_a_formula_without_a_result_is_refused(refused, tmp_path):
    book = openpyxl.Workbook()
    for row in (["lon", "lat", "v"], [10, 60, "=A2*2"]):
        book.active.append(row)
    book.save(tmp_path / "t.xlsx")
    assert "formula in C2" in refused(tmp_path / "t.xlsx")


def packed(path, files):
    with zipfile.ZipFile(path, "w") as archive:
        for name, text in files.items():
            archive.writestr(name, text)
    return path


def test_the_cells_of_an_opendocument_sheet_are_read_as_shown(read, tmp_path):
    def text(inside, note=""):
        return (
            f'<table:table-cell office:value-type="string">{note}<text:p>{inside}</text:p></table:table-cell>'
        )

    cells = [
        '<table:table-cell office:value-type="float" office:value="10" table:number-columns-repeated="2"/>',
        text('A <text:s text:c="2"/>1', "<office:annotation><text:p>ask Kari</text:p></office:annotation>"),
        '<table:table-cell office:value-type="boolean" office:boolean-value="true"/>',
        '<table:table-cell office:value-type="time" office:time-value="PT36H00M00S"/>',
        '<table:table-cell table:number-columns-repeated="1000"/>',
    ]
    rows = "".join(
        f"<table:table-row>{''.join(row)}</table:table-row>" for row in (map(text, "xyabc"), cells)
    )
    spaces = (
        f'xmlns:{n}="urn:oasis:names:tc:opendocument:xmlns:{n}:1.0"' for n in ("office", "table", "text")
    )
    content = (
        f"<office:document-content {' '.join(spaces)}><office:body><office:spreadsheet>"
        f'<table:table table:name="S">{rows}</table:table>'
        "</office:spreadsheet></office:body></office:document-content>"
    )
    [one] = read(packed(tmp_path / "t.ods", {"content.xml": content}))
    assert same(one["properties"], {"a": "A   1", "b": True, "c": "36:00:00"})


def gml(path, *wells):
    members = "".join(
        f'<c:featureMember><c:well><c:at><gml:Point srsName="urn:ogc:def:crs:EPSG::{code}">'
        f"<gml:pos>262000 6649000</gml:pos></gml:Point></c:at>{fields}</c:well></c:featureMember>"
        for code, fields in wells
    )
    spaces = 'xmlns:c="urn:example" xmlns:gml="http://www.opengis.net/gml/3.2"'
    path.write_text(f'<?xml version="1.0"?><c:FeatureCollection {spaces}>{members}</c:FeatureCollection>')
    os.utime(path, (0, 0))
    return path


def test_gml_is_read_by_itself_whatever_was_there_before(cluster, read, refused, tmp_path):
    path = gml(tmp_path / "t.gml", (25832, "<c:a>1</c:a>"))
    read(path)
    ogr.Open(str(path))
    assert path.with_suffix(".gfs").exists()
    [one] = read(
        gml(path, (25833, '<c:code>0301</c:code><c:use>1</c:use><c:use>b</c:use><c:h uom="ft">2</c:h>'))
    )
    assert one["properties"] == {"code": "0301", "use": ["1", "b"], "h": "2", "h_uom": "ft"}
    assert storage_crs(cluster, read.name) == "25833"
    assert "EPSG:25832 and EPSG:25833" in refused(gml(path, (25832, ""), (25833, "")), "--crs=EPSG:25832")


@pytest.mark.parametrize("zipped", [False, True])
def test_gml_has_the_types_of_its_schema(read, tmp_path, zipped):
    path = converted(tmp_path / "t.gml")
    if zipped:
        path = packed(
            tmp_path / "t.zip", {one.name: one.read_text() for one in (path, path.with_suffix(".xsd"))}
        )
    [one] = read(path)
    assert (one["properties"]["k"], one["geometry"]["coordinates"]) == (0, [10, 60])


@pytest.mark.parametrize("ending", ["kml", "kmz"])
def test_a_placemark_keeps_all_its_fields(read, refused, tmp_path, ending):
    def save(position):
        text = f"""<kml xmlns="http://www.opengis.net/kml/2.2"><Document>
            <Schema id="s"><SimpleField name="depth" type="int"/></Schema>
            <Placemark><name>Well 7</name><description>old</description><gx:x/><ExtendedData>
              <Data name="name"><value>Kari</value></Data><Data name="description"><value>new</value></Data>
              <SchemaData schemaUrl="#s"><SimpleData name="depth">4</SimpleData></SchemaData>
              <SchemaData schemaUrl="#absent"><SimpleData name="b:c d">e</SimpleData></SchemaData>
            </ExtendedData><Point><coordinates>{position}</coordinates></Point></Placemark></Document></kml>"""
        (path := tmp_path / f"t.{ending}").write_text(text)
        return packed(path, {"doc.kml": text}) if ending == "kmz" else path

    wanted = {"Name": "Well 7", "name": "Kari", "description": "old", "description_2": "new"}
    assert read(save("10.5,60.5"))[0]["properties"].items() >= (wanted | {"depth": 4, "b:c d": "e"}).items()
    assert "cannot be read" in refused(save("ten,sixty"))


def test_every_tag_of_osm_is_stored(read, tmp_path):
    nodes = "".join(f'<node id="{-n}" lat="61" lon="{n}"><tag k="ele" v="2469 m"/></node>' for n in (1, 2))
    (tmp_path / "t.osm").write_text(f'<?xml version="1.0"?>\n<osm version="0.6">\n{nodes}</osm>\n')
    features = read(tmp_path / "t.osm", "--layer=points")
    assert [one["properties"]["other_tags"] for one in features] == ['"ele"=>"2469 m"'] * 2


def table(tmp_path, *rows):
    with (tmp_path / "t.csv").open("w", newline="") as file:
        csv.writer(file).writerows(rows)
    return tmp_path / "t.csv"


@pytest.mark.parametrize(
    "cell",
    [
        '{"type": "MultiPoint", "coordinates": [[1, 2], [3, null]]}',
        "LINESTRING(10 60,11 6",
        "LINESTRING(10 60 5,11 61)",
        "POINT(10.5.5 60)",
    ],
)
def test_a_flawed_geometry_in_a_cell_is_refused(refused, tmp_path, cell):
    assert "feature 1" in refused(table(tmp_path, ["geometry", "lon", "lat"], [cell, 10, 60]))


def test_a_table_gets_no_made_up_height_and_nan_is_null(read, tmp_path):
    shape = {"type": "LineString", "coordinates": [[10, 60, 125], [11, 61]]}
    (tmp_path / "t.csvt").write_text("String,Real")
    [one] = read(table(tmp_path, ["geometry", "depth"], [json.dumps(shape), "nan"]))
    assert (one["geometry"], one["properties"]) == (shape, {"depth": None})


def test_a_prj_file_that_contradicts_the_rows_or_itself_is_refused(refused, tmp_path):
    system = osr.SpatialReference()
    system.ImportFromEPSG(25832)
    (tmp_path / "t.prj").write_text(text := system.ExportToWkt())
    assert ".prj file says" in refused(table(tmp_path, ["WKT"], ["SRID=25833;POINT(262000 6649000)"]))
    path = make_file(tmp_path / "t.shp")
    (tmp_path / "t.prj").write_text(text.replace('"central_meridian",9', '"central_meridian",15'))
    assert "calls itself" in refused(path)


def test_json_in_an_archive_is_a_layer_if_it_has_features(read, refused, tmp_path):
    one = document(None, point(10, 60))
    assert (
        len(read(packed(tmp_path / "a.zip", {"roads.json": one, "about.json": "{}", "README.txt": "x"}))) == 1
    )
    assert "roads, wells" in refused(packed(tmp_path / "b.zip", {"roads.json": one, "wells.geojson": one}))


def test_a_late_crs_in_an_archive_is_known_in_time(cluster, read, tmp_path):
    features = [point(10, 60, properties={"text": "x" * 100_000})] * 200
    read(
        packed(
            tmp_path / "t.zip", {"t.geojson": json.dumps({"features": features, "crs": named("EPSG:4230")})}
        )
    )
    assert storage_crs(cluster, read.name) == "4230"


def test_a_broken_first_line_loses_only_itself(cluster, refused, tmp_path):
    assert "line 1" in refused(
        write_lines(tmp_path / "t.ndjson", ['{"type": "Fea', point(1, 1), point(2, 2)])
    )
    assert len(exported(cluster, tmp_path.name)) == 2
