"""Stored texts and geometries whose cost nobody who meets them later has chosen."""

import math

from bystander import bystander
from service import Service, feature, insert, line, point

from api.test_costly_requests import zigzag


def test_a_huge_value_is_found_through_its_index(own_map):
    notes = own_map.collection(indexes=[{"fields": ["text"]}, {"fields": ["kind", "text"]}])
    long = "Å" * 40_000
    own_map.add(notes, *(point(10, 60, kind=1, text=f"t{i}") for i in range(1000)))
    found = own_map.add(notes, point(10, 60, kind=1, text=long))
    assert own_map.ids(notes, filter=f"text = '{long}'") == found
    assert own_map.ids(notes, filter="kind = 1 AND text LIKE 'ÅÅ%'") == found
    assert len(own_map.ids(notes, filter="text = 't1'")) == 1


def test_a_change_that_is_too_intricate_for_a_held_search_clashes(own_map):
    edit, area = own_map.workspace(), ",".join(f"{x} {y}" for x, y in zigzag(5000, shift=0.03))
    edit.search("roads", filter=f"S_INTERSECTS(geometry,LINESTRING({area}))")
    added = own_map.add("roads", line(*zigzag(200_000)))
    assert [clash["id"] for clash in edit.get("/conflicts")["conflicts"]] == added


def test_polygons_whose_boxes_all_meet_are_judged_or_refused_in_time(own_map):
    def wedge(number):
        a, b = (2 * math.pi * (number + part) / 4000 for part in (0, 0.5))
        ring = [
            [10, 60],
            *([round(10 + math.cos(c), 7), round(60 + math.sin(c), 7)] for c in (a, b)),
            [10, 60],
        ]
        return feature({"type": "Polygon", "coordinates": [ring]})

    plots = own_map.collection(enforce=True, noOverlap=True)
    with bystander(Service(own_map.url)):
        reply = own_map.call(
            "POST", "/transactions", None, json={"writes": [insert(plots, wedge(i)) for i in range(4000)]}
        )
    assert reply.status_code == 200 or "write fewer features at once" in reply.json()["detail"]


def test_a_tile_of_very_many_long_parts_is_marked_off_the_loop(own_map):
    parts = [[[-170 + i / 1e4, -80], [170, 80]] * 100 for i in range(2000)]
    own_map.add("roads", feature({"type": "MultiLineString", "coordinates": parts}))
    with bystander(Service(own_map.url)):
        own_map.call("GET", "/collections/roads/tiles/WebMercatorQuad/0/0/0", None)
    [turn] = [
        row
        for row in own_map.call("GET", "/metrics", 200).text.splitlines()
        if row.startswith("varde_loop_longest_turn_seconds")
    ]
    assert float(turn.split()[1]) < 1  # In processor time.
