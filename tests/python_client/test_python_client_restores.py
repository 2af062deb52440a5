"""A client is told once that a restore may have lost its commits, whatever it does first."""

import pytest
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from relay import relay_to
from service import Service

from python_client.test_python_client_doubts import PLACE, varde


@pytest.mark.parametrize("first", ["mirror", "sync", "discard"])
def test_what_follows_a_restore_leaves_the_news_to_the_next_read(make_cluster, tmp_path, first):
    old = Service(make_cluster(nodes=1).url)
    wells, file = old.collection(), tmp_path / "wells.gpkg"
    with relay_to(old.url) as relay:
        db = varde.Client(relay.url, route=False)
        mirror = db.mirror(wells)
        db.checkout(file, wells)
        backup = backed_up(old, tmp_path / "backup")
        db.transact(lambda tx: tx.insert(wells, PLACE))
        mirror.sync()
        edit = db.open_workspace("lost")
        relay.node = restore(make_cluster, backup).url
        for _ in range(2):
            if first == "mirror":
                mirror.sync()
                assert mirror.features(wells) == []
            elif first == "sync":
                db.sync(file)
            else:
                edit.discard()
        with pytest.raises(varde.HistoryGone, match="restored"):
            db.search(wells)
        assert len(db.search(wells)) == 0


@pytest.mark.parametrize("has_mirror", [False, True])
def test_a_workspace_that_has_lost_writes_does_not_land_untold(make_cluster, tmp_path, has_mirror):
    old = Service(make_cluster(nodes=1).url)
    wells = old.collection()
    with relay_to(old.url) as relay:
        db = varde.Client(relay.url, route=False)
        mirror, edit = db.mirror(wells), db.open_workspace("two wells")
        edit.transact(lambda tx: tx.insert(wells, PLACE))
        backup = backed_up(old, tmp_path / "backup")
        edit.transact(lambda tx: tx.insert(wells, PLACE))
        relay.node = restore(make_cluster, backup).url
        if has_mirror:
            mirror.sync()
        with pytest.raises(varde.HistoryGone, match="restored"):
            edit.land("merge")
        assert len(db.search(wells)) == 0 and len(edit.changes()) == 1
        edit.land("merge")
        assert len(db.search(wells)) == 1


def test_the_repeat_of_a_commit_that_the_backup_has_gets_its_result(make_cluster, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    wells = old.collection()
    with relay_to(old.url) as relay:
        db = varde.Client(relay.url, route=False)
        edit = db.open_workspace("a well")
        edit.transact(lambda tx: tx.insert(wells, PLACE))
        commit = edit.commit()
        backup = backed_up(old, tmp_path / "backup")
        db.transact(lambda tx: tx.insert(wells, PLACE))
        relay.node = restore(make_cluster, backup).url
        assert edit.commit() == commit
