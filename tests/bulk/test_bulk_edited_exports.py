"""Importing an edited export stores its edits, and undoes nobody else's."""

import json
import re
import shutil

import pytest
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from cluster import varde
from osgeo import ogr
from service import Service, point, update

from bulk.test_bulk import exported, load
from bulk.test_bulk_formats import export, refusal

ENDINGS = ["geojson", "ndjson", "gpkg", "shp", "csv", "xlsx", "ods", "sqlite", "gdb", "tab"]


class District:
    """Four houses, and a file that they were exported to."""

    def __init__(self, cluster, live, path):
        self.cluster, self.live, self.path = cluster, live, path
        self.name = live.collection(ids="client")
        self.more = {"a rather long name": True, "tags": {"roof": ["red"]}}
        live.add(self.name, *({**point(n / 7, 1, state="old", **self.more), "id": n} for n in (1, 2, 3, 4)))
        export(cluster, self.name, path)

    def edit(self, id, **values):
        if self.path.suffix.endswith("json"):
            lines = self.path.read_text().split("\n")
            [at] = [n for n, line in enumerate(lines) if f'"id":{id},' in line]
            feature = json.loads(lines[at].rstrip(","))
            feature["properties"] |= values
            lines[at] = json.dumps(feature, separators=(",", ":")) + "," * lines[at].endswith(",")
            self.path.write_text("\n".join(lines))
            return
        source = ogr.Open(str(self.path), 1)
        layer = source.GetLayer(0)
        [feature] = [one for one in layer if one["varde_id"] == id]
        for key, value in values.items():
            feature[key] = value
        layer.SetFeature(feature)

    def add(self, feature):
        with self.path.open("a") as file:
            print(json.dumps(feature), file=file)

    def colleague(self, id, **values):
        self.live.commit(update(self.name, id, **values))

    def delete(self, id):
        self.live.call("DELETE", f"/collections/{self.name}/items/{id}", 204)

    def send(self, *options):
        return load(self.cluster, self.name, self.path, "--upsert", *options, check=False)

    def states(self):
        return {one["id"]: one["properties"]["state"] for one in exported(self.cluster, self.name)}


@pytest.fixture
def district(cluster, live, tmp_path):
    return lambda ending="gpkg": District(cluster, live, tmp_path / f"district.{ending}")


@pytest.mark.parametrize("ending", ENDINGS)
def test_only_what_was_edited_is_stored(cluster, district, ending):
    houses = district(ending)
    houses.edit(1, state="surveyed")
    houses.colleague(2, state="theirs")
    houses.delete(3)
    expected = exported(cluster, houses.name)
    expected[0]["properties"]["state"] = "surveyed"
    done = houses.send()
    assert done.returncode == 0 and "left as the map has them: 3" in done.stderr, done.stderr
    assert exported(cluster, houses.name) == expected


@pytest.mark.parametrize("ending", ["fgb", "shp.zip", "gml", "kml", "mif", "tsv"])
def test_other_formats_undo_nothing_with_their_base_or_without(district, ending):
    houses = district(ending)
    houses.colleague(2, state="theirs")
    houses.delete(3)
    assert "left as the map has them: 4" in houses.send().stderr
    houses.path.with_name(f"{houses.path.name}.varde").unlink()
    assert ".varde is missing" in refusal(houses.send())
    assert houses.states() == {1: "old", 2: "theirs", 4: "old"}


@pytest.mark.parametrize("options", [[], ["--atomic"]])
def test_a_clash_is_named_and_only_overwritten_on_request(district, live, options):
    houses = district()
    for id in (1, 2, 3):
        houses.edit(id, state="mine")
    houses.colleague(1, floors=2)
    houses.colleague(2, state="theirs", floors=2)
    houses.delete(3)
    houses.colleague(4, state="theirs")
    said = refusal(houses.send(*options))
    assert "changed /properties/state since the export (id 2)" in said and said.count("a clash") == 2
    assert "deleted from the map since the export (id 3)" in said and "--overwrite" in said
    assert houses.states() == {1: "old" if options else "mine", 2: "theirs", 4: "theirs"}
    assert houses.send("--overwrite", *options).returncode == 0
    assert houses.states() == {1: "mine", 2: "mine", 3: "mine", 4: "theirs"}
    assert [live.item(houses.name, id)["properties"]["floors"] for id in (1, 2)] == [2, 2]
    assert houses.send(*options).returncode == 0
    assert houses.send("--overwrite-all", *options).returncode == 0
    assert houses.states()[4] == "old"


