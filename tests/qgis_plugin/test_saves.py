"""A save is whole or absent, changes only what was touched, and overwrites nothing unseen."""

import json
import math
import threading

from qgis.core import NULL, Qgis, QgsFeature, QgsField, QgsGeometry, QgsProject
from qgis.PyQt.QtCore import QEvent, QMetaType, Qt
from qgis.PyQt.QtGui import QMouseEvent
from qgis.PyQt.QtWidgets import QAction, QApplication
from relay import LOSE
from service import Service, feature, point

from qgis_plugin.desk import (
    answer,
    answering,
    cancelling,
    iface,
    messages,
    module,
    panel,
    press,
    until,
    workspace,
)
from qgis_plugin.editing import draw, edit, refused, save, set_value, split
from qgis_plugin.roads import Roads, X, Y, add_layer, behind_relay, road, shape

A, B = [(0, 0), (400, 0)], [(400, 0), (400, 300)]
LIMITED = {
    "enforce": True,
    "schema": {"properties": {"name": {"type": "string"}, "limit": {"type": "integer", "maximum": 120}}},
}


def junction(cluster, **options):
    return Roads(Service(cluster.url), road(*A, name="a", limit=50), road(*B, name="b", limit=50), **options)


def test_all_edited_layers_are_one_commit(cluster):
    for mode in (Qgis.TransactionMode.Disabled, Qgis.TransactionMode.BufferedGroups):
        QgsProject.instance().clear()
        assert QgsProject.instance().setTransactionMode(mode)
        roads, paths = junction(cluster), junction(cluster)
        first, second = roads.layer(), paths.layer()
        for layer in (first, second):
            numbers = edit(layer)
            set_value(layer, numbers["a"], limit=30)
            layer.changeGeometry(numbers["a"], shape((0, 1), (9, 9)))
            layer.deleteFeature(numbers["b"])
            draw(layer, shape((5, 5), (6, 7)), name="c")
        since = roads.live.get("/changes", collections=roads.name, since="now")["resume"]
        save(first)
        assert not second.isModified() and second.isEditable()
        [commit] = roads.live.get("/changes", collections=f"{roads.name},{paths.name}", since=since)[
            "commits"
        ]
        assert len(commit["changes"]) == 6
        for collection, layer in ((roads, first), (paths, second)):
            assert collection.stored("limit") == [("a", 30, [(0, 1), (9, 9)]), ("c", None, [(5, 5), (6, 7)])]
            assert sorted(one["varde_id"] for one in layer.getFeatures()) == collection.live.ids(
                collection.name
            )
            assert layer.featureCount() == 2
            layer.rollBack()


def test_a_layer_whose_edits_cancel_out_saves_the_others(cluster):
    roads, paths = junction(cluster), junction(cluster)
    first, second = roads.layer(), paths.layer()
    for limit, saved in ((30, first), (40, second)):
        edit(first)
        first.deleteFeature(draw(first, shape((5, 5), (6, 7))).id())
        set_value(second, edit(second)["a"], limit=limit)
        save(saved)
        assert not first.isModified() and not second.isModified()
        assert len(roads.stored()) == 2 and paths.stored("limit")[0] == ("a", limit, A)


def test_layers_in_different_systems_are_saved_together(cluster):
    roads = junction(cluster)
    wells = roads.live.collection(storageCrs="EPSG:3006", id=f"{roads.name}-wells")
    roads.live.add(wells, point(18, 59, name="w"))
    first, second = roads.layer(), add_layer(cluster.url, wells)
    first.changeGeometry(edit(first)["a"], shape((1 / 3, 0), (400, 0)))
    second.changeGeometry(edit(second)["w"], QgsGeometry.fromWkt("Point (674000.123456789 6580000)"))
    save(second)
    assert roads.stored()[0] == ("a", [(X + 1 / 3 - X, 0), (400, 0)])
    assert roads.live.features(wells, crs="EPSG:3006:xy")[0]["geometry"]["coordinates"] == [
        674000.123456789,
        6580000,
    ]


