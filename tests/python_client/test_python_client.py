"""The Python client against real clusters."""

import http.client
import math
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
import requests
from cluster import ROOT, wait_until
from cluster import varde as run
from shapely.geometry import LineString, MultiPoint, Point, box

CLIENT = ROOT / "clients/python"
sys.path.insert(0, str(CLIENT))

import varde  # noqa: E402
from varde.resends import Resends  # noqa: E402
from varde.routing import Routes, key_of  # noqa: E402

TOWN = (9.0, 47.0, 10.0, 48.0)


@pytest.fixture
def db(cluster):
    with varde.Client(cluster.url) as client:
        yield client


@pytest.fixture
def layer(db, request):
    db.create_collection(request.node.name)
    return request.node.name


def add_counter(db, layer):
    return db.transact(lambda tx: tx.insert(layer, Point(9.5, 47.5), {"n": 0})).ids[0]


def count_up(layer, id):
    return lambda tx: tx.update(layer, id, {"n": tx.get(layer, id).properties["n"] + 1})


def test_a_committed_transaction_takes_no_more_writes(db, layer):
    tx = db.begin()
    tx.insert(layer, Point(9.5, 47.5))
    first = tx.commit()
    with pytest.raises(ValueError, match="has been committed"):
        tx.insert(layer, Point(9.6, 47.5))
    assert tx.commit() == first and len(db.search(layer, TOWN)) == 1


def test_a_name_with_a_comma_is_one_property(db, layer):
    db.transact(lambda tx: tx.insert(layer, Point(9.5, 47.5), {"a,b c": 1, "a": 2}))
    assert db.search(layer, TOWN, properties=["a,b c"])[0].properties == {"a,b c": 1}


def test_the_readme_runs_from_an_installed_package(cluster, tmp_path):
    pytest.importorskip("geopandas")
    source = shutil.copytree(CLIENT, tmp_path / "source")
    pip = [sys.executable, "-m", "pip", "install", "-q", "--no-index", "--no-build-isolation"]
    subprocess.run([*pip, "--target", tmp_path / "site", source], check=True)
    assert (tmp_path / "site/varde/py.typed").exists()
    example = re.search(r"```python\n(.*?)```", (CLIENT / "README.md").read_text(), re.DOTALL)[1]
    example = example.replace("http://127.0.0.1:7400", cluster.url)
    subprocess.run([sys.executable, "-c", example], cwd=tmp_path / "site", check=True)
    assert [path.properties for path in varde.Client(cluster.url).search("paths")] == [{"width": 3}]


def test_searches_page_at_one_snapshot(db, layer):
    db.transact(lambda tx: [tx.insert(layer, Point(9 + i / 100, 47.5), {"i": i}) for i in range(25)])
    pages = db.pages(layer, TOWN, page_size=10)
    seen = next(pages)
    db.transact(lambda tx: [tx.delete(layer, one.id) for one in tx.search(layer, filter="i >= 5")])
    seen += [feature for page in pages for feature in page]
    assert sorted(feature.properties["i"] for feature in seen) == list(range(25))
    assert len(db.search(layer, TOWN)) == 5
    assert len(db.search(layer, TOWN, limit=3)) == 3
    for shape, found in [
        (box(9.015, 47, 9.035, 48), 1),
        (Point(9.03, 47.5), 1),
        (MultiPoint([(9, 47.5)]), 0),
    ]:
        assert len(db.search(layer, intersects=shape, filter="i = 3 OR i = 4")) == found


def test_geopandas_keeps_ids_and_large_integers(db):
    pytest.importorskip("geopandas")
    db.create_collection("named", ids="client")
    line = LineString([(9.1, 47.1, 450.5), (0.1 + 0.2, 47.2, 451)])
    db.transact(lambda tx: tx.insert("named", line, {"osm": 2**53 + 1, "tags": [1]}, id="a/b ø"))
    db.transact(lambda tx: tx.insert("named", None, {"name": "nowhere"}, id="c"))
    frame = db.search("named").to_geopandas()
    assert int(frame.osm["a/b ø"]) == 2**53 + 1
    assert frame.geometry["a/b ø"] == line == db.get("named", "a/b ø").shape
    assert frame.geometry["c"] is None
    assert db.search("named", (0, 0, 1, 1)).to_geopandas().empty


