"""The client that sends costly requests, and the features that it makes."""

import json
import random
import ssl
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPSConnection
from itertools import islice
from threading import local
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from servers import Varde

Json = dict[str, Any]
Item = TypeVar("Item")

AREA = (6.0, 58.0, 7.2, 58.7)  # Where the mix's towns are, so that both share their shards.
BBOX = ",".join(map(str, AREA))
PATIENCE = 60  # Seconds for which a request is repeated after a 429, 503 or 504.


class RefusedError(Exception):
    pass


def encoded(body: object) -> bytes:
    return json.dumps(body, separators=(",", ":")).encode()


def feature(kind: str, coordinates: object, **properties: object) -> Json:
    return {
        "type": "Feature",
        "geometry": {"type": kind, "coordinates": coordinates},
        "properties": properties,
    }


def point(**properties: object) -> Json:
    x, y = random.uniform(*AREA[0::2]), random.uniform(*AREA[1::2])
    return feature("Point", [round(x, 4), round(y, 4)], **properties)


def inserts(features: Iterable[Json], collection: str = "c") -> list[Json]:
    return [{"op": "insert", "collection": collection, "feature": one} for one in features]


def updates(ids: Iterable[str], **properties: object) -> list[Json]:
    return [{"op": "update", "collection": "c", "id": id, "patch": {"properties": properties}} for id in ids]


def items(service: str = "", /, **parameters: object) -> str:
    return f"{service}/collections/c/items?{urlencode(parameters)}"


def side_by_side(job: Callable[[Item], Any], arguments: Iterable[Item], threads: int = 8) -> list[Any]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(job, arguments))


class Neighbour:
    """Each thread keeps a connection to the first node."""

    def __init__(self, cluster: Varde) -> None:
        self.cluster = cluster
        self.threads = local()
        self.repeated = 0
        self.headers = {"Content-Type": "application/json"}
        self.tls = None
        if cluster.url.startswith("https:"):
            self.tls = ssl.create_default_context(cafile=cluster.folder / "tls/ca.crt")
            token = (cluster.folder / "tls/root.token").read_text().strip()
            self.headers["Authorization"] = f"Bearer {token}"

    def connect(self, url: str) -> HTTPConnection:
        address = urlsplit(url).netloc
        if self.tls:
            return HTTPSConnection(address, timeout=PATIENCE, context=self.tls)
        return HTTPConnection(address, timeout=PATIENCE)

    def send(self, method: str, target: str, body: object = None, expect: Sequence[int] = ()) -> bytes:
        """Raises RefusedError unless the last reply is a success, or has an expected status."""
        if not hasattr(self.threads, "connection"):
            self.threads.connection = self.connect(self.cluster.url)
        data = body if body is None or isinstance(body, bytes) else encoded(body)
        key = {} if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex.ljust(255, "k")}
        give_up = time.monotonic() + PATIENCE
        while True:
            self.threads.connection.request(method, target, data, self.headers | key)
            reply = self.threads.connection.getresponse()
            text: bytes = reply.read()
            if reply.status < 300 or reply.status in expect:
                return text
            if reply.status not in (429, 503, 504) or time.monotonic() > give_up:
                raise RefusedError(f"{reply.status} {json.loads(text).get('detail', '')[:80]}")
            self.repeated += 1
            time.sleep(0.05)

    def call(self, method: str, target: str, body: object = None, expect: Sequence[int] = ()) -> Any:
        return json.loads(self.send(method, target, body, expect) or "null")

    def get(self, target: str) -> Any:
        return self.call("GET", target)

    def pages(self, target: str) -> list[Any]:
        pages = [self.get(target)]
        while following := [link["href"] for link in pages[-1].get("links", []) if link["rel"] == "next"]:
            parts = urlsplit(following[0])
            pages.append(self.get(f"{parts.path}?{parts.query}"))
        return pages

    def write(self, writes: Iterable[Json], service: str = "", batch: int = 2000) -> list[str]:
        """In commits of an ordinary size."""
        ids: list[str] = []
        rest = iter(writes)
        while some := list(islice(rest, batch)):
            ids += self.call("POST", f"{service}/transactions", {"writes": some})["ids"]
        return ids

    def add_points(self, count: int) -> list[str]:
        return self.write(inserts(point(v=v) for v in range(count)))

    def now(self) -> str:
        return str(self.get(items())["snapshot"])

    def open_workspace(self) -> str:
        return f"/workspaces/{self.call('POST', '/workspaces', {'name': 'costly'})['id']}"

    def shard_small(self, features: int, shards: int) -> None:
        self.call("PATCH", "/cluster/settings", {"shardFeatures": features})
        self.cluster.wait_for(lambda status: len(status["shards"]) >= shards)
