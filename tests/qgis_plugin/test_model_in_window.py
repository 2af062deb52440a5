"""The model's edits amid a window's ordinary life: snapping, tables, redo, refreshes and slow replies."""

import copy

from qgis.core import Qgis, QgsPointXY, QgsProject, QgsRectangle
from qgis.PyQt.QtCore import QEvent, QPointF, Qt
from qgis.PyQt.QtGui import QMouseEvent
from qgis.PyQt.QtTest import QTest
from qgis.PyQt.QtWidgets import QApplication, QTableView

from qgis_plugin.desk import iface, settle, until
from qgis_plugin.roads import X, Y
from qgis_plugin.test_model import Run, play
from qgis_plugin.test_window import type_in_cell


class WindowRun(Run):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        project, self.canvas = QgsProject.instance(), iface.mapCanvas()
        snapping = project.snappingConfig()
        snapping.setEnabled(True)
        snapping.setMode(Qgis.SnappingMode.AllLayers)
        project.setSnappingConfig(snapping)
        iface.actionAddFeature().trigger()
        self.tables = [iface.showAttributeTable(layer) for layer in self.layers]

    def begin(self):
        self.redos = []
        for layer in self.layers:
            layer.undoStack().clear()
        super().begin()

    def features(self, layer):
        """Until its outcome is known, a redraw may show what a save has added beside the unsaved ones."""
        features = super().features(layer)
        is_unknown = layer.dataProvider().view.site.doubt is not None
        return [one for one in features if not is_unknown or one.id() < 0 or one["name"] in self.truth]

    def hover(self):
        for _ in range(3):
            place = QPointF(self.random.uniform(50, 400), self.random.uniform(50, 400))
            move = QMouseEvent(QEvent.MouseMove, place, Qt.NoButton, Qt.NoButton, Qt.NoModifier)
            QApplication.sendEvent(self.canvas.viewport(), move)

    def pan(self):
        y = Y + self.random.uniform(0, 30_000)
        self.canvas.setExtent(QgsRectangle(X, y, X + 5000, y + 5000))
        self.canvas.refresh()

    def refresh(self):
        for layer in self.layers:
            if layer.undoStack().count():  # Otherwise it would rightly excuse a clash that the model expects.
                layer.reload()

    def slow_reply(self):
        self.relay.stalls = [self.random.choice([0.05, 0.05, 0.1, 0.7])]

    def redo(self):
        if self.redos:
            layer, intent = self.redos.pop()
            self.undos.append((layer, self.intent))
            self.intent = intent
            layer.undoStack().redo()

    def live(self):
        acts = (
            [self.hover] * 4 + [settle] * 3 + [self.pan, self.refresh, self.slow_reply, self.redo, self.redo]
        )
        for act in self.random.choices(acts, k=2):
            self.note(act.__name__)
            act()

    def type_in_cell(self):
        place = self.random.randrange(2)
        layer, value = self.layers[place], next(self.numbers)
        model = self.tables[place].findChild(QTableView, "mTableView").model()
        names, column = sorted(one["name"] for one in self.features(layer)), layer.fields().indexOf("name")
        until(lambda: sorted(model.index(row, column).data() for row in range(model.rowCount())) == names)
        raced = {name for name, key in self.theirs if key == "limit"}  # A cell rests on what it has shown.
        name = self.random.choice([one for one in names if one not in raced])
        self.undos.append((layer, copy.deepcopy(self.intent)))
        self.intent.setdefault(name, {})["limit"] = value
        self.redos = []
        self.note("type", name, value)
        type_in_cell(layer, name, str(value), self.tables[place])

    def user_edits(self):
        intent, undos = self.intent, list(self.undos)
        super().user_edits()
        if len(self.undos) > len(undos):
            self.redos = []
        elif len(self.undos) < len(undos) and undos[-1][0].undoStack().canRedo():
            self.redos.append((undos[-1][0], intent))
        self.live()

    def colleague_edits(self):
        super().colleague_edits()
        self.live()

    def user_saves(self):
        if any(one.isModified() for one in self.layers) and self.random.random() < 0.4:
            self.type_in_cell()
            if self.random.random() < 0.3:
                QTest.keyClick(QApplication.focusWidget(), Qt.Key.Key_Return)
                settle()
        super().user_saves()
        self.hover()

    def end(self):
        self.user_discards()
        for layer in self.layers:
            index = self.canvas.snappingUtils().locatorForLayer(layer)
            starts = [QgsPointXY(one.geometry().vertexAt(0)) for one in layer.getFeatures()]
            until(
                lambda index=index, starts=starts: all(
                    index.nearestVertex(one, 0.1).isValid() for one in starts
                )
            )
        iface.actionPan().trigger()
        for table in self.tables:
            table.close()


def test_saves_in_a_busy_window_follow_the_model(cluster, seed):
    play(WindowRun, cluster, seed)
