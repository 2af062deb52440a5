"""Harmless changes that count as clashes. Only `pytest.fail` is excused, not a failed set-up."""

import pytest
from service import Service, point
from test_workspace_tracking import UTM, clashes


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
