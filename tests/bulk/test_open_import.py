"""Known issues of import. Only `pytest.fail` is excused."""

import json
import re
import shutil

import pytest
from api.test_undelete_tries import undelete
from cluster import varde
from gis_clients import test_api_qgis
from gis_clients.test_open_qgis import known

from bulk import test_bulk_edited_exports, test_bulk_repeats
from bulk.test_bulk import load, point, write_lines
from bulk.test_bulk_export_identity import send_and_die
from bulk.test_bulk_export_values import Wells, merge_in_qgis
from bulk.test_bulk_formats import export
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


@known("the base does not record which batch stored an edit, so an undo looks like a colleague's correction")
def test_the_edits_of_an_import_that_was_undone_can_be_imported_again(cluster, district):
    houses = district("ndjson")
    houses.edit(1, state="mine")
    undo = re.search("varde revert (.*)", houses.send().stderr)[1].split()
    varde(
        "workspace",
        "commit",
        "--url",
        cluster.url,
        varde("revert", "--url", cluster.url, *undo).stdout.strip(),
    )
    if houses.send("--overwrite").returncode == 0 and houses.states()[1] != "mine":
        pytest.fail("it counts as stored by an earlier import")


@known("an etag is a commit's timestamp, and only a base ties it to an id")
def test_a_copied_etag_replaces_no_other_feature_without_a_base(district):
    houses = district("ndjson")
    houses.path.with_suffix(".ndjson.varde").unlink()
    first = json.loads(houses.path.read_text().splitlines()[0])
    houses.path.write_text(json.dumps(first | {"id": 4, "properties": {"state": "a copy"}}))
    houses.send()
    if houses.states()[4] != "old":
        pytest.fail("the copy has replaced it")


@known("nothing says whether a request that was in flight has landed, once its feature is gone")
def test_an_addition_of_a_killed_import_stays_deleted(district):
    houses = district("ndjson")
    houses.add(point(5, 5, id=5, properties={"state": "new"}))
    send_and_die(houses)
    houses.delete(5)
    houses.send()
    if 5 in houses.states():
        pytest.fail("it is added again")


@test_api_qgis.pytestmark
@known("QGIS saves a null, just as when its user clears the field")
def test_a_merge_in_geojson_keeps_a_number_among_text(cluster, live, tmp_path):
    wells = Wells(cluster, live, tmp_path / "wells.geojson", first={"postcode": 12})
    merge_in_qgis(wells, tmp_path)
    if wells.send().returncode == 0 and '"postcode": 12' not in wells.text():
        pytest.fail("it is cleared")


@known("the file is the one that typing the number would give")
def test_a_zero_that_a_spreadsheet_drops_from_a_csv_file_is_no_edit(cluster, live, tmp_path):
    wells = Wells(cluster, live, tmp_path / "wells.csv")
    wells.save_table(lambda row: row | {"postcode": row["postcode"].lstrip("0")})
    if wells.send().returncode == 0 and "0301" not in wells.text():
        pytest.fail("the postcodes have changed")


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


@known("import is not told whether a collection was undeleted, or restored from an older backup")
def test_a_deleted_addition_is_no_clash_after_an_undeletion(district, live):
    houses = district("ndjson")
    houses.add(point(5, 5, id=5, properties={"state": "new"}))
    assert houses.send().returncode == 0
    houses.delete(5)
    live.call("DELETE", f"/collections/{houses.name}", 204)
    undelete(live, houses.name)
    done = houses.send()
    assert 5 not in houses.states()
    if "a clash" in done.stderr:
        pytest.fail("it is named as a clash")


@known("without etags, only a geometry shows that a row has another's id")
def test_rows_without_geometry_that_are_numbered_anew_replace_no_others(cluster, live, tmp_path):
    name, path = live.collection(ids="client"), tmp_path / "owners.ndjson"
    rows = [point(0, 0, id=id, geometry=None, properties={"number": id}) for id in (1, 2)]
    live.add(name, *rows)
    export(cluster, name, path)
    write_lines(path, [row | {"id": row["id"] - 1} for row in rows])
    load(cluster, name, path, "--upsert", check=False)
    if live.item(name, 1)["properties"] != {"number": 1}:
        pytest.fail("its neighbour has replaced it")
