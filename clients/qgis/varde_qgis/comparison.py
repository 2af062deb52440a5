"""A list of findings, with the chosen one's versions side by side: on the map, and by field."""

from __future__ import annotations

from collections.abc import Hashable
from contextlib import suppress
from typing import Any

from qgis.core import (
    Qgis,
    QgsCoordinateReferenceSystem,
    QgsCoordinateTransform,
    QgsCsException,
    QgsGeometry,
    QgsProject,
)
from qgis.gui import QgsMapCanvas, QgsRubberBand
from qgis.PyQt.QtCore import QAbstractItemModel, QModelIndex, Qt, pyqtSignal
from qgis.PyQt.QtGui import QColor
from qgis.PyQt.QtWidgets import (
    QHBoxLayout,
    QHeaderView,
    QPushButton,
    QSplitter,
    QTableWidget,
    QTableWidgetItem,
    QTreeView,
    QVBoxLayout,
    QWidget,
)

from .client.cells import positions, same_value, wkb_of
from .client.columns import as_text
from .client.differences import pointer_to
from .client.values import Json
from .dialogs import plain_label
from .edits import shape_of_side
from .findings import (
    AFTER,
    BASE,
    BEFORE,
    KEEP_MINE,
    KEEP_THEIRS,
    MAP,
    MINE,
    PART,
    STRAIGHTEN,
    THEIRS,
    Finding,
)
from .provider import DEGREES

_GREY, _BLUE, _ORANGE = ("#70757a", 9), ("#1565c0", 2), ("#ef6c00", 5)  # With widths, so that all show.
_PENS = {BASE: _GREY, BEFORE: _GREY, MINE: _BLUE, AFTER: _BLUE, THEIRS: _ORANGE, MAP: _ORANGE}
_MARK, _CONTESTED = QColor(255, 214, 0, 130), QColor(229, 57, 53, 70)
_MOST_MARKS = 1000
_CLOSEST_SCALE = 1000
_ROOT = QModelIndex()


def _on(canvas: QgsMapCanvas, shape: QgsGeometry, crs: QgsCoordinateReferenceSystem) -> QgsGeometry:
    shape = QgsGeometry(shape)
    with suppress(QgsCsException):
        shape.transform(
            QgsCoordinateTransform(crs, canvas.mapSettings().destinationCrs(), QgsProject.instance())
        )
        return shape
    return QgsGeometry()


def show(canvas: QgsMapCanvas, shape: QgsGeometry, crs: QgsCoordinateReferenceSystem) -> None:
    if not (shape := _on(canvas, shape, crs)).isEmpty():
        box = shape.boundingBox()
        canvas.setExtent(box.buffered(max(box.width(), box.height()) / 3))
        canvas.zoomScale(max(canvas.scale() if box.width() or box.height() else 0, _CLOSEST_SCALE))


def _rows(finding: Finding) -> list[tuple[str, str, list[str], bool]]:
    """Each field's pointer, name, texts, and whether they differ."""
    sides: list[Json | None] = list(finding.sides.values())
    present = [side for side in sides if side]

    def counted(geometry: Json | None) -> str:
        return f"{len(list(positions(geometry)))} pts" if geometry else ""

    shapes = [counted(side["geometry"]) if side else "(absent)" for side in sides]
    rows = [("/geometry", "Shape", shapes, len({side and wkb_of(side["geometry"]) for side in sides}) > 1)]
    for name in dict.fromkeys(name for side in present for name in side["properties"]):
        values = [side["properties"].get(name) if side else None for side in sides]
        differs = not all(
            same_value(side["properties"].get(name), present[0]["properties"].get(name)) for side in present
        )
        texts = ["" if value is None else as_text(value) for value in values]
        rows.append((pointer_to(["properties", name]), name, texts, differs))
    return rows


