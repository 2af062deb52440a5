"""The check of readiness, and the clients that use it to find out when a node is back."""

import sys
import time

import requests
from cluster import ROOT, wait_until
from service import Service, point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde


def test_a_node_without_a_majority_is_healthy_but_not_ready(make_cluster):
    first, *others = make_cluster().nodes
    assert requests.get(f"{first.url}/ready").json() == {"status": "ok"}
    assert requests.options(f"{first.url}/ready").ok
    for node in others:
        node.kill()
    wait_until(lambda: requests.get(f"{first.url}/ready").status_code == 503)
    assert requests.get(f"{first.url}/health").ok
    others[0].start()
    wait_until(lambda: requests.get(f"{first.url}/ready").ok)


def test_with_one_replica_a_node_that_reaches_no_other_is_not_ready(make_cluster):
    cluster = make_cluster(replicas=1, shard_features=20, threads=1)
    live = Service(cluster.url)
    live.add(live.collection(), *(point(n / 2, n / 4) for n in range(300)))

    def leads_a_small_part():
        status = cluster.status()
        shards, least = status["shards"], min(status["nodes"], key=lambda node: node["leaders"])
        settled = status["moves"] == 0 and all(len(shard["replicas"]) == 1 for shard in shards)
        return settled and len(shards) >= 15 and least["leaders"] > 0 and cluster.node(least["id"])

    lone = wait_until(leads_a_small_part, 60)
    near, far = (node for node in cluster.nodes if node is not lone)
    far.pause()
    try:
        wait_until(lambda: requests.get(f"{lone.url}/ready").ok)
        near.pause()
        wait_until(lambda: requests.get(f"{lone.url}/ready").status_code == 503)
    finally:
        near.resume()
        far.resume()


def test_the_python_client_sends_no_request_to_a_dead_leader_until_it_is_back(make_cluster, monkeypatch):
    first, _, dead = make_cluster().nodes
    transport = varde.transport.Transport([first.url], {}, None, patience=30, route=True)
    asked, connect = [], transport._connect
    monkeypatch.setattr(transport, "_connect", lambda url: asked.append(url) or connect(url))

    def ask_for_a_range_that_it_led():
        transport.routes.learn_leader(f"{0:016x} {9:016x} {dead.url}")
        assert transport.send("GET", "/conformance", near=5).status == 200
        return asked[-1]

    assert ask_for_a_range_that_it_led() == dead.url
    dead.kill()
    ask_for_a_range_that_it_led()
    asked.clear()
    real_clock = time.monotonic
    for hours in (1, 2, 3):
        monkeypatch.setattr(time, "monotonic", lambda hours=hours: real_clock() + 3600 * hours)
        ask_for_a_range_that_it_led()
    assert dead.url not in asked
    dead.start()
    wait_until(lambda: ask_for_a_range_that_it_led() == dead.url)
