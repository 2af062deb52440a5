"""Values and geometries as the cells of a GeoPackage, and how to tell an edit from a respelling."""

import re
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime
from functools import lru_cache
from typing import Any

from .columns import Kind, as_text, json_or_text, kind_of_text
from .spellings import BITS, JSON, json_cell, value_of
from .values import Json
from .wkb import from_wkb, has_heights, members, to_wkb

Bounds = tuple[float, float, float, float]  # West, east, south, north.

_ENVELOPE_BYTES = (0, 32, 48, 48, 64)
_LITTLE_ENDIAN, _HAS_ENVELOPE, _EMPTY = 1, 2, 16


def to_cell(kind: Kind, value: Any) -> Any:
    if value is None:
        return None
    if kind is Kind.MOMENT:
        return value if "." in value else f"{value[:19]}.000{value[19:]}"
    return json_cell(value) if kind is Kind.JSON else value


def from_cell(kind: Kind, cell: Any) -> Any:
    """SQLite lets any column hold any value."""
    if isinstance(cell, bytes):
        return cell.hex().upper()
    if isinstance(cell, str) and kind is Kind.MOMENT:
        return re.sub(r"(?<=:\d\d)\.0+(?!\d)", "", cell)
    if kind is Kind.JSON or kind is Kind.BOOLEAN:
        return value_of(cell, JSON if kind is Kind.JSON else BITS)
    return cell


def same_value(one: Any, other: Any) -> bool:
    """For Python, True is 1."""
    if one != other or isinstance(one, bool) != isinstance(other, bool):
        return False
    if isinstance(one, dict):
        return all(same_value(value, other[key]) for key, value in one.items())
    return not isinstance(one, list) or all(map(same_value, one, other))


def edited_value(value: Any, base: Any) -> Any:
    """Of a JSON column. QGIS saves all of it anew, with signed integers, and text that ends at a NUL."""
    if isinstance(value, str) and isinstance(base, list) and isinstance(inner := json_or_text(value), list):
        value = inner  # It also saves some lists as a string.
    if isinstance(value, dict) and isinstance(base, dict):
        return {key: edited_value(value[key], base.get(key)) for key in base | value if key in value}
    if isinstance(value, list) and isinstance(base, list):
        return [*map(edited_value, value, base), *value[len(base) :]]
    is_wrapped = type(base) is int and base >= 1 << 63 and value in (base - (1 << 64), float(base))
    is_cut = isinstance(base, str) and value == base.partition("\0")[0]
    return base if is_wrapped or is_cut or same_value(value, base) else value


def shows(kind: Kind, cell: Any, value: Any, is_marked: bool) -> bool:
    """Whether the cell is the value, perhaps as a program has saved it again or given it another type."""
    if same_value(from_cell(kind, cell), value):
        return True
    if cell is None or value is None:
        return False
    if kind is Kind.JSON:  # In a column that is marked as JSON, a program may drop a string's quotes.
        return (is_marked and cell == value) or same_value(edited_value(from_cell(kind, cell), value), value)
    with suppress(ValueError, TypeError, AttributeError):
        if kind in (Kind.DATE, Kind.MOMENT):
            one, other = (datetime.fromisoformat(text.replace("Z", "+00:00")) for text in (cell, value))
            return (one if other.tzinfo else one.replace(tzinfo=None)) == other
        if kind is Kind.TEXT:
            return bool(cell == as_text(value) or not isinstance(value, str) and json_or_text(cell) == value)
        return bool(cell == (float(value) if kind is Kind.REAL or isinstance(value, str) else value))
    return False


def once_showed(cell: Any, value: Any) -> bool:
    """Whether it is the value as a column of its own type had it, before that became one of text or JSON."""
    if isinstance(value, bool):
        return bool(cell == str(int(value)))
    if not (isinstance(cell, str) and isinstance(value, str)):
        return False
    moment = re.sub(r"(:\d\d(\.\d+)?[-+]\d\d):?(\d\d)?$", lambda m: f"{m[1]}:{m[3] or '00'}", cell)
    if cell == value or kind_of_text(value) is Kind.TEXT:
        return cell == value
    # A program may call a time without a zone UTC. Only a user gives it another.
    zone = r"(Z|[-+]\d\d:\d\d)$"
    if not re.search(zone, value) and re.search(r"[-+](?!00:00)\d\d:\d\d$", moment):
        return False
    return shows(Kind.MOMENT, moment.replace("/", "-"), value, False)


