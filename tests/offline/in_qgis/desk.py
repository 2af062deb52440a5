"""Runs in QGIS's Python. Each line of input is one of these functions and its arguments, as JSON."""

import json
import sys
from typing import Any

from osgeo import ogr
from qgis.core import (
    NULL,
    QgsApplication,
    QgsField,
    QgsGeometry,
    QgsPointXY,
    QgsVectorLayer,
    QgsVectorLayerEditUtils,
    QgsVectorLayerUtils,
)
from qgis.PyQt.QtCore import QMetaType


def named(layer: Any, name: str) -> Any:
    [feature] = [one for one in layer.getFeatures() if one["name"] == name]
    return feature


def vertices(feature: Any) -> list[list[float]]:
    return [[vertex.x(), vertex.y()] for vertex in feature.geometry().vertices()]


def put(layer: Any, feature: Any, key: str, value: Any) -> None:
    assert layer.changeAttributeValue(feature.id(), layer.fields().indexOf(key), value)


def make_new(layer: Any, feature: Any, name: str, is_export: bool) -> None:
    """As the manual asks."""
    put(layer, feature, "name", name)
    for key in {"id", "varde_id", "varde_etag"} & set(layer.fields().names()) if is_export else ():
        put(layer, feature, key, NULL)


def edit(layer: Any, name: str, key: str, value: Any) -> None:
    put(layer, named(layer, name), key, value)


def move(layer: Any, name: str, x: float) -> None:
    feature = named(layer, name)
    assert layer.moveVertex(x, vertices(feature)[0][1], feature.id(), 0)


def delete(layer: Any, name: str) -> None:
    assert layer.deleteFeature(named(layer, name).id())


def copy(layer: Any, name: str, new: str, is_export: bool) -> None:
    old = named(layer, name)
    keys = layer.primaryKeyAttributes()
    values = {at: value for at, value in enumerate(old.attributes()) if at not in keys}
    assert layer.addFeature(QgsVectorLayerUtils.createFeature(layer, old.geometry(), values))
    [added] = layer.editBuffer().addedFeatures().values()
    make_new(layer, added, new, is_export)


def split(layer: Any, name: str, new: str, is_export: bool, x: float, y: float) -> list[list[float]]:
    """Returns the vertices that it has kept, since QGIS chooses which part is the new one."""
    layer.selectByIds([named(layer, name).id()])
    layer.splitFeatures([QgsPointXY(x, y - 1 / 64), QgsPointXY(x, y + 1 / 64)])
    [added] = layer.editBuffer().addedFeatures().values()
    make_new(layer, added, new, is_export)
    return vertices(named(layer, name))


def merge(layer: Any, name: str, other: str) -> None:
    kept, gone = named(layer, name), named(layer, other)
    both = QgsGeometry.fromPolylineXY([QgsPointXY(*vertex) for vertex in vertices(kept) + vertices(gone)])
    assert QgsVectorLayerEditUtils(layer).mergeFeatures(kept.id(), [gone.id()], kept.attributes(), both)[0]


def add_column(layer: Any, name: str, key: str, value: Any) -> None:
    assert layer.addAttribute(QgsField(key, QMetaType.Type.QString, "string", 40))
    edit(layer, name, key, value)


def drop_column(layer: Any, key: str) -> None:
    assert layer.deleteAttribute(layer.fields().indexOf(key))


def move_column(path: str, key: str, other: str) -> None:
    """QGIS leaves this to GDAL."""
    with ogr.Open(path, 1) as dataset:
        layer = dataset.GetLayer(0)
        layer.ReorderField(*map(layer.GetLayerDefn().GetFieldIndex, (key, other)))


def act(path: str, action: str, *arguments: Any) -> Any:
    if action == "move_column":
        move_column(path, *arguments)
        return None
    layer = QgsVectorLayer(path, "layer", "ogr")
    assert layer.isValid() and layer.startEditing()
    result = globals()[action](layer, *arguments)
    assert layer.commitChanges(), layer.commitErrors()
    return result


if __name__ == "__main__":
    ogr.UseExceptions()
    application = QgsApplication([], False)
    application.initQgis()
    for order in sys.stdin:
        print(json.dumps(act(*json.loads(order))), flush=True)
    application.exitQgis()
