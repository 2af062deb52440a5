"""One QGIS of desktop.py: KIND URL POSTGIS SEED. It prints seconds, and what it found.

"cache" is the design that journal/qgis-plugin.md gave up: an ordinary layer in memory, filled for each view.
"""

import os
import random
import statistics
import sys
import time
from collections.abc import Callable
from itertools import pairwise
from typing import Any

import numpy
import varde_qgis
from qgis.core import (
    Qgis,
    QgsApplication,
    QgsCoordinateReferenceSystem,
    QgsCoordinateTransform,
    QgsFeature,
    QgsFeatureRequest,
    QgsField,
    QgsMapRendererParallelJob,
    QgsMapSettings,
    QgsPointXY,
    QgsProject,
    QgsRectangle,
    QgsVectorLayer,
)
from qgis.PyQt.QtCore import QEventLoop, QMetaType, QSize, QTimer
from varde_qgis import layers
from varde_qgis.address import Address, Server
from varde_qgis.client import Client
from varde_qgis.client.wkb import from_wkb
from varde_qgis.rows import box_of, shape_of

KIND, URL, POSTGIS, SEED = sys.argv[1:]
WIDTH, HEIGHT, PIXEL_METRES = 1200, 800, 0.0254 / 96
PATIENCE_MS = 20_000
ROADS = 300


def timed(name: str, work: Callable[[], object]) -> None:
    began = time.perf_counter()
    found = work()
    print(f"{KIND:8}{name:50}{time.perf_counter() - began:8.3f}  {found}", flush=True)


class Cache:
    def __init__(self, collection: str, kind: str, crs: str) -> None:
        self.collection, self.client = collection, Client(URL, crs=crs)
        self.layer = QgsVectorLayer(f"{kind}?crs={crs}&index=yes", collection, "memory")
        self.names = list(self.client.search(collection, limit=1)[0].properties)
        self.layer.dataProvider().addAttributes(
            [QgsField(name, QMetaType.Type.QString) for name in self.names]
        )
        self.layer.updateFields()
        self.known: dict[int, Any] = {}

    def fill(self, box: QgsRectangle | None) -> None:
        found = self.client.search(self.collection, box and box_of(box))
        own, features = [], []
        for one, wkb in zip(found, found.to_wkb(), strict=True):
            if (shape := shape_of(wkb)).type() == self.layer.geometryType():
                own.append(one)
                features.append(feature := QgsFeature())
                feature.setGeometry(shape)
                feature.setAttributes(list(map(one.properties.get, self.names)))
        added = self.layer.dataProvider().addFeatures(features)[1]
        self.known = {feature.id(): one for feature, one in zip(added, own, strict=True)}

    def save(self) -> bool:
        buffer, transaction = self.layer.editBuffer(), self.client.begin()
        values = buffer.changedAttributeValues()
        for number, shape in buffer.changedGeometries().items():
            old, patch = self.known[number], {self.names[at]: value for at, value in values[number].items()}
            geometry = from_wkb(bytes(shape.asWkb()))
            transaction.update(self.collection, old.id, patch, geometry=geometry, if_match=old.etag)
        return bool(transaction.commit() and self.layer.commitChanges())


def opened(collection: str, *types: str) -> list[Any]:
    project = QgsProject.instance()
    if KIND == "plugin":
        provider = layers.add_layer(project, Address(Server(URL), collection), collection).dataProvider()
        while provider:
            layers.limit_scale(provider)
            layers.furnish(project, provider)
            rest = (
                one for one in layers.providers_in(project) if not one.layer.customProperty("varde/furnished")
            )
            provider = next(rest, None)
        return list(project.mapLayers().values())
    key = "key='n' srid=4326" if collection == "nordkart" else "key='fid'"
    sources = (
        f'{POSTGIS} estimatedmetadata=true {key} type={one} table="{collection}" (geom)' for one in types
    )
    return list(project.addMapLayers([QgsVectorLayer(source, collection, "postgres") for source in sources]))


def drawn(shown: list[Any], crs: str, box: QgsRectangle) -> str:
    settings, loop = QgsMapSettings(), QEventLoop()
    settings.setDestinationCrs(QgsCoordinateReferenceSystem(crs))
    settings.setOutputSize(QSize(WIDTH, HEIGHT))
    settings.setOutputDpi(96)
    settings.setExtent(box)
    settings.setLayers(shown)
    job = QgsMapRendererParallelJob(settings)
    job.finished.connect(loop.quit)
    QTimer.singleShot(PATIENCE_MS, loop.quit)
    job.start()
    loop.exec()
    if job.isActive():
        job.cancel()
        return "given up"
    image = job.renderedImage()
    pixels = image.constBits().asstring(image.byteCount())
    assert not job.errors() and len(set(pixels)) > 9
    return f"{(numpy.frombuffer(pixels, 'u4') != 0xFFFF_FFFF).mean():.0%} inked"


