"""Says so when QGIS simplifies a shape on its way into a layer, which a save can no longer see."""

from __future__ import annotations

import re
from typing import Any

from qgis.core import Qgis, QgsVectorLayer, QgsWkbTypes
from qgis.gui import QgsMapToolCapture
from qgis.PyQt import sip
from qgis.PyQt.QtCore import QObject
from qgis.PyQt.QtWidgets import QApplication

from .layers import provider_of
from .site import say

# QGIS copies features as lines that begin with WKT.
_CURVE = re.compile(r"^\w[\w ]*\([^\t\n]*CircularString|^CircularString", re.IGNORECASE | re.MULTILINE)
_MEASURE = re.compile(r"^\w*(Point|String|Curve|Polygon|Surface) ?Z?M ?\(", re.IGNORECASE | re.MULTILINE)
_HEIGHT = re.compile(r"^\w*(Point|String|Curve|Polygon|Surface) ?ZM? ?\(", re.IGNORECASE | re.MULTILINE)
_STRAIGHTENED = "Varde stores no curves, so QGIS has made straight segments of them."


class CurveGuard(QObject):
    def __init__(self, iface: Any) -> None:
        super().__init__()
        self._iface = iface
        iface.actionPasteFeatures().triggered.connect(self._after_paste)

    def watch(self, layer: QgsVectorLayer) -> None:
        layer.editCommandEnded.connect(self._after_edit)

    def _after_edit(self) -> None:
        tool = self._iface.mapCanvas().mapTool()
        is_drawing = tool is not None and tool.inherits("QgsMapToolCapture")
        if is_drawing and sip.cast(tool, QgsMapToolCapture).captureCurve().hasCurvedSegments():
            _warn([_STRAIGHTENED])

    def _after_paste(self) -> None:
        layer, text = self._iface.activeLayer(), QApplication.clipboard().text()
        if provider_of(layer):
            is_flat = not QgsWkbTypes.hasZ(layer.wkbType())
            _warn(
                [_STRAIGHTENED] * bool(_CURVE.search(text))
                + ["Varde stores no measures (M), so QGIS has dropped them."] * bool(_MEASURE.search(text))
                + ["This layer has no heights, so QGIS has dropped them."]
                * bool(is_flat and _HEIGHT.search(text))
            )


def _warn(losses: list[str]) -> None:
    if losses:
        say(" ".join([*losses, "Undo the edit if you do not want that saved."]), Qgis.MessageLevel.Warning)
