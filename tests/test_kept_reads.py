"""kept/reads has a backup by 0.1.0 of an empty collection in EPSG:25833, "wells", and two workspaces.

Each has searched from 5 E, 60 N to 25 E, 61 N: "bbox" with a box, and "filter" with a polygon.
"""

import tarfile
from pathlib import Path

from cluster import varde
from service import Service, point


def test_a_change_at_the_edge_of_an_area_that_was_converted_clashes(make_cluster, tmp_path):
    with tarfile.open(Path(__file__).parent / "kept/reads/0.1.0.tar.xz") as kept:
        kept.extractall(tmp_path)
    live = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", live.url, tmp_path / "backup")
    at_the_edge, _far_away = live.add("wells", point(15.1, 60.000001), point(15, 45))
    workspaces = live.get("/workspaces")["workspaces"]
    assert sorted(one["name"] for one in workspaces) == ["bbox", "filter"]
    for workspace in workspaces:
        edit = Service(f"{live.url}/workspaces/{workspace['id']}")
        refusal = edit.post("/commit", status=409)
        assert [one["id"] for one in refusal["conflicts"]] == [at_the_edge]
        edit.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
        edit.post("/commit")
