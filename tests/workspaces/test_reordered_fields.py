"""A field that is cleared and set back goes last. Old receipts have only hashes of the earlier order."""

import pytest
from history_helpers import outlast_window
from service import insert, point, update

FIELDS = {"speed": 50, "name": "Storgata", "lanes": 2, "lit": True, "width": 7}
FEW, TOO_MANY_TO_LIST = 3, 40


def read_roads(live, count, **query):
    roads = live.add("roads", *(point(1 + n / 100, 1, **FIELDS) for n in range(count)))
    return roads, live.search("roads", bbox="0,0,2,2", limit=100, **query)["receipt"]


def set_back(live, road, *names, **otherwise):
    for name in names:
        live.commit(update("roads", road, **{name: None}))
        live.commit(update("roads", road, **{name: (FIELDS | otherwise)[name]}))


def rest_on(live, receipts, status):
    return live.commit(insert("paths", point(1, 1)), reads=receipts, status=status)


@pytest.mark.parametrize("count", [FEW, TOO_MANY_TO_LIST])
@pytest.mark.parametrize("names", [["speed"], ["lanes", "speed"]])
def test_an_old_receipt_stands_after_a_field_is_cleared_and_set_back(own_map, count, names):
    roads, whole = read_roads(own_map, count)
    partial = own_map.search("roads", bbox="0,0,2,2", limit=100, properties="name,speed,lanes")["receipt"]
    set_back(own_map, roads[1], *names)
    outlast_window(own_map)
    rest_on(own_map, [whole, partial], 200)


@pytest.mark.parametrize("count", [FEW, TOO_MANY_TO_LIST])
def test_it_clashes_if_the_field_comes_back_with_another_value(own_map, count):
    roads, receipt = read_roads(own_map, count)
    set_back(own_map, roads[1], "speed", speed=60)
    outlast_window(own_map)
    rest_on(own_map, [receipt], 409)


@pytest.mark.parametrize("count", [FEW, TOO_MANY_TO_LIST])
def test_it_clashes_if_another_feature_has_changed_too(own_map, count):
    roads, receipt = read_roads(own_map, count)
    set_back(own_map, roads[1], "speed")
    own_map.commit(update("roads", roads[2], speed=60))
    outlast_window(own_map)
    named = [clash["id"] for clash in rest_on(own_map, [receipt], 409).get("conflicts", [])]
    assert named == (roads[2:3] if count == FEW else [])
