"""Known issues with QGIS."""

import pytest
from gis import qgis_layer
from service import point


@pytest.mark.xfail(strict=True, reason="the requests are those of a save that QGIS repeats")
def test_two_new_features_that_are_exactly_alike_are_both_stored(live, roads):
    layer = qgis_layer(live, roads)
    for _ in range(2):
        layer.get("/items/" + layer.post("/items", point(1, 1), 201)["id"])
    assert len(live.ids(roads)) == 2