def test_projected_coordinates_come_back_unchanged(cluster, db):
    db.create_collection("metres", storage_crs="EPSG:25833")
    utm = varde.Client(cluster.url, crs="EPSG:25833")
    utm.transact(lambda tx: tx.insert("metres", Point(500000, 6650000.25)))
    assert utm.search("metres", (499999, 6650000, 500001, 6650001))[0].shape == Point(500000, 6650000.25)
    assert db.search("metres")[0].shape.x == pytest.approx(15)


def test_a_phantom_refuses_the_commit_and_is_named(db, layer):
    transaction = db.begin()
    assert transaction.search(layer, TOWN) == []
    intruder = add_counter(db, layer)
    transaction.insert(layer, Point(9.6, 47.6))
    with pytest.raises(varde.Conflict) as refusal:
        transaction.commit()
    assert [(clash.id, clash.change) for clash in refusal.value.clashes] == [(intruder, "inserted")]


def test_a_correction_replaces_only_its_own_keys():
    routes = Routes(["http://seed"])
    routes.learn_leader("0000000000000000 0000000000000100 http://a")
    routes.learn_leader("0000000000000040 0000000000000080 http://b")
    chosen = [routes.choose(key) for key in (0x3F, 0x40, 0x7F, 0x80, 0x100)]
    assert chosen == ["http://a", "http://b", "http://b", "http://a", "http://seed"]


def test_an_areas_replicas_are_tried_before_strangers():
    routes = Routes(["http://x", "http://y"])
    routes.learn_leader("0000000000000000 0000000000000100 http://a", "0", "http://b 0")
    routes.learn_leader("0000000000000000 0000000000000100 http://c")
    routes.failed("http://a")
    routes.failed("http://c")
    assert {routes.choose(5) for _ in range(20)} == {"http://b"}
    routes.failed("http://b")
    assert routes.choose(5) in ("http://x", "http://y")


def test_only_resends_that_fail_use_up_the_budget(monkeypatch):
    now = [0.0]
    monkeypatch.setattr("varde.resends.time", SimpleNamespace(monotonic=lambda: now[0]))
    resends = Resends()
    monkeypatch.setattr(resends._changed, "wait", lambda seconds: now.__setitem__(0, now[0] + seconds))
    for _ in range(1000):
        resends.take("unavailable", math.inf)
        resends.note_success(of_a_resend=True)
    assert now == [0]
    for _ in range(332):
        resends.take("overloaded", math.inf)
    assert now[0] == pytest.approx(10, abs=0.2)
    assert resends.causes == {"unavailable": 1000, "overloaded": 332}


def test_errors_name_the_cause(db, layer):
    assert db.get(layer, "absent") is None
    with pytest.raises(varde.NotFound, match="nowhere"):
        db.get("nowhere", "absent")
    with pytest.raises(varde.VardeError, match="filter: expected"):
        db.search(layer, filter="lanes =")


def test_a_pinned_snapshot_stands_still(db, layer):
    id = add_counter(db, layer)
    with db.snapshot() as then:
        db.transact(count_up(layer, id))
        assert db.search(layer, snapshot=then)[0].properties == {"n": 0}


def test_the_feed_keeps_a_copy_in_step(db, layer):
    gone, moved = add_counter(db, layer), add_counter(db, layer)
    first = db.search(layer, TOWN)
    db.transact(lambda tx: [tx.insert(layer, Point(9.5, 47.5), {"i": i}) for i in range(1500)])
    db.transact(lambda tx: (tx.delete(layer, gone), tx.update(layer, moved, geometry=Point(0, 0))))
    changes = db.changes(layer, first.snapshot, TOWN)
    assert {one.id: one.change for one in changes[1500:]} == {gone: "deleted", moved: "left"}
    assert {one.id: one.feature for one in changes[:1500]} == {one.id: one for one in db.search(layer, TOWN)}
    assert db.changes([layer], changes.up_to, TOWN) == []