def test_a_refusal_keeps_every_layers_edits_and_shows_why(cluster):
    roads, paths = junction(cluster, **LIMITED), junction(cluster)
    first, second = roads.layer(), paths.layer()
    before, number = roads.stored("limit"), edit(first)["b"]
    set_value(first, number, limit=500)
    edit(second)
    split(second, 100)
    assert "limit" in refused(second) and first.isModified()
    assert roads.stored("limit") == paths.stored("limit") == before
    [finding] = panel().refused.findings
    assert (finding.id, finding.contested) == (roads.ids["b"], ("/properties/limit",))
    assert (
        panel().tabs.currentWidget() is panel().refused and panel().refused.table.item(0, 0).text() == "500"
    )
    set_value(first, number, limit=100)
    press("Save again")
    assert not first.isModified() and not second.isModified()
    assert roads.stored("limit")[1] == ("b", 100, B) and len(paths.stored()) == 3


def test_untouched_values_and_vertices_keep_every_bit(cluster):
    values = {
        "name": "a",
        "big": 2**64 - 1,
        "odd": 2**53 + 1,
        "tags": {"a": None, "b": [1]},
        "mixed": 7,
        "lit": False,
    }
    values |= {
        "seen": "2024-03-01T12:00:00.000+02:00",
        "empty": "",
        "none": None,
        "nul": "a\0b",
        "width": 0.1 + 0.2,
    }
    live, vertices = Service(cluster.url), [[10 + 1 / 3, 60 + 1 / 7, 1 / 9], [10.5, 60.5, 2], [10.7, 60.1, 3]]
    roads = live.collection(id="bits")
    other = {"name": "b", "odd": 0.5, "mixed": "seven", "tags": {}}
    a, _ = live.add(
        roads, *(feature({"type": "LineString", "coordinates": vertices}, **one) for one in (values, other))
    )
    layer = add_layer(cluster.url, roads)
    assert layer.wkbType() == Qgis.WkbType.LineStringZ
    number = edit(layer)["a"]
    form = iface.getFeatureForm(layer, layer.getFeature(number))
    form.attributeForm().changeAttribute("name", "A")
    assert form.attributeForm().save()
    assert layer.moveVertex(10.6, 60.6, number, 1)
    copy = QgsFeature(layer.getFeature(number))
    copy["name"] = "copy"
    layer.addFeature(copy)
    save(layer)
    vertices[1][:2] = 10.6, 60.6
    found = {one["properties"]["name"]: one for one in live.features(roads)}
    assert json.dumps(found["A"]["properties"]) == json.dumps(values | {"name": "A"})
    assert found["A"]["geometry"]["coordinates"] == found["copy"]["geometry"]["coordinates"] == vertices
    assert found["copy"]["properties"] == {k: v for k, v in values.items() if v is not None} | {
        "name": "copy"
    }

    set_value(layer, number, tags='{"c": null', lit=NULL)
    assert "tags" in refused(layer)
    set_value(layer, number, tags='{"c": null}')
    save(layer)
    stored = live.item(roads, a)["properties"]
    assert stored["tags"] == {"c": None} and "lit" not in stored and stored["big"] == 2**64 - 1


def test_every_kind_of_shape_is_saved(cluster):
    live = Service(cluster.url)
    ring = ", ".join(f"{20 + math.cos(at / 1500)} {20 + math.sin(at / 1500)}" for at in (*range(9000), 0))
    shapes = [
        "Point (179.99 -89)",
        "MultiPoint Z ((1 2 3), (4 5 6))",
        "LineString (7 7, 7 7)",
        "Polygon ((0 0, 1 1, 1 0, 0 1, 0 0))",
        "MultiPolygon (((0 0, 9 0, 9 9, 0 0), (5 1, 6 1, 6 2, 5 1)), ((10 10, 11 10, 11 11, 10 10)))",
        f"Polygon (({ring}))",
        "GeometryCollection (Point (1 1), LineString (2 2, 3 3))",
        "LineString EMPTY",
        "",
    ]
    things = live.collection(id="things")
    live.add(things, *(point(at, 0, name=at) for at in range(len(shapes))))
    layer = add_layer(cluster.url, things)
    for texts in (shapes, ["LineString (1 1, 2 3)"] * len(shapes)):  # They are the old shapes too.
        wanted = dict(enumerate(map(QgsGeometry.fromWkt, texts)))
        for name, number in edit(layer).items():
            layer.changeGeometry(number, wanted[name])
        save(layer)
        found = {one["name"]: one.geometry().asWkb() for one in layer.getFeatures()}
        assert [at for at in wanted if found[at] != wanted[at].asWkb()] == []
    layer.changeGeometry(number, QgsGeometry.fromWkt("Point (200 0)"))
    assert "longitude" in refused(layer) and panel().refused.findings


