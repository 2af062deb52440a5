"""A collection as a vector layer's data provider."""

from __future__ import annotations

import html
import importlib
import threading
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from typing import Any, TypeVar

from qgis.core import (
    Qgis,
    QgsApplication,
    QgsCoordinateReferenceSystem,
    QgsCoordinateTransform,
    QgsCsException,
    QgsDataProvider,
    QgsError,
    QgsExpression,
    QgsFeature,
    QgsFeatureIterator,
    QgsFeatureRequest,
    QgsField,
    QgsFields,
    QgsGeometry,
    QgsProject,
    QgsProviderMetadata,
    QgsProviderRegistry,
    QgsRectangle,
    QgsVectorDataProvider,
    QgsVectorLayer,
)
from qgis.PyQt import sip
from qgis.PyQt.QtCore import QMetaType, QSignalBlocker
from qgis.PyQt.QtGui import QIcon

from .address import PROVIDER, Address, icon
from .calm import Herald, is_calm
from .client import NotFound, VardeError
from .distinct import distinct_values
from .editing import Editing
from .edits import Buffer
from .filters import Cql, compiled
from .iterator import Reader, Source
from .saving import save_through
from .site import Site, keep_places_in, site_of
from .table import ANY_GEOMETRY, SHAPES, Table, geometry_format
from .view import MOST_ROWS, View
from .waiting import Postponed, start, wait

DEGREES = "EPSG:4326"
_SAMPLE = 1000
_Can = Qgis.VectorProviderCapability
_T = TypeVar("_T")
_Type = QMetaType.Type
_NEW_FIELDS = [
    ("Text", "string", _Type.QString),
    ("Integer", "integer", _Type.LongLong),
    ("Decimal number", "number", _Type.Double),
    ("Boolean", "boolean", _Type.Bool),
    ("Date", "date", _Type.QDate),
]

_reporting = threading.RLock()


def _describe(site: Site, address: Address) -> Table:
    link, name = site.link, address.collection
    link.catch_up(name)
    description = start(lambda: link.describe(name))
    place = site.workspace
    try:
        schema = link.schema(place, name)
    except VardeError as error:
        if not place or not (isinstance(error, NotFound) or error.code in ("forbidden", "conflict")):
            raise
        place, schema = "", link.schema("", name)  # The layer outlasts its workspace.
    size = _SAMPLE if geometry_format(schema) == ANY_GEOMETRY else 1
    sample = link.map(place, None).search(name, properties=[], limit=size, track=False)
    table = Table(description.result(), schema, address.shapes, sample)
    if (name, table.kind) in site.with_heights:
        table.add_heights()
    return table


