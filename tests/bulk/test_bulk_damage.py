"""Import and export name what is wrong with a file, and take no odd archive for a damaged one."""

import os
import sqlite3
import struct
import zipfile
import zlib
from contextlib import closing

import pytest
from cluster import ROOT, varde
from gis_clients import test_api_qgis
from osgeo import osr

from bulk import test_bulk_values
from bulk.test_bulk import load, point, write_lines
from bulk.test_bulk_formats import refusal, storage_crs
from bulk.test_bulk_values import converted, packed

read, refused = test_bulk_values.read, test_bulk_values.refused


def replace_in(path, old, new):
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new))
    return path


def shapefile_parts(folder):
    converted(folder / "t.shp")
    return {ending: (folder / f"t{ending}").read_bytes() for ending in (".shp", ".shx", ".dbf", ".prj")}


def test_a_message_of_gdal_that_is_not_utf8_is_passed_on(refused, tmp_path):
    path = converted(tmp_path / "t.shp")
    replace_in(path.with_suffix(".dbf"), b"   0", b"\xe5  0")
    assert "of field t.k" in refused(path)


def test_a_name_that_is_not_utf8_is_the_cause(refused, tmp_path):
    path = converted(tmp_path / "t.gpkg").rename(tmp_path / os.fsdecode(b"bl\xe5.gpkg"))
    assert "is not UTF-8; rename it" in refused(path)


def test_a_zero_byte_in_a_table_spoils_only_its_row(refused, tmp_path):
    (tmp_path / "t.csv").write_text("WKT\nPOINT (1 2)\nPOINT\0(1 2)\n")
    assert "1 of the records could not be stored" in refused(tmp_path / "t.csv")


def test_any_other_failure_of_a_library_is_told_in_one_line(refused, tmp_path):
    content = bytearray(packed(path := tmp_path / "t.zip", {"t.csv": "x,y\n1,2\n"}).read_bytes())
    content[content.index(b"PK\1\2") + 6] = 255
    path.write_bytes(content)
    assert "cannot be converted: zip file version" in refused(path)


def test_a_format_that_cannot_be_made_fails_the_export(cluster, tmp_path):
    load(cluster, tmp_path.name, write_lines(tmp_path / "t.geojsonl", [point(1, 1)]))
    options = ["--url", cluster.url, "--collection", tmp_path.name]
    assert "could not write t.xtf" in refusal(varde("export", *options, tmp_path / "t.xtf", check=False))


@pytest.mark.parametrize("name", ["t.zip", "t.shz"])
def test_a_changed_byte_in_an_archive_is_found(refused, tmp_path, name):
    with zipfile.ZipFile(tmp_path / name, "w") as archive:
        for ending, content in shapefile_parts(tmp_path).items():
            archive.writestr(f"t{ending}", content)
    assert "CRC" in refused(replace_in(tmp_path / name, b"   0", b"   7"))


@test_api_qgis.pytestmark
def test_a_changed_byte_is_found_in_deflate64(tmp_path):
    """Only newer GDALs read it, such as QGIS's. Blocks that are not compressed are as in Deflate."""
    with zipfile.ZipFile(path := tmp_path / "t.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=0) as archive:
        for ending, content in shapefile_parts(tmp_path).items():
            archive.writestr(f"t{ending}", content + b" " * 200_000 * (ending == ".dbf"))
    path.write_bytes(path.read_bytes().replace(b"\x14\0\0\0\x08\0", b"\x15\0\0\0\x09\0"))
    assert {member.compress_type for member in zipfile.ZipFile(path).infolist()} == {9}
    script = f"""
import sys
sys.path += {[str(ROOT / "tools/bulk/converter"), str(ROOT / "clients/python")]}
from varde_converter import archives, library
try:
    archives.check_sums("/vsizip/{{{path}}}/t.shp")
except library.Refusal as refusal:
    print(refusal)
"""
    assert "CRC" not in test_api_qgis.python(tmp_path, "-c", script)
    replace_in(path, b"   0", b"   7")
    assert "CRC" in test_api_qgis.python(tmp_path, "-c", script)


@pytest.mark.parametrize("zipped", [False, True])
def test_a_shapefile_keeps_integers_of_20_digits(read, refused, tmp_path, zipped):
    def holding(*keys):
        path = converted(tmp_path / "t.shp", "-overwrite", count=len(keys))
        fields = b"".join(struct.pack("<11sc4xB15x", name, b"N", 20) for name in (b"n", b"key"))
        rows = "".join(f" {7:20}{key:20}" for key in keys).encode()
        head = struct.pack("<B3xIHH20x", 3, len(keys), 33 + len(fields), 41)
        path.with_suffix(".dbf").write_bytes(head + fields + b"\r" + rows)
        parts = {f"t{end}": path.with_suffix(end).read_bytes() for end in (".shp", ".shx", ".dbf", ".prj")}
        return packed(tmp_path / "t.zip", parts) if zipped else path

    keys = [2**63 + 1, 2**60 + 1, -5]
    assert [one["properties"] for one in read(holding(*keys))] == [{"n": 7, "key": key} for key in keys]
    assert "too long" in refused(holding(2**64 + 1))


def with_unicode_field(name):
    member = zipfile.ZipInfo(name.replace("å", "_"))
    checksum = zlib.crc32(member.filename.encode())
    member.extra = struct.pack("<HHBI", 0x7075, 5 + len(name.encode()), 1, checksum) + name.encode()
    return member


@pytest.mark.parametrize("named", ["data\\t{}".format, lambda ending: with_unicode_field(f"område{ending}")])
def test_an_archive_from_windows_is_read_whole(cluster, read, tmp_path, named):
    ed50 = osr.SpatialReference()
    ed50.ImportFromEPSG(4230)
    table = {".csv": "lon,lat,k\n10,60,0\n", ".csvt": "Real,Real,Integer", ".prj": ed50.ExportToWkt()}
    for parts in (shapefile_parts(tmp_path), table):
        [one] = read(packed(tmp_path / "t.zip", {named(ending): part for ending, part in parts.items()}))
        assert one["properties"] == {"k": 0}
    assert "4230" in storage_crs(cluster, read.name)


@pytest.mark.parametrize("start", ["/", "../", "a//"])
def test_a_zip_whose_members_have_absolute_names_is_read(read, refused, tmp_path, start):
    path, table = tmp_path / "t.zip", "lon,lat,k\n10,60,0\n"
    [one] = read(packed(path, {f"{start}t{end}": part for end, part in shapefile_parts(tmp_path).items()}))
    assert one["properties"] == {"k": 0}
    assert "--layer: t, u" in refused(packed(path, {f"{start}t.csv": table, "u.csv": table}))
    assert "twice" in refused(packed(path, {f"{start}t.csv": table, f"/{start}t.csv": table}))


def test_a_zipped_geopackage_in_wal_mode_is_read_unless_its_log_has_changes(read, refused, tmp_path):
    path, archive = converted(tmp_path / "t.gpkg", "-lco", "SPATIAL_INDEX=NO"), tmp_path / "t.zip"
    with closing(sqlite3.connect(path)) as database:
        database.executescript("PRAGMA journal_mode = WAL; UPDATE t SET k = 7")
        packed(archive, {name: (tmp_path / name).read_bytes() for name in ("t.gpkg", "t.gpkg-wal")})
    assert "-wal file" in refused(archive)
    [one] = read(packed(archive, {"t.gpkg": path.read_bytes()}))
    assert one["properties"] == {"k": 7}
