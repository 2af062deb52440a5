"""What a program read before a sync, or a copy of the file still has, undoes nobody's work."""

import shutil

import pytest
from osgeo import gdal
from service import delete, line, move, update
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