class Provider(QgsVectorDataProvider):
    """Unless it `isValid()`, it has neither a `view` nor an `editing`."""

    def __init__(self, uri: str, options: QgsDataProvider.ProviderOptions, flags: Any) -> None:
        super().__init__(uri, options, flags)
        self.address = Address.parse(uri)
        self._crs, self._extent, self._fields = QgsCoordinateReferenceSystem(), QgsRectangle(), QgsFields()
        self._count: int | None = None
        self._is_valid = False
        try:
            site = site_of(self.address.server)
            if site.workspace and not site.providers():  # A project may name one that has landed since.
                with suppress(NotFound):
                    site.leave_if_landed(
                        wait("Opening the workspace", site.link.workspace_named(site.workspace).describe)
                    )
            table = wait(f"Opening {self.address.collection}", lambda: _describe(site, self.address))
        except (VardeError, ValueError) as error:
            detail = error.detail if isinstance(error, VardeError) else str(error)
            self.setError(QgsError(detail, "Varde"))
            self.report(detail)
            return
        self.view = View(site, table)
        self.editing = Editing(self)
        self._herald = Herald(self, lambda: self.layer)
        self.latest_reader = Reader(self.report, self._tell_layer)
        self._crs = QgsCoordinateReferenceSystem(table.crs or DEGREES)
        self._read_extent()
        self.setNativeTypes([QgsVectorDataProvider.NativeType(*one) for one in _NEW_FIELDS])
        self._is_valid = True
        site.adopt(self)

    @property
    def layer(self) -> QgsVectorLayer:
        """None while the layer is being made."""
        parent = self.parent()
        return parent if isinstance(parent, QgsVectorLayer) else None

    def name(self) -> str:
        return PROVIDER

    def description(self) -> str:
        return "Varde map database"

    def storageType(self) -> str:
        return self.description()

    def dataComment(self) -> str:
        return str(self.view.table.description.get("description", "")) if self._is_valid else ""

    def isValid(self) -> bool:
        return self._is_valid

    def crs(self) -> QgsCoordinateReferenceSystem:
        return self._crs

    def extent(self) -> QgsRectangle:
        return QgsRectangle(self._extent)

    def fields(self) -> QgsFields:
        return self.view.table.fields if self._is_valid else self._fields

    def wkbType(self) -> Qgis.WkbType:
        return self.view.table.wkb_type if self._is_valid else Qgis.WkbType.Unknown

    def hasSpatialIndex(self) -> Qgis.SpatialIndexPresence:
        return Qgis.SpatialIndexPresence.Present

    def capabilities(self) -> Any:
        edits = _Can.AddFeatures | _Can.DeleteFeatures | _Can.ChangeAttributeValues | _Can.ChangeGeometries
        return edits | _Can.AddAttributes | _Can.SelectAtId | _Can.ReloadData

    def doesStrictFeatureTypeCheck(self) -> bool:
        return False  # Or QGIS would convert shapes as it saves them.

    def pkAttributeIndexes(self) -> list[int]:
        """Numbers end with QGIS, so what must find a feature later, such as Offline Editing, needs its id."""
        return [0] if self._is_valid else []

    def defaultValue(self, index: int) -> Any:
        columns = self.view.table.columns if self._is_valid else []
        column = columns[index - 1] if 0 < index <= len(columns) else None
        return column and column.shown(column.definition.get("default"))

    # Reading.

    def featureSource(self) -> Any:
        if not self._is_valid:
            return QgsVectorLayer("None", "", "memory").dataProvider().featureSource()
        if not self.view.is_editing and self.layer is not None and self.layer.isEditable():
            self.editing.begin()  # QGIS does not tell a provider that comes to a layer in editing mode.
        self.latest_reader = Reader(self.report, self._tell_layer)
        return Source(self.view, self._crs, self.address.subset, self.latest_reader)

    def getFeatures(self, request: QgsFeatureRequest | None = None) -> QgsFeatureIterator:
        return self.featureSource().getFeatures(request) if self._is_valid else QgsFeatureIterator()

    def featureCount(self) -> int:
        if self._count is None and self._is_valid:
            self._count = int(Qgis.FeatureCountState.UnknownCount)
            try:
                self._count = self._ask_server(self._counted)
            except Postponed:
                self._count = None
                return int(Qgis.FeatureCountState.UnknownCount)
            except VardeError as error:
                self.report(f"The features of {self.address.collection} were not counted. {error.detail}")
        return self._count or 0

    def _ask_server(self, ask: Callable[[Cql], _T]) -> _T:
        """With as much of the layer's filter and kind of shape as the server can test."""
        subset, table = self.address.subset, self.view.table
        cql = compiled(QgsExpression(subset) if subset else None, table)
        if not table.takes_one_kind:
            return ask(cql)
        kind = SHAPES[self.address.shapes]
        try:
            return ask(cql.both(Cql(f"GEOMETRY_TYPE(geometry) IN ('{kind}', 'Multi{kind}')", True)))
        except VardeError as error:
            if "GEOMETRY_TYPE" not in error.detail:  # Which Varde 0.5.0 lacks.
                raise
        return ask(cql.both(Cql()))

    def _counted(self, cql: Cql) -> int:
        view, name = self.view, self.view.table.name
        count = wait(f"Counting {name}", lambda: view.map.count(name, filter=cql.text or None, track=False))
        if cql.is_exact and not view.hidden:
            return int(count)
        if count <= MOST_ROWS:
            features = self.getFeatures(QgsFeatureRequest().setNoAttributes())
            matches = sum(1 for _ in features)
            if features.isValid():
                return matches
        return int(Qgis.FeatureCountState.UnknownCount)

    def uniqueValues(self, index: int, limit: int = -1) -> Any:
        values = None
        if self._is_valid and 0 < index < self.fields().count():
            try:
                values = self._ask_server(lambda cql: distinct_values(self.view, index, cql, limit))
            except VardeError as error:
                self.report(f"The values of {self.fields()[index].name()} were not listed. {error.detail}")
                return set()
        return super().uniqueValues(index, limit) if values is None else set(values)

    def supportsSubsetString(self) -> bool:
        return True

    def subsetStringDialect(self) -> str:
        return "QGIS expression"

    def subsetString(self) -> str:
        return self.address.subset

    def setSubsetString(self, subset: str, updateFeatureCount: bool = True) -> bool:
        subset = subset.strip()
        expression = QgsExpression(subset)
        names = set(expression.referencedColumns()) - {QgsFeatureRequest.ALL_ATTRIBUTES}
        unknown = sorted(name for name in names if self.fields().lookupField(name) < 0)
        if subset and (expression.hasParserError() or unknown):
            self.report(expression.parserErrorString() or f"There is no field '{unknown[0]}'")
            return False
        self.address, self._count = replace(self.address, subset=subset), None
        self.setDataSourceUri(str(self.address))
        self.clearMinMaxCache()
        if self.layer is None or is_calm(self.layer):
            self.dataChanged.emit()
        else:
            self.layer.removeSelection()
            self._tell_layer()
        return True

    def reloadData(self) -> None:
        """QGIS's Refresh. It also finds new fields."""
        if not self._is_valid:
            return
        view, layer = self.view, self.layer
        try:
            table = wait(f"Reloading {view.table.name}", lambda: _describe(view.site, self.address))
        except (VardeError, ValueError) as error:
            self.report(f"{view.table.name} was not reloaded. {error}")
            return
        view.table.description = table.description
        self._read_extent()
        if layer is not None and not self.editing.has_commands:  # They name fields by number.
            view.table.extend(table.schema)
            layer.updateFields()
            layer.updateExtents()
        self.show_anew()

    def show_anew(self) -> None:
        """As the user has asked to see the present, it is what later edits rest on, unless there are some."""
        self.refresh(not self.editing.has_commands)

    def refresh(self, begins_round: bool) -> None:
        self.view.refresh(begins_round)
        self._count = None
        self.clearMinMaxCache()
        self._tell_layer()

    def _tell_layer(self) -> None:
        if not sip.isdeleted(self._herald):
            self._herald.due.emit()

    def reach(self, box: QgsRectangle) -> None:
        self._extent.combineExtentWith(box)

    def _read_extent(self) -> None:
        description = self.view.table.description
        self._extent = QgsRectangle()
        if description.get("approximateCount") != 0:
            degrees = QgsRectangle(*description["extent"]["spatial"]["bbox"][0])
            context = QgsProject.instance().transformContext()
            transform = QgsCoordinateTransform(QgsCoordinateReferenceSystem(DEGREES), self._crs, context)
            try:
                self._extent = transform.transformBoundingBox(
                    degrees.intersect(self._crs.bounds().buffered(20))
                )
            except QgsCsException:
                self.report(f"The extent of {self.address.collection} is unknown")

    def report(self, text: str) -> None:
        """It may hold what users wrote. QGIS keeps errors as plain text, but shows their signal as HTML."""
        if not sip.isdeleted(self):
            with _reporting:
                with QSignalBlocker(self):
                    self.pushError(text)
                self.raiseError.emit(html.escape(text, quote=False))

    # Writing. QGIS saves a layer in up to four calls, of which the first sends everything.

    def enterUpdateMode(self) -> bool:
        if self._is_valid and self.layer is not None:
            self.editing.begin()
        return True

    def addAttributes(self, fields: Iterable[QgsField]) -> bool:
        return all(self.view.table.add(field) for field in fields)

    def changeGeometryValues(self, shapes: Mapping[int, QgsGeometry]) -> bool:
        return save_through(self, Buffer(shapes=shapes)) is not None

    def changeAttributeValues(self, values: Mapping[int, Mapping[int, Any]]) -> bool:
        return save_through(self, Buffer(values=values)) is not None

    def changeFeatures(
        self, values: Mapping[int, Mapping[int, Any]], shapes: Mapping[int, QgsGeometry]
    ) -> bool:
        return save_through(self, Buffer(values=values, shapes=shapes)) is not None

    def deleteFeatures(self, numbers: Iterable[int]) -> bool:
        return save_through(self, Buffer(deleted=frozenset(numbers))) is not None

    def addFeatures(self, features: list[QgsFeature], flags: Any = None) -> tuple[bool, list[QgsFeature]]:
        buffer = Buffer.adding(self.layer, features)
        if (numbers := save_through(self, buffer)) is None:
            return False, features
        for provisional, feature in buffer.added.items():
            if provisional in numbers:
                feature.setId(numbers[provisional])
                if feature.attributeCount():
                    feature.setAttribute(0, str(self.view.numbers.id(numbers[provisional])))
        return True, list(buffer.added.values())


class _Metadata(QgsProviderMetadata):
    def __init__(self) -> None:
        super().__init__(PROVIDER, "Varde map database")

    def createProvider(self, uri: str, options: QgsDataProvider.ProviderOptions, flags: Any) -> Any:
        # QGIS cannot forget a provider, so this object also serves the plugin's next version.
        return importlib.import_module(__name__).Provider(uri, options, flags)

    def supportedLayerTypes(self) -> list[Qgis.LayerType]:
        return [Qgis.LayerType.Vector]

    def icon(self) -> QIcon:
        return icon()


def register() -> None:
    metadata = _Metadata()
    if QgsProviderRegistry.instance().registerProvider(metadata):
        QgsApplication.instance().setProperty("varde/metadata", lambda: metadata)  # It keeps Python's half.
    keep_places_in(QgsProject.instance())
