"""The types and names of the columns that hold features' properties, in an export or a checkout."""

import json
import re
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from enum import Enum, auto
from typing import Any

# Few formats keep ids of every kind, so exported files carry them in this field.
ID_FIELD = "varde_id"
# In the description of a checkout's column, which follows it when a GIS renames it.
JSON_NOTE = "(JSON or plain text)"

_DATE = re.compile(r"[1-9]\d{3}-\d\d-\d\d", re.ASCII)
# Only the spellings that GDAL gives back as they were.
_MOMENT = re.compile(
    _DATE.pattern + r"T\d\d:\d\d:\d\d(\.(?!000)\d{3})?(Z|[-+](?!00:00)(0\d|1[0-4]):(00|15|30|45))?", re.ASCII
)


class Kind(Enum):
    BOOLEAN = auto()
    INTEGER = auto()
    LONG = auto()
    REAL = auto()
    DATE = auto()
    MOMENT = auto()
    TEXT = auto()
    JSON = auto()  # Lists, objects, and mixtures that no other kind holds.


def kind_of_text(text: str) -> Kind:
    kind = Kind.DATE if _DATE.fullmatch(text) else Kind.MOMENT if _MOMENT.fullmatch(text) else Kind.TEXT
    try:
        return kind if kind is Kind.TEXT or datetime.fromisoformat(text.removesuffix("Z")) else Kind.TEXT
    except ValueError:
        return Kind.TEXT


@dataclass
class Column:
    types: set[type] = field(default_factory=set)
    text: Kind | None = None  # What all its strings are.
    earliest: str = "9999"  # Of its dates.
    least: int = 0  # Of its integers.
    most: int = 0

    def add(self, value: Any) -> None:
        self.types.add(kind := type(value))
        if kind is str:
            if "\0" in value:  # GDAL would end the text there.
                self.types.add(dict)
            if self.text is not Kind.TEXT:
                found = kind_of_text(value)
                self.text = found if self.text in (None, found) else Kind.TEXT
                self.earliest = min(self.earliest, value)
        elif kind is int and not self.least <= value <= self.most:
            self.least, self.most = min(self.least, value), max(self.most, value)

    def kind(self) -> Kind:
        types = self.types - {type(None)}
        bits = max(self.most, ~self.least).bit_length()
        if types <= {str}:
            return self.text or Kind.TEXT
        if types == {bool}:
            return Kind.BOOLEAN
        if types == {int} and bits < 64:
            return Kind.INTEGER if bits < 32 else Kind.LONG
        return Kind.REAL if types <= {int, float} and bits <= 53 else Kind.JSON


def _refuse_constant(name: str) -> None:
    raise ValueError(name)


to_json = json.JSONEncoder(
    ensure_ascii=False, check_circular=False, allow_nan=False, separators=(",", ":")
).encode
from_json = json.JSONDecoder(parse_constant=_refuse_constant).decode


def json_or_text(text: str) -> Any:
    with suppress(ValueError, RecursionError):
        return from_json(text)
    return text


def as_text(value: Any) -> str:
    """For a format that has no type for the value."""
    return value if isinstance(value, str) and "\0" not in value else to_json(value)


def free_name(wanted: str, taken: set[str], length: int | None = None) -> str:
    """A name of at most that many bytes. `taken` is in lower case, as few formats tell cases apart."""
    number, suffix = 1, ""
    while True:
        name = wanted.encode()[: length and length - len(suffix)].decode(errors="ignore") + suffix
        if name.lower() not in taken:
            taken.add(name.lower())
            return name
        number += 1
        suffix = f"_{number}"
