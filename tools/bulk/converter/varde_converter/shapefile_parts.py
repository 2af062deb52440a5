"""Opens a Shapefile whose files are whole and agree. GDAL gives nulls for what they lack, and no error."""

import re
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import PurePath

from osgeo import gdal, ogr

from .booleans import logical
from .fields import Getter, getter
from .library import Json, Refusal, beside, excerpt
from .opened import Opened, open_dataset

_HEADER, _ENTRY = 100, struct.Struct(">2I")  # Of the .shp and .shx files, which count in words of two bytes.


class _Part:
    def __init__(self, path: str) -> None:
        self.size: int = gdal.VSIStatL(path).size
        self.file = gdal.VSIFOpenL(path, "rb")
        if self.file is None:
            raise Refusal(f"{path} cannot be opened")

    def read(self, at: int, count: int) -> bytes:
        gdal.VSIFSeekL(self.file, at, 0)
        return bytes(gdal.VSIFReadL(1, count, self.file) or b"").ljust(count, b"\0")


@contextmanager
def _opened(path: str, ending: str) -> Iterator[_Part]:
    if not (name := beside(path, ending)):
        raise Refusal(f"the Shapefile's {ending} file is missing")
    part = _Part(name)
    try:
        yield part
    finally:
        gdal.VSIFCloseL(part.file)


def _damaged(flaw: str) -> Refusal:
    return Refusal(f"the Shapefile {flaw}, so it is damaged")


def _count_rows(table: _Part) -> int:
    rows, start, width = struct.unpack_from("<IHH", table.read(0, 12), 4)
    if start < 32 or not width or table.size < start + rows * width:
        raise _damaged("has a .dbf file that is cut short or lacks its header")
    for row in range(rows):
        if not any(table.read(start + row * width, width)):
            raise _damaged(f"has only zeros in row {row + 1} of its .dbf file")
    return int(rows)


def _kinds(table: _Part) -> list[str]:
    """The letters of its fields' types."""
    fields = table.read(32, int.from_bytes(table.read(8, 2), "little") - 32)
    return [chr(kind) for kind in fields[11::32]]


def _whole_numbers(table: _Part, column: int) -> Getter:
    """GDAL makes a column real if one of its integers is from 2^63, and so rounds all the long ones."""
    start, row_width = struct.unpack("<HH", table.read(8, 4))
    *before, width = table.read(32, 32 * (column + 1))[16::32]

    def get(feature: ogr.Feature, index: int) -> Json:
        text = table.read(start + feature.GetFID() * row_width + 1 + sum(before), width).strip(b" \0")
        if not re.fullmatch(rb"[-+]?\d+", text):
            return getter(feature.GetFieldDefnRef(index))(feature, index)
        if not -(2**63) <= int(text) < 2**64 and float(text) != int(text):
            raise Refusal(f"the number {excerpt(text.decode())} is too long to be stored exactly")
        return int(text) if -(2**63) <= int(text) < 2**64 else float(text)

    return get


def _date(feature: ogr.Feature, index: int) -> Json:
    """Some programs write an empty date as 0."""
    is_empty = not any(feature.GetFieldAsDateTime(index)[:3])
    return None if is_empty else getter(feature.GetFieldDefnRef(index))(feature, index)


def _count_shapes(shapes: _Part, index: _Part) -> int:
    count = (index.size - _HEADER) // _ENTRY.size
    for number, (start, length) in enumerate(_ENTRY.iter_unpack(index.read(_HEADER, count * _ENTRY.size)), 1):
        end = 2 * (start + length) + _ENTRY.size
        if length and (end > shapes.size or not any(shapes.read(2 * start, _ENTRY.size))):
            raise _damaged(f"lacks shape {number} in its .shp file")
        if not length and not start:
            raise _damaged(f"lacks shape {number} in its .shx file")
    return count


def _main_file(path: str, layer: str) -> str:
    if not path.lower().endswith((".shz", ".zip")):
        return path
    names: list[str] = gdal.ReadDir(f"/vsizip/{{{path}}}") or []
    return f"/vsizip/{{{path}}}/" + next(name for name in names if PurePath(name).stem == layer)


def open_layer(path: str, layer: ogr.Layer, given: int | None) -> Opened:
    main = _main_file(path, layer.GetName())
    with _opened(main, ".dbf") as table:
        rows = _count_rows(table)
        kinds = _kinds(table)
    if not main.lower().endswith(".dbf") or beside(main, ".shp"):
        _check_shapes(main, rows, layer, given)
    # Without ADJUST_TYPE, an integer of 19 digits is read as a real number.
    options = ["ADJUST_TYPE=YES"]
    # GDAL takes Windows' mark for its own code page to mean Latin-1, which has control codes for € and Š.
    if layer.GetMetadataItem("SOURCE_ENCODING", "SHAPEFILE") == "ISO-8859-1":
        options.append("ENCODING=CP1252")
    dataset = open_dataset(path, *options)
    opened = Opened(dataset, dataset.GetLayerByName(layer.GetName()))
    for column, (field, kind) in enumerate(zip(opened.layer.schema, kinds, strict=False)):
        if kind == "L":
            opened.getters[field.GetName()] = logical
        elif field.GetType() == ogr.OFTDate:
            opened.getters[field.GetName()] = _date
        elif field.GetType() == ogr.OFTReal and kind in "NF" and not field.GetPrecision():
            opened.getters[field.GetName()] = _whole_numbers(_Part(beside(main, ".dbf") or main), column)
        elif kind not in "CNFD":
            raise Refusal(
                f"the column {excerpt(field.GetName())} has dBASE's type {kind}, which GDAL misreads"
            )
    return opened


def _check_shapes(path: str, rows: int, layer: ogr.Layer, given: int | None) -> None:
    with _opened(path, ".shp") as shapes, _opened(path, ".shx") as index:
        count = _count_shapes(shapes, index)
    if rows != count:
        raise _damaged(f"has {count} shapes but {rows} rows in its .dbf file")
    if not given and beside(path, ".prj") and layer.GetSpatialRef() is None:
        raise Refusal("the Shapefile's .prj file cannot be read; name its CRS with --crs")
