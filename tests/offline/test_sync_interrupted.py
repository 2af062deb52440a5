"""A sync that ends anywhere can be repeated: nothing is lost, and nothing applied twice."""

import itertools
from contextlib import closing, contextmanager

import pytest
import requests
from history_helpers import outlast_window
from relay import LOSE, relay_to
from service import Service, delete, point, update
from tablet import Tablet, by_name, client


class Killed(BaseException):
    pass


@contextmanager
def at_each_step(action):
    """Calls it before and after each request, and before each transaction of the file commits."""
    send, transaction = client.transport.Transport.send, client.ledger.Ledger.transaction

    def sending(*arguments, **options):
        action("request")
        reply = send(*arguments, **options)
        action("reply")
        return reply

    @contextmanager
    def committing(ledger):
        with transaction(ledger):
            yield
            action("commit")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(client.transport.Transport, "send", sending)
        patch.setattr(client.ledger.Ledger, "transaction", committing)
        yield


def is_killed(tablet, when, *keep):
    """At the step with that number or name."""
    steps = itertools.count()

    def kill(name):
        if when in (next(steps), name):
            raise Killed

    try:
        with at_each_step(kill):
            tablet.sync(*keep)
    except Killed:
        return True
    return False


def edited_tablet(live, path):
    roads = live.collection()
    live.add(roads, *(point(x, 1, name=name, n=0) for x, name in enumerate("abcd")))
    tablet = Tablet(client.Client(live.url), path, roads).check_out()
    tablet.change("a", n=1)
    tablet.change("b", n=1)
    tablet.remove("c")
    for name in "xy":
        tablet.change(None, "POINT(5 5)", name=name, n=1)
    return roads, tablet


def numbers(live, roads):
    return {name: one["properties"]["n"] for name, one in by_name(live, roads).items()}


def undo_some(live, roads):
    """As a colleague, if the edits have landed. Applying them again would then show."""
    now = by_name(live, roads)
    assert ("x" in now) == ("c" not in now) == (now["a"]["properties"]["n"] == 1)
    return "x" in now and bool(live.commit(update(roads, now["a"]["id"], n=0), delete(roads, now["x"]["id"])))


@pytest.mark.parametrize("edits_again", [False, True])
def test_killed_at_every_step(live, tmp_path, edits_again):
    outcomes = set()
    for step in itertools.count():
        roads, tablet = edited_tablet(live, tmp_path / f"{step}.gpkg")
        tablet.change("d", n=1)
        live.commit(update(roads, by_name(live, roads)["d"]["id"], n=7))
        if not is_killed(tablet, step, "mine"):
            break
        outcomes.add(landed := undo_some(live, roads))
        expected = {"b": 1, "d": 1, "y": 1} | ({"a": 0} if landed else {"a": 1, "x": 1})
        if edits_again:
            tablet.change("b", n=0)
            tablet.change("y", "POINT(6 6)", n=2)
            expected |= {"b": 0, "y": 2}
        done = tablet.sync("mine") if not landed else tablet.sync()
        assert numbers(live, roads) == expected and done.unsent == 0
        assert landed or len({by_name(live, roads)[name]["etag"] for name in "adxy"}) == 1
        tablet.assert_equals(live)
    assert outcomes == {False, True}


def test_a_request_that_was_given_up_never_lands_later(live, tmp_path, monkeypatch):
    roads, tablet = edited_tablet(live, tmp_path / "d.gpkg")
    held_up = []

    def hold_up(_transport, _url, method, target, payload, headers, _seconds):
        held_up.append({"method": method, "url": live.url + target, "data": payload, "headers": headers})
        raise Killed

    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(client.transport.Transport, "_try", hold_up)
        tablet.sync()
    tablet.change("a", n=0)
    tablet.remove("x")
    tablet.sync()
    assert requests.request(**held_up[0], timeout=30).status_code == 409
    assert numbers(live, roads) == {"a": 0, "b": 1, "d": 0, "y": 1}


def test_lost_replies(live, tmp_path):
    roads, tablet = edited_tablet(live, tmp_path / "d.gpkg")
    with relay_to(live.url) as relay:
        relay.script = [LOSE]
        with pytest.raises(client.OutcomeUnknown):
            client.Client(relay.url, route=False, patience=0).sync(tablet.path)
        assert undo_some(live, roads)
        for status in (401, 403, 413, 503):  # None of these says what became of the first try.
            relay.script = [status]
            with pytest.raises(client.VardeError):
                client.Client(relay.url, route=False, patience=0).sync(tablet.path)
        relay.script = [LOSE, LOSE]
        assert client.Client(relay.url, route=False).sync(tablet.path).sent == 5
    assert numbers(live, roads) == {"a": 0, "b": 1, "d": 0, "y": 1}
    tablet.assert_equals(live)


def test_a_repeat_that_the_cluster_has_forgotten_asks_the_user(make_cluster, tmp_path):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1, "retrySeconds": 1})
    (roads, landed), (_, unsent) = (edited_tablet(live, tmp_path / f"{n}.gpkg") for n in range(2))
    assert is_killed(landed, "reply") and is_killed(unsent, "request") and undo_some(live, roads)
    for tablet in (
        landed,
        unsent,
    ):  # A record outlasts its time until a merge, so another key stands in for that.
        with closing(client.ledger.Ledger(str(tablet.path))) as ledger, ledger.transaction():
            ledger.state["batch"]["key"] = "forgotten"
    outlast_window(live, 2)

    assert unsent.sync().sent == 5
    now = by_name(live, roads)
    for answers, left in (({}, "ax"), ({}, "ax"), ({(roads, now["a"]["id"]): "mine"}, "x")):
        with pytest.raises(client.Conflict, match="too old to be remembered") as doubt:
            landed.sync(answers=answers)
        assert sorted(clash.mine.properties["name"] for clash in doubt.value.clashes) == list(left)
    assert by_name(live, roads) == now
    landed.change("y", n=2)
    landed.sync("theirs")
    assert numbers(live, roads) == {"a": 1, "b": 1, "d": 0, "y": 2}
    landed.assert_equals(live)


def test_an_edit_that_is_saved_during_a_sync_stays(live, tmp_path):
    roads, tablet = edited_tablet(live, tmp_path / "d.gpkg")
    live.commit(update(roads, by_name(live, roads)["d"]["id"], n=7))
    with at_each_step(lambda step: step == "reply" and [tablet.change(name, n=3) for name in "adx"]):
        assert tablet.sync().unsent == 3
    with pytest.raises(client.Conflict) as refusal:
        tablet.sync()
    [clash] = refusal.value.clashes
    assert [side.properties["n"] for side in (clash.base, clash.mine, clash.theirs)] == [0, 3, 7]
    tablet.change("d", n=0)
    assert tablet.sync().sent == 2 and numbers(live, roads) == {"a": 3, "b": 1, "d": 7, "x": 3, "y": 1}
    tablet.assert_equals(live)


def test_of_two_syncs_at_once_one_gives_way(live, tmp_path):
    roads, tablet = edited_tablet(live, tmp_path / "d.gpkg")
    others = [tablet.sync]
    with (
        at_each_step(lambda step: step == "request" and others and others.pop()() and undo_some(live, roads)),
        pytest.raises(client.VardeError, match="another sync"),
    ):
        tablet.sync()
    assert tablet.sync().sent == 0 and numbers(live, roads) == {"a": 0, "b": 1, "d": 0, "y": 1}
