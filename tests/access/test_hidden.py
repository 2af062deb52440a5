"""A collection that one may not read shows nowhere. test_every_route.py covers plain replies."""

import json
import uuid

import pytest
from cluster import wait_until
from service import feature, insert, line, point, update

SQUARE = feature({"type": "Polygon", "coordinates": [[[0, 0], [2, 0], [2, 2], [0, 2], [0, 0]]]})


class Secret:
    def __init__(self, staff):
        self.root = staff.root
        self.roads = staff.root.collection(ids="client")
        self.name = staff.root.collection(id=f"bunkers-{self.roads}", ids="client")
        self.outsider = staff.hire(f"outsider-{self.roads}", role="editor", collections=[self.roads])

    def absent_from(self, reply):
        assert "bunker" not in json.dumps(reply)
        return reply


@pytest.fixture
def secret(staff):
    return Secret(staff)


def test_it_is_refused_in_the_same_words_as_one_that_does_not_exist(secret):
    def answers(name):
        replies = [
            secret.outsider.get(f"/collections/{name}/items", 404),
            secret.outsider.get("/changes", 404, collections=name, since="now"),
            secret.outsider.commit(insert(name, point(1, 1)), status=404),
            secret.outsider.post("/collections", {"id": name}, 403),
            secret.outsider.post("/workspaces", {"name": "w", "track": {"collections": [name]}}, 404),
        ]
        return json.dumps(replies).replace(name, "")

    assert answers(secret.name) == answers("nothing")


