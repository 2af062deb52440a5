"""The folders of a killed cluster and its backup, as earlier versions wrote them, must open whole.

A release with a new format adds its own, and replaces none. In tests:
python3 -m upgrade.test_kept_clusters VERSION
"""

import fcntl
import itertools
import json
import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from cluster import KEPT_PORTS, Cluster, varde, wait_until
from conftest import clusters
from service import Service, delete, insert, line, next_link, point, update

from upgrade.releases import is_well_as_a_copy

KEPT = Path(__file__).parents[1] / "kept/clusters"
ROADS, POLES = "/collections/roads/items", "/collections/poles/items"

every_release = pytest.mark.parametrize("release", sorted(path.name for path in KEPT.glob("*.tar.xz")))


def contents(live, path):
    found = [feature for page in live.pages(path) for feature in page["features"]]
    return sorted(found, key=lambda feature: str(feature["id"]))


def is_well(cluster):
    return varde("status", "--url", cluster.url, check=False).returncode == 0


def send_keyed(live, path, key, body):
    reply = live.call("POST", path, None, json=body, headers={"Idempotency-Key": key})
    told = reply.json() if reply.content else {}
    # Links name the node, and a later version may add to a reply.
    kept = {name: told[name] for name in ("id", "ids", "commit", "snapshot", "base", "code") if name in told}
    return {"status": reply.status_code, "etag": reply.headers.get("ETag"), **kept}


def pair(number):
    """Two writes that go to different shards."""
    return [insert("pairs", point(x, 47, number=number)) for x in (-100, 100)]


def fill(live):
    """Returns what a user knows afterwards."""
    retries = []

    def keyed(path, body):
        key = f"key {len(retries)}"
        retries.append({"path": path, "key": key, "body": body, "result": send_keyed(live, path, key, body)})
        return retries[-1]["result"]

    def receipt(path, **parameters):
        return live.get(path, **parameters)["receipt"]

    keyed("/collections", {"id": "roads", "title": "Veier"})
    live.post("/collections", {"id": "poles", "ids": "client", "storageCrs": "EPSG:25833"}, 201)
    live.post("/collections", {"id": "pairs"}, 201)
    ids = live.add("roads", *(line((9 + i / 100, 47), (9 + i / 100, 47.001), lanes=i) for i in range(120)))
    live.add("roads", line(*((i - 100, 40 + i % 3) for i in range(200)), name="Glomma"))  # Leaves stubs.
    live.add("poles", *({**point(15, 60.5, 450.5, name="Trøndelag"), "id": name} for name in (7, "a")))
    whole, local = keyed("/snapshots", {}), live.post("/snapshots", {"bbox": [9, 46, 9.5, 48]}, 201)

    clean, clashing, landed = (f"/workspaces/{keyed('/workspaces', {'name': n})['id']}" for n in "abc")
    for workspace, road in ((clean, ids[0]), (clashing, ids[1]), (landed, ids[2])):
        live.get(f"{workspace}{ROADS}/{road}")
        writes = [update("roads", road, lanes=-1), insert("roads", point(10.5, 48, by=workspace))]
        keyed(f"{workspace}/transactions", {"writes": writes})
    keyed(f"{landed}/commit", {})

    outdated = receipt(ROADS, bbox="9.005,46,9.015,48")
    live.commit(update("roads", ids[1], lanes=99), *(update("roads", each, lit=True) for each in ids[60:]))
    keyed("/transactions", {"reads": [outdated], "writes": [delete("roads", ids[1])]})
    keyed("/transactions", {"reads": [receipt(POLES)], "writes": [delete("roads", ids[4])]})
    keyed(ROADS, point(11, 48, posted=True))
    assert [retry["result"]["status"] for retry in retries[-3:]] == [409, 200, 201], retries

    paths = [
        ROADS,
        POLES,
        f"{ROADS}?snapshot={whole['snapshot']}",
        f"{ROADS}?snapshot={local['snapshot']}&bbox=9,46,9.5,48",
        f"{clean}{ROADS}?track=false",
        f"{clashing}{ROADS}?track=false",
    ]
    first_page = live.get(ROADS, snapshot=whole["snapshot"], limit=100)
    return {
        "answers": {path: contents(live, path) for path in paths},
        "retries": retries,
        "pins": sorted(pin["id"] for pin in (whole, local)),
        "workspaces": {"clean": clean, "clashing": clashing, "landed": landed},
        "roads": ids[:6],
        "upTo": live.get(f"{clashing}/conflicts")["upTo"],
        "receipts": [
            receipt(ROADS, bbox="9.595,46,10.2,47.5", limit=100),
            receipt(POLES, filter="name = 'Trøndelag'"),
            live.call("GET", f"{ROADS}/{ids[5]}", 200).headers["Varde-Receipt"],
        ],
        "outdated": outdated,
        "cursor": next_link(first_page).removeprefix(live.url),
        "rest": [feature["id"] for feature in live.get(next_link(first_page))["features"]],
    }


