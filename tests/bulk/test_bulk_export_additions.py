"""What is added to an export arrives as it was meant, and import knows later what has become of it."""

import pytest
from osgeo import ogr
from service import point, update

from bulk import test_bulk_edited_exports
from bulk.test_bulk import load, write_lines
from bulk.test_bulk_export_doubts import NEW, await_forgetting, forgetful_district, undo
from bulk.test_bulk_export_identity import Signs, rows_of
from bulk.test_bulk_formats import export, refusal

district = test_bulk_edited_exports.district
ADDED = [point(n, n, text=text) for n, text in enumerate(("yield", "slow", "go"), 2)]


@pytest.mark.parametrize("ending", ["sqlite", "shp", "xlsx", "ods", "gdb", "tab"])
def test_a_copy_in_a_table_keeps_the_types_of_its_original(district, live, ending):
    houses = district(ending)
    source = ogr.Open(str(houses.path), 1)
    layer = source.GetLayer(0)
    copy = layer.GetNextFeature()
    copy.SetFID(-1)
    copy["varde_id"], copy["varde_etag"] = 5, None
    assert layer.CreateFeature(copy) == 0
    del layer, source
    houses.edit(2, tags='{"roof": ["blue"]}')
    for _ in range(2):
        assert houses.send().returncode == 0
        assert live.item(houses.name, 5)["properties"]["tags"] == {"roof": ["red"]}
        assert live.item(houses.name, 2)["properties"]["tags"] == {"roof": ["blue"]}
    if ending == "shp":
        assert live.item(houses.name, 5)["properties"]["a rather long name"] is True


def test_a_copied_etag_replaces_no_other_feature_without_a_base(district, live):
    houses = district("ndjson")
    houses.path.with_suffix(".ndjson.varde").unlink()
    first, second, *_ = sorted(rows_of(houses.path), key=lambda row: row["id"])
    write_lines(houses.path, [first | {"id": 4}, second | {"properties": {"state": "mine"}}])
    assert "exported with another id" in refusal(houses.send("--overwrite"))
    assert houses.states() == {1: "old", 2: "mine", 3: "old", 4: "old"}
    assert live.item(houses.name, 4)["geometry"] != first["geometry"]


def test_an_exported_feature_can_be_sent_back_as_it_is(district, live):
    houses = district("ndjson")
    row = rows_of(houses.path)[0] | {"properties": {"state": "mine"}}
    live.commit(
        {"op": "replace", "collection": houses.name, "id": row["id"], "feature": row, "ifMatch": row["etag"]}
    )
    live.commit(update(houses.name, row["id"]) | {"patch": row})
    assert live.item(houses.name, row["id"])["properties"] == {"state": "mine"}


def test_an_import_of_one_addition_can_be_repeated_after_its_undo(cluster, district):
    houses = district("ndjson")
    houses.add(NEW)
    done = houses.send()
    for _ in range(2):
        undo(cluster, done)
        assert "--overwrite adds it again" in houses.send().stderr and 5 not in houses.states()
        done = houses.send("--overwrite")
        assert done.returncode == 0 and 5 in houses.states()
    assert "--overwrite" not in houses.send().stderr


def test_one_addition_without_an_id_can_be_repeated_too(cluster, live, roads, tmp_path):
    signs = Signs(cluster, live, roads, tmp_path / "signs.ndjson")
    done = signs.send(ADDED[:2])
    for _ in range(2):
        undo(cluster, done)
        assert "--overwrite adds it again" in signs.send(ADDED[:2]).stderr
        done = signs.send(ADDED[:2], "--overwrite")
        assert signs.texts() == ["slow", "stop", "yield"]


def test_overwriting_another_clash_brings_back_no_deleted_addition(district):
    houses = district("ndjson")
    houses.add(NEW)
    assert houses.send().returncode == 0
    houses.delete(5)
    houses.edit(1, state="mine")
    houses.colleague(1, state="theirs")
    for _ in range(2):
        assert houses.send("--overwrite").returncode == 0
        assert houses.states() == {1: "mine", 2: "old", 3: "old", 4: "old"}


@pytest.mark.parametrize("options", [[], ["--allow-duplicates"]])
def test_additions_can_be_repeated_although_their_removal_has_left_the_history(
    make_cluster, tmp_path, options
):
    houses = forgetful_district(make_cluster, tmp_path)
    signs = Signs(houses.cluster, houses.live, houses.live.collection(), tmp_path / "signs.ndjson")
    assert signs.send(ADDED, *options).returncode == 0
    ids = [
        one["id"] for one in signs.live.features(signs.name) if one["properties"]["text"] in ("slow", "go")
    ]
    for id in ids:
        signs.live.call("DELETE", f"/collections/{signs.name}/items/{id}", 204)
    for id in ids:
        await_forgetting(signs, id)
    assert refusal(signs.send(ADDED, *options)).count("a clash") == 2
    for _ in range(2):
        assert signs.send(ADDED, *options, "--overwrite").returncode == 0
        assert signs.texts() == ["go", "slow", "stop", "yield"]


def test_duplicates_that_are_allowed_are_added_by_each_export(cluster, live, roads, tmp_path):
    live.add(roads, point(1, 1, text="stop"))
    for name in ("one", "two"):
        export(cluster, roads, path := tmp_path / f"{name}.ndjson")
        write_lines(path, rows_of(path) + [ADDED[0]] * 2)
        for _ in range(2):
            load(cluster, roads, path, "--upsert", "--allow-duplicates")
    assert len(live.features(roads)) == 5


def test_a_copy_that_lacks_an_addition_which_a_colleague_has_edited_replaces_nothing(
    cluster, live, roads, tmp_path
):
    live.add(roads, point(1, 1, text="stop"))
    export(cluster, roads, path := tmp_path / "signs.ndjson")
    [row] = rows_of(path)
    write_lines(path, [row | {"properties": {"text": "first"}}, ADDED[0]])
    load(cluster, roads, path, "--upsert", "--allow-duplicates")
    [added] = [one for one in live.features(roads) if one["id"] != row["id"]]
    live.commit(update(roads, added["id"], height=2))
    write_lines(path, [row | {"properties": {"text": "second"}}])
    assert "another copy of the export" in refusal(load(cluster, roads, path, "--upsert", check=False))
    assert live.item(roads, row["id"])["properties"] == {"text": "first"}
