"""After a restore, a file sends just what was lost, and only to its own collection."""

import pytest
import requests
from cluster import varde, wait_until
from service import Service, delete, point, update
from staff import Person, Staff
from tablet import Tablet, by_name, client

from .test_sync_interrupted import Killed
from .test_sync_unseen import tablet_of


@pytest.fixture
def restored(make_cluster, tmp_path):
    def restore(source, name):
        varde("backup", "--url", source.url, tmp_path / name)
        target = Service(make_cluster(nodes=1, restore=True).url)
        varde("restore", "--url", target.url, tmp_path / name)
        return target

    return restore


def test_edits_do_not_reach_an_earlier_collection_of_that_name(make_cluster, restored, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    roads = old.collection(ids="client")
    old.add(roads, point(1, 1, name="earlier", lanes=1) | {"id": 1})
    new = restored(old, "backup")
    old.call("DELETE", f"/collections/{roads}", 204)
    wait_until(lambda: old.call("POST", "/collections", None, json={"id": roads, "ids": "client"}).ok)
    old.add(roads, point(2, 2, name="later", lanes=1) | {"id": 1})
    tablet = Tablet(client.Client(old.url), tmp_path / "d.gpkg", roads).check_out()
    tablet.change("later", lanes=2)
    with pytest.raises(client.HistoryGone, match="not the collection"):
        client.Client(new.url).sync(tablet.path)
    assert new.item(roads, 1)["properties"] == {"name": "earlier", "lanes": 1}
    assert tablet.sync().sent == 1


def test_edits_do_not_reach_a_collection_that_was_made_again_without_a_key(make_cluster, restored, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    new = restored(old, "backup")
    for live, name in ((old, "lost"), (new, "other")):
        assert requests.post(f"{live.url}/collections", json={"id": "wells", "ids": "client"}, timeout=30).ok
        live.add("wells", point(1, 1, name=name, lanes=1) | {"id": 1})
    tablet = Tablet(client.Client(old.url), tmp_path / "d.gpkg", "wells").check_out()
    tablet.change("lost", lanes=2)
    with pytest.raises(client.HistoryGone, match="not the collection"):
        client.Client(new.url).sync(tablet.path)
    assert new.item("wells", 1)["properties"] == {"name": "other", "lanes": 1}


def checked_out(live, folder):
    roads = live.collection()
    live.add(roads, *(point(1, 1, name=name, lanes=1) for name in "abc"))
    return Tablet(client.Client(live.url), folder / "d.gpkg", roads).check_out()


def land_and_undo(live, tablet):
    tablet.change("a", lanes=2)
    tablet.change(None, "POINT(2 2)", name="new", lanes=1)
    tablet.remove("c")
    tablet.sync()
    now = by_name(live, tablet.collection)
    live.commit(
        update(tablet.collection, now["a"]["id"], lanes=1), delete(tablet.collection, now["new"]["id"])
    )


def lanes_after_a_sync(live, tablet):
    tablet.db = client.Client(live.url)
    tablet.sync()
    tablet.assert_equals(live)
    return {name: one["properties"]["lanes"] for name, one in by_name(live, tablet.collection).items()}


def test_each_restore_gets_just_the_edits_that_it_lacks(make_cluster, restored, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    tablet = checked_out(old, tmp_path)
    first = restored(old, "monday")
    land_and_undo(old, tablet)
    tablet.change("b", lanes=2)
    assert lanes_after_a_sync(first, tablet) == {"a": 2, "b": 2, "new": 1}
    second = restored(old, "tuesday")  # Its time is above that of the commit at the first.
    assert lanes_after_a_sync(second, tablet) == {"a": 1, "b": 2}
    first.commit(update(tablet.collection, by_name(first, tablet.collection)["b"]["id"], lanes=1))
    assert lanes_after_a_sync(first, tablet)["b"] == 1


def test_an_edit_that_two_restores_in_a_row_have_lost_is_sent_to_both(make_cluster, restored, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    tablet = checked_out(old, tmp_path)
    first = restored(old, "one")
    tablet.change("a", lanes=2)
    tablet.sync()
    second = restored(first, "two")
    for live in (first, second):
        assert lanes_after_a_sync(live, tablet) == {"a": 2, "b": 1, "c": 1}


def test_a_file_that_returns_from_a_drill_sends_only_what_it_did_there(make_cluster, restored, tmp_path):
    live = restored(Service(make_cluster(nodes=1).url), "ancient")
    tablet = checked_out(live, tmp_path)
    land_and_undo(live, tablet)
    drill = restored(live, "fresh")
    tablet.change("b", lanes=2)
    for one in (drill, live):
        assert lanes_after_a_sync(one, tablet) == {"a": 1, "b": 2}


def test_a_cut_off_sync_does_not_repeat_what_the_backup_has(make_cluster, restored, tmp_path, monkeypatch):
    def die(*_):
        raise Killed

    live = Service(make_cluster(nodes=1).url)
    roads = live.collection()
    ids = live.add(roads, *(point(1, 1, name=name, lanes=1) for name in "ab"))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    for name, id in zip("ab", ids, strict=True):
        tablet.change(name, lanes=2)
        with monkeypatch.context() as patch, pytest.raises(Killed):
            patch.setattr(client.ledger.Ledger, "catch_up", die)
            tablet.sync()
        live.commit(update(roads, id, lanes=1))
        live = restored(live, name)
        tablet.db = client.Client(live.url)
    assert tablet.sync().recovered == 0
    assert [one["properties"]["lanes"] for one in live.features(roads)] == [1, 1]
    tablet.assert_equals(live)


def test_edits_await_their_approval_through_a_restore(make_cluster, tmp_path):
    staff = Staff(make_cluster(nodes=1, tls=True))
    roads, tablet = tablet_of(staff.kari, tmp_path)
    tablet.db.require_approval(roads)
    tablet.change("a", lanes=2)
    workspace = tablet.sync().workspace
    staff.root.run("backup", tmp_path / "backup")
    new = make_cluster(nodes=1, tls=True, restore=True)
    authority = str(new.dir / "tls/ca.crt")
    Person(new.url, (new.dir / "tls/root.token").read_text().strip(), authority).run(
        "restore", tmp_path / "backup"
    )
    tablet.db = client.Client(new.url, token=staff.kari.secret, ca_file=authority)
    assert tablet.sync().workspace == workspace
    ola = Person(f"{new.url}/workspaces/{workspace}", staff.ola.secret, authority)
    ola.post("/approval", {"shown": ola.get("/changes")["shown"]})
    done = tablet.sync()
    assert (done.sent, done.recovered) == (1, 0) and tablet.db.search(roads)[0].properties["lanes"] == 2
