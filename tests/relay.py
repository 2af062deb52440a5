"""A proxy in front of one node, which loses replies or answers by itself when a test says so."""

import json
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import requests

LOSE = 0


class Gateway(int):
    """A status with a body like a node's, as API gateways send. For 5xx the request is passed on first."""


class Relay(ThreadingHTTPServer):
    """For each request but a GET, `script` gives LOSE or a status in turn. After that `otherwise` does."""

    def __init__(self, node: str, tls: ssl.SSLContext | None) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.node = node
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        self.script: list[int] = []
        self.otherwise: int | None = None
        self.sent: list[requests.PreparedRequest] = []
        self.read: list[str] = []  # The paths of the GETs.
        self.after_read: Callable[[str], object] = lambda _: None  # Before the node's reply is passed on.
        self.stalls: list[float] = []  # For each request but a health check: how long it is held up.
        self.health_stall = 0.0


class _Handler(BaseHTTPRequestHandler):
    server: Relay

    def relay(self) -> None:
        server = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if server.stalls and self.path != "/health":
            time.sleep(server.stalls.pop(0))
        if self.path == "/health":
            time.sleep(server.health_stall)
        step = None
        if self.command != "GET":
            step = server.script.pop(0) if server.script else server.otherwise
        if step and not (isinstance(step, Gateway) and step >= 500):
            self.refuse(step)
            return
        reply = requests.request(
            self.command, server.node + self.path, data=body, headers=dict(self.headers), timeout=60
        )
        if self.command != "GET":
            server.sent.append(reply.request)
        else:
            server.read.append(self.path)
            server.after_read(self.path)
        if step:
            self.refuse(step)
        if step is not None:
            return
        self.send_response(reply.status_code)
        for name, value in reply.headers.items():
            if name.lower() not in ("transfer-encoding", "content-length", "content-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(reply.content)))
        self.end_headers()
        self.wfile.write(reply.content)

    def refuse(self, status: int) -> None:
        if isinstance(status, Gateway):
            self.error_content_type = "application/problem+json"
            self.error_message_format = json.dumps({"status": status, "code": "unavailable", "detail": "no"})
        self.send_error(status)

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = relay

    def log_message(self, *_: object) -> None:
        pass


@contextmanager
def relay_to(node: str, tls: ssl.SSLContext | None = None) -> Iterator[Relay]:
    with Relay(node, tls) as relay:
        threading.Thread(target=relay.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield relay
        finally:
            relay.shutdown()
