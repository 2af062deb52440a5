"""Searches and short transactions, on the live map or in a workspace."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from json import dumps
from typing import Any, cast
from urllib.parse import quote

from .errors import Conflict, NotFound, OutcomeUnknown, VardeError
from .joints import Parting, joint_headers
from .pages import MEDIA_TYPE, VERSION, Page, read_page
from .routing import key_of
from .transport import Transport, Tries, back_off, encoded, next_cursor
from .values import (
    BBox,
    Commit,
    Count,
    Feature,
    FeatureId,
    Features,
    Geometry,
    Json,
    Point,
    as_geojson,
    as_wkt,
)

_PAGE = 10_000
_CRS_PARAMETERS = ("crs", "bbox-crs", "filter-crs")
_ANY = "any version"  # Not None, which is the `etag` of a feature that has none.


def _key_of_first_vertex(geometry: Json | None) -> int | None:
    position = geometry.get("coordinates", ()) if geometry else ()
    while len(position) > 0 and hasattr(position[0], "__len__"):
        position = position[0]
    return key_of(position[0], position[1]) if len(position) >= 2 else None


def _narrowed(filter: str | None, intersects: Geometry | None) -> str | None:
    if shape := as_geojson(intersects):
        return f"S_INTERSECTS(geometry,{as_wkt(shape)})" + (f" AND ({filter})" if filter else "")
    return filter


def _key_of_centre(bbox: BBox | None) -> int | None:
    return None if bbox is None else key_of((bbox[0] + bbox[2]) / 2, (bbox[1] + bbox[3]) / 2)


def _name_list(names: Sequence[str]) -> str:
    is_plain = all(name and "," not in name and not name.startswith('["') for name in names)
    return ",".join(names) if is_plain else dumps(list(names))


def _east_and_north(point: Point | Geometry) -> Point:
    if isinstance(point, Mapping) or hasattr(point, "__geo_interface__"):
        shape = as_geojson(cast("Geometry", point))
        if not shape or shape["type"] != "Point" or len(shape["coordinates"]) < 2:
            raise ValueError("near must be a point")
        point = shape["coordinates"][:2]
    east, north = cast("Point", point)
    return float(east), float(north)


def _sources(joined_from: Iterable[FeatureId] | None, split_from: FeatureId | None = None) -> Json:
    if isinstance(joined_from, str):
        raise ValueError("joined_from is a list of ids, not one id")
    members = {"splitFrom": split_from, "joinedFrom": None if joined_from is None else list(joined_from)}
    return {name: value for name, value in members.items() if value is not None}


class _Reader:
    _is_for_a_commit = False

    def __init__(self, transport: Transport, root: str, crs: str | None) -> None:
        self._transport = transport
        self._root = root
        self._crs = str(crs).strip("<>[] ") if crs else None
        self._wire_crs = self._crs and f"{self._crs}:xy"  # East first.

    def search(
        self,
        collection: str,
        bbox: BBox | None = None,
        *,
        intersects: Geometry | None = None,
        near: Point | Geometry | None = None,
        filter: str | None = None,
        properties: Sequence[str] | None = None,
        limit: int | None = None,
        snapshot: str | None = None,
        track: bool = True,
    ) -> Features:
        """Every match, or the first `limit`, from one snapshot.

        With `near`, a point, they come nearest first, each with its `distance`. `filter` is CQL2 text. Naming
        only the `properties` that you need makes conflicts rarer. In a workspace, `track=False` looks without
        depending on the answer.
        """
        pages = self.pages(
            collection,
            bbox,
            near=near,
            filter=_narrowed(filter, intersects),
            properties=properties,
            limit=limit,
            snapshot=snapshot,
            track=track,
        )
        answer = next(pages)
        for page in pages:
            answer += page
            answer.receipt = page.receipt
        return answer

    def pages(
        self,
        collection: str,
        bbox: BBox | None = None,
        *,
        near: Point | Geometry | None = None,
        filter: str | None = None,
        properties: Sequence[str] | None = None,
        limit: int | None = None,
        snapshot: str | None = None,
        track: bool = True,
        page_size: int = _PAGE,
    ) -> Iterator[Features]:
        """As search(), a page at a time, for answers too large to hold."""
        query = self._area_query(bbox, filter) | {"snapshot": snapshot, "track": None if track else "false"}
        if properties is not None:
            query["properties"] = properties if isinstance(properties, str) else _name_list(properties)
        key = _key_of_centre(bbox)
        if near is not None:
            east, north = _east_and_north(near)
            query |= {"near": f"{east!r},{north!r}", "near-crs": self._wire_crs, "etags": "true"}
            key = key_of(east, north)
        receipt = None
        while True:
            query["limit"] = page_size if limit is None else min(limit, page_size)
            read = self._page(collection, query, key)
            page = Features(read.features, read.snapshot, read.receipt, self._crs)
            if track or not self._root:
                self._note_read(page.receipt, receipt, key)
            receipt, query["cursor"] = page.receipt, read.cursor
            limit = None if limit is None else limit - len(page)
            yield page
            if query["cursor"] is None or limit == 0:
                return

    def count(
        self,
        collection: str,
        bbox: BBox | None = None,
        *,
        intersects: Geometry | None = None,
        filter: str | None = None,
        snapshot: str | None = None,
        track: bool = True,
    ) -> Count:
        """How many features search() would give."""
        query = self._area_query(bbox, _narrowed(filter, intersects))
        query |= {"snapshot": snapshot, "track": None if track else "false"}
        path, key = f"{self._collection(collection)}/count", _key_of_centre(bbox)
        json = self._transport.send("GET", path, query=query, near=key).checked()
        count = Count(json["count"])
        count.snapshot, count.receipt = json["snapshot"], json["receipt"]
        if track or not self._root:
            self._note_read(count.receipt, None, key)
        return count

    def get(self, collection: str, id: FeatureId, *, track: bool = True) -> Feature | None:
        path = f"{self._items(collection)}/{quote(str(id), safe='')}"
        query = {"crs": self._wire_crs, "track": None if track else "false"}
        reply = self._transport.send("GET", path, query=query)
        receipt = reply.headers.get("Varde-Receipt")
        # Without a receipt it is the collection or the workspace that is missing.
        absent = reply.status == 404 and receipt
        feature = None if absent else Feature.parse(reply.checked() | {"etag": reply.headers["ETag"]})
        if track or not self._root:
            self._note_read(receipt, None, _key_of_first_vertex(feature.geometry) if feature else None)
        return feature

    def _page(self, collection: str, query: dict[str, object], near: int | None) -> Page:
        # Later pages and snapshots are the leader's, and so is what a commit will rest on.
        is_any = not (self._root or self._is_for_a_commit or query["snapshot"] or query.get("cursor"))
        send = partial(self._transport.send, "GET", self._items(collection), near=near, any_replica=is_any)
        if "near" not in query:  # Only GeoJSON has distances.
            named = query | dict.fromkeys(
                _CRS_PARAMETERS, self._wire_crs or "OGC:CRS84"
            )  # Or it is as stored.
            reply = send(query=named, headers={"Accept": MEDIA_TYPE})
            reply.checked()
            if reply.body.startswith(VERSION):  # Release 0.1.0 has only the version before.
                return read_page(reply.body)
        json = send(query=query).checked()
        features = [Feature.parse(feature) for feature in json["features"]]
        return Page(features, json["snapshot"], json["receipt"], next_cursor(json))

    def _area_query(self, bbox: BBox | None, filter: str | None) -> dict[str, object]:
        edges = None if bbox is None else ",".join(repr(float(edge)) for edge in bbox)
        return {
            "bbox": edges,
            "filter": filter,
            **dict.fromkeys(_CRS_PARAMETERS, self._wire_crs),
        }

    def _collection(self, name: str) -> str:
        return f"{self._root}/collections/{quote(name, safe='')}"

    def _items(self, collection: str) -> str:
        return f"{self._collection(collection)}/items"

    def _note_read(self, receipt: str, replaces: str | None, near: int | None) -> None:
        pass


class Transaction(_Reader):
    """Commits its writes only if everything that it read still stands. Its reads do not see its writes."""

    _is_for_a_commit = True

    def __init__(self, transport: Transport, root: str, crs: str | None) -> None:
        super().__init__(transport, root, crs)
        self._receipts: list[str] = []
        self._writes: list[str] = []  # As JSON, since the caller may change what it has passed.
        self._near: int | None = None
        self._tries = Tries()
        self._sent: str | None = None  # A repeat is recognised by its key and its body.
        self._joints: dict[str, str] = {}
        self._is_committed = False

    @property
    def receipts(self) -> list[str]:
        """Of all that it has read. They are plain text and do not expire, so they can be saved for later."""
        return list(self._receipts)

    def depend_on(self, *receipts: str) -> None:
        """Adds reads that were made earlier, perhaps by another program."""
        self._receipts += receipts

    def insert(
        self,
        collection: str,
        geometry: Geometry | None,
        properties: Mapping[str, Any] | None = None,
        *,
        id: FeatureId | None = None,
        split_from: FeatureId | None = None,
        joined_from: Iterable[FeatureId] | None = None,
    ) -> None:
        """`id` is for collections whose ids clients choose.

        Here and below, `split_from` and `joined_from` name the features whose ground it takes. This
        transaction must reshape or delete them. Without either, the server goes by where it lies.
        """
        feature = self._feature(id, geometry, properties)
        self._write("insert", collection, feature=feature, **_sources(joined_from, split_from))

    def upsert(
        self,
        collection: str,
        id: FeatureId,
        geometry: Geometry | None,
        properties: Mapping[str, Any] | None = None,
    ) -> None:
        """Inserts or replaces, in a collection whose ids clients choose."""
        self._write("upsert", collection, feature=self._feature(id, geometry, properties))

    def replace(
        self,
        collection: str,
        id: FeatureId,
        geometry: Geometry | None,
        properties: Mapping[str, Any],
        *,
        if_match: str | None = _ANY,
        joined_from: Iterable[FeatureId] | None = None,
    ) -> None:
        """Here and below, commit() raises Stale unless the feature's `etag` is still `if_match`.

        A feature without an ETag cannot be checked, so `if_match=None` raises ValueError.
        """
        feature = self._feature(id, geometry, properties)
        self._write("replace", collection, if_match, id=id, feature=feature, **_sources(joined_from))

    def update(
        self,
        collection: str,
        id: FeatureId,
        properties: Mapping[str, Any] | None = None,
        *,
        geometry: Geometry | None = None,
        if_match: str | None = _ANY,
        joined_from: Iterable[FeatureId] | None = None,
    ) -> None:
        """Merges `properties`, where None removes one, and replaces the geometry if one is given."""
        patch = {"properties": dict(properties or {}), "geometry": as_geojson(geometry)}
        patch = {name: part for name, part in patch.items() if part}
        self._write("update", collection, if_match, id=id, patch=patch, **_sources(joined_from))

    def delete(self, collection: str, id: FeatureId, *, if_match: str | None = _ANY) -> None:
        self._write("delete", collection, if_match, id=id)

    def commit(self, *, part_ends: Parting = False, seen: str | None = None) -> Commit:
        """Raises Conflict. After OutcomeUnknown, call it again: it applies at most once.

        The rest is for the rule of joints. `seen` is the snapshot that it was drawn on, if it has no reads.
        """
        if self._sent is None:
            self._joints = joint_headers(part_ends, seen)
            self._sent = f'{{"reads":{encoded(self._receipts)},"writes":[{",".join(self._writes)}]}}'
        headers = self._joints | ({"Content-Crs": self._wire_crs} if self._wire_crs else {})
        try:
            reply = self._transport.send(
                "POST",
                f"{self._root}/transactions",
                self._sent,
                headers=headers,
                near=self._near,
                tries=self._tries,
            )
            if reply.status >= 300 and not self._is_committed:
                self._tries = Tries()  # Or the cluster would repeat this refusal.
            json = reply.checked()
        except OutcomeUnknown as error:
            error.retry = self.commit
            raise
        except VardeError:
            self._sent = None
            raise
        self._is_committed = True
        return Commit(json["commit"], json["ids"])

    def _feature(
        self, id: FeatureId | None, geometry: Geometry | None, properties: Mapping[str, Any] | None
    ) -> Json:
        shape = as_geojson(geometry)
        self._near = self._near or _key_of_first_vertex(shape)
        return {"type": "Feature", "id": id, "geometry": shape, "properties": dict(properties or {})}

    def _write(self, op: str, collection: str, if_match: str | None = _ANY, **members: object) -> None:
        if if_match is None:
            raise ValueError("if_match is None: get() the feature for its ETag, or leave if_match out")
        if self._is_committed:
            raise ValueError("this transaction has been committed: begin() another")
        if self._tries.in_doubt:
            raise ValueError("this transaction may have been committed: call commit() again to find out")
        if if_match != _ANY:
            members["ifMatch"] = if_match
        self._writes.append(encoded(dict(members, op=op, collection=collection)))
        self._sent = None

    def _note_read(self, receipt: str, replaces: str | None, near: int | None) -> None:
        if replaces is not None:
            self._receipts.remove(replaces)
        self._receipts.append(receipt)
        self._near = self._near or near


class Map(_Reader):
    def begin(self, receipts: Iterable[str] = ()) -> Transaction:
        """The server holds nothing for it, so it may simply be dropped. `receipts` are as for depend_on()."""
        transaction = Transaction(self._transport, self._root, self._crs)
        transaction.depend_on(*([receipts] if isinstance(receipts, str) else receipts))
        return transaction

    def transact(self, edit: Callable[[Transaction], object], *, attempts: int = 20) -> Commit:
        """Runs `edit` and commits what it wrote. After a conflict it runs it again on the newer map, so
        `edit` should have no other effects."""
        for attempt in range(1, attempts):
            try:
                return self._attempt(edit)
            except Conflict:
                back_off(attempt)
        return self._attempt(edit)

    def fill(self, collection: str) -> int:
        """Gives older features the UUIDs and measures that they lack, and returns how many lacked one."""
        generated = self._transport.send("GET", self._collection(collection)).checked().get("generated", {})
        fields = [name for name, kind in generated.items() if kind in ("uuid", "length", "area")]
        if not fields:
            return 0
        lacking = " OR ".join('"{}" IS NULL'.format(name.replace('"', '""')) for name in fields)

        def touch(ids: list[FeatureId]) -> int:
            transaction = self.begin()
            for id in ids:
                transaction.update(collection, id)
            try:
                transaction.commit()
            except NotFound:  # One has been deleted meanwhile.
                return 0 if len(ids) == 1 else touch(ids[::2]) + touch(ids[1::2])
            return len(ids)

        pages = self.pages(collection, filter=lacking, properties=fields, track=False, page_size=1000)
        return sum(touch([feature.id for feature in page]) for page in pages if page)

    def _attempt(self, edit: Callable[[Transaction], object]) -> Commit:
        transaction = self.begin()
        edit(transaction)
        return transaction.commit()
