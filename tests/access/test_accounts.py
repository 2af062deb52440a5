"""Grants by command, expiry, pins' owners, the administrators' log, and what survives a restore."""

import time

import pytest
from cluster import wait_until
from provider import running_provider
from service import insert, point
from staff import Staff


def test_the_commands(staff):
    root, roads = staff.root, staff.root.collection()
    root.run("group", "set", "Map readers/all", "--role=reader")
    options = ["--role=editor", "--collections", f"{roads},later", "--area=-11,60,-10,61", "--days=2"]
    west = staff.bearer(
        root.run("account", "add", "west", *options, "--groups=Map readers/all").stdout.strip()
    )
    west.add(roads, point(-10.5, 60.5))
    west.commit(insert(roads, point(10.5, 60.5)), status=403)
    west.get("/cluster")
    listed = f"west: editor of {roads},later in [-11,60,-10,61]; in the group Map readers/all; until 20"
    assert listed in root.run("account", "list").stdout
    assert "Map readers/all: reader of everything" in root.run("group", "list").stdout
    assert "JSON" in root.run("account", "add", "west", "--grants=[{", check=False).stderr


@pytest.mark.parametrize(
    ("body", "status"),
    [
        ({}, 400),
        ({"collections": ["roads"]}, 400),
        ({"role": "reader", "collections": []}, 400),
        ({"role": "reader", "collections": ["a/b"]}, 400),
        ({"role": "reader", "colections": ["roads"]}, 400),
        ({"role": "admin", "area": [0, 0, 1, 1]}, 400),
        ({"role": "editor", "area": [0, 1, 1, 0]}, 400),
        ({"role": "editor", "area": [500_000, 6_000_000, 600_000, 7_000_000]}, 400),
        ({"role": "editor", "area": [0, 0, 1]}, 400),
        ({"role": "reader", "seconds": -1}, 400),
        ({"grants": [{"role": "owner"}]}, 400),
        ({"grants": ["reader"]}, 400),
        ({"groups": ["nobody"]}, 404),
        ({"role": "reader", "collections": [f"c{n}" for n in range(9000)]}, 413),
    ],
)
def test_bad_grants_leave_the_account_as_it_was(staff, body, status):
    staff.root.call("PUT", "/accounts/kari", status, json=body)
    staff.kari.get("/cluster")


def test_a_token_expires_at_every_node(staff):
    began = time.time()
    token = staff.hire("temp", role="reader", seconds=3).secret
    for person in [staff.bearer(token, node) for node in range(3)]:
        wait_until(lambda: person.call("GET", "/collections", None).status_code == 401)  # noqa: B023
        assert time.time() >= began + 3 and "expired" in person.get("/collections", 401)["detail"]


def test_pins_have_owners_and_readers_a_quota(staff):
    pin = staff.kari.post("/snapshots", {}, 201)
    assert pin["owner"] == "kari"
    path = f"/snapshots/{pin['id']}"
    for other in (staff.ola, staff.guest):
        assert other.get(path)["owner"] == "kari"
        other.call("PATCH", path, 403, json={"seconds": 1})
        other.call("DELETE", path, 403)
    staff.root.call("DELETE", path, 204)

    own = [staff.guest.post("/snapshots", {}, 201)["id"] for _ in range(10)]
    assert "10 pins at most" in staff.guest.post("/snapshots", {}, 403)["detail"]
    staff.guest.call("PATCH", f"/snapshots/{own[0]}", 200, json={"seconds": 600})
    staff.guest.call("DELETE", f"/snapshots/{own[0]}", 204)
    staff.guest.post("/snapshots", {}, 201)
    narrow = staff.hire("narrow", role="reader", collections=["roads"])
    mine = narrow.post("/snapshots", {}, 201)["id"]
    assert [listed["id"] for listed in narrow.get("/snapshots")["snapshots"]] == [mine]


def test_administrators_actions_are_logged_with_their_authors(staff):
    boss, roads = staff.hire("boss", 0, role="admin"), staff.root.collection()
    token = boss.call("PUT", "/accounts/clerk", 200, json={"role": "editor"}).json()["token"]
    boss.add(roads, point(1, 1))
    boss.call("DELETE", f"/collections/{roads}", 204)
    staff.bearer(token, 0).call("DELETE", "/accounts/boss", 403)

    def logged():
        lines = staff.cluster.nodes[0].log.read_text().splitlines()
        return [
            line.partition("audit: ")[2] for line in lines if 'audit: "boss"' in line or '"clerk"' in line
        ]

    wait_until(lambda: len(logged()) >= 6)
    assert logged() == [
        r'"boss" PUT "/accounts/clerk" asked with "{\"role\": \"editor\"}"',
        '"boss" PUT "/accounts/clerk" answered 200',
        f'"boss" DELETE "/collections/{roads}" asked',
        f'"boss" DELETE "/collections/{roads}" answered 204',
        '"clerk" DELETE "/accounts/boss" asked',
        '"clerk" DELETE "/accounts/boss" answered 403',
    ]
    assert token not in staff.cluster.nodes[0].log.read_text()


@pytest.mark.parametrize("way", ["restart", "backup", "archive"])
def test_rights_survive(make_cluster, tmp_path, way):
    old = Staff(make_cluster(nodes=1, tls=True))
    roads, other = old.root.collection(), old.root.collection()
    old.root.call(
        "PUT", "/groups/town", 204, json={"role": "editor", "collections": [roads], "area": [0, 0, 2, 2]}
    )
    with running_provider(tmp_path / "provider") as provider:
        old.root.call("PUT", "/issuer", 204, json=provider.settings)
        tokens = [provider.token("kari", "town"), old.hire("member", groups=["town"], seconds=3600).secret]
    pin = old.guest.post("/snapshots", {}, 201)["id"]
    expected = [old.root.get(path) for path in ("/accounts", "/groups", "/issuer")]
    if way == "restart":
        old.cluster.nodes[0].kill()
        old.cluster.up()
        new = old
    else:
        if way == "backup":
            old.root.run("backup", tmp_path / "copy")
        else:
            old.root.run("archive", "start", tmp_path / "copy")
            wait_until(lambda: old.root.get("/cluster/archive").get("restorable"))
        new = Staff(make_cluster(nodes=1, tls=True, restore=True))
        new.root.run("restore", tmp_path / "copy")
    assert [new.bearer(new.root.secret).get(path) for path in ("/accounts", "/groups", "/issuer")] == expected
    for person in map(new.bearer, tokens):
        person.add(roads, point(1, 1))
        person.commit(insert(roads, point(3, 3)), status=403)
        person.search(other, 404)
    assert new.bearer(new.root.secret).get(f"/snapshots/{pin}")["owner"] == "guest"
