"""No client says that nothing was written of a change that has landed."""

import pytest
import requests
from cluster import varde, wait_until
from relay import LOSE, relay_to
from tablet import client

PLACE = {"type": "Point", "coordinates": [9.5, 47.1]}


def test_a_410_does_not_end_a_doubt(live, roads):
    visits = live.collection()
    with relay_to(live.url) as relay:
        relay.script = [LOSE]
        db = client.Client(relay.url, route=False, patience=0)
        with pytest.raises(client.OutcomeUnknown) as doubt:
            db.transact(lambda tx: [tx.insert(name, PLACE) for name in (roads, visits)])
        live.call("DELETE", f"/collections/{visits}", 204)
        wait_until(lambda: live.call("POST", "/collections", None, json={"id": visits}).ok)
        with pytest.raises(client.OutcomeUnknown, match="deleted collection"):
            doubt.value.retry()
    assert len(live.features(roads)) == 1


def test_a_410_does_not_end_a_commands_doubt(live, roads, monkeypatch):
    def answer(method, *more, send=requests.request, **options):
        reply = send(method, *more, **options)
        if method == "DELETE":
            reply.status_code = 410
        return reply

    monkeypatch.setattr(requests, "request", answer)
    with relay_to(live.url) as relay:
        relay.script = [LOSE]
        done = varde("collection", "delete", "--url", relay.url, roads, f"--confirm={roads}", check=False)
    assert "unknown whether" in done.stderr


@pytest.mark.parametrize("block", ["mirror", "snapshot"])
def test_a_pin_that_cannot_be_released_does_not_hide_a_commit(live, roads, block, monkeypatch):
    def fail(_):
        raise client.Unavailable("unavailable", "the link is down")

    with relay_to(live.url) as relay:
        db = client.Client(relay.url, route=False, patience=0)
        with (
            pytest.warns(match="could not be released"),
            pytest.raises(client.OutcomeUnknown) as doubt,
            db.mirror(roads) if block == "mirror" else db.snapshot(),
        ):
            monkeypatch.setattr(client.pins.Pin, "release", fail)
            relay.script = [LOSE]
            db.transact(lambda tx: tx.insert(roads, PLACE))
        assert doubt.value.retry().ids == live.ids(roads)
