"""Real processes join, die and leave while the mix runs and its answers are checked."""

import json
from concurrent.futures import ThreadPoolExecutor

import requests
from cluster import varde, wait_until


def replicas_by_node(cluster):
    return {node["id"]: node["replicas"] for node in cluster.status()["nodes"]}


def test_no_answer_changes_while_nodes_join_die_and_leave(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, shard_features=5000)
    url = cluster.node(3).url
    requests.patch(f"{url}/cluster/settings", json={"repairSeconds": 2}, timeout=15).raise_for_status()
    varde("generate", "--url", url, "--features", "100k")
    report = tmp_path / "report.json"
    mix = [
        "--rate",
        500,
        "--seconds",
        15,
        "--warm-up",
        0,
        "--records",
        tmp_path / "records",
        "--json",
        report,
    ]

    with ThreadPoolExecutor() as pool:
        load = pool.submit(varde, "bench", "--url", url, *mix)
        cluster.up(nodes=5)
        wait_until(lambda: min(replicas_by_node(cluster).values()) >= 10)

        cluster.node(1).kill()
        wait_until(lambda: replicas_by_node(cluster)[1] == 0)

        requests.put(f"{url}/cluster/nodes/2/drain", timeout=15).raise_for_status()
        for node in (1, 2):
            wait_until(lambda node=node: requests.delete(f"{url}/cluster/nodes/{node}", timeout=15).ok)
        cluster.node(2).stop()
        load.result()

    status = cluster.status()
    assert sorted(status["catalogue"]["replicas"]) == [3, 4, 5]
    assert all(sorted(shard["replicas"]) == [3, 4, 5] for shard in status["shards"])
    figures = json.loads(report.read_text())
    assert figures["checked"] > 0
    assert (figures["wrong"], figures["failed"]) == (0, 0)
