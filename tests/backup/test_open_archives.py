"""Known issues of archives. See the README."""

import pytest
from cluster import wait_until
from service import insert, point

from backup.test_archive import spans, start
from backup.test_kept_moments import MOUNTED, with_own_mounts


@pytest.fixture
def unmounted_at_the_leader(make_cluster, tmp_path):
    cluster, live = with_own_mounts(make_cluster, tmp_path)
    live.collection(id="roads")
    start(live, MOUNTED)
    (tmp_path / f"home-{cluster.status()['catalogue']['leader']}/mount").unlink()
    return live


@pytest.mark.xfail(strict=True, reason="only the catalogue's leader writes a link's index")
def test_others_write_for_a_leader_without_the_folder(unmounted_at_the_leader):
    commit = unmounted_at_the_leader.commit(insert("roads", point(1, 1)))["commit"]
    wait_until(lambda: spans(unmounted_at_the_leader)[-1]["to"] >= commit, 10)
