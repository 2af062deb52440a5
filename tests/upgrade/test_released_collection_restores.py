"""`restore --collection` between releases is refused clearly, and leaves no copy behind."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from backup.test_archive import refusal
from cluster import varde, wait_until
from service import Service, point

from upgrade.releases import V040


@pytest.fixture
def old(make_cluster, tmp_path):
    with V040.installed():
        cluster = make_cluster(nodes=3)
        live = Service(cluster.url)
        live.collection(id="roads")
        live.add("roads", point(10, 60))
        varde("backup", "--url", live.url, tmp_path / "backup")
    return cluster, ["restore", tmp_path / "backup", "--collection", "roads", "--as", "copy", "--url"]


def upgrade(*nodes):
    for node in nodes:
        node.kill()
        node.start()


def copies(node):
    return Service(node.url).get("/cluster/deleted-collections")["collections"]


def test_the_new_command_begins_nothing_at_an_old_node(old):
    cluster, restore = old
    assert "upgraded" in refusal(*restore, cluster.url)
    assert copies(cluster.nodes[0]) == []


def test_the_old_command_begins_nothing_at_a_new_node(old):
    cluster, restore = old
    upgrade(*cluster.nodes)
    wait_until(lambda: cluster.status()["format"] > V040.format)
    with V040.installed():
        assert "older than the node" in refusal(*restore, cluster.url)
    assert copies(cluster.nodes[0]) == []


def test_a_copy_that_the_old_command_cannot_finish_is_dropped(old):
    cluster, restore = old
    first, upgraded, _ = cluster.nodes
    upgrade(upgraded)

    class Relay(BaseHTTPRequestHandler):
        """As a balancer may: the finish goes to the upgraded node, and all else to an old one."""

        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            node = upgraded if self.command == "POST" and self.path.endswith("/arrival") else first
            reply = requests.request(self.command, node.url + self.path, data=body, timeout=60)
            content = reply.content
            for other in cluster.nodes if self.path == "/cluster/routes" else ():
                content = content.replace(other.url.encode(), url.encode())
            self.send_response(reply.status_code)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PUT = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server, V040.installed():
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert "older than the node" in refusal(*restore, url)
        finally:
            server.shutdown()
    assert copies(first) == []
