"""Changes come into a file that another program has open, and its unsaved edits overwrite none of them."""

import json

import pytest
from cluster import VARDE
from service import delete, move, point, update
from tablet import Tablet, by_name, client

from .test_sync_files import needs_qgis
from .test_sync_unseen import clashes_of


@needs_qgis
def test_changes_come_in_once_qgis_has_stopped_editing_one_of_two_layers(live, roads, tmp_path):
    wells = live.collection()
    a, _ = live.add(roads, *(point(1, 1, name=name, n=0) for name in "ab"))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads)
    tablet.db.checkout(tablet.path, [roads, wells])
    live.commit(update(roads, a, n=9))
    tablet.in_qgis(f"""
import subprocess
layer.rollBack()
wells = QgsVectorLayer("{tablet.path}|layername={wells}", "wells", "ogr")
assert wells.isValid() and layer.startEditing()
change("b", "n", 5)
assert layer.commitChanges()
subprocess.check_output({[str(VARDE), "sync", "--url", live.url, str(tablet.path)]}, env={{}})
del wells
""")
    assert tablet.sql("SELECT n FROM LAYER ORDER BY name") == [(9,), (5,)]


def test_only_edits_of_what_changed_beneath_it_clash(live, roads, tablet):
    old = by_name(live, roads)
    live.commit(
        *(update(roads, old[name]["id"], lanes=3) for name in "abc"), move(roads, old["d"]["id"], 4, 4)
    )
    with tablet.being_edited():
        assert tablet.sync().received == 3  # The point must wait for another type of layer.
        tablet.sql("UPDATE LAYER SET lanes = 1 WHERE name = 'a'")
        tablet.sql("UPDATE LAYER SET state = 'worn' WHERE name = 'b'")
        tablet.sql("DELETE FROM LAYER WHERE name = 'c'")
    with pytest.raises(client.Conflict) as refusal:
        tablet.sync()
    listed = {
        clash.id: (list(clash.contested), clash.base.properties["lanes"], clash.theirs.properties["lanes"])
        for clash in refusal.value.clashes
    }
    assert listed == {old["a"]["id"]: (["/properties/lanes"], 1, 3), old["c"]["id"]: ([""], 1, 3)}
    assert tablet.sync(answers={(roads, old["a"]["id"]): "mine", (roads, old["c"]["id"]): "theirs"}).sent == 2
    assert [by_name(live, roads)[name]["properties"]["lanes"] for name in "abc"] == [1, 3, 3]
    tablet.assert_equals(live, bbox="0,0,10,10")


def test_a_sync_of_the_closed_file_ends_the_doubt(live, roads, tablet):
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=3))
    with tablet.being_edited():
        assert tablet.sync().received == 1
    tablet.sync()
    tablet.change("a", lanes=2)
    assert tablet.sync().sent == 1


@pytest.mark.parametrize("first", [{"x": 1, "y": 1, "z": 1}, []])
def test_an_answer_does_not_cover_other_members_of_an_object(live, roads, tmp_path, first):
    [id] = live.add(roads, point(1, 1, name="a", o=first or None, n=1))
    live.add(roads, point(1, 1, name="b", o=first))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    live.commit(update(roads, id, o={"y": 3}, n=3))
    put = "UPDATE LAYER SET n = 2, o = ? WHERE name = 'a'"
    with tablet.being_edited():
        tablet.sql(put, json.dumps(dict(first, x=2)))
        assert tablet.sync("mine").sent == 1
        tablet.sql(put, json.dumps(dict(first, x=2, z=2)))
    assert clashes_of(tablet) == {"a": ["/properties/o/y"]}


def test_a_dropped_edit_does_not_return_with_an_unsaved_one(live, roads, tablet):
    road = by_name(live, roads)["a"]["id"]
    live.commit(update(roads, road, lanes=3))
    with tablet.being_edited():
        tablet.sql("UPDATE LAYER SET lanes = 5 WHERE name = 'a'")
        assert clashes_of(tablet) == {"a": ["/properties/lanes"]}
        tablet.sync(answers={(roads, road): "theirs"})
        tablet.sql("UPDATE LAYER SET lanes = 6 WHERE name = 'a'")
    assert clashes_of(tablet) == {"a": ["/properties/lanes"]}


def sync_beside_two_layers(live, roads, path, script):
    """`script` begins with an unsaved edit. It has waiting(), which syncs."""
    wells = live.collection()
    a, b, _ = live.add(roads, *(point(1, 1, name=name, n=0) for name in "abc"))
    tablet = Tablet(client.Client(live.url), path, roads)
    tablet.db.checkout(tablet.path, [roads, wells])
    live.commit(update(roads, a, n="many", note="new"), delete(roads, b))
    tablet.in_qgis(f"""
import subprocess
def waiting():
    command = {[str(VARDE), "sync", "--json", "--url", live.url, str(tablet.path)]}
    return json.loads(subprocess.check_output(command, env={{}}))["waiting"]
layer.rollBack()
del layer
layer = QgsVectorLayer(sys.argv[1], "layer", "ogr")
wells = QgsVectorLayer("{tablet.path}|layername={wells}", "wells", "ogr")
assert wells.isValid() and layer.startEditing()
change("c", "n", 5)
{script}
del wells
""")
    return tablet


@needs_qgis
def test_all_comes_in_once_qgis_has_stopped_editing(live, roads, tmp_path):
    script = """
assert waiting() == 2 and layer.commitChanges()
assert waiting() == 0 and layer.startEditing()
change("a", "n", "few")
assert layer.commitChanges()
"""
    assert sync_beside_two_layers(live, roads, tmp_path / "d.gpkg", script).sync().sent == 1
    found = {name: one["properties"] for name, one in by_name(live, roads).items()}
    assert found == {"a": {"name": "a", "n": "few", "note": "new"}, "c": {"name": "c", "n": 5}}


def test_a_program_in_wal_mode_that_cannot_be_seen_may_be_editing(live, roads, tablet, monkeypatch):
    monkeypatch.setattr(client.sharing, "openers_of", lambda _: [])
    live.commit(delete(roads, by_name(live, roads)["a"]["id"]))
    with tablet.being_edited():
        assert tablet.sync().waiting == 1
    assert tablet.sync().received == 1