def test_a_silent_node_does_not_use_up_the_clients_patience(make_cluster):
    cluster = make_cluster(4)
    spare = cluster.node(4)
    db = varde.Client(spare.url, patience=8)
    db.create_collection("counters")
    spare.pause()
    db._transport.routes.learn_leader(f"{0:016x} {2**64 - 1:016x} {spare.url}")
    assert db.get("counters", add_counter(db, "counters")).properties == {"n": 0}


def test_a_workspace_lands_while_fixes_keep_clashing(db, layer):
    id = add_counter(db, layer)
    edit = db.open_workspace("survey")
    edit.transact(lambda tx: tx.update(layer, tx.search(layer, TOWN)[0].id, {"surveyed": True}))
    db.transact(count_up(layer, id))
    (clash,) = db.workspace(edit.id).conflicts().clashes
    assert (clash.base.properties, clash.theirs.properties) == ({"n": 0}, {"n": 1})
    landed = threading.Event()

    def fix_until_landed():
        fixes = 1
        while not landed.is_set():
            db.transact(count_up(layer, id))
            fixes += 1
        return fixes

    with ThreadPoolExecutor() as pool:
        fixes = pool.submit(fix_until_landed)
        try:
            commit = edit.land(lambda clash: "mine")
        finally:
            landed.set()
    assert edit.commit() == commit
    assert db.get(layer, id).properties == {"n": fixes.result(), "surveyed": True}


def test_merging_lands_both_sides_or_stops_at_a_contest(db, layer):
    id = add_counter(db, layer)
    agreeable, rival = db.open_workspace("agreeable"), db.open_workspace("rival")
    agreeable.transact(lambda tx: tx.update(layer, tx.search(layer, TOWN)[0].id, {"surveyed": True}))
    rival.transact(lambda tx: tx.update(layer, id, {"n": 9}))
    db.transact(count_up(layer, id))
    agreeable.land("merge")
    assert db.get(layer, id).properties == {"n": 1, "surveyed": True}
    asked = []
    with pytest.raises(varde.Conflict) as refusal:
        rival.land(lambda clash: asked.append(clash) or "merge")
    assert asked == refusal.value.clashes and asked[0].contested == ("/properties/n",)
    assert asked[0].merged.properties == {"n": 9, "surveyed": True}


def test_a_commit_whose_replies_are_lost_applies_once(cluster, db, layer):
    class LoseReplies(BaseHTTPRequestHandler):
        losing = True

        def do_POST(self):
            node = http.client.HTTPConnection(cluster.url.removeprefix("http://"))
            headers = {name: self.headers[name] for name in ("Content-Type", "Idempotency-Key")}
            node.request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])), headers)
            reply = node.getresponse()
            if not LoseReplies.losing:
                self.send_response(reply.status)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(reply.read())

    with ThreadingHTTPServer(("127.0.0.1", 0), LoseReplies) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with pytest.raises(varde.OutcomeUnknown) as doubt:
            add_counter(
                varde.Client(f"http://127.0.0.1:{proxy.server_port}", route=False, patience=0.3), layer
            )
        LoseReplies.losing = False
        ids = doubt.value.retry().ids
        proxy.shutdown()
    assert [feature.id for feature in db.search(layer)] == ids


def test_no_update_is_lost_or_doubled_when_the_only_known_node_dies(make_cluster):
    cluster = make_cluster()
    db = varde.Client(cluster.nodes[0].url)
    db.create_collection("counters")
    id = add_counter(db, "counters")
    with ThreadPoolExecutor(4) as pool:
        commits = [pool.submit(db.transact, count_up("counters", id), attempts=1000) for _ in range(200)]
        commits[20].result()
        cluster.nodes[0].kill()
    assert len({commit.result().timestamp for commit in commits}) == 200
    assert db.get("counters", id).properties == {"n": 200}
    cluster.down()
    with pytest.raises(varde.Unavailable):
        add_counter(varde.Client(cluster.nodes[0].url, patience=0.2), "counters")


