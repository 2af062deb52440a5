"""Saves, colleagues and silent nodes meet a window that is snapping, painting or being typed in."""

import threading
from contextlib import contextmanager

from qgis.core import QgsPointXY, QgsSettings
from qgis.PyQt.QtCore import QEvent, QObject, Qt
from qgis.PyQt.QtTest import QTest
from qgis.PyQt.QtWidgets import QAction, QApplication, QLineEdit, QProgressDialog, QPushButton, QTableView
from service import Service

from qgis_plugin.desk import iface, meanwhile, messages, module, panel, press, settle, until, workspace
from qgis_plugin.editing import draw, edit, refused, save, set_value
from qgis_plugin.roads import Roads, X, Y, behind_relay, road, shape

LONGEST_SILENCE_SECONDS = 60


def rows(cluster, count=3):
    lines = (road((0, 10 * at), (400, 10 * at), name=f"r{at}", limit=50) for at in range(count))
    return Roads(Service(cluster.url), *lines)


class Silence:
    def __init__(self):
        self.has_begun, self.has_ended = threading.Event(), threading.Event()


@contextmanager
def silent(layer, to):
    """Those requests wait until the end of the block, or until `has_ended` is set."""
    transport, silence = layer.dataProvider().view.site.link._transport, Silence()
    send = transport.send

    def held(method, path, *more, **options):
        if to(path, options.get("query") or {}):
            silence.has_begun.set()
            silence.has_ended.wait(LONGEST_SILENCE_SECONDS)
            silence.has_ended.set()
        return send(method, path, *more, **options)

    transport.send = held
    try:
        yield silence
    finally:
        silence.has_ended.set()
        transport.send = send


@contextmanager
def unseen_in_small_pages():
    """The map is not drawn, so only the test reads."""
    view, canvas = module("view"), iface.mapCanvas()
    size, view._PAGE = view._PAGE, 4
    canvas.setRenderFlag(False)
    try:
        yield
    finally:
        view._PAGE = size
        canvas.setRenderFlag(True)


def snappable(index, count):
    return [at for at in range(count) if index.nearestVertex(QgsPointXY(X, Y + 10 * at), 0.1).isValid()]


def change_while_indexing(cluster, change):
    roads = rows(cluster, 10)
    with unseen_in_small_pages():
        layer, told = roads.layer(), []
        numbers = edit(layer)
        layer.reload()
        settle()
        index = iface.mapCanvas().snappingUtils().locatorForLayer(layer)
        layer.dataChanged.connect(lambda: told.append(True))
        with silent(layer, lambda path, query: query.get("cursor")) as silence:
            index.init(-1, True)
            until(silence.has_begun.is_set)
            change(roads, layer, numbers)
            settle()
            assert index.cachedGeometryCount() == 4 and not told
        until(lambda: told and not index.isIndexing())
        assert snappable(index, 10) == list(range(10))
        return index


def test_a_save_waits_for_the_snapping_index(cluster):
    def change(roads, layer, numbers):
        set_value(layer, numbers["r0"], limit=30)
        save(layer)

    change_while_indexing(cluster, change)


def test_a_colleagues_save_waits_for_the_snapping_index(cluster):
    def change(roads, layer, numbers):
        roads.add(road((0, 100), (9, 100), name="new"))
        until(lambda: panel().news.findings)

    assert snappable(change_while_indexing(cluster, change), 11)[-1] == 10


def test_a_click_that_waits_for_the_snapping_index_outlasts_no_silent_node(cluster):
    with unseen_in_small_pages():
        layer = rows(cluster).layer()
        layer.reload()
        settle()
        index = iface.mapCanvas().snappingUtils().locatorForLayer(layer)
        with silent(layer, lambda path, query: path.endswith("/items")) as silence:
            index.init(-1, True)  # As a move of the mouse does,
            until(silence.has_begun.is_set)
            assert not snappable(index, 3)  # and as a click does.
            assert not silence.has_ended.is_set()
            until(lambda: "Nothing snaps" in messages())
        until(lambda: snappable(index, 3) == [0, 1, 2])


class Paints(QObject):
    count = 0

    def eventFilter(self, watched, event):
        self.count += event.type() == QEvent.Type.Paint
        return False


