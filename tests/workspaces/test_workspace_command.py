"""`varde workspace`, with the editing done over HTTP."""

import json
import re

import pytest
import requests
from cluster import varde
from relay import relay_to
from service import point


def test_a_clash_is_listed_answered_and_committed(cluster):
    def workspace(*arguments, check=True):
        return varde("workspace", *arguments, "--url", cluster.url, check=check)

    def set_lanes(root, id, lanes):
        patch = {"properties": {"lanes": lanes}}
        requests.patch(f"{cluster.url}{root}/collections/roads/items/{id}", json=patch).raise_for_status()

    def lanes():
        found = requests.get(f"{cluster.url}/collections/roads/items").json()["features"]
        return {road["id"]: road["properties"]["lanes"] for road in found}

    requests.post(f"{cluster.url}/collections", json={"id": "roads", "ids": "client"}).raise_for_status()
    for id in (1, 2):
        road = {"type": "Feature", "id": id, "geometry": {"type": "Point", "coordinates": [9, 47]}}
        requests.post(f"{cluster.url}/collections/roads/items", json=road).raise_for_status()
    edit = workspace("open", "Vaduz", "--bbox=-9,46,10,48").stdout.strip()
    assert workspace("list").stdout == f'{edit}  "Vaduz"\n'
    for id in (1, 2):
        set_lanes(f"/workspaces/{edit}", id, 4)
        set_lanes("", id, 3)

    refused = workspace("commit", edit, check=False)
    assert refused.returncode == 1 and "varde workspace conflicts" in refused.stderr
    clashes = map(json.loads, workspace("conflicts", edit, "--json").stdout.splitlines())
    assert [clash["theirs"]["properties"] for clash in clashes] == [{"lanes": 3}] * 2
    listed = workspace("conflicts", edit)
    assert sorted(listed.stdout.splitlines()) == ["roads/1 was updated", "roads/2 was updated"]
    up_to = re.search(r"--up-to=\S+", listed.stderr)[0]
    assert workspace("rebase", edit, up_to, "--mine=roads/1", check=False).returncode == 1
    workspace("rebase", edit, up_to, "--mine=roads/1", "--others=theirs")

    set_lanes("", 1, 1)
    assert "roads/1 was updated: keeping mine" in workspace("commit", edit, "--keep=mine").stderr
    assert lanes() == {1: 4, 2: 3}
    workspace("discard", workspace("open", "Unwanted").stdout.strip())
    assert workspace("list").stdout == ""

    edit = workspace("open", "Merged").stdout.strip()
    for id in (1, 2):
        road = requests.get(f"{cluster.url}/workspaces/{edit}/collections/roads/items/{id}").json()
        road["properties"] |= {"lit": True} if id == 1 else {"lanes": 6}
        requests.put(road["links"][0]["href"], json=road).raise_for_status()
        set_lanes("", id, 5)
    refused = workspace("commit", edit, "--keep=merge", check=False)
    assert (
        refused.returncode == 1
        and "roads/2 was updated: both sides changed /properties/lanes" in refused.stderr
    )
    up_to = re.search(r"--up-to=\S+", workspace("conflicts", edit).stderr)[0]
    workspace("rebase", edit, up_to, "--merge=roads/1", "--mine=roads/2")
    set_lanes("", 1, 7)
    workspace("commit", edit, "--keep=merge")
    assert lanes() == {1: 7, 2: 6}


@pytest.mark.parametrize("status", [502, 503])
def test_a_commit_is_repeated_after_a_proxys_own_error(live, roads, status):
    edit = live.workspace()
    made = edit.add(roads, point(1, 1))
    with relay_to(live.url) as proxy:
        proxy.script = [status]
        varde("workspace", "commit", edit.url.rpartition("/")[2], "--url", proxy.url)
    assert live.ids(roads) == made


def test_a_command_waits_for_an_overloaded_node(live, roads):
    edit = live.workspace()
    ids = edit.add(roads, point(1, 1))
    with relay_to(live.url) as relay:
        relay.script = [429, 429]
        varde("workspace", "commit", edit.get("")["id"], "--url", relay.url)
    assert live.ids(roads) == ids
