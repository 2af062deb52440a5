"""Known issues of import. Only `pytest.fail` is excused."""

import pytest
import test_bulk_repeats
from cluster import varde
from test_bulk import exported, load, point, write_lines
from test_bulk_markup import gml, line
from test_bulk_repeats import overtaken_by
from test_open_qgis import known

crowded = test_bulk_repeats.crowded


@known("each looks only at its start, and its batches have no condition")
def test_two_imports_that_overlap_in_time_add_a_feature_once(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    with overtaken_by(cluster, tmp_path, [point(50, 50)]) as front:
        varde("import", "--url", front, "--collection", tmp_path.name, tmp_path / "t.geojsonl", check=False)
    if len(exported(cluster, tmp_path.name)) > 1:
        pytest.fail("it is there twice")


@known("the import watches its first feature by a search, which `track` narrows away")
def test_a_narrowed_workspace_clashes_with_an_import_of_the_same_file(cluster, live, roads, tmp_path):
    path = write_lines(tmp_path / "t.geojsonl", [point(50, 50), point(51, 51)])
    edit = live.workspace(track={"area": [50.5, 50.5, 52, 52]})
    load(cluster, roads, path, "--workspace", edit.url.rpartition("/")[2])
    load(cluster, roads, path)
    if edit.call("POST", "/commit", None).ok:
        pytest.fail("every feature is there twice")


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
