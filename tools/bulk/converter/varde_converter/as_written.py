"""GDAL reads as much of a number or a date as it can, without a word. So a typed value is compared with the
file's text, and the text is stored where they differ."""

import math
import re
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime, time

from osgeo import gdal, ogr

from . import markup
from .archives import open_file
from .fields import fields_of, getter, shortest_single
from .library import Json, Refusal, excerpt, note, trying

_TEXTS, _MOMENTS = (ogr.OFTString, ogr.OFTStringList), (ogr.OFTDate, ogr.OFTTime, ogr.OFTDateTime)
_JML_HEADER = re.compile(rb"<ColumnDefinitions>.*?</ColumnDefinitions>", re.DOTALL)
# By driver: a file with all its columns declared as text.
_UNTYPED: dict[str, Callable[[bytes], bytes]] = {
    "OGR_GMT": lambda file: re.sub(rb"(?m)^(#(?:.*[ \t])?@T)\S+", rb"\1string", file, count=1),
    "JML": lambda file: _JML_HEADER.sub(lambda it: re.sub(rb"<type>[^<]*", b"<type>STRING", it[0]), file, 1),
}


def _numbers(text: str) -> list[int]:
    return [int(one) for one in re.findall(r"\d+", re.sub(r"([-+]\d\d):00$", r"\1", text))]


def is_same_moment(value: str, text: str) -> bool:
    """`value` is ISO 8601, and `text` may be spelt more loosely, like 2020/1/2 3:04:05+01."""
    if _numbers(value) == _numbers(text):
        return value.partition(".")[2][:3] == text.partition(".")[2][:3] or "." not in value
    for parse in (datetime.fromisoformat, time.fromisoformat):
        with suppress(ValueError):
            return parse(value) == parse(text.replace("/", "-"))
    return False


def _agrees(value: Json, text: str, field: ogr.FieldDefn) -> bool:
    if field.GetType() in _TEXTS:
        return value is not None
    if field.GetType() in _MOMENTS:
        return value is not None and is_same_moment(value, text)
    if text.lower() in ("true", "false"):
        return value is (text.lower() == "true")
    with suppress(ValueError):
        number = float(text)
        if field.GetSubType() == ogr.OFSTFloat32:
            return bool(value == shortest_single(number))
        return math.isnan(number) if value is None else float(value) == number
    return False


def _kept(value: Json, written: str | list[str], field: ogr.FieldDefn) -> Json:
    values, texts = (one if isinstance(one, list) else [one] for one in (value, written))
    if len(values) == len(texts):
        if all(_agrees(one, text.strip(), field) for one, text in zip(values, texts, strict=True)):
            return value
        if len(texts) == 1 and not texts[0].strip():
            return None
    if field.GetType() not in _MOMENTS:
        note(f"values of {excerpt(field.GetName())} that do not fit its declared type are stored as text")
    return texts if len(texts) > 1 else texts[0].strip()


class TextReading:
    """Amends each feature of a typed layer in turn, by a reading of the same layer as text."""

    def __init__(self, typed: ogr.Layer, texts: gdal.Dataset) -> None:
        self._dataset, self._layer = texts, texts.GetLayerByName(typed.GetName())
        self.place = -1  # Of the last feature, in the layer.
        declared = {field.GetName(): field for field in fields_of(typed)}
        self._columns = [
            (index, field.GetName(), getter(field), declared.get(field.GetName()))
            for index, field in enumerate(fields_of(self._layer))
            if field.GetType() in _TEXTS
        ]

    def __call__(self, feature: ogr.Feature, properties: Json) -> None:
        with trying():
            # A feature that was refused before it came here has been passed over.
            while written := self._layer.GetNextFeature():
                self.place += 1
                if written.GetFID() == feature.GetFID():
                    break
        if not written:
            raise Refusal("its values cannot be read as text, to check them")
        shapes = map(feature.GetGeomFieldRef, range(feature.GetGeomFieldCount()))
        if written.GetGeometryRef() is not None and all(shape is None for shape in shapes):
            raise Refusal("its geometry is in a property that the .xsd file lacks; mend or remove that file")
        for index, name, get, declared in self._columns:
            if written.IsFieldSetAndNotNull(index):
                text, value = get(written, index), properties.get(name)
                kept = text if declared is None else _kept(value, text, declared)
                if kept is not value:
                    properties[name] = kept


def text_reading(driver: str, path: str, layer: ogr.Layer) -> TextReading | None:
    """For the formats that declare their types in the file itself."""
    if driver not in _UNTYPED:
        return None
    with open_file(path) as file:
        return TextReading(layer, markup.open_changed(path, _UNTYPED[driver](file.read())))
