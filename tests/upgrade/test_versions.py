"""What users see of the nodes' versions. testing/sim/tests/upgrade_test.cc runs different ones together."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
import requests
from cluster import free_ports, varde, wait_until

from upgrade.releases import FORMAT

VERSION = varde("--version").stdout.split()[1]


@contextmanager
def answering(document):
    """The URL of a stand-in for a node, which gives this answer to everything."""

    class Handler(BaseHTTPRequestHandler):
        def answer(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = json.dumps(document).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = answer

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize(
    ("zones", "warns"), [("aabc", True), ("abca", False), ("aabb", True), ("aaaa", False)]
)
def test_status_warns_of_shards_that_need_one_zone(cluster, zones, warns):
    wait_until(lambda: cluster.status()["replicasDue"] == 3)
    status = cluster.status()
    status["nodes"] = [status["nodes"][0] | {"id": id, "zone": zone} for id, zone in enumerate(zones, 1)]
    status["shards"] = [shard | {"replicas": [1, 2, 3]} for shard in status["shards"]]
    with answering(status) as url:
        shown = varde("status", "--url", url, check=False).stdout
    assert "shards hold" in shown
    assert ("in one zone" in shown) == warns


def test_every_view_shows_each_nodes_version(cluster):
    wait_until(lambda: cluster.status()["format"] == FORMAT)
    assert [(node["version"], node["format"]) for node in cluster.status()["nodes"]] == [
        (VERSION, FORMAT)
    ] * 3
    shown = varde("status", "--url", cluster.url).stdout
    assert [row.split()[-1] for row in shown.splitlines()[:4]] == ["version"] + [VERSION] * 3
    assert "upgrade" not in shown

    def metrics():
        return requests.get(f"{cluster.url}/metrics?cluster=true").text.splitlines()

    wait_until(lambda: f"varde_cluster_format {FORMAT}" in metrics())
    labels = f'version="{VERSION}",format="{FORMAT}"'
    assert f"varde_build_info{{{labels}}} 1" in metrics()
    assert {f'varde_node_info{{node="{node}",{labels}}} 1' for node in (1, 2, 3)} <= set(metrics())


def test_status_names_the_nodes_that_an_upgrade_waits_for_and_still_succeeds(cluster):
    wait_until(lambda: varde("status", "--url", cluster.url, check=False).returncode == 0)
    told = wait_until(lambda: (status := cluster.status())["format"] == FORMAT and status)
    told["nodes"][1].update(version="9.0.0", format=FORMAT + 1)
    with answering(told) as url:
        shown = varde("status", "--url", url).stdout
    assert f"keeps format {FORMAT} until these nodes are upgraded or removed: 1, 3." in shown


@pytest.mark.parametrize("options", [[], ["--replace=2"]])
@pytest.mark.parametrize(("told", "why"), [({"format": FORMAT + 1}, "Install a newer"), ({}, "0.1.0")])
def test_a_node_does_not_join_a_cluster_that_it_cannot_talk_to(tmp_path, options, told, why):
    listen = f"--listen=127.0.0.1:{free_ports(2)}"
    with answering(told) as url:
        done = varde("node", "--data", tmp_path, listen, "--join", url, *options, check=False)
    assert done.returncode != 0 and why in done.stderr
    assert not (tmp_path / "identity").exists()
