"""Known issues of archives. See the README."""

import pytest
from api.test_deleting_collections import remove
from api.test_undelete_tries import HOUSE, THROUGH_THE_HOUSE, undelete
from cluster import varde, wait_until
from service import Service, insert, point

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


@pytest.fixture
def undeleted_beside_restored_lines(make_cluster, tmp_path):
    live = Service(make_cluster(nodes=1).url)
    live.collection(id="roads")
    live.collection(id="houses", enforce=True, notCrossedBy=["roads"])
    live.add("houses", HOUSE)
    varde("backup", "--url", live.url, tmp_path / "backup")
    for name in ("houses", "roads"):
        remove(live, name)
    varde("restore", "--url", live.url, tmp_path / "backup", "--collection", "roads", "--as", "roads")
    undelete(live, "houses")
    return live


@pytest.mark.xfail(strict=True, reason="nothing ties a restored collection to the deleted one of its name")
def test_an_undeleted_rule_finds_restored_lines(undeleted_beside_restored_lines):
    undeleted_beside_restored_lines.commit(insert("roads", THROUGH_THE_HOUSE), status=422)
