"""An export is whole, names what it changes, and harms no other file."""

import json
import resource

import pytest

from bulk.test_bulk import document, exported, load, point
from bulk.test_bulk_formats import export, refusal, there_and_back


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def polygons(id, *parts):
    rings = [[[*ring, ring[0]] for ring in part] for part in parts]
    shape = {"type": "MultiPolygon", "coordinates": rings}
    return point(0, 0, id=id, geometry=shape if rings[1:] else {"type": "Polygon", "coordinates": rings[0]})


@pytest.mark.parametrize("ending", ["shp", "shp.zip"])
@pytest.mark.parametrize("turn", [1, -1])
def test_a_shapefile_keeps_the_holes_of_polygons_with_heights(cluster, tmp_path, name, ending, turn):
    def lake(id, turn, size):
        rings = [[[0, 0, 1], [0, 9, 2], [9, 9, 3], [9, 0, 5]], [[4, 4, 1], [6, 4, 7], [6, 6, 2]]]
        shape = polygons(id, [[position[:size] for position in ring] for ring in rings])
        shape["geometry"]["coordinates"] = [ring[::turn] for ring in shape["geometry"]["coordinates"]]
        return shape

    again, said = there_and_back(
        cluster, name, tmp_path / f"out.{ending}", [lake(1, turn, 3), lake(2, turn, 2)]
    )
    assert again == [lake(1, 1, 3), lake(2, 1, 2)] and "does not keep" not in said


@pytest.mark.parametrize("ending", ["shp", "fgb"])
@pytest.mark.parametrize("missing", [2, 50, 3000])
def test_a_disk_that_fills_at_the_last_write_leaves_no_file(cluster, tmp_path, name, ending, missing):
    features = [point(n / 9, 1, id=n, properties=dict.fromkeys("abcdefghi", "x")) for n in range(200)]
    load(cluster, name, "-", input=document(None, *features))
    export(cluster, name, tmp_path / f"out.{ending}")
    size = max(file.stat().st_size for file in tmp_path.iterdir()) - missing
    (folder := tmp_path / "full").mkdir()

    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))

    refusal(export(cluster, name, folder / f"out.{ending}", check=False, preexec_fn=limit))
    assert not list(folder.iterdir())


@pytest.mark.parametrize(
    ("target", "other"),
    [("shp", "dbf"), ("shp", "qix"), ("dbf", "shp"), ("tsv", "csvt"), ("tab", "map"), ("gpkg", "gpkg-wal")],
)
def test_a_file_with_the_same_stem_is_left_alone(cluster, tmp_path, name, target, other):
    load(cluster, name, "-", input=json.dumps(point(1, 1)))
    (own := tmp_path / f"roads.{other}").write_text("mine")
    assert own.name in refusal(export(cluster, name, tmp_path / f"roads.{target}", check=False))
    assert list(tmp_path.iterdir()) == [own] and own.read_text() == "mine"


@pytest.mark.parametrize(
    ("ending", "value"),
    [("shp", ""), ("shp", " a"), ("csv", ""), ("kml", True), ("gdb", True), ("gdb", 2**40), ("fgb", [1])],
)
def test_a_changed_value_is_named(cluster, tmp_path, name, ending, value):
    load(cluster, name, "-", input=json.dumps(point(1, 1, properties={"width": value})))
    assert '"width"' in export(cluster, name, tmp_path / f"out.{ending}").stderr


def test_walls_that_a_shapefile_cannot_keep_apart_come_back_or_are_named(cluster, tmp_path, name):
    wall, roof = [[0, 0, 0], [1, 0, 0], [1, 0, 5], [0, 0, 5]], [[0, 0, 5], [0, 1, 5], [1, 1, 5], [1, 0, 5]]
    house = polygons(1, [wall], [roof])
    again, said = there_and_back(cluster, name, tmp_path / "out.shp", [house])
    assert again == [house] or "does not keep the geometry" in said


def test_a_comma_in_a_name_costs_no_value_its_spaces(cluster, tmp_path, name):
    features = [point(1, 1, id=1, properties={"a, b": " c"})]
    there_and_back(cluster, name, tmp_path / "out.csv", features)
    assert exported(cluster, f"{name}_again") == features


@pytest.mark.parametrize("ending", ["gpkg", "csv", "fgb"])
def test_only_the_edits_of_an_export_are_listed_as_changes(cluster, live, tmp_path, name, ending):
    fields = [{"name": "A", "width": 3}, {"name": "B"}, {"width": 3.5, "name": "C"}]
    load(
        cluster,
        name,
        "-",
        input=document(None, *(point(1, 1, id=n, properties=one) for n, one in enumerate(fields))),
    )
    export(cluster, name, path := tmp_path / f"out.{ending}")
    live.call("PATCH", f"/collections/{name}/items/2", 204, json={"properties": {"width": 4}})
    edit = live.workspace()
    load(cluster, name, path, "--upsert", "--overwrite-all", "--workspace", edit.get("")["id"])
    assert [change["id"] for change in edit.get("/changes")["changes"]] == [2]
