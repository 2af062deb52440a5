"""A layer answers as one of QGIS's own would, and leaves to the server what it can."""

import itertools
import math
import threading
from contextlib import suppress

from qgis.core import (
    NULL,
    Qgis,
    QgsCoordinateReferenceSystem,
    QgsExpression,
    QgsExpressionContext,
    QgsFeatureRequest,
    QgsFeedback,
    QgsGeometry,
    QgsLocatorContext,
    QgsMapRendererParallelJob,
    QgsProject,
    QgsRectangle,
    QgsVectorLayer,
    QgsVectorLayerUtils,
    QgsVectorTileLayer,
)
from qgis.PyQt.QtCore import QDate, QPoint, Qt
from qgis.PyQt.QtTest import QTest
from qgis.PyQt.QtWidgets import QAction, QProgressDialog
from qgis.utils import plugins
from service import Service, line

from qgis_plugin.desk import cancelling, iface, messages, module, press, until, workspace
from qgis_plugin.editing import draw, edit, save
from qgis_plugin.roads import Roads, X, Y, add_layer, behind_relay, road, shape

TEXTS = [
    "Storgata",
    "storgata",
    "Straße",
    "STRASSE",
    "Ålesund",
    "it's",
    "a\\b",
    "5%",
    "",
    " 5",
    "5",
    "05",
    "5.0",
    "true",
]
MIXED = [*TEXTS, 5, 5.5, -1, True, ["Storgata"], {"a": 5}, None]


def names(layer, request=None):
    return [one["name"] for one in layer.getFeatures(request or QgsFeatureRequest())]


def test_filters_give_what_qgis_itself_finds(cluster):
    numbers, truths = itertools.cycle([5, -1, 0, None, 2**53 + 1, 7]), itertools.cycle([True, False, None])
    features = (
        road((at, 0), (at, 9), name=at, mixed=value, n=next(numbers), lit=next(truths), **{'a "b"': at / 4})
        for at, value in enumerate(MIXED)
    )
    layer = Roads(Service(cluster.url), *features).layer()
    own = layer.materialize(QgsFeatureRequest())
    texts = ["'" + text.replace("\\", "\\\\").replace("'", "''") + "'" for text in TEXTS]
    literals = [*texts, "5", "-1", "5.5", "1", "TRUE", "NULL", "'[\"Storgata\"]'", "9007199254740992"]
    patterns = [
        "'stor%'",
        "'Stor_ata'",
        "'%gata%'",
        "'straß%'",
        "'å%'",
        "'5%'",
        "'%5'",
        "'5\\\\%'",
        "'t%'",
        "'%'",
        "'[%'",
    ]
    tests = [
        f"{name} {op} {one}"
        for name in ("mixed", "n", "lit")
        for op in ("=", "<>", ">", "IS")
        for one in literals
    ]
    tests += [
        f"{name} {op} {one}"
        for name in ("mixed", "n")
        for op in ("LIKE", "ILIKE", "NOT LIKE")
        for one in patterns
    ]
    tests += [
        f"{name} {op} ({one}, 7)" for name in ("mixed", "n") for op in ("IN", "NOT IN") for one in literals
    ]
    tests += [
        '"a ""b""" >= 2.25',
        "N = 5 AND length(mixed) > 2",
        "n = 5 OR length(mixed) > 7",
        "NOT (n = 5 AND lit)",
    ]
    tests += [
        "n = 5 OR lit IS NOT NULL",
        "varde_id IN ('none', '{}')".format(next(own.getFeatures())["varde_id"]),
    ]
    wrong = []
    for test in tests:
        request = QgsFeatureRequest().setFilterExpression(test)
        expected = sorted(names(own, request))
        layer.dataProvider().refresh(True)
        found = sorted(names(layer, request))
        assert layer.setSubsetString(test)
        if (found, sorted(names(layer)), layer.featureCount()) != (expected, expected, len(expected)):
            wrong.append((test, expected, found, sorted(names(layer)), layer.featureCount()))
        layer.setSubsetString("")
    assert not wrong, wrong
    for index in range(layer.fields().count()):
        found, expected = ({repr(one or None) for one in each.uniqueValues(index)} for each in (layer, own))
        assert found == expected
    assert (
        "Not all" not in messages()
        and not layer.setSubsetString("nothing = 1")
        and not layer.setSubsetString("n =")
    )


