"""Tables as people and spreadsheets save them."""

import zipfile

import pytest
from osgeo import ogr

from bulk.test_bulk import exported, load

MILL = ([10, 60], {"name": "Mill"})


def rows_of(cluster, name):
    return [
        (f["geometry"] and f["geometry"]["coordinates"], f["properties"]) for f in exported(cluster, name)
    ]


@pytest.mark.parametrize(
    ("text", "row"),
    [
        ("Wells of the parish,,\n\nname,lon,lat\nMill,10,60\n", MILL),
        ("sep=|\r\nname|lon|lat\r\nMill|10|60\r\n", MILL),
        ("Wells, 2024\nname;lon;lat;;\n;;;;\nMill;10,0;60;;\n   \n", MILL),
        ('name, Lon, Lat\n"Mill", "10", 60', MILL),
        ("name,lon,lat\rMill,10,60\r", MILL),
        ("name,geom\nMill,0101000020E610000000000000000024400000000000004E40\n", MILL),
        ('WKT\n"POINT (10 60)"\n', ([10, 60], {})),
        ("lon,lat,2020,2021\n10,60,5,\n", ([10, 60], {"2020": "5", "2021": None})),
        ("X,lon,lat\n1,10,60\n", ([10, 60], {"X": "1"})),
        ("x,y,lon,lat\n5e5,7e6,10,60\n", ([10, 60], {"x": "5e5", "y": "7e6"})),
        (",lon,lat,ref\n0,10,60,[007]\n", ([10, 60], {"field_1": "0", "ref": "[007]"})),
        ("name,size\nMill,3\n", (None, {"name": "Mill", "size": "3"})),
    ],
)
def test_an_ordinary_table_gives_the_clean_result(cluster, tmp_path, text, row):
    (tmp_path / "in.csv").write_bytes(text.encode())
    load(cluster, tmp_path.name, tmp_path / "in.csv")
    assert rows_of(cluster, tmp_path.name) == [row]


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        ("name,note,lon,lat\nPump,11,61\n", [], "3 values, but the header has 4 (line 2)"),
        ("Mill,10.5,60.5\nPump,11.5,61.5\n", [], "no header with geometry"),
        ("name,øst,nord\nMill,10.5,60.5\n", [], '"øst", "nord"'),
        ("a,a,lon,lat\n1,2,10,60\n", [], 'called "a"'),
        ("lon,lat\n1_0,60\n", [], "not a coordinate"),
        ("x;y\n598,123;6643000\n", ["--crs=EPSG:25832"], "thousands or decimals"),
        ("lon,lat\n10,60\n", ["--crs=EPSG:25832"], "longitude and latitude"),
        ("WKT\nSRID=4258;POINT (10 60)\n", ["--crs=EPSG:4326"], "EPSG:4258"),
        ("10,60,a\n11,61,b\n", [], "no header with geometry"),
        ('WKT\n"POINT (10 60) POINT (11 61)"\n', [], "is not WKT"),
        ("WKT\nPOINT (10 60)\nSRID=4258;POINT (11 61)\n", [], "names no CRS"),
        ("", [], "empty"),
    ],
)
def test_a_doubtful_table_is_refused_with_the_cause(cluster, tmp_path, text, options, cause):
    (tmp_path / "in.csv").write_text(text)
    done = load(cluster, tmp_path.name, tmp_path / "in.csv", *options, check=False)
    assert done.returncode == 1 and cause in done.stderr


@pytest.mark.parametrize("driver", ["XLSX", "ODS"])
def test_a_spreadsheet_keeps_the_types_of_its_cells(cluster, tmp_path, driver):
    def save(path, header, *rows):
        dataset = ogr.GetDriverByName(driver).CreateDataSource(str(path))
        layer = dataset.CreateLayer("Wells")
        for name, kind in header.items():
            layer.CreateField(ogr.FieldDefn(name, kind))
        for row in rows:
            feature = ogr.Feature(layer.GetLayerDefn())
            for index, value in enumerate(row):
                feature[index] = value
            layer.CreateFeature(feature)
        return path

    header = {"code": ogr.OFTString, "lon": ogr.OFTReal, "lat": ogr.OFTReal}
    header |= {"2020": ogr.OFTInteger, "dug": ogr.OFTDate}
    path = save(tmp_path / f"in.{driver.lower()}", header, ["0301", 10.5, 60.25, 5, "1987-06-05"], [])
    load(cluster, tmp_path.name, path)
    assert rows_of(cluster, tmp_path.name) == [
        ([10.5, 60.25], {"code": "0301", "2020": 5, "dug": "1987-06-05"})
    ]
    titled = save(
        path.with_stem("titled"), dict.fromkeys(["Wells", " "], ogr.OFTString), ["lon", "lat"], ["1", "2"]
    )
    assert "in row 2" in load(cluster, tmp_path.name, titled, check=False).stderr
    load(cluster, tmp_path.name, save(path.with_stem("bare"), header, []))
    assert len(rows_of(cluster, tmp_path.name)) == 1
    if driver == "XLSX":
        with zipfile.ZipFile(path) as plain, zipfile.ZipFile(path.with_stem("mac"), "w") as mac:
            for part in plain.namelist():
                mac.writestr(
                    part, plain.read(part).replace(b"<sheets>", b'<workbookPr date1904="1"/><sheets>')
                )
        load(cluster, "mac", path.with_stem("mac"))
        assert rows_of(cluster, "mac")[0][1]["dug"] == "1991-06-06"  # Its days count from 1904.
