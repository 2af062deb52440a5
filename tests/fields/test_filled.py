"""Defaults, generated fields and labelled codes, by every way in."""

import json
import uuid
from datetime import UTC, datetime, timedelta

import pytest
from bulk.test_bulk import load
from cluster import varde
from pieces.test_ways import (
    Direct,
    InAtomicImport,
    InCheckout,
    InExport,
    InWorkspace,
    RequestByRequest,
    Track,
)
from service import delete, feature, insert, line, point, update
from staff import Staff
from tablet import client

UUID = "0e935c21-1e0c-4954-8d2f-923209f231ca"
METRES_PER_STEP = 74.099
KINDS = {"uuid": "uuid", "metres": "length", "edited": "modified", "by": "author"}
SCHEMA = {"properties": {name: {"x-varde-generated": kind} for name, kind in KINDS.items()}}
SURFACE = {"type": "integer", "default": 1, "oneOf": [{"const": 1, "title": "Paved"}, {"const": 2}]}


def values(place, name, id):
    return place.item(name, id, track="false")["properties"]


def change(live, name, status=200, **body):
    return live.call("PATCH", f"/collections/{name}", status, json=body).json()


def assert_each_has_its_own(track):
    assert all(
        metres == pytest.approx(METRES_PER_STEP * (end - start), 1e-4)
        for start, end, metres in track.state("metres")
    )
    uuids = [uuid.UUID(value) for _, _, value in track.state("uuid")]
    assert len(set(uuids)) == len(uuids)


def test_defaults_fill_new_features_only(live):
    fields = {"surface": SURFACE, "lit": {"type": ["boolean", "null"], "default": False}}
    name = live.collection(enforce=True, schema={"required": ["surface"], "properties": fields})
    ids = live.add(name, point(1, 1), point(1, 1, surface=None, lit=None), point(1, 1, surface=2, lit=True))
    assert [values(live, name, id) for id in ids] == [
        {"surface": 1, "lit": False},
        {"surface": 1, "lit": None},
        {"surface": 2, "lit": True},
    ]
    live.commit(update(name, ids[0], lit=None))
    assert values(live, name, ids[0]) == {"surface": 1}
    assert "one of [1,2]" in live.commit(update(name, ids[0], surface=3), status=422)["detail"]
    assert live.get(f"/collections/{name}")["defaults"] == {"surface": 1, "lit": False}
    assert live.get(f"/collections/{name}/schema")["properties"]["surface"]["oneOf"] == SURFACE["oneOf"]


@pytest.mark.parametrize(
    ("definition", "complaint"),
    [
        ({"x-varde-generated": "serial"}, "is not"),
        ({"x-varde-generated": "length", "type": "string"}, "number or integer"),
        ({"x-varde-generated": "uuid", "type": "integer"}, "string"),
        ({"x-varde-generated": "uuid", "default": "x"}, "default"),
        (SURFACE | {"default": 3}, "a default breaks the schema"),
        ({"oneOf": [{"type": "string"}]}, "list of codes"),
        ({"oneOf": [{"const": 1}, {"const": 1}]}, "repeated"),
        ({"oneOf": 3}, "list of codes"),
    ],
)
def test_what_cannot_be_filled_in_is_refused(live, definition, complaint):
    body = {"id": "unmade", "enforce": True, "schema": {"properties": {"n": definition}}}
    assert complaint in live.post("/collections", body, 422)["detail"]


def test_measures(live):
    fields = {
        "length": {"x-varde-generated": "length"},
        "area": {"x-varde-generated": "area", "type": "integer"},
    }
    plane = live.collection(storageCrs="EPSG:3067", schema={"properties": fields})
    ring = [[380000 + x, 6670000 + y] for x, y in [(0, 0), (30, 0), (0, 40), (0, 0)]]
    hole = [[380000 + x, 6670000 + y] for x, y in [(1, 1), (4, 1), (1, 5), (1, 1)]]
    shapes = (
        feature({"type": "Polygon", "coordinates": [ring, hole]}),
        line(*ring[:3]),
        feature(None, length=5),
    )
    ids = live.commit(*(insert(plane, one) for one in shapes), headers={"Content-Crs": "EPSG:3067"})["ids"]
    assert [values(live, plane, id) for id in ids] == [
        {"length": 132, "area": 594},
        {"length": 80, "area": 0},
        {},
    ]
    earth = live.collection(schema={"properties": fields})
    square = feature({"type": "Polygon", "coordinates": [[[0, 0], [0, 1], [1, 1], [1, 0], [0, 0]]]})
    equator, degree = (values(live, earth, id) for id in live.add(earth, line((0, 0), (1, 0)), square))
    assert equator["length"] == 111319.491 and degree["area"] == 12308778361


