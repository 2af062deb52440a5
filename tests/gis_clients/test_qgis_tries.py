"""New features that follow a refused one."""

import time

from gis import qgis_layer
from service import feature, point

from gis_clients.test_qgis_saves import save


def test_a_mended_feature_at_a_refused_ones_place_is_stored_once(own_map):
    flats = own_map.collection(indexes=[{"fields": ["code"], "unique": True}])
    layer = qgis_layer(own_map, flats)
    assert save(layer, point(10, 60, name="A", code=11), point(10, 60, name="B", code=11)) == 422
    time.sleep(4)  # The user mends both.
    assert save(layer, point(10, 60, name="A", code=12), point(10, 60, name="B", code=13)) == 409
    names = [one["properties"]["name"] for one in own_map.features(flats)]
    assert names.count("A") == 1


def test_a_copy_long_after_a_malformed_feature_is_stored_or_refused(own_map):
    layer, plot = qgis_layer(own_map, "roads"), point(2, 60, name="A")
    assert save(layer, plot) == 201
    time.sleep(4)  # Longer than the pauses within a save.
    assert save(layer, feature({"type": "Polygon", "coordinates": [[[4, 60], [5, 61], [4, 60]]]})) == 400
    time.sleep(4)
    outcome = save(layer, plot), len(own_map.ids("roads"))
    assert outcome in ((201, 2), (409, 1))
