"""No import or sync changes a value, or doubles a feature, without a word."""

import random
import uuid

import pytest
from bulk.test_bulk import load, write_lines
from bulk.test_bulk_formats import export, refusal
from osgeo import gdal
from service import insert, point, update
from tablet import Tablet, by_name, client

from .test_filled import SCHEMA, SURFACE, UUID, values

OTHER = "7c1f0f5a-3b1e-4f57-9d0c-5a8e2b6d4c11"
LEVEL = {"type": ["number", "null"], "default": 0}
WITH_DEFAULTS = {"properties": SCHEMA["properties"] | {"surface": SURFACE, "level": LEVEL}}


def stored(live, name):
    return sorted((one["properties"] for one in live.features(name)), key=lambda one: one["name"])


@pytest.mark.parametrize("options", [[], ["--atomic"]])
@pytest.mark.parametrize("ids", ["server", "client"])
def test_a_changed_record_with_a_known_uuid_is_refused(cluster, live, tmp_path, ids, options):
    name, file = live.collection(ids=ids, schema=SCHEMA), tmp_path / "register.ndjson"

    def record(id, **fields):
        return point(1, 1, **fields) | ({"id": id} if ids == "client" else {})

    load(cluster, name, write_lines(file, [record(1, name="a", uuid=UUID, speed=80)]))
    first = stored(live, name)
    write_lines(file, [record(2, name="b", uuid=OTHER), record(3, name="a", uuid=UUID, speed=50)])
    said = refusal(load(cluster, name, file, *options, check=False))
    assert f'line 2: another feature has its "uuid", "{UUID}"' in said
    now = stored(live, name)
    assert now[:1] == first and [one["uuid"] for one in now[1:]] == [OTHER] * (not options)


def test_no_uuid_of_a_file_is_replaced_unless_duplicates_are_allowed(cluster, live, tmp_path):
    name = live.collection(schema=SCHEMA)
    sent = {"a": UUID, "b": UUID, "c": 7, "d": None, "e": ""}
    file = write_lines(tmp_path / "a.ndjson", [point(1, 1, name=key, uuid=one) for key, one in sent.items()])
    said = refusal(load(cluster, name, file, check=False))
    assert "line 2: another feature has" in said and 'line 3: its "uuid" is no text' in said
    assert [(one["name"], one["uuid"] == UUID) for one in stored(live, name)] == [
        ("a", True),
        ("d", False),
        ("e", False),
    ]
    load(cluster, name, file, "--allow-duplicates")
    assert len({uuid.UUID(one["uuid"]) for one in stored(live, name)}) == 8


def test_a_record_with_a_uuid_of_its_own_is_no_repeat(cluster, live, tmp_path):
    name, file = live.collection(schema=SCHEMA), tmp_path / "a.ndjson"
    for own in (UUID, OTHER):
        load(cluster, name, write_lines(file, [point(1, 1, name="a", uuid=own)]))
    for own in (UUID, None):
        write_lines(file, [point(1, 1, name="a", uuid=own)])
        assert "exactly like line 1" in refusal(load(cluster, name, file, check=False))
    assert {one["uuid"] for one in stored(live, name)} == {UUID, OTHER}


def test_an_upsert_puts_no_record_under_anothers_uuid(cluster, live, tmp_path):
    """As when a register numbers its rows anew."""
    name, file = live.collection(ids="client", schema=SCHEMA), tmp_path / "register.ndjson"
    rows = [point(1, 1, name="a", uuid=UUID), point(2, 2, name="b", uuid=OTHER)]
    load(cluster, name, write_lines(file, [row | {"id": id} for id, row in enumerate(rows)]))
    first = stored(live, name)
    write_lines(file, [row | {"id": id} for id, row in enumerate(rows, 1)])
    said = refusal(load(cluster, name, file, "--upsert", check=False))
    assert "line 1: " in said and "which never changes" in said and "line 2: another feature has" in said
    assert stored(live, name) == first


def test_one_id_in_two_collections_gets_two_uuids(live):
    names = [live.collection(ids="client", schema=SCHEMA) for _ in range(2)]
    live.commit(*(insert(name, point(1, 1) | {"id": 1}) for name in names))
    assert len({values(live, name, 1)["uuid"] for name in names}) == 2


def test_only_one_value_is_taken_for_varde_uuids(live, roads):
    assert "own" in live.commit(status=400, headers={"Varde-Uuids": "mine"})["detail"]


