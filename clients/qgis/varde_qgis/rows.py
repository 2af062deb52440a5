"""Features as a layer has fetched them."""

from __future__ import annotations

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy
from qgis.core import QgsGeometry, QgsRectangle

from .client import BBox, Feature
from .client.wkb import COLLECTION, POLYGON, WITH_HEIGHTS

_BOXES_AT_ONCE = 64
_FLAT_LINE = bytes([1, 2, 0, 0, 0])  # How its WKB begins.


def box_of(rectangle: QgsRectangle) -> BBox:
    return rectangle.xMinimum(), rectangle.yMinimum(), rectangle.xMaximum(), rectangle.yMaximum()


def shape_of(wkb: bytes | None) -> QgsGeometry:
    shape = QgsGeometry()
    if wkb:
        shape.fromWkb(wkb)
    return shape


@dataclass(slots=True)
class Row:
    number: int
    feature: Feature
    wkb: bytes | None
    # Once QGIS has asked for them, with the columns that they are for. Layers share a row.
    values: tuple[object, list[Any]] | None = None
    _shape: QgsGeometry | None = None

    @property
    def shape(self) -> QgsGeometry:
        if self._shape is None:
            self._shape = shape_of(self.wkb)
        return self._shape

    @property
    def kind(self) -> int:
        """As in WKB, for single shapes without heights. Unlike QGIS, this does not give up Python's lock."""
        code = int.from_bytes(self.wkb[1:5], "little") % WITH_HEIGHTS if self.wkb else 0
        return code - POLYGON if POLYGON < code < COLLECTION else code

    @property
    def has_heights(self) -> bool:
        return self.wkb is not None and int.from_bytes(self.wkb[1:5], "little") > WITH_HEIGHTS

    @property
    def box(self) -> BBox:
        return (math.nan,) * 4 if self.shape.isEmpty() else box_of(self.shape.boundingBox())


def _boxes(rows: list[Row]) -> Any:
    """Those of plain lines are found all at once, which is ten times as quick."""
    boxes = numpy.empty((len(rows), 4))
    lines = {}
    for place, row in enumerate(rows):
        if row.wkb and row.wkb.startswith(_FLAT_LINE) and (vertices := row.wkb[len(_FLAT_LINE) + 4 :]):
            lines[place] = vertices
        else:
            boxes[place] = row.box
    if lines:
        points = numpy.frombuffer(b"".join(lines.values()), "<f8").reshape(-1, 2)
        firsts = numpy.cumsum([0, *map(len, lines.values())])[:-1] // 16
        boxes[list(lines)] = numpy.hstack(
            [numpy.minimum.reduceat(points, firsts), numpy.maximum.reduceat(points, firsts)]
        )
    return boxes


class Rows:
    """They can be searched by their boxes."""

    def __init__(self, rows: list[Row]) -> None:
        self.all = rows

    @cached_property
    def edges(self) -> Any:
        """West, south, east and north, each for all rows."""
        return _boxes(self.all).T.copy()

    def touching(self, box: BBox) -> list[Row]:
        return self.touching_any(numpy.array([box]))

    def touching_any(self, boxes: Any) -> list[Row]:
        """Of an array of boxes. Those that lie together are quickest."""
        places = numpy.arange(len(self.all))
        hits = numpy.zeros(len(places), bool)
        for first in range(0, len(boxes), _BOXES_AT_ONCE):
            some = boxes[first : first + _BOXES_AT_ONCE]
            whole = numpy.hstack([some[:, :2].min(axis=0), some[:, 2:].max(axis=0)])
            near = places[meet(self.edges, whole)]
            hits[near] |= meet(self.edges[:, near, None], some.T).any(axis=1)
        return [self.all[index] for index in places[hits].tolist()]


def meet(one: Any, other: Any) -> Any:
    return (one[0] <= other[2]) & (one[2] >= other[0]) & (one[1] <= other[3]) & (one[3] >= other[1])
