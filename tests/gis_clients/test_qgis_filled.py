"""Real QGIS without the plugin, on a collection whose fields the server fills in."""

import pytest
from fields.test_filled import SCHEMA, UUID
from service import line

from gis_clients import test_api_qgis
from gis_clients.test_real_qgis_layers import in_qgis

pytestmark = test_api_qgis.pytestmark


def test_each_piece_of_two_splits_is_saved_with_its_own_values(live, tmp_path):
    roads = live.collection(schema=SCHEMA)
    live.add(roads, line((10, 0), (10.004, 0), uuid=UUID, speed=50))
    steps = """
result = []
for x, speed in ((10.003, 40), (10.001, 30)):
    first = min(layer.getFeatures(), key=lambda one: one.geometry().boundingBox().xMinimum())
    assert layer.startEditing()
    layer.changeAttributeValue(first.id(), layer.fields().indexOf("speed"), speed)
    layer.splitFeatures([QgsPointXY(x, -1), QgsPointXY(x, 1)])
    result.append(layer.commitChanges())
"""
    assert in_qgis(tmp_path, live.url, roads, steps) == [True, True]
    found = sorted(live.features(roads), key=lambda one: min(one["geometry"]["coordinates"]))
    values = [one["properties"] for one in found]
    assert [one["metres"] for one in values] == pytest.approx([111.319, 222.639, 111.319], abs=0.01)
    assert [one["speed"] for one in values] == [30, 30, 40]
    assert len({one["uuid"] for one in values} | {UUID}) == 3
