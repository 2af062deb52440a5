"""A token's life goes by the clocks of a majority."""

import time
from datetime import datetime

from cluster import wait_until
from history_helpers import start_with_a_wrong_clock
from staff import Staff


def test_one_fast_clock_does_not_lengthen_a_token(make_cluster, monkeypatch, tmp_path):
    staff = Staff(make_cluster(nodes=3, tls=True))
    fast = staff.cluster.nodes[-1]
    fast.stop()
    with monkeypatch.context() as wrong:
        start_with_a_wrong_clock(wrong, tmp_path, 86400)
        fast.start()
    root, body, began = staff.bearer(staff.root.secret), {"role": "editor", "seconds": 600}, time.time()
    wait_until(lambda: root.call("PUT", "/accounts/passing", None, json=body).ok)
    [expires] = [one["expires"] for one in staff.root.get("/accounts")["accounts"] if "expires" in one]
    assert began + 595 < datetime.fromisoformat(expires).timestamp() < time.time() + 605


def test_one_slow_clock_does_not_accept_an_expired_token(make_cluster, monkeypatch, tmp_path):
    staff = Staff(make_cluster(nodes=3, tls=True))
    slow = staff.cluster.nodes[-1]
    slow.stop()
    with monkeypatch.context() as wrong:
        start_with_a_wrong_clock(wrong, tmp_path, -86400)
        slow.start()
    wait_until(lambda: staff.bearer(staff.root.secret).call("GET", "/collections", None).ok)
    passing = staff.hire("passing", node=0, role="editor", seconds=1)
    wait_until(lambda: passing.call("GET", "/collections", None).status_code == 401)
    wait_until(lambda: staff.bearer(passing.secret).call("GET", "/collections", None).status_code == 401)
