"""Answers QGIS's requests for features, on whichever thread makes them."""

from __future__ import annotations

import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from qgis.core import (
    Qgis,
    QgsAbstractFeatureIterator,
    QgsAbstractFeatureSource,
    QgsCoordinateReferenceSystem,
    QgsCsException,
    QgsExpression,
    QgsExpressionContext,
    QgsExpressionContextUtils,
    QgsFeature,
    QgsFeatureIterator,
    QgsFeatureRequest,
    QgsGeometry,
    QgsRectangle,
)
from qgis.PyQt import sip

from .client import BBox, Unavailable, VardeError
from .filters import compiled, ids_named
from .rows import Row, box_of
from .turns import in_turns
from .view import EVERYWHERE, View
from .waiting import Cancelled, Feedback, Postponed, Pulse, is_on_main_thread

_Filter = Qgis.FeatureRequestFilterType
_Flag = Qgis.FeatureRequestFlag
_EARTH, _FAR = (-180.0, -90.0, 180.0, 90.0), (-1e9, -1e9, 1e9, 1e9)

_alive: set[_Iterator] = set()  # Python's half of each must last as long as QGIS's.


@dataclass
class Reader:
    """Whoever has asked for a source. Any thread may call these."""

    fail: Callable[[str], None]
    ask_again: Callable[[], None]
    pulse: Pulse | None = None  # If it fills a snapping index.

    def give_up(self, name: str, error: VardeError) -> None:
        """QGIS keeps an index that lacks features, so it must be told to make another."""
        if not isinstance(error, Postponed):
            self.fail(f"Not all features of {name} were read. {error.detail}")
            if self.pulse and isinstance(error, Unavailable):
                self.ask_again()
        elif self.pulse and error.request:
            self.fail(f"Nothing snaps to {name} until the cluster answers.")
            error.request.add_done_callback(lambda _: self.ask_again())


class Source(QgsAbstractFeatureSource):
    """It may outlive its provider."""

    def __init__(self, view: View, crs: QgsCoordinateReferenceSystem, subset: str, reader: Reader) -> None:
        super().__init__()
        self.view, self.crs, self.subset, self.reader = view, crs, subset, reader

    def getFeatures(self, request: QgsFeatureRequest | None = None) -> QgsFeatureIterator:
        _alive.difference_update([one for one in list(_alive) if sip.isdeleted(one)])
        _alive.add(iterator := _Iterator(self, request or QgsFeatureRequest()))
        iterator.handle = weakref.ref(handle := QgsFeatureIterator(iterator))
        return handle


