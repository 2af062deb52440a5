"""What stays wrong after an outvoting, until `varde admin rescue`."""

import requests
from cluster import wait_until
from known import fails_from_here

from failures.torn_features import searched, tear, write


def test_searches_and_reads_by_id_agree_after_an_outvoting(make_cluster, tmp_path, request):
    _, url = tear(make_cluster, tmp_path, [], lambda url: write(url, "new", "Point", [10, 60], "lost"))
    wait_until(lambda: requests.get(f"{url}/collections/c/items/new"), 60)
    found = searched(url)
    fails_from_here(request, "nothing mends a commit that only some of its shards have lost")
    assert "new" in found
