"""What a table needs to know before its first row: the type of each column, and of the geometry."""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from enum import Enum, auto
from typing import IO

from .geometry import has_heights
from .library import Json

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


def _kind_of_text(text: str) -> Kind:
    kind = Kind.DATE if _DATE.fullmatch(text) else Kind.MOMENT if _MOMENT.fullmatch(text) else Kind.TEXT
    try:
        return kind if kind is Kind.TEXT or datetime.fromisoformat(text) else Kind.TEXT
    except ValueError:
        return Kind.TEXT


@dataclass
class Column:
    types: set[type] = field(default_factory=set)
    text: Kind | None = None  # What all its strings are.
    earliest: str = "9999"  # Of its dates.
    least: int = 0  # Of its integers.
    most: int = 0

    def add(self, value: Json) -> None:
        self.types.add(kind := type(value))
        if kind is str:
            if "\0" in value:  # GDAL would end the text there.
                self.types.add(dict)
            if self.text is not Kind.TEXT:
                found = _kind_of_text(value)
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


class Survey:
    def __init__(self, lines: str, column: type[Column] = Column) -> None:
        self._lines = lines
        self.count = 0
        self.ids = column()
        self.etags = column()  # They are short texts, which an empty column stands for.
        self.columns: dict[str, Column] = {}
        self.shapes: set[str] = set()  # The types of geometry.
        self.heights = bytearray()  # For each feature, whether it has any.
        for feature in self.features():
            self.count += 1
            self.ids.add(feature["id"])
            for name, value in feature["properties"].items():
                if name not in self.columns:
                    self.columns[name] = column()
                self.columns[name].add(value)
            if shape := feature["geometry"]:
                self.shapes.add(shape["type"])
            self.heights.append(bool(shape) and has_heights(shape))

    def open(self) -> IO[bytes]:
        return open(self._lines, "rb")

    @staticmethod
    def parse(line: bytes) -> Json:
        feature = json.loads(line.decode())
        if feature["properties"] is None:
            feature["properties"] = {}
        return feature

    def features(self) -> Iterator[Json]:
        with self.open() as file:
            yield from map(self.parse, file)

    def places(self) -> dict[str, int]:
        """Where each feature's line starts, by its id."""
        places, start = {}, 0
        with self.open() as file:
            for line in file:
                places[str(self.parse(line)["id"])] = start
                start += len(line)
        return places
