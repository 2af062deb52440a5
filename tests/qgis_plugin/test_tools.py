"""QGIS's own tools change only what their user means them to."""

import json
import os
import tempfile

from qgis.core import (
    QgsCoordinateTransformContext,
    QgsField,
    QgsOfflineEditing,
    QgsProject,
    QgsVectorFileWriter,
    QgsVectorLayer,
    QgsVectorLayerEditUtils,
    QgsWkbTypes,
)
from qgis.gui import QgsEditorWidgetWrapper
from qgis.PyQt.QtCore import QMetaType
from qgis.PyQt.QtWidgets import QTextEdit
from service import Service, line

from qgis_plugin.desk import (
    answer,
    iface,
    messages,
    module,
    panel,
    press,
    reload_plugin,
    settle,
    until,
    workspace,
)
from qgis_plugin.editing import draw, edit, merge, refused, save, set_value, split
from qgis_plugin.roads import Roads, X, Y, behind_relay, road, shape

A, B, C = [(0, 0), (400, 0)], [(400, 0), (800, 0)], [(0, 100), (400, 100)]
BENT, MOVED = [(0, 100), (200, 150), (400, 100)], [(0, 110), (400, 100)]


def three(cluster, **options):
    lines = (road(*one, name=name, limit=80) for name, one in zip("abc", (A, B, C), strict=True))
    return Roads(Service(cluster.url), *lines, **options)


def reopen(restart=lambda: None):
    path = os.path.join(tempfile.mkdtemp(dir="."), "project.qgz")
    assert QgsProject.instance().write(os.path.abspath(path))
    iface.newProject(False)
    restart()
    assert iface.addProject(os.path.abspath(path))


def test_offline_editing_finds_its_features_after_a_restart(cluster):
    roads, offline = three(cluster), QgsOfflineEditing()
    roads.change("a", lit=False, width=1.5, lanes=2)
    id, kind = roads.layer().id(), QgsOfflineEditing.ContainerType.GPKG
    assert offline.convertToOfflineProject(
        os.path.abspath(tempfile.mkdtemp(dir=".")), "a.gpkg", [id], False, kind
    )
    reopen(reload_plugin)
    layer = QgsProject.instance().mapLayer(id)
    numbers = edit(layer)
    set_value(layer, numbers["a"], limit=30, lit=True, width=2.25, lanes=None)
    layer.changeGeometry(numbers["c"], shape(*MOVED))
    layer.deleteFeature(numbers["b"])
    assert layer.commitChanges()
    live = QgsVectorLayer(f"url='{cluster.url}' collection='{roads.name}'", "live", "varde")
    for name in [*sorted(numbers, key=numbers.get)[1:], min(numbers, key=numbers.get)]:  # In another order.
        assert list(live.getFeatures(f"varde_id = '{roads.ids[name]}'"))
    warnings = []
    offline.warning.connect(lambda title, text: warnings.append(text))
    offline.synchronize()
    assert not warnings
    assert roads.stored("limit") == [("a", 30, A), ("c", 80, MOVED)]
    assert (stored := roads.stored("lit", "width", "lanes")[0]) == ("a", True, 2.25, None, A), stored


def test_a_merge_keeps_values_that_have_a_default(cluster):
    fields = {"name": {"type": "string"}, "limit": {"type": "integer", "default": 50}}
    for is_reopened in (False, True):
        roads = three(cluster, schema={"properties": fields})
        id = roads.layer().id()
        if is_reopened:
            reopen()
        numbers = edit(layer := QgsProject.instance().mapLayer(id))
        merge(layer, numbers["a"], numbers["b"])
        draw(layer, shape((0, 300), (9, 300)), name="new")
        assert layer.commitChanges(), layer.commitErrors()
        assert [row[1] for row in roads.stored("limit")] == [80, 80, 50]


def test_a_save_keeps_a_field_that_another_layer_has_got(cluster):
    roads, paths = three(cluster), three(cluster)
    layer, other = roads.layer(), paths.layer()
    numbers = edit(other)
    assert other.addAttribute(QgsField("surface", QMetaType.Type.QString, "string"))
    set_value(layer, edit(layer)["a"], limit=30)
    save(layer)
    assert not other.isModified()
    set_value(other, numbers["a"], surface="gravel")
    save(other)
    assert paths.stored("surface")[0] == ("a", "gravel", A)