def save_roads() -> None:
    cache = Cache("roads", "LineString", "EPSG:3067") if KIND == "cache" else None
    layer = cache.layer if cache else opened("roads", "LineString")[0]
    if cache:
        cache.fill(None)
    field = next(field.name() for field in reversed(layer.fields().toList()) if field.isNumeric() or cache)
    choice = random.Random(SEED + KIND)
    for _ in range(5):
        layer.startEditing()
        features = list(layer.getFeatures())
        centre = choice.choice(features).geometry().centroid()
        features.sort(key=lambda one: float(one.geometry().distance(centre)))
        for feature in features[:ROADS]:
            shape = feature.geometry()
            shape.translate(choice.randint(1, 99) / 100, 0)
            layer.changeGeometry(feature.id(), shape)
            layer.changeAttributeValue(
                feature.id(), layer.fields().indexOf(field), choice.randrange(1, 30_000)
            )
        timed(f"save {ROADS} roads of a district", cache.save if cache else layer.commitChanges)
        assert not layer.isEditable(), layer.commitErrors()
        if cache:
            layer.dataProvider().truncate()
            cache.fill(None)


def draw_nation() -> None:
    """In the densest of some places, since the generated map is mostly towns and empty land."""
    client, degrees, metres = Client(URL), QgsCoordinateReferenceSystem("EPSG:4326"), "EPSG:25832"
    total, choice = client.count("nordkart"), random.Random(SEED)
    numbers = [choice.randrange(total) for _ in range(120)]
    places = [
        shape_of(client.search("nordkart", filter=f"n = {n}").to_wkb()[0]).centroid().asPoint()
        for n in numbers[20:]
    ]
    x, y = max(
        places,
        key=lambda at: client.count("nordkart", (at[0] - 0.03, at[1] - 0.01, at[0] + 0.03, at[1] + 0.01)),
    )
    transform = QgsCoordinateTransform(degrees, QgsCoordinateReferenceSystem(metres), QgsProject.instance())
    centre = transform.transform(QgsPointXY(x, y))
    shown: list[Any] = []

    def open_and_draw(box: QgsRectangle) -> str:
        if KIND == "cache":
            caches = [Cache("nordkart", kind, "EPSG:4326") for kind in ("LineString", "Polygon")]
            for cache in caches:
                cache.fill(transform.transformBoundingBox(box, transform.ReverseTransform))
            shown[:] = [cache.layer for cache in caches]
        else:
            shown[:] = opened("nordkart", "LineString", "Polygon")
        return drawn(shown, metres, box)

    # First all of it, as a new layer is shown. Then the most features, and a random scale from each range.
    ranges = pairwise((500, 3_000, 10_000, 20_000, 50_000, 200_000, 1_000_000))
    scales = [round(choice.uniform(3e6, 6e6)), 9_990, *(round(choice.uniform(*one)) for one in ranges)]
    for scale in (one for one in scales if KIND != "cache" or one < 10_000):
        box = QgsRectangle.fromCenterAndSize(
            centre, WIDTH * PIXEL_METRES * scale, HEIGHT * PIXEL_METRES * scale
        )
        count = client.count(
            "nordkart", box_of(transform.transformBoundingBox(box, transform.ReverseTransform))
        )
        QgsProject.instance().clear()  # Closing the last one takes QGIS 0.3 s.
        timed(f"open and draw 1:{scale:,}, {count:,} features", lambda box=box: open_and_draw(box))  # type: ignore[misc]
        if scale < 10_000:
            inner = QgsRectangle.fromCenterAndSize(QgsPointXY(x, y), scale * 2e-6, scale * 1e-6)
            exact = QgsFeatureRequest(inner).setFlags(Qgis.FeatureRequestFlag.ExactIntersect)
            vectors = (layer for layer in shown if isinstance(layer, QgsVectorLayer))
            assert sum(1 for one in vectors for _ in one.getFeatures(exact)) == client.count(
                "nordkart", box_of(inner)
            )
            timed("  draw again", lambda box=box: drawn(shown, metres, box))  # type: ignore[misc]
    seconds, found = [], 0
    for number in numbers[:20]:
        request, began = QgsFeatureRequest().setFilterExpression(f"n = {number}"), time.perf_counter()
        found += sum(
            int(one["n"]) == number
            for layer in shown
            if isinstance(layer, QgsVectorLayer)
            for one in layer.getFeatures(request)
        )
        seconds.append(time.perf_counter() - began)
    rest = f"at most {max(seconds):.3f}, {found} of 20 found"
    print(f"{KIND:8}{'look up a number':50}{statistics.median(seconds):8.3f}  {rest}")


application = QgsApplication([], False)
application.initQgis()
varde_qgis.register()
save_roads()
draw_nation()
sys.stdout.flush()
os._exit(0)
