"""What follows from a majority of wrong clocks. See docs/reference/fault-model.md."""

import time
from datetime import datetime

import pytest
from history_helpers import start_with_a_wrong_clock
from service import Service, point


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it has no other source of the date")
def test_a_commit_has_its_true_date_while_every_clock_is_slow(make_cluster, monkeypatch, tmp_path):
    start_with_a_wrong_clock(monkeypatch, tmp_path, -300)
    live = Service(make_cluster(nodes=1).url)
    wells, before = live.collection(), time.time()
    [well] = live.add(wells, point(1, 1))
    [version] = live.get(f"/collections/{wells}/items/{well}/history")["versions"]
    if datetime.fromisoformat(version["time"]).timestamp() < before - 1:
        pytest.fail("it has the date of the clocks")
