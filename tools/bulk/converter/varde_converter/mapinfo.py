"""Checks that MapInfo's files are there and agree. GDAL gives nulls for what they lack, and no error."""

import csv
import io
import re
import struct
from collections.abc import Callable
from itertools import takewhile

from osgeo import gdal, ogr

from .archives import open_file
from .fields import fields_of
from .library import Json, Refusal, beside

_COUNTS, _COUNTS_AT = struct.Struct("<4i"), 0x13C  # Of points, lines, regions and texts, in the .map file.


def _count_rows(path: str) -> int:
    rows = quotes = 0
    with open_file(path) as file:
        for line in file:
            quotes += line.count(b'"')
            rows += quotes % 2 == 0 and bool(line.strip(b"\r\n\x1a"))
    return rows


def _check_shapes(shapes: str, index: str, layer: ogr.Layer) -> None:
    """A zero in the .id file also means that there is no geometry, so only the .map file's count tells."""
    shapeless = sum(one.GetGeometryRef() is None for one in layer)
    layer.ResetReading()
    with open_file(shapes) as file:
        header = file.read(_COUNTS_AT + _COUNTS.size).ljust(_COUNTS_AT + _COUNTS.size, b"\0")
    rows = gdal.VSIStatL(index).size // 4  # With the deleted ones, whose shapes may still be counted.
    if shapeless and (count := sum(_COUNTS.unpack_from(header, _COUNTS_AT))) > rows - shapeless:
        raise Refusal(
            f"the .map file counts {count} shapes but the .id file has {rows - shapeless}, so it is damaged; "
            "if it was only edited, pack the table or copy it with ogr2ogr"
        )


def empty_numbers(path: str, layer: ogr.Layer) -> Callable[[ogr.Feature, Json], None]:
    """Makes them null in each feature of a .mif file in turn. GDAL reads them as 0."""
    with open_file(path) as file:
        header = b"".join(takewhile(lambda line: bytes(line).strip().lower() != b"data", file))
    stated = re.search(r'^\s*delimiter\s+"(.)"', header.decode("latin-1"), re.IGNORECASE | re.MULTILINE)
    table = io.TextIOWrapper(open_file(beside(path, ".mid") or path), "latin-1", newline="")
    csv.field_size_limit(1 << 30)
    rows = csv.reader(table, delimiter=stated[1] if stated else "\t")
    names = [field.GetName() for field in fields_of(layer)]

    def amend(_feature: ogr.Feature, properties: Json) -> None:
        for name, cell in zip(names, next(rows, []) or [""], strict=False):
            if not cell.strip() and properties.get(name) == 0:
                properties[name] = None

    return amend


def check(path: str, layer: ogr.Layer) -> None:
    if path.lower().endswith(".mif"):
        if not (table := beside(path, ".mid")):
            raise Refusal("the .mid file, which holds the fields, is missing")
        if (rows := _count_rows(table)) > (count := layer.GetFeatureCount()):
            raise Refusal(f"the .mif file has {count} features but the .mid file {rows}, so it is damaged")
    if path.lower().endswith(".tab") and (index := beside(path, ".id")):
        if not (shapes := beside(path, ".map")):
            raise Refusal("the .map file, which holds the geometry, is missing")
        _check_shapes(shapes, index, layer)
