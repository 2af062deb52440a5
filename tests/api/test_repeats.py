"""A request with an Idempotency-Key has one result, and a try that nobody waits for has no effect."""

import json
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit
from uuid import uuid4

import pytest
from cluster import varde
from relay import LOSE, relay_to
from service import Service, insert, line, point, update
from staff import Staff


class Keyed:
    """Sends a request once now, and again whenever it is asked to."""

    def __init__(self, service, method, path, status, body=None):
        self.request = method, path, status
        self.options = {"json": body, "headers": {"Idempotency-Key": uuid4().hex}}
        self.service = service
        self.first = self.repeat()

    def repeat(self, service=None):
        return (service or self.service).call(*self.request, **self.options)


@pytest.fixture
def other(cluster):
    return Service(cluster.nodes[-1].url)


def test_a_refused_deletion_spares_a_later_collection(live, other):
    deletion = Keyed(live, "DELETE", "/collections/late", 404)
    live.collection(id="late")
    deletion.repeat(other)
    live.search("late")


def test_what_cannot_be_withdrawn_is_not_carried_out_instead(live, roads):
    edit = live.workspace()
    edit.add(roads, point(1, 1))
    headers = {"Idempotency-Key": uuid4().hex, "Varde-Withdraw": "true"}
    edit.call("POST", "/commit", 400, headers=headers)
    live.call("DELETE", f"/collections/{roads}", 400, headers=headers)
    assert live.ids(roads) == []


def test_neither_of_two_deletions_at_once_deletes_the_successor(live, cluster):
    for _ in range(5):
        name = live.collection()
        services = [Service(node.url) for node in cluster.nodes]
        with ThreadPoolExecutor() as pool:
            deletions = list(
                pool.map(lambda one, n=name: Keyed(one, "DELETE", f"/collections/{n}", None), services)
            )
        live.collection(id=name)
        for deletion in deletions:
            assert deletion.repeat().status_code == deletion.first.status_code
        live.search(name)


def test_a_refused_creation_stays_refused(live, other, roads):
    creation = Keyed(live, "POST", "/collections", 409, {"id": roads})
    live.call("DELETE", f"/collections/{roads}", 204)
    creation.repeat(other)
    live.get(f"/collections/{roads}", 404)


@pytest.mark.parametrize(
    ("member", "first", "later"),
    [
        ("historySeconds", 0, 86400),
        ("historySeconds", 60, 86400),
        ("title", "a", "b"),
        ("enforce", False, True),
    ],
)
def test_a_repeated_patch_undoes_no_later_one(live, other, roads, member, first, later):
    path = f"/collections/{roads}"
    patch = Keyed(live, "PATCH", path, 200, {member: first})
    live.call("PATCH", path, 200, json={member: later})
    patch.repeat(other)
    assert live.get(path)[member] == later


def test_a_repeated_setting_undoes_no_later_one(live, other):
    setting = Keyed(live, "PATCH", "/cluster/settings", 200, {"undoSeconds": 60})
    live.call("PATCH", "/cluster/settings", 200, json={"undoSeconds": 86400})
    assert setting.repeat(other).json() == setting.first.json()
    assert live.get("/cluster/settings")["undoSeconds"] == 86400


def test_a_pin_is_made_renewed_and_released_once(live, other):
    making = Keyed(live, "POST", "/snapshots", 201, {"seconds": 1000})
    path = "/snapshots/" + making.first.json()["id"]
    renewal = Keyed(live, "PATCH", path, 200, {"seconds": 100})
    live.call("PATCH", path, 200, json={"seconds": 86400})
    assert renewal.repeat(other).json() == renewal.first.json()
    assert live.get(path)["seconds"] == 86400
    Keyed(live, "DELETE", path, 204).repeat(other)
    assert making.repeat(other).json() == making.first.json()
    live.get(path, 404)


