"""A write needs the feature's old and new geometry both to touch the area, by whatever way it comes."""

import json
import os
import uuid

import pytest
from cluster import wait_until
from service import delete, feature, insert, line, move, point, update
from tablet import Tablet, client

TOWN = [10, 60, 11, 61]
HERE, THERE = (10.5, 60.5), (20.5, 60.5)


@pytest.fixture
def roads(staff):
    """With a feature in the town, and one far from it."""
    name = staff.root.collection(ids="client")
    staff.root.add(
        name, point(*HERE, name="near") | {"id": "near"}, point(*THERE, name="far") | {"id": "far"}
    )
    return name


@pytest.fixture
def local(staff, roads):
    return staff.hire(f"local-{roads}", role="editor", collections=[roads], area=TOWN)


def contents(staff, collection):
    return {found["id"]: found for found in staff.root.features(collection)}


def trespasses(roads):
    """Each with what its refusal says."""
    return [
        (update(roads, "far", a=1), '"far"', "where it lies"),
        (delete(roads, "far"), '"far"', "where it lies"),
        (move(roads, "far", *HERE), '"far"', "where it lies"),
        (move(roads, "near", *THERE), '"near"', "where it would lie"),
        (insert(roads, point(*THERE) | {"id": "new"}), '"new"', "where it would lie"),
        (insert(roads, feature(None) | {"id": "new"}), '"new"', "where it would lie"),
        # Its box meets the town, and it does not.
        (insert(roads, line((9, 60.9), (10.1, 62)) | {"id": "new"}), '"new"', "where it would lie"),
    ]


