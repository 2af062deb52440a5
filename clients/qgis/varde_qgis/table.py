"""A collection as QGIS's fields and type of geometry, and its values in both directions."""

from __future__ import annotations

import re
from collections import Counter
from contextlib import suppress
from typing import Any

from qgis.core import Qgis, QgsField, QgsFields, QgsGeometry, QgsUnsetAttributeValue, QgsWkbTypes
from qgis.PyQt.QtCore import QDate, QDateTime, QMetaType, Qt, QTime, QVariant

from .client import Feature, Features
from .client.cells import as_type, same_value
from .client.columns import ID_FIELD, as_text, free_name, from_json, to_json
from .client.values import Json
from .client.wkb import UnknownType, from_wkb, has_heights
from .forms import furnish, furnish_id, labelled_codes

SHAPES = {"points": "Point", "lines": "LineString", "polygons": "Polygon"}
ANY_GEOMETRY = "geometry-any"

_Type = QMetaType.Type
_TYPES = {"integer": _Type.LongLong, "number": _Type.Double, "boolean": _Type.Bool, "date": _Type.QDate}
_NUMBER = re.compile(r"-?(0|[1-9][0-9]{0,20})(\.[0-9]+)?(e[+-]?[0-9]{1,2})?")
_KINDS = {_Type.Int: "integer"} | {type: kind for kind, type in _TYPES.items()}


class Unstorable(ValueError):
    """Varde cannot store a value or a shape as it is."""


class NeedsSimplifying(Unstorable):
    """It could, with straight segments, and without measures or the heights that it had."""


def _kind_of(definition: Json) -> str:
    named = definition.get("type", "string")
    names = [name for name in ([named] if isinstance(named, str) else named) if name != "null"]
    kind: str = names[0] if len(names) == 1 else "string"
    if kind in ("array", "object"):
        return "json"
    return "date" if kind == "string" and definition.get("format") == "date" else kind


def is_null(value: Any) -> bool:
    if isinstance(value, QVariant | QDate | QDateTime | QTime):
        return bool(value.isNull())
    return value is None or isinstance(value, QgsUnsetAttributeValue)


class Column:
    """A time stays text, since QGIS would respell it. So does a field of several types."""

    def __init__(self, name: str, definition: Json, reference: Json | None = None) -> None:
        self.name = name
        self.definition = definition
        target = definition.get("x-ogc-collectionId")
        self.reference = reference or ({"collection": target} if isinstance(target, str) else None)
        self.kind = _kind_of(definition)
        self._codes = labelled_codes(definition)

    def shown(self, value: Any) -> Any:
        """A value that its field cannot hold, as one stored since the layer was opened, is not converted."""
        if value is None:
            return None
        if self.kind == "json":
            return to_json(value)
        if self.kind == "date" and isinstance(value, str):
            date = QDate.fromString(value, Qt.DateFormat.ISODate)
            return date if len(value) == 10 and date.isValid() else value
        if self.kind != "string" and isinstance(value, int | float) and value < 2**63:
            return value
        return as_text(value)

    def stored(self, value: Any, old: Any = None) -> Any:
        """If it is just what `old` was shown as, then that."""
        if is_null(value):
            return None
        if old is not None and same_value(value, self.shown(old)):
            return old
        if isinstance(value, str) and value in self._codes:
            return self._codes[value][0]
        if isinstance(value, str) and self.kind not in ("string", "json"):
            return self._from_text(value)
        if isinstance(value, QDate | QDateTime | QTime):
            value = value.toString(Qt.DateFormat.ISODate)
        try:
            value = from_json(value) if self.kind == "json" and isinstance(value, str) else value
            to_json(value).encode()
        except (ValueError, TypeError) as error:
            raise Unstorable(f"Its field '{self.name}' has no valid JSON value: {error}") from error
        return value

    def _from_text(self, text: str) -> Any:
        """A list of features gives their ids as text, and Offline Editing every value, with "" for none."""
        if self.kind == "boolean":
            return {"true": True, "false": False, "": None}.get(text, text)
        if self.kind != "date" and _NUMBER.fullmatch(text):
            return from_json(text)
        return text or None


def _family_of(geometry: Json) -> str:
    return str(geometry["type"].removeprefix("Multi"))


def _shapes_in(sample: list[Feature]) -> list[str]:
    """The commonest come first."""
    counts = Counter(_family_of(feature.geometry) for feature in sample if feature.geometry)
    return [shapes for family, _ in counts.most_common() for shapes in SHAPES if SHAPES[shapes] == family]


def _wkb_type(format: str, shapes: str, sample: list[Feature]) -> Qgis.WkbType:
    """The schema names no type for a collection with heights, or with several kinds of shape."""
    geometries = [feature.geometry for feature in sample if feature.geometry]
    family = next((name for name in SHAPES.values() if name.lower() in format), None)
    if family:
        return QgsWkbTypes.parseType(("Multi" if "multi" in format else "") + family)
    if not shapes:
        return Qgis.WkbType.NoGeometry
    family = SHAPES[shapes]
    own = [geometry for geometry in geometries if _family_of(geometry) == family]
    is_multi = any(geometry["type"] != family for geometry in own)
    return QgsWkbTypes.parseType("Multi" * is_multi + family + "Z" * any(map(has_heights, own)))


