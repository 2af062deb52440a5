"""A busy thread does not compress for a client that is near, and does for every other."""

import http.client
import json
import socket
import ssl
import subprocess
import threading
import time
from contextlib import closing, contextmanager, suppress
from urllib.parse import urlsplit

import pytest
from cluster import VARDE, varde, wait_until

PAGE = "/collections/nordkart/items?limit=20"


class Node:
    def __init__(self, cluster):
        self.port = urlsplit(cluster.url).port
        self.authority = cluster.dir / "tls/ca.crt"
        self.token = (cluster.dir / "tls/root.token").read_text().strip()
        self.environment = {"VARDE_URL": cluster.url, "VARDE_CA": self.authority, "VARDE_TOKEN": self.token}

    def connect(self, port=None):
        context = ssl.create_default_context(cafile=self.authority)
        return closing(
            http.client.HTTPSConnection("127.0.0.1", port or self.port, context=context, timeout=30)
        )

    def is_compressed(self, connection, **more):
        headers = {"Authorization": f"Bearer {self.token}", "Accept-Encoding": "gzip"}
        connection.request("GET", PAGE, headers=headers | {k.replace("_", "-"): v for k, v in more.items()})
        reply = connection.getresponse()
        body = reply.read()
        assert reply.status == 200
        if reply.headers["Content-Encoding"] is None:
            assert len(json.loads(body)["features"]) == 20
        return reply.headers["Content-Encoding"] == "gzip"

    def await_a_plain_reply(self, connection):
        """A request that follows a reply at once shows the client to be near, if its handshake was slow."""
        wait_until(lambda: not all(self.is_compressed(connection) for _ in range(3)))


@pytest.fixture(scope="module")
def node(make_module_cluster):
    node = Node(make_module_cluster(nodes=1, threads=1, tls=True))
    varde("generate", "--url", node.environment["VARDE_URL"], "--features", "20k", env=node.environment)
    return node


@pytest.fixture
def busy(node, tmp_path):
    load = ("--clients=16", "--fixes=0", "--edits=0", "--geojson", "--gzip", "--far", "--seconds=300")
    with subprocess.Popen([VARDE, "bench", "--records", tmp_path, *load], env=node.environment) as bench:
        yield node
        bench.kill()


@contextmanager
def slow_tunnel(port):
    """It is near the node, and what it passes on takes 30 ms."""

    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(0.03)
                sink.sendall(data)

    def serve(listener):
        with listener.accept()[0] as client, socket.create_connection(("127.0.0.1", port)) as server:
            threading.Thread(target=pump, args=(server, client), daemon=True).start()
            pump(client, server)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        yield listener.getsockname()[1]


def test_a_calm_thread_compresses_for_a_near_client(node):
    with node.connect() as connection:
        wait_until(lambda: all(node.is_compressed(connection) for _ in range(3)))


def test_a_handshake_shows_that_a_client_is_near(busy):
    def first_reply_is_plain():
        with busy.connect() as connection:
            return not busy.is_compressed(connection)

    wait_until(first_reply_is_plain)


@pytest.mark.parametrize(
    "headers",
    [
        {"Via": "1.1 proxy"},
        {"X_Forwarded_For": "192.0.2.1"},
        {"Forwarded": "for=192.0.2.1"},
        {"Accept_Encoding": "gzip, identity;q=0"},
    ],
)
def test_a_busy_thread_compresses_for_a_proxy_and_for_who_insists(busy, headers):
    with busy.connect() as connection:
        for _ in range(5):
            busy.await_a_plain_reply(connection)
            assert busy.is_compressed(connection, **headers)


def test_a_client_behind_a_near_tunnel_is_far(busy):
    with slow_tunnel(busy.port) as port, busy.connect(port) as far, busy.connect() as near:
        for _ in range(5):
            busy.await_a_plain_reply(near)
            assert busy.is_compressed(far)
