"""Known issues of checkouts after a restore."""

from known import fails_from_here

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