def test_requests_give_what_qgis_itself_finds(cluster):
    features = [road((at * 10, 0), (at * 10 + 9, 90), name=at, n=at % 3) for at in range(30)]
    layer = Roads(
        Service(cluster.url), *features, features[0] | {"geometry": None, "properties": {"name": -1}}
    ).layer()
    own, box = layer.materialize(QgsFeatureRequest()), QgsRectangle(X + 21, Y + 60, X + 72, Y + 70)
    degrees, context = QgsCoordinateReferenceSystem("EPSG:4326"), QgsProject.instance().transformContext()
    exact = Qgis.FeatureRequestFlag.ExactIntersect
    middle = next(own.getFeatures(QgsFeatureRequest(box).setDestinationCrs(own.crs(), context)))
    in_degrees = next(own.getFeatures(QgsFeatureRequest(middle.id()).setDestinationCrs(degrees, context)))
    for request in (
        QgsFeatureRequest(box).setFlags(exact),
        QgsFeatureRequest(box).setFlags(exact).setFilterExpression("n = 1"),
        QgsFeatureRequest(in_degrees.geometry().boundingBox())
        .setFlags(exact)
        .setDestinationCrs(degrees, context),
        QgsFeatureRequest().setDistanceWithin(shape((100, 100), (120, 120)), 25),
        QgsFeatureRequest().addOrderBy("name", False).setLimit(3),
        QgsFeatureRequest().setFilterExpression("name % 10 = 9").setLimit(3),
    ):
        expected = sorted((one["name"], one.geometry().asWkt(7)) for one in own.getFeatures(request))
        for is_cached in (False, True):
            layer.dataProvider().refresh(True)
            assert not is_cached or len(names(layer)) == 31
            assert (
                sorted((one["name"], one.geometry().asWkt(7)) for one in layer.getFeatures(request))
                == expected
                != []
            )
    numbers = {one.id(): one["name"] for one in layer.getFeatures(QgsFeatureRequest().setLimit(9))}
    layer.reload()
    assert (
        sorted(names(layer, QgsFeatureRequest([*numbers, 10**6]))) == sorted(numbers.values())
        and len(numbers) == 9
    )
    assert layer.extent().contains(own.extent())


def test_a_wait_behind_a_dialog_of_qgis_is_cancelled_by_that(cluster):
    dialog, never = QProgressDialog("Loading", "Abort", 0, 0, iface.mainWindow()), threading.Event()
    dialog.setWindowModality(Qt.WindowModality.WindowModal)
    dialog.show()
    with cancelling(), suppress(module("waiting").Cancelled):
        module("waiting").wait("Reading", never.wait)
    never.set()
    assert dialog.wasCanceled()


def test_a_read_that_fails_or_is_cancelled_says_so(cluster):
    roads = Roads(Service(cluster.url), road((0, 0), (9, 9), name="a"))
    with behind_relay(roads) as (relay, layer):
        iface.mapCanvas().setRenderFlag(False)
        layer.dataProvider().refresh(True)
        transport, may_go = layer.dataProvider().view.site.link._transport, threading.Event()
        send, transport.send = (
            transport.send,
            lambda *more, **options: may_go.wait() and send(*more, **options),
        )
        with cancelling():
            features = layer.getFeatures()
            assert not list(features) and not features.isValid()
        may_go.set()
        until(lambda: "Not all features" in messages() and "cancelled" in messages())
        roads.live.call("DELETE", f"/collections/{roads.name}", None)
        layer.dataProvider().refresh(True)
        assert not list(layer.getFeatures())
        until(lambda: "no collection" in messages())
        iface.mapCanvas().setRenderFlag(True)


