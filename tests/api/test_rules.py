"""Enforced schemas, valid geometry, and the rules about overlaps and crossings, on real nodes."""

import itertools
import json
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
import shapely.geometry
from cluster import ROOT, Cluster, varde
from service import Json, Service, delete, feature, insert, line, point, update
from staff import Staff

sys.path.insert(0, str(ROOT / "clients/python"))

from varde import Client, RuleBroken  # noqa: E402

Make = Callable[..., Cluster]

SCHEMA = {
    "type": "object",
    "required": ["name"],
    "additionalProperties": False,
    "properties": {
        "geometry": {"format": "geometry-point-or-multipoint"},
        "name": {"type": "string", "minLength": 2, "maxLength": 4, "title": "Name"},
        "depth": {"type": "number", "minimum": 0, "exclusiveMaximum": 100},
        "pumps": {"type": "integer"},
        "use": {"enum": ["water", "heat", 3]},
        "code": {"type": "string", "pattern": "^[0-9]{4}$"},
        "dug": {"type": "string", "format": "date"},
        "tags": {"type": "array", "maxItems": 2, "items": {"type": "string"}},
        "owner": {"type": "object", "required": ["id"], "properties": {"id": {"type": "integer"}}},
    },
}
BOW_TIE = {"type": "Polygon", "coordinates": [[[0, 0], [2, 2], [2, 0], [0, 2], [0, 0]]]}


def square(x: float, y: float, side: float = 1, **properties: Json) -> Json:
    ring = [[x, y], [x + side, y], [x + side, y + side], [x, y + side], [x, y]]
    return feature({"type": "Polygon", "coordinates": [ring]}, **properties)


def reshape(collection: str, feature_id: Json, new: Json) -> Json:
    return {
        "op": "update",
        "collection": collection,
        "id": feature_id,
        "patch": {"geometry": new["geometry"]},
    }


def tiles(side: int, west: int = 0) -> list[Json]:
    return [square((west + x) / 128, y / 128, 1 / 128) for x in range(side) for y in range(side)]


def set_rules(live: Service, collection: str, status: int = 200, **rules: Json) -> Json:
    return live.call("PATCH", f"/collections/{collection}", status, json=rules).json()


def broken(problem: Json) -> list[tuple[str, str]]:
    return [(one["rule"], one["field"]) for one in problem["violations"]]


@pytest.fixture(autouse=True)
def patience(monkeypatch: pytest.MonkeyPatch) -> None:
    """Huge commits leave the small nodes busy with their disks, and a client must then try again."""
    send = requests.Session.request

    def patiently(*arguments: Json, **options: Json) -> requests.Response:
        for _ in range(100):
            reply = send(*arguments, **options)
            if reply.status_code != 429 or "as fast as its disk allows" not in reply.text:
                break
            time.sleep(0.05)
        return reply

    monkeypatch.setattr(requests.Session, "request", patiently)


@pytest.fixture
def parcels(live: Service, roads: str) -> str:
    return str(live.collection(enforce=True, noOverlap=True, notCrossedBy=[roads]))


@pytest.mark.parametrize(
    ("properties", "field"),
    [
        ({"name": None}, "name"),
        ({"name": "a"}, "name"),
        ({"name": "ååååå"}, "name"),
        ({"name": 12}, "name"),
        ({"depth": -0.5}, "depth"),
        ({"depth": 100}, "depth"),
        ({"depth": "4"}, "depth"),
        ({"pumps": 1.5}, "pumps"),
        ({"use": "oil"}, "use"),
        ({"code": "1234\n"}, "code"),
        ({"dug": "2023-02-29"}, "dug"),
        ({"tags": ["a", 1]}, "tags[1]"),
        ({"tags": ["a", "b", "c"]}, "tags"),
        ({"owner": {}}, "owner.id"),
        ({'colour "of" it': "red"}, 'colour "of" it'),
    ],
)
def test_the_feature_and_the_field_are_named(live: Service, properties: Json, field: str) -> None:
    wells = live.collection(ids="client", enforce=True, schema=SCHEMA)
    good = point(
        1, 1, name="åååå", depth=0, pumps=2.0, use=3.0, code="0123", dug="2024-02-29", tags=[], extra=None
    )
    bad = {**good, "id": "w/7", "properties": {**good["properties"], **properties}}
    problem = live.commit(insert(wells, {**good, "id": 1}), insert(wells, bad), status=422)
    (violation,) = problem["violations"]
    assert violation.items() >= {"collection": wells, "id": "w/7", "write": 1, "field": field}.items()
    assert '"w/7"' in problem["detail"] and json.dumps(field) in problem["detail"]
    assert live.ids(wells) == []
    live.add(wells, {**good, "id": 1})


