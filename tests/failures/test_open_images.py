"""A known loss after a machine returns from an image that includes its memory."""

from cluster import wait_until
from known import fails_from_here

from failures.test_images import forget_a_commit, start_with_a_commit
from failures.test_lost_disks import names


def test_an_image_whose_clock_is_put_forward_loses_no_commit(make_cluster, tmp_path, request):
    ahead, reverted, behind = start_with_a_commit(make_cluster)
    forget_a_commit(ahead, reverted, behind, tmp_path / "image")
    reverted.start()
    behind.start()
    served = wait_until(lambda: names(behind.url))
    fails_from_here(request, "the note in memory vouches for the old disk, and no time seems lost")
    assert served == {"first", "second"}
