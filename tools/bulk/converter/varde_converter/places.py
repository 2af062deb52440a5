"""The geometry of a table's rows, from their columns."""

import math
import re
from collections.abc import Sequence

from osgeo import ogr
from varde.columns import json_or_text
from varde.wkb import TYPES

from . import crs, geometry
from .library import Json, Refusal, excerpt, to_json, trying

SHAPES = ("wkt", "geometry", "geom", "the_geom", "wkt_geom")
DEGREES = (("longitude", "lon", "lng", "long"), ("latitude", "lat"))
GRIDS = ((("easting", "east"), ("northing", "north")), (("x",), ("y",)), (("point_x",), ("point_y",)))
ADVICE = "it needs a column WKT, or lon and lat, or x and y"

_SRID = re.compile(r"SRID=(\d+);", re.IGNORECASE)
_NESTING = re.compile(r"[()]|EMPTY", re.IGNORECASE)
_PATH = re.compile(r"\(([^()]*)\)")
_POSITION = re.compile(r"(?<=[(,])\s*[-+.\d][^(),]*")
_NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?|nan", re.ASCII | re.IGNORECASE)
_MEANT_AS_SHAPE = re.compile(r"\{|SRID=|0[01][0-9a-f]{8}|[a-z]{3,}( [zm]+)? ?\([-+.\d(]", re.IGNORECASE)
_HEX = re.compile(r"01(?:[0-9a-fA-F]{2}){8,}")
_HAS_SRID = 0x20  # In the last byte of the type of PostGIS's WKB.
_GROUPED = re.compile(r"[-+]?[1-9]\d{0,2},\d{3}")


def _column(names: Sequence[str], wanted: Sequence[str]) -> int | None:
    lower = [name.strip().lower() for name in names]
    return next((lower.index(name) for name in wanted if name in lower), None)


def _text(cell: Json) -> str:
    return "" if cell is None else str(cell).strip()


def _from_wkt(text: str) -> ogr.Geometry | None:
    """GDAL ignores whatever follows the first geometry or a number, and makes up missing heights."""
    if "\0" in text:
        return None
    for path in _PATH.findall(text):
        positions = [position.split() for position in path.split(",") if "EMPTY" not in position.upper()]
        if not all(_NUMBER.fullmatch(number) for position in positions for number in position):
            return None
    if len({len(position.split()) for position in _POSITION.findall(text)}) > 1:
        return None
    depth = 0
    for mark in _NESTING.finditer(text):
        depth += {"(": 1, ")": -1}.get(mark[0], 0)
        if depth == 0:
            return None if text[mark.end() :].strip() else ogr.CreateGeometryFromWkt(text)
    return None


def _from_json(text: str) -> tuple[Json, int | None]:
    """It is passed on as it is, since GDAL leaves out the parts that it cannot read."""
    shape = json_or_text(text)
    if not isinstance(shape, dict) or shape.get("type") not in TYPES:
        return None, None
    if (member := shape.pop("crs", None)) is None:
        return shape, None
    point = ogr.CreateGeometryFromJson(to_json({"type": "Point", "coordinates": [0, 0], "crs": member}))
    named = point and point.GetSpatialReference()
    code = crs.flat_code(named) if named else None
    return (shape, code) if code else (None, None)


def parse_shape(text: str) -> tuple[ogr.Geometry | Json, int | None]:
    """From WKT, GeoJSON or WKB in hex digits, with the EPSG code that PostGIS puts in them."""
    with trying():
        if text.startswith("{"):
            return _from_json(text)
        if _HEX.fullmatch(text):
            wkb, code = bytearray.fromhex(text), None
            if wkb[4] & _HAS_SRID:
                code = int.from_bytes(wkb[5:9], "little")
                wkb[4:9] = [wkb[4] & ~_HAS_SRID]
            return ogr.CreateGeometryFromWkb(wkb), code
        if marked := _SRID.match(text):
            return _from_wkt(text[marked.end() :]), int(marked[1])
        return _from_wkt(text), None


class Places:
    """Is false if no column holds geometry."""

    def __init__(self, names: Sequence[str], projected: bool = False) -> None:
        self.names, self.projected = names, projected
        self.code: int | None = None  # The CRS that rows must have, if they name one.
        self.shape = _column(names, SHAPES)
        self.axes: list[int] = []
        self.in_degrees = False
        # X is also what R calls a column of row numbers, so only whole pairs count.
        for pair in (*GRIDS, DEGREES) if projected else (DEGREES, *GRIDS):
            east, north = (_column(names, wanted) for wanted in pair)
            if east is not None and north is not None and _column(names, ["wkt"]) is None:
                height = _column(names, ["z", "point_z"])
                self.axes = [east, north] if height is None else [east, north, height]
                self.in_degrees = pair is DEGREES
                break

    def __bool__(self) -> bool:
        return self.shape is not None or bool(self.axes)

    def code_in(self, row: Sequence[Json]) -> int | None:
        return None if self.shape is None else parse_shape(_text(row[self.shape]))[1]

    def take(self, row: Sequence[Json]) -> tuple[Json, list[int]]:
        """The row's geometry, and the columns that it came from."""
        if self.shape is not None:
            text = _text(row[self.shape])
            shape, code = parse_shape(text) if text else (None, None)
            if code and code != self.code:
                raise Refusal(f"its geometry is in EPSG:{code}, and that of the first row is not")
            if shape is not None and self.code and not code:
                raise Refusal(f"its geometry names no CRS, and that of other rows is EPSG:{self.code}")
            if shape is not None:
                return shape if isinstance(shape, dict) else geometry.from_ogr(shape), [self.shape]
            if not self.axes or _MEANT_AS_SHAPE.match(text):
                if text:
                    raise self._unreadable(self.shape, text, "is not WKT")
                return None, [self.shape]
        cells = [_text(row[column]) for column in self.axes]
        if not any(cells[:2]):
            return None, self.axes[:2]
        if len(cells) == 3 and cells[2].lower() in ("", "nan"):
            cells.pop()
        position = list(map(self._coordinate, self.axes, cells))
        if self.projected and self.in_degrees and abs(position[0]) <= 180 and abs(position[1]) <= 90:
            raise Refusal("its columns hold longitude and latitude, but the CRS is a projection")
        return {"type": "Point", "coordinates": position}, self.axes

    def _coordinate(self, column: int, text: str) -> float:
        if self.projected and _GROUPED.fullmatch(text):
            raise self._unreadable(column, text, "may be thousands or decimals; write it without the comma")
        try:
            number = float(text.replace(",", "."))  # Spreadsheets in much of the world write a decimal comma.
        except ValueError:
            number = math.nan
        if not math.isfinite(number) or "_" in text:
            raise self._unreadable(column, text, "is not a coordinate")
        return number

    def _unreadable(self, column: int, text: str, fault: str) -> Refusal:
        return Refusal(f"the column {excerpt(self.names[column])} holds {excerpt(text)}, which {fault}")
