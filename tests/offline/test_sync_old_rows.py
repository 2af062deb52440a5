"""What a program read before a sync, or a copy of the file still has, undoes nobody's work."""

import shutil

import pytest
from osgeo import gdal, ogr
from service import delete, line, move, point, update
from tablet import Tablet, by_name, client

from .test_sync_unseen import clashes_of


def test_a_script_that_has_the_file_open_overwrites_nobody(live, roads, tablet):
    with tablet.layer() as layer:
        rows = {row["name"]: row for row in layer}
        live.commit(
            update(roads, rows["a"]["varde_id"], state="paved"), update(roads, rows["b"]["varde_id"], lanes=3)
        )
        tablet.sync()
        for row in rows.values():
            row["lanes"] = 2
            layer.SetFeature(row)
    assert clashes_of(tablet) == {"a": ["/properties/state"], "b": ["/properties/lanes"]}
    assert tablet.sync("theirs").sent == 3


def read_all(tablet):
    return gdal.VectorTranslate("", str(tablet.path), options="-f Memory -preserve_fid")


def test_a_row_that_was_read_before_two_syncs_overwrites_nobody(live, roads, tablet):
    old, read = by_name(live, roads), read_all(tablet)
    for n in (3, 4):
        live.commit(update(roads, old["a"]["id"], lanes=n), move(roads, old["b"]["id"], n, n))
        tablet.sync()
    with tablet.layer() as layer:
        for row in read.GetLayer(0):
            row["state"] = "worn"
            layer.SetFeature(row)
    assert clashes_of(tablet) == {"a": ["/properties/lanes"], "b": ["/geometry"]}
    assert tablet.sync("mine").sent == 5


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_layer_that_was_read_before_a_sync_overwrites_nobody(live, roads, tablet, is_dropped):
    old, read = by_name(live, roads), read_all(tablet)
    live.commit(update(roads, old["a"]["id"], lanes=3), delete(roads, old["b"]["id"]))
    [new] = live.add(roads, line((1, 1), (2, 2), name="new"))
    tablet.sync()
    before = live.features(roads)
    if not is_dropped:
        tablet.sql("DELETE FROM LAYER")
    gdal.VectorTranslate(str(tablet.path), read, accessMode="overwrite" if is_dropped else "append")
    with pytest.raises(client.Conflict) as refusal:
        tablet.sync()
    assert {clash.id for clash in refusal.value.clashes} == {old["a"]["id"], old["b"]["id"], new}
    assert tablet.sync("theirs").sent == 0 and live.features(roads) == before
    tablet.assert_equals(live, bbox="0,0,10,10")


def test_a_cell_that_is_set_back_by_itself_is_a_plain_edit(live, roads, tablet):
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=3))
    live.add(roads, line((1, 1), (2, 2), name="new"))
    tablet.sync()
    tablet.sql("UPDATE LAYER SET lanes = 1 WHERE name = 'a'")
    tablet.remove("new")
    assert tablet.sync().sent == 2


def test_the_edits_that_two_copies_share_stay_undone(live, roads, tablet, tmp_path):
    tablet.change("a", lanes=2)
    tablet.change(None, "LINESTRING(1 1,2 2)", name="new")
    copy = Tablet(tablet.db, shutil.copy(tablet.path, tmp_path / "copy.gpkg"), roads)
    tablet.sync()
    landed = by_name(live, roads)
    live.commit(update(roads, landed["a"]["id"], lanes=1), delete(roads, landed["new"]["id"]))
    before = live.features(roads)
    copy.sync()
    assert live.features(roads) == before
    copy.assert_equals(live, bbox="0,0,10,10")


def test_the_same_edit_in_another_copy_is_its_own(live, roads, tablet, tmp_path):
    copy = Tablet(tablet.db, shutil.copy(tablet.path, tmp_path / "copy.gpkg"), roads)
    for one in (tablet, copy):
        one.change("a", lanes=2)
        one.sync()
        road = by_name(live, roads)["a"]
        assert road["properties"]["lanes"] == 2
        live.commit(update(roads, road["id"], lanes=1))


def save_old_row(tablet, read, name, **values):
    [old] = [row for row in read.GetLayer(0) if row["name"] == name]
    with tablet.layer() as layer:
        row = ogr.Feature(layer.GetLayerDefn())
        row.SetFrom(old)
        row.SetFID(old.GetFID())
        for key, value in values.items():
            row[key] = value
        assert layer.SetFeature(row) == 0


def widened_after_a_read(live, roads, folder, value):
    ids = live.add(roads, *(point(1, 1, name=name, odd=value, lanes=1) for name in "abc"))
    tablet = Tablet(client.Client(live.url), folder / "d.gpkg", roads).check_out()
    read = read_all(tablet)
    live.commit(update(roads, ids[2], odd=3))
    tablet.sync()
    return tablet, read


