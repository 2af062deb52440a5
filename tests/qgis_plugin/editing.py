"""What a person does to a layer."""

from typing import Any

from qgis.core import QgsFeature, QgsGeometry, QgsPointXY, QgsVectorLayer, QgsVectorLayerUtils
from qgis.PyQt.QtWidgets import QAction

from qgis_plugin.desk import answering, iface
from qgis_plugin.roads import X, Y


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


def merge(layer: QgsVectorLayer, *numbers: int) -> None:
    """With QGIS's own tool, whose dialog is accepted as it comes up."""
    iface.setActiveLayer(layer)
    layer.selectByIds(list(numbers))
    with answering():
        iface.mainWindow().findChild(QAction, "mActionMergeFeatures").trigger()


def split(layer: QgsVectorLayer, x: float, y: float = 0) -> None:
    assert layer.splitFeatures([QgsPointXY(X + x, Y + y - 5), QgsPointXY(X + x, Y + y + 5)]) == 0


def save(layer: QgsVectorLayer) -> None:
    assert layer.commitChanges(False), layer.commitErrors()


def refused(layer: QgsVectorLayer) -> str:
    assert not layer.commitChanges(False) and layer.isModified()
    return " ".join(layer.commitErrors())