def test_no_event_is_handled_while_a_table_paints(cluster):
    QgsSettings().setValue("qgis/attributeTableRowCache", 60)
    with unseen_in_small_pages():
        layer = rows(cluster, 300).layer()
        window = iface.showAttributeTable(layer)
        QgsSettings().remove("qgis/attributeTableRowCache")
        table, interruptions, paints = window.findChild(QTableView, "mTableView"), [], Paints()
        until(lambda: table.model().rowCount() == 300)
        settle()
        view = layer.dataProvider().view
        view.refresh(True)  # So that it has kept no rows, as of a large layer.
        table.viewport().installEventFilter(paints)
        with silent(layer, lambda path, query: "/items/" in path) as silence:

            def look():
                if table.viewport().testAttribute(Qt.WidgetAttribute.WA_WState_InPaintEvent):
                    interruptions.append(True)
                    silence.has_ended.set()

            with meanwhile(look):
                table.verticalScrollBar().setValue(table.verticalScrollBar().maximum() // 2)
                until(silence.has_begun.is_set)
            assert not interruptions and not silence.has_ended.is_set()
            painted = paints.count
        until(lambda: paints.count > painted and len(view._cache.rows) > 5)  # By itself.
        assert table.model().index(table.rowAt(5), 1).data().startswith("r") and not messages()
        window.close()


def type_in_cell(layer, name, text, window=None):
    """In its field `limit`, without Enter."""
    window = window or iface.showAttributeTable(layer)
    table, column = window.findChild(QTableView, "mTableView"), layer.fields().indexOf
    model = table.model()
    until(model.rowCount)

    def is_open():
        """A dialog that is just closing may take the focus away again."""
        row = next(row for row in range(model.rowCount()) if model.index(row, column("name")).data() == name)
        window.activateWindow()
        table.setCurrentIndex(cell := model.index(row, column("limit")))
        if table.indexWidget(cell) is None:
            table.edit(cell)
        box = table.indexWidget(cell)
        box.setFocus()
        return isinstance(box, QLineEdit) and box.hasFocus() and not QApplication.activeModalWidget()

    until(is_open)
    QApplication.focusWidget().selectAll()
    QTest.keyClicks(QApplication.focusWidget(), text)
    return window


@contextmanager
def slow_save(layer, behind_dialog=lambda: None):
    """It is answered once its dialog has the focus."""
    with silent(layer, lambda path, query: path.endswith("/transactions")) as silence:

        def look():
            is_shown = isinstance(QApplication.activeModalWidget(), QProgressDialog)
            if is_shown and silence.has_begun.is_set() and not silence.has_ended.is_set():
                QApplication.setActiveWindow(QApplication.activeModalWidget())
                behind_dialog()
                silence.has_ended.set()

        with meanwhile(look):
            yield


def test_a_save_takes_what_is_typed_in_an_open_cell(cluster):
    for is_of_other_layer in (False, True):
        roads, paths = rows(cluster), rows(cluster)
        layer, other = roads.layer(), paths.layer()
        edit(other)
        set_value(layer, edit(layer)["r1"], limit=30)
        window = type_in_cell(other if is_of_other_layer else layer, "r0", "77")
        save(layer)
        assert (paths if is_of_other_layer else roads).stored("limit")[0][1] == 77
        assert roads.stored("limit")[1][1] == 30
        window.close()


def test_a_slow_save_with_an_open_cell_stores_all_once(cluster):
    roads = rows(cluster)
    layer = roads.layer()
    layer.changeGeometry(edit(layer)["r2"], shape((0, 20), (400, 25)))
    draw(layer, shape((0, 300), (9, 300)), name="s")
    window = type_in_cell(layer, "r0", "77")
    with slow_save(layer):
        window.findChild(QAction, "mActionSaveEdits").trigger()
    assert [row[:2] for row in roads.stored("limit")] == [("r0", 77), ("r1", 50), ("r2", 50), ("s", None)]
    assert not layer.isModified()
    window.close()


def test_an_edit_in_the_middle_of_a_save_is_neither_lost_nor_doubled(cluster):
    roads = rows(cluster)
    layer = roads.layer()
    numbers = edit(layer)
    set_value(layer, numbers["r1"], limit=30)
    draw(layer, shape((0, 300), (9, 300)), name="s")
    with slow_save(layer, lambda: set_value(layer, numbers["r0"], limit=77)):  # As another plugin might.
        assert "edited while it was being saved" in refused(layer)
    save(layer)
    assert [row[:2] for row in roads.stored("limit")] == [("r0", 77), ("r1", 30), ("r2", 50), ("s", None)]


def test_an_edit_outlasts_the_cells_that_were_open_before(cluster):
    roads = rows(cluster)
    layer, window = roads.layer(), None
    edit(layer)
    for limit in range(60, 90):
        window = type_in_cell(layer, f"r{limit % 3}", str(limit), window)
        QTest.keyClick(QApplication.focusWidget(), Qt.Key.Key_Return)
        settle()
    save(layer)
    assert [row[1] for row in roads.stored("limit")] == [87, 88, 89]
    window.close()


def test_a_refresh_waits_for_an_open_cell(cluster):
    roads = rows(cluster)
    layer = roads.layer()
    edit(layer)
    window = type_in_cell(layer, "r0", "7")
    layer.reload()
    settle()
    QTest.keyClicks(QApplication.focusWidget(), "7")
    QTest.keyClick(QApplication.focusWidget(), Qt.Key.Key_Return)
    until(layer.isModified)
    save(layer)
    assert roads.stored("limit")[0][1] == 77
    window.close()


def test_a_cancelled_discard_is_not_sent_again(cluster):
    roads = rows(cluster)
    with behind_relay(roads) as (relay, layer):
        press("New…", "Two days of work")
        id, transport, has_ended = (
            workspace(),
            layer.dataProvider().view.site.link._transport,
            threading.Event(),
        )
        send = transport.send

        def patient(method, *more, **options):
            try:
                return send(method, *more, **options | {"patience": LONGEST_SILENCE_SECONDS})
            finally:
                if method == "DELETE":
                    has_ended.set()

        def cancel():
            if isinstance(dialog := QApplication.activeModalWidget(), QProgressDialog) and relay.script != [
                503
            ]:
                dialog.findChild(QPushButton).click()

        transport.send, relay.script, relay.otherwise = patient, [503], 503
        with meanwhile(cancel):
            said = press("Discard…")
        assert "may have arrived" in said
        until(has_ended.is_set, LONGEST_SILENCE_SECONDS / 2)
        relay.otherwise = None
        assert roads.live.get(f"/workspaces/{id}")["state"] == "open"