def test_an_edit_to_a_renamed_field_reaches_the_property(district, live):
    houses = district("shp")
    houses.edit(1, a_rather_l=0)
    houses.send()
    assert live.item(houses.name, 1)["properties"] == houses.more | {"state": "old", "a rather long name": 0}


def test_a_new_feature_replaces_nothing(district, live):
    houses = district("ndjson")
    for id in (1, 5, 6):
        houses.add({**point(5, 5, state="mine"), "id": id})
    live.add(houses.name, {**point(6, 6, state="theirs"), "id": 6})
    said = refusal(houses.send())
    assert "line 5: another feature of the file has its id" in said and "line 7: a clash" in said
    assert houses.states() == dict.fromkeys((1, 2, 3, 4), "old") | {5: "mine", 6: "theirs"}


def test_the_base_of_a_later_export_is_not_taken_for_the_files_own(cluster, district, tmp_path):
    houses = district()
    houses.edit(1, state="mine")
    shutil.move(houses.path, tmp_path / "tablet")
    houses.colleague(2, state="theirs")
    houses.delete(3)
    export(cluster, houses.name, houses.path)
    shutil.move(tmp_path / "tablet", houses.path)
    assert refusal(houses.send()).count("a clash") == 2
    assert houses.states() == {1: "mine", 2: "theirs", 4: "old"}


def test_an_export_to_standard_output_has_its_versions(cluster, live, roads):
    _, changed, gone = live.add(roads, *(point(n, n, v="old") for n in range(3)))
    text = varde("export", "--url", cluster.url, "--collection", roads).stdout.replace('"old"', '"mine"')
    live.commit(update(roads, changed, v="theirs"))
    live.call("DELETE", f"/collections/{roads}/items/{gone}", 204)
    assert refusal(load(cluster, roads, "-", "--upsert", input=text, check=False)).count("a clash") == 2
    assert sorted(one["properties"]["v"] for one in live.features(roads)) == ["mine", "theirs"]
    load(cluster, roads, "-", "--upsert", "--overwrite", input=text)
    assert [one["properties"]["v"] for one in live.features(roads)] == ["mine"] * 3


def test_a_base_that_does_not_fit_stops_the_import(cluster, district, live):
    houses, other = district(), live.collection(ids="client")
    assert "another collection" in refusal(load(cluster, other, houses.path, "--upsert", check=False))
    load(cluster, other, houses.path, "--upsert", "--overwrite-all")
    assert exported(cluster, other) == exported(cluster, houses.name)
    base = houses.path.with_suffix(".gpkg.varde")
    for content, reason in ((base.read_bytes()[:-9], "damaged"), (b"notes", "was not written by")):
        base.write_bytes(content)
        assert reason in refusal(houses.send())


@pytest.mark.parametrize(("ending", "options"), [("gpkg", []), ("shp", ["--atomic"])])
def test_a_file_can_be_edited_and_imported_again(district, live, ending, options):
    houses = district(ending)
    houses.colleague(1, floors=2)
    for state in ("new", "newer", "old"):
        houses.edit(1, state=state)
        assert houses.send(*options, *["--overwrite"] * (state == "old")).returncode == 0
        assert live.item(houses.name, 1)["properties"] == houses.more | {"state": state, "floors": 2}
    houses.colleague(1, state="theirs")
    assert houses.send(*options).returncode == 0 and houses.states()[1] == "theirs"


@pytest.mark.parametrize("lands", [False, True])
def test_an_edit_that_may_have_landed_is_not_taken_back_in_silence(district, live, lands):
    houses, edit = district("ndjson"), live.workspace()
    houses.edit(1, state="new")
    assert houses.send("--workspace", edit.get("")["id"]).returncode == 0
    if lands:
        edit.post("/commit")
    houses.edit(1, state="old")
    assert ("a clash" in houses.send().stderr) == lands
    houses.edit(1, state="new")
    assert houses.send().returncode == 0 and houses.states()[1] == "new"


def test_a_feature_that_was_added_without_an_id_is_not_added_again(cluster, live, roads, tmp_path):
    live.add(roads, point(0, 0))
    export(cluster, roads, path := tmp_path / "roads.ndjson")
    for count in (2, 3):
        path.write_text(path.read_text() + json.dumps(point(count, 1)) + "\n")
        load(cluster, roads, path, "--upsert")
        assert len(live.ids(roads)) == count


@pytest.mark.parametrize("ending", ["ndjson", "gpkg"])
def test_a_second_copy_of_an_export_does_not_undo_the_first(district, tmp_path, ending):
    houses = district(ending)
    shutil.copy(houses.path, tmp_path / "tablet")
    for id in (1, 2):
        houses.edit(id, state="first")
    assert houses.send().returncode == 0
    shutil.copy(tmp_path / "tablet", houses.path)
    houses.edit(2, **{"a rather long name": False})
    houses.edit(3, state="second")
    assert refusal(houses.send()).count("another copy of the export") == 2
    assert houses.states() == {1: "first", 2: "first", 3: "second", 4: "old"}


