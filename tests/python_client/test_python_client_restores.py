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