def test_geometry_must_have_its_type_and_be_valid(live: Service) -> None:
    schema = {"required": ["geometry"], "properties": {"geometry": {"format": "geometry-polygon"}}}
    typed, free = live.collection(enforce=True, schema=schema), live.collection(enforce=True)
    assert broken(live.commit(insert(typed, point(1, 1)), status=422)) == [("geometryType", "geometry")]
    assert broken(live.commit(insert(typed, feature(None)), status=422)) == [("schema", "geometry")]
    assert "self-intersection at (1, 1)" in live.commit(insert(typed, feature(BOW_TIE)), status=422)["detail"]
    rings = [square(*corner, 2)["geometry"]["coordinates"] for corner in ((0, 0), (1, 1), (5, 5))]
    for geometry in (
        {"type": "MultiPolygon", "coordinates": rings[:2]},
        {"type": "Polygon", "coordinates": rings[0] + rings[2]},
        {"type": "LineString", "coordinates": [[1, 1], [1, 1]]},
        {"type": "GeometryCollection", "geometries": [BOW_TIE]},
    ):
        assert broken(live.commit(insert(free, feature(geometry)), status=422)) == [("validity", "geometry")]
    empty = {"type": "MultiPolygon", "coordinates": []}
    live.add(free, feature(None), feature(empty), point(1, 1), square(0, 0), square(0, 0))


def test_no_route_gets_past(live: Service, tmp_path: Path) -> None:
    wells = live.collection(ids="client", enforce=True, schema=SCHEMA)
    good, bad = ({**point(1, 1, name=name), "id": 1} for name in ("ok", "x"))
    live.add(wells, good)
    items = f"/collections/{wells}/items"
    for view in (live, live.workspace()):
        view.post(items, {**bad, "id": 2}, 422)
        view.call("PUT", f"{items}/1", 422, json=bad)
        view.call("PATCH", f"{items}/1", 422, json={"properties": {"name": None}})
        view.commit({"op": "upsert", "collection": wells, "feature": bad}, status=422)
        many = (insert(wells, {**good, "id": number}) for number in range(2, 9000))
        assert view.commit(*many, update(wells, 1, name="x"), status=422)["violations"][0]["write"] == 8998
        view.commit(update(wells, 1, name="x"), update(wells, 1, name="ok"))  # Only the result counts.
    path = tmp_path / "wells.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "features": [{**bad, "id": 3}]}))
    for options in ([], ["--upsert"], ["--atomic"]):
        done = varde("import", "--url", live.url, "--collection", wells, *options, path, check=False)
        assert done.returncode == 1 and '"name" must have at least 2 characters' in done.stderr
    assert [one["properties"] for one in live.features(wells)] == [{"name": "ok"}]


def test_what_cannot_be_enforced_is_refused(live: Service, roads: str) -> None:
    for field in (
        {"oneOf": [{"type": "string"}]},
        {"type": "text"},
        {"pattern": "(?<=a)b"},
        {"minimum": "1"},
        {"maxLength": -1},
        {"items": 3},
    ):
        problem = set_rules(live, roads, 422, enforce=True, schema={"properties": {"a": field}})
        assert f"schema.properties.a.{next(iter(field))} " in problem["detail"]
    set_rules(live, roads, 422, enforce=True, schema={"properties": {"geometry": {"format": "point"}}})
    set_rules(live, roads, 422, noOverlap=True)
    set_rules(live, roads, 400, enforce="yes")
    set_rules(live, roads, 404, enforce=True, notCrossedBy=["nothing"])
    set_rules(live, roads, 422, enforce=True, notCrossedBy=[roads])
    set_rules(live, roads, 422, enforce=True, notCrossedBy=[live.collection(storageCrs="EPSG:25833")])
    assert "enforce" not in live.get(f"/collections/{roads}")