def geometry_format(schema: Json) -> str:
    return next(str(one["format"]) for one in schema["properties"].values() if _is_geometry(one))


def _is_geometry(definition: Json) -> bool:
    return definition.get("x-ogc-role") == "primary-geometry"


class Table:
    """The first field is the feature's id. The others follow `columns`, which only ever grow."""

    def __init__(self, description: Json, schema: Json, shapes: str, sample: Features) -> None:
        if "closed" in description:
            raise ValueError(description["closed"])
        if shapes and shapes not in SHAPES:
            raise ValueError(f"shapes must be one of {', '.join(SHAPES)}, not '{shapes}'")
        self.description, self.schema = description, schema
        self.name: str = description["id"]
        self.has_client_ids = description["ids"] == "client"
        self.has_text_ids = any(isinstance(feature.id, str) for feature in sample)
        code = description["storageCrs"].rpartition("/")[2]
        self.crs = None if code == "CRS84" else f"EPSG:{code}"
        self.snapshot = sample.snapshot
        self.shapes_found = _shapes_in(sample)
        format = geometry_format(schema)
        self.wkb_type = _wkb_type(format, shapes or next(iter(self.shapes_found), ""), sample)
        self.kind = int(QgsWkbTypes.singleType(QgsWkbTypes.flatType(self.wkb_type)))  # As a row's.
        self.may_hide_heights = format == ANY_GEOMETRY and not QgsWkbTypes.hasZ(self.wkb_type)
        self.takes_one_kind = bool(shapes) and format == ANY_GEOMETRY
        self.columns: list[Column] = []
        self.fields = QgsFields()
        id_field = QgsField(
            free_name(ID_FIELD, set(map(str.lower, schema["properties"]))), _Type.QString, "string"
        )
        self.fields.append(furnish_id(id_field, self.has_client_ids))
        self.extend(schema)

    def add_heights(self) -> None:
        self.wkb_type, self.may_hide_heights = QgsWkbTypes.addZ(self.wkb_type), False

    def check_heights(self, old: Json | None, new: Json | None) -> None:
        """QGIS's tools flatten what they put in a flat layer."""
        if not (old and new and has_heights(old)) or QgsWkbTypes.hasZ(self.wkb_type):
            return
        if not has_heights(new) and _family_of(old) == _family_of(new):
            raise NeedsSimplifying("It has lost its heights, since this layer is flat")

    def extend(self, schema: Json) -> None:
        indexes = self.description.get("indexes", ())
        keys = {index["fields"][0] for index in indexes if index.get("unique") and len(index["fields"]) == 1}
        references = self.description.get("references", {})
        properties = schema["properties"]  # They lack a reference that no feature has yet.
        for name, definition in (properties | {name: {} for name in references.keys() - properties}).items():
            if not _is_geometry(definition):
                column = Column(name, definition, references.get(name))
                type_name = column.kind.replace("json", "string")  # Or QGIS's forms save it as null.
                field = QgsField(name, _TYPES.get(column.kind, _Type.QString), type_name)
                self._append(
                    column, furnish(field, definition, name in schema.get("required", ()), name in keys)
                )

    def add(self, field: QgsField) -> bool:
        """Varde learns of it with its first value."""
        kind = _KINDS.get(field.type(), "string")
        definition = {"type": "string", "format": "date"} if kind == "date" else {"type": kind}
        return self._append(Column(field.name(), definition), field)

    def _append(self, column: Column, field: QgsField) -> bool:
        fields = QgsFields(self.fields)  # Other threads may be reading the old ones.
        if is_new := bool(fields.append(field)):
            self.columns, self.fields = [*self.columns, column], fields
        return is_new

    def values(self, feature: Feature) -> list[Any]:
        get = feature.properties.get
        return [str(feature.id), *[column.shown(get(column.name)) for column in self.columns]]


def as_geojson(shape: QgsGeometry, old: Json | None = None, simplify: bool = False) -> Json | None:
    """With every bit. It stays single or multiple as `old` is, where it can."""
    if shape.isNull():
        return None
    geometry = None
    with suppress(UnknownType):
        geometry = from_wkb(bytes(shape.asWkb()))
    if geometry is None:
        plain = shape.constGet().segmentize()
        losses = ["a curve"] * shape.constGet().hasCurvedSegments() + ["measures (M)"] * plain.isMeasure()
        if losses and not simplify:
            raise NeedsSimplifying(f"It has {' and '.join(losses)}, which Varde cannot store")
        plain.dropMValue()
        plain.convertTo(QgsWkbTypes.zmType(QgsWkbTypes.flatType(plain.wkbType()), plain.is3D(), False))
        try:
            geometry = from_wkb(bytes(plain.asWkb()))
        except UnknownType as error:
            raise Unstorable(f"Varde cannot store a {shape.constGet().geometryType()}") from error
    return as_type(geometry, old["type"]) if old else dict(geometry)
