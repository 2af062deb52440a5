"""A field of several types keeps its untouched values in an export, and takes what is entered."""

import json

import pytest
from gis_clients import test_api_qgis
from osgeo import ogr
from service import point

from bulk.test_bulk import load
from bulk.test_bulk_formats import export, refusal


class Houses:
    def __init__(self, cluster, live, name, path, values):
        self.cluster, self.live, self.name, self.path = cluster, live, name, path
        self.ids = live.add(name, *(point(1, 1, row=row, v=value) for row, value in enumerate(values)))
        export(cluster, name, path)

    def edit(self, row, /, **values):
        source = ogr.Open(str(self.path), 1)
        layer = source.GetLayer(0)
        [house] = [one for one in layer if one["row"] == row]
        for key, value in values.items():
            house[key] = value
        assert layer.SetFeature(house) == 0

    def edit_in_qgis(self, folder, edits):
        script = f"""
from qgis.core import QgsApplication, QgsFeature, QgsVectorLayer
application = QgsApplication([], False)
application.initQgis()
layer = QgsVectorLayer({str(self.path)!r}, "houses", "ogr")
[second] = [one for one in layer.getFeatures() if one["row"] == 1]
assert layer.startEditing()
{edits}
assert layer.commitChanges()
del layer
application.exitQgis()
"""
        test_api_qgis.python(folder, "-c", script)

    def send(self, *options):
        return load(self.cluster, self.name, self.path, "--upsert", *options, check=False)

    def stored(self, key="v"):
        return json.dumps([self.live.item(self.name, id)["properties"][key] for id in self.ids])


@pytest.fixture
def houses_in(cluster, live, roads, tmp_path):
    return lambda ending, values: Houses(cluster, live, roads, tmp_path / f"houses.{ending}", values)


@pytest.mark.parametrize(
    "values",
    [
        [7, "none", 1.5, True, {"a": 1}],
        [["ash", "elm"], "oak", 5, True, [1, 2], [1.5]],
        [[1.5], 7, True, [True]],
        [["a"], [1, 2]],
        ["oak", "[1]"],
    ],
)
def test_the_type_that_gdal_gives_a_field_is_no_edit(houses_in, values):
    houses = houses_in("geojson", values)
    for row in (0, 10):
        houses.edit(row, row=row + 10)
        done = houses.send("--overwrite")
        assert done.returncode == 0 and 'stays as the map has it: "v"' in done.stderr
        assert houses.stored() == json.dumps(values) and houses.stored("row").startswith(f"[{row + 10},")


@pytest.mark.parametrize("text", ["12A", "2020-01-02", "1.50 m", "true story", "[1] x", '"A" b', "'A' b"])
@pytest.mark.parametrize("other", [7, [1, 2], "10:00:00"])
def test_text_that_gdal_cuts_is_never_stored(houses_in, text, other):
    houses = houses_in("geojson", [other, text])
    for row in (0, 10):
        houses.edit(row, row=row + 10)
        done = houses.send()
        assert done.returncode == 0 or '"v" has lost the end of its text' in done.stderr
        assert houses.stored() == json.dumps([other, text])


def test_edits_of_such_a_field_are_stored(houses_in):
    houses = houses_in("geojson", [7, "none", "8", "old", "12A"])
    collection = json.loads(houses.path.read_text())
    for feature in collection["features"]:
        feature["properties"]["v"] = ["7B", 1950, 8, ["new"], 12][feature["properties"]["row"]]
    rows = ",\n".join("{ " + json.dumps({"type": "Feature"} | one)[1:] for one in collection["features"])
    houses.path.write_text(f'{{"type": "FeatureCollection", "features": [\n{rows}\n]}}')
    assert "lost the end of its text" in refusal(houses.send())
    assert houses.stored() == json.dumps(["7B", 1950, 8, ["new"], "12A"])
    assert houses.send("--overwrite").returncode == 0 and houses.stored().endswith(" 12]")


@pytest.mark.parametrize("ending", ["xlsx", "ods"])
def test_a_spreadsheets_mixed_column_takes_text_for_a_number_and_back(houses_in, ending):
    houses = houses_in(ending, [7, "12A", "007"])
    houses.edit(0, v="07")
    houses.edit(2, v="8")
    assert houses.send().returncode == 0 and houses.stored() == json.dumps(["07", "12A", 8])


@pytest.mark.parametrize("ending", ["gpkg", "shp", "xlsx"])
def test_text_that_no_export_writes_for_a_number_stays_text(houses_in, ending):
    houses = houses_in(ending, ["A", 7.1, "B", "C", "D", 1e22, 1e-7, 2.0])
    for row, cell in enumerate(["1E5", "7.10", "-0", "12", "1.5"]):
        houses.edit(row, v=cell)
    before = json.loads(houses.stored())
    assert houses.send().returncode == 0
    assert houses.stored() == json.dumps(["1E5", "7.10", "-0", 12, 1.5, *before[5:]])


