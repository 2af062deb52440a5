"""Known issues with QGIS and GDAL. Only `pytest.fail` is excused."""

import json
import subprocess

import pytest
from gis import qgis_layer
from service import line, point, update
from test_qgis_saves import save


def known(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known("the first request is that of a whole save, and the last is never sent")
def test_a_refused_save_leaves_no_split_half_done(live, roads):
    first, second = live.add(roads, *(line((9, y), (10, y)) for y in (47, 48)))
    layer = qgis_layer(live, roads)
    live.commit(update(roads, second, surface="gravel"))
    for id, y, status in ((first, 47, 204), (second, 48, 412)):
        layer.call("PATCH", f"/items/{id}", status, json={"geometry": line((9, y), (9.5, y))["geometry"]})
    if live.item(roads, first)["geometry"]["coordinates"][-1] != [10, 47]:
        pytest.fail("the road has lost a half")


@known("the requests are those of two saves that succeed")
def test_a_feature_that_is_changed_after_an_unseen_failure_is_stored_once(live, roads):
    layer = qgis_layer(live, roads)
    assert save(layer, point(1, 1, n=1)) == 201
    if save(layer, point(1, 1, n=2), point(2, 2)) == 201 and len(live.ids(roads)) > 2:
        pytest.fail("both forms are stored")


@known("GDAL types each page by itself")
def test_gdal_keeps_a_code_that_looks_like_a_date(live, roads):
    live.add(roads, point(1, 1, code="1-2-3"))
    command = ["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", f"OAPIF:{live.url}", roads]
    [found] = json.loads(subprocess.check_output(command))["features"]
    if found["properties"]["code"] != "1-2-3":
        pytest.fail("it is respelled")
