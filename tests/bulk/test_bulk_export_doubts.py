"""Where it is unclear what an export's user meant, or what has become of an earlier round, import says so."""

import re
import shutil
import subprocess

import pytest
from api.test_undelete_tries import undelete
from cluster import VARDE, varde, wait_until
from gis_clients import test_api_qgis
from service import Service, point, update

from bulk import test_bulk_edited_exports
from bulk.test_bulk import exported, load, write_lines
from bulk.test_bulk_edited_exports import District
from bulk.test_bulk_export_identity import Signs, rows_of, send_and_die
from bulk.test_bulk_export_values import Wells, merge_in_qgis
from bulk.test_bulk_formats import export, refusal
from bulk.test_bulk_resume import proxy

district = test_bulk_edited_exports.district
NEW = point(5, 5, state="new") | {"id": 5}


def undo(cluster, done):
    opened = varde("revert", "--url", cluster.url, *re.search("varde revert (.*)", done.stderr)[1].split())
    varde("workspace", "commit", "--url", cluster.url, opened.stdout.strip())


def forgetful_district(make_cluster, folder):
    cluster = make_cluster(nodes=1, recent_window="2s")
    return District(cluster, Service(cluster.url), folder / "district.ndjson")


def await_forgetting(houses, id):
    history = f"/collections/{houses.name}/items/{id}/history"
    wait_until(lambda: houses.live.call("GET", history, None).status_code == 404, 60)


def test_the_edits_of_an_import_that_was_undone_are_clashes_that_they_can_win(cluster, district):
    houses = district("ndjson")
    houses.edit(3, state="earlier")
    assert houses.send().returncode == 0
    houses.edit(1, state="mine")
    houses.add(NEW)
    undo(cluster, houses.send())
    houses.edit(2, state="later")
    assert refusal(houses.send()).count("a clash") == 2
    assert houses.states() == {1: "old", 2: "later", 3: "earlier", 4: "old"}
    for options in (["--overwrite"], []):
        assert houses.send(*options).returncode == 0
        assert houses.states() == {1: "mine", 2: "later", 3: "earlier", 4: "old", 5: "new"}


def test_undone_additions_without_ids_come_back_once(cluster, live, roads, tmp_path):
    signs = Signs(cluster, live, roads, tmp_path / "signs.ndjson")
    added = [point(n, n, text=text) for n, text in enumerate(("yield", "slow", "go"), 2)]
    undo(cluster, signs.send(added))
    assert refusal(signs.send(added)).count("a clash") == 2
    for options in (["--overwrite"], []):
        assert signs.send(added, *options).returncode == 0
        assert signs.texts() == ["go", "slow", "stop", "yield"]


def test_additions_that_a_colleague_has_edited_are_not_taken_for_undone(cluster, live, roads, tmp_path):
    signs = Signs(cluster, live, roads, tmp_path / "signs.ndjson")
    added = [point(n, n, text=text) for n, text in enumerate(("yield", "slow", "go"), 2)]
    assert signs.send(added, "--allow-duplicates").returncode == 0
    live.commit(*(update(roads, one["id"], height=2) for one in live.features(roads)))
    for options in ([], ["--overwrite"]):
        assert signs.send(added, "--allow-duplicates", *options).returncode == 0
        assert signs.texts() == ["go", "slow", "stop", "yield"]


def test_overwriting_one_clash_repeats_no_edit_that_was_set_back(district):
    houses = district("ndjson")
    houses.edit(1, state="mine")
    assert houses.send().returncode == 0
    houses.colleague(1, state="old")
    houses.colleague(2, state="theirs")
    houses.edit(2, state="mine")
    assert "taken back on the map" in refusal(houses.send("--overwrite"))
    assert houses.states() == {1: "old", 2: "mine", 3: "old", 4: "old"}
    assert houses.send("--overwrite").returncode == 0 and houses.states()[1] == "mine"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_removed_addition_causes_one_clash_at_most(district, is_deleted):
    houses = district("ndjson")
    houses.edit(1, state="first")
    without = houses.path.read_text()
    houses.add(NEW)
    assert houses.send().returncode == 0
    houses.path.write_text(without)
    houses.edit(1, state="second")
    if is_deleted:
        houses.delete(5)
    else:
        assert "another copy" in refusal(houses.send()) and houses.send("--overwrite").returncode == 0
    for state in ("third", "fourth"):
        houses.edit(1, state=state)
        assert houses.send().returncode == 0 and houses.states()[1] == state


def test_an_undone_edit_that_the_file_gives_up_is_no_clash(cluster, district):
    houses = district("ndjson")
    houses.edit(1, state="mine")
    undo(cluster, houses.send())
    houses.edit(1, state="old")
    for _ in range(2):
        assert houses.send().returncode == 0 and houses.states()[1] == "old"


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_an_addition_of_a_killed_import_stays_deleted(make_cluster, district, tmp_path, is_forgotten):
    houses = forgetful_district(make_cluster, tmp_path) if is_forgotten else district("ndjson")
    houses.add(NEW)
    send_and_die(houses)
    houses.delete(5)
    if is_forgotten:
        await_forgetting(houses, 5)
    assert "an earlier import added it" in refusal(houses.send()) and 5 not in houses.states()
    assert houses.send("--overwrite").returncode == 0 and 5 in houses.states()


