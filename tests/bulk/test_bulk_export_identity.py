"""An edit of an export lands once, and on the feature that it was made to."""

import json
import shutil

import pytest
from api.test_undelete_tries import undelete
from osgeo import ogr
from service import Service, point, update

from bulk import test_bulk_edited_exports
from bulk.test_bulk import exported, load, write_lines
from bulk.test_bulk_formats import export, refusal
from bulk.test_bulk_resume import resuming

district = test_bulk_edited_exports.district


def rows_of(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def drop_columns(path, *names):
    source = ogr.Open(str(path), 1)
    layer = source.GetLayer(0)
    for name in names:
        assert layer.DeleteField(layer.GetLayerDefn().GetFieldIndex(name)) == 0


def send_and_die(houses):
    """Leaves the base with the time and the edits that were sent, as a kill at the last reply does."""
    base = houses.path.with_name(f"{houses.path.name}.varde")
    start = base.stat().st_size
    assert houses.send().returncode == 0
    notes = base.read_bytes()
    for _ in range(2):
        start += 8 + int.from_bytes(notes[start : start + 4], "little")
    base.write_bytes(notes[:start])


def test_a_copied_etag_replaces_no_feature_outside_the_export(cluster, district):
    houses = district("ndjson")
    export(cluster, houses.name, houses.path, "--bbox", "0,0,0.3,2")
    houses.add(rows_of(houses.path)[0] | {"id": 4, "properties": {"state": "a new part"}})
    for options in ([], ["--overwrite"]):
        assert "clear its etag" in refusal(houses.send(*options))
    assert houses.states()[4] == "old"


@pytest.mark.parametrize("columns", [["varde_id"], ["varde_id", "varde_etag"]])
def test_the_numbers_of_an_exports_rows_are_not_taken_for_ids(cluster, district, tmp_path, columns):
    houses = district()
    before, houses.path = exported(cluster, houses.name), tmp_path / "east.gpkg"
    export(cluster, houses.name, houses.path, "--bbox", "0.3,0,1,2")
    drop_columns(houses.path, *columns)
    assert "lost its column varde_id" in refusal(houses.send("--overwrite"))
    assert exported(cluster, houses.name) == before


@pytest.mark.parametrize("gap", [0, 17 << 20])
def test_a_copy_does_not_replace_its_original_wherever_it_lies(district, gap):
    houses = district("ndjson")
    rows = rows_of(houses.path)
    copy = json.dumps(rows[-1] | {"properties": {"state": "a copy"}})
    write_lines(houses.path, [copy + " " * gap, *rows])
    assert refusal(houses.send()).count("another feature of the file has its id") == 2
    assert set(houses.states().values()) == {"old"}


def test_edits_reach_an_undeleted_collection_and_no_other_of_its_name(district, live):
    houses = district("ndjson")
    houses.edit(1, state="mine")
    live.call("DELETE", f"/collections/{houses.name}", 204)
    undelete(live, houses.name)
    assert houses.send().returncode == 0 and houses.states()[1] == "mine"
    houses.edit(2, state="mine")
    live.call("DELETE", f"/collections/{houses.name}", 204)
    live.post("/collections", {"id": houses.name, "ids": "client"}, 201)
    live.add(houses.name, {**point(5, 5, state="old"), "id": 2})
    assert "made anew" in refusal(houses.send())
    assert houses.states() == {2: "old"}


def test_overwriting_an_edit_in_doubt_keeps_a_colleagues_other_changes(district, live):
    houses = district("ndjson")
    houses.edit(1, state="first", note="check")
    send_and_die(houses)
    moved = point(9, 9, floors=2)
    live.call("PATCH", f"/collections/{houses.name}/items/1", 204, json=moved)
    houses.edit(1, state="second", note=None)
    assert "a clash" in refusal(houses.send())
    assert houses.send("--overwrite").returncode == 0
    house = live.item(houses.name, 1)
    assert house["geometry"] == moved["geometry"]
    assert house["properties"] == houses.more | {"state": "second", "floors": 2}


def test_a_resumed_import_does_not_repeat_a_merged_edit(cluster, live, roads, tmp_path):
    merged, clashing, waiting = live.add(roads, *(point(x, 1, depth=1) for x in (1, 2, 3)))
    export(cluster, roads, path := tmp_path / "wells.ndjson")
    path.write_text(path.read_text().replace('"depth":1', '"depth":99'))
    live.commit(
        update(roads, merged, dry=True), update(roads, clashing, depth=5), update(roads, waiting, dry=True)
    )
    stopped = load(cluster, roads, path, "--upsert", "--max-refused=0", check=False)
    assert [live.item(roads, id)["properties"]["depth"] for id in (merged, waiting)] == [99, 1]
    live.commit(update(roads, merged, depth=1), update(roads, clashing, depth=1))
    load(cluster, roads, path, "--upsert", *resuming(stopped))
    assert [live.item(roads, id)["properties"]["depth"] for id in (merged, clashing, waiting)] == [1, 99, 99]


def test_an_edit_that_may_have_been_undone_is_not_stored_again_in_silence(district):
    houses = district("ndjson")
    houses.edit(1, state="mine")
    send_and_die(houses)
    houses.colleague(1, state="old")
    assert "an earlier import may have stored" in refusal(houses.send())
    assert houses.states()[1] == "old"


def test_what_has_landed_through_a_workspace_is_not_sent_again(district, live):
    houses, review = district("ndjson"), live.workspace()
    for id in (1, 2):
        houses.edit(id, state="first")
    houses.add(point(5, 5, state="new") | {"id": 5})
    assert houses.send("--workspace", review.get("")["id"]).returncode == 0
    review.post("/commit")
    houses.colleague(1, floors=2)
    houses.colleague(2, state="old")
    houses.delete(5)
    houses.edit(1, state="second")
    for options in ([], ["--overwrite"]):
        assert houses.send(*options).returncode == 0
        assert houses.states() == {1: "second", 2: "old", 3: "old", 4: "old"}
        assert live.item(houses.name, 1)["properties"]["floors"] == 2


class Signs:
    """An export to which one sign has been added and imported, where the server makes the ids."""

    def __init__(self, cluster, live, name, path):
        self.cluster, self.live, self.name, self.path = cluster, live, name, path
        live.add(name, point(1, 1, text="stop"))
        export(cluster, name, path)
        self.exported = rows_of(path)
        assert self.send([point(2, 2, text="yield")]).returncode == 0

    def send(self, added, *options):
        write_lines(self.path, self.exported + added)
        return load(self.cluster, self.name, self.path, "--upsert", *options, check=False)

    def texts(self):
        return sorted(one["properties"]["text"] for one in self.live.features(self.name))


@pytest.fixture
def signs(cluster, live, roads, tmp_path):
    return Signs(cluster, live, roads, tmp_path / "signs.ndjson")


def test_a_new_column_adds_no_feature_again(signs):
    assert signs.send([point(2, 2, cost=None, text="yield")]).returncode == 0
    assert signs.texts() == ["stop", "yield"]


def test_a_second_feature_like_one_that_was_added_is_not_skipped(signs):
    two = [point(2, 2, text="yield")] * 2
    assert "--allow-duplicates" in refusal(signs.send(two))
    for _ in range(2):
        assert signs.send(two, "--allow-duplicates").returncode == 0
        assert signs.texts() == ["stop", "yield", "yield"]


def test_an_edit_of_an_added_feature_does_not_double_it(signs):
    assert "an earlier import added" in refusal(signs.send([point(2, 3, text="slow")]))
    assert signs.texts() == ["stop", "yield"]
    assert signs.send([point(2, 3, text="slow")], "--allow-duplicates").returncode == 0
    assert signs.texts() == ["slow", "stop", "yield"]


def test_writes_that_the_cluster_never_had_are_not_passed_over_as_unedited(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    live, [node] = Service(cluster.url), cluster.nodes
    roads = live.collection()
    [old] = live.add(roads, point(1, 1, by="both"))
    node.stop()
    shutil.copytree(node.data, tmp_path / "image")
    node.start()
    live.commit(update(roads, old, by="apart"))
    live.add(roads, point(2, 2, by="apart"))
    export(cluster, roads, path := tmp_path / "apart.geojson")
    apart = exported(cluster, roads)
    node.stop()
    shutil.rmtree(node.data)
    shutil.move(tmp_path / "image", node.data)
    node.start()
    assert "never had" in refusal(load(cluster, roads, path, "--upsert", check=False))
    load(cluster, roads, path, "--upsert", "--overwrite-all")
    assert exported(cluster, roads) == apart


def test_rows_that_are_numbered_anew_replace_no_other_features(cluster, district):
    houses = district("ndjson")
    before, rows = exported(cluster, houses.name), [row | {"etag": None} for row in rows_of(houses.path)]
    write_lines(houses.path, [row | {"id": row["id"] - 1} for row in rows])
    assert "numbered" in refusal(houses.send()) and exported(cluster, houses.name) == before
    write_lines(houses.path, [row | {"properties": {"state": "mine"}} for row in rows])
    assert houses.send().returncode == 0 and set(houses.states().values()) == {"mine"}


def test_a_new_feature_does_not_replace_one_that_was_removed_from_the_file(district):
    houses = district("ndjson")
    removed, *rows = rows_of(houses.path)
    write_lines(houses.path, [*rows, point(5, 5, state="new") | {"id": removed["id"]}])
    assert "but not its etag" in refusal(houses.send()) and set(houses.states().values()) == {"old"}