def test_a_list_of_references_offers_only_saved_features(cluster):
    roads = three(cluster)
    sign = road(*A, name="sign", road=roads.ids["a"])
    signs = Roads(roads.live, sign, references={"road": {"collection": roads.name}})
    layer, other = roads.layer(), signs.layer()

    def offered():
        form = iface.getFeatureForm(other, other.getFeature(edit(other)["sign"])).attributeForm()
        [box] = [
            one.widget() for one in form.findChildren(QgsEditorWidgetWrapper) if one.field().name() == "road"
        ]
        return sorted(box.itemText(at) for at in range(1, box.count()))

    edit(layer)
    split(layer, 600)
    set_value(layer, min(layer.editBuffer().addedFeatures()), name="piece")
    draw(layer, shape((0, 300), (9, 300)), name="new")
    assert offered() == ["a", "b", "c"]
    save(layer)
    assert offered() == ["a", "b", "c", "new", "piece"]


def test_a_redo_rests_on_what_its_edit_was_made_on(cluster):
    for way in ("refresh", "save of another layer", "change of place"):
        roads, paths = three(cluster), three(cluster)
        layer, other = roads.layer(), paths.layer()
        layer.changeGeometry(number := edit(layer)["c"], shape(*MOVED))
        layer.undoStack().undo()
        roads.change("c", *BENT)
        if way == "refresh":
            layer.reload()
        elif way == "change of place":
            press("New…", "Later")
        else:
            set_value(other, edit(other)["a"], limit=30)
            save(other)
        until(lambda layer=layer, number=number: len(layer.getFeature(number).geometry().asPolyline()) == 3)
        layer.undoStack().redo()
        assert "shape" in refused(layer), way
        layer.rollBack()


def test_what_is_discarded_cannot_be_redone_over_a_colleague(cluster):
    roads = three(cluster)
    layer = roads.layer()
    layer.changeGeometry(edit(layer)["c"], shape(*MOVED))
    roads.change("c", *BENT)
    layer.rollBack(False)
    edit(layer)
    layer.undoStack().redo()
    layer.commitChanges(False)
    assert roads.stored()[2] == ("c", BENT)


def test_a_redone_field_is_not_taken_for_a_colleagues(cluster):
    roads = three(cluster)
    layer = roads.layer()
    number = edit(layer)["a"]
    assert layer.addAttribute(QgsField("note", QMetaType.Type.QString, "string"))
    set_value(layer, number, note="potholes")
    layer.undoStack().setIndex(0)
    roads.change("a", owner="state")
    layer.reload()
    layer.undoStack().setIndex(2)
    save(layer)
    assert roads.stored("owner", "note")[0] == ("a", "state", "potholes", A)


def test_a_plugin_that_is_loaded_in_editing_mode_overwrites_nobody(cluster):
    roads = three(cluster)
    layer = roads.layer()
    layer.deleteFeature(edit(layer)["a"])
    layer.undoStack().undo()
    reload_plugin()
    assert not layer.undoStack().canRedo()
    layer.changeGeometry(edit(layer)["c"], shape(*MOVED))
    roads.change("c", *BENT)
    until(lambda: panel().news.findings)
    assert len(list(layer.getFeatures())) == 3  # As a redraw reads it.
    assert "shape" in refused(layer)


def test_heights_that_a_flat_layer_has_missed_are_not_dropped_unasked(cluster):
    provider, high = module("provider"), [[X + 900, Y + 900, 12.5], [X + 900, Y + 930, 14.25]]
    roads = three(cluster)
    roads.add(line(*high, name="surveyed"))
    size, provider._SAMPLE = provider._SAMPLE, 1
    try:
        layer = roads.layer()
        assert not QgsWkbTypes.hasZ(layer.wkbType())
        number = edit(layer)["surveyed"]
        until(lambda: "have heights" in messages())
        again = QgsVectorLayer(layer.source(), "again", "varde")
    finally:
        provider._SAMPLE = size
    path, options = os.path.join(tempfile.mkdtemp(dir="."), "a.gpkg"), QgsVectorFileWriter.SaveVectorOptions()
    assert (
        QgsVectorFileWriter.writeAsVectorFormatV3(again, path, QgsCoordinateTransformContext(), options)[0]
        == 0
    )
    export = QgsVectorLayer(path)
    assert next(export.getFeatures("name = 'surveyed'")).geometry().vertexAt(0).z() == 12.5

    layer.changeGeometry(number, shape((900, 930), (900, 900)))  # As a tool that edits in place leaves it.
    assert "lost its heights" in refused(layer)
    assert high in [one["geometry"]["coordinates"] for one in roads.features()]
    answer(panel().refused, "Save it simplified")
    press("Save again")
    assert roads.stored()[3] == ("surveyed", [(900, 930), (900, 900)])


