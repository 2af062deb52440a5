"""What a person does in QGIS's window, for the tests that run inside it."""

import html
import os
import sys
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

import qgis.utils
from qgis.core import QgsFeature, QgsGeometry, QgsPointXY, QgsProject, QgsVectorLayer, QgsVectorLayerUtils
from qgis.PyQt.QtCore import QCoreApplication, QEvent, QTimer
from qgis.PyQt.QtWidgets import (
    QApplication,
    QDialogButtonBox,
    QLabel,
    QLineEdit,
    QProgressDialog,
    QPushButton,
)
from relay import Relay, relay_to
from service import Json, Service, line

T = TypeVar("T")

iface = qgis.utils.iface
METRES = {"Content-Crs": "EPSG:3067"}
X, Y = 370_000, 6_680_000


def module(name: str) -> Any:
    """Of the plugin, which a test may have loaded anew."""
    return sys.modules[f"varde_qgis.{name}"]


def panel() -> Any:
    return qgis.utils.plugins["varde_qgis"].panel


def until(
    condition: Callable[[], T], seconds: float = float(os.environ.get("VARDE_TEST_SECONDS", 300)) / 3
) -> T:
    """QGIS handles its events meanwhile."""
    deadline = time.monotonic() + seconds
    while True:
        QCoreApplication.processEvents()
        QCoreApplication.sendPostedEvents(None, QEvent.Type.DeferredDelete)
        if value := condition():
            return value
        assert time.monotonic() < deadline, f"still not true; QGIS says {messages()}"
        time.sleep(0.01)


def messages() -> str:
    return html.unescape("\n".join(item.text() for item in iface.messageBar().items()))


def road(*vertices: Sequence[float], **properties: Json) -> Json:
    """In metres from a place in Finland."""
    return line(*((X + x, Y + y) for x, y in vertices), **properties)


def shape(*vertices: Sequence[float]) -> QgsGeometry:
    return QgsGeometry.fromPolylineXY([QgsPointXY(X + x, Y + y) for x, y in vertices])


class Roads:
    """A new collection in metres, as a colleague uses it without QGIS."""

    def __init__(self, live: Service, *features: Json, **options: Json) -> None:
        self.live = live
        self.name = live.collection(id=f"c{uuid.uuid4().hex[:8]}", storageCrs="EPSG:3067", **options)
        ids = self.add(*features) if features else []
        self.ids = {one["properties"].get("name"): id for one, id in zip(features, ids, strict=True)}

    def commit(self, *writes: Json, workspace: str = "") -> Json:
        body = {"writes": [{"collection": self.name} | one for one in writes]}
        root = f"/workspaces/{workspace}" if workspace else ""
        return self.live.post(f"{root}/transactions", body, headers=METRES)["ids"]

    def add(self, *features: Json) -> Json:
        return self.commit(*({"op": "insert", "feature": one} for one in features))

    def change(self, which: str, *vertices: Sequence[float], **properties: Json) -> None:
        patch = {"properties": properties} | ({"geometry": road(*vertices)["geometry"]} if vertices else {})
        self.commit({"op": "update", "id": self.ids[which], "patch": patch})

    def features(self, workspace: str = "") -> list[Json]:
        root = f"/workspaces/{workspace}" if workspace else ""
        pages = self.live.pages(
            f"{root}/collections/{self.name}/items", limit=10000, crs="EPSG:3067", track="false"
        )
        return [one for page in pages for one in page["features"]]

    def stored(self, *fields: str, workspace: str = "") -> list[tuple[Any, ...]]:
        """Each one's name, those fields and its vertices."""
        rows = []
        for one in self.features(workspace):
            vertices = [(x - X, y - Y) for x, y in one["geometry"]["coordinates"]]
            rows.append((*(one["properties"].get(name) for name in ("name", *fields)), vertices))
        return sorted(rows, key=repr)

    def layer(self, url: str = "", options: str = "") -> QgsVectorLayer:
        return add_layer(url or self.live.url, self.name, options)


