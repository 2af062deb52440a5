"""Known issues of layers in QGIS and GDAL, shown by the requests that they send."""

import subprocess

from gis import qgis_layer
from known import fails_from_here
from service import line, point
from staff import Staff

from gis_clients.test_qgis_rights import local_layer, road
from gis_clients.test_qgis_saves import save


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


def test_two_cuts_across_an_editors_border_lose_no_piece(make_cluster, request):
    staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection()
    [id] = staff.root.add(roads, road(10, 13))
    layer = local_layer(staff, roads)
    layer.call("PATCH", f"/items/{id}", 204, json={"geometry": road(10, 10.5)["geometry"]})
    fails_from_here(request, "the first request is that of one cut, whose piece she may add")
    assert save(layer, road(10.5, 12), road(12, 13)) == 201


def test_gdal_finds_both_of_two_ids(own_map, request):
    where = " OR ".join(f"id = '{id}'" for id in own_map.add("roads", point(10, 60, n=1), point(11, 60, n=2)))
    command = ["ogr2ogr", "-f", "CSV", "/vsistdout/", "-where", where, f"OAPIF:{own_map.url}/gdal", "roads"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
    fails_from_here(request, "GDAL asks only for the last, by its id")
    assert len(done.stdout.splitlines()[1:]) == 2
