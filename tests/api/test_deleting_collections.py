"""DELETE /collections/{c}: it is immediate, frees the space, and nothing old reaches a successor."""

import os
import pty
import random
import subprocess
import sys
import uuid
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from backup.test_backup import relay
from cluster import ROOT, VARDE, Cluster, varde, wait_until
from service import Json, Service, insert, next_link, point, update
from staff import Staff

sys.path.insert(0, str(ROOT / "clients/python"))

from varde import Client, NotFound  # noqa: E402

Make = Callable[..., Cluster]


def remove(live: Service, name: str, status: int = 204, **options: Json) -> Json:
    return live.call("DELETE", f"/collections/{name}", status, **options)


def replace(live: Service, name: str, **options: Json) -> None:
    remove(live, name)
    live.post("/collections", {"id": name, **options}, 201)


def scatter(count: int, size: int = 10) -> list[Json]:
    draw = random.Random(count)
    return [
        point(draw.uniform(-60, 60), draw.uniform(-60, 60), text=draw.randbytes(size // 2).hex())
        for _ in range(count)
    ]


def test_every_node_knows_at_once(cluster: Cluster) -> None:
    nodes = [Service(node.url) for node in cluster.nodes]
    name = nodes[0].collection()
    for turn in range(9):
        admin, reader, writer = (nodes[(turn + step) % 3] for step in range(3))
        (old,) = writer.add(name, point(1, 1))
        assert reader.ids(name) == [old]
        remove(admin, name)
        if turn % 2:
            path = {1: "items", 3: "count", 5: "items?near=1,1", 7: "schema"}[turn]
            reader.get(f"/collections/{name}/{path}", 404)
            writer.commit(insert(name, point(1, 1)), status=404)
            reader.get(f"/collections/{name}", 404)
            assert name not in [one["id"] for one in writer.get("/collections")["collections"]]
            remove(admin, name, 404)
        admin.post("/collections", {"id": name, "ids": "client"}, 201)
        writer.commit({"op": "upsert", "collection": name, "feature": {**point(2, 2), "id": turn}})
        assert reader.ids(name) == [turn]
        replace(admin, name)


def test_nothing_old_touches_a_successor(live: Service, roads: str) -> None:
    rivers = live.collection()
    made = live.add(roads, *scatter(1200))
    page = live.search(roads, limit=5)
    empty = live.search(roads, bbox="100,80,101,81")["receipt"]
    pin = live.post("/snapshots", {}, 201)["snapshot"]
    keyed = {"headers": {"Idempotency-Key": f"key of {roads}"}}
    live.commit(insert(roads, point(1, 1)), **keyed)
    replace(live, roads)

    gone = [
        live.commit(insert(roads, point(1, 1)), reads=[page["receipt"]], status=410),
        live.commit(insert(rivers, point(1, 1)), reads=[empty], status=410),
        live.commit(insert(roads, point(1, 1)), status=410, **keyed),
        live.search(roads, 410, snapshot=pin),
        live.get(f"/collections/{roads}/count", 410, snapshot=pin),
        live.get("/changes", 410, collections=f"{rivers},{roads}", since=page["snapshot"]),
    ]
    assert {problem["code"] for problem in gone} == {"collection-deleted"}
    live.get(str(next_link(page)), 400)
    live.commit(update(roads, made[0], lanes=2), status=404)
    assert live.ids(roads) == live.ids(rivers) == live.ids(rivers, snapshot=pin) == []

    since = live.search(roads)["snapshot"]
    fresh = {"headers": {"Idempotency-Key": f"new key of {roads}"}}
    first = live.commit(insert(roads, point(1, 1)), **fresh)
    assert live.commit(insert(roads, point(1, 1)), **fresh) == first
    assert len(live.get("/changes", collections=roads, since=since)["commits"]) == 1


def test_the_key_of_a_huge_transaction_does_not_either(live: Service, roads: str) -> None:
    writes = [insert(roads, one) for one in scatter(9000)]
    live.commit(*writes, headers={"Idempotency-Key": roads})
    for _ in range(2):
        replace(live, roads)
        live.commit(*writes, headers={"Idempotency-Key": roads}, status=410)
    assert live.ids(roads) == []


def test_nor_does_a_key_when_the_successor_has_other_ids_or_storage(live: Service, roads: str) -> None:
    keyed, road = {"headers": {"Idempotency-Key": roads}}, {**point(10, 60), "id": 1}
    live.commit(insert(roads, road), **keyed)
    live.post(f"/collections/{roads}/items", point(11, 60), 201, **keyed)
    for options in ({"ids": "client"}, {"storageCrs": "EPSG:25833"}, {"ids": "client"}, {}):
        replace(live, roads, **options)
        live.commit(insert(roads, road), status=410, **keyed)
        live.post(f"/collections/{roads}/items", point(11, 60), 410, **keyed)
        assert live.ids(roads) == []
        live.commit(insert(roads, road), headers={"Idempotency-Key": f"{roads} {random.random()}"})


def test_history_and_undo_do_not_reach_a_successor(live: Service) -> None:
    wells, rivers = (live.collection(ids="client", historySeconds=3600) for _ in "12")
    both = live.commit(*(insert(name, {**point(1, 1), "id": 1}) for name in (wells, rivers)))
    replace(live, wells, ids="client", historySeconds=3600)
    live.add(wells, {**point(2, 2), "id": 1})
    assert len(live.get(f"/collections/{wells}/items/1/history")["versions"]) == 1
    (only,) = live.post(f"/commits/{both['commit']}/revert", status=409)["commits"]
    undo = live.post(f"/commits/{both['commit']}/revert?pick={only['id']}", status=201)
    live.post(f"/workspaces/{undo['id']}/commit")
    assert (live.ids(wells), live.ids(rivers)) == ([1], [])


def test_a_repeated_deletion_spares_the_successor(live: Service, roads: str) -> None:
    remove(live, roads, headers={"Idempotency-Key": "once"})
    live.post("/collections", {"id": roads}, 201)
    made = live.add(roads, point(1, 1))
    remove(live, roads, headers={"Idempotency-Key": "once"})
    remove(live, f"{roads}/", 400)
    assert live.ids(roads) == made


def test_a_repeated_creation_does_not_bring_it_back(live: Service) -> None:
    live.post("/collections", {"id": "brief"}, 201, headers={"Idempotency-Key": "once"})
    remove(live, "brief")
    live.post("/collections", {"id": "brief"}, 410, headers={"Idempotency-Key": "once"})
    live.search("brief", 404)


@pytest.mark.parametrize("rebases", [False, True])
def test_a_workspace_keeps_its_other_edits(
    cluster: Cluster, live: Service, roads: str, rebases: bool
) -> None:
    rivers = live.collection()
    (road,) = live.add(roads, point(1, 1))
    edit = live.workspace(track={"collections": [roads, rivers]})
    edit.search(roads)
    edit.commit(update(roads, road, lanes=2), insert(roads, point(2, 2)))
    river = edit.add(rivers, point(3, 3))
    live.commit(update(roads, road, lanes=3))
    replace(Service(cluster.nodes[1].url), roads)

    assert edit.get("/conflicts")["conflicts"] == []
    edit.search(roads, 410)
    edit.commit(insert(roads, point(4, 4)), status=410)
    assert edit.get("/dependencies")["dependencies"] == []
    assert [change["id"] for change in edit.get("/changes")["changes"]] == river
    assert edit.get("")["track"]["collections"] == [rivers, roads]
    new = []
    if rebases:
        edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
        new = edit.add(roads, point(4, 4))
    for _ in range(2):
        assert roads in edit.post("/commit", status=410)["detail"] and live.ids(rivers) == []
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    edit.post("/commit")
    assert (live.ids(roads), live.ids(rivers)) == (new, river)


def bytes_in_shards(cluster: Cluster) -> int:
    total = 0
    for path in cluster.dir.glob("node-*/*/*.data"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def load(view: Service, collection: str, features: list[Json]) -> None:
    """A node with so little memory may ask for patience."""
    body = {"writes": [insert(collection, one) for one in features]}
    key = {"Idempotency-Key": str(uuid.uuid4())}

    def is_stored() -> bool:
        reply = view.call("POST", "/transactions", None, json=body, headers=key)
        assert reply.status_code in (200, 429), reply.text
        return reply.ok

    wait_until(is_stored)


def test_the_space_comes_back_despite_pins_and_workspaces(make_cluster: Make) -> None:
    cluster = make_cluster(nodes=1, shard_features=25_000, memory="64MB")
    live = Service(cluster.url)
    roads, rivers = live.collection(), live.collection()
    kept = live.add(rivers, *scatter(100))
    load(live, roads, scatter(1000, size=2000))
    live.post("/snapshots", {}, 201)
    edit = live.workspace()
    for batch in range(10):
        load(live, roads, scatter(4000 + batch, size=2000))
    load(edit, roads, scatter(1000, size=2000))
    wait_until(lambda: bytes_in_shards(cluster) > 20e6)
    remove(live, roads)
    varde("collection", "purge", "--url", cluster.url, roads, f"--confirm={roads}")
    wait_until(lambda: bytes_in_shards(cluster) < 1e6, timeout=60)
    assert live.ids(rivers) == sorted(kept)
    cluster.down()
    cluster.up()
    live.search(roads, 404)


def test_backups_have_what_there_was_when_they_began(make_cluster: Make, tmp_path: Path) -> None:
    source = make_cluster(nodes=1, shard_features=500)
    live = Service(source.url)
    kept, during, before = live.collection(), live.collection(), live.collection()
    made = {name: sorted(live.add(name, *scatter(1500))) for name in (kept, during, before)}
    live.workspace(track={"collections": [before]}).add(before, point(1, 1))
    live.call("POST", "/cluster/backups", 201)  # Keeps the rows of what is deleted next.
    remove(live, before)

    def meddle(page: int) -> None:
        if page == 0:
            replace(live, during)

    with relay(source, meddle) as url:
        told = varde("backup", "--url", url, "--threads", 1, tmp_path / "backup").stdout
        assert f" {kept}: " in told and f" {before}: " not in told
    target = make_cluster(nodes=1)
    restored = Service(target.url)
    varde("restore", "--url", target.url, tmp_path / "backup")
    assert [restored.ids(name) for name in (kept, during)] == [made[kept], made[during]]
    restored.post("/collections", {"id": before}, 201)
    assert restored.ids(before) == []
    assert restored.get("/workspaces")["workspaces"][0]["track"]["collections"] == [before]

    emptied = make_cluster(nodes=1)
    remove(Service(emptied.url), Service(emptied.url).collection())
    assert (
        "needs a new cluster"
        in varde("restore", "--url", emptied.url, tmp_path / "backup", check=False).stderr
    )


def test_it_takes_an_admin(make_cluster: Make) -> None:
    staff = Staff(make_cluster(nodes=1, tls=True))
    name = staff.kari.collection()
    for person in (staff.guest, staff.kari):
        remove(person, name, 403)
    remove(staff.root, name)


def test_the_command_wants_the_name_twice(live: Service, roads: str) -> None:
    live.add(roads, point(1, 1))
    command = ("collection", "delete", roads, "--url", live.url)

    def at_a_terminal(typed: str) -> int:
        keyboard, terminal = pty.openpty()
        os.write(keyboard, f"{typed}\n".encode())
        done = subprocess.run([VARDE, *command], stdin=terminal, capture_output=True, check=False)
        os.close(keyboard)
        os.close(terminal)
        assert b"about 1 feature " in done.stderr
        return done.returncode

    assert f"--confirm={roads}" in varde(*command, input=f"{roads}\n", check=False).stderr
    assert varde(*command, "--confirm=yes", check=False).returncode == 1
    assert at_a_terminal("y") == 1
    assert f"{roads} " in varde("collection", "list", "--url", live.url).stdout
    assert at_a_terminal(roads) == 0
    live.post("/collections", {"id": roads}, 201)
    varde(*command, f"--confirm={roads}")
    live.search(roads, 404)


def test_from_python(live: Service, roads: str) -> None:
    with Client(live.url) as client:
        client.delete_collection(roads)
        assert roads not in client.collections()
        with pytest.raises(NotFound):
            client.delete_collection(roads)


def test_an_answer_names_the_successor_at_a_node_that_has_not_heard_of_it(
    live: Service, cluster: Cluster
) -> None:
    other = Service(cluster.nodes[-1].url)
    for _ in range(3):
        name = live.collection()
        other.search(name)
        live.call("DELETE", f"/collections/{name}", 204)
        live.collection(id=name)
        (road,) = live.add(name, point(1, 1))
        edit = live.workspace()
        edit.commit(update(name, road, lanes=1))
        live.commit(update(name, road, lanes=2))
        answers = [{"collection": name, "id": road, "keep": "theirs"}]
        body = {"upTo": edit.get("/conflicts")["upTo"], "resolve": answers}
        other.post(edit.url.removeprefix(live.url) + "/rebase", body)