@pytest.mark.parametrize("options", [[], ["--atomic"]])
def test_an_addition_that_a_killed_import_never_stored_is_no_clash(make_cluster, tmp_path, options):
    cluster = make_cluster(nodes=1)
    houses = District(cluster, Service(cluster.url), tmp_path / "district.ndjson")
    houses.add(point(5, 5, state="new", note="x" * 2000) | {"id": 5})

    def kill(_):
        first.kill()
        return False, 503

    with proxy(cluster.url, kill) as url:
        command = [VARDE, "import", "--url", url, "--collection", houses.name, "--upsert", houses.path]
        first = subprocess.Popen([*command, *options])
        assert first.wait(60) == -9
    assert 5 not in houses.states()
    assert houses.send().returncode == 0 and 5 in houses.states()


def test_a_deleted_addition_is_no_clash_after_an_undeletion(district, live):
    houses = district("ndjson")
    houses.add(NEW)
    assert houses.send().returncode == 0
    houses.delete(5)
    live.call("DELETE", f"/collections/{houses.name}", 204)
    undelete(live, houses.name)
    assert houses.send().returncode == 0 and 5 not in houses.states()


@pytest.mark.parametrize("other", ["edit", "addition"])
def test_a_copy_that_lacks_one_stored_edit_replaces_no_other(district, tmp_path, other):
    houses = district("ndjson")
    shutil.copy(houses.path, tmp_path / "tablet")
    houses.edit(1, state="first")
    houses.edit(2, state="first") if other == "edit" else houses.add(NEW)
    assert houses.send().returncode == 0
    shutil.copy(tmp_path / "tablet", houses.path)
    houses.edit(1, state="second")
    assert "another copy of the export (id 1)" in refusal(houses.send()) and houses.states()[1] == "first"


@pytest.mark.parametrize(
    ("given", "saved", "kept"),
    [
        (lambda _: {"geometry": None}, dict, slice(None)),
        (lambda _: {"geometry": None}, dict, slice(2, None)),
        (
            lambda id: {"geometry": point(id / 7, 60 + 1 / 3)["geometry"], "properties": {}},
            lambda row: row | point(*(round(n, 7) for n in row["geometry"]["coordinates"])),
            slice(None),
        ),
    ],
    ids=["no geometry", "the last rows", "rounded"],
)
def test_rows_that_are_numbered_anew_replace_no_others(cluster, live, tmp_path, given, saved, kept):
    name, path = live.collection(ids="client"), tmp_path / "owners.ndjson"
    live.add(name, *(point(0, 0, number=id) | given(id) | {"id": id} for id in (1, 2, 3, 4)))
    export(cluster, name, path)
    before, rows = exported(cluster, name), sorted(rows_of(path), key=lambda row: row["id"])[kept]
    write_lines(path, [saved(row) | {"id": id, "etag": None} for id, row in enumerate(rows)])
    assert "numbered anew" in refusal(load(cluster, name, path, "--upsert", check=False))
    assert exported(cluster, name) == before


@test_api_qgis.pytestmark
def test_a_merge_in_geojson_keeps_a_number_among_text(cluster, live, tmp_path):
    wells = Wells(cluster, live, tmp_path / "wells.geojson", first={"postcode": 12})
    merge_in_qgis(wells, tmp_path)
    assert '"postcode" has been cleared' in refusal(wells.send()) and wells.text() == wells.before


@pytest.mark.parametrize(
    ("given", "saved", "is_meant"),
    [
        ("0301", "301", False),
        ("1.50", "1.5", False),
        ("+4712345678", "4712345678", False),
        ("12E3", "12000", False),
        ("123456789012", "1.23457E+11", False),
        ("1234567890123456789", "1234567890123450000", False),
        ("0301", "302", True),
        ("301", "0301", True),
        ("150", "0150", True),
        ("1.1", "1.10", True),
        ("1234567890123456701", "1234567890123456700", False),
    ],
)
def test_what_a_spreadsheet_makes_of_a_code_is_stored_only_on_request(
    cluster, live, tmp_path, given, saved, is_meant
):
    wells = Wells(cluster, live, tmp_path / "wells.csv", first={"code": given})
    wells.save_table(lambda row: row | {"code": row["code"] and saved})
    if not is_meant:
        assert '"code" has lost digits' in refusal(wells.send()) and wells.text() == wells.before
    load(cluster, wells.name, wells.path, "--upsert", *["--overwrite"] * (not is_meant))
    assert f'"code": "{saved}"' in wells.text()
