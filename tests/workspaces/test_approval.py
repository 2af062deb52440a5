"""Collections that change only with a second editor's approval."""

import json
import re
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import ROOT, wait_until
from service import Service, delete, insert, point, update
from staff import Person, Staff

sys.path.insert(0, str(ROOT / "clients/python"))
import varde


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(tls=True, shard_features=500))


def require(person, collection, required=True, status=200):
    return person.call(
        "PATCH", f"/collections/{collection}", status, json={"requireApproval": required}
    ).json()


@pytest.fixture
def parcels(staff):
    """With the features 1 and 2."""
    name = staff.kari.collection(ids="client")
    staff.kari.add(name, *({**point(n, n, a=1, b=1), "id": n} for n in (1, 2)))
    assert require(staff.per, name)["requireApproval"] is True
    return name


def shown(viewer):
    *earlier, last = viewer.pages("/changes", limit=1)
    assert not any("shown" in page for page in earlier)
    return {"shown": last["shown"]}


def approve(person, edit, status=200):
    viewer = person.visit(edit)
    return viewer.post("/approval", shown(viewer), status)


def draft(staff, *writes):
    edit = staff.kari.workspace(reviewers=["ola", "guest"])
    edit.commit(*writes)
    return edit


def is_denied(edit, **options):
    refusal = edit.post("/commit", status=403, **options)
    return "requires approval" in refusal["detail"]


def rebase(edit, **answers):
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], **answers})


def test_an_approved_workspace_lands_and_names_both_people(staff, parcels):
    edit = draft(staff, update(parcels, 1, a=2), delete(parcels, 2))
    since = staff.kari.search(parcels)["snapshot"]
    assert is_denied(edit) and len(staff.kari.ids(parcels)) == 2
    assert approve(staff.ola, edit)["approvedBy"] == edit.get("")["approvedBy"] == "ola"
    edit.search(parcels)
    commit = edit.post("/commit")["commit"]
    assert [one["properties"] for one in staff.per.features(parcels)] == [{"a": 2, "b": 1}]
    (fed,) = staff.guest.get("/changes", collections=parcels, since=since)["commits"]
    for record in (fed, staff.guest.get(f"/commits/{commit}")):
        assert (record["authors"], record["approvers"]) == (["kari"], ["ola"])
    assert edit.get("")["approvedBy"] == "ola"


def test_no_route_writes_directly(staff, parcels, tmp_path):
    free, new = staff.kari.collection(), {**point(3, 3), "id": 3}
    before, items = staff.kari.features(parcels), f"/collections/{parcels}/items"
    huge = [insert(free, point(n / 1e3, 0)) for n in range(9000)]
    for person in (staff.kari, staff.ola, staff.root):
        for method, path, body in [
            ("POST", items, new),
            ("PUT", f"{items}/1", point(3, 3)),
            ("PATCH", f"{items}/1", {"properties": {"a": 2}}),
            ("DELETE", f"{items}/1", None),
            (
                "POST",
                "/transactions",
                {"writes": [insert(free, new), {**insert(parcels, new), "op": "upsert"}]},
            ),
            ("POST", "/transactions", {"writes": [*huge, delete(parcels, 1)]}),
        ]:
            assert (
                f"'{parcels}' requires approval" in person.call(method, path, 403, json=body).json()["detail"]
            )
    (tmp_path / "in.ndjson").write_text(json.dumps(new))
    for options in ([], ["--upsert"], ["--atomic"]):
        done = staff.root.run(
            "import", "--collection", parcels, tmp_path / "in.ndjson", *options, check=False
        )
        assert done.returncode == 1 and "requires approval" in done.stderr
    assert staff.kari.features(parcels) == before and staff.kari.features(free) == []
    staff.kari.commit(insert(free, new), reads=[staff.kari.search(parcels)["receipt"]])


def test_only_a_second_editor_who_was_shown_the_changes_can_approve(staff, parcels):
    edit, other = draft(staff, delete(parcels, 1), delete(parcels, 2)), draft(staff, delete(parcels, 1))
    ola = staff.ola.visit(edit)
    assert "they own" in approve(staff.kari, edit, 403)["detail"]
    assert "role editor" in approve(staff.guest, edit, 403)["detail"]
    assert "belongs to kari" in staff.per.visit(edit).post("/approval", shown(ola), 403)["detail"]
    for wrong in (shown(edit), shown(staff.ola.visit(other)), {"shown": "x"}, {}):
        ola.post("/approval", wrong, 400)
    cursor = edit.get("/changes", limit=1)["links"][0]["href"].split("cursor=")[1]
    ola.get("/changes", 400, cursor=cursor)

    seen = shown(ola)
    edit.add(parcels, {**point(5, 5), "id": 5})
    assert "list its changes again" in ola.post("/approval", seen, 412)["detail"]
    assert is_denied(edit)


