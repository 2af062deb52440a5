"""A release's checkouts go on with this version. Those of 0.4.0 have columns that QGIS saves unfaithfully."""

import os

import pytest
from cluster import varde, wait_until
from service import Service, line, point, update
from tablet import Tablet, by_name, client

FRAIL = {"number": 10, "ref": "E6", "signs": [{"speed": 50}], "seen": "2024-03-01T00:30:00"}


def tablet_of(live, name, scene):
    return Tablet(client.Client(live.url), scene.folder / f"{name}.gpkg", name)


def check_out(live, name, scene):
    varde("checkout", "--url", live.url, "--collection", name, scene.folder / f"{name}.gpkg")
    return tablet_of(live, name, scene)


def checkout(scene):
    live = Service(scene.start().url)
    live.add(
        live.collection(id="roads"),
        *(line((x, 1), (x + 1, 1), name=name, **FRAIL) for x, name in enumerate("ab")),
        line((5, 5), (6, 6), name="c", number="12B", ref=4),
    )
    check_out(live, "roads", scene)


def reopened(scene):
    live = Service(scene.upgraded().url)
    return live, tablet_of(live, "roads", scene)


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0", "0.6.0"])
def test_this_version_syncs_it(kept, version):
    live, tablet = reopened(kept(checkout, version))
    live.commit(update("roads", by_name(live, "roads")["c"]["id"], ref=5))
    tablet.change("a", number="11")
    tablet.change("b", name="copy", copy=True)
    assert tablet.sync().sent == 2
    assert tablet.sync().sent == 0
    now = by_name(live, "roads")
    assert now["a"]["properties"] == FRAIL | {"name": "a", "number": 11}
    assert now["copy"]["properties"] == FRAIL | {"name": "copy"} and len(now) == 4
    assert tablet.sql("SELECT CAST(ref AS TEXT) FROM LAYER WHERE name = 'c'") == [("5",)]


def test_what_qgis_may_have_changed_by_itself_is_put_back(kept, monkeypatch):
    live, tablet = reopened(kept(checkout, "0.4.0"))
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
    assert set(by_name(live, "roads")) == set("abc")
    tablet.sync()
    now = by_name(live, "roads")
    assert set(now) == set("ac") and now["a"]["properties"] == FRAIL | {"name": "a"}
    tablet.change("a", number=None)
    assert tablet.sync().sent == 1 and "number" not in by_name(live, "roads")["a"]["properties"]


def restored(scene, make_cluster):
    new = Service(make_cluster(nodes=1, restore=True).url)
    varde("restore", "--url", new.url, scene.folder / "backup")
    return new


def checkouts_around_a_backup(scene):
    old = Service(scene.start().url)
    old.add(old.collection(id="earlier", ids="client"), point(1, 1, name="a", n=1) | {"id": 1})
    varde("backup", "--url", old.url, scene.folder / "backup")
    old.add(old.collection(id="later", ids="client"), point(1, 1, name="a", n=1) | {"id": 1})
    for name in ("earlier", "later"):
        check_out(old, name, scene)
    scene.forget_the_cluster()


def test_after_a_restore_its_features_tell_whether_it_has_its_collection(kept, make_cluster):
    new = restored(scene := kept(checkouts_around_a_backup, "0.4.0"), make_cluster)
    new.add(new.collection(id="later", ids="client"), point(2, 2, name="unrelated", n=1) | {"id": 1})
    one, other = (tablet_of(new, name, scene) for name in ("earlier", "later"))
    for tablet in (one, other):
        tablet.change("a", n=2)
    assert one.sync().sent == 1
    with pytest.raises(client.HistoryGone, match="another collection"):
        other.sync()
    assert new.item("later", 1)["properties"]["n"] == 1


def checkouts_after_a_backup(scene):
    old = Service(scene.start().url)

    def add(ids, which, name):
        old.add(f"{which}_{ids}", point(1, 1, name=name, n=1) | ({"id": 1} if ids == "client" else {}))

    for ids in ("server", "client"):
        for which in ("empty", "edited", "replaced"):
            old.collection(id=f"{which}_{ids}", ids=ids)
        add(ids, "edited", "a")
        add(ids, "replaced", "earlier")
    varde("backup", "--url", old.url, scene.folder / "backup")
    for ids in ("server", "client"):
        anew = {"id": f"replaced_{ids}", "ids": ids}
        old.call("DELETE", f"/collections/{anew['id']}", 204)
        wait_until(lambda anew=anew: old.call("POST", "/collections", None, json=anew).ok)
        for which in ("empty", "replaced"):
            add(ids, which, "a")
        for which in ("empty", "edited", "replaced"):
            tablet = check_out(old, f"{which}_{ids}", scene)
            tablet.change("a", n=2)
            varde("sync", "--url", old.url, tablet.path)
    scene.forget_the_cluster()


@pytest.mark.parametrize("ids", ["server", "client"])
def test_it_follows_a_restore_with_layers_that_are_newer_than_the_backup(kept, make_cluster, ids):
    new = restored(scene := kept(checkouts_after_a_backup, "0.4.0"), make_cluster)
    for which in ("empty", "edited"):
        assert tablet_of(new, f"{which}_{ids}", scene).sync("mine").recovered == 1
        assert by_name(new, f"{which}_{ids}")["a"]["properties"]["n"] == 2
    with pytest.raises(client.HistoryGone, match="another collection"):
        tablet_of(new, f"replaced_{ids}", scene).sync("mine")
