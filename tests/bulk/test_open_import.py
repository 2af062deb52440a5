"""Known issues of import. Only `pytest.fail` is excused."""

import json
import shutil

import pytest
from api.test_undelete_tries import undelete
from gis_clients.test_open_qgis import known
from osgeo import ogr

from bulk import test_bulk_edited_exports, test_bulk_repeats
from bulk.test_bulk import point
from bulk.test_bulk_export_doubts import await_forgetting, forgetful_district, undo
from bulk.test_bulk_export_identity import Signs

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


@known("an etag is a commit's timestamp, and only a base ties it to an id")
def test_a_copied_etag_replaces_no_other_feature_without_a_base(district):
    houses = district("ndjson")
    houses.path.with_suffix(".ndjson.varde").unlink()
    first = json.loads(houses.path.read_text().splitlines()[0])
    houses.path.write_text(json.dumps(first | {"id": 4, "properties": {"state": "a copy"}}))
    houses.send()
    if houses.states()[4] != "old":
        pytest.fail("the copy has replaced it")


@known("no index leads from a feature's content to it, and one that has lost its geometry may lie anywhere")
def test_a_record_without_geometry_takes_no_scan_of_the_collection(crowded):
    searches = []
    assert crowded(searches.append, [point(0, 0, geometry=None)]).returncode == 0
    if any("filter=" in target and "bbox=" not in target for target in searches):
        pytest.fail("it filtered every feature")


@known("a colleague's deletion of it leaves the same map")
def test_an_import_of_one_addition_can_be_repeated_after_its_undo(cluster, district):
    houses = district("ndjson")
    houses.add(point(5, 5, id=5, properties={"state": "new"}))
    undo(cluster, houses.send())
    if houses.send("--overwrite").returncode == 0 and 5 not in houses.states():
        pytest.fail("it counts as stored by an earlier import")


@known("the base lacks the ids that the server made, so edited additions look the same")
def test_additions_with_duplicates_allowed_can_be_repeated_after_their_undo(cluster, live, roads, tmp_path):
    signs = Signs(cluster, live, roads, tmp_path / "signs.ndjson")
    added = [point(n, n, properties={"text": text}) for n, text in enumerate(("yield", "slow", "go"), 2)]
    undo(cluster, signs.send(added, "--allow-duplicates"))
    assert signs.texts() == ["stop", "yield"]
    if signs.send(added, "--allow-duplicates", "--overwrite").returncode == 0 and "go" not in signs.texts():
        pytest.fail("they count as stored by an earlier import")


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


@known("an addition is stored as the file has it")
def test_a_copy_in_a_table_keeps_the_types_of_its_original(district, live):
    houses = district("sqlite")
    source = ogr.Open(str(houses.path), 1)
    layer = source.GetLayer(0)
    copy = layer.GetNextFeature()
    copy.SetFID(-1)
    copy["varde_id"], copy["varde_etag"] = 5, None
    assert layer.CreateFeature(copy) == 0
    del layer, source
    assert houses.send().returncode == 0
    if live.item(houses.name, 5)["properties"]["tags"] != houses.more["tags"]:
        pytest.fail("its object has become text")
