"""A mock OpenID Connect provider. It serves its discovery document and its keys, and signs with PyJWT."""

import json
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import jwt
from cluster import varde
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from jwt.algorithms import RSAAlgorithm
from jwt.utils import base64url_encode
from service import Json

AUDIENCE = "varde"


class Documents(BaseHTTPRequestHandler):
    server: "Provider"

    def do_GET(self) -> None:
        provider = self.server
        provider.requests += 1
        provider.awake.wait(10)
        discovery = {"issuer": provider.url, "jwks_uri": f"{provider.url}/keys"}
        body = json.dumps({"keys": list(provider.published.values())} if self.path == "/keys" else discovery)
        if self.path == "/keys":
            body = provider.on_keys(body)
        self.send_response(
            503 if provider.failing else 200 if self.headers["User-Agent"] or not provider.firewalled else 403
        )
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_: object) -> None:
        pass


class Provider(ThreadingHTTPServer):
    def __init__(self, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), Documents)
        varde("certs", "--dir", folder, "127.0.0.1")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(folder / "127.0.0.1/node.crt", folder / "127.0.0.1/node.key")
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.url, self.authority = f"https://127.0.0.1:{self.server_port}", folder / "ca.crt"
        self.keys: dict[str, Any] = {}
        self.published: dict[str, Json] = {}
        self.requests, self.failing, self.awake = 0, False, threading.Event()
        self.firewalled = False  # Then it wants a User-Agent.
        self.on_keys: Callable[[str], str] = str  # It may delay or replace the reply.
        self.awake.set()
        self.add_key("first")

    def handle_error(self, *_: object) -> None:
        """A client has refused the certificate, or has given up."""

    @property
    def settings(self) -> Json:
        """For PUT /issuer."""
        return {"url": self.url, "audience": AUDIENCE, "ca": self.authority.read_text()}

    def add_key(self, name: str, elliptic: bool = False) -> None:
        if elliptic:
            self.keys[name] = ec.generate_private_key(ec.SECP256R1())
            numbers = self.keys[name].public_key().public_numbers()
            x, y = (base64url_encode(part.to_bytes(32, "big")).decode() for part in (numbers.x, numbers.y))
            public = {"kty": "EC", "crv": "P-256", "x": x, "y": y}
        else:
            self.keys[name] = rsa.generate_private_key(65537, 2048)
            text = RSAAlgorithm.to_jwk(self.keys[name].public_key())  # type: ignore[no-untyped-call]
            public = json.loads(text)
        self.published[name] = {**public, "kid": name, "use": "sig"}

    def token(self, user: str, *groups: str, key: str = "first", alg: str = "RS256", **claims: Json) -> str:
        """A claim of None is left out."""
        usual = {"iss": self.url, "aud": AUDIENCE, "sub": user, "groups": groups, "exp": time.time() + 3600}
        stated = {name: value for name, value in (usual | claims).items() if value is not None}
        return jwt.encode(stated, self.keys[key], alg, {"kid": key})


@contextmanager
def running_provider(folder: Path) -> Iterator[Provider]:
    with Provider(folder) as provider:
        threading.Thread(target=provider.serve_forever, args=(0.01,)).start()
        try:
            yield provider
        finally:
            provider.awake.set()
            provider.shutdown()