@pytest.mark.parametrize("filling", [b"", b"\0"], ids=["cut", "zeros"])
def test_an_import_may_be_killed_while_it_writes_to_the_base(district, filling):
    houses = district("ndjson")
    base = houses.path.with_suffix(".ndjson.varde")
    before = base.stat().st_size
    houses.edit(1, state="mine")
    houses.send()
    written = base.read_bytes()
    for size in range(before + 1, len(written), 23):
        base.write_bytes(written[:size] + filling * (len(written) - size))
        assert houses.send().returncode == 0
        assert "left as the map has them: 4" in houses.send().stderr


def test_an_import_of_edits_can_be_resumed_after_its_end(district):
    houses = district("ndjson")
    houses.edit(1, state="mine", long_enough_for_advice="x" * 2**20)
    houses.edit(2, state="mine")
    houses.colleague(2, state="theirs")
    resume = re.search(r"--resume \S+", refusal(houses.send()))[0].split()
    houses.colleague(2, state="old")
    assert houses.send(*resume).returncode == 0
    assert houses.states() == {1: "mine", 2: "mine", 3: "old", 4: "old"}
    houses.edit(3, state="mine")
    assert "the input has changed" in refusal(houses.send(*resume))


def test_a_deleted_feature_comes_back_once_and_with_its_id(cluster, live, roads, tmp_path):
    [gone] = live.add(roads, point(0, 0, v="old"))
    export(cluster, roads, path := tmp_path / "roads.ndjson")
    live.call("DELETE", f"/collections/{roads}/items/{gone}", 204)
    feature = json.loads(path.read_text())
    for value in ("new", "newer"):
        path.write_text(json.dumps(feature | point(100, 50, v=value)))
        load(cluster, roads, path, "--upsert", "--overwrite")
        found = live.features(roads, bbox="99,49,101,51")
        assert [(one["id"], one["properties"]["v"]) for one in found] == [(gone, value)]


def test_a_feature_that_has_lost_its_version_is_not_doubled(cluster, live, roads):
    ids = live.add(roads, point(0, 0, v="old"), point(1, 1, v="old"))
    first, second = json.loads(varde("export", "--url", cluster.url, "--collection", roads).stdout)[
        "features"
    ]
    second |= {"etag": None, "properties": {"v": "new"}}
    done = load(
        cluster, roads, "-", "--upsert", input=f"{json.dumps(first)}\n{json.dumps(second)}", check=False
    )
    assert live.ids(roads) == sorted(ids) and "a clash" in refusal(done)


def test_the_export_of_a_workspace_does_not_reach_the_map_in_part(cluster, district, live):
    houses, edit = district("ndjson"), live.workspace()
    edit.commit(update(houses.name, 1, state="planned"))
    inside = "--workspace", edit.get("")["id"]
    varde("export", "--url", cluster.url, "--collection", houses.name, *inside, houses.path)
    houses.edit(2, state="mine")
    assert "the open workspace" in refusal(houses.send())
    assert houses.send(*inside).returncode == 0
    edit.post("/commit")
    houses.edit(3, state="mine")
    assert houses.send().returncode == 0
    assert houses.states() == {1: "planned", 2: "mine", 3: "mine", 4: "old"}


def test_edits_reach_a_restore_of_their_cluster_and_no_other(make_cluster, tmp_path):
    lost, stranger = make_cluster(nodes=1), make_cluster(nodes=1)
    houses = District(lost, Service(lost.url), tmp_path / "district.ndjson")
    load(stranger, houses.name, houses.path)
    houses.colleague(3, state="theirs")
    folder = backed_up(houses.live, tmp_path / "backup")
    houses.edit(1, state="after the backup")
    assert houses.send().returncode == 0
    houses.edit(2, state="mine")
    houses.cluster = stranger
    assert "another collection or cluster" in refusal(houses.send())
    houses.cluster = restore(make_cluster, folder)
    assert houses.send().returncode == 0
    assert houses.states() == {1: "after the backup", 2: "mine", 3: "theirs", 4: "old"}


def test_a_file_that_was_saved_unreadably_is_not_said_to_lack_ids(district):
    houses = district("ndjson")
    houses.path.write_text(houses.path.read_text().replace("old", "blå"), encoding="latin-1")
    assert "not UTF-8" in refusal(houses.send())
