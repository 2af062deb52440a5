"""`varde status` and `varde account` say what is not yet safe, and what to do about it."""

import json
import os
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from cluster import varde, wait_until


@pytest.fixture(scope="module")
def healthy(cluster):
    wait_until(lambda: varde("status", "--url", cluster.url, check=False).returncode == 0)
    return cluster.status()


@contextmanager
def node_that_says(state, probe=404):
    """Answers GET /cluster with `state`, and the request that asks every shard with the status `probe`."""
    asked = []

    class Scripted(BaseHTTPRequestHandler):
        def answer(self):
            asked.append(self.path)
            code = {404: "not-found", 410: "history-gone", 429: "overloaded", 504: "outcome-unknown"}[probe]
            problem = {"status": probe, "code": code, "detail": "scripted"}
            status, body = (200, state) if self.path == "/cluster" else (probe, problem)
            self.send_response(status)
            self.send_header("Content-Length", str(len(json.dumps(body))))
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_GET = answer

    with HTTPServer(("127.0.0.1", 0), Scripted) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", asked
        finally:
            server.shutdown()


def test_the_catalogue_must_have_its_replicas_too(healthy):
    with node_that_says({**healthy, "catalogue": {**healthy["catalogue"], "replicas": [1]}}) as (url, _):
        status = varde("status", "--url", url, check=False)
    assert status.returncode == 2 and "The catalogue has yet to get 3 replicas" in status.stdout


@pytest.mark.parametrize("probe", [410, 429, 504])
def test_no_refusal_counts_as_an_answer_from_every_shard(healthy, probe):
    with node_that_says(healthy, probe) as (url, _):
        status = varde("status", "--url", url, check=False)
    assert status.returncode == 2 and "Not every shard has answered" in status.stdout


def test_shards_are_asked_at_a_time_that_a_restore_has_not_lost(healthy):
    with node_that_says({**healthy, "readableFrom": "1900000000000000"}) as (url, asked):
        assert "All is well" in varde("status", "--url", url).stdout
    assert asked[-1] == "/commits/1900000000000000"


def test_a_reboot_beside_a_dead_node_is_explained(make_cluster):
    cluster = make_cluster()
    up, rebooted, dead = cluster.nodes
    dead.kill()
    rebooted.reboot()
    rebooted.start()

    def advice():
        lines = varde("status", "--url", up.url, check=False).stdout.splitlines()
        return next((line for line in lines if "have a majority but no leader. They wait" in line), None)

    said = wait_until(advice)
    assert "wait for node 3" in said and "`varde admin trust-disk ID --accept-loss`" in said
    varde("admin", "trust-disk", 2, "--accept-loss", "--url", up.url)
    wait_until(lambda: "no leader" not in varde("status", "--url", up.url, check=False).stdout)


def test_a_revocation_names_the_nodes_that_have_not_heard(make_cluster):
    cluster = make_cluster(tls=True)
    tls = cluster.dir / "tls"
    env = {
        **os.environ,
        "VARDE_CA": str(tls / "ca.crt"),
        "VARDE_TOKEN": (tls / "root.token").read_text().strip(),
    }

    def account(*words):
        return varde("account", *words, "--url", cluster.nodes[0].url, env=env)

    assert account("add", "kari", "--role", "editor").stderr == ""
    cluster.nodes[2].stop()
    warnings = account("revoke", "kari").stderr.splitlines()
    assert len(warnings) == 1 and warnings[0].startswith("Node 3 has not confirmed")