def test_a_uuid_stays_with_whoever_has_it(live):
    name = live.collection(schema={"properties": {"uuid": {"format": "uuid", "readOnly": True}}})
    first, twin, blank = live.add(name, point(1, 1, uuid=UUID), point(2, 2, uuid=UUID), point(3, 3, uuid=""))
    [later] = live.add(name, point(4, 4, uuid=UUID))
    live.commit(update(name, first, uuid="other"))
    live.call("PUT", f"/collections/{name}/items/{first}", 204, json=point(5, 5))
    made = [uuid.UUID(values(live, name, id)["uuid"]) for id in (first, twin, blank, later)]
    assert made[0] == uuid.UUID(UUID) and len(set(made)) == 4
    assert all(one.version == 4 and one.variant == uuid.RFC_4122 for one in made)
    edit = live.workspace(bbox=[20, 20, 21, 21])
    [far] = edit.add(name, point(20.5, 20.5, uuid=UUID))
    assert values(edit, name, far)["uuid"] != UUID
    heir = live.commit(insert(name, point(6, 6, uuid=UUID)), delete(name, first))["ids"][0]
    assert values(live, name, heir)["uuid"] == UUID
    assert "needed" in change(live, name, 422, dropIndexes=[{"fields": ["uuid"]}])["detail"]


