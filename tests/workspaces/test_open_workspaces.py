"""Known issues of workspaces, receipts and history. Only `pytest.fail` is excused, not a failed set-up."""

import pytest
from service import Service, point

from workspaces.test_workspace_tracking import UTM, clashes


def known(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def demand(holds, otherwise):
    if not holds:
        pytest.fail(otherwise)


@known("nodes may convert it differently, so it counts as the box of degrees around it")
def test_a_tracked_area_is_exact_in_a_gridded_crs_that_nothing_is_stored_in(own_map):
    live, area = own_map, [100_000, 800_000, 150_000, 900_000]
    roads = live.collection()
    tracked = {"name": "edit", "track": {"area": area}}
    opened = live.post("/workspaces", tracked, 201, params={"bbox-crs": UTM.replace("25833", "27700")})
    edit = Service(f"{live.url}/workspaces/{opened['id']}")
    assert edit.ids(roads, bbox="-8,56,-5,59") == []
    inside, _outside = live.add(roads, point(-6.6, 57.5), point(-7.03, 57.1))
    assert inside in clashes(edit)
    demand(clashes(edit) == [inside], "a change outside the area clashes")
