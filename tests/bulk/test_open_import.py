"""Known issues of import. Only `pytest.fail` is excused."""

import shutil

import pytest
from gis_clients.test_open_qgis import known

from bulk import test_bulk_edited_exports, test_bulk_repeats
from bulk.test_bulk import load, point
from bulk.test_bulk_markup import gml, line

crowded = test_bulk_repeats.crowded
district = test_bulk_edited_exports.district


@known("the second copy has the very bytes that a second round of edits in the first would have")
def test_two_copies_of_an_export_clash_over_the_same_field(district, tmp_path):
    houses = district("ndjson")
    shutil.copy(houses.path, tmp_path / "tablet")
    houses.edit(1, state="first")
    assert houses.send().returncode == 0
    houses.edit(1, state="second")
    second_round = houses.path.read_bytes()
    shutil.copy(tmp_path / "tablet", houses.path)
    houses.edit(1, state="second")
    assert houses.path.read_bytes() == second_round
    if houses.send().returncode == 0:
        pytest.fail("the later one won")


@known("no index leads from a feature's content to it, and one that has lost its geometry may lie anywhere")
def test_a_record_without_geometry_takes_no_scan_of_the_collection(crowded):
    searches = []
    assert crowded(searches.append, [point(0, 0, geometry=None)]).returncode == 0
    if any("filter=" in target and "bbox=" not in target for target in searches):
        pytest.fail("it filtered every feature")


@known("without a schema, GDAL keeps only one of them")
def test_gml_with_several_geometries_in_a_feature_is_read_without_a_schema(cluster, tmp_path):
    path = gml(tmp_path, line("1 2 3 4") + line("5 6 7 8", name="label"))
    done = load(cluster, tmp_path.name, path, check=False)
    if "several geometries" in done.stderr and done.returncode != 0:
        pytest.fail("it is refused")
    assert done.returncode == 0, done.stderr