def test_enabling_checks_what_is_there_and_binds_every_node(cluster: Cluster, live: Service) -> None:
    wells = live.collection(schema=SCHEMA)
    live.add(wells, *(point(n / 100, n / 200, name="ok") for n in range(5000)))
    bad = live.add(wells, point(30, 1), feature(None, name="x"))
    before = live.get(f"/collections/{wells}")
    problem = set_rules(live, wells, 422, enforce=True, title="New")
    assert sorted(one["id"] for one in problem["violations"]) == sorted(bad)
    assert live.get(f"/collections/{wells}").keys() == before.keys() and before["title"] == wells
    live.commit(*(delete(wells, one) for one in bad))

    nodes = [Service(node.url) for node in cluster.nodes]
    for admin, writer in itertools.permutations(nodes, 2):
        assert set_rules(admin, wells, enforce=True)["enforce"] is True
        writer.commit(insert(wells, point(1, 1)), status=422)
        assert "enforce" not in set_rules(admin, wells, enforce=False)
        writer.commit(delete(wells, writer.add(wells, point(1, 1))[0]))

    set_rules(live, wells, enforce=True)
    served = live.get(f"/collections/{wells}/schema")
    assert (served["required"], served["additionalProperties"]) == (["name"], False)
    assert len(set_rules(live, wells, 422, schema={**SCHEMA, "required": ["depth"]})["violations"]) == 100
    live.add(wells, point(1, 1, name="ok"))
    set_rules(live, wells, schema={**served, "additionalProperties": True})
    live.add(wells, point(1, 1, name="ok", colour="red"))
    live.commit(insert(wells, line([0, 0], [1, 1], name="ok")), status=422)


def test_polygons_may_touch_but_not_overlap(live: Service, parcels: str) -> None:
    first, second = live.add(parcels, square(0, 0), square(1, 0))
    for intruder in (square(0.5, 0.5, 0.1), square(0, 0), square(-0.5, 0.9), square(-2, -2, 2.001)):
        (violation,) = live.commit(insert(parcels, intruder), status=422)["violations"]
        assert (violation["rule"], violation["other"]) == ("noOverlap", {"collection": parcels, "id": first})
    problem = live.commit(insert(parcels, square(5, 5)), insert(parcels, square(5.5, 5)), status=422)
    assert {problem["violations"][0]["write"], problem["violations"][0]["other"]["write"]} == {0, 1}
    live.commit(reshape(parcels, first, square(1, 0)), status=422)
    live.commit(reshape(parcels, first, square(1, 0)), reshape(parcels, second, square(0, 0)))
    live.commit(delete(parcels, first), insert(parcels, square(1, 0)), update(parcels, second, owner="Kari"))
    ring = [square(10, 10, 3)["geometry"]["coordinates"][0], square(11, 11)["geometry"]["coordinates"][0]]
    live.add(parcels, feature({"type": "Polygon", "coordinates": ring}), square(11, 11), point(0.5, 0.5))


def test_lines_keep_out_whichever_is_written(live: Service, roads: str, parcels: str) -> None:
    (parcel,) = live.add(parcels, square(0, 0))
    _, road, _ = live.add(roads, line([0, 0], [1, 0], [2, -1]), line([3, -50], [3, 50]), point(0.5, 0.5))
    for path in ([[-1, 0.5], [2, 0.5]], [[0.2, 0.2], [0.3, 0.3]], [[0, 0], [1, 1]]):
        (violation,) = live.commit(insert(roads, line(*path)), status=422)["violations"]
        assert (violation["rule"], violation["other"]["id"]) == ("notCrossedBy", parcel)
    assert live.commit(insert(parcels, square(2.5, 20)), status=422)["violations"][0]["other"]["id"] == road
    live.commit(insert(parcels, square(8, 8)), insert(roads, line([7, 7], [10, 10])), status=422)
    live.commit(insert(parcels, square(2.5, 20)), delete(roads, road))
    assert "notCrossedBy" in live.call("DELETE", f"/collections/{roads}", 422).json()["detail"]
    set_rules(live, parcels, notCrossedBy=[])
    live.add(roads, line([0, 0], [1, 1]))
    assert broken(set_rules(live, parcels, 422, notCrossedBy=[roads])) == [("notCrossedBy", "geometry")]
    live.call("DELETE", f"/collections/{roads}", 204)