def may_be_shifted(value: Any, base: Any) -> bool:
    """Whether it is what QGIS, in some time zone, makes of a time that has none."""
    with suppress(ValueError, TypeError, AttributeError):
        new, old = (datetime.fromisoformat(text.replace("Z", "+00:00")) for text in (value, base))
        seconds = abs(new.replace(tzinfo=None) - old).total_seconds()
        return bool(new.tzinfo) and seconds <= 14 * 3600 and seconds % 900 == 0
    return False


def positions(items: Any) -> Iterator[Any]:
    if isinstance(items, dict):
        items = members(items)
    if items and isinstance(items[0], int | float):
        yield items
    elif items and not isinstance(items[0], dict) and items[0] and isinstance(items[0][0], int | float):
        yield from items
    else:
        for item in items:
            yield from positions(item)


def with_positions(items: Any, change: Callable[[Any], Any]) -> Any:
    if isinstance(items, dict):
        key = "geometries" if "geometries" in items else "coordinates"
        return {"type": items["type"], key: with_positions(items[key], change)}
    if items and isinstance(items[0], int | float):
        return list(change(items))
    return [with_positions(item, change) for item in items]


def _bounds(geometry: Json) -> Bounds | None:
    if not (vertices := list(positions(geometry))):
        return None
    east, north, *_ = zip(*vertices, strict=False)
    return min(east), max(east), min(north), max(north)


def wkb_of(geometry: Json | None) -> bytes:
    return to_wkb(geometry, has_heights(geometry)) if geometry else b""


def as_type(geometry: Json, name: str) -> Json:
    """A single geometry as a multiple one, or the other way round, if that is all that it takes."""
    own, parts = geometry["type"], members(geometry)
    if name.lower() == f"multi{own.lower()}":
        return {"type": f"Multi{own}", "coordinates": [parts] if parts else []}
    if own == f"Multi{name}" and len(parts) <= 1:
        return {"type": name, "coordinates": parts[0] if parts else []}
    return geometry


def to_blob(geometry: Json, system: int) -> bytes:
    bounds = _bounds(geometry)
    if bounds is None or geometry["type"] == "Point":
        head = struct.pack("<xBi", _LITTLE_ENDIAN | (0 if bounds else _EMPTY), system)
    else:
        head = struct.pack("<xBi4d", _LITTLE_ENDIAN | _HAS_ENVELOPE, system, *bounds)
    return b"GP" + head + wkb_of(geometry)


def from_blob(blob: bytes) -> Json:
    try:
        geometry: Json = from_wkb(blob[8 + _ENVELOPE_BYTES[blob[3] >> 1 & 7] :])
    except (struct.error, LookupError, TypeError):
        raise ValueError("its geometry is damaged") from None
    except ValueError:
        raise ValueError(
            "the map cannot hold curves, surfaces or M values: make it a plain geometry"
        ) from None
    return geometry


@lru_cache(maxsize=1)  # The index asks for each edge in turn.
def bounds_of_blob(blob: bytes) -> Bounds | None:
    if blob[3] & _EMPTY or not blob[3] >> 1 & 7:
        return _bounds(from_blob(blob))
    west, east, south, north = struct.unpack_from("><"[blob[3] & _LITTLE_ENDIAN] + "4d", blob, 8)
    return west, east, south, north


def edited_geometry(blob: bytes | None, base: Json | None, holds_heights: bool = False) -> Json | None:
    """`base` itself if the blob shows it. A GIS saves a geometry in its layer's type, and that is undone.

    In a layer that `holds_heights`, one that has lost them and is otherwise the same is flat on purpose.
    """
    if blob is None:
        return None
    geometry = from_blob(blob)
    if base is None:
        return dict(with_positions(geometry, list))
    geometry, exact = as_type(geometry, base["type"]), wkb_of(base)
    if wkb_of(geometry) == exact:
        return base
    if holds_heights and wkb_of(geometry) == wkb_of(flat := with_positions(base, lambda one: one[:2])):
        return dict(flat)
    known = {tuple(position[:2]): position for position in positions(base)}
    was_flat = not has_heights(base)

    def untouched(position: Any) -> Any:
        old = known.get(position[:2])
        if len(position) == 2:
            return old or position
        return position[:2] if position[2] == 0 and (was_flat or old and len(old) == 2) else position

    geometry = with_positions(geometry, untouched)
    return base if wkb_of(geometry) == exact else geometry
