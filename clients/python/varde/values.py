"""What searches, commits and reviews return."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain
from typing import TYPE_CHECKING, Any, Literal, Protocol

from . import packed
from .wkb import has_heights, to_wkb

if TYPE_CHECKING:
    from geopandas import GeoDataFrame
    from shapely.geometry.base import BaseGeometry

Json = dict[str, Any]
FeatureId = str | int
BBox = tuple[float, float, float, float]  # West, south, east, north.
Point = tuple[float, float]  # East, north.
Keep = Literal["merge", "mine", "theirs"]


class HasGeoInterface(Protocol):
    @property
    def __geo_interface__(self) -> Mapping[str, Any]: ...


Geometry = Mapping[str, Any] | HasGeoInterface  # GeoJSON, or a Shapely geometry.


def as_geojson(geometry: Geometry | None) -> Json | None:
    if geometry is None:
        return None
    return dict(geometry if isinstance(geometry, Mapping) else geometry.__geo_interface__)


def as_wkt(geometry: Mapping[str, Any]) -> str:
    """Unlike Shapely's own WKT, it keeps every digit."""

    def nested(items: Any) -> str:
        if len(items) == 0:
            return "EMPTY"
        if not hasattr(items[0], "__len__"):
            return " ".join(repr(float(number)) for number in items)
        return f"({','.join(map(nested, items))})"

    if geometry["type"] == "GeometryCollection":
        parts = ",".join(map(as_wkt, geometry["geometries"]))
        return f"GeometryCollection {f'({parts})' if parts else 'EMPTY'}"
    coordinates = geometry["coordinates"]
    if geometry["type"] == "Point" and len(coordinates) > 0:
        coordinates = [coordinates]
    return f"{geometry['type']} {nested(coordinates)}"


@dataclass(frozen=True)
class Feature:
    id: FeatureId
    geometry: Json | None
    properties: Json
    etag: str | None = field(default=None, compare=False)  # For `if_match`. A difference has none.
    distance: float | None = field(default=None, compare=False)  # In metres, from a search with `near`.

    @staticmethod
    def parse(json: Json) -> Feature:
        return Feature(
            json["id"], json["geometry"], json["properties"] or {}, json.get("etag"), json.get("distance")
        )

    @staticmethod
    def written_by(commit: str, json: Json) -> Feature:
        return Feature.parse({"etag": f'"{commit}"'} | json)

    @staticmethod
    def from_row(id: FeatureId, geometry: bytes, properties: Json, etag: str) -> Feature:
        """Its geometry becomes GeoJSON when it is first asked for."""
        feature = object.__new__(Feature)
        fields = feature.__dict__
        fields["id"], fields["_packed"], fields["properties"], fields["etag"] = id, geometry, properties, etag
        return feature

    def with_geometry_from(self, make: Callable[[], Json]) -> Feature:
        """That is called when the geometry is first asked for."""
        feature = object.__new__(Feature)
        vars(feature).update(id=self.id, properties=self.properties, etag=self.etag, _make=make)
        return feature

    if not TYPE_CHECKING:  # Or a checker would accept any name.

        def __getattr__(self, name: str) -> Json | None:
            if name != "geometry":
                raise AttributeError(f"a Feature has no attribute {name!r}")
            make = vars(self).get("_make")
            return vars(self).setdefault(name, make() if make else packed.as_geojson(self._packed))

    @property
    def shape(self) -> BaseGeometry | None:
        """The geometry in Shapely. If only some vertices have a height, the others get NaN."""
        from shapely.geometry import shape

        return None if self.geometry is None else shape(_with_even_heights(self.geometry))

    @property
    def __geo_interface__(self) -> Json:
        return {"type": "Feature", "id": self.id, "geometry": self.geometry, "properties": self.properties}


def _with_even_heights(geometry: Json) -> Json:
    if "geometries" in geometry:
        return {**geometry, "geometries": [_with_even_heights(part) for part in geometry["geometries"]]}

    def is_position(nested: Sequence[Any]) -> bool:
        return len(nested) > 0 and not hasattr(nested[0], "__len__")

    def lengths(nested: Sequence[Any]) -> set[int]:
        return {len(nested)} if is_position(nested) else set().union(*map(lengths, nested))

    def padded(nested: Sequence[Any]) -> list[Any]:
        return [*nested, math.nan][:3] if is_position(nested) else [padded(part) for part in nested]

    coordinates = geometry["coordinates"]
    return {**geometry, "coordinates": padded(coordinates)} if len(lengths(coordinates)) > 1 else geometry


@lru_cache
def _crs_named(name: str) -> object:
    import pyproj

    return pyproj.CRS(name)