def test_dependencies_are_dropped_once(live, roads):
    edit = live.workspace()
    dropping = Keyed(edit, "DELETE", "/dependencies", 204)
    edit.search(roads, bbox="0,0,1,1")
    dropping.repeat()
    assert len(edit.get("/dependencies")["dependencies"]) == 1
    Keyed(edit, "DELETE", "", 204).repeat()


def test_a_rebase_has_one_result(live, roads):
    (road,) = live.add(roads, point(1, 1, lanes=1))
    edit = live.workspace()
    edit.commit(update(roads, road, lanes=2))
    live.commit(update(roads, road, lanes=3))
    up_to = edit.get("/conflicts")["upTo"]
    refused = Keyed(edit, "POST", "/rebase", 409, {"upTo": up_to})
    assert refused.repeat().json()["conflicts"] == refused.first.json()["conflicts"]
    done = Keyed(edit, "POST", "/rebase", 200, {"upTo": up_to, "others": "mine"})
    edit.post("/commit")
    refused.repeat()
    assert done.repeat().json() == done.first.json()


def test_a_refused_opening_stays_refused(live, other):
    opening = Keyed(live, "POST", "/workspaces", 404, {"name": "w", "track": {"collections": ["tracked"]}})
    live.collection(id="tracked")
    opening.repeat(other)


def test_a_write_to_a_missing_collection_stays_refused(live, other, roads):
    writes = [insert(roads, point(1, 1)), insert("pumps", point(1, 1))]
    write = Keyed(live, "POST", "/transactions", 404, {"writes": writes})
    for _ in range(2):
        live.collection(id="pumps")
        write.repeat(other)
        live.call("DELETE", "/collections/pumps", 204)
        write.repeat(other)
    assert live.ids(roads) == []


def test_a_write_keeps_its_result_when_a_collection_is_deleted(live, other, roads):
    doomed = live.collection()
    body = {"writes": [insert(roads, point(1, 1)), insert(doomed, point(1, 1))]}
    committed = Keyed(live, "POST", "/transactions", 200, body)
    live.call("DELETE", f"/collections/{doomed}", 204)
    assert committed.repeat(other).json() == committed.first.json()
    refused = Keyed(live, "POST", "/transactions", 404, body)
    live.collection(id=doomed)
    refused.repeat(other)
    assert len(live.ids(roads)) == 1


@pytest.mark.parametrize(
    ("status", "x", "headers", "successor"),
    [
        (422, None, {}, {"ids": "client"}),
        (400, 500_000, {"Content-Crs": "EPSG:25833"}, {"ids": "client", "storageCrs": "EPSG:25833"}),
    ],
)
def test_a_write_that_did_not_fit_its_collection_does_not_reach_a_successor(
    live, other, status, x, headers, successor
):
    wells = live.collection(ids="client" if x else "server")
    upsert = {"op": "upsert", "collection": wells, "feature": point(x or 1, 1) | {"id": "a"}}
    keyed = {"Idempotency-Key": uuid4().hex} | headers
    for service in (live, other):
        service.commit(upsert, status=status, headers=keyed)
    live.call("DELETE", f"/collections/{wells}", 204)
    other.commit(upsert, status=status, headers=keyed)
    live.collection(id=wells, **successor)
    other.commit(upsert, status=status, headers=keyed)
    assert live.ids(wells) == []
    other.commit(upsert, headers=keyed | {"Idempotency-Key": uuid4().hex})


@pytest.mark.parametrize("successor", [{"ids": "client"}, {"storageCrs": "EPSG:25833"}])
def test_a_write_to_a_deleted_collection_does_not_reach_a_successor_of_another_kind(
    live, other, roads, successor
):
    live.call("DELETE", f"/collections/{roads}", 204)
    write = Keyed(live, "POST", f"/collections/{roads}/items", 404, point(10, 60) | {"id": 7})
    live.collection(id=roads, **successor)
    write.repeat(other)
    assert live.ids(roads) == []


