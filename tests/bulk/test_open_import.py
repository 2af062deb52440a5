"""Known issues of import. Only `pytest.fail` is excused."""

import shutil

import pytest
from api.test_undelete_tries import undelete
from cluster import varde
from gis_clients import test_api_qgis
from gis_clients.test_open_qgis import known
from service import update

from bulk import test_bulk_edited_exports, test_bulk_export_mixed, test_bulk_repeats
from bulk.test_bulk import load, point
from bulk.test_bulk_copied_values import Street
from bulk.test_bulk_export_doubts import await_forgetting, forgetful_district

crowded = test_bulk_repeats.crowded
district = test_bulk_edited_exports.district
houses_in = test_bulk_export_mixed.houses_in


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


@known("once the deletion has left the history, import cannot tell an undeletion from an older backup")
def test_a_long_deleted_addition_is_no_clash_after_an_undeletion(make_cluster, tmp_path):
    houses = forgetful_district(make_cluster, tmp_path)
    houses.add(point(5, 5, id=5, properties={"state": "new"}))
    assert houses.send().returncode == 0
    houses.delete(5)
    await_forgetting(houses, 5)
    houses.live.call("DELETE", f"/collections/{houses.name}", 204)
    undelete(houses.live, houses.name)
    done = houses.send()
    assert 5 not in houses.states()
    if "a clash" in done.stderr:
        pytest.fail("it is named as a clash")


@known("the file spells both alike, and quotes would show in every other program")
def test_a_pasted_number_stays_one_beside_the_same_text(cluster, live, tmp_path):
    street = Street(cluster, live, tmp_path / "houses.shp", "server")
    street.edit("b", house="12")
    if ("b", "'12'") in street.send():
        pytest.fail("it has become text")


@test_api_qgis.pytestmark
@known("QGIS saves it as text, and the file is the same as when that text is meant")
def test_a_number_that_qgis_sets_in_a_mixed_field_of_geojson_stays_one(houses_in, tmp_path):
    houses = houses_in("geojson", [7, "old"])
    houses.edit_in_qgis(tmp_path, 'layer.changeAttributeValue(second.id(), layer.fields().indexOf("v"), 5)')
    houses.send()
    if houses.stored() == '[7, "5"]':
        pytest.fail("it has become text")


@known("under the client's ids it sends upserts, which keep an old value that equals the default")
def test_overwrite_all_removes_a_value_that_equals_the_default(cluster, live, tmp_path):
    fields = {"surface": {"type": "integer", "default": 1}}
    roads = live.collection(ids="client", schema={"properties": fields})
    live.add(roads, point(1, 1, id="a", properties={"lanes": 1}))
    live.commit(update(roads, "a", surface=None))
    varde("export", "--url", cluster.url, "--collection", roads, tmp_path / "old.geojson")
    live.commit(update(roads, "a", surface=1))
    load(cluster, roads, tmp_path / "old.geojson", "--upsert", "--overwrite-all")
    if "surface" in live.item(roads, "a")["properties"]:
        pytest.fail("it has stayed")