def test_it_agrees_with_shapely_in_a_projection_and_for_large_features(live: Service) -> None:
    draw = random.Random(5)
    parcels = live.collection(storageCrs="EPSG:25833", ids="client", enforce=True, noOverlap=True)
    stored: list[Json] = []
    for number in range(200):
        centre = shapely.geometry.Point(draw.uniform(2e5, 8e5), draw.uniform(6.5e6, 7.1e6))
        shape = centre.buffer(draw.uniform(1e3, 6e4), 2000 if number % 10 == 0 else 1)
        hit = [one for one, other in stored if shape.relate_pattern(other, "T********")]
        new = {**feature(shapely.geometry.mapping(shape)), "id": number}
        reply = live.commit(
            insert(parcels, new), status=422 if hit else 200, headers={"Content-Crs": "EPSG:25833"}
        )
        assert sorted(one["other"]["id"] for one in reply.get("violations", [])) == hit
        stored += [] if hit else [(number, shape)]
    assert 30 < len(stored) < 170


def test_existing_overlaps_are_each_listed_once(live: Service) -> None:
    parcels = live.collection(enforce=True)
    live.add(parcels, *tiles(100))
    extra = live.add(
        parcels, square(49.5 / 128, 49.5 / 128, 1 / 128), square(63.5 / 128, 63.5 / 128, 1 / 128)
    )
    assert broken(set_rules(live, parcels, 422, noOverlap=True)) == [("noOverlap", "geometry")] * 8
    live.commit(*(delete(parcels, one) for one in extra))
    assert set_rules(live, parcels, noOverlap=True)["noOverlap"] is True


def test_a_retry_does_not_overlap_itself_and_a_refusal_is_final(live: Service, parcels: str) -> None:
    first, second = ({"headers": {"Idempotency-Key": f"{parcels} {key}"}} for key in "ab")
    made = live.commit(insert(parcels, square(0, 0)), **first)
    assert live.commit(insert(parcels, square(0, 0)), **first) == made
    refusal = live.commit(insert(parcels, square(0, 0)), status=422, **second)
    edit = live.workspace()
    edit.add(parcels, square(0, 0))
    landing = edit.post("/commit", status=422, **second)
    live.commit(delete(parcels, made["ids"][0]))
    assert live.commit(insert(parcels, square(0, 0)), status=422, **second) == refusal
    assert edit.post("/commit", status=422, **second) == landing
    edit.post("/commit", **first)


def test_a_stale_receipt_is_a_conflict_first(live: Service, parcels: str) -> None:
    receipt = live.search(parcels, bbox="0,0,1,1")["receipt"]
    live.add(parcels, square(0, 0))
    live.commit(insert(parcels, square(0, 0)), reads=[receipt], status=409)


def test_a_workspace_is_judged_as_it_lands(live: Service, roads: str, parcels: str) -> None:
    (old,) = live.add(parcels, square(0, 0))
    edit = live.workspace()
    (new,) = edit.add(parcels, square(0.5, 0, 3))
    (violation,) = edit.post("/commit", status=422)["violations"]
    assert (violation["id"], violation["other"]["id"]) == (new, old)
    edit.commit(delete(parcels, old))
    (road,) = live.add(roads, line([2, -1], [2, 9]))
    assert edit.post("/commit", status=422)["violations"][0]["other"]["id"] == road
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    edit.commit(delete(roads, road))
    edit.post("/commit")
    assert (live.ids(parcels), live.ids(roads)) == ([new], [])


