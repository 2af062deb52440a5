"""Neither QGIS nor OWSLib writes over what it has not seen. Their requests are made without them."""

import pytest
from api.test_undelete import kept
from cluster import varde
from gis import client, qgis_layer
from service import point, update

from gis_clients.test_qgis_saves import draw, patch

UNIQUE_CODE = [{"fields": ["code"], "unique": True}]


def test_a_layer_changes_nothing_in_a_collection_that_was_undeleted_under_it(live):
    roads = live.collection(ids="client")
    live.add(roads, point(1, 1, name="old") | {"id": 1})
    live.call("DELETE", f"/collections/{roads}", 204)
    number = kept(live)[roads]["number"]
    live.post("/collections", {"id": roads, "ids": "client"}, 201)
    live.add(roads, point(2, 2, name="delivered") | {"id": 1})
    layer = qgis_layer(live, roads)
    live.call("DELETE", f"/collections/{roads}", 204)
    varde("collection", "undelete", "--url", live.url, roads, "--number", str(number), "--as", roads)
    patch(layer, 1, 412, name="edited")
    patch(qgis_layer(live, roads), 1, name="seen")


def test_a_refused_save_does_not_make_a_colleagues_equal_write_the_layers_own(live):
    parcels = live.collection(indexes=UNIQUE_CODE)
    first, second = live.add(parcels, point(1, 1, code=1), point(2, 2, code=2))
    layer = qgis_layer(live, parcels)
    patch(layer, first, 422, code=2)
    live.commit(update(parcels, first, code=2), update(parcels, second, code=1))
    patch(layer, first, 412, code=101)


def test_a_repeated_save_does_not_bring_back_what_a_colleague_has_deleted(live):
    wells = live.collection(indexes=UNIQUE_CODE)
    layer = qgis_layer(live, wells)
    first = draw(layer, point(1, 1, code=1))
    draw(layer, point(2, 2, code=1), 422)
    live.call("DELETE", f"/collections/{wells}/items/{first}", 204)
    assert draw(layer, point(1, 1, code=1)) == first
    second = draw(layer, point(2, 2, code=2))
    assert live.ids(wells) == [second]


def test_a_layer_can_draw_again_what_it_has_deleted(live, roads):
    layer = qgis_layer(live, roads)
    for _ in range(3):
        drawn = draw(layer, point(1, 1))
        assert live.ids(roads) == [drawn]
        layer.call("DELETE", f"/items/{drawn}", 204)


@pytest.mark.parametrize("in_workspace", [False, True])
@pytest.mark.parametrize("query", [{"properties": "lanes"}, {"crs": "EPSG:4326"}])
def test_owslib_replaces_no_feature_with_a_partial_or_reprojected_read(live, roads, query, in_workspace):
    [road] = live.add(roads, point(10, 60, lanes=1, name="Main Street"))
    place = live.workspace() if in_workspace else live
    owslib, path = client(place.url, {"User-Agent": "OWSLib 0.35.0"}), f"/collections/{roads}/items/{road}"
    for read in (*owslib.features(roads, **query), owslib.get(path, **query)):
        assert "properties= or crs=" in owslib.call("PUT", path, 412, json=read).text
    owslib.call("PUT", path, 204, json=owslib.get(path, crs="OGC:CRS84"))


def test_owslib_updates_in_the_crs_of_its_read_if_it_names_that(live, roads):
    [road] = live.add(roads, point(10, 60, lanes=1, name="Main Street"))
    path, agent = f"/collections/{roads}/items/{road}", {"User-Agent": "OWSLib 0.35.0"}
    owslib = client(live.url, agent | {"Content-Crs": "EPSG:4326"})
    owslib.call("PUT", path, 412, json=owslib.get(path, crs="EPSG:4326", properties="lanes"))
    read = owslib.get(path, crs="EPSG:4326") | {"properties": {"lanes": 2}}
    client(live.url, agent | {"Content-Crs": "OGC:CRS84"}).call("PUT", path, 412, json=read)
    for status in (204, 412):
        owslib.call("PUT", path, status, json=read)
    assert live.item(roads, road)["geometry"]["coordinates"] == [10, 60]


def test_a_layer_is_told_that_the_feature_which_it_draws_again_was_deleted(live, roads):
    layer = qgis_layer(live, roads)
    drawn = draw(layer, point(1, 1))
    live.call("DELETE", f"/collections/{roads}/items/{drawn}", 204)
    assert "somebody has deleted" in layer.post("/items", point(1, 1), 409)["detail"]
    layer.call("DELETE", f"/items/{drawn}", 204)
    assert [draw(layer, point(1, 1))] == live.ids(roads)