class _Iterator(QgsAbstractFeatureIterator):
    """QGIS's base class applies the request's expression, order and limit."""

    handle: weakref.ref[QgsFeatureIterator]

    def __init__(self, source: Source, request: QgsFeatureRequest) -> None:
        super().__init__(request)
        self._view, self._crs, self._reader = source.view, source.crs, source.reader
        self._subset = QgsExpression(source.subset) if source.subset else None
        self._request = QgsFeatureRequest(request)
        self._transform = request.calculateTransform(source.crs)
        self._is_valid = True
        self._fields = self._view.table.fields
        self._width = self._fields.count()
        self._reprojects = self._transform.isValid()
        self._needs_values = bool(
            not request.flags() & _Flag.SubsetOfAttributes
            or request.subsetOfAttributes()
            or request.filterType() == _Filter.Expression
            or request.orderBy().list()
            or self._subset
        )
        self._context = QgsExpressionContext(
            [QgsExpressionContextUtils.globalScope()] if self._subset else []
        )
        self._context.setFields(self._fields)
        if self._subset:
            self._subset.prepare(self._context)
        self._rows: Iterator[Row] = iter(())
        self.rewind()

    def rewind(self) -> bool:
        try:
            rectangle = self.filterRectToSourceCrs(self._transform)
        except QgsCsException:
            return False
        box, feedback = _within(rectangle, self._crs), self._reader.pulse or self._request.feedback()
        self._rows = _rows(self._view, self._request, self._subset, box, self._is_near(), feedback)
        if self._request.feedback() and not is_on_main_thread():  # As when it is drawn.
            self._rows = in_turns(self._rows)
        return True

    def close(self) -> bool:
        self._rows = iter(())
        if (handle := self.handle()) is not None:
            sip.transferback(handle)  # QGIS's bindings take it, use a copy, and never delete it.
        return True

    def isValid(self) -> bool:
        return self._is_valid

    def fetchFeature(self, feature: QgsFeature) -> bool:
        try:
            for row in self._rows:
                if self._fill(feature, row):
                    return True
        except VardeError as error:
            self._is_valid = False
            feedback = self._request.feedback()
            if not (isinstance(error, Cancelled) and feedback and feedback.isCanceled()):
                self._reader.give_up(self._view.table.name, error)
        feature.setValid(False)
        return False

    def _fill(self, feature: QgsFeature, row: Row) -> bool:
        feature.setId(row.number)
        feature.setGeometry(row.shape)
        feature.setFields(self._fields, not self._needs_values)
        if self._needs_values:
            table, values = self._view.table, row.values
            if values is None or values[0] is not table.columns:
                values = row.values = table.columns, table.values(row.feature)
            feature.setAttributes(values[1][: self._width])
        if self._subset:
            self._context.setFeature(feature)
            if not _is_true(self._subset.evaluate(self._context)):
                return False
        if self._reprojects:
            self.geometryToDestinationCrs(feature, self._transform)
        return True

    def _is_near(self) -> Callable[[Row], bool] | None:
        request, transform = self._request, self._transform
        if request.spatialFilterType() != Qgis.SpatialFilterType.DistanceWithin:
            return None

        def is_near(row: Row) -> bool:
            shape = QgsGeometry(row.shape)
            try:
                if transform.isValid():
                    shape.transform(transform)
            except QgsCsException:
                return False
            return bool(0 <= shape.distance(request.referenceGeometry()) <= request.distanceWithin())

        return is_near


def _is_true(value: object) -> bool:
    return value not in ("0", "false") and bool(value)


def _within(rectangle: QgsRectangle, crs: QgsCoordinateReferenceSystem) -> BBox | None:
    """None if nothing can lie there. The server would take a longitude beyond 180 round the earth."""
    if rectangle.isNull():
        return EVERYWHERE
    box, world = box_of(rectangle), _EARTH if crs.isGeographic() else _FAR
    west, south = max(box[0], world[0]), max(box[1], world[1])
    east, north = min(box[2], world[2]), min(box[3], world[3])
    return (west, south, east, north) if west <= east and south <= north else None


def _rows(
    view: View,
    request: QgsFeatureRequest,
    subset: QgsExpression | None,
    box: BBox | None,
    is_near: Callable[[Row], bool] | None,
    feedback: Feedback | Pulse | None,
) -> Iterator[Row]:
    if box is None:
        return
    kind = request.filterType()
    expression = request.filterExpression() if kind == _Filter.Expression else None
    is_exact = bool(request.flags() & _Flag.ExactIntersect)
    if kind in (_Filter.Fid, _Filter.Fids):
        numbers = [request.filterFid()] if kind == _Filter.Fid else sorted(request.filterFids())
        rows = view.get([id for id in map(view.numbers.id, numbers) if id is not None], feedback)
        is_exact = True
    elif (ids := ids_named(expression, view.table)) is not None:
        rows, is_exact = view.get(ids, feedback), True
    else:
        wider = compiled(subset, view.table)
        cql = wider.both(compiled(expression, view.table))
        takes_first = cql.is_exact and not (is_near or view.hidden or view.table.takes_one_kind)
        takes_first = takes_first and not request.orderBy().list()
        limit = request.limit() if takes_first and request.limit() > 0 else None
        rows = view.search(box, cql.text, wider.text, limit, feedback)
    if is_exact and box != EVERYWHERE:
        rectangle = QgsRectangle(*box)
        rows = (row for row in rows if row.shape.intersects(rectangle))
    if view.table.takes_one_kind:
        rows = (row for row in rows if row.kind == view.table.kind)
    if view.hidden:
        rows = (row for row in rows if row.number not in view.hidden)
    yield from filter(is_near, rows) if is_near else rows