def test_a_workspace_meets_rules_that_came_after_its_edits(live: Service, roads: str) -> None:
    edit = live.workspace()
    edit.add(roads, *(point(n / 100, 1, name="ok") for n in range(6000)))
    (bad,) = edit.add(roads, point(59, 1))
    set_rules(live, roads, enforce=True, schema=SCHEMA)
    assert [one["id"] for one in edit.post("/commit", status=422)["violations"]] == [bad]
    edit.commit(update(roads, bad, name="ok"))
    edit.post("/commit")


def test_a_feature_that_a_rebase_brings_back_needs_room(live: Service, parcels: str) -> None:
    (parcel,) = live.add(parcels, square(0, 0))
    edit = live.workspace()
    edit.commit(update(parcels, parcel, owner="Kari"))
    live.commit(delete(parcels, parcel))
    live.add(parcels, square(0, 0))
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
    assert broken(edit.post("/commit", status=422)) == [("noOverlap", "geometry")]


def test_a_fix_of_a_parcel_that_was_replaced_leaves_one_parcel(live: Service, parcels: str) -> None:
    (parcel,) = live.add(parcels, square(0, 0))
    edit = live.workspace()
    edit.commit(update(parcels, parcel, owner="Kari"))
    live.commit(delete(parcels, parcel), insert(parcels, square(0, 0)))
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
    edit.post("/commit")
    assert [one["properties"]["owner"] for one in live.features(parcels)] == ["Kari"]


def test_an_undo_needs_room_too(live: Service, parcels: str) -> None:
    removal = live.commit(delete(parcels, live.add(parcels, square(0, 0))[0]))
    live.add(parcels, square(0.5, 0.5))
    undo = live.post(f"/commits/{removal['commit']}/revert", status=201)
    assert broken(live.post(f"/workspaces/{undo['id']}/commit", status=422)) == [("noOverlap", "geometry")]


def test_a_huge_transaction_is_checked_whole(live: Service, parcels: str) -> None:
    writes = [insert(parcels, tile) for tile in tiles(100)]
    (last,) = live.add(parcels, square(99.5 / 128, 99.5 / 128))
    assert live.commit(*writes, status=422)["violations"][0]["write"] == 9999
    live.commit(*writes, writes[17], delete(parcels, last), status=422)
    live.commit(*writes, delete(parcels, last))
    assert len(live.ids(parcels)) == 10_000


@pytest.mark.parametrize("kinds", ["fix fix", "fix road", "edit fix", "edit edit", "huge fix", "huge edit"])
def test_of_two_that_race_one_lands(cluster: Cluster, roads: str, parcels: str, kinds: str) -> None:
    def prepare(kind: str, node: int, turn: int) -> Callable[[], int]:
        live = Service(cluster.nodes[node].url)
        x, y = 3 * turn - 30 + node / 4, -0.5
        writes = [
            insert(roads, line([x, y - 1], [x, 1])) if kind == "road" else insert(parcels, square(x, y))
        ]
        if kind == "huge":
            writes += [insert(parcels, tile) for tile in tiles(91, west=91 * turn)]
        if kind != "edit":
            return lambda: live.call("POST", "/transactions", None, json={"writes": writes}).status_code
        edit = live.workspace()
        edit.commit(*writes)
        return lambda: edit.call("POST", "/commit", None).status_code

    with ThreadPoolExecutor(2) as pool:
        for turn in range(3 if "huge" in kinds else 20):
            racers = [prepare(kind, node, turn) for node, kind in enumerate(kinds.split())]
            assert sorted(pool.map(lambda racer: racer(), racers)) == [200, 422]


