"""A large feature that lies near a feed's box, and never in it, is not news there."""

import pytest
from cluster import wait_until
from history_helpers import old_versions, settings
from service import delete, line, point, update
from upgrade.test_old_reads import key_at

BOX = "11.498,61.508,11.502,61.512"


def river(north):
    return line(*((10 + n * 1e-4, north + n * 1e-4 + n * n % 997 * 1e-6) for n in range(30_000)), width=1)


@pytest.mark.parametrize("net", ["false", "true"])
def test_a_large_feature_that_only_passes_near_the_box_is_not_reported(live, net):
    rivers = live.collection(ids="client")
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(11, 60), key_at(12, 60)]})

    live.add(rivers, river(60) | {"id": "near"}, river(60) | {"id": "changed"})
    live.add(rivers, river(60.01) | {"id": "through"})
    since = live.get("/changes", collections=rivers, since="now")["upTo"]
    live.add(rivers, river(60) | {"id": "new"}, point(11.5, 61.51) | {"id": "well"})
    live.commit(delete(rivers, "near"), update(rivers, "changed", width=2), delete(rivers, "through"))
    feed = live.get("/changes", collections=rivers, since=since, net=net, bbox=BOX)
    told = {change["id"]: change["change"] for commit in feed["commits"] for change in commit["changes"]}
    assert told == {"well": "put", "through": "deleted"}


@pytest.mark.parametrize("net", ["false", "true"])
def test_nor_as_the_first_change_after_a_cut(live, net):
    rivers = live.collection(ids="client")
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(11, 60), key_at(12, 60)]})
    since = live.get("/changes", collections=rivers, since="now")["upTo"]
    live.add(rivers, *(river(60) | {"id": n} for n in range(4)), point(11.5, 61.51) | {"id": "well"})
    pages = list(live.pages("/changes", collections=rivers, since=since, net=net, bbox=BOX, limit=1))
    parts = [commit for page in pages for commit in page["commits"]]
    assert len(pages) == 5
    assert [change["id"] for part in parts for change in part["changes"]] == ["well"]
    assert [part["complete"] for part in parts] == [False] * (len(parts) - 1) + [True]


def test_nor_if_only_the_box_has_its_history(own_map):
    live = own_map
    near, through = live.add("roads", river(60), river(60.01))
    far = live.add("roads", *(point(10, 60 + n / 1000) for n in range(500)))
    since = live.post("/snapshots", {"bbox": [float(edge) for edge in BOX.split(",")]}, 201)["snapshot"]
    for value in range(3):
        live.commit(*(update("roads", one, width=value) for one in far))
    wait_until(lambda: old_versions(live) >= 1500)
    settings(live, recentSeconds=1)
    wait_until(lambda: old_versions(live) < 1000, 120)
    settings(live, recentSeconds=300)
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(11, 60), key_at(12, 60)]})
    live.add("roads", river(60))
    live.commit(delete("roads", near), delete("roads", through))
    feed = live.get("/changes", collections="roads", since=since, net="true", bbox=BOX)
    told = {change["id"]: change["change"] for commit in feed["commits"] for change in commit["changes"]}
    assert told == {through: "deleted"}
