"""Known issues with QGIS and GDAL. Only `pytest.fail` is excused."""

import json
from pathlib import Path

import pytest
from gis import LIKE_GDAL, gdal_links, qgis_layer
from service import line, point, update

from gis_clients import test_api_qgis
from gis_clients.test_qgis_saves import BESIDE_JOINT, add_joined_lines, patch, reshape, save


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


@known("the requests and their times are those of one save that is repeated without its refused feature")
def test_a_scripts_copy_that_follows_a_refused_feature_is_stored_or_refused(live):
    poles = live.collection(enforce=True, schema={"properties": {"n": {"maximum": 9}}})
    layer = qgis_layer(live, poles)
    assert [save(layer, point(1, 1, n=n)) for n in (1, 30)] == [201, 422]
    if save(layer, point(1, 1, n=1)) == 201 and len(live.ids(poles)) == 1:
        pytest.fail("the copy is lost")


@known("the requests are those of a joint that was drawn there, and is untouched")
def test_an_added_joint_can_be_moved_by_less_than_the_rounding_along_with_another_vertex(live, roads):
    layer = qgis_layer(live, roads)
    first, _ = add_joined_lines(layer)
    if reshape(live, roads, layer, first, [8, 47], BESIDE_JOINT)[-1] != BESIDE_JOINT:
        pytest.fail("it has stayed")


@known("the request is that of typing the text, and QGIS shows no reason for a refused change")
def test_a_number_that_is_copied_into_a_cell_of_a_field_with_text_stays_a_number(live, roads):
    _, other = live.add(roads, point(1, 1, code=2), point(2, 2, code="A"))
    patch(qgis_layer(live, roads), other, code="2")
    if live.item(roads, other)["properties"] != {"code": 2}:
        pytest.fail("it is text")


KEYWORD = {"type": "integer"}, "end"
DATE = {"type": "string", "format": "date"}, "built"


def roads_with(live, kind, name):
    roads = live.collection(schema={"properties": {name: kind}})
    values = {name: 1} if name == "end" else {name: "2020-01-01"}
    live.add(roads, *(point(n, 1, n=n, ref=ref, **values) for n, ref in enumerate(["E50", "P", "x"], 1)))
    return roads


@known("QGIS's request is that of a right filter, and without CQL2 it would get other filters wrong")
@pytest.mark.parametrize(
    ("field", "sent", "meant"),
    [
        (DATE, "TRUE", [2]),  # "n" = 2 AND TRUE
        (KEYWORD, "(n > 0)", [1]),  # "n" > 0 AND abs("n") = 1
        (KEYWORD, "((n / 2) = 1)", [2, 3]),  # "n" // 2 = 1
    ],
)
def test_what_qgis_sends_of_a_filter_gets_the_right_rows_or_a_refusal(live, field, sent, meant):
    layer = qgis_layer(live, roads_with(live, *field))
    layer.get("")
    assert "cql2" in str(layer.get(layer.url.split("/collections")[0] + "/conformance"))
    reply = layer.call("GET", "/items", None, params={"filter": sent, "filter-lang": "cql2-text"})
    if reply.ok and sorted(one["properties"]["n"] for one in reply.json()["features"]) != meant:
        pytest.fail("it shows other rows")


@test_api_qgis.pytestmark
@known("QGIS sends another filter, or cannot read its own")
@pytest.mark.parametrize(
    ("field", "expression"),
    [
        (DATE, '"n" = 2 AND TRUE'),
        (KEYWORD, '"n" > 0 AND abs("n") = 1'),
        (KEYWORD, '"n" // 2 = 1'),
        (KEYWORD, 'abs("end") = 1'),
        (KEYWORD, "\"ref\" ILIKE '%50'"),
    ],
)
def test_real_qgis_shows_the_rows_of_a_filter(live, tmp_path, field, expression):
    script, roads = Path(__file__).parent.with_name("qgis_filters.py"), roads_with(live, *field)
    remote, local = json.loads(test_api_qgis.python(tmp_path, script, live.url, roads, expression))[
        expression
    ]
    if remote != local:
        pytest.fail(f"it shows {remote}, not {local}")


@known("before 3.7 GDAL has no name, and asks for its first page just as for its sample")
@pytest.mark.parametrize("got", [[], ["/schema?profile=geojson"]])
def test_an_old_gdal_gets_no_features_after_a_proxy_has_refused_their_fields(live, roads, got):
    live.add(roads, point(1, 1, **{"km/h": 1}))
    layer = gdal_links(live, roads, LIKE_GDAL | {"User-Agent": ""})
    for path in got:
        layer.get(path)
    if layer.call("GET", "/items?limit=10", None).ok:
        pytest.fail("it goes on without fields")