def test_forms_come_from_the_schema(cluster):
    owners = Roads(Service(cluster.url), road((0, 0), (9, 9), name="The state"))
    fields = {
        "geometry": {"format": "geometry-linestring"},
        "name": {"type": "string", "title": "Name", "maxLength": 5},
        "kind": {"type": "integer", "enum": [1, 2], "default": 2},
        "built": {"type": "string", "format": "date"},
        "code": {"type": "string", "readOnly": True},
        "owner": {"type": "string", "x-ogc-role": "reference", "x-ogc-collectionId": owners.name},
    }
    roads = Roads(owners.live, enforce=True, schema={"properties": fields, "required": ["name"]})
    labelled = {"properties": {"kind": {"type": "integer", "oneOf": [{"const": 1, "title": "Main road"}]}}}
    owners.live.call("PATCH", f"/collections/{owners.name}", 200, json={"schema": labelled})
    layer, other = roads.layer(), owners.layer()
    assert other.editorWidgetSetup(other.fields().indexOf("kind")).config()["map"][1] == {"Main road": "1"}
    index = layer.fields().indexOf
    assert [layer.editorWidgetSetup(index(name)).type() for name in ("kind", "owner")] == [
        "ValueMap",
        "ValueRelation",
    ]
    assert layer.attributeDisplayName(index("name")) == "Name"
    edit(layer)
    new = draw(layer, shape((0, 0), (5, 5)), built=QDate(1990, 1, 2), owner=owners.ids["The state"])
    assert not QgsVectorLayerUtils.fieldIsEditable(layer, index("code"), new)
    for name, is_right in ((NULL, False), ("Too long", False), ("a", True)):
        new["name"] = name
        assert QgsVectorLayerUtils.validateAttribute(layer, new, index("name"))[0] == is_right
    form = iface.getFeatureForm(layer, layer.getFeature(new.id()))
    form.attributeForm().changeAttribute("name", "a")
    assert form.attributeForm().save()
    save(layer)
    expected = {"name": "a", "kind": 2, "built": "1990-01-02", "owner": owners.ids["The state"]}
    assert roads.features()[0]["properties"] == expected


def test_a_curve_that_qgis_straightens_is_told_of(cluster):
    roads = Roads(Service(cluster.url), road((0, 0), (90, 90), name="a"))
    layer, canvas, window = roads.layer(), iface.mapCanvas(), iface.mainWindow()
    config = layer.editFormConfig()
    config.setSuppress(Qgis.AttributeFormSuppression.On)
    layer.setEditFormConfig(config)
    edit(layer)
    iface.actionAddFeature().trigger()
    for technique, is_told in (("Segment", False), ("Curve", True)):
        window.findChild(QAction, f"mActionDigitizeWith{technique}").trigger()
        for x, y in ((100, 200), (200, 100), (300, 200)):
            QTest.mouseClick(canvas.viewport(), Qt.MouseButton.LeftButton, pos=QPoint(x, y))
        QTest.mouseClick(canvas.viewport(), Qt.MouseButton.RightButton, pos=QPoint(300, 200))
        assert ("stores no curves" in messages()) == is_told
    window.findChild(QAction, "mActionDigitizeWithSegment").trigger()
    iface.actionPan().trigger()
    assert len(layer.editBuffer().addedFeatures()) == 2

    source = QgsVectorLayer("CompoundCurveZM?crs=EPSG:3067", "source", "memory")
    QgsProject.instance().addMapLayer(source).startEditing()
    draw(
        source,
        QgsGeometry.fromWkt(
            f"CompoundCurveZM (CircularStringZM ({X} {Y} 1 0, {X + 5} {Y + 5} 1 1, {X + 9} {Y} 1 2))"
        ),
    )
    source.selectAll()
    iface.setActiveLayer(source)
    iface.actionCopyFeatures().trigger()
    iface.setActiveLayer(layer)
    iface.messageBar().clearWidgets()
    iface.actionPasteFeatures().trigger()
    assert all(loss in messages() for loss in ("no curves", "no measures", "no heights"))


