"""A checkout as GIS programs really save it."""

import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from cluster import VARDE
from osgeo import gdal, ogr
from service import feature, line, point, update
from tablet import Tablet, by_name, client

BOX = "0,0,10,10"
needs_qgis = pytest.mark.skipif("QGIS_PREFIX_PATH" not in os.environ, reason="run by make test-qgis")

AWKWARD = {
    "fid": "own",
    "geom": 1.5,
    "varde_id": "theirs",
    "Name": "upper",
    "": "nameless",
    'quo"te': "",
    "big": 2**64 - 1,
    "long": 2**62 + 1,
    "tenth": 0.1 + 0.2,
    "flag": True,
    "none": None,
    "nested": {"b": [1, True, None], "a": {"ø": 1.0}},
    "nul": "a\0b",
    "day": "2024-02-29",
    "utc": "2024-03-01T10:00:00Z",
    "zoned": "2024-03-01T10:00:00.120+05:45",
    "local": "2024-03-01T10:00:00",
    "micro": "2024-03-01T10:00:00.123456Z",
}


@pytest.fixture
def awkward(live, roads, tmp_path):
    live.add(
        roads,
        line((1 / 3, 1), (2, 2 / 3), name="flat", n=0, mixed=1, **AWKWARD),
        line((1, 1, 5.5), (2, 2), (3, 3, 0), name="partly", n=0, mixed="1", **AWKWARD),
        feature(
            {"type": "MultiLineString", "coordinates": [[[4, 4, 1], [5, 5, 2]]]},
            name="multi",
            n=0,
            mixed=True,
        ),
        feature({"type": "LineString", "coordinates": []}, name="empty", n=0),
        feature(None, name="nowhere", n=0),
    )
    return Tablet(client.Client(live.url), tmp_path / "awkward.gpkg", roads).check_out()


def assert_only_n_changed(before, after):
    for name, old in before.items():
        assert repr(after[name]["geometry"]) == repr(old["geometry"])
        assert after[name]["properties"] == old["properties"] | {"n": 1}
        assert repr(after[name]["properties"]) == repr(old["properties"] | {"n": 1})


def assert_valid(path):
    subprocess.run([sys.executable, "-m", "osgeo_utils.samples.validate_gpkg", path], check=True)


def test_gdal_changes_nothing_that_was_not_touched(live, roads, awkward):
    before = by_name(live, roads)
    for name in before:
        awkward.change(name, n=0)
    assert awkward.sync().sent == 0
    for name in before:
        awkward.change(name, n=1)
    assert awkward.sync().sent == 5
    assert_only_n_changed(before, by_name(live, roads))


@needs_qgis
def test_qgis_changes_nothing_that_was_not_touched(live, roads, awkward):
    before = by_name(live, roads)
    awkward.in_qgis("""
assert len(QgsProviderRegistry.instance().querySublayers(sys.argv[1].split("|")[0])) == 1
for name, feature in named.items():
    for field in layer.fields().names()[1:]:
        change(name, field, 1 if field == "n" else feature[field])
for name in ("flat", "partly", "multi"):
    assert layer.moveVertex(7, 7, named[name].id(), 0)
""")
    assert awkward.sync().sent == 5
    after = by_name(live, roads)
    for name in ("flat", "partly", "multi"):
        old, new = (side[name]["geometry"]["coordinates"][0] for side in (before, after))
        old, new = (old[0], new[0]) if name == "multi" else (old, new)
        assert new[:2] == [7, 7]
        old[:2] = new[:2]
    assert_only_n_changed(before, after)


@needs_qgis
def test_qgis_splits_merges_and_goes_on_while_the_file_is_open(live, roads, tablet):
    old = by_name(live, roads)
    live.commit(update(roads, old["e"]["id"], lanes=2.5, owner="town"))
    tablet.in_qgis(f"""
import os, subprocess
assert layer.splitFeatures([QgsPointXY(0.5, 1.25), QgsPointXY(1.5, 1.25)]) == 0
union = named["b"].geometry().combine(QgsGeometry.fromWkt("LINESTRING(2 2,3 2,3 1)"))
tools = QgsVectorLayerEditUtils(layer)
assert tools.mergeFeatures(named["b"].id(), [named["c"].id()], named["b"].attributes(), union)[0]
assert layer.addAttribute(QgsField("seen", QVariant.Bool))
change("d", "seen", True)
assert layer.commitChanges(False) and os.path.getsize({f"{tablet.path}-wal"!r})
change("e", "state", "unsaved")
subprocess.run({[str(VARDE), "sync", "--url", live.url, str(tablet.path)]}, check=True, env={{}})
""")
    now = {one["id"]: one for one in live.features(roads, bbox=BOX)}
    assert sorted(one["properties"]["name"] for one in now.values()) == list("aabde")
    assert {old[name]["id"] for name in "abde"} < set(now) and now[old["d"]["id"]]["properties"][
        "seen"
    ] is True
    assert len(now[old["b"]["id"]]["geometry"]["coordinates"]) == 4
    assert tablet.sync().sent == 1
    assert live.item(roads, old["e"]["id"])["properties"] == {
        "name": "e",
        "lanes": 2.5,
        "state": "unsaved",
        "owner": "town",
    }
    tablet.assert_equals(live, bbox=BOX)


