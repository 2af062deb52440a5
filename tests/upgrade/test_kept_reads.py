"""kept/reads has a backup by 0.1.0 of an empty collection in EPSG:25833, "wells", and two workspaces.

Each has searched from 5 E, 60 N to 25 E, 61 N: "bbox" with a box, and "filter" with a polygon.
kept/heights has the same with one workspace, whose polygon has heights.
"""

import tarfile
from pathlib import Path

import pytest
from cluster import varde
from service import Service, point


def restored(make_cluster, folder, archive):
    with tarfile.open(Path(__file__).parents[1] / "kept" / archive) as kept:
        kept.extractall(folder)
    live = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", live.url, folder / "backup")
    return live


@pytest.mark.parametrize(("kept", "names"), [("reads", ["bbox", "filter"]), ("heights", ["heights"])])
def test_a_change_at_the_edge_of_an_area_that_was_converted_clashes(make_cluster, tmp_path, kept, names):
    live = restored(make_cluster, tmp_path, f"{kept}/0.1.0.tar.xz")
    at_the_edge, _far_away = live.add("wells", point(15.1, 60.000001), point(15, 45))
    workspaces = live.get("/workspaces")["workspaces"]
    assert sorted(one["name"] for one in workspaces) == names
    for workspace in workspaces:
        edit = Service(f"{live.url}/workspaces/{workspace['id']}")
        refusal = edit.post("/commit", status=409)
        assert [one["id"] for one in refusal["conflicts"]] == [at_the_edge]
        edit.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
        edit.post("/commit")


def test_a_new_search_with_heights_stays_exact(make_cluster, tmp_path):
    live = restored(make_cluster, tmp_path, "heights/0.1.0.tar.xz")
    roads, edit = live.collection(), live.workspace()
    assert edit.ids(roads, filter="S_INTERSECTS(geometry,POLYGON Z((0 0 1,4 0 1,0 4 1,0 0 1)))") == []
    inside, _beside = live.add(roads, point(1, 1), point(3, 3))
    assert [one["id"] for one in edit.get("/conflicts")["conflicts"]] == [inside]


def test_a_read_that_is_widened_beyond_the_workspaces_box_does_not_stop_it(make_cluster, tmp_path):
    """kept/boxed has searched a box within its own, with a filter in Web Mercator that reaches far east."""
    live = restored(make_cluster, tmp_path, "boxed/0.1.0.tar.xz")
    inside, _beyond = live.add("wells", point(10.7, 60.5), point(12, 60.5))
    (workspace,) = live.get("/workspaces")["workspaces"]
    edit = Service(f"{live.url}/workspaces/{workspace['id']}")
    refusal = edit.post("/commit", status=409)
    assert [one["id"] for one in refusal["conflicts"]] == [inside]
    edit.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
    edit.post("/commit")
