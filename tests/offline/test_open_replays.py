"""Known issues of checkouts after a restore."""

from contextlib import suppress

from backup.test_restore_chains import backed_up
from known import fails_from_here
from service import point, update
from tablet import client

from .test_sync_replays import Story, road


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
