"""A gateway's error in JSON is not a node's, so it says nothing of what became of a request."""

import pytest
from cluster import varde as command
from relay import LOSE, Gateway

from python_client.test_python_client_doubts import PLACE, db, hasty, relay, varde  # noqa: F401


@pytest.mark.parametrize("script", [[Gateway(503)], [LOSE, Gateway(403)], [LOSE, Gateway(404)]], ids=str)
def test_a_gateways_error_leaves_a_commit_in_doubt(relay, hasty, db, roads, script):  # noqa: F811
    tx = hasty.begin()
    tx.insert(roads, PLACE)
    relay.script = list(script)
    for _ in script:
        with pytest.raises(varde.OutcomeUnknown):
            tx.commit()
    (landed,) = db.search(roads)
    assert tx.commit().ids == [landed.id]


def test_a_gateways_503_leaves_a_command_in_doubt(live, relay):  # noqa: F811
    relay.script, relay.otherwise = [Gateway(503)], Gateway(403)
    done = command("snapshot", "pin", "--url", relay.url, check=False)
    assert len(relay.sent) == 1
    assert done.returncode != 0 and "unknown whether this has been done" in done.stderr
