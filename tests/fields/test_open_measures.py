"""Open bugs of generated lengths and areas, and of the size by which a piece is the largest."""

import pytest
from known import fails_from_here
from service import delete, feature, insert, line, point

from fields.test_filled import SCHEMA, values

AREA = {"properties": {"area": {"x-varde-generated": "area"}}}


def test_a_length_in_a_system_of_grads_is_in_metres(request, own_map):
    def metres(code):
        name = own_map.collection(storageCrs=f"http://www.opengis.net/def/crs/EPSG/0/{code}", schema=SCHEMA)
        own_map.call("POST", f"/collections/{name}/items", 201, json=line((2.3, 48.8), (2.3, 48.81)))
        return own_map.features(name)[0]["properties"]["metres"]

    in_degrees, in_grads = metres(4275), metres(4807)
    fails_from_here(request, "grads are taken for degrees")
    assert in_grads == pytest.approx(in_degrees, rel=0.002)


def test_a_wide_polygon_has_the_area_of_its_strips(request, own_map):
    zones = own_map.collection(schema=AREA)

    def area(west, east):
        ring = [[west, 0], [east, 0], [east, 10], [west, 10], [west, 0]]
        [zone] = own_map.add(zones, feature({"type": "Polygon", "coordinates": [ring]}))
        return values(own_map, zones, zone)["area"]

    strip, whole = area(0, 1), area(-95, 95)
    fails_from_here(request, "an edge is measured the short way round the earth")
    assert whole == pytest.approx(190 * strip, rel=0.02)


def test_the_longest_piece_in_metres_gets_the_uuid_and_the_signs(request, own_map):
    start, bend, end = (20, 70), (20.002, 70), (20.002, 70.001)
    roads = own_map.collection(schema=SCHEMA)
    signs = own_map.collection(references={"road": {"collection": roads, "onDelete": "cascade"}})
    [road] = own_map.add(roads, line(start, bend, end))
    [sign] = own_map.add(signs, point(*end, road=road))
    uuid = values(own_map, roads, road)["uuid"]
    pieces = [insert(roads, line(*ends, uuid=uuid)) for ends in ((start, bend), (bend, end))]
    own_map.commit(delete(roads, road), *pieces)
    longest = max(own_map.features(roads), key=lambda piece: piece["properties"]["metres"])
    fails_from_here(request, "pieces are compared in degrees")
    assert (longest["properties"]["uuid"], longest["id"]) == (uuid, values(own_map, signs, sign)["road"])
