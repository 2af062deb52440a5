"""No command waits long for a node that is frozen."""

import json
import socket
import threading
from contextlib import contextmanager, suppress
from select import select
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

from cluster import varde
from relay import LOSE, relay_to
from service import Service


@contextmanager
def balancer_before(url, frozen):
    """It balances connections. The first `frozen` that bring more than a health check, or come just after
    such a one has been closed, reach a frozen node."""
    node, state = urlsplit(url), {"left": frozen, "next_too": False}

    class Connection(BaseRequestHandler):
        def handle(self):
            is_check = self.request.recv(11, socket.MSG_PEEK) == b"GET /health"
            if state["left"] and (state["next_too"] or not is_check):
                state["left"] -= 1
                while self.request.recv(1 << 16):
                    pass
                state["next_too"] = True
                return
            with socket.create_connection((node.hostname, node.port)) as behind, suppress(ConnectionError):
                other = {self.request: behind, behind: self.request}
                while data := (ready := select(other, [], [])[0][0]).recv(1 << 16):
                    other[ready].sendall(data)

    with ThreadingTCPServer(("127.0.0.1", 0), Connection) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_a_change_gives_up_on_a_frozen_node(make_cluster):
    [node] = make_cluster(nodes=1).nodes
    node.pause()
    try:
        done = varde("snapshot", "pin", "--url", node.url, check=False, timeout=120)
    finally:
        node.resume()
    assert "it is unknown whether this has been done" in done.stderr


def test_a_read_is_repeated_when_a_balancer_has_given_it_to_a_frozen_node(make_cluster):
    with relay_to(make_cluster(nodes=1).url) as balancer:
        balancer.stalls = [3600]
        assert "All is well" in varde("status", "--url", balancer.url, timeout=100).stdout


def test_a_change_is_made_although_a_balancer_gives_two_connections_to_a_frozen_node(make_cluster):
    cluster = make_cluster(nodes=1)
    with balancer_before(cluster.url, frozen=2) as url:
        pin = json.loads(varde("snapshot", "pin", "--url", url, timeout=100).stdout)
    assert [one["id"] for one in Service(cluster.url).get("/snapshots")["snapshots"]] == [pin["id"]]


def test_a_command_leaves_a_node_that_freezes_during_its_repeat_behind_a_balancer(make_cluster):
    cluster = make_cluster(nodes=1)
    with relay_to(cluster.url) as balancer:
        balancer.script, balancer.stalls = [LOSE], [0, 3600]
        pin = json.loads(varde("snapshot", "pin", "--url", balancer.url, timeout=100).stdout)
    assert [one["id"] for one in Service(cluster.url).get("/snapshots")["snapshots"]] == [pin["id"]]
