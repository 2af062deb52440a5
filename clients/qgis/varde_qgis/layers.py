"""What a new layer gets in a project: tiles for afar, its other kinds of shape, and its references."""

from __future__ import annotations

import math
from dataclasses import replace
from functools import partial

from qgis.core import (
    QgsDataProvider,
    QgsDataSourceUri,
    QgsEditorWidgetSetup,
    QgsMapLayer,
    QgsProject,
    QgsRenderContext,
    QgsSimpleFillSymbolLayer,
    QgsSymbol,
    QgsVectorLayer,
    QgsVectorTileBasicRenderer,
    QgsVectorTileBasicRendererStyle,
    QgsVectorTileLayer,
    QgsWkbTypes,
)
from qgis.PyQt.QtCore import Qt

from .address import PROVIDER, Address
from .provider import Provider
from .site import Site, site_of
from .view import MOST_ROWS
from .waiting import start

FARTHEST_FEATURES = 10_000  # The scale beyond which a large layer gives way to its tiles.
_IS_FURNISHED, _TILES_OF, _LATITUDE = "varde/furnished", "varde/tilesOf", "varde/latitude"
_IS_SAVED = "$id > 0"
_CLOSEST_ZOOM = 12  # Closer tiles take QGIS over twice as long in a city.
_WORLD_SCALE = 279_541_132  # At which the equator is 512 pixels long, as many as an overview has cells.


def provider_of(layer: QgsMapLayer | None) -> Provider | None:
    provider = layer.dataProvider() if isinstance(layer, QgsVectorLayer) else None
    return provider if isinstance(provider, Provider) and provider.isValid() else None


def providers_in(project: QgsProject) -> list[Provider]:
    return [provider for provider in map(provider_of, project.mapLayers().values()) if provider]


def is_large(provider: Provider) -> bool:
    """So it is taken to be while a shard keeps its count from being known."""
    return bool(provider.view.table.description.get("approximateCount", MOST_ROWS + 1) > MOST_ROWS)


def add_layer(project: QgsProject, address: Address, name: str) -> QgsVectorLayer:
    """Raises ValueError with the reason."""
    layer = QgsVectorLayer(str(address), name, PROVIDER)
    if not layer.isValid():
        raise ValueError(layer.dataProvider().error().summary())
    return project.addMapLayer(layer)


def limit_scale(provider: Provider) -> None:
    """The server also begins on a new layer's tiles, while the layer is being furnished."""
    layer = provider.layer
    if is_large(provider) and not layer.customProperty(_IS_FURNISHED):
        layer.setScaleBasedVisibility(True)
        layer.setMinimumScale(FARTHEST_FEATURES)
        if layer.isSpatial():
            start(partial(provider.view.site.link.await_tiles, provider.address.collection))


def furnish(project: QgsProject, provider: Provider) -> None:
    """Once, so that a user's own choices stand."""
    layer, address = provider.layer, provider.address
    if layer.customProperty(_IS_FURNISHED):
        return
    layer.setCustomProperty(_IS_FURNISHED, True)
    kinds, name, is_far = provider.view.table.shapes_found, layer.name(), is_large(provider)
    if len(kinds) > 1 and not address.shapes:
        layer.setName(f"{name} ({kinds[0]})")
        layer.setDataSource(str(replace(address, shapes=kinds[0])), layer.name(), PROVIDER)
        for shapes in kinds[1:]:
            add_layer(project, replace(address, shapes=shapes), f"{name} ({shapes})")
    if is_far and layer.isSpatial():
        _add_tiles(project, layer, Address(address.server, address.collection), name)
    _link_references(project)


def offer_only_saved(project: QgsProject) -> None:
    """In lists of features by id. An unsaved one has none, or that of the feature that it was cut from."""
    for provider in providers_in(project):
        for index in range(provider.layer.fields().count()):
            setup = provider.layer.editorWidgetSetup(index)
            options = setup.config()
            if setup.type() != "ValueRelation" or _IS_SAVED in (
                test := options.get("FilterExpression") or ""
            ):
                continue
            target = provider_of(project.mapLayer(options.get("Layer") or ""))
            if target and options.get("Key") == target.fields()[0].name():
                options["FilterExpression"] = f"{_IS_SAVED} AND ({test}\n)" if test else _IS_SAVED
                provider.layer.setEditorWidgetSetup(index, QgsEditorWidgetSetup(setup.type(), options))