class Features(list[Feature]):
    """An answer from one snapshot. The receipt covers it and any pages before it."""

    def __init__(self, features: Iterable[Feature], snapshot: str, receipt: str, crs: str | None) -> None:
        super().__init__(features)
        self.snapshot = snapshot
        self.receipt = receipt
        self.crs = crs

    def to_wkb(self) -> list[bytes | None]:
        """Each geometry as ISO WKB, or None if there is none. Needs NumPy."""

        def slowly(geometry: Json | None) -> bytes | None:
            return to_wkb(geometry, has_heights(geometry)) if geometry else None

        return [
            text if text and not text[4] else slowly(feature.geometry)  # ISO has no flag for heights.
            for feature, text in zip(self, self._packed_as_wkb(), strict=True)
        ]

    def _packed_as_wkb(self) -> list[bytes | None]:
        """A geometry that has been asked for may have been changed since, and gives None."""
        return packed.as_wkb(
            [None if "geometry" in fields else fields["_packed"] for fields in map(vars, self)]
        )

    def to_geopandas(self) -> GeoDataFrame:
        """Indexed by id. Integers with gaps, or too long for a float beside fractions, are kept as objects.

        A property named "geometry" becomes the column "geometry_".
        """
        import geopandas
        import numpy
        import pandas

        def column(name: str) -> object:
            values = [row.get(name) for row in rows]
            types = set(map(type, values))
            longest = max(abs(value) for value in values if type(value) is int) if int in types else 0
            if {int, type(None)} <= types or longest >= (2**63 if types == {int} else 2**53):
                return numpy.fromiter(values, object, len(values))
            return values

        wkb = self._packed_as_wkb()
        shapes = geopandas.array.from_wkb(wkb, crs=_crs_named(self.crs or "OGC:CRS84"))
        for index, text in enumerate(wkb):
            # Not by way of WKB, from which GEOS leaves out every height if the first is NaN.
            if text is None and (shape := self[index].shape) is not None:
                shapes[index] = shape
        rows = [feature.properties for feature in self]
        columns = {name: column(name) for name in dict.fromkeys(chain.from_iterable(rows))}
        if "geometry" in columns:
            name = "geometry_"
            while name in columns:
                name += "_"
            columns[name] = columns.pop("geometry")
        ids = pandas.Index([feature.id for feature in self], name="id")
        return geopandas.GeoDataFrame(columns | {"geometry": shapes}, index=ids)


class Count(int):
    """How many features matched at one snapshot. The receipt stands while the same ones do."""

    snapshot: str
    receipt: str


@dataclass(frozen=True)
class Commit:
    timestamp: str
    ids: list[FeatureId]  # One for each write.


@dataclass(frozen=True)
class Ties:
    """What a split or a join made of a feature."""

    split_from: FeatureId | None = None
    joined_from: tuple[FeatureId, ...] = ()
    passed_to: tuple[FeatureId, ...] = ()  # Those that took its ground, or some of it.

    @staticmethod
    def parse(json: Json) -> Ties | None:
        ties = Ties(json.get("splitFrom"), tuple(json.get("joinedFrom", ())), tuple(json.get("passedTo", ())))
        return None if ties == Ties() else ties


@dataclass(frozen=True)
class Change:
    """A feature that "left" still exists, but outside the box or the filter. "removed" may be either."""

    commit: str
    authors: list[str]
    collection: str
    id: FeatureId
    change: Literal["put", "deleted", "left", "removed"]
    feature: Feature | None  # For "put".
    message: str | None = None  # Of its commit.
    ties: Ties | None = None

    @staticmethod
    def parse(commit: Json, json: Json, net: bool = False) -> Change:
        feature = None
        if given := json.get("feature"):  # Nodes of 0.3.0 send no ETags.
            feature = (
                Feature.parse(given | {"etag": json.get("etag")})
                if net
                else Feature.written_by(commit["commit"], given)
            )
        return Change(
            commit["commit"],
            commit["authors"],
            json["collection"],
            json["id"],
            json["change"],
            feature,
            commit.get("message"),
            Ties.parse(json),
        )


class Changes(list[Change]):
    """In order of commit. A copy that has applied them all equals a search at `up_to`.

    Go on from `resume`, which is the same time, but which no other cluster accepts.
    """

    def __init__(self, changes: Iterable[Change], up_to: str, resume: str | None = None) -> None:
        super().__init__(changes)
        self.up_to = up_to
        self.resume = resume or up_to


@dataclass(frozen=True)
class Clash:
    """Someone else's change to a feature that was read or written. Only a workspace's have the versions."""

    collection: str
    id: FeatureId
    change: Literal["inserted", "updated", "deleted"]
    base: Feature | None
    mine: Feature | None
    theirs: Feature | None
    merged: Feature | None = None  # What "merge" and "mine" produce.
    contested: tuple[str, ...] = ()  # JSON Pointers to what both sides changed differently.
    # The other features that splits or joins tie to it. They take its answer, and add to `contested`.
    # Last come those that references tie to it, with only `theirs` and `merged`, and `is_related`.
    pieces: tuple[Clash, ...] = ()
    is_related: bool = False
    more_related: int = 0  # That are not listed.
    # The collections and ids of other clashes. If those are answered "theirs", the result is the last.
    depends_on: tuple[tuple[str, FeatureId], ...] = ()
    merged_otherwise: Feature | None = None

    @staticmethod
    def parse(json: Json, is_related: bool = False) -> Clash:
        base, mine, theirs, merged, otherwise = (
            Feature.parse(json[name]) if json.get(name) else None
            for name in ("base", "mine", "theirs", "merged", "mergedOtherwise")
        )
        contested = tuple(json.get("contested", ()))
        collection = json["collection"]
        change = json.get("change", "deleted" if not theirs else "updated" if base else "inserted")
        pieces = tuple(Clash.parse(one | {"collection": collection}) for one in json.get("pieces", ()))
        pieces += tuple(Clash.parse(one, is_related=True) for one in json.get("related", ()))
        causes = tuple((one["collection"], one["id"]) for one in json.get("dependsOn", ()))
        references = is_related, json.get("moreRelated", 0), causes, otherwise
        return Clash(
            collection, json["id"], change, base, mine, theirs, merged, contested, pieces, *references
        )


@dataclass(frozen=True)
class Review:
    """Every clash of a workspace up to one moment."""

    up_to: str
    clashes: list[Clash]
