"""Collections of roads in Finland, and their layers."""

import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from qgis.core import QgsGeometry, QgsPointXY, QgsProject, QgsVectorLayer
from relay import Relay, relay_to
from service import Json, Service, line

from qgis_plugin.desk import iface, module, until

METRES = {"Content-Crs": "EPSG:3067"}
X, Y = 370_000, 6_680_000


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