@pytest.mark.parametrize(
    ("first", "between", "more"),
    [
        ({"ids": "client"}, {}, {"id": 7}),
        ({}, {"ids": "client"}, {}),
        ({"ids": "client", "storageCrs": "EPSG:25833"}, {"storageCrs": "EPSG:25833"}, {"id": 7}),
        ({}, {"storageCrs": "EPSG:25833"}, {}),
    ],
)
def test_a_write_keeps_its_result_when_a_successor_of_another_kind_is_deleted_too(
    live, other, roads, first, between, more
):
    wells = live.collection(**first)
    body = {"writes": [insert(roads, point(10, 60)), insert(wells, point(10, 60) | more)]}
    committed = Keyed(live, "POST", "/transactions", 200, body)
    live.call("DELETE", f"/collections/{wells}", 204)
    live.collection(id=wells, **between)
    live.call("DELETE", f"/collections/{wells}", 204)
    assert committed.repeat(other).json() == committed.first.json()
    assert len(live.ids(roads)) == 1


def test_a_committed_write_is_not_told_that_it_does_not_fit_two_successors(live, other):
    names = [live.collection(), live.collection()]
    options = {"headers": {"Idempotency-Key": uuid4().hex}}
    writes = [insert(name, point(1, 1)) for name in names]
    first = live.commit(*writes, **options)
    for name in names:
        live.call("DELETE", f"/collections/{name}", 204)
        live.collection(id=name, ids="client")
    other.commit(*writes, status=410, **options)
    for name in names:
        live.call("DELETE", f"/collections/{name}", 204)
    assert other.commit(*writes, **options) == first


def test_a_node_that_has_not_heard_of_a_successor_refuses_the_repeat_too(cluster, live):
    for node in cluster.nodes * 3:
        there, wells = Service(node.url), live.collection()
        keyed = {"Idempotency-Key": uuid4().hex}
        there.commit(insert(wells, point(1, 1)), headers=keyed)
        live.call("DELETE", f"/collections/{wells}", 204)
        live.collection(id=wells)
        there.commit(insert(wells, point(1, 1)), status=410, headers=keyed)


def test_a_write_that_does_not_fit_a_successor_has_one_refusal_at_every_node(cluster, live):
    for node in cluster.nodes * 3:
        there, wells = Service(node.url), live.collection(ids="client")
        there.search(wells)
        live.call("DELETE", f"/collections/{wells}", 204)
        live.collection(id=wells)
        upsert = {"op": "upsert", "collection": wells, "feature": point(1, 1) | {"id": 7}}
        keyed = {"Idempotency-Key": uuid4().hex}
        for service in (there, live):
            service.commit(upsert, insert("nowhere", point(1, 1)), status=422, headers=keyed)


@pytest.mark.parametrize("withdraw", [{}, {"Varde-Withdraw": "true"}])
def test_a_node_that_has_not_heard_of_a_successor_gives_the_first_result(live, other, roads, withdraw):
    for _ in range(3):
        wells = live.collection(storageCrs="EPSG:25833", ids="client")
        other.search(wells)
        live.call("DELETE", f"/collections/{wells}", 204)
        live.collection(id=wells, storageCrs="EPSG:25833")
        writes = [insert(roads, point(10, 60)), insert(wells, point(10, 60) | {"id": 7})]
        keyed = {"Idempotency-Key": uuid4().hex}
        first = live.commit(*writes, headers=keyed)
        assert other.commit(*writes, headers=keyed | withdraw) == first


def test_a_withdrawn_write_to_a_deleted_collection_is_answered_again(live, roads):
    live.call("DELETE", f"/collections/{roads}", 204)
    headers = {"Idempotency-Key": uuid4().hex, "Varde-Withdraw": "true"}
    for _ in range(2):
        live.commit(insert(roads, point(1, 1)), status=412, headers=headers)