@pytest.mark.parametrize("in_workspace", [False, True])
def test_transactions(staff, roads, local, in_workspace):
    before, place = contents(staff, roads), local.workspace() if in_workspace else local
    for write, name, where in trespasses(roads):
        key = {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(2):
            refusal = place.commit(
                insert(roads, point(*HERE) | {"id": "fine"}), write, status=403, headers=key
            )
            lack = f"local-{roads} lacks the role editor {where}"
            assert refusal["detail"] == f"write 1: feature {name} of '{roads}': {lack}"
    place.commit(move(roads, "far", *HERE), delete(roads, "far"), status=403)
    assert place.ids(roads) == ["far", "near"] and contents(staff, roads) == before
    place.commit(move(roads, "near", 11, 61), insert(roads, line((9, 60.5), (12, 60.5)) | {"id": "through"}))
    if in_workspace:
        place.post("/commit")
    assert set(contents(staff, roads)) == {"far", "near", "through"}


@pytest.mark.parametrize("agent", ["curl", "Mozilla/5.0 QGIS/34400/Debian", "GDAL/3.6.2"])
def test_single_features_in_every_profile(staff, roads, local, agent):
    before, items = contents(staff, roads), f"/collections/{roads}/items"
    local.http.headers.update({"User-Agent": agent, "If-Match": "*"})
    local.call("POST", items, 403, json=point(*THERE) | {"id": "new"}, headers={"If-Match": None})
    for name, body in (("far", point(*HERE)), ("near", point(*THERE))):
        local.call("PUT", f"{items}/{name}", 403, json=body)
        local.call("PATCH", f"{items}/{name}", 403, json=body)
    local.call("DELETE", f"{items}/far", 403)
    assert contents(staff, roads) == before
    local.call("DELETE", f"{items}/near", 204)


def test_a_staged_transaction_and_a_large_feature(staff, roads, local):
    many = [insert(roads, point(10 + n / 1e5, 60.5, text="x" * 200) | {"id": n}) for n in range(30_000)]
    assert "write 30000" in local.commit(*many, delete(roads, "far"), status=403)["detail"]
    assert staff.root.ids(roads) == ["far", "near"]
    vertices = [(20 + n / 1e5, 60 + n % 2 / 3) for n in range(40_000)]
    staff.root.add(roads, line(*vertices) | {"id": "long"}, line(HERE, *vertices) | {"id": "longer"})
    local.commit(update(roads, "long", a=1), status=403)
    local.commit(update(roads, "longer", a=1))


def test_an_area_in_degrees_bounds_a_projected_collection_and_several_add_up(staff):
    projected, plain = staff.root.collection(storageCrs="EPSG:25833"), staff.root.collection()
    grants = [
        {"role": "editor", "collections": [projected], "area": TOWN},
        {"role": "editor", "collections": [plain], "area": [179, 0, 180, 1]},
        {"role": "editor", "collections": [plain], "area": [-180, 0, -179, 1]},
    ]
    person = staff.hire("two-areas", grants=grants)
    for name, inside, outside in [
        (projected, [(10.001, 60.001), (10.999, 60.999)], [(9.999, 60.999), (10.5, 59.999)]),
        (plain, [(179.5, 0.5), (-179.5, 0.5)], [(0, 0.5), HERE]),
    ]:
        person.add(name, *(point(*at) for at in inside))
        for at in outside:
            person.commit(insert(name, point(*at)), status=403)


def test_an_import(staff, roads, local, tmp_path):
    def load(name, at, *options, check):
        (tmp_path / f"{name}.geojson").write_text(json.dumps(point(*at) | {"id": name}))
        return local.run("import", "--collection", roads, tmp_path / f"{name}.geojson", *options, check=check)

    for done in (load("new", THERE, check=False), load("far", HERE, "--upsert", check=False)):
        assert done.returncode != 0 and "lacks the role editor where it" in done.stderr
    load("newer", HERE, check=True)
    local = staff.hire(f"local-{roads}", role="editor", collections=[roads])
    load("new", THERE, check=True)
    exported = local.run("export", "--collection", roads).stdout
    assert set(contents(staff, roads)) == {"far", "near", "new", "newer"} and "newer" in exported


def test_a_sync(staff, roads, local, tmp_path, monkeypatch):
    monkeypatch.setattr(
        os, "environ", {**os.environ, "VARDE_CA": local.authority, "VARDE_TOKEN": local.secret}
    )
    tablet = Tablet(client.Client(local.url), tmp_path / "copy.gpkg", roads).check_out((0, 50, 30, 70))
    before = contents(staff, roads)
    tablet.change("near", "POINT (10.6 60.6)")
    tablet.change("far", "POINT (20.6 60.6)")
    with pytest.raises(client.VardeError, match='"far".*lacks the role editor where it lies'):
        tablet.sync()
    assert contents(staff, roads) == before
    tablet.change("far", "POINT (20.5 60.5)")
    tablet.sync()
    assert contents(staff, roads)["near"]["geometry"]["coordinates"] == [10.6, 60.6]


def test_whoever_commits_or_approves_needs_the_right_to_every_change(staff, roads, local):
    for write, name, where in trespasses(roads):
        wide = staff.kari.workspace(reviewers=["*"])
        wide.commit(write)
        shown = local.visit(wide).get("/changes")["shown"]
        assert where in local.visit(wide).post("/approval", {"shown": shown}, 403)["detail"]
        wide.call("PATCH", "", 200, json={"owner": f"local-{roads}"})
        detail = local.visit(wide).post("/commit", status=403)["detail"]
        assert name in detail and where in detail
    local.visit(wide).commit(update(roads, "near", a=1))
    local.visit(wide).post("/commit", status=403)
    staff.root.visit(wide).post("/commit")


def test_a_landing_does_not_follow_a_feature_out_of_the_area(staff, roads, local):
    edit = local.workspace()
    edit.commit(update(roads, "near", lanes=2))
    staff.root.commit(move(roads, "near", *THERE))
    assert "where it lies" in edit.post("/commit", status=403)["detail"]
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
    edit.post("/commit", status=403)
    assert "lanes" not in contents(staff, roads)["near"]["properties"]


def test_a_landing_has_the_rights_of_its_own_time(staff, roads):
    staff.root.call("PUT", "/groups/crew", 204, json={"role": "editor", "collections": [roads]})
    member = staff.hire("crew-member", groups=["crew"])
    edit = member.workspace()
    edit.commit(delete(roads, "far"))
    staff.root.run("group", "set", "crew", "--role=editor", "--collections", roads, "--area=10,60,11,61")
    edit.post("/commit", status=403)
    staff.root.run("group", "remove", "crew")
    member.search(roads, 404)
    assert "has no grants" in member.get("/workspaces", 403)["detail"]


def test_a_revert(staff, roads, local):
    def revert(commit, status):
        return wait_until(lambda: local.call("POST", f"/commits/{commit}/revert", status, json={}).json())

    assert '"far"' in revert(staff.root.commit(move(roads, "far", *HERE))["commit"], 403)["detail"]
    undo = revert(staff.root.commit(update(roads, "near", a=1))["commit"], 201)
    local.post(f"/workspaces/{undo['id']}/commit")
    assert contents(staff, roads)["near"]["properties"] == {"name": "near"}


def test_a_repeat_after_a_loss_of_rights_is_not_taken_for_the_first_result(staff, roads):
    def grant(*options):
        staff.root.run("group", "set", "waning", *options)

    grant("--role=editor")
    member = staff.hire("waning-member", groups=["waning"])
    key, new = {"Idempotency-Key": "once"}, point(*THERE) | {"id": "new"}
    requests = {
        "/transactions": {"writes": [insert(roads, new)]},
        f"/collections/{roads}/items": new | {"id": 2},
    }
    first = {path: member.call("POST", path, None, json=body, headers=key) for path, body in requests.items()}
    db = client.Client(member.url, token=lambda: member.secret, ca_file=member.authority)
    for rights, gives_the_result in [
        (["--role=editor", "--area=10,60,11,61"], True),
        (["--role=editor", "--collections=another"], False),
        (["--role=reader"], False),
    ]:
        grant(*rights)
        for path, body in requests.items():
            repeat = member.call("POST", path, None, json=body, headers=key)
            assert first[path].ok and (repeat.text == first[path].text) == gives_the_result
            if not gives_the_result:
                with pytest.raises(client.OutcomeUnknown):
                    db._transport.send(
                        "POST", path, body, tries=client.transport.Tries("once", in_doubt=True)
                    )
