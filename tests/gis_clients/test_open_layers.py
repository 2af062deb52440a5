"""Known issues of layers in QGIS and GDAL, shown by the requests that they send."""

import subprocess
import time

from gis import QGIS, linked, qgis_layer
from known import fails_from_here
from service import feature, line, point
from staff import Staff

from gis_clients.test_qgis_saves import save


def test_a_split_across_an_editors_border_loses_no_piece(make_cluster, request):
    staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection()
    [road] = staff.root.add(roads, line((10, 60), (13, 60)))
    layer = staff.hire("local", role="editor", area=[9, 59, 11, 61])
    layer.http.headers.update(QGIS)
    layer.url = f"{linked(layer.get('/'), 'data')}/{roads}"
    if layer.call(
        "PATCH", f"/items/{road}", None, json={"geometry": line((10, 60), (12, 60))["geometry"]}
    ).ok:
        save(layer, line((12, 60), (13, 60)))
    ends = [one["geometry"]["coordinates"][-1] for one in staff.root.features(roads)]
    fails_from_here(request, "the shortened road touches her area, and the piece does not")
    assert [13, 60] in ends


def test_a_merge_that_keeps_the_others_key_is_not_left_half_done(own_map, request):
    roads = own_map.collection(indexes=[{"fields": ["code"], "unique": True}])
    kept, other = own_map.add(roads, *(line((x, 60), (x + 1, 60), code=x) for x in (1, 2)))
    before, layer = own_map.features(roads), qgis_layer(own_map, roads)
    steps = [
        ("PATCH", kept, {"geometry": line((1, 60), (3, 60))["geometry"]}),
        ("PATCH", kept, {"properties": {"code": 2}}),
        ("DELETE", other, None),
    ]
    saved = all(layer.call(method, f"/items/{id}", None, json=body).ok for method, id, body in steps)
    after = own_map.features(roads)
    fails_from_here(request, "the values are refused before the deletion is sent")
    assert saved or after == before


def test_a_mended_feature_at_a_refused_ones_place_is_stored_once(own_map, request):
    flats = own_map.collection(indexes=[{"fields": ["code"], "unique": True}])
    layer = qgis_layer(own_map, flats)
    assert save(layer, point(10, 60, name="A", code=11), point(10, 60, name="B", code=11)) == 422
    time.sleep(4)  # The user mends both.
    save(layer, point(10, 60, name="A", code=12), point(10, 60, name="B", code=13))
    names = [one["properties"]["name"] for one in own_map.features(flats)]
    fails_from_here(request, "a feature with the refused one's shape is taken for that one")
    assert names.count("A") == 1


def test_a_copy_long_after_a_malformed_feature_is_stored_or_refused(own_map, request):
    layer, plot = qgis_layer(own_map, "roads"), point(2, 60, name="A")
    assert save(layer, plot) == 201
    time.sleep(4)  # Longer than the pauses within a save.
    assert save(layer, feature({"type": "Polygon", "coordinates": [[[4, 60], [5, 61], [4, 60]]]})) == 400
    time.sleep(4)
    outcome = save(layer, plot), len(own_map.ids("roads"))
    fails_from_here(request, "no pause is noted around a body that fails to parse")
    assert outcome in ((201, 2), (409, 1))


def test_gdal_finds_the_features_without_a_value(own_map, request):
    own_map.add("roads", point(10, 60, lanes=1, name=None), point(11, 60, lanes=2, name="Storgata"))

    def rows(where):
        command = [
            "ogr2ogr",
            "-f",
            "CSV",
            "/vsistdout/",
            "-where",
            where,
            f"OAPIF:{own_map.url}/gdal",
            "roads",
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=60).stdout.splitlines()[1:]

    assert len(rows("lanes = 1")) == 1
    fails_from_here(request, "the filter language that is offered to GDAL is refused")
    assert len(rows("name IS NULL")) == 1