@pytest.mark.parametrize("ending", ["gpkg", "shp", "xlsx", "fgb"])
def test_text_like_json_that_the_map_cannot_hold_stays_text(houses_in, ending):
    texts = ["3E501", "1" * 25, "[1e999]", r'["\ud800"]', "[" * 70 + "]" * 70]
    houses = houses_in(ending, [*"ABCDE", 7, [1]])
    for row, text in enumerate(texts):
        houses.edit(row, v=text)
    assert houses.send().returncode == 0 and houses.stored() == json.dumps([*texts, 7, [1]])
    houses.path = houses.path.with_stem("again")
    export(houses.cluster, houses.name, houses.path)
    houses.edit(5, row=10)
    assert houses.send().returncode == 0 and houses.stored() == json.dumps([*texts, 7, [1]])
    assert 10 in json.loads(houses.stored("row"))


@pytest.mark.parametrize("ending", ["shp", "xlsx"])
def test_a_copied_number_stays_one_beside_text_that_no_export_writes_for_one(houses_in, ending):
    houses = houses_in(ending, ["7.10", "3E501", 3])
    source = ogr.Open(str(houses.path), 1)
    layer = source.GetLayer(0)
    for copy in list(layer):
        copy["varde_id"] = copy["varde_etag"] = None
        copy["row"] += 10
        copy.SetFID(-1)
        assert layer.CreateFeature(copy) == 0
    del layer, source
    assert houses.send().returncode == 0
    stored = {one["properties"]["row"]: one["properties"]["v"] for one in houses.live.features(houses.name)}
    assert stored == {0: "7.10", 1: "3E501", 2: 3, 10: "7.10", 11: "3E501", 12: 3}


@pytest.mark.parametrize("padded", ["12 ", " 12"])
def test_a_copy_of_padded_text_in_a_shapefile_stays_text(houses_in, padded):
    houses = houses_in("shp", [padded, 3])
    source = ogr.Open(str(houses.path), 1)
    layer = source.GetLayer(0)
    [copy] = [one for one in layer if one["row"] == 0]
    copy["varde_id"] = copy["varde_etag"] = None
    copy["row"] = 10
    copy.SetFID(-1)
    assert layer.CreateFeature(copy) == 0
    del layer, source
    assert houses.send().returncode == 0
    stored = {one["properties"]["row"]: one["properties"]["v"] for one in houses.live.features(houses.name)}
    assert stored == {0: padded, 1: 3, 10: "12"}


@pytest.mark.parametrize(
    "values",
    [["2020-01-02", "08:00:00", "unknown"], [{"a": 1}, {"b": 2}], [[2], [1, "a"]], [[{"a": 1}], [{"b": 2}]]],
)
def test_quotes_are_refused_in_every_field_that_is_json_to_gdal(houses_in, values):
    houses = houses_in("geojson", values)
    houses.edit(1, v="marked")
    houses.path.write_text(houses.path.read_text().replace("marked", r"\"new\""))  # As QGIS saves it.
    assert '"v" has text in quotes' in refusal(houses.send())
    assert houses.stored() == json.dumps(values)


def test_a_field_of_objects_can_be_cleared(houses_in):
    houses = houses_in("geojson", [{"a": 1}, {"b": 2}])
    houses.edit(1, v=None)
    assert houses.send().returncode == 0 and houses.stored() == json.dumps([{"a": 1}, None])


def test_quotes_in_a_field_of_only_text_are_not_refused(houses_in):
    houses = houses_in("geojson", ['"a"', "b"])
    houses.edit(1, v='"c"')
    assert houses.send().returncode == 0 and houses.stored() == json.dumps(['"a"', '"c"'])


@test_api_qgis.pytestmark
def test_the_quotes_that_qgis_puts_round_text_are_not_stored(houses_in, tmp_path):
    houses = houses_in("geojson", [7, "old"])
    script = """
added = QgsFeature(layer.fields())
added["v"] = "added"
added.setGeometry(second.geometry())
assert layer.addFeature(added) and layer.changeAttributeValue(second.id(), layer.fields().indexOf("v"), "new")
"""
    houses.edit_in_qgis(tmp_path, script)
    assert refusal(houses.send()).count('"v" has text in quotes') == 2
    assert houses.stored() == json.dumps([7, "old"]) and len(houses.live.features(houses.name)) == 2
    houses.path.write_text(houses.path.read_text().replace(r"\"", ""))
    assert houses.send().returncode == 0
    assert {one["properties"]["v"] for one in houses.live.features(houses.name)} == {7, "new", "added"}


def test_a_range_beside_a_ratio_is_no_mixture(houses_in):
    houses = houses_in("geojson", ["3-5", "1:50", "1/2", "12A"])
    houses.edit(0, v="3")
    assert houses.send().returncode == 0 and houses.stored() == json.dumps(["3", "1:50", "1/2", "12A"])
