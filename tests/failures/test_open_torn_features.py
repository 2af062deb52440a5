"""What stays wrong after an outvoting, until `varde admin rescue`."""

import requests
from cluster import wait_until
from known import fails_from_here

from failures.torn_features import FIVE, searched, tear, write


def test_searches_and_reads_by_id_agree_after_an_outvoting(make_cluster, tmp_path, request):
    cluster = make_cluster(**FIVE)
    assert requests.post(f"{cluster.url}/collections", json={"id": "c", "ids": "client"}).ok
    _, url = tear(cluster, tmp_path / "image", lambda url: write(url, "new", "Point", [10, 60], "lost"))
    wait_until(lambda: requests.get(f"{url}/collections/c/items/new"), 60)
    found = searched(url)
    fails_from_here(request, "nothing mends a commit that only some of its shards have lost")
    assert "new" in found
