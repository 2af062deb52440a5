"""Known issues of restores. See the README."""

import pytest
from history_helpers import start_with_a_wrong_clock
from service import Service, insert, point

from backup.test_restore_chains import backed_up, lead_of
from backup.test_restored_clients import restore


@pytest.fixture
def days_later(make_cluster, monkeypatch, tmp_path):
    """One of two restores of a backup, once its time has passed a commit of the other."""
    source = Service(make_cluster(nodes=1).url)
    source.collection(id="wells", historySeconds=10**8)
    folder = backed_up(source, tmp_path / "backup")
    twins = [restore(make_cluster, folder) for _ in range(2)]
    behind, ahead = sorted(twins, key=lambda twin: lead_of(Service(twin.url)))
    commit = Service(ahead.url).commit(insert("wells", point(1, 1)))["commit"]
    behind.down()
    start_with_a_wrong_clock(monkeypatch, tmp_path, 8 * 86_400)
    behind.up()
    return Service(behind.url), commit


@pytest.mark.xfail(strict=True, reason="a timestamp without a session does not name its cluster")
def test_a_timestamp_of_another_restore_is_refused_without_a_session(days_later):
    service, foreign = days_later
    service.get("/changes", 410, collections="wells", since=foreign)