def test_rules_come_back_with_a_backup(make_cluster: Make, tmp_path: Path) -> None:
    live, restored = (Service(make_cluster(nodes=1).url) for _ in "12")
    roads = live.collection()
    parcels = live.collection(enforce=True, noOverlap=True, notCrossedBy=[roads])
    live.add(parcels, square(0, 0))
    keyed = {"status": 422, "headers": {"Idempotency-Key": "k"}}
    refusal = live.commit(insert(parcels, square(0, 0)), **keyed)
    edit = live.workspace()
    edit.add(parcels, square(0, 0))
    edit.post("/commit", **keyed)
    varde("backup", "--url", live.url, tmp_path / "backup")
    varde("restore", "--url", restored.url, tmp_path / "backup")
    assert restored.commit(insert(parcels, square(0, 0)), **keyed) == refusal
    restored.commit(insert(roads, line([0, 0], [1, 1])), status=422)


def test_an_editor_may_add_rules_and_only_an_admin_end_them(make_cluster: Make) -> None:
    staff = Staff(make_cluster(nodes=1, tls=True))
    parcels = staff.kari.collection()
    set_rules(staff.guest, parcels, 403, enforce=True)
    set_rules(staff.kari, parcels, enforce=True)
    set_rules(staff.kari, parcels, noOverlap=True, title="Parcels")
    for change in ({"enforce": False}, {"noOverlap": False}, {"schema": {"properties": {}}}):
        set_rules(staff.kari, parcels, 403, **change)
    set_rules(staff.root, parcels, enforce=False)


def test_from_the_command_line(live: Service, roads: str, tmp_path: Path) -> None:
    parcels = live.collection()
    one, other = live.add(parcels, square(0, 0), square(0, 0))
    (tmp_path / "schema.json").write_text('{"properties": {"geometry": {"format": "geometry-polygon"}}}')
    command = ("collection", "rules", parcels, "--url", live.url)
    options = ("--enforce", "--schema", tmp_path / "schema.json", "--no-overlap", "--not-crossed-by", roads)
    refused = varde(*command, *options, check=False)
    assert refused.returncode == 1 and one in refused.stdout and other in refused.stdout
    assert varde(*command).stdout == "No rules are enforced.\n"
    live.commit(delete(parcels, other))
    assert f"not overlap.\nPolygons must not be crossed by '{roads}'" in varde(*command, *options).stdout
    assert "not overlap" in varde(*command).stdout
    assert "not overlap" in varde(*command, "--no-approval").stdout
    live.commit(insert(parcels, point(5, 5)), status=422)
    assert "Polygons" not in varde(*command, "--allow-overlap", "--not-crossed-by", "").stdout
    assert "No rules" in varde(*command, "--no-enforce").stdout


def test_from_python(live: Service, roads: str) -> None:
    parcels = live.collection()
    one, other = live.add(parcels, square(0, 0), square(0, 0))
    with Client(live.url) as client:
        with pytest.raises(RuleBroken):
            client.set_rules(parcels, no_overlap=True)
        live.commit(delete(parcels, other))
        client.set_rules(parcels, no_overlap=True, not_crossed_by=roads)
        assert client.rules(parcels) == {"enforce": True, "no_overlap": True, "not_crossed_by": [roads]}
        with pytest.raises(RuleBroken) as raised:
            client.transact(lambda edit: edit.insert(roads, shapely.geometry.LineString([(0, 0), (1, 1)])))
        assert raised.value.violations[0]["other"]["id"] == one


@pytest.mark.parametrize("ending", [{"enforce": False}, {"noOverlap": False}])
def test_no_commit_goes_beneath_the_end_of_a_rule(live: Service, ending: Json) -> None:
    parcels, wells = live.collection(enforce=True, noOverlap=True), live.collection()
    parcel = feature({"type": "Polygon", "coordinates": [[[10, 60], [11, 60], [11, 61], [10, 60]]]})
    live.add(parcels, parcel)
    time.sleep(0.3)
    receipt = live.search(wells, bbox="19,59,21,61")["receipt"]
    ruled = live.commit(insert(wells, point(20, 60)))["commit"]
    live.call("PATCH", f"/collections/{parcels}", 200, json=ending)
    assert live.commit(insert(parcels, parcel), reads=[receipt], status=409)["code"] == "conflict"
    assert live.get(f"/collections/{parcels}/count", snapshot=ruled)["count"] == 1
