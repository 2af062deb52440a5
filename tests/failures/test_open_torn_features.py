"""What stays wrong after an outvoting, until `varde admin rescue` or in spite of it."""

import pytest
import requests
from cluster import varde, wait_until
from known import fails_from_here

from failures.torn_features import delete, searched, tear, write


def test_searches_and_reads_by_id_agree_after_an_outvoting(make_cluster, tmp_path, request):
    _, url = tear(make_cluster, tmp_path, [], lambda url: write(url, "new", "Point", [10, 60], "lost"))
    wait_until(lambda: requests.get(f"{url}/collections/c/items/new"), 60)
    found = searched(url)
    fails_from_here(request, "nothing mends a commit that only some of its shards have lost")
    assert "new" in found


@pytest.fixture(scope="module")
def stale_list(make_module_cluster, tmp_path_factory):
    """What the rescue lists as deleted or moved, and still met by searches."""
    folder, drafts = tmp_path_factory.mktemp("torn"), []

    def kept(url):
        for name in ("large and deleted", "large and moved"):
            write(url, name, "LineString", [[11 + i / 7e4, 61 + i % 2 / 7e3] for i in range(20000)], "old")
        opened = wait_until(lambda: requests.post(f"{url}/workspaces", json={"name": "edit"}), 60)
        drafts.append(f"/workspaces/{opened.json()['id']}")
        write(url + drafts[-1], "in a workspace", "Point", [10, 60], "old")

    def lost(url):
        for name in ("small", "large and deleted"):
            delete(url, name)
        write(url, "large and moved", "Point", [30, 40], "lost")
        delete(url + drafts[-1], "in a workspace")

    ahead, url = tear(make_module_cluster, folder, ["small"], lost, kept)
    items = f"{url}/collections/c/items?bbox=11,61,12,62"
    wait_until(lambda: (reply := requests.get(items)).status_code == 410 or "large and" in reply.text, 60)
    assert "in a workspace" in searched(url + drafts[-1])
    varde("admin", "rescue", "--data", ahead.data, "--url", url, folder / "out", check=False)
    listed = "".join(file.read_text() for file in folder.glob("out/*.stale.*"))
    assert "small" in listed
    return listed


@pytest.mark.parametrize("name", ["large and deleted", "large and moved", "in a workspace"])
def test_the_rescue_lists_what_searches_still_meet(stale_list, name, request):
    fails_from_here(request, "it searches neither for a stub that has ended, nor in a workspace")
    assert name in stale_list