def test_features_keep_their_ids_through_copies_and_new_fids(live, roads, tablet, tmp_path):
    old = by_name(live, roads)
    tablet.change("b", name="b2", copy=True)
    tablet.remove("a")
    backwards = f"SELECT geom, varde_id, state, lanes, name FROM {roads} ORDER BY name DESC"
    shutil.copy(tablet.path, tmp_path / "source.gpkg")
    gdal.VectorTranslate(
        str(tablet.path),
        str(tmp_path / "source.gpkg"),
        accessMode="overwrite",
        SQLStatement=backwards,
        layerName=roads,
    )
    assert tablet.sync().sent == 2
    now = by_name(live, roads)
    assert set(now) == {"b", "b2", "c", "d", "e", "far"} and all(now[name] == old[name] for name in "bcde")
    tablet.assert_equals(live, bbox=BOX)


def test_two_copies_of_a_file_add_a_feature_once(live, roads, tablet, tmp_path):
    tablet.change(None, "LINESTRING(1 1,2 2)", name="shared")
    tablet.change("a", lanes=2)
    copy = Tablet(tablet.db, shutil.copy(tablet.path, tmp_path / "copy.gpkg"), roads)
    for one, name in ((tablet, "first"), (copy, "second")):
        one.change(None, "LINESTRING(1 1,2 2)", name=name)
        one.sync()
    assert set(by_name(live, roads)) == {*"abcde", "far", "shared", "first", "second"}
    copy.assert_equals(live, bbox=BOX)


def test_a_dropped_or_retyped_field_is_no_edit(live, roads, tablet):
    with tablet.layer() as layer:
        layer.DeleteField(layer.FindFieldIndex("state", True))
        layer.CreateField(ogr.FieldDefn("width", ogr.OFTReal))
    tablet.change("a", width=2.5)
    assert tablet.sync().sent == 1
    assert by_name(live, roads)["a"]["properties"] == {"name": "a", "lanes": 1, "state": "old", "width": 2.5}
    tablet.assert_equals(live, bbox=BOX)
    with tablet.layer() as layer:
        layer.AlterFieldDefn(layer.FindFieldIndex("lanes", True), ogr.FieldDefn("lanes"), ogr.ALTER_TYPE_FLAG)
    assert tablet.sync().sent == 0
    live.add(roads, line((1, 1), (2, 2), name="new", lanes=2))
    assert [tablet.sync().sent, tablet.sync().sent] == [0, 0]


def test_a_property_without_a_column_is_not_cleared_when_there_is_room(live, roads, tmp_path, monkeypatch):
    monkeypatch.setattr(client.geopackage, "MOST_FIELDS", 1)
    live.add(roads, *(point(1, 1, name=name, tag=1) for name in "ab"))
    tablet = Tablet(client.Client(live.url), tmp_path / "wide.gpkg", roads).check_out()
    monkeypatch.undo()
    live.add(roads, point(1, 1, name="c", tag=1))
    assert [tablet.sync().sent, tablet.sync().sent] == [0, 0]
    with tablet.layer() as layer:
        layer.CreateField(ogr.FieldDefn("tag", ogr.OFTInteger))
    tablet.change("a", tag=2)
    assert tablet.sync().sent == 1
    assert {name: one["properties"]["tag"] for name, one in by_name(live, roads).items()} == {
        "a": 2,
        "b": 1,
        "c": 1,
    }


def test_columns_widen_for_what_colleagues_write(live, roads, tablet):
    assert_valid(tablet.path)
    assert ogr.Open(str(tablet.path)).GetLayerCount() == 1
    multi = {"type": "MultiLineString", "coordinates": [[[4, 4], [5, 5]], [[6, 6], [7, 7]]]}
    for new in (
        feature(multi, name="multi", lanes=1.5),
        point(1, 1, 9, name="point", lanes="two", state=[1]),
    ):
        live.add(roads, new)
        assert (tablet.sync().received, tablet.sync().sent) == (1, 0)
        assert_valid(tablet.path)
    tablet.change("a", lanes='{"left": 1}')
    assert tablet.sync().sent == 1
    assert by_name(live, roads)["a"]["properties"] == {"name": "a", "lanes": {"left": 1}, "state": "old"}


@pytest.mark.parametrize(
    ("statement", "reason"),
    [
        ("DROP TABLE {}", "is missing"),
        ("ALTER TABLE {} DROP COLUMN varde_id", "has lost the field"),
        ("UPDATE {} SET lanes = 9e999", "not finite"),
        ("UPDATE gpkg_geometry_columns SET srs_id = 0", "no longer in EPSG:4326"),
        ("DROP TABLE gpkgext_varde_state", "not a checkout"),
        ("CIRCULARSTRING(0 0,1 1,2 0)", "fid 1 .* curves"),
    ],
)
def test_a_file_that_cannot_be_understood_changes_nothing(live, roads, tablet, statement, reason):
    before = by_name(live, roads)
    if statement.startswith("CIRC"):
        tablet.change("a", statement)
    else:
        ogr.Open(str(tablet.path), 1).ExecuteSQL(statement.format(roads))
    with pytest.raises(client.VardeError, match=reason):
        tablet.sync()
    assert by_name(live, roads) == before


def test_edits_in_a_wal_file_count_and_the_result_is_in_the_main_file(live, roads, tablet, tmp_path):
    with closing(sqlite3.connect(tablet.path, isolation_level=None)) as gis:
        gis.execute("PRAGMA journal_mode = WAL")
        gis.execute(f"DELETE FROM {roads} WHERE name = 'a'")
        live.add(roads, line((1, 1), (2, 2), name="new"))
        assert tablet.sync().sent == 1
        subprocess.run(["cp", tablet.path, tmp_path / "copy.gpkg"], check=True)
    Tablet(tablet.db, tmp_path / "copy.gpkg", roads).assert_equals(live, bbox=BOX)
