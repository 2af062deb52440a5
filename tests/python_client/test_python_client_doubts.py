"""The Python client writes what it was given, where it was told to, and says truly what became of it."""

import http.client
import multiprocessing
import socket
import ssl
import sys

import pytest
import requests
from cluster import ROOT
from cluster import varde as command
from relay import LOSE, relay_to

sys.path.insert(0, str(ROOT / "clients/python"))

import varde

PLACE = {"type": "Point", "coordinates": [9.5, 47.1]}


@pytest.fixture
def db(live):
    return varde.Client(live.url)


@pytest.fixture
def relay(live):
    with relay_to(live.url) as started:
        yield started


@pytest.fixture
def hasty(relay):
    return varde.Client(relay.url, route=False, patience=0)


@pytest.mark.parametrize("status", [401, 403, 408, 413, 503])
def test_a_commit_stays_in_doubt_until_the_cluster_has_answered(relay, hasty, db, roads, status):
    tx = hasty.begin()
    tx.insert(roads, PLACE)
    relay.script = [LOSE, status]
    for _ in range(2):
        with pytest.raises(varde.OutcomeUnknown):
            tx.commit()
    tx.count(roads)
    with pytest.raises(ValueError, match="may have been committed"):
        tx.insert(roads, PLACE)
    assert tx.commit().ids == [found.id for found in db.search(roads)]


@pytest.mark.parametrize("route", [False, True])
def test_a_token_function_that_fails_leaves_a_commit_in_doubt(relay, db, roads, monkeypatch, route):
    # The list of nodes is always due, and shows no way round the relay.
    monkeypatch.setattr("varde.transport._FEW_NODES_SECONDS", 0)
    monkeypatch.setattr("varde.routing.Routes.learn_nodes", lambda *_: 1)
    is_reachable = False

    def token():
        if relay.sent and not is_reachable:
            raise ConnectionError("no provider")
        return ""

    relay.script = [LOSE]
    with pytest.raises(varde.OutcomeUnknown, match="no provider") as raised:
        varde.Client(relay.url, route=route, token=token).transact(lambda tx: tx.insert(roads, PLACE))
    is_reachable = True
    assert raised.value.retry().ids == [found.id for found in db.search(roads)]


def test_following_from_now_begins_at_the_call(db, roads):
    feed = db.follow(roads, "now")
    added = db.transact(lambda tx: tx.insert(roads, PLACE)).ids
    assert [change.id for change in next(feed)] == added


def test_a_proxys_503_does_not_say_that_nothing_was_written(relay, hasty, roads):
    tx = hasty.begin()
    tx.insert(roads, PLACE)
    relay.script = [503]
    with pytest.raises(varde.OutcomeUnknown):
        tx.commit()


def test_a_health_check_may_wait_behind_the_clients_own_upload(relay, hasty, db, roads):
    tx = hasty.begin()
    tx.insert(roads, PLACE, {"survey": "x" * 300_000})
    relay.stalls, relay.health_stall = [4], 1.5
    assert tx.commit().ids == [found.id for found in db.search(roads)]


def test_one_silent_connection_discredits_the_idle_ones(live, db, roads, monkeypatch):
    """As when a firewall has forgotten them all."""
    monkeypatch.setattr("varde.transport._REPLY_SECONDS", 0.5)
    monkeypatch.setattr("varde.transport._WIDE_REPLY_SECONDS", 10)
    client = varde.Client(live.url, route=False, patience=5)
    with socket.create_server(("127.0.0.1", 0)) as void:
        forgotten = [http.client.HTTPConnection(*void.getsockname()) for _ in range(3)]
        client._transport._idle[live.url] = forgotten
        tx = client.begin()
        tx.insert(roads, PLACE)
        assert tx.commit().ids == [found.id for found in db.search(roads)]


def test_a_stalled_first_try_is_left_and_a_slow_second_awaited(relay, db, roads, monkeypatch):
    monkeypatch.setattr("varde.transport._REPLY_SECONDS", 0.5)
    tx = varde.Client(relay.url, route=False).begin()
    tx.insert(roads, PLACE)
    relay.stalls = [3600, 2.5, *[3600] * 100]
    assert tx.commit().ids == [found.id for found in db.search(roads)]
    assert len(relay.sent) == 1


def test_tries_grow_until_one_outlasts_a_long_request(relay, db, roads, monkeypatch):
    monkeypatch.setattr("varde.transport._REPLY_SECONDS", 0.2)
    monkeypatch.setattr("varde.transport._WIDE_REPLY_SECONDS", 0.5)
    tx = varde.Client(relay.url, route=False, patience=8).begin()
    tx.insert(roads, PLACE)
    relay.stalls = [1.5] * 100
    assert tx.commit().ids == [found.id for found in db.search(roads)]


def test_those_of_a_landing_grow_beyond_its_patience(relay, db, roads, monkeypatch):
    edit = varde.Client(relay.url, route=False).open_workspace("long")
    edit.transact(lambda tx: tx.insert(roads, PLACE))
    monkeypatch.setattr("varde.transport._WIDE_REPLY_SECONDS", 1)
    monkeypatch.setattr("varde.workspace._COMMIT_PATIENCE_SECONDS", 0)
    relay.stalls = [2.5] * 100
    assert edit.commit()
    assert len(db.search(roads)) == 1


