"""What must hold in every format: truth values, one-part geometries, and a bad shape that stops no other."""

import json
import subprocess
import zipfile

import pytest

from bulk import test_bulk_values
from bulk.test_bulk import exported, load, point, write_lines
from bulk.test_bulk_formats import export, there_and_back
from bulk.test_bulk_osm import NODES, relation, saved, way

read, refused = test_bulk_values.read, test_bulk_values.refused

MIF = 'Version 300\nCharset "Neutral"\nDelimiter ","\nCoordSys Earth Projection 1, 104\nColumns 2\n'
MIF += "  logical Char(1)\n  lit {}\nData\n\nPoint 1 1\nPoint 2 2\n"


def mif(folder, kind="Logical"):
    (folder / "t.mif").write_text(MIF.format(kind), newline="\r\n")
    (folder / "t.mid").write_text('"T",T\n"F",F\n')
    return folder / "t.mif"


def zipped_mif(folder):
    with zipfile.ZipFile(mif(folder).with_suffix(".zip"), "w") as archive:
        for name in ("t.mif", "t.mid"):
            archive.write(folder / name, name.upper())
    return folder / "t.zip"


def from_mif(folder, ending):
    subprocess.run(["ogr2ogr", folder / f"t.{ending}", mif(folder, "Char(1)")], check=True)
    return folder / f"t.{ending}"


def replace(path, old, new):
    before, found, after = path.read_bytes().rpartition(old)
    assert found
    path.write_bytes(before + new + after)
    return path


def tab(folder):
    path = replace(from_mif(folder, "tab"), b"lit Char (1)", b"lit Logical")
    for old, new in ((b"lit" + bytes(8) + b"C", b"lit" + bytes(8) + b"L"), (b"TT FF", b"T\1 F\0")):
        replace(folder / "t.dat", old, new)
    return path


def gmt(folder):
    return replace(from_mif(folder, "gmt"), b"|string", b"|logical")


def jml(folder):
    return replace(from_mif(folder, "jml"), b"lit</name>\n          <type>STRING", b"lit</name><type>BOOLEAN")


@pytest.mark.parametrize("make", [mif, zipped_mif, tab, gmt, jml])
def test_truth_values_are_booleans(read, tmp_path, make):
    found = [one["properties"] for one in read(make(tmp_path), "--crs=EPSG:4326")]
    assert json.dumps([(one["logical"], one["lit"]) for one in found]) == '[["T", true], ["F", false]]'


def test_a_truth_value_may_be_missing_but_not_be_anything_else(cluster, refused, tmp_path):
    path = mif(tmp_path)
    (tmp_path / "t.mid").write_text('"T",\n"F",perhaps\n')
    assert 'feature 2: the column "lit" holds no boolean' in refused(path)
    assert [one["properties"]["lit"] for one in exported(cluster, tmp_path.name)] == [None]


RING = [[0, 0], [0, 9], [9, 9], [0, 0]]


@pytest.mark.parametrize(
    ("ending", "kind"),
    [(ending, "MultiLineString") for ending in ("shp", "gpkg", "fgb", "csv", "tab", "kml", "gml")]
    + [("shp.zip", "MultiPolygon"), ("mif", "MultiPolygon"), ("gdb", "Polygon")],
)
def test_a_geometry_of_one_part_keeps_its_type_or_is_named(cluster, tmp_path, ending, kind):
    shape = {"type": kind, "coordinates": [[RING]] if kind == "MultiPolygon" else [RING]}
    load(cluster, tmp_path.name, "-", input=json.dumps(point(0, 0, id=1, geometry=shape)))
    said = export(cluster, tmp_path.name, tmp_path / f"t.{ending}").stderr
    load(cluster, f"{tmp_path.name}_again", tmp_path / f"t.{ending}")
    [again] = exported(cluster, f"{tmp_path.name}_again")
    assert again["geometry"]["type"] == kind or f"does not keep the geometry's type {kind}" in said


def test_a_shapefile_of_single_polygons_gets_no_such_note(cluster, tmp_path):
    features = [point(0, 0, id=1, geometry={"type": "Polygon", "coordinates": [RING[::-1]]})]
    assert "does not keep" not in there_and_back(cluster, tmp_path.name, tmp_path / "t.shp", features)[1]


@pytest.mark.parametrize("ending", ["shp", "mif", "tab", "gdb", "gpkg"])
def test_a_ring_that_is_too_short_stops_no_other_feature(cluster, refused, tmp_path, ending):
    shapes = [[RING, [[1, 4], [2, 5], [1, 4]]], [RING]]
    features = [
        point(0, 0, geometry={"type": "Polygon", "coordinates": rings}, properties={"k": 1})
        for rings in shapes
    ]
    driver = ["-f", "OpenFileGDB"] if ending == "gdb" else []
    source = write_lines(tmp_path / "t.geojsonl", features)
    subprocess.run(["ogr2ogr", *driver, tmp_path / f"t.{ending}", source], check=True)
    assert "feature 1: " in refused(tmp_path / f"t.{ending}")
    assert len(exported(cluster, tmp_path.name)) == 1


@pytest.mark.parametrize("hole", [[1, 3, 77, 78, 1], [1, 77, 78, 1], [77, 1, 3, 77]])
def test_a_clipped_osm_relation_stops_no_other_area(cluster, refused, tmp_path, hole):
    ways = way(5, [1, 2, 3, 4, 1]) + way(6, hole) + way(7, [1, 3, 4, 1], building="yes")
    path = saved(tmp_path, NODES, ways, relation(3, [5, 6], type="multipolygon", leisure="park"))
    assert "in the relation 3, the way 6 has nodes" in refused(path, "--layer=multipolygons")
    assert [one["properties"]["building"] for one in exported(cluster, tmp_path.name)] == ["yes"]
