"""A thin HTTP client for tests: every call states the status that it expects."""

import itertools
import math
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import requests

Json = Any

LARGE_WRITE = 100_000

_numbers = itertools.count()
_large_write_at = -math.inf


def point(*position: float, **properties: Json) -> Json:
    return feature({"type": "Point", "coordinates": list(position)}, **properties)


def line(*vertices: Sequence[float], **properties: Json) -> Json:
    return feature({"type": "LineString", "coordinates": [list(vertex) for vertex in vertices]}, **properties)


def feature(geometry: Json, **properties: Json) -> Json:
    return {"type": "Feature", "geometry": geometry, "properties": properties}


def insert(collection: str, new: Json) -> Json:
    return {"op": "insert", "collection": collection, "feature": new}


def update(collection: str, feature_id: Json, **properties: Json) -> Json:
    return {"op": "update", "collection": collection, "id": feature_id, "patch": {"properties": properties}}


def move(collection: str, feature_id: Json, x: float, y: float) -> Json:
    return {**update(collection, feature_id), "patch": {"geometry": point(x, y)["geometry"]}}


def delete(collection: str, feature_id: Json) -> Json:
    return {"op": "delete", "collection": collection, "id": feature_id}


def next_link(page: Json) -> str | None:
    return next((link["href"] for link in page["links"] if link["rel"] == "next"), None)


def note_large_write() -> None:
    global _large_write_at
    _large_write_at = time.monotonic()


def is_rightly_shed(reply: requests.Response) -> bool:
    """Just after large writes, a node with a slow disk refuses more."""
    is_shed = reply.status_code == 429 and "as fast as its disk allows" in reply.text
    return is_shed and time.monotonic() < _large_write_at + 30


class Service:
    """The live map at one node, or a workspace."""

    def __init__(self, url: str, token: bool = False) -> None:
        self.url = url
        self.http = requests.Session()
        self.token = token

    def call(self, method: str, path: str, status: int | None, **options: Any) -> requests.Response:
        """With status None, any will do."""
        url = path if path.startswith("http") else self.url + path
        reply = self.http.request(method, url, timeout=60, **options)
        if reply.ok and int(reply.request.headers.get("Content-Length", 0)) >= LARGE_WRITE:
            note_large_write()
        patient_until = time.monotonic() + (0 if status in (None, 429) else 10)
        while is_rightly_shed(reply) and time.monotonic() < patient_until:
            time.sleep(0.05)
            reply = self.http.request(method, url, timeout=60, **options)
        assert status in (None, reply.status_code), (
            f"{method} {path}: {reply.status_code} {reply.text[:2000]}"
        )
        assert reply.headers["Varde-Session"]
        if self.token:
            self.http.headers["Varde-Session"] = reply.headers["Varde-Session"]
        if reply.status_code >= 400 and method != "HEAD":
            assert reply.headers["Content-Type"] == "application/problem+json"
            assert (
                reply.json()["status"] == reply.status_code
                and reply.json()["code"]
                and reply.json()["detail"]
            )
        return reply

    def get(self, path: str, status: int = 200, **parameters: Any) -> Json:
        return self.call("GET", path, status, params=parameters).json()

    def post(self, path: str, body: Json = None, status: int = 200, **options: Any) -> Json:
        return self.call("POST", path, status, json=body, **options).json()

    def pages(self, path: str, **parameters: Any) -> Iterator[Json]:
        page = self.get(path, **parameters)
        yield page
        while link := next_link(page):
            page = self.get(link)
            yield page

    def collection(self, **options: Json) -> Json:
        """The name of a new one."""
        return self.post("/collections", {"id": f"c{next(_numbers)}", **options}, 201)["id"]

    def search(self, collection: str, status: int = 200, **parameters: Any) -> Json:
        return self.get(f"/collections/{collection}/items", status, **{"limit": 10000, **parameters})

    def features(self, collection: str, **parameters: Any) -> list[Json]:
        pages = self.pages(f"/collections/{collection}/items", **{"limit": 10000, **parameters})
        return [found for page in pages for found in page["features"]]

    def ids(self, collection: str, **parameters: Any) -> list[Json]:
        return sorted(found["id"] for found in self.features(collection, **parameters))

    def item(self, collection: str, feature_id: Json, status: int = 200, **parameters: Any) -> Json:
        return self.get(f"/collections/{collection}/items/{feature_id}", status, **parameters)

    def commit(self, *writes: Json, reads: Iterable[str] = (), status: int = 200, **options: Any) -> Json:
        return self.post("/transactions", {"reads": list(reads), "writes": list(writes)}, status, **options)

    def add(self, collection: str, *features: Json) -> Json:
        """Their ids."""
        return self.commit(*(insert(collection, new) for new in features))["ids"]

    def workspace(self, **options: Json) -> "Service":
        opened = self.post("/workspaces", {"name": "edit", **options}, 201)
        return Service(f"{self.url}/workspaces/{opened['id']}", self.token)