def test_a_huge_transaction_is_filled(live):
    name = live.collection(schema=SCHEMA)
    live.add(name, *(line((n / 1000, 0), (n / 1000, 1), uuid=str(n // 2)) for n in range(9000)))
    found = [one["properties"] for one in live.features(name)]
    assert len({one["uuid"] for one in found}) == 9000 and sum(len(one["uuid"]) < 36 for one in found) == 4500
    assert {one["metres"] for one in found} == {110574.389}


@pytest.mark.parametrize("way", [InWorkspace, RequestByRequest, InCheckout, InExport, InAtomicImport])
@pytest.mark.parametrize("splits", [False, True])
def test_a_split_and_a_fix_merge(cluster, tmp_path, way, splits):
    track = Track(cluster, schema=SCHEMA)
    before = track.at(0)["properties"]
    edit = way(track, tmp_path)
    splitter, fixer = (edit, Direct(track)) if splits else (Direct(track), edit)
    splitter.split(3)
    fixer.fix(speed=30)
    assert not edit.land()
    assert track.state() == [(0, 3, 30), (3, 8, 30)] and track.at(0)["properties"]["uuid"] == before["uuid"]
    assert all(edited > before["edited"] for _, _, edited in track.state("edited"))
    assert_each_has_its_own(track)


@pytest.mark.parametrize("way", [InCheckout, InExport])
def test_what_a_file_says_of_them_is_not_contested(cluster, tmp_path, way):
    track = Track(cluster, schema=SCHEMA)
    edit, colleague = way(track, tmp_path), Direct(track)
    edit.fix(speed=30, metres=1.5)
    colleague.write(colleague.reshaping(track.at(0), (0, 5)))
    assert not edit.land()
    assert track.state() == [(0, 5, 30)]
    assert_each_has_its_own(track)


def test_an_import_keeps_its_uuids_and_is_not_stored_twice(cluster, live, tmp_path):
    fields = SCHEMA["properties"] | {"surface": SURFACE}
    name, path = live.collection(schema={"properties": fields}), tmp_path / "roads.geojsonl"
    path.write_text("".join(json.dumps(line((n, 0), (n, 1), uuid=f"u{n}")) + "\n" for n in range(3)))
    load(cluster, name, path)
    first = live.features(name)
    assert sorted(one["properties"]["uuid"] for one in first) == ["u0", "u1", "u2"]
    assert "exactly like" in load(cluster, name, path, check=False).stderr
    assert live.features(name) == first


def test_edits_of_other_fields_land_without_a_rebase(cluster):
    track = Track(cluster, schema=SCHEMA)
    edit, road = InWorkspace(track), track.at(0)
    edit.write(edit.reshaping(road, (0, 5), metres=1, edited="never"))
    shown = values(edit.place, track.name, road["id"])
    Direct(track).fix(speed=30)
    edit.place.post("/commit")
    assert track.at(0)["properties"] == shown | {"speed": 30}
    assert_each_has_its_own(track)


def test_a_search_by_a_generated_field_saw_the_workspaces_value(cluster):
    track = Track(cluster, schema=SCHEMA)
    edit = track.live.workspace()
    edit.commit(Direct(track).reshaping(track.at(0), (0, 1)))
    assert not edit.features(track.name, filter="metres < 100 AND speed = 30")
    Direct(track).fix(speed=30)
    edit.post("/commit", status=409)


def test_who_and_when(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    kari, ola, per = staff.kari, staff.ola, staff.per
    name = staff.root.collection(schema=SCHEMA, historySeconds=600)
    [id] = kari.add(name, line((0, 0), (1, 0), by="somebody", speed=50))
    first = values(kari, name, id)
    assert first["by"] == "kari"
    assert abs(datetime.fromisoformat(first["edited"]) - datetime.now(UTC)) < timedelta(minutes=1)
    ola.commit(update(name, id, speed=50, by="ola"))
    assert values(kari, name, id) == first

    # Co-editors do not overwrite each other, and what lands is what was approved.
    change(staff.root, name, requireApproval=True)
    edit = kari.workspace(editors=["ola"], reviewers=["per"])
    edit.commit(update(name, id, speed=30))
    edit.commit(update(name, id, speed=50))
    assert edit.get("/changes")["changes"] == []
    edit.commit(update(name, id, speed=40))
    ola.visit(edit).commit(update(name, id, lanes=2))
    listing = per.visit(edit).get("/changes")
    per.visit(edit).post("/approval", {"shown": listing["shown"]})
    commit = edit.post("/commit")["commit"]
    landed = values(kari, name, id)
    assert landed == listing["changes"][0]["mine"]["properties"] and landed["by"] == "ola"

    change(staff.root, name, requireApproval=False)
    kari.commit(update(name, id, name="Main"))
    opened = per.post(f"/commits/{commit}/revert", {"name": "undo"}, 201)
    undo = per.visit(type("Opened", (), {"url": f"/{opened['id']}"}))
    refusal = undo.post("/commit", status=409)
    assert refusal["conflicts"][0]["contested"] == []
    undo.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
    undo.post("/commit")
    undone = values(kari, name, id)
    assert undone == first | {"name": "Main", "by": "per", "edited": undone["edited"]}
    assert undone["edited"] > landed["edited"]
    change(kari, name, 403, schema={"properties": {}})


def test_they_are_added_to_a_collection_in_use(cluster, live, tmp_path):
    name = live.collection()
    road = [(0, 0), (1, 0)]
    stale, rounded, blank = live.add(
        name, line(*road, metres=5), line(*road, metres=111319, uuid=UUID), line(*road)
    )
    early = live.workspace(track={"fields": []})
    early.commit(update(name, rounded, speed=30))
    [violation] = change(live, name, 422, schema=SCHEMA)["violations"]
    assert (violation["id"], violation["rule"], violation["field"]) == (stale, "generated", "metres")
    assert "generated" not in live.get(f"/collections/{name}")
    live.commit(update(name, stale, metres=None, uuid=UUID))
    with pytest.raises(client.RuleBroken, match="same uuid"):
        client.Client(live.url).set_schema(name, SCHEMA)
    live.commit(delete(name, stale))

    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA))
    shown = varde("collection", "rules", "--url", live.url, name, "--schema", tmp_path / "schema.json").stdout
    assert "The server fills in metres: its length." in shown
    assert client.Client(live.url).filled_fields(name) == {"defaults": {}, "generated": KINDS}
    assert live.get(f"/collections/{name}/schema")["properties"]["metres"]["readOnly"] is True
    assert values(live, name, blank) == {}
    assert client.Client(live.url).fill(name) == 1
    assert set(values(live, name, blank)) == {"uuid", "metres"}

    assert early.post("/commit", status=422)["violations"][0]["rule"] == "generated"
    early.commit(update(name, rounded))
    early.post("/commit")
    landed = values(live, name, rounded)
    assert landed == {"metres": 111319.491, "uuid": UUID, "speed": 30, "edited": landed["edited"]}


@pytest.mark.parametrize("way", [InWorkspace, InCheckout, InExport, InAtomicImport])
@pytest.mark.parametrize("ids", ["server", "client"])
def test_a_field_that_a_colleague_has_cleared_gets_no_default_in_my_piece(cluster, tmp_path, way, ids):
    track = Track(cluster, ids=ids, schema={"properties": {"speed": {"default": 80}}})
    me = way(track, tmp_path)
    me.split(3)
    Direct(track).fix(speed=None)
    assert not me.land()
    assert track.state() == [(0, 3, None), (3, 8, None)]


@pytest.mark.parametrize("way", [InWorkspace, InCheckout])
def test_the_same_split_twice_leaves_the_default_in_the_piece(cluster, tmp_path, way):
    track = Track(cluster, schema={"properties": {"speed": {"default": 80}}})
    me = way(track, tmp_path)
    for editor in (me, Direct(track)):
        editor.split(3, second={"speed": None})
    assert not me.land()
    assert track.state() == [(0, 3, 50), (3, 8, 80)]


def test_a_default_is_no_value_that_a_house_has_in_common_with_a_wood(live):
    def square(low, high):
        ring = [[low, low], [high, low], [high, high], [low, high], [low, low]]
        return {"type": "Polygon", "coordinates": [ring]}

    land = live.collection(schema={"properties": {"status": {"default": 1}}})
    [wood] = live.add(land, feature(square(0, 0.01), kind="wood"))
    edit = live.workspace(track={"fields": []})
    [house] = edit.commit(insert(land, feature(square(0.004, 0.005), kind="house")))["ids"]
    edit.commit(update(land, wood) | {"patch": {"geometry": square(0, 0.003)}})
    live.commit(update(land, wood, trees="pine"))
    edit.post("/commit")
    assert values(live, land, house) == {"kind": "house", "status": 1}
