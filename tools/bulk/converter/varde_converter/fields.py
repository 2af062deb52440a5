"""The values of a GDAL feature's fields, as JSON."""

import math
import struct
from collections.abc import Callable
from contextlib import suppress
from datetime import date
from typing import Any

from osgeo import _ogr, ogr
from varde.spellings import JSON, value_of

from .library import Json, Refusal, excerpt

# Takes a feature and a field's index. The module's own methods look each index up again, which is slower
# than reading the value.
Getter = Callable[[Any, int], Json]

UTC = 100  # GDAL counts quarters of an hour from this. Zero and one mean that no zone is known.
_SINGLE = struct.Struct("f")


def without_nan(number: float) -> float | None:
    """NaN stands for no value. An infinite number is one, and its record is refused when it is printed."""
    return None if math.isnan(number) else number


def _real(feature: Any, index: int) -> float | None:
    return without_nan(_ogr.Feature_GetFieldAsDouble(feature, index))


def shortest_single(number: float) -> float | None:
    """0.1 and not 0.10000000149."""
    for digits in range(6, 10):
        short = float(f"{number:.{digits}g}")
        with suppress(OverflowError):
            if _SINGLE.unpack(_SINGLE.pack(short))[0] == number:
                return without_nan(short)
    return without_nan(number)


def _date(feature: Any, index: int) -> str:
    year, month, day, *_ = feature.GetFieldAsDateTime(index)
    try:
        date(min(max(year, 1), 9999), month, day)
    except ValueError:
        name = excerpt(feature.GetFieldDefnRef(index).GetName())
        raise Refusal(f"the column {name} holds no real date, but {year}-{month}-{day}") from None
    return f"{year:04}-{month:02}-{day:02}"


def _time(feature: Any, index: int) -> str:
    *_, hour, minute, second, zone = feature.GetFieldAsDateTime(index)
    second = min(second, 59.999) if second < 60 else second
    text = f"{hour:02}:{minute:02}:{second:06.3f}".removesuffix(".000")
    if zone <= 1 or zone == UTC:
        return text + "Z" if zone == UTC else text
    hours, quarters = divmod(abs(zone - UTC), 4)
    return f"{text}{'+' if zone > UTC else '-'}{hours:02}:{15 * quarters:02}"


_BY_SUBTYPE: dict[tuple[int, int], Getter] = {
    (ogr.OFTInteger, ogr.OFSTBoolean): lambda f, i: bool(_ogr.Feature_GetFieldAsInteger64(f, i)),
    (ogr.OFTIntegerList, ogr.OFSTBoolean): lambda f, i: list(map(bool, f.GetFieldAsIntegerList(i))),
    (ogr.OFTReal, ogr.OFSTFloat32): lambda f, i: shortest_single(f.GetFieldAsDouble(i)),
    (ogr.OFTRealList, ogr.OFSTFloat32): lambda f, i: list(map(shortest_single, f.GetFieldAsDoubleList(i))),
    (ogr.OFTString, ogr.OFSTJSON): lambda f, i: value_of(_ogr.Feature_GetFieldAsString(f, i), JSON),
}
_BY_TYPE: dict[int, Getter] = {
    ogr.OFTInteger: _ogr.Feature_GetFieldAsInteger64,
    ogr.OFTInteger64: _ogr.Feature_GetFieldAsInteger64,
    ogr.OFTReal: _real,
    ogr.OFTDate: _date,
    ogr.OFTTime: _time,
    ogr.OFTDateTime: lambda f, i: f"{_date(f, i)}T{_time(f, i)}",
    ogr.OFTIntegerList: _ogr.Feature_GetFieldAsIntegerList,
    ogr.OFTInteger64List: _ogr.Feature_GetFieldAsInteger64List,
    ogr.OFTRealList: lambda f, i: list(map(without_nan, f.GetFieldAsDoubleList(i))),
    ogr.OFTStringList: lambda f, i: f.GetFieldAsStringList(i) or [],
}


def getter(field: ogr.FieldDefn) -> Getter:
    """For a value that is set and not null. Binary values come as hex digits."""
    plain = _BY_TYPE.get(field.GetType(), _ogr.Feature_GetFieldAsString)
    return _BY_SUBTYPE.get((field.GetType(), field.GetSubType()), plain)


def fields_of(layer: ogr.Layer) -> list[ogr.FieldDefn]:
    definition = layer.GetLayerDefn()
    return [definition.GetFieldDefn(index) for index in range(definition.GetFieldCount())]
