"""Keeps news of changes from a layer until QGIS can take it.

On a layer's `dataChanged`, QGIS frees its snapping index, even while a task is filling that. It also resets
the attribute table, which drops what is being typed there.
"""

from __future__ import annotations

from collections.abc import Callable

from qgis.core import QgsApplication, QgsTask, QgsVectorLayer
from qgis.PyQt.QtCore import QCoreApplication, QObject, Qt, QTimer, pyqtSignal
from qgis.PyQt.QtWidgets import QApplication

from .boxes import open_cells
from .waiting import is_waiting

_PAUSE_MS = 50
_ENDED = (QgsTask.TaskStatus.Complete, QgsTask.TaskStatus.Terminated)


def indexes(task: QgsTask, layer: QgsVectorLayer) -> bool:
    """For snapping. Its description is translated."""
    return bool(task.inherits("QgsPointLocatorInitTask") and layer.id() in task.description())


def is_user_busy() -> bool:
    if not isinstance(QCoreApplication.instance(), QApplication):
        return False
    is_pressing = QApplication.mouseButtons() != Qt.MouseButton.NoButton
    return is_pressing or QApplication.activeModalWidget() is not None or any(open_cells())


def is_calm(layer: QgsVectorLayer) -> bool:
    """Only the main thread starts such tasks, so the answer holds until it goes on."""
    tasks = QgsApplication.taskManager().tasks()
    is_indexing = any(task.status() not in _ENDED and indexes(task, layer) for task in tasks)
    return not (is_indexing or is_waiting() or is_user_busy())


class Herald(QObject):
    """It ends with its parent."""

    due = pyqtSignal()  # Any thread may emit it. The layer is told after the present event, so not in a save.

    def __init__(self, parent: QObject, layer: Callable[[], QgsVectorLayer | None]) -> None:
        super().__init__(parent)
        self._layer = layer
        self._timer = QTimer(self)
        self._timer.setSingleShot(True)
        self._timer.timeout.connect(self._tell)
        self.due.connect(self._hurry)

    def _hurry(self) -> None:
        self._timer.start(0)

    def _tell(self) -> None:
        if (layer := self._layer()) is None:
            return
        if is_calm(layer):
            layer.dataChanged.emit()  # The provider's own signal would clear the selection.
            layer.triggerRepaint()
        else:
            self._timer.start(_PAUSE_MS)
