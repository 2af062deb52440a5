"""Known issues of import. Only `pytest.fail` is excused."""

import json

import pytest
import test_bulk_repeats
from test_bulk import exported, load, point, write_lines
from test_bulk_markup import gml, line
from test_bulk_repeats import past_the_first_chunk
from test_open_qgis import known

crowded = test_bulk_repeats.crowded


@known("a pipe cannot be read twice")
def test_a_stored_feature_late_in_a_pipe_is_not_added_again(cluster, tmp_path):
    well = point(50, 50)
    load(cluster, tmp_path.name, write_lines(tmp_path / "t.geojsonl", [well]))
    load(
        cluster, tmp_path.name, "-", input="\n".join(map(json.dumps, past_the_first_chunk(well))), check=False
    )
    if sum(one["geometry"] == well["geometry"] for one in exported(cluster, tmp_path.name)) > 1:
        pytest.fail("it is there twice")


@known("each looks only at its start, and neither sees into the other's workspace")
def test_two_imports_that_overlap_in_time_add_a_feature_once(cluster, live, roads, tmp_path):
    path, edit = write_lines(tmp_path / "t.geojsonl", [point(50, 50)]), live.workspace()
    load(cluster, roads, path, "--workspace", edit.url.rpartition("/")[2])
    load(cluster, roads, path, check=False)
    edit.call("POST", "/commit", None)
    if len(live.ids(roads)) > 1:
        pytest.fail("it is there twice")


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
