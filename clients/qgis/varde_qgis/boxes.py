"""The boxes of text in QGIS's forms and table cells, as an edit command finds them.

QGIS stores every box whose content differs from its feature's value, even if nobody has typed in it. A box
rounds a fraction in a field of integers, takes "NULL" for no value, and cuts long text. It may also have been
filled long before the layer's present version was read.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from qgis.core import QgsFields, QgsVectorLayer
from qgis.gui import QgsAttributeForm, QgsEditorWidgetWrapper, QgsGui
from qgis.PyQt import sip
from qgis.PyQt.QtCore import QCoreApplication, Qt
from qgis.PyQt.QtWidgets import (
    QAbstractItemView,
    QApplication,
    QLineEdit,
    QPlainTextEdit,
    QTableView,
    QWidget,
)

from .forms import MARK
from .table import is_null


def _is_same(one: Any, other: Any) -> bool:
    return is_null(one) == is_null(other) and (is_null(one) or bool(one == other))


@dataclass
class Box:
    wrapper: QgsEditorWidgetWrapper
    number: int | None  # Of its feature. A cell is only open while it is the one that is edited.
    old: Any  # What it was filled with.

    def has_written(self, layer: QgsVectorLayer, number: int, index: int, value: Any) -> bool:
        if self.number not in (None, number) or sip.isdeleted(self.wrapper):
            return False
        is_its = self.wrapper.fieldIdx() == index and self.wrapper.layer() is layer
        return is_its and _is_same(self.wrapper.value(), value)

    @property
    def is_cut(self) -> bool:
        widget = self.wrapper.widget()
        if not (isinstance(widget, QLineEdit) and isinstance(self.old, str)):
            return False
        return bool(len(self.old.encode("utf-16-le")) // 2 > widget.maxLength())

    @property
    def is_untouched(self) -> bool:
        """Nobody has typed in it, and no script has set it: a new box makes the same of the old value."""
        wrapper, widget = self.wrapper, self.wrapper.widget()
        text = widget.document() if isinstance(widget, QPlainTextEdit) else widget
        if not isinstance(widget, QLineEdit | QPlainTextEdit) or text.isModified():
            return False
        parent = QWidget()
        twin = QgsGui.editorWidgetRegistry().create(
            "TextEdit", wrapper.layer(), wrapper.fieldIdx(), wrapper.config(), None, parent
        )
        twin.setValues(self.old, [])
        return _is_same(twin.value(), wrapper.value())


def _mark_of(fields: QgsFields) -> object:
    return fields[0].metadata(MARK) if fields.count() else None


def _windows() -> Any:
    return QApplication.topLevelWidgets() if isinstance(QCoreApplication.instance(), QApplication) else []


def _open_cell(table: QAbstractItemView) -> QgsEditorWidgetWrapper | None:
    """The wrappers of closed cells stay, and QGIS crashes if one is asked for its widget."""
    editor = table.indexWidget(table.currentIndex())
    return None if editor is None else QgsEditorWidgetWrapper.fromWidget(editor)


def open_cells() -> Iterator[tuple[QAbstractItemView, QgsEditorWidgetWrapper]]:
    """A cell closes when it loses its window's focus."""
    for window in _windows():
        table = window.focusWidget() if window.isVisible() else None
        while table is not None and not isinstance(table, QTableView):
            table = table.parentWidget()
        if table is not None and (wrapper := _open_cell(table)) is not None:
            yield table, wrapper


def close_cells(layers: list[QgsVectorLayer]) -> None:
    """As Enter does, so that what has been typed reaches the layer's buffer."""
    for table, wrapper in list(open_cells()):
        if wrapper.layer() in layers:
            editor, delegate = wrapper.widget(), table.itemDelegate(table.currentIndex())
            delegate.commitData.emit(editor)
            delegate.closeEditor.emit(editor)


def open_boxes(layer: QgsVectorLayer) -> Iterator[Box]:
    """A form may outlast its layer, and QGIS then crashes if it is asked for that. So its fields tell."""
    for window in (one for one in _windows() if one.parent() is None):
        for wrapper in window.findChildren(QgsEditorWidgetWrapper):
            if box := _box_of(wrapper, _mark_of(layer.fields())):
                yield box


def _box_of(wrapper: QgsEditorWidgetWrapper, mark: object) -> Box | None:
    owner = wrapper.parent()
    while owner is not None and not isinstance(owner, QgsAttributeForm | QAbstractItemView):
        owner = owner.parent()
    if isinstance(owner, QgsAttributeForm):
        feature, index = owner.feature(), wrapper.fieldIdx()
        has_value = _mark_of(feature.fields()) == mark and 0 <= index < feature.attributeCount()
        return Box(wrapper, feature.id(), feature.attribute(index)) if has_value else None
    if owner is not None and _open_cell(owner) is wrapper:
        return Box(wrapper, None, owner.currentIndex().data(Qt.ItemDataRole.EditRole))
    return None
