"""Known issues of checkouts after a restore."""

import shutil
from contextlib import suppress

from backup.test_restore_chains import backed_up
from known import fails_from_here
from service import insert, point, update
from tablet import Tablet, client

from .test_sync_replays import UUID, Story, give_up_a_fix_that_a_split_follows, reshape, road


def test_an_answer_outlasts_the_older_edit_that_another_file_sends_again(make_cluster, tmp_path, request):
    s = Story(make_cluster, tmp_path, road(1, 2, name="a", speed=80))
    first, second = s.tablet, s.check_out()
    first.change("a", speed=30)
    first.sync()
    second.sync()
    second.sql("UPDATE LAYER SET speed = 80")
    second.sync()
    s.restore()
    second.sync("mine")
    first.sync("theirs")
    fails_from_here(request, "an answer that changes nothing leaves no trace")
    assert s.values("speed") == {"a": 80}


def test_a_deletion_asks_about_a_sign_whose_move_to_another_road_was_lost(make_cluster, tmp_path, request):
    s = Story(make_cluster, tmp_path, road(1, 2, name="a"), road(5, 6, name="b"))
    s.live.collection(id="signs", ids="client")
    s.tablet.db.set_reference("signs", "road", "roads", on_delete="cascade")
    s.live.add("signs", point(5.5, 1, road="b") | {"id": "stop"})
    s.backup = backed_up(s.live, tmp_path / "later")
    s.live.commit(update("signs", "stop", road="a"))
    s.tablet.sync()
    s.tablet.remove("b")
    s.tablet.sync()
    s.restore()
    with suppress(client.Conflict):
        s.tablet.sync()
    fails_from_here(request, "a cascade takes a lost time for one that has seen all of the backup")
    assert s.live.ids("signs") == ["stop"]


def test_a_second_lost_commit_meets_a_split_made_after_the_restore(make_cluster, tmp_path, request):
    s = Story(make_cluster, tmp_path, road(1, 2, 3, name="a", speed=80, lanes=1))
    for values in ({"speed": 30}, {"lanes": 2}):
        s.tablet.change("a", **values)
        s.tablet.sync()
    s.restore()
    piece = road(2, 3, name="piece", speed=80, lanes=1) | {"id": "piece"}
    s.live.commit(reshape("roads", "a", road(1, 2)), insert("roads", piece))
    s.tablet.sync("mine")
    fails_from_here(request, "no split is traced from a lost version, not even one after the restore")
    assert s.values("lanes") == {"a": 2, "piece": 2}


def test_an_unedited_copy_brings_back_nothing_that_the_original_undid(make_cluster, tmp_path, request):
    s = Story(make_cluster, tmp_path, road(1, 2, name="a", speed=80))
    s.tablet.change("a", speed=30)
    s.tablet.sync()
    s.tablets.append(copy := Tablet(s.tablet.db, shutil.copy(s.tablet.path, tmp_path / "copy.gpkg"), "roads"))
    s.tablet.change("a", speed=80)
    s.tablet.sync()
    s.restore()
    s.tablet.sync()
    with suppress(client.Conflict):
        copy.sync()
    fails_from_here(request, "nothing tells the cluster that a commit has been made again already")
    assert s.values("speed") == {"a": 80}


def test_theirs_drops_a_later_split_of_that_feature(make_cluster, tmp_path, request):
    s = Story(make_cluster, tmp_path, road(1, 2, 3, name="a", speed=80))
    give_up_a_fix_that_a_split_follows(s)
    fails_from_here(request, "only the cluster can tell which additions are the pieces")
    assert set(s.shapes()) == {"a"}


def test_an_addition_that_never_stayed_in_the_file_keeps_its_uuid(make_cluster, tmp_path, request):
    s = Story(make_cluster, tmp_path, point(1, 1, name="a"), schema=UUID)
    s.tablets.append(tablet := Tablet(s.tablet.db, tmp_path / "part.gpkg", "roads").check_out((0, 0, 3, 3)))
    tablet.change(None, "POINT(9 9)", name="x")
    tablet.sync()
    uuids = s.values("uuid")
    s.restore()
    tablet.sync()
    assert s.values("uuid").keys() == uuids.keys()
    fails_from_here(request, "the file knows a UUID only from a row, or from a later edit of it")
    assert s.values("uuid") == uuids
