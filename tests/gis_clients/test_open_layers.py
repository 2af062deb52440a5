"""Known issues of layers in QGIS and GDAL, shown by the requests that they send."""

import json
import subprocess

from gis import client, qgis_layer
from known import fails_from_here
from service import line, point, update
from staff import Staff

from gis_clients.test_gdal_samples import copy, hiding_the_sample, losing, values_in
from gis_clients.test_qgis_rights import local_layer, road
from gis_clients.test_qgis_saves import BESIDE_JOINT, LOOSE_END, add_joined_lines, save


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


def read_with_gdal(live, collection, *options):
    command = ["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", *options, f"OAPIF:{live.url}/gdal", collection]
    return json.loads(subprocess.check_output(command, timeout=120))["features"]


def test_gdal_finds_an_id_that_needs_escaping(own_map, request):
    houses = own_map.collection(ids="client")
    own_map.add(houses, *(point(1, 1, name=name) | {"id": name} for name in ("B", "B#1")))
    assert len(read_with_gdal(own_map, houses, "-where", "id IN ('B#1')")) == 1
    found = read_with_gdal(own_map, houses, "-where", "id = 'B#1'")
    fails_from_here(request, "GDAL does not escape the id, and so asks for B")
    assert [house["properties"]["name"] for house in found] == ["B#1"]


def test_gdal_declares_heights_that_its_first_page_lacks(own_map, tmp_path, request):
    wells = own_map.collection(ids="client")
    own_map.add(wells, *(point(1, 1) | {"id": n} for n in range(20)), point(2, 2, 5) | {"id": 99})
    file = tmp_path / "wells.shp"
    command = ["ogr2ogr", "-oo", "PAGE_SIZE=10", file, f"OAPIF:{own_map.url}/gdal", wells]
    subprocess.run(command, timeout=120, check=True)
    copied = json.loads(subprocess.check_output(["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", file]))[
        "features"
    ]
    assert len(copied) == 21
    fails_from_here(request, "GDAL takes the geometry's type from the first page")
    assert [2, 2, 5] in [well["geometry"]["coordinates"] for well in copied]


def test_owslib_given_a_raw_id_deletes_no_other_feature(own_map, request):
    houses = own_map.collection(ids="client")
    own_map.add(houses, *(point(1, 1) | {"id": name} for name in ("B", "B#1")))
    owslib = client(own_map.url, {"User-Agent": "OWSLib 0.35.0"})
    path = f"/collections/{houses}/items/B#1"
    owslib.call("DELETE", path, None, headers={"If-Match": owslib.get(path)["etag"]})
    left = own_map.ids(houses)
    fails_from_here(request, "the requests are those for B")
    assert "B" in left


def test_owslib_under_another_name_does_not_overwrite_a_colleague(own_map, request):
    [road] = own_map.add("roads", point(1, 1, lanes=1, speed=50))
    owslib, path = client(own_map.url, {"User-Agent": "survey"}), f"/collections/roads/items/{road}"
    read = owslib.get(path)
    own_map.commit(update("roads", road, speed=80))
    read["properties"]["lanes"] = 2
    owslib.call("PUT", path, None, json=read)
    speed = own_map.item("roads", road)["properties"]["speed"]
    fails_from_here(request, "the request is that of any client that means to replace the feature")
    assert speed == 80


def test_the_first_change_to_an_added_joint_can_be_small(own_map, request):
    layer = qgis_layer(own_map, "roads")
    first, _ = add_joined_lines(layer)
    moved = line(LOOSE_END, BESIDE_JOINT)["geometry"]
    status = layer.call("PATCH", f"/items/{first}", None, json={"geometry": moved}).status_code
    assert status in (204, 409)
    fails_from_here(request, "the layer sent its vertices rounded, so nothing tells which one has moved")
    assert own_map.item("roads", first)["geometry"]["coordinates"][-1] == BESIDE_JOINT


def test_gdal_has_its_fields_or_fails_after_its_sample_was_lost_on_the_way_back(own_map, request):
    own_map.add("roads", point(1, 1, lanes=2))
    with losing(own_map, "/items", after_sending=True) as url:
        done = copy(["ogr2ogr"], url, "roads")
    fails_from_here(request, "no later request depends on what the sample held")
    assert done.returncode != 0 or values_in(done) == [{"lanes": 2}]


def test_gdal_with_a_limit_has_its_fields_or_fails_if_its_sample_never_arrives(own_map, request):
    own_map.add("roads", *(point(n, 1, lanes=2) for n in range(3)))
    with losing(own_map, "/items") as url:
        done = copy(["ogr2ogr"], url, "roads", "-limit", "2")
    fails_from_here(request, "its first page is taken for the sample, and it follows no link")
    assert done.returncode != 0 or values_in(done) == [{"lanes": 2}] * 2


def test_gdal_with_a_limit_keeps_text_like_a_date_if_the_note_of_its_sample_is_lost(own_map, request):
    own_map.add("roads", *(point(n, 1, code="1-2-3") for n in range(3)))
    with hiding_the_sample(own_map, "roads") as url:
        done = copy(["ogr2ogr"], url, "roads", "-limit", "2")
    fails_from_here(request, "its first page is taken for the sample, and it reads that page's text as dates")
    assert done.returncode != 0 or values_in(done) == [{"code": "1-2-3"}] * 2


def test_gdal_keeps_late_fields_though_its_schema_was_lost_on_the_way_back(own_map, request):
    own_map.add("roads", *(point(n, n, lanes=2) for n in range(1, 30)), point(30, 30, lit=True))
    with losing(own_map, "/schema", after_sending=True) as url:
        done = copy(["ogr2ogr"], url, "roads", "-oo", "PAGE_SIZE=10")
    fails_from_here(request, "no later request depends on what the schema held")
    assert done.returncode != 0 or {"lit": True} in values_in(done)


def test_debians_gdal_follows_the_links_to_tiles(own_map, request):
    own_map.add("roads", point(10.75, 59.91, name="Oslo"))
    command = ["ogrinfo", "-ro", f"OGCAPI:{own_map.url}/collections/roads"]
    assert "roads" in subprocess.check_output([*command, "-oo", "API=ITEMS"], text=True, timeout=120)
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    fails_from_here(request, "that build of the driver has no code for vector tiles")
    assert "Zoom level 14" in done.stdout
