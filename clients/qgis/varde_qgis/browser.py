"""Connections and their collections in QGIS's browser panel."""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from typing import Any

from qgis.core import (
    Qgis,
    QgsDataCollectionItem,
    QgsDataItem,
    QgsDataItemProvider,
    QgsErrorItem,
    QgsLayerItem,
    QgsProject,
)
from qgis.gui import QgsDataItemGuiProvider
from qgis.PyQt.QtWidgets import QMenu

from .address import PROVIDER, Address, Server, connections, icon, keep_connections
from .client import VardeError
from .dialogs import ask, ask_for_connection, detail_of
from .layers import add_layer
from .site import say, site_of
from .table import SHAPES
from .waiting import wait


class _Root(QgsDataCollectionItem):
    def __init__(self) -> None:
        super().__init__(None, "Varde", "varde:", PROVIDER)
        self.setIcon(icon())
        self.setCapabilitiesV2(self.capabilities2() | Qgis.BrowserItemCapability.Fast)

    def createChildren(self) -> list[QgsDataItem]:
        return [_Connection(name, server) for name, server in connections().items()]


class _Connection(QgsDataCollectionItem):
    def __init__(self, name: str, server: Server) -> None:
        super().__init__(None, name, f"varde:/{name}/{server.url}/{server.authcfg}", PROVIDER)
        self.server = server
        self.setIcon(icon())

    def layerCollection(self) -> bool:
        return True

    def createChildren(self) -> list[QgsDataItem]:
        """QGIS calls it on another thread."""
        try:
            found = wait(
                "Listing the collections", partial(site_of(self.server).link.descriptions, "collections")
            )
        except (VardeError, ValueError) as error:
            return [QgsErrorItem(None, detail_of(error), f"{self.path()}/error")]
        kind = Qgis.BrowserLayerType.Vector
        addresses = ((one["title"], Address(self.server, one["id"])) for one in found)
        return [
            QgsLayerItem(None, title, f"{self.path()}/{at.collection}", str(at), kind, PROVIDER)
            for title, at in addresses
        ]


class Items(QgsDataItemProvider):
    def name(self) -> str:
        return "Varde"

    def dataProviderKey(self) -> str:
        return PROVIDER

    def capabilities(self) -> Any:
        return Qgis.DataItemProviderCapability.Databases

    def createDataItem(self, path: str, parent: QgsDataItem | None) -> QgsDataItem | None:
        return None if path else _Root()


class Menus(QgsDataItemGuiProvider):
    def name(self) -> str:
        return "Varde"

    def populateContextMenu(self, item: QgsDataItem, menu: QMenu, selected: Any, context: Any) -> None:
        if isinstance(item, _Root):
            menu.addAction("New Connection…", partial(_edit, item, "", Server("")))
        elif isinstance(item, _Connection):
            menu.addAction("Edit Connection…", partial(_edit, item.parent(), item.name(), item.server))
            menu.addAction("Remove Connection…", partial(_remove, item.parent(), item.name()))
        elif isinstance(item, QgsLayerItem) and item.providerKey() == PROVIDER:
            for shapes in SHAPES:
                address = replace(Address.parse(item.uri()), shapes=shapes)
                menu.addAction(
                    f"Add Its {shapes.title()}", partial(_add, address, f"{item.name()} ({shapes})")
                )


def _others(name: str) -> dict[str, Server]:
    return {other: server for other, server in connections().items() if other != name}


def _edit(root: QgsDataItem, old: str, server: Server) -> None:
    def keep(name: str, chosen: Server) -> None:
        if name in _others(old):
            raise ValueError(f"There is already a connection called {name}")
        keep_connections(_others(old) | {name: chosen})

    ask_for_connection(None, old, server, keep)
    root.refresh()


def _remove(root: QgsDataItem, name: str) -> None:
    if ask(None, "Remove", f"Remove the connection {name}? Its layers and its data stay."):
        keep_connections(_others(name))
        root.refresh()


def _add(address: Address, name: str) -> None:
    try:
        add_layer(QgsProject.instance(), address, name)
    except ValueError as error:
        say(str(error), Qgis.MessageLevel.Critical)