def test_an_admin_cannot_approve_what_they_wrote_or_stand_for_both_people(staff, parcels):
    helped = draft(staff, delete(parcels, 1))
    staff.root.visit(helped).commit(delete(parcels, 2))
    assert "have written in" in approve(staff.root, helped, 403)["detail"]
    assert is_denied(staff.root.visit(helped))

    edit = draft(staff, delete(parcels, 1))
    approve(staff.root, edit)
    record = staff.root.get(f"/commits/{staff.root.visit(edit).post('/commit')['commit']}")
    assert (record["authors"], record["approvers"]) == (["kari"], ["root"])


def test_any_later_write_ends_the_approval(staff, parcels):
    free = staff.kari.collection()
    edit = draft(staff, update(parcels, 1, a=2))
    for writes in ([update(parcels, 1, a=2)], [insert(free, point(n / 1e3, 0)) for n in range(9000)]):
        approve(staff.ola, edit)
        edit.commit(*writes)
        assert "approvedBy" not in edit.get("") and is_denied(edit)


@pytest.mark.parametrize("how", ["rebase", "commit", "mine", "theirs"])
def test_only_a_rebase_that_alters_the_changes_ends_the_approval(staff, parcels, how):
    def land(write):
        theirs = draft(staff, write)
        approve(staff.ola, theirs)
        theirs.post("/commit")

    edit = draft(staff, update(parcels, 1, a=2), insert(parcels, {**point(3, 3), "id": 3}))
    seen = shown(staff.ola.visit(edit))
    for value in (2, 3):
        land(update(parcels, 2, a=value))
        rebase(edit)
        if value == 2:
            staff.ola.visit(edit).post("/approval", seen)
    assert edit.get("")["approvedBy"] == "ola"

    land(update(parcels, 1, b=5) if how in ("rebase", "commit") else update(parcels, 1, a=5))
    if how in ("mine", "theirs"):
        edit.post("/commit", status=409)
        rebase(edit, others=how)
    elif how == "rebase":
        rebase(edit)
    else:
        base, refusal = edit.get("")["base"], edit.post("/commit", status=409)
        assert refusal["conflicts"] == [] and "rebase" in refusal["detail"] and edit.get("")["base"] == base
        edit.post("/rebase", {"upTo": refusal["upTo"]})
    assert is_denied(edit) and staff.kari.ids(parcels) == [1, 2]
    approve(staff.ola, edit)
    edit.post("/commit")
    expected = {"mine": {"a": 2, "b": 1}, "theirs": {"a": 5, "b": 1}}.get(how, {"a": 2, "b": 5})
    assert staff.kari.item(parcels, 1)["properties"] == expected


def test_a_revert_needs_approval_too(staff, parcels):
    edit = draft(staff, delete(parcels, 1))
    approve(staff.ola, edit)
    opened = staff.kari.post(f"/commits/{edit.post('/commit')['commit']}/revert", {}, 201)
    undo = staff.kari.visit(Service(f"/{opened['id']}"))
    assert is_denied(undo)
    assert [(one["id"], one["change"]) for one in undo.get("/changes")["changes"]] == [(1, "inserted")]
    approve(staff.root, undo)
    undo.post("/commit")
    assert staff.kari.ids(parcels) == [1, 2]


def test_history_names_who_approved_an_edit_and_its_revert(staff):
    name = staff.kari.collection(ids="client", historySeconds=3600)
    staff.kari.add(name, {**point(1, 1, a=1), "id": 1})
    require(staff.per, name)
    edit = draft(staff, update(name, 1, a=2))
    approve(staff.ola, edit)
    opened = staff.per.post(f"/commits/{edit.post('/commit')['commit']}/revert", {}, 201)
    undo = staff.per.visit(Service(f"/{opened['id']}"))
    assert is_denied(undo)
    approve(staff.root, undo)
    undo.post("/commit")
    versions = staff.guest.get(f"/collections/{name}/items/1/history")["versions"]
    assert [(one["feature"]["properties"]["a"], one["author"], one.get("approver")) for one in versions] == [
        (1, "per", "root"),
        (2, "kari", "ola"),
        (1, "kari", None),
    ]


def test_an_approval_can_be_withdrawn(staff, parcels):
    edit = draft(staff, delete(parcels, 1))
    edit.call("PATCH", "", 200, json={"reviewers": ["*"]})
    for person in (staff.ola, staff.kari):
        approve(staff.ola, edit)
        staff.per.visit(edit).call("DELETE", "/approval", 403)
        person.visit(edit).call("DELETE", "/approval", 204)
        assert is_denied(edit)