def test_a_slow_reply_is_awaited_on_a_new_tls_connection(live, db, roads, tmp_path, monkeypatch):
    """A server's session tickets come at once, and are not the start of its reply."""
    monkeypatch.setattr("varde.transport._STALL_SECONDS", 1)
    command("certs", "--dir", tmp_path, "127.0.0.1")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "127.0.0.1/node.crt", tmp_path / "127.0.0.1/node.key")
    with relay_to(live.url, tls) as relay:
        tx = varde.Client(relay.url, route=False, patience=5, ca_file=str(tmp_path / "ca.crt")).begin()
        tx.insert(roads, PLACE)
        relay.stalls = [2.5] * 100
        assert tx.commit().ids == [found.id for found in db.search(roads)]


def test_a_large_write_gets_a_second_try_although_its_first_outlasts_the_patience(
    relay, db, roads, monkeypatch
):
    monkeypatch.setattr("varde.transport._REPLY_SECONDS", 0.5)
    monkeypatch.setattr("varde.transport._WIDE_REPLY_SECONDS", 15)
    tx = varde.Client(relay.url, route=False, patience=2).begin()
    tx.insert(roads, PLACE, {"text": "x" * 32_000})
    relay.stalls = [3600]
    assert tx.commit().ids == [found.id for found in db.search(roads)]


def test_a_workspaces_commit_stays_in_doubt(relay, hasty, db, roads, monkeypatch):
    monkeypatch.setattr("varde.workspace._COMMIT_PATIENCE_SECONDS", 0)
    edit = hasty.open_workspace("doubt")
    edit.transact(lambda tx: tx.insert(roads, PLACE))
    relay.script = [LOSE, 503]
    for _ in range(2):
        with pytest.raises(varde.OutcomeUnknown):
            edit.commit()
    edit.commit()
    assert db.count(roads) == 1


def test_a_late_try_undoes_no_later_call(relay, hasty, live, roads):
    hasty.keep_history(roads, 60)
    (late,) = relay.sent
    hasty.keep_history(roads, 86400)
    assert requests.Session().send(late).ok
    assert live.get(f"/collections/{roads}")["historySeconds"] == 86400


def test_no_token_is_sent_without_tls(relay, roads, monkeypatch):
    monkeypatch.setenv("VARDE_TOKEN", "kari.secret")
    varde.Client(relay.url, route=False).keep_history(roads, 60)
    assert ["Authorization" in request.headers for request in relay.sent] == [False]


def test_the_address_of_a_workspace_is_refused(db):
    with pytest.raises(ValueError, match="workspace"):
        varde.Client(db.open_workspace("private").url)


def test_a_child_process_has_connections_of_its_own(db, roads):
    ids = db.transact(lambda tx: [tx.insert(roads, PLACE) for _ in range(4)]).ids

    def read(wanted):
        assert all(db.get(roads, wanted).id == wanted for _ in range(100))

    for wanted in ids:
        read(wanted)
    children = [multiprocessing.get_context("fork").Process(target=read, args=(one,)) for one in ids]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4


def test_a_write_is_taken_as_it_is_at_the_call(db, roads):
    tx, shape, tags = db.begin(), {"type": "Point", "coordinates": [0, 0]}, []
    for number in range(3):
        shape["coordinates"][0] = number
        tags.append(number)
        tx.insert(roads, shape, {"tags": tags})
    tx.commit()
    stored = sorted((one.geometry["coordinates"][0], one.properties["tags"]) for one in db.search(roads))
    assert stored == [(0, [0]), (1, [0, 1]), (2, [0, 1, 2])]


def test_if_match_never_writes_blindly(db, roads):
    db.keep_history(roads, 1000)
    since = db.search(roads).snapshot
    (road,) = db.transact(lambda tx: tx.insert(roads, PLACE)).ids
    etag = db.get(roads, road).etag
    assert db.changes(roads, since)[0].feature.etag == db.history(roads, road)[0].feature.etag == etag
    assert db.changes(roads, since, net=True)[0].feature.etag == etag
    edit = db.open_workspace("Without ETags")
    edit.transact(lambda tx: tx.delete(roads, road))
    with pytest.raises(ValueError, match="if_match"):
        db.begin().delete(roads, road, if_match=edit.changes()[0].base.etag)
    edit.discard()


def test_a_frame_has_every_property_as_it_is(db, roads):
    pytest.importorskip("geopandas")
    rows = [{"geometry": "round", "n": 2**62 + 1}, {"geometry": "flat", "n": 0.5}]
    db.transact(lambda tx: [tx.insert(roads, PLACE, row) for row in rows])
    frame = db.search(roads).to_geopandas()
    assert dict(zip(frame["geometry_"], frame["n"], strict=True)) == {"round": 2**62 + 1, "flat": 0.5}
    assert set(frame.geometry.geom_type) == {"Point"}


def test_discarding_what_another_has_committed_is_not_silent(db, roads):
    edit = db.open_workspace("landed")
    db.workspace(edit.id).commit()
    with pytest.raises(varde.NotFound, match="committed"):
        edit.discard()
    edit.commit()
    edit.discard()


def test_a_transaction_in_a_workspace_can_look_without_depending(db, roads):
    edit = db.open_workspace("look")
    edit.transact(lambda tx: (tx.search(roads, track=False), tx.count(roads, track=False)))
    db.transact(lambda tx: tx.insert(roads, PLACE))
    assert edit.conflicts().clashes == []
