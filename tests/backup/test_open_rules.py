"""Collections that are known not to come back under their own names."""

from cluster import varde
from known import fails_from_here
from service import Service


def test_collections_that_name_each_other_are_restored(make_cluster, tmp_path, request):
    source, target = (Service(make_cluster(nodes=1).url) for _ in range(2))
    for name in "pq":
        source.collection(id=name, enforce=True)
    for name, other in ("pq", "qp"):
        source.call("PATCH", f"/collections/{name}", 200, json={"notCrossedBy": [other]})
    varde("backup", "--url", source.url, tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--url", target.url, "--collection"]
    runs = [varde(*restore, name, "--as", name, check=False) for name in "pq"]
    fails_from_here(request, "each waits for the other")
    assert [run.returncode for run in runs] == [0, 0]