class _Model(QAbstractItemModel):
    """A finding's pieces are its children, whose internal id is one more than its row."""

    def __init__(self) -> None:
        super().__init__()
        self.findings: list[Finding] = []
        self.answers: dict[Hashable, str] = {}

    def whole(self, index: QModelIndex) -> Finding:
        finding: Finding = self.findings[index.internalId() - 1 if index.internalId() else index.row()]
        return finding

    def own(self, index: QModelIndex) -> Finding:
        finding: Finding = self.whole(index).pieces[index.row()] if index.internalId() else self.whole(index)
        return finding

    def index(self, row: int, column: int, parent: QModelIndex = _ROOT) -> QModelIndex:
        is_there = 0 <= row < self.rowCount(parent)
        return self.createIndex(row, column, parent.row() + 1) if is_there else QModelIndex()

    def parent(self, index: QModelIndex) -> QModelIndex:
        return self.createIndex(index.internalId() - 1, 0, 0) if index.internalId() else QModelIndex()

    def rowCount(self, parent: QModelIndex = _ROOT) -> int:
        if not parent.isValid():
            return len(self.findings)
        return 0 if parent.internalId() or parent.column() else len(self.whole(parent).pieces)

    def columnCount(self, parent: QModelIndex = _ROOT) -> int:
        return 2

    def data(self, index: QModelIndex, role: int = Qt.ItemDataRole.DisplayRole) -> str | None:
        if role != Qt.ItemDataRole.DisplayRole:
            return None
        finding = self.own(index)
        answer = f"[{self.answers.get(finding.question, '?')}] " if finding.choices else ""
        return answer + finding.text if index.column() else finding.collection


