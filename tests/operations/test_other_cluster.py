"""An address that a client learns from its cluster may lead to another, as when it came in by a tunnel."""

import json
import os
import ssl
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from cluster import varde
from relay import relay_to
from service import Service, point


@contextmanager
def tunnel(cluster, other):
    """The URL of a way into the cluster, from where its nodes' own addresses lead to the other."""

    class Tunnel(BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {**self.headers, "Accept-Encoding": "identity"}
            reply = requests.request(
                self.command, cluster.url + self.path, data=body, headers=headers, timeout=60
            )
            content = reply.content
            if self.path.startswith(("/cluster/routes", "/cluster/nodes")):
                content = content.replace(cluster.url.encode(), other.url.encode())
            self.send_response(reply.status_code)
            for name, value in reply.headers.items():
                if name.lower().startswith(("varde-", "content-type")):
                    self.send_header(name, value.replace(cluster.url, other.url))
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = forward

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Tunnel) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def proxy(make_cluster, tmp_path, monkeypatch):
    """The URL, authority and token of a proxy. Its clients do not trust the nodes, which they can reach."""
    cluster = make_cluster(nodes=1, tls=True)
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", str(cluster.dir / "tls/ca.crt"))
    varde("certs", "--dir", tmp_path / "public", "127.0.0.1")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "public/127.0.0.1/node.crt", tmp_path / "public/127.0.0.1/node.key")
    with relay_to(cluster.url, tls) as relay:
        yield relay.url, str(tmp_path / "public/ca.crt"), (cluster.dir / "tls/root.token").read_text().strip()


@pytest.fixture
def twins(make_cluster):
    clusters = [make_cluster(nodes=1) for _ in range(2)]
    for each in clusters:
        Service(each.url).collection(id="wells")
    return clusters


def test_the_commands_keep_to_the_cluster_that_was_named(twins, tmp_path):
    named, other = twins
    (tmp_path / "wells.geojsonl").write_text("".join(json.dumps(point(x, 60)) + "\n" for x in range(50)))
    with tunnel(named, other) as url:
        varde("import", "--url", url, "--collection=wells", tmp_path / "wells.geojsonl")
        assert [len(Service(each.url).ids("wells")) for each in twins] == [50, 0]
        for number in range(5):
            assert varde("export", "--url", url, "--collection=wells").stdout.count("Point") == 50
            assert "wells: 50 features" in varde("backup", "--url", url, tmp_path / str(number)).stdout


def test_the_commands_pass_over_a_learnt_node_that_they_do_not_trust(proxy, tmp_path):
    url, authority, token = proxy
    env = {**os.environ, "VARDE_CA": authority, "VARDE_TOKEN": token}
    (tmp_path / "wells.geojsonl").write_text("".join(json.dumps(point(x, 60)) + "\n" for x in range(50)))
    varde("import", "--url", url, "--collection=wells", tmp_path / "wells.geojsonl", env=env)
    for _ in range(5):
        assert varde("export", "--url", url, "--collection=wells", env=env).stdout.count("Point") == 50