def write_release(folder):
    cluster = Cluster(
        folder / "cluster", 3, base_port=KEPT_PORTS[0], threads=2, shard_features=60, copy_bytes=500
    )
    live = Service(cluster.url)
    acknowledged = []

    def write_pairs():
        for number in itertools.count():
            reply = requests.post(f"{live.url}/transactions", json={"writes": pair(number)}, timeout=30)
            reply.raise_for_status()
            acknowledged.append(number)

    try:
        expected = fill(live)
        wait_until(lambda: len(cluster.status()["shards"]) > 3 and is_well(cluster))
        wait_until(lambda: all(list(node.data.glob("*/*.data")) for node in cluster.nodes))
        varde("backup", "--url", live.url, folder / "backup")
        # These are only in the logs, and the last is cut off somewhere.
        with ThreadPoolExecutor() as pool:
            pool.submit(write_pairs)
            wait_until(lambda: len(acknowledged) >= 10)
            for node in cluster.nodes:
                node.pause()
            for node in cluster.nodes:
                node.kill()
    finally:
        cluster.down()
    for node in cluster.nodes:
        node.log.unlink()
    listing = json.loads((cluster.dir / "cluster.json").read_text())
    listing["nodes"] = [{**node, "pid": 0, "data": ""} for node in listing["nodes"]]
    (cluster.dir / "cluster.json").write_text(json.dumps(listing))
    (folder / "expected.json").write_text(json.dumps({**expected, "pairs": len(acknowledged)}))


@pytest.fixture
def expected(release, tmp_path):
    with tarfile.open(KEPT / release) as kept:
        kept.extractall(tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


@pytest.fixture
def reopened(expected, tmp_path):
    (tmp_path / "cluster").rename(tmp_path / "cluster-0")
    with open(Path(tempfile.gettempdir()) / "varde-kept-ports", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        with clusters(tmp_path) as make:
            yield make(nodes=3, base_port=KEPT_PORTS[0])


@pytest.fixture
def restored(expected, make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, shard_features=50)
    varde("restore", "--url", cluster.url, tmp_path / "backup")
    return cluster


def assert_same_answers(cluster, expected):
    for node in cluster.nodes:
        live = Service(node.url)
        for path, answer in expected["answers"].items():
            assert contents(live, path) == answer, path


def assert_whole(cluster, expected):
    live = Service(cluster.url)
    for retry in expected["retries"]:
        assert send_keyed(live, retry["path"], retry["key"], retry["body"]) == retry["result"], retry
    assert_same_answers(cluster, expected)
    assert sorted(pin["id"] for pin in live.get("/snapshots")["snapshots"]) == expected["pins"]
    assert sorted(each["name"] for each in live.get("/workspaces")["workspaces"]) == ["a", "b"]


def assert_workspaces_finish(live, expected, up_to):
    workspaces, roads = expected["workspaces"], expected["roads"]
    live.post(f"{workspaces['clean']}/commit")
    refusal = live.post(f"{workspaces['clashing']}/commit", status=409)
    assert [conflict["id"] for conflict in refusal["conflicts"]] == [roads[1]]
    live.post(f"{workspaces['clashing']}/rebase", {"upTo": up_to, "others": "mine"})
    live.post(f"{workspaces['clashing']}/commit")
    assert [live.item("roads", road)["properties"] for road in roads[:3]] == [{"lanes": -1}] * 3
    authors = [found["properties"]["by"] for found in live.features("roads", filter="by IS NOT NULL")]
    assert sorted(authors) == sorted(workspaces.values())


@every_release
def test_a_killed_cluster_opens_whole(reopened, expected):
    live = Service(reopened.url)
    assert_whole(reopened, expected)
    numbers = sorted(found["properties"]["number"] for found in live.features("pairs"))
    assert numbers in [sorted(list(range(expected["pairs"] + in_doubt)) * 2) for in_doubt in (0, 1)]
    assert_workspaces_finish(live, expected, expected["upTo"])


@every_release
def test_receipts_and_cursors_of_a_kept_cluster_stay_valid(reopened, expected):
    live = Service(reopened.url)
    assert [found["id"] for found in live.get(expected["cursor"])["features"]] == expected["rest"]
    live.commit(*pair(-1), reads=expected["receipts"])
    # Each of these writes what a later commit wrote, so it cannot be ordered before the change.
    refusal = live.commit(delete("roads", expected["roads"][1]), reads=[expected["outdated"]], status=409)
    assert [conflict["id"] for conflict in refusal["conflicts"]] == [expected["roads"][1]]
    [road] = live.add("roads", point(10, 47))
    live.commit(update("roads", road, lit=True), delete("poles", 7), delete("roads", expected["roads"][5]))
    for receipt in expected["receipts"]:
        live.commit(delete("roads", road), reads=[receipt], status=409)


@every_release
def test_a_kept_cluster_survives_the_loss_of_each_node_and_another_crash(reopened, expected):
    for number, node in enumerate(reopened.nodes):
        wait_until(lambda: is_well_as_a_copy(reopened.url))
        node.kill()
        Service(reopened.url).commit(*pair(-1 - number))
        node.start()
    for node in reopened.nodes:
        node.kill()
    reopened.up()
    assert_whole(reopened, expected)
    assert len(Service(reopened.url).features("pairs", filter="number < 0")) == 6


@pytest.mark.parametrize("release", ["0.1.0.tar.xz"])
def test_a_commit_that_recorded_no_authors_is_not_reverted_in_part(reopened, expected):
    landing = next(retry for retry in expected["retries"] if retry["path"].endswith("/commit"))
    for retry in (expected["retries"][-2], landing):
        Service(reopened.url).post(f"/commits/{retry['result']['commit']}/revert", status=410)


@every_release
def test_a_kept_backup_restores_whole(restored, expected):
    live = Service(restored.url)
    assert_whole(restored, expected)
    live.commit(*pair(-1), reads=expected["receipts"][:1], status=400)
    assert live.features("pairs") == []
    up_to = live.get(f"{expected['workspaces']['clashing']}/conflicts")["upTo"]
    assert_workspaces_finish(live, expected, up_to)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_release(Path(scratch))
        with tarfile.open(KEPT / f"{sys.argv[1]}.tar.xz", "x:xz") as made:
            made.add(scratch, ".")
