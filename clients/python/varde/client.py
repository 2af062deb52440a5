"""The live map, and the way to everything else."""

from __future__ import annotations

import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Literal
from urllib.parse import quote

from .definitions import Definitions
from .history import History
from .joints import Parting
from .map import Map
from .mirror import Mirror
from .offline import Synced, check_out, synchronise
from .pins import Pin, release_after_block
from .transport import Transport, next_cursor
from .values import BBox, Change, Changes, FeatureId, Json, Keep
from .workspace import Resolver, Workspace


def _edges(bbox: BBox | None) -> list[float] | None:
    """JSON cannot hold the array that GeoPandas gives as `total_bounds`."""
    return None if bbox is None else [float(edge) for edge in bbox]


class Client(Definitions, History, Map):
    """Give it the addresses of one or more nodes; it learns the rest. Threads may share it.

    crs: of the coordinates that go in and come out, such as "EPSG:25833". By default longitude, latitude.
        East always comes first, as in Shapely and GeoPandas, whatever the system's official order.
    token, ca_file: an account's token and a certificate authority. By default VARDE_TOKEN and VARDE_CA.
        For tokens that expire, pass a function that gives the current one. It is called for each request.
    session: another client's `session`, to see all that it saw.
    patience: for how many seconds to go on retrying a request.
    route: False keeps to the given addresses, as behind a proxy.
    """

    def __init__(
        self,
        *urls: str,
        crs: str | None = None,
        token: str | Callable[[], str] | None = None,
        ca_file: str | None = None,
        session: str = "",
        patience: float = 30,
        route: bool = True,
    ) -> None:
        token = os.environ.get("VARDE_TOKEN") if token is None else token
        ca_file = os.environ.get("VARDE_CA") if ca_file is None else ca_file
        super().__init__(Transport(urls, {}, ca_file or None, patience, route, token or ""), "", crs)
        self._transport.session = session

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @property
    def session(self) -> str:
        """Stands for everything that this client has read or written."""
        return self._transport.session

    @property
    def resends(self) -> dict[str, int]:
        """How often a request was sent again, by the code of the error that caused it."""
        return dict(self._transport.resends.causes)

    def cluster(self) -> Json:
        return self._get("/cluster")

    def collections(self) -> list[str]:
        return [collection["id"] for collection in self._get("/collections")["collections"]]

    def describe(self, collection: str) -> Json:
        return self._get(self._collection(collection))

    def create_collection(
        self,
        name: str,
        *,
        ids: Literal["server", "client"] = "server",
        storage_crs: str | None = None,
        history_seconds: float | None = None,
    ) -> None:
        self._create(
            "/collections",
            {"id": name, "ids": ids, "storageCrs": storage_crs, "historySeconds": history_seconds},
        )

    def pin(self, bbox: BBox | None = None, *, seconds: float | None = None) -> Pin:
        """Pins the present, for 30 days by default. With a `bbox`, history is kept only there."""
        body = {"bbox": _edges(bbox), "seconds": seconds}
        return Pin(self._transport, self._create("/snapshots", body, {"bbox-crs": self._wire_crs}))

    def pins(self) -> list[Pin]:
        return [Pin(self._transport, one) for one in self._get("/snapshots")["snapshots"]]

    @contextmanager
    def snapshot(self, bbox: BBox | None = None) -> Iterator[str]:
        """Pins the present while the block runs. Pass what it yields as `snapshot=`."""
        pin = self.pin(bbox)
        try:
            yield pin.snapshot
        finally:
            release_after_block(pin.release)

    def mirror(
        self, collections: str | Sequence[str], bbox: BBox | None = None, *, filter: str | None = None
    ) -> Mirror:
        """Downloads an area. Its sync() then keeps the copy in step, also after days without a link."""
        return Mirror(self, [collections] if isinstance(collections, str) else collections, bbox, filter)

    def checkout(
        self,
        path: str | os.PathLike[str],
        collections: str | Sequence[str],
        bbox: BBox | None = None,
        *,
        filter: str | None = None,
    ) -> Synced:
        """Writes one snapshot of an area to a new GeoPackage, in the coordinates that are stored."""
        names = [collections] if isinstance(collections, str) else list(collections)
        area = self._area_query(bbox, filter)
        crs = area.pop("crs") or "OGC:CRS84"
        return check_out(self._transport, os.fspath(path), names, area | {"bbox-crs": crs, "filter-crs": crs})

    def sync(
        self,
        path: str | os.PathLike[str],
        keep: Resolver = "merge",
        *,
        answers: Mapping[tuple[str, FeatureId], Keep] | None = None,
        reviewers: Sequence[str] | None = None,
        file_coordinates: bool = False,
        part_ends: Parting = False,
    ) -> Synced:
        """Lands a checkout's edits as one commit, and brings in the map's changes. Repeat it after any error.

        Conflict lists the clashes that are left. `answers` is for those of the last listing, by collection
        and id, and `keep` for all others. If the edits need approval, they wait in a workspace that
        `reviewers` may see, by default those of the edits that wait or else all. A later sync() lands them.
        Clashes are in the client's `crs`, unless you ask for the `file_coordinates`.
        """
        named = {(collection, str(id)): answer for (collection, id), answer in (answers or {}).items()}
        shared = None if reviewers is None else list(reviewers)
        crs = None if file_coordinates else self._crs or "OGC:CRS84"
        with self._transport.following_restores():
            return synchronise(self._transport, os.fspath(path), keep, named, shared, crs, part_ends)

    def changes(
        self,
        collections: str | Sequence[str],
        since: str,
        bbox: BBox | None = None,
        *,
        filter: str | None = None,
        until: str | None = None,
        net: bool = False,
    ) -> Changes:
        """What has been committed to an area after `since`: an earlier `resume`, a timestamp or "now".

        With `net` it gives only the difference, and `since` may be an old snapshot that is pinned.
        To keep a copy in step, use mirror().
        """
        query = self._area_query(bbox, filter) | {
            "collections": collections if isinstance(collections, str) else ",".join(collections),
            "since": since,
            "until": until,
            "net": "true" if net else None,
        }
        changes: list[Change] = []
        while True:
            page = self._transport.send("GET", "/changes", query=query).checked()
            changes += (
                Change.parse(commit, one, net) for commit in page["commits"] for one in commit["changes"]
            )
            query["cursor"] = next_cursor(page)
            if query["cursor"] is None:
                return Changes(changes, page["upTo"], page.get("resume"))

    def follow(
        self,
        collections: str | Sequence[str],
        since: str,
        bbox: BBox | None = None,
        *,
        filter: str | None = None,
        every: float = 1,
    ) -> Iterator[Changes]:
        """Polls changes() for ever, and yields each answer. After an empty one it waits `every` seconds."""

        def poll(resume: str) -> Iterator[Changes]:
            while True:
                changes = self.changes(collections, resume, bbox, filter=filter)
                resume, idle = changes.resume, not changes
                yield changes
                if idle:
                    time.sleep(every)

        # "now" is the time of this call, and not that of the loop's first round.
        return poll(self.changes(collections, since, bbox, filter=filter).resume if since == "now" else since)

    def open_workspace(
        self, name: str, bbox: BBox | None = None, *, track: Mapping[str, Any] | None = None
    ) -> Workspace:
        """`track` limits which reads become dependencies, by "collections", "fields" and "area"."""
        if track is not None:
            track = {key: _edges(value) if key == "area" else value for key, value in track.items()}
        body = {"name": name, "bbox": _edges(bbox), "track": track}
        opened = self._create("/workspaces", body, {"bbox-crs": self._wire_crs})
        return Workspace(self._transport, opened, self._crs)

    def workspace(self, id: str) -> Workspace:
        return Workspace(self._transport, self._get(f"/workspaces/{quote(id, safe='')}"), self._crs)

    def workspaces(self) -> list[Workspace]:
        return [Workspace(self._transport, one, self._crs) for one in self._get("/workspaces")["workspaces"]]

    def working_in(self, bbox: BBox) -> list[Json]:
        """Everyone's workspaces in a box of longitude and latitude, whatever the client's `crs`."""
        query = {"bbox": self._area_query(bbox, None)["bbox"]}
        return list(self._transport.send("GET", "/workspaces", query=query).checked()["workspaces"])

    def _get(self, path: str) -> Json:
        return self._transport.send("GET", path).checked()

    def _create(self, path: str, body: Json, query: Json | None = None) -> Json:
        given = {name: value for name, value in body.items() if value is not None}
        return self._transport.send("POST", path, given, query=query).checked()