def test_a_write_applies_once_although_its_collections_were_made_anew_before_and_after(live, other, roads):
    def make_anew(name):
        live.call("DELETE", f"/collections/{name}", 204)
        live.collection(id=name, ids="client")

    log, signs = live.collection(), live.collection()
    make_anew(roads)
    writes = [insert(name, point(1, 1) | {"id": 1}) for name in (log, roads, signs)]
    writes[1]["op"] = "upsert"
    keyed = {"Idempotency-Key": uuid4().hex}
    live.commit(*writes, headers=keyed)
    make_anew(signs)
    other.commit(*writes, status=410, headers=keyed)
    assert len(live.ids(log)) == 1


def test_a_write_that_was_refused_for_a_new_collection_stays_refused_after_the_rebase(live, roads):
    edit = live.workspace()
    live.call("DELETE", f"/collections/{roads}", 204)
    live.collection(id=roads)
    write = Keyed(edit, "POST", "/transactions", 410, {"writes": [insert(roads, point(1, 1))]})
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    write.repeat()
    assert edit.ids(roads) == []


def test_tokens_and_approvals_change_once(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    root, kari, ola = staff.root, staff.kari, staff.ola
    issue = Keyed(root, "PUT", "/accounts/eve", 200, {"role": "editor"})
    revocation = Keyed(root, "DELETE", "/accounts/eve", 204)
    assert issue.repeat().json() == issue.first.json()
    assert "eve" not in [account["name"] for account in root.get("/accounts")["accounts"]]
    token = root.call("PUT", "/accounts/eve", 200, json={"role": "reader"}).json()["token"]
    revocation.repeat()
    root.call("GET", "/collections", 200, headers={"Authorization": f"Bearer {token}"})

    edit = kari.workspace()
    sharing = Keyed(edit, "PATCH", "", 200, {"reviewers": ["ola", "per"]})
    edit.call("PATCH", "", 200, json={"reviewers": ["ola"]})
    assert sharing.repeat().json() == sharing.first.json()
    review = ola.visit(edit)
    shown = {"shown": review.get("/changes")["shown"]}
    approval = Keyed(review, "POST", "/approval", 200, shown)
    withdrawal = Keyed(review, "DELETE", "/approval", 204)
    approval.repeat()
    assert "approvedBy" not in edit.get("")
    review.post("/approval", shown)
    withdrawal.repeat()
    assert edit.get("").items() >= {"approvedBy": "ola", "reviewers": ["ola"]}.items()


def test_nodes_that_convert_differently_know_each_others_writes(make_cluster, monkeypatch):
    cluster = make_cluster()
    cluster.nodes[2].stop()
    monkeypatch.setenv(
        "GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"
    )  # Its sines then round otherwise.
    cluster.nodes[2].start()
    live, other = (Service(cluster.nodes[index].url) for index in (0, 2))
    rivers, chance = live.collection(storageCrs="EPSG:25833"), random.Random(1)
    for _ in range(10):
        river = line(*([10 + chance.random(), 60 + chance.random()] for _ in range(2000)))
        write = Keyed(live, "POST", f"/collections/{rivers}/items", 201, river)
        assert write.repeat(other).json() == write.first.json()


def test_a_node_without_the_grid_settles_no_key(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster()
    cluster.nodes[2].stop()
    (tmp_path / "proj.db").symlink_to("/usr/share/proj/proj.db")
    monkeypatch.setenv("PROJ_DATA", str(tmp_path))
    cluster.nodes[2].start()
    live, other, lacking = (Service(node.url) for node in cluster.nodes)
    wells = live.collection(storageCrs="EPSG:31467")
    body = {"writes": [insert(wells, point(9, 50)), insert(wells, point(9, 53))]}
    keyed = {"Idempotency-Key": uuid4().hex}
    replies = []
    for service in (live, other):
        # A 503 speaks only for its own try, before the commit and after it.
        assert "grid" in lacking.post("/transactions", body, 503, headers=keyed)["detail"]
        replies.append(service.post("/transactions", body, headers=keyed))
    assert replies[0] == replies[1]
    assert sorted(live.ids(wells)) == sorted(replies[0]["ids"])
    # Also after a collection that understood the request otherwise has come and gone.
    signs = live.collection()
    body["writes"].append(insert(signs, point(9, 50) | {"id": 7}))
    write = Keyed(live, "POST", "/transactions", 200, body)
    live.call("DELETE", f"/collections/{signs}", 204)
    live.collection(id=signs, ids="client")
    live.call("DELETE", f"/collections/{signs}", 204)
    assert write.repeat(other).json() == write.first.json()
    varde("backup", "--url", live.url, tmp_path / "backup")
    varde("backup", "verify", tmp_path / "backup")


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_a_node_that_wakes_drops_a_request_that_is_too_old_or_abandoned(make_cluster, is_abandoned):
    """A proxy may keep its connection open after its client has given up."""
    cluster = make_cluster(nodes=1)
    live, address = Service(cluster.url), urlsplit(cluster.url)
    roads = live.collection()
    with socket.create_connection((address.hostname, address.port)) as connection:
        cluster.nodes[0].pause()
        connection.sendall(f"DELETE /collections/{roads} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        if is_abandoned:
            connection.shutdown(socket.SHUT_WR)
        else:
            time.sleep(10.1)
        cluster.nodes[0].resume()
        assert connection.recv(100).startswith(b"HTTP/1.1 503")
    live.search(roads)


def test_commands_find_out_what_became_of_a_lost_reply(live, roads):
    with relay_to(live.url) as relay:

        def run(*arguments):
            relay.script = [LOSE]
            return varde(*arguments, "--url", relay.url).stdout.strip()

        opened = run("workspace", "open", "lost")
        assert [one["id"] for one in live.get("/workspaces")["workspaces"] if one["name"] == "lost"] == [
            opened
        ]
        Service(f"{live.url}/workspaces/{opened}").add(roads, point(1, 1))
        run("workspace", "commit", opened)
        assert len(live.ids(roads)) == 1
        pins = live.get("/snapshots")["snapshots"]
        pin = json.loads(run("snapshot", "pin"))
        run("snapshot", "release", pin["id"])
        assert live.get("/snapshots")["snapshots"] == pins
        run("collection", "delete", roads, f"--confirm={roads}")


def test_an_id_cannot_take_a_feature_over_the_size_limit(live):
    wells, name = live.collection(ids="client"), "w" * 500
    live.add(wells, {**point(1, 1), "id": name})
    path = f"/collections/{wells}/items/{name}"
    live.call("PUT", path, 413, json=point(1, 1, text="x" * ((16 << 20) - 300)))
    live.call("PUT", path, 204, json=point(1, 1, text="x" * ((16 << 20) - 1000)))


@pytest.mark.parametrize("successors", [["server"], ["server", "client"], ["server", "client", "server"]])
def test_a_repeated_deletion_names_the_clients_id_after_successors_with_other_ids(live, successors):
    wells = live.collection(ids="client")
    live.commit(insert(wells, point(1, 1) | {"id": 20}))
    body = {"writes": [{"op": "delete", "collection": wells, "id": 20}]}
    write = Keyed(live, "POST", "/transactions", 200, body)
    live.call("DELETE", f"/collections/{wells}", 204)
    for ids in successors:
        live.collection(id=wells, ids=ids)
        live.call("DELETE", f"/collections/{wells}", 204)
    assert write.repeat().json() == write.first.json()


def test_a_write_that_did_not_fit_keeps_its_refusal_when_it_also_names_a_missing_collection(live):
    wells, pumps = live.collection(), uuid4().hex
    upsert = {"op": "upsert", "collection": wells, "feature": point(1, 1) | {"id": 7}}
    write = Keyed(live, "POST", "/transactions", 422, {"writes": [upsert, insert(pumps, point(1, 1))]})
    live.call("DELETE", f"/collections/{wells}", 204)
    live.collection(id=wells, ids="client")
    write.repeat()
    live.collection(id=pumps)
    write.repeat()
