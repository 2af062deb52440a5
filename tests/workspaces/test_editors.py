"""Workspaces that several accounts edit, and what their commits record."""

import sys

import pytest
from cluster import ROOT
from service import Service, delete, insert, point, update
from staff import Staff

sys.path.insert(0, str(ROOT / "clients/python"))
import varde


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(tls=True))


@pytest.fixture
def roads(staff):
    name = staff.kari.collection(ids="client", historySeconds=3600)
    staff.kari.add(name, *({**point(n, n, a=1, b=1), "id": n} for n in (1, 2, 3)))
    return name


@pytest.fixture
def team(staff):
    """Kari owns it."""
    kari = staff.kari.workspace(editors=["ola"])
    return kari, staff.ola.visit(kari)


def share(edit, status=200, **body):
    return edit.call("PATCH", "", status, json=body).json()


def test_an_editor_works_in_it_but_neither_shares_nor_discards_it(staff, roads, team):
    kari, ola = team
    assert kari.id in [one["id"] for one in staff.ola.get("/workspaces")["workspaces"]]
    staff.per.visit(kari).commit(update(roads, 1, a=2), status=403)
    share(ola, 403, editors=["ola", "per"])
    share(ola, 403, owner="ola")
    ola.call("DELETE", "", 403)

    ola.item(roads, 2)
    ola.commit(update(roads, 1, a=2))
    staff.per.commit(update(roads, 2, a=5))
    refusal = ola.post("/commit", status=409)
    ola.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
    share(kari, editors=[])
    ola.post("/commit", status=403)
    share(kari, editors=["ola"])
    ola.post("/commit")
    assert staff.per.item(roads, 1)["properties"]["a"] == 2


@pytest.mark.parametrize(
    ("body", "status"),
    [({}, 400), ({"editors": ["*"]}, 404), ({"editors": ["guest"]}, 422), ({"owner": "nobody"}, 404)],
)
def test_only_accounts_that_can_write_are_taken(team, body, status):
    share(team[0], status, **body)


def test_editors_overwrite_each_other_only_knowingly(roads, team):
    kari, ola = team
    old = ola.search(roads)["receipt"]
    kari.commit(update(roads, 1, a=2), delete(roads, 2), update(roads, 3, a=2))
    stale_copy = {"op": "upsert", "collection": roads, "feature": {**point(1, 1, a=1, b=9), "id": 1}}
    for write in update(roads, 1, a=3), delete(roads, 1), stale_copy, insert(roads, {**point(2, 2), "id": 2}):
        assert "kari" in ola.commit(write, status=412)["detail"]
    ola.commit(update(roads, 1, a=3), reads=[old], status=409)

    ola.commit(update(roads, 1, b=2))
    etag = ola.call("GET", f"/collections/{roads}/items/1", 200).headers["ETag"]
    ola.commit({**update(roads, 1, a=3), "ifMatch": etag})
    ola.commit(update(roads, 1, a=4))
    kari.commit(update(roads, 1, a=5), status=412)
    kari.commit({**update(roads, 1, a=5), "ifMatch": "*"})
    ola.commit(update(roads, 3, a=3), reads=[ola.search(roads, bbox="0,0,2,2")["receipt"]], status=412)
    ola.commit(update(roads, 3, a=3), reads=[ola.search(roads)["receipt"]])
    assert kari.item(roads, 1)["properties"] == {"a": 5, "b": 2}


def test_each_feature_is_credited_to_those_who_wrote_it(staff, roads, team):
    kari, ola = team
    kari.commit(update(roads, 1, a=2), update(roads, 2, a=2))
    ola.commit(update(roads, 2, b=2), update(roads, 3, a=2))
    staff.per.commit(update(roads, 2, c=7))
    kari.post("/rebase", {"upTo": kari.get("/conflicts")["upTo"]})
    since = staff.per.commit(update(roads, 3, b=7))["commit"]  # The commit must merge this.
    authors = {1: ["kari"], 2: ["kari", "ola"], 3: ["ola"]}
    assert {change["id"]: change["authors"] for change in kari.get("/changes")["changes"]} == authors

    kari.post("/commit", {"message": "x" * 501}, 413)
    message = "Ny bru\n\tved Å"
    commit = kari.post("/commit", {"message": message})["commit"]
    for road, names in authors.items():
        version = staff.per.get(f"/collections/{roads}/items/{road}/history")["versions"][0]
        assert ([*version.get("coAuthors", []), version["author"]], version["message"]) == (names, message)
    (fed,) = staff.per.get("/changes", collections=roads, since=since)["commits"]
    for told in fed, staff.per.get(f"/commits/{commit}"):
        assert (told["authors"], told["message"]) == (["kari", "ola"], message)


def test_nobody_who_wrote_approves_even_after_a_handover(staff, roads, team):
    def approve(viewer, status):
        viewer.post("/approval", {"shown": viewer.get("/changes")["shown"]}, status)

    kari, ola = team
    per = staff.per.visit(kari)
    kari.commit(update(roads, 1, a=2))
    for _ in range(2):
        assert share(kari, owner="per")["editors"] == ["kari", "ola"]
    share(kari, 403, owner="kari")
    approve(kari, 403)
    approve(ola, 200)
    assert "approvedBy" not in share(per, owner="ola")
    share(ola, owner="per")
    ola.commit(update(roads, 2, a=2))
    approve(ola, 403)


def test_the_command_line(staff, roads):
    kari = staff.kari.workspace()
    kari.commit(update(roads, 1, a=2))
    staff.kari.run("workspace", "editors", kari.id, "ola")
    staff.ola.visit(kari).commit(update(roads, 1, b=2))
    staff.kari.run("workspace", "hand-over", kari.id, "ola")
    assert "ola with kari" in staff.ola.run("workspace", "list").stdout
    assert "updated by kari, ola" in staff.ola.run("workspace", "changes", kari.id).stdout
    staff.ola.run("workspace", "commit", kari.id, "-m", "Resurveyed")
    assert 'by ola and kari  "Resurveyed"' in staff.per.run("history", roads, 1).stdout


def test_a_message_needs_no_accounts(make_cluster):
    url = make_cluster(nodes=1).url
    live, client = Service(url), varde.Client(url)
    name = live.collection()
    since = live.search(name)["snapshot"]
    edit = client.open_workspace("w")
    with pytest.raises(varde.VardeError, match="need accounts"):
        edit.set_editors("root")
    (made,) = Service(edit.url).add(name, point(1, 1))
    edit.commit("First")
    assert client.history(name, made)[0].message == "First"
    assert [change.message for change in client.changes([name], since)] == ["First"]
