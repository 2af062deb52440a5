"""HTTP to a cluster: kept connections, the session token, failover and safe retries."""

import http.client
import json
import os
import random
import selectors
import socket
import ssl
import sys
import threading
import time
import uuid
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from email.message import Message
from functools import partial
from typing import cast
from urllib.parse import parse_qs, urlencode, urlsplit

from .errors import OutcomeUnknown, Unavailable, VardeError, error_of
from .resends import Resends
from .routing import Place, Routes
from .values import Json

_CONNECT_SECONDS = 2.0
_PROBE_SECONDS = 4.0
_STALL_SECONDS = 12.0
_REPLY_SECONDS = 12.0  # A node answers within 10,
_WIDE_REPLY_SECONDS = 120.0  # or 110 if it must ask very many shards.
_GROWTH = 4  # A workspace's review takes as long as it makes progress, and each try begins it anew.
_SILENCE_SECONDS = 1.0
_LONGEST_QUEUE_SECONDS = 5.0  # On a slow link, a health check waits behind the upload.
_PIECE_BYTES = 64 << 10
_SLOWEST_BYTES_PER_SECOND = 16 << 10  # As a node allows. What has been sent may still be in a buffer.
_NODES_SECONDS = 300.0
_FEW_NODES_SECONDS = 1.0  # A cluster that is forming or growing soon has more to fail over to.

_follows_restores = ContextVar("follows_restores", default=False)


@dataclass(frozen=True)
class Reply:
    status: int
    headers: Message
    json: Json
    body: bytes

    @property
    def was_let_in(self) -> bool:
        """Otherwise it says nothing of an earlier try. A refusal without a session is a proxy's."""
        is_barred = self.status == 401 or "WWW-Authenticate" in self.headers
        return self.status < 300 or (not is_barred and "Varde-Session" in self.headers)

    @property
    def settles(self) -> bool:
        """Whether it holds for every try with its key. A 410 may stand in for a result that has landed."""
        return self.was_let_in and (self.status != 410 or bool(self.json.get("final")))

    @property
    def tells_of_restore(self) -> bool:
        """That the session may have lost commits. The cluster says so only once."""
        return self.status == 410 and "Varde-Session" in self.json.get("detail", "")

    def checked(self) -> Json:
        if self.status >= 300:
            raise error_of(self.status, self.json)
        return self.json


@dataclass
class Tries:
    """Of one request that changes something. The cluster lets only one of them have an effect."""

    key: str = field(default_factory=lambda: uuid.uuid4().hex)
    in_doubt: bool = False  # One was never answered, and no later one has told what became of it.
    was_in_doubt: bool = False  # When the last one was sent.


class _Response(http.client.HTTPResponse):
    """Waits for its first byte for as long as `may_come` says so after each silence."""

    def __init__(self, may_come: Callable[[], bool], link: socket.socket, method: str) -> None:
        super().__init__(link, method=method)
        self._may_come = may_come
        self._link = link

    def begin(self) -> None:
        with selectors.DefaultSelector() as selector:
            selector.register(self._link, selectors.EVENT_READ)
            while True:
                if not selector.select(_SILENCE_SECONDS):
                    if not self._may_come():
                        raise TimeoutError("the node is silent")
                elif self._has_begun():
                    break
        super().begin()

    def _has_begun(self) -> bool:
        """What has come may be only TLS's own, such as session tickets."""
        self._link.setblocking(False)
        try:
            self.fp.peek(1)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return False
        finally:
            self._link.settimeout(_STALL_SECONDS)
        return True


def _from_numpy(value: object) -> object:
    """Goes by the kind, since a time would pass for an integer."""
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biuf":
        return float(value) if value.dtype.kind == "f" else value.item()
    raise TypeError(f"JSON cannot hold a value of type {type(value).__name__}")


def encoded(value: object) -> str:
    return json.dumps(value, allow_nan=False, separators=(",", ":"), default=_from_numpy)


def next_cursor(page: Json) -> str | None:
    """The link itself names one node, which may be gone by the time it is followed."""
    links = [link["href"] for link in page.get("links", []) if link["rel"] == "next"]
    return parse_qs(urlsplit(links[0]).query)["cursor"][0] if links else None


def back_off(attempt: int) -> None:
    time.sleep(random.uniform(0, min(0.01 * 2 ** min(attempt, 10), 0.5)))


