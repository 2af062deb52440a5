"""Forms and refusals for what the server fills in, for references and for joints."""

from qgis.core import QgsVectorLayerUtils
from qgis.gui import QgsEditorWidgetWrapper
from service import Service

from qgis_plugin.desk import iface, panel, press
from qgis_plugin.editing import draw, edit, refused, save, set_value, split
from qgis_plugin.roads import Roads, road, shape

A, B = [(0, 0), (400, 0)], [(400, 0), (400, 300)]
FILLED = {
    "name": {"type": "string"},
    "uuid": {"type": "string", "x-varde-generated": "uuid"},
    "metres": {"type": "number", "x-varde-generated": "length"},
    "lanes": {"type": ["integer", "null"], "default": 2},
    "surface": {
        "type": "integer",
        "default": 1,
        "oneOf": [{"const": 1, "title": "Paved"}, {"const": 2, "title": "Gravel"}],
    },
}


def boxes_of(layer, number):
    form = iface.getFeatureForm(layer, layer.getFeature(number)).attributeForm()
    return form, {one.field().name(): one.widget() for one in form.findChildren(QgsEditorWidgetWrapper)}


def filled_roads(cluster):
    schema = {"properties": FILLED, "required": ["name", "uuid", "metres"]}
    return Roads(Service(cluster.url), road(*A, name="a"), enforce=True, schema=schema)


def test_a_form_shows_defaults_and_labels_and_leaves_the_rest_to_the_server(cluster):
    roads = filled_roads(cluster)
    layer = roads.layer()
    edit(layer)
    new = draw(layer, shape(*B), name="b")
    form, boxes = boxes_of(layer, new.id())
    assert (boxes["surface"].currentText(), boxes["lanes"].text()) == ("Paved", "2")
    for index in map(layer.fields().indexOf, ("uuid", "metres")):
        assert not QgsVectorLayerUtils.fieldIsEditable(layer, index, new)
        assert QgsVectorLayerUtils.validateAttribute(layer, new, index)[0]
    boxes["surface"].setCurrentText("Gravel")
    boxes["lanes"].clearValue()
    assert form.save()
    save(layer)
    assert [row[:4] for row in roads.stored("surface", "lanes", "metres")] == [
        ("a", 1, 2, 400),
        ("b", 2, None, 300),
    ]
    assert sorted(one["metres"] for one in layer.getFeatures()) == [300, 400]


def test_generated_fields_never_clash_and_each_piece_gets_its_own(cluster):
    roads = filled_roads(cluster)
    layer, [(_, uuid, _)] = roads.layer(), roads.stored("uuid")
    edit(layer)
    split(layer, 100)
    roads.change("a", surface=2)
    save(layer)
    stored = {one["id"]: one["properties"] for one in roads.features()}
    assert sorted((one["metres"], one["surface"]) for one in stored.values()) == [(100, 2), (300, 2)]
    assert stored[roads.ids["a"]]["uuid"] == uuid and len({one["uuid"] for one in stored.values()}) == 2


def test_a_reference_is_chosen_from_a_list_and_its_refusal_shows_both(cluster):
    roads = filled_roads(cluster)
    references = {"road": {"collection": roads.name, "key": "uuid"}}
    signs = Roads(roads.live, road((9, 9), (9, 19), name="stop"), references=references)
    layer, targets = signs.layer(), roads.layer()
    form, boxes = boxes_of(layer, edit(layer)["stop"])
    boxes["road"].setCurrentText("a")
    assert form.save()
    save(layer)
    assert signs.stored("road")[0][1] == roads.stored("uuid")[0][1]

    targets.deleteFeature(edit(targets)["a"])
    refused(targets)
    [finding] = panel().refused.findings
    assert (finding.id, finding.contested) == (signs.ids["stop"], ("/properties/road",))
    assert finding.sides["On the map"]["properties"]["name"] == "stop"
    assert [one.id for one in finding.pieces] == [roads.ids["a"]]
    set_value(layer, edit(layer)["stop"], road=None)
    press("Save again")
    assert roads.stored() == [] and signs.stored("road")[0][1] is None


def test_a_list_stores_its_code_and_not_its_text(cluster):
    fields = {
        "lit": {"type": "boolean"},
        "class": {"enum": [1, 2]},
        "width": {"type": "number", "enum": [2.5, 4]},
    }
    roads = Roads(Service(cluster.url), road(*A, name="a"), schema={"properties": fields})
    layer = roads.layer()
    form, boxes = boxes_of(layer, edit(layer)["a"])
    for name, text in (("lit", "true"), ("class", "2"), ("width", "2.5")):
        boxes[name].setCurrentText(text)
    assert form.save()
    save(layer)
    assert repr(roads.stored(*fields)[0][1:4]) == "(True, 2, 2.5)"