def test_a_large_layer_uses_tiles_and_indexes(large):
    cluster, project, canvas = large, QgsProject.instance(), iface.mapCanvas()
    live = Service(cluster.url)
    sample = live.search("nordkart", limit=1, filter="kind = 'road' AND name IS NOT NULL")["features"][0]
    add_layer(cluster.url, "nordkart")
    until(lambda: len(project.mapLayers()) >= 3)
    [tiles] = [one for one in project.mapLayers().values() if isinstance(one, QgsVectorTileLayer)]
    kinds = {one.geometryType(): one for one in project.mapLayers().values() if one is not tiles}
    lines = kinds[Qgis.GeometryType.Line]
    x, y = sample["geometry"]["coordinates"][0]
    for scale, is_far in ((3_000_000, True), (5000, False)):
        canvas.setExtent(QgsRectangle(x - 0.01, y - 0.01, x + 0.01, y + 0.01))
        canvas.zoomScale(scale)
        settings = canvas.mapSettings()
        settings.setLayers([tiles, *kinds.values()])
        job = QgsMapRendererParallelJob(settings)
        job.start()
        until(lambda job=job: not job.isActive())
        image = job.renderedImage()
        assert not job.errors() and len(set(image.constBits().asstring(image.byteCount()))) > 9
        assert (lines.dataProvider().view.area is None) == is_far
    assert len(lines.dataProvider().view.seen) < 30_000
    stored = [
        one for page in live.pages("/collections/nordkart/items", limit=10000) for one in page["features"]
    ]
    for kind, layer in kinds.items():
        own = [one for one in stored if kind.name in one["geometry"]["type"]]
        assert layer.featureCount() == len(own)
        assert layer.uniqueValues(layer.fields().indexOf("kind")) == {
            one["properties"]["kind"] for one in own
        }

    name, found = sample["properties"]["name"], []
    locator = module("locator").Locator(iface)
    assert plugins["varde_qgis"]._locator.activePrefix() == "varde"
    locator.resultFetched.connect(found.append)
    locator.prepare(name.upper(), QgsLocatorContext())
    locator.fetchResults(name.upper(), QgsLocatorContext(), QgsFeedback())
    assert found and all(one.displayString.startswith(f"name: {name}") for one in found)
    locator.triggerResult(found[0])
    assert sum(one.selectedFeatureCount() for one in kinds.values()) == 1
    for result in found:
        locator.triggerResult(result)
        assert sum(len(one.selectedFeatures()) for one in kinds.values()) == 1
    lines.selectByExpression(f"name = '{name}'")
    assert sample["id"] in [one["varde_id"] for one in lines.selectedFeatures()]
    assert len(lines.dataProvider().view.seen) < 30_000
    press("New…", "Far out")
    assert workspace() in tiles.source() and tiles.isValid() and len(tiles.renderer().styles()) == len(kinds)
    assert tiles.tileMatrixSet().scaleToZoomLevel(100_000) == 10  # A cell is a pixel or two, at 60 degrees.
    [style] = [one for one in tiles.renderer().styles() if one.geometryType() == Qgis.GeometryType.Line]
    for layer in kinds.values():
        context = QgsExpressionContext()
        context.setFeature(next(layer.getFeatures(canvas.extent())))
        assert bool(QgsExpression(style.filterExpression()).evaluate(context)) == (layer is lines)


def test_nearly_equal_numbers_are_filtered_as_qgis_does(cluster):
    widths = [0, 1e-17, 0.3, 0.1 + 0.2, 0.4, 7.5, math.nextafter(7.5, 8), 20.5, math.nextafter(20.5, 21)]
    features = [road((at, 0), (at, 9), name=str(at), width=one) for at, one in enumerate(widths)]
    layer = Roads(Service(cluster.url), *features).layer()
    own = layer.materialize(QgsFeatureRequest())
    for op in ("=", "<>", "<=", ">", "IN"):
        for value in (0, 0.3, 7.5, 20.5):
            test = f"width {op} ({value})"
            expected = sorted(names(own, QgsFeatureRequest().setFilterExpression(test)))
            layer.dataProvider().refresh(True)
            assert layer.setSubsetString(test)
            assert (sorted(names(layer)), layer.featureCount()) == (expected, len(expected)), test


def test_a_new_layer_has_all_that_was_committed_before(cluster):
    """A read with a session token may lag. Here each does, until one has gone without."""
    roads = Roads(Service(cluster.url))
    empty = roads.layer()
    link = empty.dataProvider().view.site.link
    lag, send = {"snapshot": link.now(roads.name)}, link._transport.send

    def lagging(method, path, *more, **options):
        if (options.get("headers") or {}).get("Varde-Session") == "":
            lag.clear()
        if path.endswith("/items"):
            options["query"] = {**options["query"], **lag}
        return send(method, path, *more, **options)

    roads.add(line((X, Y, 5), (X + 9, Y, 6), name="a"))
    link._transport.send = lagging
    layer = QgsVectorLayer(empty.source(), "again", "varde")
    found = layer.wkbType(), names(layer)
    link._transport.send = send
    assert found == (Qgis.WkbType.LineStringZ, ["a"])