class Comparison(QWidget):
    answered = pyqtSignal()

    def __init__(self, canvas: QgsMapCanvas, *actions: QPushButton) -> None:
        super().__init__()
        self._canvas, self._model = canvas, _Model()
        self._bands: list[QgsRubberBand] = []
        self.note, self._about = plain_label(), plain_label()
        self.list, self.table = QTreeView(), QTableWidget()
        self.list.setModel(self._model)
        self.list.setRootIsDecorated(False)
        self.list.setUniformRowHeights(True)
        self.list.setHeaderHidden(True)
        self.list.setColumnWidth(0, 90)
        self.list.setSelectionMode(QTreeView.SelectionMode.ExtendedSelection)
        self.list.selectionModel().selectionChanged.connect(self._show_chosen)
        self.list.doubleClicked.connect(self._zoom)
        self.table.setEditTriggers(QTableWidget.EditTrigger.NoEditTriggers)
        self.table.horizontalHeader().setSectionResizeMode(QHeaderView.ResizeMode.Stretch)
        self.table.verticalHeader().setDefaultSectionSize(self.fontMetrics().height() + 6)
        self._choices = {text: QPushButton(text) for text in (KEEP_MINE, KEEP_THEIRS, STRAIGHTEN, PART)}
        zoom, buttons, parts = QPushButton("Zoom"), QHBoxLayout(), QSplitter(Qt.Orientation.Vertical)
        zoom.clicked.connect(self._zoom)
        for text, button in self._choices.items():
            button.clicked.connect(lambda _, text=text: self._answer(text))
        for button in (zoom, *self._choices.values(), *actions):
            buttons.addWidget(button)
        parts.addWidget(self.list)
        parts.addWidget(self.table)
        parts.setSizes([200, 300])
        layout = QVBoxLayout(self)
        layout.addWidget(self.note)
        layout.addWidget(parts, 1)
        layout.addWidget(self._about)
        layout.addLayout(buttons)
        self._show_chosen()

    @property
    def findings(self) -> list[Finding]:
        return self._model.findings

    @property
    def answers(self) -> dict[Hashable, str]:
        """Also to findings that are no longer listed, until `forget_answers()`."""
        return self._model.answers

    @property
    def is_answered(self) -> bool:
        return all(finding.question in self.answers for finding in self.findings if finding.choices)

    def forget_answers(self) -> None:
        self._model.answers = {}

    def chosen(self) -> list[Finding]:
        return [self._model.whole(index) for index in self.list.selectionModel().selectedRows()]

    def _chosen_piece(self) -> Finding | None:
        return next(map(self._model.own, self.list.selectionModel().selectedRows()), None)

    def set_findings(self, findings: list[Finding]) -> None:
        if findings == self.findings:
            return
        names = [(one.collection, one.id) for one in self.chosen()]
        self._model.beginResetModel()
        self._model.findings = findings
        self._model.endResetModel()
        if any(one.pieces for one in findings):
            self.list.expandAll()
        place = next((at for at, one in enumerate(findings) if (one.collection, one.id) in names[:1]), 0)
        self.list.setCurrentIndex(self._model.index(place, 0))
        self._show_chosen()

    def showEvent(self, event: Any) -> None:
        self._draw()

    def hideEvent(self, event: Any) -> None:
        self._erase()

    def _answer(self, text: str) -> None:
        self.answers.update({one.question: text for one in self.chosen() if text in one.choices})
        self.list.viewport().update()
        unanswered = (
            at for at, one in enumerate(self.findings) if one.choices and one.question not in self.answers
        )
        if (place := next(unanswered, None)) is not None:
            self.list.setCurrentIndex(self._model.index(place, 0))
        self.answered.emit()

    def _zoom(self) -> None:
        for finding in self.chosen()[:1]:
            shapes = (
                self._shape(side, one) for one in (finding, *finding.pieces) for side in one.sides.values()
            )
            boxes = [QgsGeometry.fromRect(shape.boundingBox()) for shape in shapes if not shape.isEmpty()]
            show(
                self._canvas, QgsGeometry.collectGeometry(boxes), self._canvas.mapSettings().destinationCrs()
            )

    def _show_chosen(self) -> None:
        chosen = self.chosen()
        for text, button in self._choices.items():
            button.setVisible(any(text in finding.choices for finding in chosen))
        finding = self._chosen_piece() or Finding("", None, "")
        self._about.setText(finding.text if finding.id is None else f"{finding.id}: {finding.text}")

        def is_contested(pointer: str) -> bool:
            return any(f"{one}/".startswith(f"{pointer}/") for one in finding.contested)

        rows = sorted(
            _rows(finding) if finding.sides else (), key=lambda row: (not is_contested(row[0]), not row[3])
        )
        self.table.setColumnCount(len(finding.sides))
        self.table.setRowCount(len(rows))
        for column, label in enumerate(finding.sides):
            self.table.setHorizontalHeaderItem(column, head := QTableWidgetItem(label))
            head.setForeground(QColor(_PENS[label][0]))
        self.table.setVerticalHeaderLabels([row[1] for row in rows])
        for place, (pointer, _, texts, differs) in enumerate(rows):
            for column, text in enumerate(texts):
                self.table.setItem(place, column, item := QTableWidgetItem(text))
                font = item.font()
                font.setBold(differs)
                item.setFont(font)
                if is_contested(pointer):
                    item.setBackground(_CONTESTED)
        self._draw()

    def _erase(self) -> None:
        for band in self._bands:
            self._canvas.scene().removeItem(band)
        self._bands = []

    def _draw(self) -> None:
        self._erase()
        if not self.isVisible():
            return
        marks: dict[Qgis.GeometryType, QgsRubberBand] = {}
        for finding in self.findings[:_MOST_MARKS]:
            shape = self._shape(
                next((side for side in reversed(finding.sides.values()) if side), None), finding
            )
            if not shape.isEmpty():
                if shape.type() not in marks:
                    marks[shape.type()] = self._band(shape.type(), _MARK, 13)
                marks[shape.type()].addGeometry(shape, None, False)
        for band in marks.values():
            band.updatePosition()
        for finding in self.chosen()[:1]:
            piece = self._chosen_piece()
            shown = [piece] if piece and piece is not finding else [finding, *finding.pieces]
            sides = [(label, self._shape(side, one)) for one in shown for label, side in one.sides.items()]
            for label, shape in sorted(sides, key=lambda one: -_PENS[one[0]][1]):
                if not shape.isEmpty():
                    self._band(shape.type(), QColor(_PENS[label][0]), _PENS[label][1]).addGeometry(
                        shape, None
                    )

    def _shape(self, side: Json | None, finding: Finding) -> QgsGeometry:
        return _on(self._canvas, shape_of_side(side), QgsCoordinateReferenceSystem(finding.crs or DEGREES))

    def _band(self, kind: Qgis.GeometryType, colour: QColor, width: int) -> QgsRubberBand:
        band = QgsRubberBand(self._canvas, kind)
        band.setStrokeColor(colour)
        band.setFillColor(QColor(0, 0, 0, 0))
        band.setWidth(width)
        band.setIconSize(6 + width)
        self._bands.append(band)
        return band