def test_a_denied_commit_stays_denied_under_its_key(staff, parcels):
    edit, key = draft(staff, delete(parcels, 1)), {"Idempotency-Key": "first"}
    assert is_denied(edit, headers=key)
    approve(staff.ola, edit)
    assert is_denied(edit, headers=key)
    edit.post("/commit", headers={"Idempotency-Key": "second"})


def test_the_requirement_binds_older_workspaces_and_only_an_admin_lifts_it(staff):
    roads, free, key = staff.kari.collection(), staff.kari.collection(), {"Idempotency-Key": "early"}
    first = staff.kari.commit(insert(roads, point(1, 1)), headers=key)
    edit, elsewhere = draft(staff, insert(roads, point(2, 2))), draft(staff, insert(free, point(2, 2)))
    elsewhere.search(roads)
    require(staff.ola, roads)
    assert is_denied(edit)
    elsewhere.post("/commit")
    assert staff.kari.commit(insert(roads, point(1, 1)), headers=key) == first

    assert "admin" in require(staff.kari, roads, False, 403)["detail"]
    assert staff.kari.call("PATCH", f"/collections/{roads}", 200, json={"title": "R"}).json()[
        "requireApproval"
    ]
    assert require(staff.root, roads, False)["requireApproval"] is False
    edit.post("/commit")
    staff.ola.add(roads, point(3, 3))


def test_no_write_lands_once_the_requirement_is_acknowledged(staff):
    roads = staff.kari.collection()

    def write_until_refused(person):
        person = Person(person.url, person.secret, person.authority)
        statuses = (
            person.call("POST", f"/collections/{roads}/items", None, json=point(1, 1)).status_code
            for _ in range(5000)
        )
        assert 403 in statuses

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_until_refused, one) for one in (staff.kari, staff.ola, staff.per) * 2]
        wait_until(lambda: len(staff.root.ids(roads)) >= 50)
        require(staff.root, roads)
        at_once = staff.root.ids(roads)
    assert [writer.result() for writer in writers] and staff.root.ids(roads) == at_once


def test_without_accounts_nothing_can_require_approval(live, roads):
    assert "accounts" in live.post("/collections", {"id": "x", "requireApproval": True}, 422)["detail"]
    require(live, roads, status=422)
    edit = live.workspace()
    assert "accounts" in edit.post("/approval", shown(edit), 422)["detail"]


def test_an_import_is_approved_from_the_command_line(staff, parcels, tmp_path):
    (tmp_path / "in.ndjson").write_text(json.dumps({**point(1, 1, a=2, b=1), "id": 1}))
    options = ["--collection", parcels, tmp_path / "in.ndjson", "--upsert", "--atomic"]
    id = re.search(r"workspace commit (\w+)", staff.kari.run("import", *options, check=False).stderr)[1]
    staff.kari.run("workspace", "share", id, "ola")
    assert "approve" not in staff.kari.run("workspace", "changes", id).stderr
    listed = staff.ola.run("workspace", "changes", id)
    assert listed.stdout == f'{parcels}/1 was updated: "a" 1 -> 2\n'
    approval = re.search(r"varde (workspace approve .*)", listed.stderr)[1].split()
    staff.ola.run(*approval)
    assert (
        f'{id}  "import into {parcels}"  kari, approved by ola' in staff.kari.run("workspace", "list").stdout
    )
    staff.ola.run("workspace", "withdraw", id)
    assert "requires approval" in staff.kari.run("workspace", "commit", id, "--keep=mine", check=False).stderr
    staff.ola.run(*approval)
    staff.kari.run("workspace", "commit", id)
    assert staff.kari.item(parcels, 1)["properties"] == {"a": 2, "b": 1}
    for option, required in (("--no-approval", False), ("--require-approval", True)):
        assert ("approval" in staff.root.run("collection", "rules", parcels, option).stdout) == required
        assert staff.ola.get(f"/collections/{parcels}")["requireApproval"] == required


def test_approval_from_python(staff):
    kari, ola = (
        varde.Client(one.url, token=one.secret, ca_file=one.authority) for one in (staff.kari, staff.ola)
    )
    kari.create_collection("deeds")
    kari.require_approval("deeds")
    edit = kari.open_workspace("Deeds")
    edit.transact(lambda tx: tx.insert("deeds", None, {"n": 1}))
    edit.share("ola")
    theirs = ola.workspace(edit.id)
    seen = theirs.changes()
    theirs.approve(seen)
    assert edit.approved_by() == "ola"
    theirs.withdraw_approval()
    with pytest.raises(varde.VardeError, match="requires approval"):
        edit.land("merge")
    theirs.approve(seen)
    edit.land("merge")
    assert [one.properties for one in ola.search("deeds")] == [{"n": 1}]


