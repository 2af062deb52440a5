"""Values of DXF, GPX, KML, GMT, JML and spreadsheets that GDAL or a plain reading would change or drop."""

import openpyxl
import pytest

from bulk import test_bulk_values
from bulk.test_bulk_dialects import kml

read = test_bulk_values.read


@pytest.mark.parametrize(
    ("version", "encoding"), [("AC1027", "utf-8"), ("AC1018", "cp1252"), ("AC1027", "cp1252")]
)
def test_dxf_text_keeps_its_letters(read, tmp_path, version, encoding):
    words = (
        f"0 SECTION 2 HEADER 9 $ACADVER 1 {version} 9 $DWGCODEPAGE 3 ANSI_1252 0 ENDSEC 0 SECTION 2 ENTITIES "
        "0 TEXT 8 på_bru 10 262000 20 6650000 40 1 1 Blåbær 0 ENDSEC 0 EOF "
    )
    (path := tmp_path / "t.dxf").write_bytes(words.replace(" ", "\r\n").encode(encoding))
    [one] = read(path, "--crs=EPSG:25833")
    assert (one["properties"]["Text"], one["properties"]["Layer"]) == ("Blåbær", "på_bru")


def extensions(inside):
    return f"<extensions>{inside}</extensions>"


def waypoints(folder, version, *insides):
    points = "".join(f'<wpt lat="5" lon="{n / 1000}">{one}</wpt>' for n, one in enumerate(insides))
    (folder / "t.gpx").write_text(f'<?xml version="1.0"?><gpx version="{version}" xmlns:g="g">{points}</gpx>')
    return folder / "t.gpx"


@pytest.mark.parametrize(
    ("version", "inside", "stored"),
    [
        ("1.1", extensions("<g:k>hut</g:k><g:k>water</g:k>"), {"g_k": "hut", "g_k_2": "water"}),
        ("1.1", "<name>a</name>" + extensions("<name>b</name>"), {"name": "a", "name_2": "b"}),
        ("1.1", extensions('<g:k unit="m">3</g:k>'), {"g_k": 3, "g_k_unit": "m"}),
        ("1.1", "<type>a</type>" + extensions("<ogr:type>b</ogr:type>"), {"type": "a", "ogr_type": "b"}),
        ("1.1", extensions("<g:pulse><g:hr>90</g:hr></g:pulse>"), {"g_pulse": "<g:hr>90</g:hr>"}),
        ("1.0", "<name>a</name><g:k>0301</g:k>", {"name": "a", "g_k": "0301"}),
        ("1.1", "<time>2020-01-02 03:04:05</time>", {"time": "2020-01-02 03:04:05"}),
        ("1.1", "<time>2020-01-02T03:04:05+0100</time>", {"time": "2020-01-02T03:04:05+0100"}),
        ("1.1", "<time>2020-01-02T03:04:05.0000000Z</time>", {"time": "2020-01-02T03:04:05Z"}),
    ],
)
def test_a_waypoint_keeps_its_values(read, tmp_path, version, inside, stored):
    [one] = read(waypoints(tmp_path, version, inside), "--layer=waypoints")
    assert one["properties"] == stored


def test_an_extension_far_into_a_gpx_file_is_read(read, tmp_path):
    path = waypoints(tmp_path, "1.1", *["<name>a name</name>"] * 600, extensions("<g:k>hut</g:k>"))
    assert [one["properties"].get("g_k") for one in read(path, "--layer=waypoints")].count("hut") == 1


def test_a_photo_overlay_is_a_placemark(read, tmp_path):
    inside = "<name>hut</name><Icon><href>a.jpg</href></Icon><Point><coordinates>10,59</coordinates></Point>"
    (path := tmp_path / "t.kml").write_text(kml(f"<PhotoOverlay>{inside}</PhotoOverlay>"))
    [one] = read(path)
    assert one["geometry"]["coordinates"] == [10, 59]
    assert one["properties"].items() >= {"Name": "hut", "icon": "a.jpg"}.items()


def test_an_empty_number_of_a_gmt_file_is_null(read, tmp_path):
    header = "# @VGMT1.0 @GPOINT\n# @Je4326\n# @Ndepth|n|name\n# @Tdouble|integer|string\n# FEATURE_DATA\n"
    (path := tmp_path / "t.gmt").write_text(f"{header}# @D||hut\n10 59\n# @D0|0|01\n11 59\n")
    assert [one["properties"] for one in read(path)] == [
        {"depth": None, "n": None, "name": "hut"},
        {"depth": 0, "n": 0, "name": "01"},
    ]


def test_a_date_of_a_jml_file_that_gdal_cannot_read_is_text(read, tmp_path):
    value = '<valueElement elementName="day"/><valueLocation position="body"/>'
    features = "".join(
        f"<feature><geometry><gml:Point><gml:coordinates>{n},1</gml:coordinates></gml:Point></geometry>"
        f"<day>{day}</day></feature>"
        for n, day in enumerate(("2020-01-02T03:04:05.000+0100", "2 Jan 2020"))
    )
    (path := tmp_path / "t.jml").write_text(
        '<JCSDataFile xmlns:gml="http://www.opengis.net/gml"><JCSGMLInputTemplate>'
        "<CollectionElement>all</CollectionElement><FeatureElement>feature</FeatureElement>"
        "<GeometryElement>geometry</GeometryElement><ColumnDefinitions>"
        f"<column><name>day</name><type>DATE</type>{value}</column>"
        f"</ColumnDefinitions></JCSGMLInputTemplate><all>{features}</all></JCSDataFile>"
    )
    assert [one["properties"]["day"] for one in read(path)] == ["2020-01-02T03:04:05+01:00", "2 Jan 2020"]


def test_a_column_of_a_workbook_that_shows_leading_zeros_is_text(read, tmp_path):
    book = openpyxl.Workbook()
    for row in (("lon", "lat", "postcode", "year"), (1, 5, 301, 1999), (2, 5, 5003, 2000)):
        book.active.append(row)
    for cell in ("A2", "C2", "C3", "D2", "D3"):
        book.active[cell].number_format = "0000"
    book.save(path := tmp_path / "t.xlsx")
    found = [(one["geometry"]["coordinates"][0], *one["properties"].values()) for one in read(path)]
    assert found == [(1, "0301", 1999), (2, "5003", 2000)]


def test_a_cell_of_an_opendocument_sheet_that_shows_leading_zeros_is_text(read, tmp_path):
    def cell(shown):
        kind = f'office:value-type="float" office:value="{int(shown)}"' if shown.isdigit() else ""
        return f"<table:table-cell {kind}><text:p>{shown}</text:p></table:table-cell>"

    rows = (("x", "y", "postcode"), ("1", "5", "0301"), ("2", "5", "5003"))
    table = "".join(f"<table:table-row>{''.join(map(cell, row))}</table:table-row>" for row in rows)
    spaces = (
        f'xmlns:{n}="urn:oasis:names:tc:opendocument:xmlns:{n}:1.0"' for n in ("office", "table", "text")
    )
    content = (
        f"<office:document-content {' '.join(spaces)}><office:body><office:spreadsheet>"
        f'<table:table table:name="S">{table}</table:table>'
        "</office:spreadsheet></office:body></office:document-content>"
    )
    found = read(test_bulk_values.packed(tmp_path / "t.ods", {"content.xml": content}))
    assert [one["properties"]["postcode"] for one in found] == ["0301", "5003"]