def _tiles_source(site: Site, collection: str) -> str:
    uri = QgsDataSourceUri()
    uri.setParam("type", "xyz")
    uri.setParam("url", site.server.url + site.link.tiles_path(site.workspace, collection))
    uri.setParam("zmin", "0")
    uri.setParam("zmax", str(_CLOSEST_ZOOM))
    uri.setAuthConfigId(site.server.authcfg)
    return bytes(uri.encodedUri()).decode()


def _fit_zooms(tiles: QgsVectorTileLayer) -> None:
    """QGIS takes a tile for 256 pixels at the equator. At 60 degrees, it would draw 16 cells to a pixel."""
    matrices = tiles.tileMatrixSet()
    shrinking = math.cos(math.radians(float(tiles.customProperty(_LATITUDE, 0))))
    for zoom in range(_CLOSEST_ZOOM + 1):
        matrix = matrices.tileMatrix(zoom)
        matrix.setScale(_WORLD_SCALE * shrinking / 2**zoom)
        matrices.addMatrix(matrix)


def _add_tiles(project: QgsProject, layer: QgsVectorLayer, address: Address, name: str) -> None:
    tiles = next(
        (one for one in project.mapLayers().values() if tiles_of(one) == address),
        None,
    )
    styles = tiles.renderer().styles() if tiles else []
    if tiles is None:
        tiles = QgsVectorTileLayer(
            _tiles_source(site_of(address.server), address.collection), f"{name} (far out)"
        )
        tiles.setCustomProperty(_TILES_OF, str(address))
        _, south, _, north = layer.dataProvider().view.table.description["extent"]["spatial"]["bbox"][0]
        tiles.setCustomProperty(_LATITUDE, (south + north) / 2)
        _fit_zooms(tiles)
        tiles.setScaleBasedVisibility(True)
        tiles.setMinimumScale(0)
        tiles.setMaximumScale(FARTHEST_FEATURES)
        project.addMapLayer(tiles)
    style = QgsVectorTileBasicRendererStyle(layer.name(), "", layer.geometryType())
    own = layer.renderer().symbols(QgsRenderContext())
    symbol = own[0].clone() if own else QgsSymbol.defaultSymbol(layer.geometryType())
    if isinstance(fill := symbol.symbolLayer(0), QgsSimpleFillSymbolLayer):
        fill.setStrokeStyle(Qt.PenStyle.NoPen)  # Outlines would hide the small ones.
    style.setSymbol(symbol)
    # Or QGIS would also draw each polygon's outline as a line, and its middle as a point.
    kind = QgsWkbTypes.geometryDisplayString(layer.geometryType())
    style.setFilterExpression("" if kind == "Polygon" else f"geometry_type(@geometry) = '{kind}'")
    renderer = QgsVectorTileBasicRenderer()
    renderer.setStyles([*styles, style])
    tiles.setRenderer(renderer)


def tiles_of(layer: QgsMapLayer) -> Address | None:
    text = layer.customProperty(_TILES_OF)
    return Address.parse(text) if text else None


def point_tiles(project: QgsProject) -> None:
    """At the place that each site now shows."""
    for layer in project.mapLayers().values():
        if address := tiles_of(layer):
            source = _tiles_source(site_of(address.server), address.collection)
            if source != layer.source():
                layer.setDataSource(
                    source, layer.name(), layer.providerType(), QgsDataProvider.ProviderOptions()
                )
                _fit_zooms(layer)
            layer.triggerRepaint()


def _link_references(project: QgsProject) -> None:
    """QGIS's list loads all its features, so a reference to a large collection stays a box for its id."""
    providers = providers_in(project)
    targets = {(one.address.server, one.address.collection): one for one in providers if not is_large(one)}
    for provider in providers:
        for index, column in enumerate(provider.view.table.columns, 1):
            reference = column.reference or {}
            target = targets.get((provider.address.server, reference.get("collection", "")))
            if target and provider.layer.editorWidgetSetup(index).type() in ("", "TextEdit"):
                key, label = reference.get("key", target.fields()[0].name()), target.layer.displayField()
                options = {"Layer": target.layer.id(), "Key": key, "Value": label or key, "AllowNull": True}
                provider.layer.setEditorWidgetSetup(index, QgsEditorWidgetSetup("ValueRelation", options))
