"""An edit that copies of a checkout share lands once, however each has gone on."""

import shutil
import uuid

import pytest
from osgeo import gdal
from service import delete, move, update
from tablet import Tablet, by_name, client

from .test_sync_interrupted import is_killed
from .test_sync_old_rows import read_all
from .test_sync_unseen import clashes_of


def copy_of(tablet, name="copy"):
    return Tablet(tablet.db, shutil.copy(tablet.path, tablet.path.with_stem(name)), tablet.collection)


@pytest.mark.parametrize("keep", ["mine", "theirs"])
def test_shared_edits_that_were_taken_back_are_clashes(live, roads, tablet, keep):
    tablet.change("a", lanes=2)
    tablet.change("c", "LINESTRING(7 7,8 8)")
    tablet.change(None, "LINESTRING(1 1,2 2)", name="new")
    copy, old = copy_of(tablet), by_name(live, roads)
    tablet.change("b", lanes=2)
    tablet.sync()
    live.commit(
        update(roads, old["a"]["id"], lanes=1),
        update(roads, old["c"]["id"]) | {"patch": {"geometry": old["c"]["geometry"]}},
        delete(roads, by_name(live, roads)["new"]["id"]),
    )
    before = live.features(roads)
    with pytest.raises(client.Conflict, match="Another copy of this file has sent"):
        copy.sync()
    assert clashes_of(copy).keys() == {"a", "c", "new"} and live.features(roads) == before
    assert copy.sync(keep).sent == 3 * (keep == "mine")
    assert ("new" in by_name(live, roads)) == (keep == "mine")
    copy.assert_equals(live, bbox="0,0,10,10")


def test_a_copys_own_edits_meet_no_such_clash(live, roads, tablet):
    tablet.change("a", lanes=2)
    copy, old = copy_of(tablet), by_name(live, roads)
    tablet.change("b", lanes=2)
    tablet.sync()
    live.commit(update(roads, old["c"]["id"], lanes=3), move(roads, old["a"]["id"], 3, 3))
    for name in "abc":
        copy.change(name, state="mine")
    copy.change(None, "LINESTRING(1 1,2 2)", name="new")
    assert copy.sync().sent == 4


def test_they_can_be_answered_one_at_a_time(live, roads, tablet):
    for name in "xy":
        tablet.change(None, "LINESTRING(1 1,2 2)", name=name)
    copy = copy_of(tablet)
    tablet.change("b", lanes=2)
    tablet.sync()
    ids = [by_name(live, roads)[name]["id"] for name in "xy"]
    live.commit(*(delete(roads, id) for id in ids))
    assert clashes_of(copy).keys() == {"x", "y"}
    assert clashes_of(copy, answers={(roads, ids[0]): "mine"}).keys() == {"y"}
    assert copy.sync(answers={(roads, ids[1]): "mine"}).sent == 2


def test_a_third_copy_knows_what_the_second_has_sent_in_a_sync_that_was_cut_off(live, roads, tablet):
    tablet.change("a", lanes=2)
    second = copy_of(tablet)
    second.change("b", lanes=2)
    third = copy_of(second, "third")
    third.change("c", lanes=2)
    tablet.sync()
    assert is_killed(second, "reply")
    live.commit(update(roads, by_name(live, roads)["b"]["id"], lanes=1))
    assert clashes_of(third).keys() == {"b"}


def test_copies_of_a_layer_that_was_replaced_whole_know_each_other(live, roads, tablet):
    read = read_all(tablet)
    [row] = [one for one in read.GetLayer(0) if one["name"] == "a"]
    row["lanes"] = 2
    read.GetLayer(0).SetFeature(row)
    gdal.VectorTranslate(str(tablet.path), read, accessMode="overwrite")
    copy = copy_of(tablet)
    tablet.change("b", lanes=2)
    tablet.sync()
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=1))
    assert clashes_of(copy).keys() == {"a"}


@pytest.mark.parametrize("keep", ["mine", "theirs"])
@pytest.mark.parametrize("second_too", [False, True])
def test_a_shared_edit_that_landed_through_a_workspace_stays_undone(
    live, roads, tablet, monkeypatch, second_too, keep
):
    tablet.change("a", lanes=2)
    tablet.change(None, "LINESTRING(1 1,2 2)", name="new")
    copy = copy_of(tablet)
    tablet.change("b", lanes=2)
    monkeypatch.setattr(client.offline, "_LARGEST_BODY", 100)
    tablet.sync()
    if not second_too:
        monkeypatch.undo()
    now = by_name(live, roads)
    live.commit(update(roads, now["a"]["id"], lanes=1), delete(roads, now["new"]["id"]))
    assert clashes_of(copy).keys() == {"a", "new"}
    copy.sync(keep)
    now = by_name(live, roads)
    assert (now["a"]["properties"]["lanes"], "new" in now) == ((2, True) if keep == "mine" else (1, False))


def test_what_was_sent_to_a_workspace_that_has_not_landed_is_no_clash(live, roads, tablet):
    edit = {"collection": roads, "id": by_name(live, roads)["a"]["id"], "base": {"properties": {"lanes": 1}}}
    body = {"edits": [edit | {"mine": {"type": "Feature", "properties": {"lanes": 2}}}]}

    def send(place, status=200):
        headers = {"Varde-Copies": roads, "Idempotency-Key": uuid.uuid4().hex}
        return place.post("/sync", body, status, headers=headers)

    for _ in range(40):
        send(discarded := live.workspace())
        discarded.call("DELETE", "", 204)
    send(live.workspace())
    send(last := live.workspace())
    last.post("/commit")
    live.commit(update(roads, edit["id"], lanes=1))
    assert send(live, 409)["conflicts"][0]["sentByCopy"]
