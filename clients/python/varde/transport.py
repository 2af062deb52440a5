"""HTTP to a cluster: kept connections, the session token, failover and safe retries."""

import http.client
import json
import random
import selectors
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from email.message import Message
from urllib.parse import parse_qs, urlencode, urlsplit

from .errors import OutcomeUnknown, Unavailable, VardeError, error_of
from .routing import Routes
from .values import Json

_CONNECT_SECONDS = 2.0
_REPLY_SECONDS = 12.0  # A node answers within 10.
_SILENCE_SECONDS = 1.0
_NODES_SECONDS = 300.0
_FEW_NODES_SECONDS = 1.0  # A cluster that is forming or growing soon has more to fail over to.


@dataclass(frozen=True)
class Reply:
    status: int
    headers: Message
    json: Json
    body: bytes

    def checked(self) -> Json:
        if self.status >= 300:
            raise error_of(self.status, self.json)
        return self.json


def next_cursor(page: Json) -> str | None:
    """The link itself names one node, which may be gone by the time it is followed."""
    links = [link["href"] for link in page.get("links", []) if link["rel"] == "next"]
    return parse_qs(urlsplit(links[0]).query)["cursor"][0] if links else None


def back_off(attempt: int) -> None:
    time.sleep(random.uniform(0, min(0.01 * 2 ** min(attempt, 10), 0.5)))


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        headers: Mapping[str, str],
        ca_file: str | None,
        patience: float,
        route: bool,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"expected the http:// or https:// address of a node, not {urls!r}")
        self.session = ""
        self.routes = Routes(urls)
        self._route = route
        self._nodes_due = 0.0
        self._headers = {"Content-Type": "application/json", **headers}
        self._tls = (
            ssl.create_default_context(cafile=ca_file) if any("https:" in url for url in urls) else None
        )
        self._patience = patience
        self._lock = threading.Lock()
        self._idle: dict[str, list[http.client.HTTPConnection]] = {}

    def close(self) -> None:
        with self._lock:
            idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.close()

    def send(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        *,
        query: Mapping[str, object] | None = None,
        headers: Mapping[str, str] | None = None,
        near: int | None = None,
        repeatable: bool = True,
        patience: float | None = None,
    ) -> Reply:
        """The first reply that settles the request. One that is not repeatable is sent again only when it
        is known to have had no effect."""
        given = {name: value for name, value in (query or {}).items() if value is not None}
        target = f"{path}?{urlencode(given)}" if given else path
        payload = None if body is None else json.dumps(body, allow_nan=False, separators=(",", ":")).encode()
        deadline = time.monotonic() + (self._patience if patience is None else patience)
        headers = dict(headers or {})
        if self._route and near is not None:
            headers["Varde-Near"] = f"{near:016x}"
        in_doubt = False
        attempt = 0
        while True:
            self._refresh_nodes()
            url = self.routes.choose(near)
            thread = self.routes.thread_of(near, url)
            aimed = {**headers, "Varde-Thread": thread} if thread else headers
            try:
                reply = self._try(url, method, target, payload, aimed, repeatable)
            except (Unavailable, OutcomeUnknown) as error:
                in_doubt |= isinstance(error, OutcomeUnknown) and method != "GET"
                if (in_doubt and not repeatable) or time.monotonic() >= deadline:
                    if in_doubt:
                        raise OutcomeUnknown("outcome-unknown", error.detail) from error
                    raise Unavailable("unavailable", error.detail) from error
            else:
                # A request that was not let in says nothing of an earlier try.
                if in_doubt and reply.status in (401, 403):
                    raise OutcomeUnknown("outcome-unknown", error_of(reply.status, reply.json).detail)
                return reply
            back_off(attempt)
            attempt += 1

    def _refresh_nodes(self) -> None:
        if not self._route or time.monotonic() < self._nodes_due:
            return
        with suppress(VardeError):
            reply = self._try(self.routes.choose(None), "GET", "/cluster/nodes", None, {}, True)
            self._nodes_due = time.monotonic() + _NODES_SECONDS
            if self.routes.learn_nodes(reply.checked()) < 3:
                self._nodes_due = time.monotonic() + _FEW_NODES_SECONDS

    def _try(
        self,
        url: str,
        method: str,
        target: str,
        payload: bytes | None,
        headers: Mapping[str, str],
        reuse: bool,
    ) -> Reply:
        """Raises Unavailable if the node did nothing, and OutcomeUnknown if it may have."""
        connection = self._connect(url, reuse)
        session = {"Varde-Session": self.session} if self.session else {}
        try:
            connection.request(
                method, urlsplit(url).path + target, payload, {**self._headers, **session, **headers}
            )
            if reuse:
                self._await_reply(url, connection)
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.routes.failed(url)
            raise OutcomeUnknown("outcome-unknown", f"{url}: {error}") from error
        is_json = "json" in response.headers.get_content_type() and text
        reply = Reply(response.status, response.headers, json.loads(text) if is_json else {}, text)
        with self._lock:
            # Tokens start with their timestamp, so the greatest is the newest.
            self.session = max(self.session, response.headers.get("Varde-Session", ""))
            idle = self._idle.setdefault(url, [])
            if reuse and not response.will_close:
                idle.append(connection)
            else:
                connection.close()
        if correction := response.headers.get("Varde-Route"):
            self.routes.learn_leader(correction, response.headers.get("Varde-Thread", ""))
        if reply.status == 429 or reply.status >= 500:
            self.routes.failed(url)
            raise error_of(reply.status, reply.json)
        self.routes.answered(url)
        return reply

    def _await_reply(self, url: str, connection: http.client.HTTPConnection) -> None:
        """A machine without power closes no connection. A busy one still answers a health check."""
        deadline = time.monotonic() + _REPLY_SECONDS
        with selectors.DefaultSelector() as selector:
            selector.register(connection.sock, selectors.EVENT_READ)
            while not selector.select(_SILENCE_SECONDS):
                if time.monotonic() >= deadline or not self._is_alive(url):
                    raise TimeoutError("the node is silent")

    def _is_alive(self, url: str) -> bool:
        try:
            with closing(self._new_connection(url, _SILENCE_SECONDS)) as probe:
                probe.request("GET", urlsplit(url).path + "/health")
                probe.getresponse()
        except ConnectionRefusedError:
            pass  # A node that is stopping still answers what it has received.
        except (OSError, http.client.HTTPException):
            return False
        return True

    def _new_connection(self, url: str, timeout: float) -> http.client.HTTPConnection:
        address = urlsplit(url).netloc
        if url.startswith("https:"):
            return http.client.HTTPSConnection(address, timeout=timeout, context=self._tls)
        return http.client.HTTPConnection(address, timeout=timeout)

    def _connect(self, url: str, reuse: bool) -> http.client.HTTPConnection:
        """A kept connection may have been closed, which would leave a request needlessly in doubt."""
        with self._lock:
            if reuse and self._idle.get(url):
                return self._idle[url].pop()
        connection = self._new_connection(url, _CONNECT_SECONDS)
        try:
            connection.connect()
        except ssl.SSLCertVerificationError as error:
            raise VardeError("untrusted", f"{url}: {error}") from error
        except OSError as error:
            self.routes.failed(url)
            raise Unavailable("unavailable", f"{url}: {error}") from error
        connection.sock.settimeout(_REPLY_SECONDS)
        return connection
