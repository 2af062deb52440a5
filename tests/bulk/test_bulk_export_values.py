"""What a program does to an export's untouched values never reaches the map."""

import csv
import json
import shutil

import pytest
from gis_clients import test_api_qgis
from osgeo import gdal, ogr
from service import line

from bulk.test_bulk import exported, load, write_lines
from bulk.test_bulk_export_identity import drop_columns, rows_of
from bulk.test_bulk_formats import export, refusal

VALUES = {
    "postcode": "0301",
    "depth": 12,
    "flow": 1 / 7,
    "dry": True,
    "pumps": [1, 2],
    "drilled": "2021-03-04",
    "checked": "2021-03-24T08:30:00Z",
}


class Wells:
    def __init__(self, cluster, live, path, ids=(1, 2, 3), first=None):
        self.cluster, self.path, self.name = cluster, path, live.collection(ids="client")
        rows = zip(
            ids,
            ("Mill", "Farm", "Hill"),
            (VALUES | (first or {"flow": 3}), VALUES, {"owner": "town"}),
            strict=True,
        )
        shape = (10 + 1 / 7, 0.1 + 0.2), (11, 60 + 1 / 3)
        live.add(self.name, *(line(*shape, name=name, **more) | {"id": id} for id, name, more in rows))
        self.before = self.text()
        export(cluster, self.name, path)

    def text(self):
        return json.dumps(exported(self.cluster, self.name))

    def send(self, path=None):
        return load(self.cluster, self.name, path or self.path, "--upsert", check=False)

    def save_table(self, change):
        with self.path.open(newline="") as file:
            rows = [
                change(row | {"name": row["name"].replace("Mill", "Dam")}) for row in csv.DictReader(file)
            ]
        with self.path.open("w", newline="") as file:
            csv.writer(file).writerows([rows[0], *(row.values() for row in rows)])

    def rename_in_gdal(self):
        source = ogr.Open(str(self.path), 1)
        layer = source.GetLayer(0)
        [mill] = [one for one in layer if one["name"] == "Mill"]
        mill["name"] = "Dam"
        layer.SetFeature(mill)

    def check_only_the_name_is_stored(self):
        done = self.send()
        assert done.returncode == 0, done.stderr
        assert self.text() == self.before.replace("Mill", "Dam")
        return done.stderr


@pytest.fixture
def wells_in(cluster, live, tmp_path):
    (tmp_path / "job").mkdir()
    return lambda ending, **more: Wells(cluster, live, tmp_path / f"job/wells.{ending}", **more)


