"""A form or a cell stores only what was typed in it, and only over what it showed."""

from qgis.core import QgsApplication
from qgis.gui import QgsEditorWidgetWrapper
from qgis.PyQt.QtCore import Qt
from qgis.PyQt.QtWidgets import QAction, QLineEdit, QTableView
from service import Service

from qgis_plugin.desk import answer, answering, iface, messages, panel, press, until
from qgis_plugin.editing import edit, refused, save, set_value, split
from qgis_plugin.roads import Roads, road

A, B = [(0, 0), (400, 0)], [(400, 0), (800, 0)]


def form_of(layer, number):
    return iface.getFeatureForm(layer, layer.getFeature(number)).attributeForm()


def type_in(form, **texts):
    for wrapper in form.findChildren(QgsEditorWidgetWrapper):
        if (text := texts.get(wrapper.field().name())) is not None:
            wrapper.widget().selectAll()
            wrapper.widget().insert(text)
    assert form.save()


def properties(roads):
    return [one["properties"] for one in roads.features()]


def odd_road(cluster):
    """With values that a box of text cannot give back."""
    values = {"name": "a", "limit": 50, "width": 1, "note": "NULL", "long": "x" * 40_000}
    roads = Roads(Service(cluster.url), road(*A, **values))
    layer = roads.layer()
    roads.change("a", limit="none", width=2.5)
    layer.reload()
    return roads, layer, edit(layer)["a"], values | {"limit": "none", "width": 2.5}


def test_a_form_keeps_the_values_that_were_not_typed_in(cluster):
    roads, layer, number, values = odd_road(cluster)
    type_in(form_of(layer, number), name="A")
    assert layer.undoStack().count() == 1
    layer.undoStack().undo()
    assert not layer.isModified()
    layer.undoStack().redo()
    split(layer, 100)
    [piece] = layer.editBuffer().addedFeatures()
    type_in(form_of(layer, piece), name="B")
    save(layer)
    assert sorted(properties(roads), key=lambda one: one["name"]) == [values | {"name": n} for n in "AB"]


def test_such_values_can_still_be_typed_over(cluster):
    roads, layer, number, values = odd_road(cluster)
    null = QgsApplication.nullRepresentation()
    type_in(form_of(layer, number), width="3", note=null, limit=null, long="x" * 32_000)
    save(layer)
    assert properties(roads) == [{"name": "a", "width": 3, "long": values["long"]}]
    assert "too long" in messages()


def test_a_cell_that_is_opened_and_left_keeps_its_value(cluster):
    roads, layer, _, values = odd_road(cluster)
    dialog = iface.showAttributeTable(layer)
    table = dialog.findChild(QTableView, "mTableView")
    model = table.model()
    until(model.rowCount)
    for column in range(model.columnCount()):
        name = model.headerData(column, Qt.Orientation.Horizontal)
        if name in values:
            table.setCurrentIndex(cell := model.index(0, column))
            table.edit(cell)
            box = table.indexWidget(cell)
            assert isinstance(box, QLineEdit)
            if name == "name":
                box.selectAll()
                box.insert("A")
            table.itemDelegate().commitData.emit(box)
            table.itemDelegate().closeEditor.emit(box)
    save(layer)
    dialog.close()
    assert properties(roads) == [values | {"name": "A"}]


def test_a_form_that_outlasts_a_save_overwrites_nothing_unseen(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a", limit=50), road(*B, name="b", limit=50))
    layer = roads.layer()
    numbers = edit(layer)
    form = form_of(layer, numbers["a"])
    roads.change("a", limit=30)
    set_value(layer, numbers["b"], limit=1)
    save(layer)
    assert layer.getFeature(numbers["a"])["limit"] == 30
    type_in(form, limit="60")
    assert "both changed limit" in refused(layer)
    assert [panel().refused.table.item(0, column).text() for column in range(3)] == ["50", "60", "30"]
    answer(panel().refused, "Keep mine")
    press("Save again")
    for limit in ("70", "80"):  # Its own values are no news to it.
        type_in(form, limit=limit)
    save(layer)
    assert roads.stored("limit")[0] == ("a", 80, A)


def test_a_merge_keeps_a_fraction_in_a_field_of_integers(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a", width=1), road(*B, name="b", width=1))
    layer = roads.layer()
    roads.change("a", width=2.5)
    roads.change("b", width=2.5)
    layer.reload()
    edit(layer)
    layer.selectAll()
    with answering():
        iface.mainWindow().findChild(QAction, "mActionMergeFeatures").trigger()
    save(layer)
    assert [row[1] for row in roads.stored("width")] == [2.5]