def test_a_polygons_pieces_and_neighbours(cluster):
    def parcel(west, east, **values):
        ring = [[X + x, Y + y] for x, y in ((west, -2), (east, -2), (east, 2), (west, 2), (west, -2))]
        return feature({"type": "Polygon", "coordinates": [ring]}, **values)

    parcels = Roads(Service(cluster.url), parcel(0, 9, name="a", owner="Ola"), parcel(9, 20, name="b"))
    layer = parcels.layer()
    edit(layer)
    split(layer, 4)
    parcels.change("a", owner="Kari")
    parcels.commit(
        {"op": "update", "id": parcels.ids["b"], "patch": {"geometry": parcel(10, 20)["geometry"]}}
    )
    refused(layer)
    assert [one.id for one in panel().refused.findings] == [parcels.ids["b"]]
    answer(panel().refused, "Keep mine")
    press("Save again")
    assert sorted(one["properties"].get("owner", "") for one in parcels.features()) == ["", "Kari", "Kari"]


def test_a_colleagues_other_field_is_kept_also_on_the_pieces_of_a_split(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    set_value(layer, edit(layer)["b"], name="B")
    split(layer, 100)
    split(layer, 250)
    roads.change("a", limit=30)
    roads.change("b", limit=40)
    save(layer)
    pieces = [("a", 30, [(west, 0), (east, 0)]) for west, east in ((0, 0 + 100), (100, 250), (250, 400))]
    assert roads.stored("limit") == [("B", 40, B), *pieces]


def test_a_contested_field_is_asked_about(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    for number in edit(layer).values():
        set_value(layer, number, limit=80)
    roads.change("a", limit=30, lanes=2)
    roads.change("b", limit=30, lanes=2)
    assert "You have both changed limit" in refused(layer)
    tab = panel().refused
    assert [tab.table.item(0, column).text() for column in range(3)] == ["50", "80", "30"]
    assert not panel().buttons["Save again"].isEnabled()
    choices = {roads.ids["a"]: "Keep mine", roads.ids["b"]: "Keep theirs"}
    answer(tab, *(choices[one.id] for one in tab.findings))
    roads.change("a", limit=20)  # The answer was to another version.
    press("Save again")
    assert layer.isModified() and [one.id for one in tab.findings] == [roads.ids["a"]]
    answer(tab, "Keep mine")
    press("Save again")
    assert not layer.isModified() and roads.stored("limit", "lanes") == [("a", 80, 2, A), ("b", 30, 2, B)]


def test_a_save_takes_back_what_qgis_said_of_its_refusal(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    set_value(layer, edit(layer)["a"], limit=80)
    roads.change("a", limit=30)
    iface.actionSaveActiveLayerEdits().trigger()
    until(lambda: "Could not commit" in messages() and "Nothing was saved" in messages())
    answer(panel().refused, "Keep mine")
    press("Save again")
    assert not layer.isModified() and not messages()
    assert panel().tabs.currentWidget() is panel().changes


def test_a_value_that_is_put_back_over_a_colleagues_is_not_dropped(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    number = edit(layer)["a"]
    roads.change("a", limit=30)
    until(lambda: layer.getFeature(number)["limit"] == 30)
    assert [one.id for one in panel().news.findings] == [roads.ids["a"]]
    set_value(layer, number, limit=50)
    refused(layer)
    answer(panel().refused, "Keep mine")
    press("Save again")
    assert roads.stored("limit")[0] == ("a", 50, A)


def test_giving_way_drops_a_whole_split(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    edit(layer)
    split(layer, 100)
    roads.change("a", (0, 0), (200, 9), (400, 0))
    assert "its shape" in refused(layer)
    answer(panel().refused, "Keep theirs")
    press("Save again")
    assert not layer.isModified() and roads.stored() == [("a", [(0, 0), (200, 9), (400, 0)]), ("b", B)]
    assert len(list(layer.getFeatures())) == 2


def test_keeping_mine_reaches_all_pieces_of_a_colleagues_split(cluster):
    for is_rival in (False, True):
        roads = junction(cluster)
        layer = roads.layer()
        set_value(layer, edit(layer)["a"], limit=80)
        if is_rival:
            split(layer, 100)
        roads.commit(
            {"op": "update", "id": roads.ids["a"], "patch": {"geometry": road((0, 0), (300, 0))["geometry"]}},
            {"op": "insert", "feature": road((300, 0), (400, 0), name="a", limit=50)},
        )
        refused(layer)
        answer(panel().refused, *["Keep mine"] * len(panel().refused.findings))
        press("Save again")
        cut = 100 if is_rival else 300
        halves = [("a", 80, [(0, 0), (cut, 0)]), ("a", 80, [(cut, 0), (400, 0)])]
        assert not layer.isModified() and roads.stored("limit") == [*halves, ("b", 50, B)]


def test_a_deleted_feature_is_asked_about(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    numbers = edit(layer)
    set_value(layer, numbers["a"], limit=80)
    layer.deleteFeature(numbers["b"])
    roads.commit({"op": "delete", "id": roads.ids["a"]})
    roads.change("b", limit=30)
    refused(layer)
    assert len(panel().refused.findings) == 2 and roads.stored("limit") == [("b", 30, B)]
    answer(panel().refused, "Keep mine", "Keep mine")
    press("Save again")
    assert roads.stored("limit") == [("a", 80, A)]


def test_a_junction_is_neither_torn_nor_missed(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    edit(layer)
    draw(layer, shape((400, 0), (500, 0)), name="c")
    roads.change("a", (0, 0), (390, 5))
    assert "moved or reshaped it" in refused(layer) and len(roads.stored()) == 2
    layer.rollBack(False)

    numbers = edit(layer)
    layer.moveVertex(X + 390, Y + 5, numbers["b"], 0)
    [attached] = roads.add(road((400, 0), (500, 0), name="d"))
    assert "added it" in refused(layer) and [one.id for one in panel().refused.findings] == [attached]
    answer(panel().refused, "Keep mine")
    press("Save again")
    assert roads.stored()[1] == ("b", [(390, 5), (400, 300)])


def test_qgiss_own_tools_move_a_junction_and_merge_roads(cluster):
    roads = junction(cluster)
    layer, canvas, project = roads.layer(), iface.mapCanvas(), QgsProject.instance()
    canvas.setExtent(shape((-200, -200), (600, 500)).boundingBox())
    iface.actionToggleEditing().trigger()
    project.setTopologicalEditing(True)
    iface.actionVertexTool().trigger()
    canvas.snappingUtils().locatorForLayer(layer).init()
    for x, y in ((400, 0), (450, 50)):
        place = canvas.getCoordinateTransform().transform(X + x, Y + y).toQPointF()
        for kind, button in (
            (QEvent.MouseMove, Qt.NoButton),
            (QEvent.MouseButtonPress, Qt.LeftButton),
            (QEvent.MouseButtonRelease, Qt.LeftButton),
        ):
            QApplication.sendEvent(
                canvas.viewport(), QMouseEvent(kind, place, button, Qt.NoButton, Qt.NoModifier)
            )
    iface.actionPan().trigger()
    roads.change("b", name="B")
    iface.actionSaveActiveLayerEdits().trigger()
    (_, b), (_, a) = roads.stored()
    assert a[1] == b[0] != (400, 0) and (a[0], b[1]) == (A[0], B[1]) and roads.stored()[0][0] == "B"

    layer.selectAll()
    with answering():
        iface.mainWindow().findChild(QAction, "mActionMergeFeatures").trigger()
    iface.actionSaveActiveLayerEdits().trigger()
    [(_, whole)] = roads.stored()
    assert sorted(whole) == sorted([*a, b[1]])


def test_a_lost_reply_is_asked_for_again(cluster):
    roads = junction(cluster)
    with behind_relay(roads) as (relay, layer):
        edit(layer)
        split(layer, 100)
        relay.script = [LOSE]
        save(layer)
        assert len(relay.sent) == 2 and len(roads.stored()) == 3


def test_edits_go_on_after_a_save_that_was_never_answered(cluster):
    for fault, has_arrived in ((LOSE, True), (503, False)):
        roads = junction(cluster)
        with behind_relay(roads) as (relay, layer):
            numbers = edit(layer)
            set_value(layer, numbers["a"], limit=30)
            kept, dropped = (
                draw(layer, shape((0, y), (9, y)), name=name).id() for name, y in (("c", 50), ("d", 60))
            )
            layer.deleteFeature(numbers["b"])
            relay.otherwise = fault
            assert "not known whether" in refused(layer)
            assert "not known whether" in refused(layer)
            assert [row[0] for row in roads.stored()] == (["a", "c", "d"] if has_arrived else ["a", "b"])
            layer.undoStack().undo()
            set_value(layer, kept, limit=70)
            layer.deleteFeature(dropped)
            relay.otherwise = None
            until(lambda: "The unanswered save" in messages())
            assert sorted(one["name"] for one in layer.getFeatures())[-1:] == ["c"]
            save(layer)
            assert roads.stored("limit") == [("a", 30, A), ("b", 50, B), ("c", 70, [(0, 50), (9, 50)])]
            assert sorted(one["name"] for one in layer.getFeatures()) == ["a", "b", "c"]
            iface.messageBar().clearWidgets()


def test_an_unanswered_save_is_found_in_a_workspace_that_has_landed(cluster):
    roads = junction(cluster)
    with behind_relay(roads) as (relay, layer):
        press("New…", "Shared")
        edit(layer)
        draw(layer, shape((0, 50), (9, 50)), name="c")
        relay.otherwise = LOSE
        refused(layer)
        roads.live.post(f"/workspaces/{workspace()}/commit")
        relay.otherwise = None
        until(lambda: "The unanswered save" in messages())
        assert "has arrived" in messages()
        save(layer)
        until(lambda: not workspace())
        assert [row[0] for row in roads.stored()] == ["a", "b", "c"] == sorted(edit(layer))


def test_a_slow_save_can_be_cancelled(cluster):
    roads = junction(cluster)
    with behind_relay(roads) as (relay, layer):
        set_value(layer, edit(layer)["a"], limit=30)
        link = layer.dataProvider().view.site.link
        write, may_go, has_gone = link.write, threading.Event(), threading.Event()

        def delayed(*arguments, withdraw=False):
            if withdraw:
                return write(*arguments, withdraw=True)
            may_go.wait()
            try:
                return module("waiting").start(lambda: write(*arguments)).result()  # As if on its way.
            finally:
                has_gone.set()

        link.write = delayed
        with cancelling():
            assert "not known whether" in refused(layer)
        layer.rollBack()
        until(lambda: "did not arrive" in messages())
        may_go.set()
        until(has_gone.is_set)
        assert roads.stored("limit")[0] == ("a", 50, A)


def test_curves_and_measures_are_saved_only_on_the_users_word(cluster):
    roads = junction(cluster)
    layer = roads.layer()
    numbers = edit(layer)
    layer.changeGeometry(numbers["b"], QgsGeometry.fromWkt(f"CompoundCurve (({X} {Y + 5}, {X + 1} {Y + 6}))"))
    save(layer)
    assert roads.stored()[1] == ("b", [(0, 5), (1, 6)])
    draw(
        layer,
        QgsGeometry.fromWkt(f"CircularString ({X} {Y + 50}, {X + 5} {Y + 55}, {X + 10} {Y + 50})"),
        name="c",
    )
    layer.changeGeometry(numbers["a"], QgsGeometry.fromWkt(f"LineString M ({X} {Y} 0, {X + 9} {Y} 9)"))
    refused(layer)
    assert [one.text.split(",")[0] for one in panel().refused.findings] == [
        "It has measures (M)",
        "It has a curve",
    ]
    assert roads.stored()[0] == ("a", A)
    answer(panel().refused, "Save it simplified", "Save it simplified")
    press("Save again")
    a, _, c = roads.stored()
    assert a == ("a", [(0, 0), (9, 0)]) and len(c[1]) > 100


def test_chosen_ids_new_fields_and_scripts(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a") | {"id": "B#1/ä"}, ids="client")
    layer = roads.layer()
    number = edit(layer)["a"]
    assert layer.addAttribute(QgsField("lanes", QMetaType.Type.LongLong))
    set_value(layer, number, lanes=2)
    split(layer, 100)
    draw(layer, shape(*B), name="b", varde_id="B#2")
    assert layer.commitChanges(), layer.commitErrors()
    assert [row[:2] for row in roads.stored("lanes")] == [("a", 2), ("a", 2), ("b", None)]
    assert roads.live.ids(roads.name)[1:] == ["B#1/ä", "B#2"]

    provider, new = layer.dataProvider(), QgsFeature(layer.fields())
    new.setGeometry(shape((0, 9), (9, 9)))
    new["name"] = "c"
    is_added, added = provider.addFeatures([new, new])
    assert (
        is_added
        and provider.changeAttributeValues({added[0].id(): {1: "d"}})
        and provider.deleteFeatures([number])
    )
    assert [row[0] for row in roads.stored()] == ["a", "b", "c", "d"]
    layer.startEditing()
    draw(layer, shape(*B), name="again", varde_id="B#2")
    assert "B#2" in refused(layer)
