"""Commands and metrics tell the truth about replicas that are not where they should be."""

import subprocess

import requests
from cluster import VARDE, varde, wait_until


def test_remove_fails_once_its_drain_is_cancelled(make_cluster):
    cluster = make_cluster(nodes=4, threads=1)
    wait_until(lambda: varde("status", "--url", cluster.url, check=False).returncode == 0)
    leaver = cluster.status()["catalogue"]["replicas"][-1]
    cluster.node(4).pause()  # The only node that could take its place.
    command = [VARDE, "admin", "remove", str(leaver), "--url", cluster.url]
    requests.put(f"{cluster.url}/cluster/nodes/{leaver}/drain").raise_for_status()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as removal:
        try:
            assert "replicas left" in removal.stderr.readline()
            varde("admin", "drain", leaver, "--cancel", "--url", cluster.url)
            assert "cancelled" in removal.communicate(timeout=30)[1] and removal.returncode != 0
        finally:
            removal.kill()
            cluster.node(4).resume()


def test_blank_replicas_count_as_missing(make_cluster):
    cluster = make_cluster(threads=1)
    survivor, *lost = cluster.nodes
    shards = len(cluster.status()["shards"])
    for node in lost:
        node.wipe()
    for node in lost:
        node.start()
    wait_until(lambda: all(node["up"] for node in cluster.status()["nodes"]))
    missing = f"varde_replicas_missing {2 * shards}\n"
    wait_until(lambda: missing in requests.get(f"{survivor.url}/metrics?cluster=true").text)


def test_shards_that_have_lost_their_majority_count_as_leaderless(make_cluster):
    cluster = make_cluster(threads=1)
    shards = cluster.status()["shards"]
    survivor = cluster.node(shards[0]["leader"])
    for node in cluster.nodes:
        if node is not survivor:
            node.kill()
    leaderless = f"varde_shards_leaderless {len(shards)}\n"
    wait_until(lambda: leaderless in requests.get(f"{survivor.url}/metrics?cluster=true").text)
    assert all(shard["leader"] is None for shard in cluster.status()["shards"])
