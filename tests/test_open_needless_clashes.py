"""Harmless changes that count as clashes. Only `pytest.fail` is excused, not a failed set-up."""

import time

import pytest
from service import Service, line, point, update
from test_workspace_tracking import UTM, clashes


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a stub does not say which of its fields changed"
)
def test_a_hold_does_not_delay_a_harmless_fix_to_a_large_feature(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    rivers, roads = live.collection(ids="client"), live.collection()
    vertices = ((10 + n * 1e-5, 60 + n * n % 997 * 1e-6) for n in range(30_000))
    live.add(rivers, line(*vertices, name="old") | {"id": 1})
    edit = live.workspace(track={"fields": []})
    assert edit.ids(rivers, bbox="9,59,11,61") == [1]
    edit.add(roads, point(10, 60))
    began = time.monotonic()
    seconds = edit.post("/hold")["seconds"]
    live.commit(update(rivers, 1, name="new"))
    waited = time.monotonic() - began
    assert clashes(edit) == []
    if waited > seconds / 2:
        pytest.fail(f"the fix waited for {waited:.1f} s under a hold of {seconds:.1f} s")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a dependency has room for one box in another CRS"
)
def test_a_tracked_area_is_exact_for_a_search_that_covers_a_part_of_it(live):
    roads = live.collection(storageCrs=UTM)
    edit = live.workspace(track={"area": [5, 60, 6, 61]})
    assert edit.ids(roads, bbox="4,59,5.5,62") == []
    inside, outside = live.add(roads, point(5.2, 60.5), point(4.93, 60.5))
    assert inside in clashes(edit)
    if outside in clashes(edit):
        pytest.fail("a change 4 km outside the area is a clash")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the area is kept as the box of degrees around it"
)
def test_a_tracked_area_is_exact_in_a_projection_that_is_not_the_collections(live, roads):
    area = [-50_000, 6_700_000, 0, 6_800_000]
    opened = live.post(
        "/workspaces", {"name": "edit", "track": {"area": area}}, 201, params={"bbox-crs": UTM}
    )
    edit = Service(f"{live.url}/workspaces/{opened['id']}")
    assert edit.ids(roads, bbox="4,59,7,62") == []
    places = point(5.4, 60.5), point(4.9, 60.2)
    inside, outside = live.add(roads, *places)
    twin = live.collection(storageCrs=UTM)
    within, _ = live.add(twin, *places)
    assert live.ids(twin, bbox=",".join(map(str, area)), **{"bbox-crs": UTM}) == [within]
    assert inside in clashes(edit)
    if outside in clashes(edit):
        pytest.fail("a change kilometres outside the area is a clash")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a receipt's digest depends on the order of keys"
)
def test_a_receipt_stands_after_a_field_is_cleared_and_set_back(live, roads):
    (road,) = live.add(roads, point(1, 1, speed=50, name="Storgata"))
    page = live.search(roads, bbox="0,0,2,2")
    for speed in (None, 50):
        live.commit(update(roads, road, speed=speed))
    assert live.features(roads) == page["features"]
    # A write to what was read cannot be ordered before the two changes.
    reply = live.commit(update(roads, road, lanes=2), reads=[page["receipt"]], status=None)
    if "commit" not in reply:
        assert reply["status"] == 409
        pytest.fail("the receipt is refused, although its search gives the same features")