CHANGES = {
    "moved": lambda row: dict(reversed(row.items())),
    "added": lambda row: {"remark": ""} | row,
    "dropped": lambda row: {key: value for key, value in row.items() if key != "postcode"},
    "rounded": lambda row: row | {"flow": row["flow"] and f"{float(row['flow']):.15g}"},
    "as GDAL spells": lambda row: (
        row
        | {
            "WKT": ogr.CreateGeometryFromWkt(row["WKT"]).ExportToWkt(),
            "checked": row["checked"] and "2021/03/24 08:30:00+00",
        }
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_tables_columns_keep_their_types_and_values(wells_in, change):
    wells = wells_in("csv")
    wells.save_table(CHANGES[change])
    wells.check_only_the_name_is_stored()


@pytest.mark.parametrize("is_lost", [False, True])
def test_the_types_beside_an_exported_table_are_not_needed(wells_in, is_lost):
    wells = wells_in("csv", ids=(1, "12B", "7/3"))
    types = wells.path.with_suffix(".csvt")
    types.write_text(types.read_text().replace("String(JSON)", "String"))  # As QGIS does.
    if is_lost:
        types.unlink()
    wells.save_table(dict)
    wells.check_only_the_name_is_stored()


@pytest.mark.parametrize("cells", [{"drilled": "4 Mar 2021"}, {"checked": "2021-03-24 08:30"}])
def test_dates_in_a_spreadsheets_spelling_are_refused(wells_in, cells):
    wells = wells_in("csv")
    wells.save_table(lambda row: row | cells)
    assert "not of its type" in refusal(wells.send())
    assert wells.text() == wells.before


@pytest.mark.parametrize("ending", ["gpkg", "shp"])
def test_a_dropped_column_changes_nothing(wells_in, ending):
    wells = wells_in(ending)
    drop_columns(wells.path, "depth")
    wells.rename_in_gdal()
    assert '"depth"' in wells.check_only_the_name_is_stored()


def test_a_retyped_column_is_refused_until_it_is_dropped(wells_in, tmp_path):
    wells = wells_in("gpkg")
    gdal.VectorTranslate(str(tmp_path / "new.gpkg"), str(wells.path), options="-mapFieldType Date=DateTime")
    shutil.move(tmp_path / "new.gpkg", wells.path)
    wells.rename_in_gdal()
    assert '"drilled" from Date to DateTime' in refusal(wells.send())
    assert wells.text() == wells.before
    drop_columns(wells.path, "drilled")
    wells.check_only_the_name_is_stored()


@pytest.mark.parametrize("ending", ["csv", "shp"])
def test_a_table_is_not_imported_apart_from_its_base(wells_in, tmp_path, ending):
    wells, job = wells_in(ending), tmp_path / "job"
    for part in job.iterdir():
        shutil.copy(part, tmp_path / f"edited{part.suffix}")
    for path in (tmp_path / f"edited.{ending}", job, shutil.make_archive(job, "zip", job)):
        assert ".varde is missing" in refusal(wells.send(path))
    assert wells.text() == wells.before


def test_a_moved_vertex_leaves_the_others_unrounded(wells_in):
    wells = wells_in("csv")
    drawn = "LINESTRING (9 0,10.1428571428571 0.3,11.000000001 60.3333333333333)"
    wells.save_table(lambda row: row | {"WKT": drawn})
    assert wells.send().returncode == 0
    shape = json.loads(wells.text())[0]["geometry"]
    assert shape["coordinates"] == [[9, 0], [10 + 1 / 7, 0.1 + 0.2], [11.000000001, 60.3333333333333]]


AWKWARD = {
    "flow": 2**53 + 1,
    "depth": True,
    "filed": "2020/01/02",
    "opens": "08:30",
    "logged": "2021-03-24T08:30:00.123456Z",
    "local": "2024-03-01T00:30:00",
    "zoned": "2024-03-01T00:30:00+02:00",
    "signs": [{"speed": 50}],
}


def test_what_gdal_retypes_in_geojson_is_no_edit_unless_the_user_types_it(wells_in):
    wells = wells_in("geojson", first=AWKWARD)
    typed = wells.path.read_text().replace("Mill", "Dam").replace("2020/01/02", "2020-01-02")
    wells.rename_in_gdal()
    wells.check_only_the_name_is_stored()
    wells.path.write_text(typed)
    assert wells.send().returncode == 0 and "2020-01-02" in wells.text()


@pytest.mark.parametrize(
    ("given", "other", "typed"), [("8:00", "08:00-16:00", "08:00"), ("2020/1/2", "unknown", "2020-01-02")]
)
def test_a_time_that_is_respelled_in_a_column_of_text_is_an_edit(
    cluster, live, roads, tmp_path, given, other, typed
):
    [id, _] = live.add(roads, *(line((1, 1), (2, 2), opens=value) for value in (given, other)))
    export(cluster, roads, path := tmp_path / "shops.geojson")
    source = ogr.Open(str(path), 1)
    layer = source.GetLayer(0)
    [shop] = [one for one in layer if one["opens"] == given]
    shop["opens"] = typed
    layer.SetFeature(shop)
    del layer, source
    load(cluster, roads, path, "--upsert")
    assert live.item(roads, id)["properties"]["opens"] == typed


@pytest.mark.parametrize("value", ["8:00 to 16:00", "1/2/3", "2020-01-02 10:00 by Ola"])
def test_text_that_gdal_takes_for_a_time_is_never_stored_as_one(wells_in, value):
    wells = wells_in("geojson", first={"note": value})
    wells.rename_in_gdal()
    done = wells.send()
    assert f'"note": "{value}"' in wells.text()
    assert done.returncode == 0 or '"note" has become a date or a time' in done.stderr


def test_a_geopackage_has_no_columns_that_qgis_spoils(wells_in):
    wells = wells_in("gpkg", first=AWKWARD)
    source = ogr.Open(str(wells.path), 1)
    fields = {one.GetName(): (one.GetType(), one.GetSubType()) for one in source.GetLayer(0).schema}
    assert {fields[name] for name in ("depth", "local", "zoned")} == {(ogr.OFTString, ogr.OFSTNone)}
    source.ExecuteSQL(f"UPDATE {wells.name} SET name = 'Dam', signs = json_quote(signs) WHERE name = 'Mill'")
    del source
    wells.check_only_the_name_is_stored()


def merge_in_qgis(wells, folder):
    script = f"""
from qgis.core import QgsApplication, QgsVectorLayer, QgsVectorLayerEditUtils
application = QgsApplication([], False)
application.initQgis()
layer = QgsVectorLayer({str(wells.path)!r}, "wells", "ogr")
farm, _, mill = sorted(layer.getFeatures(), key=lambda one: one["name"])
mill["name"] = "Dam"
assert layer.startEditing()
QgsVectorLayerEditUtils(layer).mergeFeatures(mill.id(), [farm.id()], mill.attributes(), mill.geometry())
assert layer.commitChanges(), layer.commitErrors()
del layer
application.exitQgis()
"""
    test_api_qgis.python(folder, "-c", script)


@test_api_qgis.pytestmark
@pytest.mark.parametrize("ending", ["csv", "geojson", "gpkg", "shp"])
def test_real_qgis_changes_only_what_its_user_does(wells_in, tmp_path, monkeypatch, ending):
    wells = wells_in(ending, first=AWKWARD)
    monkeypatch.setenv("TZ", "Europe/Oslo")
    merge_in_qgis(wells, tmp_path)
    wells.check_only_the_name_is_stored()


@pytest.mark.parametrize("more", [{}, {"lon": 1, "lat": 2}])
def test_a_table_that_has_lost_its_geometry_is_refused(wells_in, more):
    wells = wells_in("csv", first=more)
    wells.save_table(lambda row: {key: value for key, value in row.items() if key != "WKT"})
    assert "lost its geometry" in refusal(wells.send()) and wells.text() == wells.before


def test_a_layer_that_has_lost_its_geometry_is_refused(wells_in, tmp_path):
    wells = wells_in("gpkg")
    gdal.VectorTranslate(str(tmp_path / "new.gpkg"), str(wells.path), geometryType="NONE")
    shutil.move(tmp_path / "new.gpkg", wells.path)
    assert "lost its geometry" in refusal(wells.send()) and wells.text() == wells.before


def test_a_column_of_an_earlier_round_is_not_retyped(wells_in):
    wells = wells_in("csv")
    types = wells.path.with_suffix(".csvt")
    types.write_text(types.read_text().strip() + ",Integer")
    wells.save_table(lambda row: row | {"taps": "2"})
    assert wells.send().returncode == 0 and '"taps": 2' in (before := wells.text())
    wells.save_table(lambda row: row | {"remark": ""})
    assert "has changed type" in refusal(wells.send()) and wells.text() == before


def test_a_spreadsheets_numbers_are_not_stored_as_text(wells_in, tmp_path):
    wells = wells_in("ods")
    gdal.VectorTranslate(str(tmp_path / "new.ods"), str(wells.path), options="-mapFieldType Integer=String")
    shutil.move(tmp_path / "new.ods", wells.path)
    assert "has changed type" in refusal(wells.send()) and wells.text() == wells.before


def test_the_last_value_of_a_flatgeobufs_column_can_be_cleared(wells_in):
    wells = wells_in("fgb")
    copy = gdal.VectorTranslate("", str(wells.path), format="Memory")
    [hill] = [one for one in copy.GetLayer(0) if one["owner"]]
    hill["owner"] = None
    copy.GetLayer(0).SetFeature(hill)
    wells.path.unlink()
    gdal.VectorTranslate(str(wells.path), copy)
    assert wells.send().returncode == 0 and "town" not in wells.text()


@pytest.mark.parametrize("number", [987654321012345, 1234567890123456])
def test_an_edit_of_a_last_digit_is_no_rounding(wells_in, number):
    wells = wells_in("ndjson", first={"register": float(number)})
    rows = rows_of(wells.path)
    [mill] = [row["properties"] for row in rows if row["id"] == 1]
    mill["register"] += 1
    write_lines(wells.path, rows)
    assert wells.send().returncode == 0 and str(number + 1) in wells.text()


@pytest.mark.parametrize("ending", ["csv", "geojson"])
def test_what_gdal_does_to_lists_and_line_breaks_is_no_edit(wells_in, ending):
    wells = wells_in(ending, first={"levels": [0.1 + 0.2], "remark": "a\r\nb"})
    wells.rename_in_gdal()
    wells.check_only_the_name_is_stored()
