"""Known issues of what a layer shows, and of the version that an edit rests on."""

from qgis.core import QgsFeatureRequest, QgsProject, QgsRectangle, QgsVectorLayer
from qgis.PyQt.QtCore import QMetaType
from service import Service

from qgis_plugin.desk import messages, module, panel, promise, settle, until
from qgis_plugin.editing import draw, edit, split
from qgis_plugin.roads import Roads, X, Y, road, shape

A, B = [(0, 0), (400, 0)], [(400, 0), (800, 0)]


def unwatched(roads):
    """As a script has it."""
    panel()._watcher._due[module("site").site_of(module("address").Server(roads.live.url))] = float("inf")
    return QgsVectorLayer(f"url='{roads.live.url}' collection='{roads.name}'", "roads", "varde")


def test_a_neighbour_that_has_moved_in_another_layer_is_shown_after_a_redraw(cluster):
    paths = Roads(Service(cluster.url), road(*B, name="b"))
    other, layer = paths.layer(), Roads(paths.live, road((0, 90), (9, 90), name="c")).layer()
    assert list(other.getFeatures())
    edit(layer)
    draw(layer, shape(*A), name="a")
    paths.change("b", (450, 50), B[1])
    until(lambda: next(other.getFeatures()).geometry().vertexAt(0).x() == X + 450)
    promise(not layer.commitChanges(False))


def test_a_road_that_is_attached_after_my_edit_is_shown_after_a_redraw(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a"))
    layer = roads.layer()
    layer.changeGeometry(edit(layer)["a"], shape(A[0], (390, 9)))
    roads.add(road(*B, name="b"))
    until(lambda: len(edit(layer)) == 2)
    promise(not layer.commitChanges(False))


def test_a_kept_answer_is_not_saved_over_a_later_version(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a"))
    layer = unwatched(roads)
    west, east = (QgsRectangle(X + x - 50, Y - 10, X + x + 50, Y + 10) for x in (100, 400))
    assert list(layer.getFeatures(west))
    roads.change("a", A[0], (200, 0), (300, 60), A[1])
    assert list(layer.getFeatures(east))
    layer.startEditing()
    split(layer, 100)
    layer.commitChanges()
    promise(any((300, 60) in vertices for _, vertices in roads.stored()))


def test_a_selection_is_read_from_one_snapshot(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a", limit=50), road(*B, name="b", limit=50))
    layer = unwatched(roads)
    numbers = [one.id() for one in layer.getFeatures()]
    layer.reload()
    assert layer.getFeature(numbers[0]).isValid()
    roads.commit(
        *({"op": "update", "id": id, "patch": {"properties": {"limit": 30}}} for id in roads.ids.values())
    )
    promise(len({one["limit"] for one in layer.getFeatures(QgsFeatureRequest(numbers))}) == 1)


def test_the_layers_of_a_mixed_collection_have_its_features_without_a_shape(cluster):
    point = road(*A, name="point") | {"geometry": {"type": "Point", "coordinates": [X, Y]}}
    Roads(
        Service(cluster.url), road(*A, name="line"), point, road(*A, name="none") | {"geometry": None}
    ).layer()
    settle()
    names = {
        one["name"] for layer in QgsProject.instance().mapLayers().values() for one in layer.getFeatures()
    }
    assert names >= {"line", "point"}
    promise("none" in names or messages())


def test_like_finds_a_whole_decimal_in_a_field_of_several_types(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a", width=12.0), road(*B, name="b", width="wide"))
    assert "12.0" in [one["width"] for one in roads.layer().getFeatures()]
    promise(list(roads.layer(options="sql=width LIKE '12.%'").getFeatures()))


def test_a_refresh_widens_a_field_of_integers(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a", width=4))
    layer = roads.layer()
    roads.change("a", width=2.5)
    layer.reload()
    promise(layer.fields().field("width").type() == QMetaType.Type.Double or messages())
