"""An orderly stop beside a dead node. src/replication/tests/custody_test.cc has the narrower orders."""

import pytest
from cluster import notes_of, varde, wait_until
from models.sealed_stop import Model

from failures.test_lost_disks import make_collection, names, put


def test_the_model_is_safe():
    assert Model(entries=0, terms=1, restarts=3).search()[1] == []


# The other two take minutes to break: journal/sealed-stop.md has their bounds.
@pytest.mark.parametrize("rule", ["named custodians", "note spends the seal", "first run"])
def test_the_model_needs_the_rule(rule):
    assert "0 boots from the image" in Model(entries=0, terms=1, restarts=2, loosened=rule).search()[1]


def test_a_majority_serves_after_orderly_reboots_beside_a_dead_node(make_cluster):
    first, second, third = make_cluster().nodes
    assert make_collection(first.url) == put(first.url, "with three") == 201
    wait_until(lambda: varde("status", "--url", first.url, check=False).returncode == 0)
    third.kill()
    wait_until(lambda: put(first.url, "with two") in (201, 409))
    for node in (second, first):
        notes = notes_of(node.pid)
        node.stop()
        for note in notes:
            note.unlink()
        node.start()
        wait_until(lambda node=node: put(first.url, f"after {node.id}") in (201, 409), timeout=5)
    assert names(second.url) == {"with three", "with two", "after 1", "after 2"}

    second.reboot()  # As by a power cut.
    second.start()
    assert put(first.url, "after a power cut") in (503, 504)
