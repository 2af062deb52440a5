"""A rescue brings a split or a join back whole, or not at all."""

import json

import pytest
import requests
from cluster import varde, wait_until
from service import Service, delete, insert, line, point, update

from failures.outvoting import outvote, send_rescued, stop_the_last
from failures.test_rescue import without_histories

ROADS = ("replaced", "cut", "joined", "taken in", "stated", "changed since")


def road(place, start, end, **values):
    return line((10 + start / 100, 60 + place), (10 + end / 100, 60 + place), **values)


def reshape(id, shape):
    return update("roads", id) | {"patch": {"geometry": shape["geometry"]}}


def contents(live):
    return {name: {one["id"]: one for one in live.features(name)} for name in ("roads", "signs", "notes")}


def commit(live, *writes):
    body, key = {"writes": writes}, {"Idempotency-Key": str(hash(json.dumps(writes)))}
    return wait_until(lambda: requests.post(f"{live.url}/transactions", json=body, headers=key)).json()["ids"]


@pytest.fixture
def scene(make_cluster):
    """Signs refer to roads by their UUIDs, and notes by their ids. Both go with their road."""
    cluster = make_cluster(nodes=3)
    live = Service(cluster.nodes[0].url)
    live.collection(id="roads", schema={"properties": {"uuid": {"x-varde-generated": "uuid"}}})
    cascade = {"collection": "roads", "onDelete": "cascade"}
    for name, key in (("signs", {"key": "uuid"}), ("notes", {})):
        live.collection(id=name, references={"road": cascade | key})
        wait_until(lambda name=name: "proposedRules" not in live.get(f"/collections/{name}"))
    shapes = [road(0, 0, 3), road(1, 0, 3), road(2, 0, 2), road(2, 2, 3), road(3, 0, 3), road(4, 0, 3)]
    ids = live.add(
        "roads", *(one | {"properties": {"uuid": name}} for name, one in zip(ROADS, shapes, strict=True))
    )
    live.add("signs", *(point(10, 60, road=name) for name in ROADS))
    stop_the_last(cluster, "roads")
    return cluster, live, Service(cluster.nodes[2].url), dict(zip(ROADS, ids, strict=True))


def rescue(cluster, url, out):
    varde("admin", "rescue", "--data", cluster.nodes[0].data, "--url", url, out)
    return sorted(file.name for file in out.iterdir())


def test_splits_and_joins_come_back_as_they_were_committed(scene, tmp_path):
    cluster, ahead, live, ids = scene
    expected, old = {}, contents(ahead)

    def lost():
        halves = (insert("roads", road(0, *ends, uuid="replaced")) for ends in ((0, 2), (2, 3)))
        commit(ahead, delete("roads", ids["replaced"]), *halves)
        _, piece = commit(ahead, reshape(ids["cut"], road(1, 0, 2)), insert("roads", road(1, 2, 3)))
        commit(ahead, insert("notes", point(10, 61, road=piece)))
        commit(ahead, reshape(ids["joined"], road(2, 0, 3)), delete("roads", ids["taken in"]))
        far = insert("roads", road(9, 0, 1, uuid="far")) | {"splitFrom": ids["stated"]}
        commit(ahead, reshape(ids["stated"], road(3, 0, 2)), far)
        expected.update(contents(ahead))
        commit(ahead, reshape(ids["changed since"], road(4, 0, 2)), insert("roads", road(4, 2, 3)))
        commit(ahead, update("roads", ids["cut"]))  # So that the copy knows how the last has ended.

    outvote(cluster, tmp_path, lost, lambda: commit(live, update("roads", ids["changed since"], speed=30)))
    assert contents(live)["roads"].keys() == old["roads"].keys()
    expected["roads"][ids["changed since"]]["properties"]["speed"] = 30

    # No history shows then that the map has never had the pieces.
    with without_histories(live.url) as proxy:
        rescue(cluster, proxy, tmp_path / "late")
    edits = json.loads((tmp_path / "late/sync-0001.json").read_text())["edits"]
    assert {one["id"] for one in edits} >= expected["roads"].keys() - old["roads"].keys()

    assert rescue(cluster, live.url, tmp_path / "out") == ["roads.doubtful.geojsonl", "sync-0001.json"]
    assert len((tmp_path / "out/roads.doubtful.geojsonl").read_text().splitlines()) == 2
    for _ in range(2):
        reply = send_rescued(live.url, tmp_path / "out/sync-0001.json")
        assert reply.ok, reply.text
        assert contents(live) == expected and len(expected["signs"]) == len(ROADS)
    [far] = [id for id, one in expected["roads"].items() if one["properties"]["uuid"] == "far"]
    assert live.get(f"/collections/roads/items/{far}/history")["versions"][0]["splitFrom"] == ids["stated"]


def test_a_rescued_deletion_does_not_take_a_later_sign_with_it(scene, tmp_path):
    cluster, ahead, live, ids = scene

    def lost():
        commit(ahead, delete("roads", ids["cut"]))
        commit(ahead, update("roads", ids["joined"], speed=30))

    later = []
    outvote(
        cluster, tmp_path, lost, lambda: later.extend(commit(live, insert("signs", point(1, 1, road="cut"))))
    )
    before = contents(live)
    assert rescue(cluster, live.url, tmp_path / "out") == ["sync-0001.json"]
    reply = send_rescued(live.url, tmp_path / "out/sync-0001.json")
    assert reply.status_code == 409 and later[0] in reply.text and contents(live) == before
