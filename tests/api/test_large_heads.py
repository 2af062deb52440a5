"""Headers count towards a node's memory, like bodies."""

import select
import socket
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

from service import Service


def connect(url):
    return socket.create_connection(("127.0.0.1", urlsplit(url).port), timeout=20)


def test_unfinished_requests_with_large_heads_are_refused_when_there_are_many(make_cluster):
    url = make_cluster(nodes=1, memory="128MB").url
    head = b"POST /transactions HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 1\r\n"
    head += (b"X: " + b"a" * 60_000 + b"\r\n") * 16 + b"\r\n"
    with ExitStack() as stack:
        links = [stack.enter_context(connect(url)) for _ in range(300)]
        for link in links:
            with suppress(ConnectionError):
                link.sendall(head)
        answered, _, _ = select.select(links, [], [], 30)
        assert answered[-1].recv(12) == b"HTTP/1.1 429"
        Service(url).get("/collections")


def test_a_head_that_comes_field_by_field_has_the_same_limit(live):
    with connect(live.url) as link:
        link.sendall(b"GET /health HTTP/1.1\r\nX")
        for _ in range(100):
            link.sendall(b": " + b"a" * 16_000 + b"\r\nX")
        link.sendall(b": a\r\n\r\n")
        assert link.recv(12) == b"HTTP/1.1 431"
