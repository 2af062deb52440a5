"""A checkout by 0.4.0 goes on with this version, in its columns that QGIS does not save faithfully."""

import os

import pytest
from cluster import varde, wait_until
from service import Service, line, point
from tablet import Tablet, by_name, client

from .releases import V040

FRAIL = {"number": 10, "ref": "E6", "signs": [{"speed": 50}], "seen": "2024-03-01T00:30:00"}


def old_checkout(live, roads, folder):
    with V040.installed():
        varde("checkout", "--url", live.url, "--collection", roads, folder / f"{roads}.gpkg")
    return Tablet(client.Client(live.url), folder / f"{roads}.gpkg", roads)


@pytest.fixture
def tablet(live, roads, tmp_path):
    live.add(
        roads,
        *(line((x, 1), (x + 1, 1), name=name, **FRAIL) for x, name in enumerate("ab")),
        line((5, 5), (6, 6), name="c", number="12B", ref=4),
    )
    return old_checkout(live, roads, tmp_path)


def test_either_version_syncs_it(live, roads, tablet):
    tablet.change("a", number="11")
    tablet.change("b", name="copy", copy=True)
    assert tablet.sync().sent == 2
    tablet.change(None, "LINESTRING(1 1,2 2)", name="new")
    with V040.installed():
        assert "Sent 1 edit " in varde("sync", "--url", live.url, tablet.path).stdout
    assert tablet.sync().sent == 0
    now = by_name(live, roads)
    assert now["a"]["properties"] == FRAIL | {"name": "a", "number": 11}
    assert now["copy"]["properties"] == FRAIL | {"name": "copy"} and len(now) == 5


def test_what_qgis_may_have_changed_by_itself_is_put_back(live, roads, tablet, monkeypatch):
    if "QGIS_PREFIX_PATH" in os.environ:
        monkeypatch.setenv("TZ", "Europe/Oslo")
        tablet.in_qgis("merge('a', 'b')")
    else:
        tablet.remove("b")
        tablet.sql(
            "UPDATE LAYER SET number = NULL, ref = NULL, signs = ?, seen = ? WHERE name = 'a'",
            r'"[{\"speed\":50}]"',
            "2024-02-29T23:30:00.000Z",
        )
    with pytest.raises(client.VardeError, match=r"nothing was sent.*number = null at fid"):
        tablet.sync()
    assert set(by_name(live, roads)) == set("abc")
    tablet.sync()
    now = by_name(live, roads)
    assert set(now) == set("ac") and now["a"]["properties"] == FRAIL | {"name": "a"}
    tablet.change("a", number=None)
    assert tablet.sync().sent == 1 and "number" not in by_name(live, roads)["a"]["properties"]


def test_after_a_restore_its_features_tell_whether_it_has_its_collection(make_cluster, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    kept = old.collection(ids="client")
    old.add(kept, point(1, 1, name="a", n=1) | {"id": 1})
    varde("backup", "--url", old.url, tmp_path / "backup")
    later = old.collection(ids="client")
    old.add(later, point(1, 1, name="a", n=1) | {"id": 1})
    one, other = (old_checkout(old, roads, tmp_path) for roads in (kept, later))
    new = Service(make_cluster(nodes=1, restore=True).url)
    varde("restore", "--url", new.url, tmp_path / "backup")
    new.add(new.collection(id=later, ids="client"), point(2, 2, name="unrelated", n=1) | {"id": 1})
    for tablet in (one, other):
        tablet.db = client.Client(new.url)
        tablet.change("a", n=2)
    assert one.sync().sent == 1
    with pytest.raises(client.HistoryGone, match="another collection"):
        other.sync()
    assert new.item(later, 1)["properties"]["n"] == 1


@pytest.mark.parametrize("ids", ["server", "client"])
def test_it_follows_a_restore_with_layers_that_are_newer_than_the_backup(make_cluster, tmp_path, ids):
    def well(name):
        return point(1, 1, name=name, n=1) | ({"id": 1} if ids == "client" else {})

    old = Service(make_cluster(nodes=1).url)
    empty, edited, replaced = (old.collection(ids=ids) for _ in range(3))
    old.add(edited, well("a"))
    old.add(replaced, well("earlier"))
    varde("backup", "--url", old.url, tmp_path / "backup")
    old.call("DELETE", f"/collections/{replaced}", 204)
    wait_until(lambda: old.call("POST", "/collections", None, json={"id": replaced, "ids": ids}).ok)
    for wells in (empty, replaced):
        old.add(wells, well("a"))
    tablets = [old_checkout(old, wells, tmp_path) for wells in (empty, edited, replaced)]
    new = Service(make_cluster(nodes=1, restore=True).url)
    varde("restore", "--url", new.url, tmp_path / "backup")
    for tablet in tablets:
        tablet.change("a", n=2)
        with V040.installed():
            varde("sync", "--url", old.url, tablet.path)
        tablet.db = client.Client(new.url)
    for tablet in tablets[:2]:
        assert tablet.sync("mine").recovered == 1
        assert by_name(new, tablet.collection)["a"]["properties"]["n"] == 2
    with pytest.raises(client.HistoryGone, match="another collection"):
        tablets[2].sync("mine")