def test_a_restored_cluster_keeps_requirements_reviewers_and_approvals(make_cluster, tmp_path):
    old = Staff(make_cluster(nodes=1, tls=True))
    deeds = old.kari.collection(requireApproval=True)
    approved, denied = (draft(old, insert(deeds, point(n, n))) for n in (1, 2))
    approve(old.ola, approved)
    assert is_denied(denied, headers={"Idempotency-Key": "k"})
    old.root.run("backup", tmp_path / "backup")

    cluster = make_cluster(nodes=1, tls=True)
    authority = str(cluster.dir / "tls/ca.crt")
    root = Person(cluster.url, (cluster.dir / "tls/root.token").read_text().strip(), authority)
    root.run("restore", tmp_path / "backup")
    kari, ola = (Person(cluster.url, one.secret, authority) for one in (old.kari, old.ola))
    kari.commit(insert(deeds, point(3, 3)), status=403)
    assert is_denied(kari.visit(denied)) and len(ola.visit(denied).get("/changes")["changes"]) == 1
    kari.visit(approved).post("/commit")


@pytest.mark.parametrize("history", [0, 3600])
@pytest.mark.parametrize("merges", [False, True])
def test_history_names_no_approver_for_a_write_that_was_not_shown(staff, history, merges):
    deeds = staff.kari.collection(historySeconds=history)
    saved, changed = staff.kari.add(deeds, point(1, 1, a=1), point(2, 2, a=1))
    edit = staff.kari.workspace(reviewers=["ola"])
    edit.commit(update(deeds, changed, a=2), update(deeds, saved, a=1))
    ola = staff.ola.visit(edit)
    ola.post("/approval", {"shown": ola.get("/changes")["shown"]})
    if merges:
        staff.kari.commit(update(deeds, saved, b=1))
    commit = edit.post("/commit")["commit"]

    def approvers_of(id):
        versions = staff.kari.get(f"/collections/{deeds}/items/{id}/history")["versions"]
        return [version["approver"] for version in versions if "approver" in version]

    assert approvers_of(saved) == []
    assert approvers_of(changed) == ["ola"]
    assert staff.kari.get(f"/commits/{commit}")["approvers"] == ["ola"]


@pytest.mark.parametrize("limit", [1, 2, 100])
def test_an_approver_is_shown_writes_that_only_respell_after_the_others(staff, limit):
    deeds = staff.kari.collection(historySeconds=3600)
    written = [{"a": 3.0}, {"a": 4}, {"a": 3}, {"a": 3, "b": None}, {"a": 5}, {"a": 3.0}]
    ids = staff.kari.add(deeds, *(point(n, 1, a=3) for n in range(len(written))))
    staff.kari.call("PATCH", f"/collections/{deeds}", 200, json={"requireApproval": True})
    edit = staff.kari.workspace(reviewers=["ola"])
    for n, fields in enumerate(written):
        edit.call("PUT", f"/collections/{deeds}/items/{ids[n]}", 204, json=point(n, 1, **fields))
    assert sorted(ids.index(one["id"]) for one in edit.get("/changes")["changes"]) == [1, 4]

    ola = staff.ola.visit(edit)
    pages = list(ola.pages("/changes", limit=limit))
    listed = [ids.index(one["id"]) for page in pages for one in page["changes"]]
    assert (sorted(listed[:2]), sorted(listed[2:])) == ([1, 4], [0, 3, 5])
    assert not any("shown" in page for page in pages[:-1])
    ola.post("/approval", {"shown": pages[-1]["shown"]})
    edit.post("/commit")
    newest = [staff.kari.get(f"/collections/{deeds}/items/{id}/history")["versions"][0] for id in ids]
    assert [n for n, version in enumerate(newest) if "approver" in version] == sorted(listed)


def test_a_revert_of_a_spelling_names_its_approver(staff):
    deeds = staff.kari.collection()
    (id,) = staff.kari.add(deeds, point(1, 1, a=None))
    commit = staff.kari.commit(update(deeds, id, a=None))["commit"]
    undo = staff.kari.visit(Service("/" + staff.kari.post(f"/commits/{commit}/revert", {}, 201)["id"]))
    undo.call("PATCH", "", 200, json={"reviewers": ["ola"]})
    ola = staff.ola.visit(undo)
    ola.post("/approval", {"shown": ola.get("/changes")["shown"]})
    undo.post("/commit")
    assert staff.kari.get(f"/collections/{deeds}/items/{id}/history")["versions"][0]["approver"] == "ola"


def test_a_name_that_was_made_and_deleted_needs_no_approval(staff):
    deeds, edit = staff.kari.collection(ids="client", requireApproval=True), staff.kari.workspace()
    edit.add(deeds, point(1, 1) | {"id": "a"})
    edit.commit(delete(deeds, "a"))
    edit.post("/commit")
    assert staff.kari.ids(deeds) == []