@pytest.mark.parametrize("is_whole_layer", [False, True])
@pytest.mark.parametrize("value", ["12", "true", True, "2020-01-01T10:00:00Z"])
def test_a_row_that_was_read_before_its_column_was_widened_keeps_its_value(
    live, roads, tmp_path, value, is_whole_layer
):
    tablet, read = widened_after_a_read(live, roads, tmp_path, value)
    if is_whole_layer:
        gdal.VectorTranslate(str(tablet.path), read, accessMode="overwrite")
        tablet.sql("UPDATE LAYER SET lanes = 2 WHERE name = 'a'")
    else:
        save_old_row(tablet, read, "a", lanes=2)
    assert tablet.sync("theirs").sent == 1
    tablet.sql("UPDATE LAYER SET lanes = lanes + 1")
    tablet.sync()
    found = [road["properties"] for _, road in sorted(by_name(live, roads).items())]
    assert repr([(one["odd"], one["lanes"]) for one in found]) == repr([(value, 3), (value, 2), (3, 2)])


@pytest.mark.parametrize(
    ("value", "mended"), [("20200105", "2020-01-05"), ("2020-01-06T10:00:00", "2020-01-06T10:00:00+01:00")]
)
def test_a_date_can_be_mended_in_a_column_that_was_just_widened(live, roads, tmp_path, value, mended):
    tablet, _ = widened_after_a_read(live, roads, tmp_path, value)
    save_old_row(tablet, read_all(tablet), "a", odd=mended, lanes=2)
    tablet.sync()
    assert by_name(live, roads)["a"]["properties"]["odd"] == mended


@pytest.mark.parametrize(("keep", "stored"), [("mine", 14), ("theirs", "12")])
def test_text_that_is_edited_in_a_row_from_before_a_widening_is_a_clash(live, roads, tmp_path, keep, stored):
    tablet, read = widened_after_a_read(live, roads, tmp_path, "12")
    save_old_row(tablet, read, "a", odd="14", lanes=2)
    with pytest.raises(client.Conflict, match="14 there is now a number"):
        tablet.sync()
    tablet.sync(keep)
    assert repr(by_name(live, roads)["a"]["properties"]["odd"]) == repr(stored)


def test_text_that_is_entered_in_a_layer_from_before_a_widening_stays_text(live, roads, tmp_path):
    tablet, read = widened_after_a_read(live, roads, tmp_path, "12")
    layer = read.GetLayer(0)
    [row] = [one for one in layer if one["name"] == "a"]
    row["odd"] = "14"
    layer.SetFeature(row)
    row.SetFID(-1)
    row["varde_id"], row["name"], row["odd"] = None, "new", "16"
    layer.CreateFeature(row)
    gdal.VectorTranslate(str(tablet.path), read, accessMode="overwrite")
    tablet.sync("theirs")
    found = {name: one["properties"]["odd"] for name, one in by_name(live, roads).items()}
    assert found == {"a": "14", "b": "12", "c": 3, "new": "16"}


@pytest.mark.parametrize("has_other_number", [False, True])
def test_a_number_that_is_edited_in_a_layer_from_after_a_widening_stays_one(
    live, roads, tmp_path, has_other_number
):
    tablet, _ = widened_after_a_read(live, roads, tmp_path, "12")
    if has_other_number:
        live.commit(update(roads, by_name(live, roads)["b"]["id"], odd=7))
        tablet.sync()
    read = read_all(tablet)
    for row in list(layer := read.GetLayer(0)):
        row["odd"] = {"a": "12", "c": "4"}.get(row["name"], row["odd"])
        layer.SetFeature(row)
    gdal.VectorTranslate(str(tablet.path), read, accessMode="overwrite")
    assert clashes_of(tablet) == {"a" if has_other_number else "c": ["/properties/odd"]}
    tablet.sync("mine")
    found = [by_name(live, roads)[name]["properties"]["odd"] for name in "ac"]
    assert found == [12 if has_other_number else "12", 4]


def test_a_row_that_differs_only_by_an_old_spelling_is_a_clash(live, roads, tmp_path):
    tablet, read = widened_after_a_read(live, roads, tmp_path, "12")
    save_old_row(tablet, read, "a")
    tablet.sql("UPDATE LAYER SET odd = '12' WHERE name = 'b'")
    assert clashes_of(tablet) == {"a": ["/properties/odd"]}
    assert tablet.sync("mine").sent == 2
    assert [by_name(live, roads)[name]["properties"]["odd"] for name in "ab"] == [12, 12]


@pytest.mark.parametrize(
    "patch",
    [
        {"geometry": {"type": "MultiLineString", "coordinates": [[[1, 1], [2, 2]], [[3, 3], [4, 4]]]}},
        {"geometry": {"type": "LineString", "coordinates": [[1, 1, 5], [2, 3, 6]]}},
        {"properties": {"house": 13}},
        {"properties": {"lit": "partly"}},
        {"properties": {"seen": "in spring"}},
    ],
)
def test_an_old_value_clashes_although_the_new_one_is_of_another_type(live, roads, tmp_path, patch):
    values = {"house": "12", "lit": True, "seen": "2020-01-01T10:00:00+02:00"}
    [id] = live.add(roads, line((1, 1), (2, 2), name="a", lanes=1, **values))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    read = read_all(tablet)
    live.commit(update(roads, id) | {"patch": patch})
    tablet.sync()
    save_old_row(tablet, read, "a", lanes=2)
    contested = [f"/properties/{key}" for key in patch.get("properties", ())] or ["/geometry"]
    assert clashes_of(tablet) == {"a": contested}
