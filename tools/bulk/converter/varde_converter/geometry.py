"""GeoJSON geometry to and from GDAL's, through WKB, which keeps every bit. A missing height is NaN there."""

import math
import struct
from itertools import chain

from osgeo import ogr

from .library import Json, Refusal, note

# By their codes in WKB, from 1.
TYPES = [
    "Point",
    "LineString",
    "Polygon",
    "MultiPoint",
    "MultiLineString",
    "MultiPolygon",
    "GeometryCollection",
]
CODES = {name: code for code, name in enumerate(TYPES, 1)}
POINT, LINE, POLYGON, COLLECTION = 1, 2, 3, 7
WITH_HEIGHTS = 1000

_HEAD, _COUNT = struct.Struct("<BI"), struct.Struct("<I")
_FLAT, _RAISED = struct.Struct("<2d"), struct.Struct("<3d")
_PLAIN = {code + extra for code in CODES.values() for extra in (0, WITH_HEIGHTS)}


def from_ogr(shape: ogr.Geometry) -> Json:
    wkb = shape.ExportToIsoWkb(ogr.wkbNDR)
    code = _HEAD.unpack_from(wkb)[1]
    if code not in _PLAIN or code % WITH_HEIGHTS == COLLECTION:
        wkb = _simplified(shape).ExportToIsoWkb(ogr.wkbNDR)
    return _read(wkb, 0)[0]


def _simplified(shape: ogr.Geometry) -> ogr.Geometry:
    if shape.IsMeasured():
        note("M values are not stored")
        shape.SetMeasured(False)
    if shape.HasCurveGeometry():
        note("curves are stored as lines")
        shape = shape.GetLinearGeometry()
    kind = ogr.GT_Flatten(shape.GetGeometryType())
    if kind == ogr.wkbTriangle:
        return ogr.ForceToPolygon(shape)
    if kind in (ogr.wkbTIN, ogr.wkbPolyhedralSurface):
        return ogr.ForceToMultiPolygon(shape)
    return shape


def _read_positions(wkb: bytes, at: int, count: int, heights: bool) -> tuple[Json, int]:
    end = at + count * (24 if heights else 16)
    if heights:
        return [p if p[2] == p[2] else p[:2] for p in _RAISED.iter_unpack(wkb[at:end])], end
    return list(_FLAT.iter_unpack(wkb[at:end])), end


def _read(wkb: bytes, at: int) -> tuple[Json, int]:
    """The geometry that starts there, and where it ends."""
    heights, code = divmod(_HEAD.unpack_from(wkb, at)[1], WITH_HEIGHTS)
    if code > COLLECTION:
        raise Refusal(f"its geometry holds a {ogr.GeometryTypeToName(code)}, which cannot be stored")
    name = TYPES[code - 1]
    if code == POINT:
        [position], at = _read_positions(wkb, at + 5, 1, heights)
        empty = position[0] != position[0] and position[1] != position[1]
        return {"type": name, "coordinates": () if empty else position}, at
    [count] = _COUNT.unpack_from(wkb, at + 5)
    at += 9
    if code == LINE:
        parts, at = _read_positions(wkb, at, count, heights)
        return {"type": name, "coordinates": parts}, at
    parts = []
    for _ in range(count):
        if code == POLYGON:
            part, at = _read_positions(wkb, at + 4, _COUNT.unpack_from(wkb, at)[0], heights)
        else:
            part, at = _read(wkb, at)
        parts.append(part if code in (POLYGON, COLLECTION) else part["coordinates"])
    return {"type": name, "geometries" if code == COLLECTION else "coordinates": parts}, at


def _members(geometry: Json) -> Json:
    return geometry.get("coordinates", geometry.get("geometries"))


def has_heights(geometry: Json) -> bool:
    return _has_heights(_members(geometry))


def _has_heights(items: Json) -> bool:
    if not items:
        return False
    first = items[0]
    if isinstance(first, dict):
        return any(map(has_heights, items))
    if not isinstance(first, list):
        return len(items) == 3
    if first and not isinstance(first[0], list):
        return 3 in map(len, items)
    return any(map(_has_heights, items))


def _pack_path(path: Json, heights: bool) -> bytes:
    if heights:
        path = [p if len(p) == 3 else [*p, math.nan] for p in path]
    return struct.pack(f"<I{len(path) * (2 + heights)}d", len(path), *chain.from_iterable(path))


def _pack(code: int, items: Json, heights: bool) -> bytes:
    head = _HEAD.pack(1, code + WITH_HEIGHTS * heights)
    if code == POINT:
        return head + _pack_path([items or [math.nan, math.nan]], heights)[4:]
    if code == LINE:
        return head + _pack_path(items, heights)
    if code == POLYGON:
        parts = [_pack_path(ring, heights) for ring in items]
    elif code == COLLECTION:
        parts = [to_wkb(part, heights) for part in items]
    else:
        parts = [_pack(code - 3, part, heights) for part in items]
    return b"".join([head, _COUNT.pack(len(parts)), *parts])


def to_wkb(geometry: Json, heights: bool) -> bytes:
    return _pack(CODES[geometry["type"]], _members(geometry), heights)


def to_wkt(geometry: Json) -> str:
    """GDAL's own WKT rounds the numbers. WKT cannot leave out only some heights, so that gives WKB in hex."""
    heights = has_heights(geometry)

    def text(items: Json) -> str:
        if isinstance(items, dict):
            return f"{items['type'].upper()}{' Z' * heights} {part(_members(items))}"
        if items and not isinstance(items[0], list | dict):
            return " ".join(map(repr, items)) + " nan" * (heights and len(items) == 2)
        return part(items)

    def part(items: Json) -> str:
        if not items:
            return "EMPTY"
        return f"({','.join(map(text, items)) if isinstance(items[0], list | dict) else text(items)})"

    wkt = text(geometry)
    return to_wkb(geometry, heights).hex() if "nan" in wkt else wkt
