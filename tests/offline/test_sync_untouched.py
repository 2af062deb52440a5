"""A value that the user did not touch never changes on the map."""

import shutil

import pytest
from osgeo import ogr
from service import delete, feature, line, point, update
from tablet import Tablet, by_name, client

from .test_sync_files import assert_valid, needs_qgis
from .test_sync_interrupted import is_killed

FRAIL = {"number": 10, "ref": "E6", "code": "4", "signs": [{"speed": 50}], "seen": "2024-03-01T00:30:00"}


def values(live, roads, name):
    return by_name(live, roads)[name]["properties"]


@pytest.fixture
def frail(live, roads, tmp_path):
    live.add(
        roads,
        *(line((x, 1), (x + 1, 1), name=name, **FRAIL) for x, name in enumerate("ab")),
        line((5, 5), (6, 6), name="c", number="12B", ref=4, code=4),
    )
    return Tablet(client.Client(live.url), tmp_path / "frail.gpkg", roads).check_out()


@needs_qgis
def test_a_merge_in_qgis_keeps_every_value(live, roads, frail, monkeypatch):
    monkeypatch.setenv("TZ", "Europe/Oslo")
    frail.in_qgis("merge('a', 'b')")
    assert frail.sync().sent == 2 and values(live, roads, "a") == FRAIL | {"name": "a"}


@pytest.mark.parametrize("program", ["gdal", pytest.param("qgis", marks=needs_qgis)])
def test_a_renamed_field_keeps_the_types_of_its_values(live, roads, frail, program):
    if program == "qgis":
        frail.in_qgis("assert layer.renameAttribute(layer.fields().indexOf('code'), 'renamed')")
    else:
        with frail.layer() as layer:
            layer.AlterFieldDefn(
                layer.FindFieldIndex("code", True), ogr.FieldDefn("renamed"), ogr.ALTER_NAME_FLAG
            )
    frail.sync()
    assert [values(live, roads, name)["renamed"] for name in "ac"] == ["4", 4]


def test_values_that_qgis_would_convert_are_plain_text(live, roads, frail):
    with frail.layer() as layer:
        types = {(field.type, field.GetSubType()) for field in layer.schema}
    assert types == {(ogr.OFTString, ogr.OFSTNone)}
    frail.change("a", number="11", ref="E18", code='"5"', signs='[{"speed": 30}]')
    frail.sync()
    edited = {"name": "a", "number": 11, "ref": "E18", "code": "5", "signs": [{"speed": 30}]}
    assert values(live, roads, "a") == FRAIL | edited


@pytest.mark.parametrize(
    ("declared", "mine", "theirs"),
    [
        ("MEDIUMINT", 5, 5_000_000_000),
        ("BLOB", b"\xff", "FFD8"),
        ("BLOB", b"\xff", "lost"),
    ],
)
def test_a_narrow_column_of_the_users_holds_what_colleagues_write(
    live, roads, tablet, declared, mine, theirs
):
    tablet.sql(f"ALTER TABLE LAYER ADD own {declared}")
    tablet.sql("UPDATE LAYER SET own = ? WHERE name = 'a'", mine)
    tablet.sync()
    live.commit(update(roads, by_name(live, roads)["a"]["id"], own=theirs))
    tablet.sync()
    tablet.change("a", "LINESTRING(1 1,3 3)")
    assert tablet.sync().sent == 1 and values(live, roads, "a")["own"] == theirs


def test_widening_makes_no_edit_of_a_respelling(live, roads, tmp_path):
    _, b = live.add(roads, *(point(1, 1, name=name, seen="2024-03-01T00:30:00+01:00") for name in "ab"))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    tablet.sql("UPDATE LAYER SET seen = '2024-02-29T23:30:00.000Z'")
    live.commit(update(roads, b, seen="in spring"))
    assert [tablet.sync().sent, tablet.sync().sent] == [0, 0]


def test_a_column_widens_beside_a_generated_one(live, roads, tablet):
    tablet.sql("ALTER TABLE LAYER ADD twice REAL AS (2 * lanes)")
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=1.5))
    assert tablet.sync().received == 1 and tablet.sql("SELECT max(twice) FROM LAYER") == [(3,)]


def test_a_revived_feature_and_a_copy_keep_their_types(live, tmp_path):
    roads = live.collection(ids="client")
    multi = feature({"type": "MultiLineString", "coordinates": [[[3, 1], [4, 1]]]}, name="b", width=2.5)
    live.add(roads, line((1, 1), (2, 1), name="a", width=3) | {"id": 7}, multi | {"id": "7b"})
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    tablet.change("a", name="copy", copy=True)
    tablet.change("a", name="revived")
    live.commit(delete(roads, 7))
    tablet.sync("mine")
    now = by_name(live, roads)
    assert now["revived"]["id"] == 7
    for one in (now["revived"], now["copy"]):
        assert (one["geometry"]["type"], repr(one["properties"]["width"])) == ("LineString", "3")


@pytest.mark.parametrize("step", ["request", "reply"])
def test_a_dropped_field_takes_back_nothing_that_was_sent(live, roads, tablet, step):
    tablet.change("a", lanes=2)
    assert is_killed(tablet, step)
    tablet.sql("ALTER TABLE LAYER DROP lanes")
    assert tablet.sync().sent == 1 and values(live, roads, "a")["lanes"] == 2


def test_the_users_trigger_fires_only_for_their_own_edits(live, roads, tablet):
    stamp = "UPDATE LAYER SET state = 'stamped' WHERE fid = NEW.fid"
    tablet.sql(f"CREATE TRIGGER stamp AFTER UPDATE OF lanes ON LAYER BEGIN {stamp}; END")
    live.commit(update(roads, by_name(live, roads)["a"]["id"], state="paved"))
    tablet.sync()
    tablet.sql("UPDATE LAYER SET name = 'A' WHERE name = 'a'")
    tablet.sql("UPDATE LAYER SET lanes = 2 WHERE name = 'b'")
    tablet.sync()
    assert [values(live, roads, name)["state"] for name in "Ab"] == ["paved", "stamped"]


def test_the_users_unique_index_judges_only_the_result(live, roads, tablet):
    tablet.sql("create unique index names on LAYER (name)")
    a, b = (by_name(live, roads)[name]["id"] for name in "ab")
    live.commit(update(roads, a, name="b"), update(roads, b, name="a"))
    assert tablet.sync().received == 2
    live.commit(update(roads, a, name="a"))
    tablet.change("c", lanes=2)
    with pytest.raises(client.VardeError, match=r"edits landed at .* constraint of the file"):
        tablet.sync()
    tablet.sql("DROP INDEX names")
    assert tablet.sync().sent == 0
    tablet.assert_equals(live, bbox="0,0,10,10")


def test_copies_of_a_file_share_a_new_feature_however_they_go_on(live, roads, tablet, tmp_path):
    tablet.change(None, "LINESTRING(1 1,2 2)", name="new")
    dropped, moved = (
        Tablet(tablet.db, shutil.copy(tablet.path, tmp_path / f"{n}.gpkg"), roads) for n in "12"
    )
    dropped.sql("ALTER TABLE LAYER DROP lanes")
    moved.change("new", "LINESTRING(5 5,2 2)", lanes=2)
    tablet.sync()
    dropped.sync()
    with pytest.raises(client.Conflict):
        moved.sync()
    moved.sync("mine")
    assert values(live, roads, "new") == {"name": "new", "lanes": 2}
    assert_valid(moved.path)
