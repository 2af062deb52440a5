"""What a layer of the real QGIS shows."""

import json

import pytest
from service import line, point

from gis_clients import test_api_qgis

pytestmark = test_api_qgis.pytestmark


def in_qgis(folder, url, collection, steps, options=""):
    """The `result` that the steps leave."""
    script = f"""
import json, os, urllib.request
from qgis.core import *
application = QgsApplication([], False)
application.initQgis()
layer = QgsVectorLayer("url='{url}' typename='{collection}' {options}", "roads", "OAPIF")
assert layer.isValid()
{steps}
print(json.dumps(result, default=repr), flush=True)
os._exit(0)
"""
    return json.loads(test_api_qgis.python(folder, "-c", script))


def test_a_large_layer_has_its_true_count(own_map, tmp_path):
    own_map.add("roads", *(point(10 + n / 1e4, 60, n=n) for n in range(3000)))
    steps = "result = len(list(layer.getFeatures())), layer.featureCount()"
    read, count = in_qgis(tmp_path, own_map.url, "roads", steps)
    assert read == 3000
    assert count in (3000, -1)


def test_indexes_do_not_change_a_selection_in_a_filtered_layer(own_map, tmp_path):
    roads = own_map.collection(indexes=[{"fields": ["municipality"]}, {"fields": ["road_class", "n"]}])
    for n in range(50):
        values = {"n": n, "municipality": 300 + n % 5, "road_class": ["main", "minor"][n % 2]}
        own_map.add(roads, line((10 + n / 100, 60), (10 + n / 100, 60.5), **values))
    steps = """
assert layer.setSubsetString('"municipality" = 301')
assert len(list(layer.getFeatures(QgsRectangle(10, 60, 10.1, 61)))) == 2
layer.selectByExpression("road_class = 'main'")
result = [sorted(road["n"] for road in layer.selectedFeatures())]
layer.selectByExpression("road_class = 'main' AND n = 6")
result.append([road["n"] for road in layer.selectedFeatures()])
"""
    selected = in_qgis(tmp_path, own_map.url, roads, steps, "restrictToRequestBBOX='1'")
    assert selected == [[6, 16, 26, 36, 46], [6]]


def add_step(service, feature):
    """Has a colleague add it while the layer is open."""
    return f"""
url, kind = "{service.url}/collections/roads/items", {{"Content-Type": "application/json"}}
urllib.request.urlopen(urllib.request.Request(url, {json.dumps(feature).encode()!r}, kind))
"""


@pytest.mark.parametrize("through_gdal", [False, True])
def test_a_colleagues_fraction_costs_an_open_layer_no_feature(own_map, tmp_path, through_gdal):
    own_map.add("roads", *(point(10 + n / 1e3, 60, width=1) for n in range(1500)))
    steps = (
        through_gdal
        * f"""
layer = QgsVectorLayer("OAPIF:{own_map.url}|layername=roads", "roads", "ogr")
assert list(layer.getFeatures())  # It opens the source anew for its first read.
"""
    )
    steps += add_step(own_map, point(11.4, 60, width=2.5))
    steps += "result = len(list(layer.getFeatures()))"
    assert in_qgis(tmp_path, own_map.url, "roads", steps, "pageSize='500'") == 1501


@pytest.mark.parametrize(
    ("values", "told"), [({"width": 2.75}, True), ({"width": "12B"}, True), ({"width": 5_000_000_000}, False)]
)
def test_an_open_layer_shows_a_colleagues_value_or_says_why_not(own_map, tmp_path, values, told):
    own_map.add("roads", *(point(10 + n / 1e3, 60, name="old", width=3) for n in range(30)))
    steps = f"""
errors = []
layer.dataProvider().raiseError.connect(errors.append)
assert list(layer.getFeatures())
{add_step(own_map, point(10.01, 60, name="new", **values))}
layer.reload()
roads = list(layer.getFeatures())
application.processEvents()
options = QgsCoordinateTransformContext(), QgsVectorFileWriter.SaveVectorOptions()
QgsVectorFileWriter.writeAsVectorFormatV3(layer, "{tmp_path}/copy.gpkg", *options)
assert QgsVectorLayer("{tmp_path}/copy.gpkg").featureCount() == len(roads)
result = len(roads), [road["width"] for road in roads if road["name"] == "new"], errors
"""
    count, shown, errors = in_qgis(tmp_path, own_map.url, "roads", steps, "pageSize='10'")
    assert count == 31
    if told:
        assert "add the layer again" in errors[0]
    else:
        assert (shown, errors) == ([values["width"]], [])