@pytest.mark.parametrize("hidden_side", ["polygons", "lines"])
def test_a_rule_says_only_that_something_is_in_the_way(secret, hidden_side):
    sides = [(secret.name, secret.roads), (secret.roads, secret.name)]
    polygons, lines = sides[hidden_side == "lines"]
    shapes = {polygons: SQUARE, lines: line((-1, 1), (3, 1))}
    secret.root.add(secret.name, shapes[secret.name] | {"id": "bunker-1"})
    secret.root.call(
        "PATCH", f"/collections/{polygons}", 200, json={"enforce": True, "notCrossedBy": [lines]}
    )
    shapes[secret.roads] = shapes[secret.roads] | {"id": "new"}
    outsider, write = secret.outsider, insert(secret.roads, shapes[secret.roads])
    secret.absent_from(outsider.get(f"/collections/{secret.roads}"))
    edit = outsider.workspace()
    edit.commit(write)
    assert len(secret.absent_from(edit.get("/violations"))["violations"]) == 1
    offline = {"edits": [{"collection": secret.roads, "id": "new", "mine": shapes[secret.roads]}]}
    for path, body in [
        ("/transactions", {"writes": [write]}),
        (f"/collections/{secret.roads}/items", shapes[secret.roads]),
        (f"/workspaces/{edit.id}/commit", None),
        ("/sync", offline),
    ]:
        key = {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(2):
            refusal = secret.absent_from(outsider.post(path, body, 422, headers=key))
            assert "a feature that you may not read" in refusal["detail"]
    assert "bunker-1" in secret.root.commit(write, status=422)["detail"]


def test_a_rule_cannot_be_put_on_lines_that_one_only_reads(staff, secret):
    person = staff.hire("ruler", role="reader", grants=[{"role": "editor", "collections": [secret.roads]}])
    rule = {"enforce": True, "notCrossedBy": [secret.name]}
    person.call("PATCH", f"/collections/{secret.roads}", 403, json=rule)
    secret.outsider.call("PATCH", f"/collections/{secret.roads}", 404, json=rule)


def test_a_commit_to_both_shows_one(secret):
    since = secret.outsider.search(secret.roads)["snapshot"]
    both = secret.root.commit(
        insert(secret.roads, point(1, 1) | {"id": "a"}), insert(secret.name, point(1, 1) | {"id": "bunker"})
    )
    alone = secret.root.commit(update(secret.name, "bunker", a=1))
    feed = wait_until(
        lambda: secret.outsider.get("/changes", collections=secret.roads, since=since)["commits"]
    )
    assert len(secret.absent_from(feed)[0]["changes"]) == 1
    assert secret.outsider.get(f"/commits/{both['commit']}")["authors"] == ["root"]
    secret.outsider.get(f"/commits/{alone['commit']}", 404)
    secret.absent_from(secret.outsider.post(f"/commits/{both['commit']}/revert", {}, 403))
    secret.absent_from(secret.outsider.post(f"/commits/{alone['commit']}/revert", {}, 404))


def test_a_workspace_that_is_handed_over_keeps_its_secrets(secret):
    secret.root.add(secret.name, point(1, 1, a=0) | {"id": "bunker"})
    edit = secret.root.workspace(track={"collections": [secret.name, secret.roads]}, bbox=[0, 0, 2, 2])
    edit.search(secret.name)
    edit.commit(update(secret.name, "bunker", a=1))
    assert edit.id not in json.dumps(secret.outsider.get("/workspaces", bbox="0,0,2,2"))
    edit.call("PATCH", "", 200, json={"owner": f"outsider-{secret.roads}"})
    theirs = secret.outsider.visit(edit)
    secret.absent_from(theirs.post("/commit", status=403))
    secret.root.commit(update(secret.name, "bunker", a=2))
    for path in ("", "/changes", "/conflicts", "/dependencies", "/collections"):
        secret.absent_from(theirs.get(path))
    secret.absent_from(theirs.post("/commit", status=409))
    secret.absent_from(
        theirs.call("POST", "/rebase", None, json={"upTo": theirs.get("/conflicts")["upTo"]}).json()
    )


def test_anonymous_reading_begins_and_ends(staff, secret):
    items, nobody = f"/collections/{secret.roads}/items", staff.bearer("")
    secret.root.add(secret.roads, point(1, 1) | {"id": "public"})
    nobody.get(items, 401)
    assert "can only" in secret.root.run("group", "set", "anonymous", "--role=reader", check=False).stderr
    secret.root.run("group", "set", "anonymous", "--role=reader", "--collections", secret.roads)
    assert len(nobody.get(items)["features"]) == 1
    assert [listed["id"] for listed in nobody.get("/collections")["collections"]] == [secret.roads]
    assert "public" in nobody.run("export", "--collection", secret.roads).stdout
    staff.bearer("wrong").get(items, 401)
    secret.root.run("group", "remove", "anonymous")
    nobody.get(items, 401)


@pytest.mark.parametrize("agent", ["Mozilla/5.0 QGIS/34400/Debian", "GDAL/3.6.2", "OWSLib"])
def test_no_profile_shows_it(secret, agent):
    secret.outsider.http.headers["User-Agent"] = agent
    for path in ("", "/api", "/conformance", "/collections", f"/collections/{secret.roads}/items"):
        secret.absent_from(secret.outsider.get(path))
    for path in ("", "/items", "/items/1", "/schema", "/queryables"):
        secret.outsider.get(f"/collections/{secret.name}{path}", 404)


def test_its_name_says_nothing_of_a_predecessor(secret):
    secret.root.call("DELETE", f"/collections/{secret.name}", 204)
    key = {"Idempotency-Key": "first"}
    for name in (secret.name, "nothing"):
        refusal = secret.outsider.commit(insert(name, point(1, 1)), status=404, headers=key)
        assert refusal["detail"].endswith(f"there is no collection '{name}'")


def test_refusals_over_a_deletion_do_not_name_it(staff, secret):
    rule = {"enforce": True, "notCrossedBy": [secret.roads]}
    secret.root.call("PATCH", f"/collections/{secret.name}", 200, json=rule)
    keeper = staff.hire(f"keeper-{secret.roads}", role="admin", collections=[secret.roads])
    secret.absent_from(keeper.call("DELETE", f"/collections/{secret.roads}", 422).json())

    edit = secret.root.workspace(editors=[f"outsider-{secret.roads}"])
    edit.add(secret.name, point(3, 3) | {"id": "bunker-1"})
    secret.root.call("DELETE", f"/collections/{secret.name}", 204)
    secret.absent_from(secret.outsider.visit(edit).call("POST", "/commit", 410).json())


@pytest.mark.parametrize("keep", ["mine", "theirs"])
@pytest.mark.parametrize("lacks", ["collection", "area"])
def test_a_colleague_answers_no_clash_beyond_their_rights(staff, secret, lacks, keep):
    name, colleague = f"outsider-{secret.roads}", secret.outsider
    if lacks == "area":
        name = f"local-{secret.roads}"
        colleague = staff.hire(name, role="editor", area=[0, 0, 2, 2])
    secret.root.add(secret.name, point(9, 9, a="base") | {"id": "b"})
    edit = staff.kari.workspace(editors=[name])
    edit.commit(update(secret.name, "b", a="Kari's"))
    staff.ola.commit(update(secret.name, "b", a="Ola's"))
    theirs = colleague.visit(edit)
    theirs.call("POST", "/rebase", 403, json={"upTo": theirs.get("/conflicts")["upTo"], "others": keep})
    assert [clash["id"] for clash in edit.call("POST", "/commit", 409).json()["conflicts"]] == ["b"]


def test_a_colleague_answers_a_clash_in_their_area(staff, secret):
    colleague = staff.hire(f"local-{secret.roads}", role="editor", area=[0, 0, 2, 2])
    secret.root.add(secret.roads, point(1, 1, a="base") | {"id": "r"})
    edit = staff.kari.workspace(editors=[f"local-{secret.roads}"])
    edit.commit(update(secret.roads, "r", a="Kari's"))
    staff.ola.commit(update(secret.roads, "r", a="Ola's"))
    theirs = colleague.visit(edit)
    theirs.call("POST", "/rebase", 200, json={"upTo": theirs.get("/conflicts")["upTo"], "others": "mine"})
    edit.call("POST", "/commit", 200)


def test_a_colleague_neither_drops_hidden_reads_nor_gets_cursors_into_them(staff, secret):
    edit = staff.kari.workspace(editors=[f"outsider-{secret.roads}"])
    edit.search(secret.name)
    edit.search(secret.roads)
    theirs = secret.outsider.visit(edit)
    theirs.call("DELETE", "/dependencies", 204)
    assert [read["collection"] for read in edit.get("/dependencies")["dependencies"]] == [secret.name]
    secret.root.add(secret.name, *(point(x, 1) | {"id": f"bunker-{x}"} for x in range(3)))
    assert theirs.get("/conflicts", limit=1)["links"] == []