def test_a_client_of_one_node_learns_of_those_that_join(make_cluster):
    cluster = make_cluster(nodes=1)
    db = varde.Client(cluster.url)
    db.create_collection("counters")
    id = add_counter(db, "counters")
    cluster.up(nodes=3)
    listed = [requests.get(f"{node.url}/cluster/nodes", timeout=30).json()["nodes"] for node in cluster.nodes]
    assert [[one["url"] for one in nodes] for nodes in listed] == [[node.url for node in cluster.nodes]] * 3
    wait_until(lambda: run("status", "--url", cluster.url, check=False).returncode == 0, 60)
    time.sleep(1)
    db.transact(count_up("counters", id))
    cluster.nodes[0].kill()
    assert db.get("counters", id).properties == {"n": 1}


def test_a_search_goes_to_the_node_that_leads_its_area(make_cluster, monkeypatch):
    cluster = make_cluster()
    db = varde.Client(cluster.url)
    db.create_collection("points")
    here = key_of(-9.5, 47.5)
    # A shard of one key holds the point only if client and server compute the same key.
    requests.post(
        f"{cluster.url}/cluster/splits", json={"keys": [f"{here:016x}", f"{here + 1:016x}"]}, timeout=30
    )
    db.transact(lambda tx: tx.insert("points", Point(-9.5, 47.5)))
    asked = []
    send = http.client.HTTPConnection.request
    monkeypatch.setattr(
        http.client.HTTPConnection,
        "request",
        lambda self, *rest: (asked.append(self.port), send(self, *rest)),
    )

    def errs_at_most_once():
        shard = next((one for one in db.cluster()["shards"] if int(one["keys"][0], 16) == here), {})
        if not shard.get("features") or not shard["leader"]:
            return False
        fresh = varde.Client(cluster.url)
        for _ in range(20):
            fresh.search("points", (-9.5, 47.5, -9.5, 47.5))
        return [f"http://127.0.0.1:{port}" for port in asked[-20:]].count(
            cluster.node(shard["leader"]).url
        ) >= 19

    wait_until(errs_at_most_once)


def test_tls_needs_the_authority_and_a_token(make_cluster):
    cluster = make_cluster(tls=True)
    ca_file, token = str(cluster.dir / "tls/ca.crt"), (cluster.dir / "tls/root.token").read_text().strip()
    db = varde.Client(cluster.url, ca_file=ca_file, token=token)
    db.create_collection("counters")
    assert db.get("counters", add_counter(db, "counters")).properties == {"n": 0}
    with pytest.raises(varde.VardeError, match="untrusted"):
        varde.Client(cluster.url, token=token).collections()
    with pytest.raises(varde.VardeError, match="unauthenticated"):
        varde.Client(cluster.url, ca_file=ca_file).collections()


def test_an_explicit_token_or_authority_wins_over_its_variable(make_cluster, monkeypatch):
    secure = make_cluster(nodes=1, tls=True)
    token, ca_file = (secure.dir / "tls/root.token").read_text().strip(), str(secure.dir / "tls/ca.crt")
    monkeypatch.setenv("VARDE_TOKEN", "wrong")
    monkeypatch.setenv("VARDE_CA", "missing.crt")
    assert varde.Client(secure.url, token=token, ca_file=ca_file).collections() == []
    monkeypatch.setenv("VARDE_TOKEN", token)
    monkeypatch.setenv("VARDE_CA", ca_file)
    for none, code in (({"token": ""}, "unauthenticated"), ({"ca_file": ""}, "untrusted")):
        with pytest.raises(varde.VardeError, match=code):
            varde.Client(secure.url, **none).collections()
