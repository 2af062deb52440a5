"""Whatever a cluster has accepted can be backed up and restored, also if a node dies meanwhile."""

import math
import subprocess
from pathlib import Path

import pytest
from cluster import VARDE, Node, varde, wait_until
from service import Service, feature, insert, point

from backup.test_backup import scatter


def round_trip(source, make_cluster, tmp_path):
    varde("backup", "--url", source.url, tmp_path / "backup")
    target = make_cluster(nodes=1)
    varde("restore", "--url", target.url, tmp_path / "backup")
    return Service(target.url)


def test_no_name_of_a_workspace_is_taken_for_a_refusal(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1).url)
    names = ["Bergen road network 1".ljust(length, "1")[:length] for length in range(1, 80)]
    openings = [
        ({"name": name, **area}, f"{name}{area}") for name in names for area in ({}, {"bbox": [5, 60, 6, 61]})
    ]

    def open_all(service):
        return [
            service.post("/workspaces", body, 201, headers={"Idempotency-Key": key})["id"]
            for body, key in openings
        ]

    opened = open_all(source)
    assert open_all(round_trip(source, make_cluster, tmp_path)) == opened


def test_descriptions_may_add_up_to_more_than_a_request_holds(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1, memory="1GB").url)
    rivers = source.collection(id="z")
    schema = {"properties": {"name": {"type": "string", "description": "x" * 61_000}}}
    names = [source.collection(schema=schema, enforce=True, notCrossedBy=[rivers]) for _ in range(600)]
    restored = round_trip(source, make_cluster, tmp_path)
    assert sorted(each["id"] for each in restored.get("/collections")["collections"]) == sorted(
        [rivers, *names]
    )
    for name in names[::100]:
        assert restored.get(f"/collections/{name}")["notCrossedBy"] == [rivers]
        restored.commit(insert(name, point(1, 1, name=1)), status=422)


def test_a_large_feature_over_many_shards_is_restored_in_little_memory(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1, shard_features=100).url)
    land = source.collection()
    source.add(land, *(point(6 + n % 80 / 10, 56 + n // 80 / 10) for n in range(6400)))
    wait_until(lambda: len(source.get("/cluster")["shards"]) >= 6400 // 100)
    turns = [2 * math.pi * n / 250_000 for n in range(250_000)]
    ring = [[10 + 6 * math.cos(turn), 60 + 6 * math.sin(turn)] for turn in turns]
    [border] = source.add(land, feature({"type": "Polygon", "coordinates": [ring + ring[:1]]}))
    varde("backup", "--url", source.url, tmp_path / "backup")
    target = make_cluster(nodes=1)
    varde("restore", "--url", target.url, tmp_path / "backup")
    status = Path(f"/proc/{target.node(1).pid}/status").read_text()
    assert int(status.partition("VmHWM:")[2].split()[0]) < 500_000
    restored = Service(target.url)
    for box in ("6.01,56.91,6.02,56.92", "13.01,63.01,13.02,63.02"):
        assert restored.features(land, bbox=box) == [source.features(land, bbox=box)[0]]
        assert restored.ids(land, bbox=box) == [border]


def test_bytes_after_the_index_are_damage(make_cluster, tmp_path):
    varde("backup", "--url", make_cluster(nodes=1).url, tmp_path / "backup")
    [path] = (tmp_path / "backup/index").iterdir()
    with path.open("ab") as index:
        index.write(b"\0")
    assert (
        f"index/{path.name} is damaged" in varde("backup", "verify", tmp_path / "backup", check=False).stderr
    )


@pytest.mark.parametrize("fault", [Node.kill, Node.pause])
def test_a_backup_outlives_the_node_that_it_was_given(make_cluster, tmp_path, fault):
    cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    roads = live.collection()
    for seed in range(8):
        live.add(roads, *scatter(2000, seed, size=2000))
    named = cluster.node(cluster.status()["shards"][0]["leader"])
    command = [VARDE, "backup", "--url", named.url, "--threads=1", tmp_path / "backup"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as backup:
        try:
            wait_until((tmp_path / "backup/parts").exists)
            fault(named)
            assert f"{roads}: 16000 features" in backup.communicate(timeout=120)[0]
        finally:
            backup.kill()
            named.kill()