def wait_after_refusal(refusals: int, deadline: float) -> None:
    """One refusal may be owed to a stall, but hardly two. A node's Retry-After is one second."""
    pause = random.uniform(1, 2) * (0.05 if refusals == 1 else 1)
    time.sleep(max(0, min(pause, deadline - time.monotonic())))


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        headers: Mapping[str, str],
        ca_file: str | None,
        patience: float,
        route: bool,
        token: str | Callable[[], str] = "",
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"expected the http:// or https:// address of a node, not {urls!r}")
        if any("/workspaces/" in urlsplit(url).path for url in urls):
            raise ValueError(
                "expected the address of a node: for a workspace, use Client(node).workspace(id)"
            )
        self.session = ""
        self.routes = Routes(urls)
        self.resends = Resends()
        self._cluster = ""  # As the given nodes name it. A learnt address may lead to another.
        self._route, self._token = route, token
        self._nodes_due = 0.0
        self._headers = {"Content-Type": "application/json", **headers}
        self._tls = (
            ssl.create_default_context(cafile=ca_file) if any("https:" in url for url in urls) else None
        )
        self._patience = patience
        self._lock = threading.Lock()
        self._idle: dict[str, list[http.client.HTTPConnection]] = {}
        self._connecting: threading.Thread | None = None
        self._process = os.getpid()
        self._untold: list[Reply] = []

    @contextmanager
    def following_restores(self) -> Iterator[None]:
        """For work that copes with a restore by itself. The news is kept for the program's next read."""
        outer = _follows_restores.set(True)
        try:
            yield
        finally:
            _follows_restores.reset(outer)

    def close(self) -> None:
        if self._process != os.getpid():
            self._lock = threading.Lock()  # A thread of the parent may have held it.
            self.resends = Resends()
            self._process = os.getpid()
        with self._lock:
            idle, self._idle = self._idle, {}
        for connections in idle.values():
            for connection in connections:
                connection.close()

    def send(
        self,
        method: str,
        path: str,
        body: Json | str | bytes | None = None,
        *,
        query: Mapping[str, object] | None = None,
        headers: Mapping[str, str] | None = None,
        near: int | None = None,
        any_replica: bool = False,
        tries: Tries | None = None,
        patience: float | None = None,
        grows_to: float = 0,
        lists_nodes: bool = True,
        needs_news: bool = False,
        settles: Callable[[Reply], bool] = lambda reply: reply.settles,
    ) -> Reply:
        """The first reply that settles the request. Pass the same `tries` to repeat an earlier call.

        With `any_replica`, a follower is asked if the leader of `near` is busy.
        A try that runs out at a living node, and had less than `grows_to`, is repeated whatever the patience.
        One that `needs_news` is refused, as a read is, while the program has not been told of a restore.
        """
        if self._process != os.getpid():
            self.close()  # After a fork the connections are the parent's, and so are the replies on them.
        may_pass_news = _follows_restores.get()
        if (method == "GET" or needs_news) and not may_pass_news:
            with suppress(IndexError):
                return self._untold.pop()
        given = {name: value for name, value in (query or {}).items() if value is not None}
        target = f"{path}?{urlencode(given)}" if given else path
        text = encoded(body) if isinstance(body, dict) else body or b""
        payload = text.encode() if isinstance(text, str) else text
        began = time.monotonic()
        deadline = began + (self._patience if patience is None else patience)
        headers = dict(headers or {})
        if self._route and near is not None:
            headers["Varde-Near"] = f"{near:016x}"
        if method != "GET":
            tries = tries or Tries()
            headers["Idempotency-Key"] = tries.key
        upload = len(payload) / _SLOWEST_BYTES_PER_SECOND
        attempt, refusals, wide = 0, 0, _WIDE_REPLY_SECONDS
        while True:
            for failed in self.routes.take_due_probes():
                threading.Thread(target=self._probe, args=(failed,), daemon=True).start()
            if lists_nodes or attempt:
                self._refresh_nodes()
            url, aimed = self._aim(near, any_replica and self._route and not attempt)
            aimed |= headers
            was_in_doubt = tries is not None and tries.in_doubt
            if tries:
                tries.was_in_doubt = was_in_doubt
                tries.in_doubt = True  # It stays so if this is interrupted.
            # Behind a balancer, a frozen node passes health checks. So a short try comes before the last.
            is_early = time.monotonic() < min(began + _REPLY_SECONDS, deadline - 2 * _REPLY_SECONDS)
            seconds = upload + (_REPLY_SECONDS if is_early else wide)
            sent = time.monotonic()
            try:
                reply = self._try(url, method, target, payload, aimed, seconds)
            except VardeError as error:
                cause = error.code
                in_doubt = was_in_doubt or isinstance(error, OutcomeUnknown)
                if tries:
                    tries.in_doubt = in_doubt
                passes = isinstance(error, Unavailable | OutcomeUnknown)
                was_too_short = wide < grows_to and time.monotonic() - sent >= wide
                if not passes or (time.monotonic() >= deadline and not is_early and not was_too_short):
                    if tries and in_doubt:
                        raise OutcomeUnknown("outcome-unknown", error.detail) from error
                    if not passes:
                        raise
                    raise Unavailable("unavailable", error.detail) from error
            except Exception as error:  # As from the program's function for tokens.
                if tries and was_in_doubt:
                    raise OutcomeUnknown("outcome-unknown", f"it could not be repeated: {error!r}") from error
                raise
            else:
                cause = "history-gone"
                self.resends.note_success(of_a_resend=attempt > 0)
                if was_in_doubt and not settles(reply):
                    raise OutcomeUnknown("outcome-unknown", error_of(reply.status, reply.json).detail)
                if tries:
                    tries.in_doubt = False
                if not (reply.tells_of_restore and may_pass_news):
                    return reply
                self._untold[:], may_pass_news = [reply], False
                if method != "GET":
                    return reply
            if time.monotonic() - sent >= wide:
                wide *= _GROWTH
            if cause == "overloaded":
                refusals += 1
                wait_after_refusal(refusals, deadline)
            else:
                back_off(attempt)
            self.resends.take(cause, deadline)
            attempt += 1

    def _aim(self, near: int | None, any_replica: bool) -> tuple[str, dict[str, str]]:
        """A node, and the headers for it."""
        follower = self.routes.follower_for(near) if any_replica and near is not None else None
        url = follower.url if follower else self.routes.choose(near)
        place = follower or Place(url, self.routes.thread_of(near, url))
        headers = {"Varde-Thread": place.thread} if place.thread else {}
        if follower:
            headers["Varde-Read"] = "here"
        if follower or (any_replica and self.routes.is_busy(place)):
            headers["Varde-Readers"] = "?"  # So that a much searched leader names its followers.
        return url, headers

    def _refresh_nodes(self) -> None:
        if not self._route or time.monotonic() < self._nodes_due:
            return
        with suppress(Exception):  # Also the token function's, which the request itself then meets.
            reply = self._try(self.routes.choose(None), "GET", "/cluster/nodes", b"", {}, _REPLY_SECONDS)
            self._nodes_due = time.monotonic() + _NODES_SECONDS
            if self.routes.learn_nodes(reply.checked()) < 3:
                self._nodes_due = time.monotonic() + _FEW_NODES_SECONDS

    def _try(
        self,
        url: str,
        method: str,
        target: str,
        payload: bytes,
        headers: Mapping[str, str],
        seconds: float,
    ) -> Reply:
        """Raises Unavailable if the node did nothing, and OutcomeUnknown if it may have."""
        if self._connecting:
            self._connecting.join()
        token = self._token() if callable(self._token) else self._token
        connection = self._connect(url)
        sent = self.session
        session = {"Varde-Session": sent} if sent else {}
        headers = {**self._headers, **session, **headers, "Content-Length": str(len(payload))}
        if token and url.startswith("https:"):  # Otherwise others could read it.
            headers["Authorization"] = f"Bearer {token}"
        if self._cluster and not self.routes.is_seed(url):
            headers["Varde-Cluster"] = self._cluster
        try:
            # In pieces, so that the socket's timeout bounds a stall and not the whole upload.
            pieces = (payload[at : at + _PIECE_BYTES] for at in range(0, len(payload), _PIECE_BYTES))
            connection.request(method, urlsplit(url).path + target, pieces, headers)
            response = self._await_reply(url, connection, seconds, len(payload))
            text = response.read()
            if response.headers.get("Content-Encoding") == "gzip":
                text = zlib.decompress(text, zlib.MAX_WBITS + 16)
            # A proxy may end a reply that was cut short as if it were whole.
            is_json = "json" in response.headers.get_content_type() and text
            reply = Reply(response.status, response.headers, json.loads(text) if is_json else {}, text)
        except (
            OSError,
            http.client.HTTPException,
            json.JSONDecodeError,
            UnicodeDecodeError,
            zlib.error,
        ) as error:
            connection.close()
            if isinstance(error, TimeoutError):
                self.close()  # A firewall may have forgotten the idle connections too.
            self.routes.failed(url)
            raise OutcomeUnknown("outcome-unknown", f"{url}: {error}") from error
        with self._lock:
            self._keep_session(sent, reply)
            idle = self._idle.setdefault(url, [])
            if not response.will_close:
                idle.append(connection)
            else:
                connection.close()
        if self.routes.is_seed(url):
            self._cluster = response.headers.get("Varde-Cluster", self._cluster)
        if correction := response.headers.get("Varde-Route"):
            self.routes.learn_leader(
                correction,
                response.headers.get("Varde-Thread", ""),
                response.headers.get("Varde-Readers") or response.headers.get("Varde-Followers", ""),
            )
        if "Varde-Near" in headers:
            place = Place(url, headers.get("Varde-Thread", ""))
            self.routes.note_load(place, response.headers.get("Varde-Load", ""))
        if reply.status in (408, 421, 429) or reply.status >= 500:
            if reply.status == 421:  # It is ready, but for another cluster.
                self.routes.failed(url, rest=_NODES_SECONDS)
            # Others would only pass it on to the leader that has refused it.
            elif reply.status != 429 or not self.routes.leads(url, headers.get("Varde-Near")):
                self.routes.failed(url)
            if reply.status >= 500 and not reply.was_let_in:  # It may have passed the request on first.
                raise OutcomeUnknown("outcome-unknown", f"a proxy at {url} answered with {reply.status}")
            raise error_of(reply.status, reply.json)
        self.routes.answered(url)
        return reply

    def _keep_session(self, sent: str, reply: Reply) -> None:
        token = reply.headers.get("Varde-Session", "")
        if reply.json.get("code") == "history-gone" and token and self.session == sent:
            self.session = token  # After a restore, the old one may be the greater.
        elif self.session == sent:
            self.session = max(self.session, token)  # Tokens start with their timestamp,
        elif token != sent:  # and end with an edition, which an overlapping request may have raised.
            self.session = max(self.session, token)[:32] + max(self.session[32:], token[32:])

    def _await_reply(
        self, url: str, connection: http.client.HTTPConnection, seconds: float, sent_bytes: int
    ) -> http.client.HTTPResponse:
        """A machine without power closes no connection. A busy one still answers a health check."""
        deadline = time.monotonic() + seconds
        queued = min(sent_bytes / _SLOWEST_BYTES_PER_SECOND, _LONGEST_QUEUE_SECONDS)

        def may_come() -> bool:
            return time.monotonic() < deadline and self._is_alive(url, _SILENCE_SECONDS + queued)

        connection.response_class = cast(type[_Response], partial(_Response, may_come))
        return connection.getresponse()

    def _is_alive(self, url: str, timeout: float) -> bool:
        try:
            self._status_of(url, "/health", timeout)
        except ConnectionRefusedError:
            pass  # A node that is stopping still answers what it has received.
        except (OSError, http.client.HTTPException):
            return False
        return True

    def _probe(self, url: str) -> None:
        with suppress(OSError, http.client.HTTPException):
            if self._status_of(url, "/ready", _PROBE_SECONDS) < 500:  # Version 0.3.0 answers 401 or 404.
                self.routes.answered(url)

    def _status_of(self, url: str, path: str, timeout: float) -> int:
        with closing(self._new_connection(url, timeout)) as connection:
            connection.request("GET", urlsplit(url).path + path)
            return connection.getresponse().status

    def _new_connection(self, url: str, timeout: float) -> http.client.HTTPConnection:
        address = urlsplit(url).netloc
        if url.startswith("https:"):
            return http.client.HTTPSConnection(address, timeout=timeout, context=self._tls)
        return http.client.HTTPConnection(address, timeout=timeout)

    def connect_ahead(self) -> None:
        """Lets the handshakes of the first request pass while the caller prepares it."""

        def connect(url: str) -> None:
            with suppress(VardeError):
                connection = self._connect(url)
                with self._lock:
                    self._idle.setdefault(url, []).append(connection)

        if not self._idle:
            thread = threading.Thread(target=connect, args=(self.routes.choose(None),), daemon=True)
            thread.start()
            self._connecting = thread

    def _connect(self, url: str) -> http.client.HTTPConnection:
        with self._lock:
            if self._idle.get(url):
                return self._idle[url].pop()
        connection = self._new_connection(url, _CONNECT_SECONDS)
        try:
            connection.connect()
        except OSError as error:
            # Once some node has answered, the client's own settings are right.
            if isinstance(error, ssl.SSLCertVerificationError) and not self._cluster:
                raise VardeError("untrusted", f"{url}: {error}") from error
            self.routes.failed(url)
            raise Unavailable("unavailable", f"{url}: {error}") from error
        connection.sock.settimeout(_STALL_SECONDS)
        return connection
