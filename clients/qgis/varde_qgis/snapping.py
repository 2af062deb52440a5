"""Keeps a silent node from freezing the window by way of snapping.

QGIS fills a snapping index in a task. A click, or the removal of a layer, may wait for that task without
handling events, and nothing cancels it. So its reader gives up when the window and the cluster stand still.
"""

from __future__ import annotations

from qgis.core import QgsApplication
from qgis.PyQt.QtCore import QObject, QTimer

from .calm import indexes
from .site import sites
from .waiting import Pulse

_BEAT_MS = 100


class SnappingGuard(QObject):
    def __init__(self) -> None:
        super().__init__()
        self._pulse, self._timer = Pulse(), QTimer(self)
        self._timer.timeout.connect(self._pulse.beat)
        self._timer.start(_BEAT_MS)
        QgsApplication.taskManager().taskAdded.connect(self._note_task)

    def _note_task(self, id: int) -> None:
        """QGIS has just taken the layer's source for it, and has yet to start it."""
        task = QgsApplication.taskManager().task(id)
        for provider in (one for site in sites() for one in site.providers()):
            if task is not None and indexes(task, provider.layer):
                provider.latest_reader.pulse = self._pulse