@pytest.mark.parametrize("options", [[], ["--atomic"]])
@pytest.mark.parametrize("ending", ["geojson", "gpkg", "shp", "csv", "fgb"])
def test_a_second_upsert_of_a_file_changes_nothing(cluster, live, tmp_path, ending, options):
    name, chance = live.collection(ids="client", schema=WITH_DEFAULTS), random.Random(1)
    choices = {"surface": [None, 1, 2], "level": [None, 0.0, 2.5], "uuid": [None]}
    rows = [
        point(n, 1, name=f"n{n}", **{key: chance.choice(some) for key, some in choices.items() if n % 4})
        for n in range(24)
    ]

    def send(number):
        chance.shuffle(rows)
        file = write_lines(tmp_path / f"{number}.geojsonl", rows)
        layout = ["GEOMETRY=AS_WKT", "CREATE_CSVT=YES"] * (ending == "csv")
        gdal.VectorTranslate(str(file.with_suffix(f".{ending}")), str(file), layerCreationOptions=layout)
        load(cluster, name, file.with_suffix(f".{ending}"), "--upsert", "--id-property=name", *options)
        return {one["id"]: one["properties"] for one in live.features(name)}

    first = send(1)
    for given in (row["properties"] for row in rows):
        assert first[given["name"]]["surface"] == (given.get("surface") or 1)
        if "level" in given:
            assert first[given["name"]]["level"] == given["level"]
    assert send(2) == first


def test_an_upsert_leaves_a_default_and_brings_none_back(live):
    name = live.collection(ids="client", schema={"properties": {"surface": SURFACE, "level": LEVEL}})

    def upsert(*more, **fields):
        live.commit({"op": "upsert", "collection": name, "feature": point(1, 1, **fields) | {"id": 1}}, *more)
        return values(live, name, 1)

    assert upsert() == upsert() == {"surface": 1, "level": 0}
    assert upsert(surface=None, level=None) == {"surface": 1, "level": None}
    assert upsert(update(name, 1, surface=None)) == upsert() == {}
    assert upsert(surface=2) == {"surface": 2} and upsert() == {}


@pytest.mark.parametrize("mark", [{"x-ogc-role": "reference"}, {"x-ogc-collectionId": "roads"}])
def test_a_reference_is_not_taken_for_a_generated_uuid(live, mark):
    field = {"type": "string", "format": "uuid", "readOnly": True}
    name = live.collection(schema={"properties": {"uuid": field, "parent": field | mark}})
    children = [
        live.add(name, point(1, 1, **fields))[0] for fields in ({"parent": UUID}, {"parent": UUID}, {})
    ]
    assert [values(live, name, id).get("parent") for id in children] == [UUID, UUID, None]
    assert live.get(f"/collections/{name}")["generated"] == {"uuid": "uuid"}


@pytest.mark.parametrize("way", ["direct", "through a workspace", "with many columns"])
def test_a_new_rows_null_stays_null_where_the_field_may_be(live, tmp_path, monkeypatch, way):
    """The defaults come after the checkout, which has no column for one of them."""
    name = live.collection()
    more = {f"a column with the number {n}": "x" for n in range(190 * (way == "with many columns"))}
    live.add(name, point(1, 1, name="old", surface=2, **{"lev/el,": 1.5}, **more))
    tablet = Tablet(client.Client(live.url), tmp_path / "field.gpkg", name).check_out()
    schema = {"properties": {"surface": SURFACE, "lev/el,": LEVEL, "depth": LEVEL}}
    tablet.db.set_schema(name, schema)
    tablet.change(None, "POINT(2 2)", name="new")
    tablet.change("old", "POINT(3 3)", copy=True, name="copy", **{"lev/el,": None})
    if way == "through a workspace":
        monkeypatch.setattr(client.offline, "_LARGEST_BODY", 100)
    tablet.sync()
    now = by_name(live, name)
    assert now["new"]["properties"] == {"name": "new", "surface": 1, "lev/el,": None, "depth": 0}
    assert now["copy"]["properties"] == {"name": "copy", "surface": 2, "lev/el,": None, "depth": 0, **more}
    tablet.assert_equals(live)


def test_going_back_to_an_export_does_not_double_what_has_passed_its_uuid_on(cluster, live, tmp_path):
    name = live.collection(schema=SCHEMA)
    [old] = live.add(name, point(1, 1, name="a", uuid=UUID))
    export(cluster, name, file := tmp_path / "old.geojson")
    live.call("DELETE", f"/collections/{name}/items/{old}", 204)
    live.add(name, point(1, 1, name="a", uuid=UUID))
    said = refusal(load(cluster, name, file, "--upsert", "--overwrite-all", check=False))
    assert "another feature has" in said and len(stored(live, name)) == 1
