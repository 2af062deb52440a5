"""A change that lay at a paused node, and whose client has moved on, must not undo what came later."""

import json
import re
import socket
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from service import Service, point

PROMISED_SECONDS = 10
HEALTH = b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"


def patch(name, headers="", **properties):
    body = json.dumps({"properties": properties})
    head = f"PATCH /collections/wells/items/{name} HTTP/1.1\r\nHost: localhost\r\n{headers}"
    return f"{head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def connect(node):
    url = urlsplit(node.url)
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
    link.settimeout(60)
    link.connect((url.hostname, url.port))
    return link


def status_from(link):
    """Reads one reply, and no more."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += (more := link.recv(1))
        assert more
    left = int(length[1]) if (length := re.search(rb"Content-Length: (\d+)", head)) else 0
    while left > 0:
        left -= len(more := link.recv(left))
        assert more
    return int(head.split()[1])


@pytest.fixture
def wells(make_cluster):
    cluster = make_cluster(nodes=3)
    Service(cluster.url).collection(id="wells", ids="client")
    return cluster


def test_none_lands_however_it_came(wells):
    live, paused = Service(wells.nodes[0].url), wells.nodes[2]
    old = {
        "pipelined": patch("pipelined", depth="old"),
        "unaccepted": patch("unaccepted", depth="old"),
        "half-received": patch("half-received", depth="old", notes="x" * 300_000),
        "keyed": patch("keyed", "Idempotency-Key: old\r\n", depth="old"),
    }
    live.add("wells", *({**point(10, 60, depth="first"), "id": name} for name in old))
    links = {name: connect(paused) for name in old if name != "unaccepted"}
    for name, link in links.items():
        link.sendall(patch(name, depth="timely"))
        assert status_from(link) == 204
    paused.pause()
    links["unaccepted"] = connect(paused)
    for name, link in links.items():
        link.sendall(old[name])
    time.sleep(PROMISED_SECONDS + 1)
    for name, link in links.items():
        live.call("PATCH", f"/collections/wells/items/{name}", 204, json={"properties": {"depth": "new"}})
        if name != "half-received":
            link.sendall(HEALTH)
    paused.resume()
    statuses = {name: status_from(link) for name, link in links.items()}
    for link in links.values():
        link.close()
    assert statuses == dict.fromkeys(old, 503)
    assert {found["properties"]["depth"] for found in live.features("wells")} == {"new"}


def test_idle_time_and_a_slow_client_do_not_age_one(wells):
    Service(wells.url).add("wells", {**point(10, 60), "id": "well"})
    request, node = patch("well", depth="new"), wells.nodes[0]
    with closing(connect(node)) as fresh, closing(connect(node)) as used, closing(connect(node)) as slow:
        used.sendall(request)
        assert status_from(used) == 204
        for at in range(PROMISED_SECONDS + 1):
            slow.sendall(request[at : at + 1])
            time.sleep(1)
        for link, rest in ((slow, request[at + 1 :]), (fresh, request), (used, request * 2), (used, b"")):
            link.sendall(rest)
            assert status_from(link) == 204


def test_a_long_request_that_has_changed_threads_does_not_age_the_next(make_cluster):
    cluster = make_cluster(nodes=1, threads=2)
    live = Service(cluster.url)
    live.collection(id="wells", ids="client")
    live.add("wells", *({**point(10, 60, notes="x" * 1_000_000), "id": f"w{n}"} for n in range(12)))
    links = {thread: connect(cluster.nodes[0]) for thread in (0, 1)}
    for thread, link in links.items():
        for asked in (1 - thread, thread):
            path = "/collections/wells/items?limit=12" if asked == thread else "/health"
            link.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\nVarde-Thread: {asked}\r\n\r\n".encode())
            if asked != thread:
                status_from(link)
    time.sleep(PROMISED_SECONDS - 1)  # The pages wait for their readers.
    for link in links.values():
        link.sendall(patch("w0", "Connection: close\r\n", depth="new"))
        with link, link.makefile("rb") as replies:
            assert re.findall(rb"HTTP/1.1 (\d+)", replies.read()) == [b"200", b"204"]