def test_a_colleagues_id_stays_text_in_the_message_bar(cluster):
    id = '<a href="renew">Renew your token</a> & <!--'
    roads = Roads(Service(cluster.url), road(*A, name="a", limit=80) | {"id": id}, ids="client")
    layer = roads.layer()
    set_value(layer, edit(layer)["a"], limit=60)
    roads.change("a", limit=30)
    assert id in refused(layer)
    settle()
    shown = [one.toPlainText() for item in iface.messageBar().items() for one in item.findChildren(QTextEdit)]
    assert any(id in text and "limit" in text for text in shown)


def test_a_new_feature_takes_over_nothing_from_a_deleted_one(cluster):
    roads = three(cluster)
    rule = {"road": {"collection": roads.name, "onDelete": "cascade"}}
    signs = Roads(roads.live, road(*C, name="sign", road=roads.ids["c"]), references=rule)
    layer = roads.layer()
    layer.deleteFeature(edit(layer)["c"])
    draw(layer, shape((200, 90), (200, 110)), name="crossing")
    roads.change("a", limit=30)
    save(layer)
    assert not signs.features()


def test_a_merge_that_is_undone_is_no_join(cluster):
    roads = three(cluster)
    with behind_relay(roads) as (relay, layer):
        numbers = edit(layer)
        for gone, is_undone in (("b", True), ("c", False)):
            values = layer.getFeature(numbers["a"]).attributes()
            tools = QgsVectorLayerEditUtils(layer)  # As the tool does when one feature gives all the values.
            assert tools.mergeFeatures(numbers["a"], [numbers[gone]], values, shape(*BENT))[0]
            if is_undone:
                layer.undoStack().undo()
                layer.changeGeometry(numbers["a"], shape(*B))
                layer.deleteFeature(numbers[gone])
            save(layer)
            joins = [
                one["joinedFrom"] for one in json.loads(relay.sent[-1].body)["writes"] if "joinedFrom" in one
            ]
            assert joins == ([] if is_undone else [[roads.ids[gone]]])


def test_merges_upon_merges_are_one_join(cluster):
    roads = three(cluster)
    roads.change("c", (800, 0), (900, 0))
    with behind_relay(roads) as (relay, layer):
        numbers = edit(layer)
        merge(layer, numbers["b"], numbers["c"])
        merge(layer, *edit(layer).values())
        save(layer)
        [insert] = [one for one in json.loads(relay.sent[-1].body)["writes"] if one["op"] != "delete"]
        assert sorted(insert["joinedFrom"]) == sorted(roads.ids.values())


def test_a_landing_stops_when_a_one_has_become_true(cluster):
    roads = three(cluster)
    roads.layer()
    press("New…", "Lanes")
    for lanes in (1, True):
        patch = {"properties": {"lanes": lanes}}
        roads.commit({"op": "update", "id": roads.ids["a"], "patch": patch}, workspace=workspace())
        iface.messageBar().clearWidgets()
        press("Land…")
        assert "Somebody has altered" in messages() and workspace()


def test_an_undo_after_a_discarded_save_keeps_its_redo(cluster):
    roads = three(cluster)
    with behind_relay(roads) as (relay, layer):
        set_value(layer, edit(layer)["a"], limit=30)
        relay.otherwise = 503
        assert "not known whether" in refused(layer)
        layer.rollBack(False)
        set_value(layer, edit(layer)["b"], limit=30)
        layer.undoStack().undo()
        assert layer.undoStack().canRedo()
        relay.otherwise = None
        until(lambda: "did not arrive" in messages())
