"""A bucket in memory, on loopback, whose answers a test can delay or replace."""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

PLACE = "s3://maps/varde"
Answer = tuple[int, bytes]


@dataclass
class Request:
    method: str
    key: str
    headers: Message
    body: bytes
    port: int  # The sender's.


def error(status: int, code: str, message: str = "") -> Answer:
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


@dataclass
class Bucket:
    env: dict[str, str] = field(default_factory=dict)
    objects: dict[str, bytes] = field(default_factory=dict)
    before: Callable[[Request], Answer | None] = lambda _: None
    trickle_seconds: int = 0  # An upload of some kilobytes takes so long, though the line is never silent.

    @property
    def keys(self) -> dict[str, str]:
        return {"endpoint": self.env["AWS_ENDPOINT_URL"], "accessKeyId": "test", "secretAccessKey": "test"}

    def answer(self, request: Request, prefix: str) -> Answer:
        if request.method == "PUT":
            self.objects[request.key] = request.body
            return 200, b""
        if request.method == "DELETE":
            self.objects.pop(request.key, None)
            return 204, b""
        if request.key:
            found = self.objects.get(request.key)
            return error(404, "NoSuchKey") if found is None else (200, found)
        below = [key.removeprefix(prefix) for key in list(self.objects) if key.startswith(prefix)]
        entries = (
            f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
            if name.endswith("/")
            else f"<Contents><Key>{name}</Key></Contents>"
            for name in {escape(prefix + "".join(key.partition("/")[:2])) for key in below}
        )
        return 200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


@contextmanager
def mock_bucket() -> Iterator[Bucket]:
    bucket = Bucket()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve(self) -> None:
            url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
            key = unquote(url.path)[1:].partition("/")[2]
            request = Request(self.command, key, self.headers, body, self.client_address[1])
            prefix = parse_qs(url.query).get("prefix", [""])[0]
            status, content = bucket.before(request) or bucket.answer(request, prefix)
            self.send_response_only(status)
            slow = bucket.trickle_seconds * (len(body) > 5000)
            self.send_header("Content-Length", str(len(content) + 100 * slow))
            self.end_headers()
            self.wfile.write(content)
            for _ in range(slow):
                time.sleep(1)
                self.wfile.write(b" " * 100)

        do_GET = do_PUT = do_DELETE = serve

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        bucket.env = os.environ | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_SESSION_TOKEN": "",
        }
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield bucket
        finally:
            server.shutdown()
