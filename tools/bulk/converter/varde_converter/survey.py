"""What a table needs to know before its first row: the type of each column, and of the geometry."""

import json
from collections.abc import Iterator
from typing import IO

from varde.columns import Column
from varde.wkb import has_heights

from .library import Json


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
