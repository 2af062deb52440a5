"""GeoJSON geometry to and from ISO WKB, which keeps every bit. A missing height is NaN there."""

import math
import struct
from itertools import chain
from typing import Any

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
# By the first byte: a number, a position, and one with a height.
_FORMATS = [[struct.Struct(order + code) for code in ("I", "2d", "3d")] for order in "><"]


class UnknownType(ValueError):
    """Such as a curve, or anything with M values. The argument is its code."""


def from_wkb(wkb: bytes) -> Any:
    return _read(wkb, 0)[0]


def _read_positions(wkb: bytes, at: int, count: int, form: struct.Struct) -> tuple[Any, int]:
    end = at + count * form.size
    if end > len(wkb):
        raise struct.error("it ends early")
    if form.size == 24:
        return [p if p[2] == p[2] else p[:2] for p in form.iter_unpack(wkb[at:end])], end
    return list(form.iter_unpack(wkb[at:end])), end


def _read(wkb: bytes, at: int) -> tuple[Any, int]:
    """The geometry that starts there, and where it ends."""
    number, flat, raised = _FORMATS[wkb[at]]
    heights, code = divmod(number.unpack_from(wkb, at + 1)[0], WITH_HEIGHTS)
    if not POINT <= code <= COLLECTION or heights > 1:
        raise UnknownType(heights * WITH_HEIGHTS + code)
    name, form = TYPES[code - 1], raised if heights else flat
    if code == POINT:
        [position], at = _read_positions(wkb, at + 5, 1, form)
        empty = position[0] != position[0] and position[1] != position[1]
        return {"type": name, "coordinates": () if empty else position}, at
    [count] = number.unpack_from(wkb, at + 5)
    at += 9
    if code == LINE:
        parts, at = _read_positions(wkb, at, count, form)
        return {"type": name, "coordinates": parts}, at
    parts = []
    for _ in range(count):
        if code == POLYGON:
            part, at = _read_positions(wkb, at + 4, number.unpack_from(wkb, at)[0], form)
        else:
            part, at = _read(wkb, at)
        parts.append(part if code in (POLYGON, COLLECTION) else part["coordinates"])
    return {"type": name, "geometries" if code == COLLECTION else "coordinates": parts}, at


def members(geometry: Any) -> Any:
    return geometry.get("coordinates", geometry.get("geometries"))


def has_heights(geometry: Any) -> bool:
    return _has_heights(members(geometry))


def _has_heights(items: Any) -> bool:
    if not items:
        return False
    first = items[0]
    if isinstance(first, dict):
        return any(map(has_heights, items))
    if not isinstance(first, list | tuple):
        return len(items) == 3
    if first and not isinstance(first[0], list | tuple):
        return 3 in map(len, items)
    return any(map(_has_heights, items))


def _pack_path(path: Any, heights: bool) -> bytes:
    if heights:
        path = [p if len(p) == 3 else [*p, math.nan] for p in path]
    return struct.pack(f"<I{len(path) * (2 + heights)}d", len(path), *chain.from_iterable(path))


def _pack(code: int, items: Any, heights: bool) -> bytes:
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


def to_wkb(geometry: Any, heights: bool) -> bytes:
    return _pack(CODES[geometry["type"]], members(geometry), heights)