def add_layer(url: str, collection: str, options: str = "") -> QgsVectorLayer:
    layer = QgsVectorLayer(f"url='{url}' collection='{collection}' {options}", collection, "varde")
    assert layer.isValid(), layer.dataProvider().error().summary()
    QgsProject.instance().addMapLayer(layer)
    iface.setActiveLayer(layer)
    until(lambda: bool(layer.customProperty("varde/furnished")))
    return layer


def edit(layer: QgsVectorLayer) -> dict[str, int]:
    """Starts editing, and looks at all of it. Gives each feature's number by its name."""
    assert layer.isEditable() or layer.startEditing()
    return {feature["name"]: feature.id() for feature in layer.getFeatures()}


def set_value(layer: QgsVectorLayer, number: int, **values: Any) -> None:
    for name, value in values.items():
        assert layer.changeAttributeValue(number, layer.fields().indexOf(name), value)


def draw(layer: QgsVectorLayer, geometry: QgsGeometry, **values: Any) -> QgsFeature:
    by_index = {layer.fields().indexOf(name): value for name, value in values.items()}
    feature = QgsVectorLayerUtils.createFeature(layer, geometry, by_index)
    assert layer.addFeature(feature)
    return feature


def split(layer: QgsVectorLayer, x: float, y: float = 0) -> None:
    assert layer.splitFeatures([QgsPointXY(X + x, Y + y - 5), QgsPointXY(X + x, Y + y + 5)]) == 0


def save(layer: QgsVectorLayer) -> None:
    assert layer.commitChanges(False), layer.commitErrors()


def refused(layer: QgsVectorLayer) -> str:
    assert not layer.commitChanges(False) and layer.isModified()
    return " ".join(layer.commitErrors())


def answer(tab: Any, *choices: str) -> None:
    """To each finding in turn."""
    for place, choice in enumerate(choices):
        tab.list.setCurrentIndex(tab.list.model().index(place, 0))
        button = next(one for one in tab.findChildren(QPushButton) if one.text() == choice)
        assert not button.isHidden()
        button.click()


@contextmanager
def answering(*texts: str) -> Iterator[list[str]]:
    """Types those into the dialog that comes up, and accepts it. It gives what the dialog said."""
    said: list[str] = []

    def fill() -> None:
        dialog = QApplication.activeModalWidget()
        if dialog is None or (buttons := dialog.findChild(QDialogButtonBox)) is None:
            return
        timer.stop()
        for box, text in zip(dialog.findChildren(QLineEdit), texts, strict=False):
            box.setText(text)
        buttons.accepted.emit()
        said.append(" ".join(label.text() for label in dialog.findChildren(QLabel)))
        if dialog.isVisible():
            dialog.reject()

    timer = QTimer()
    timer.timeout.connect(fill)
    timer.start(10)
    yield said
    timer.stop()


def press(button: str, *texts: str) -> str:
    """In the panel. It gives what the dialog said, if there was one."""
    until(panel().buttons[button].isEnabled)
    with answering(*texts) as said:
        panel().buttons[button].click()
    return " ".join(said)


def workspace() -> str:
    return str(panel().places.currentData() or "")


@contextmanager
def behind_relay(roads: Roads) -> Iterator[tuple[Relay, QgsVectorLayer]]:
    """The layer's client keeps to the relay, and soon gives up a change."""
    with relay_to(roads.live.url) as relay:
        transport: Any = module("site").site_of(module("address").Server(relay.url)).link._transport
        transport._route, send = False, transport.send
        transport.send = lambda method, *more, **options: send(
            method, *more, **{"patience": None if method == "GET" or relay.otherwise is None else 0} | options
        )
        layer = roads.layer(relay.url)
        relay.handle_error = lambda *_: None  # type: ignore[assignment]  # As when its node is killed.
        yield relay, layer
        for one in QgsProject.instance().mapLayers().values():
            one.rollBack()
        iface.newProject(False)


@contextmanager
def cancelling() -> Iterator[None]:
    """Presses Cancel in the dialog of a long wait."""

    def cancel() -> None:
        if isinstance(dialog := QApplication.activeModalWidget(), QProgressDialog):
            dialog.findChild(QPushButton).click()

    timer = QTimer()
    timer.timeout.connect(cancel)
    timer.start(10)
    yield
    timer.stop()
