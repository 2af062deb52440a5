"""Ties the plugin into QGIS's window."""

from __future__ import annotations

import html
from concurrent import futures
from functools import partial
from typing import Any

from qgis.core import Qgis, QgsApplication, QgsMapLayer, QgsProject, QgsSnappingUtils
from qgis.gui import QgsGui
from qgis.PyQt import sip
from qgis.PyQt.QtCore import QObject, Qt, QTimer, pyqtSignal

from . import browser, layers
from .address import PROVIDER, Address, icon
from .curves import CurveGuard
from .locator import Locator
from .panel import Panel
from .provider import register
from .site import events, say, site_of
from .snapping import SnappingGuard
from .waiting import is_waiting, show_progress_over, start
from .watcher import Watcher

_QUIET_SECONDS = 1.5


class Plugin(QObject):
    _tiles_ready = pyqtSignal()  # QGIS leaves a refused tile blank, and does not ask again.

    def __init__(self, iface: Any) -> None:
        super().__init__()
        self._iface, self._project = iface, QgsProject.instance()
        self._added: list[str] = []

    def initGui(self) -> None:
        iface, project = self._iface, self._project
        register()
        show_progress_over(iface.mainWindow())
        self._items, self._menus, self._locator = browser.Items(), browser.Menus(), Locator(iface)
        QgsApplication.dataItemProviderRegistry().addProvider(self._items)
        QgsGui.dataItemGuiProviderRegistry().addProvider(self._menus)
        iface.registerLocatorFilter(self._locator)
        self.watcher, self._curves, self._snapping = Watcher(), CurveGuard(iface), SnappingGuard()
        self.panel = Panel(iface, self.watcher)
        iface.addDockWidget(Qt.DockWidgetArea.RightDockWidgetArea, self.panel)
        self.panel.hide()
        self._toggle = self.panel.toggleViewAction()
        self._toggle.setIcon(icon())
        iface.addDatabaseToolBarIcon(self._toggle)
        iface.addPluginToDatabaseMenu("Varde", self._toggle)
        events.said.connect(self._say)
        events.moved.connect(self._point_tiles)
        events.saved.connect(self._point_tiles)
        self._tiles_ready.connect(self._point_tiles)
        project.layersAdded.connect(self._note_added)
        project.layersRemoved.connect(self.panel.follow_layers)
        # The project was open before the plugin was installed or upgraded.
        for layer in project.mapLayers().values():
            if layer.providerType() == PROVIDER and not layer.isModified():
                layer.undoStack().clear()  # What could be redone names features by their old numbers.
                layer.setDataSource(layer.source(), layer.name(), PROVIDER)
        self._note_added(list(project.mapLayers().values()))

    def unload(self) -> None:
        iface = self._iface
        show_progress_over(None)
        self.watcher.stop()
        QgsApplication.dataItemProviderRegistry().removeProvider(self._items)
        QgsGui.dataItemGuiProviderRegistry().removeProvider(self._menus)
        iface.deregisterLocatorFilter(self._locator)
        iface.removeDatabaseToolBarIcon(self._toggle)
        iface.removePluginDatabaseMenu("Varde", self._toggle)
        iface.removeDockWidget(self.panel)
        for part in (self.panel, self.watcher, self._curves, self._snapping):
            sip.delete(part)
        self.deleteLater()

    def _say(self, text: str, level: Qgis.MessageLevel) -> None:
        stays = level in (Qgis.MessageLevel.Warning, Qgis.MessageLevel.Critical)
        self._iface.messageBar().pushMessage("Varde", html.escape(text), level, 0 if stays else -1)

    def _point_tiles(self) -> None:
        layers.point_tiles(self._project)

    def _note_added(self, added: list[QgsMapLayer]) -> None:
        """QGIS has yet to put them in its tree. A large one must not be drawn whole meanwhile."""
        for provider in filter(None, map(layers.provider_of, added)):
            layers.limit_scale(provider)
            self._curves.watch(provider.layer)
            self._added.append(provider.layer.id())
            if layers.is_large(provider):  # Or snapping would read all of a layer whose count is unknown.
                self._iface.mapCanvas().snappingUtils().setIndexingStrategy(
                    QgsSnappingUtils.IndexingStrategy.IndexExtent
                )
        for address in filter(None, map(layers.tiles_of, added)):
            start(partial(self._await_tiles, address))
        QTimer.singleShot(50, self._furnish)  # After a first layer has given the project its CRS.

    def _await_tiles(self, address: Address) -> None:
        drawing = start(partial(site_of(address.server).link.await_tiles, address.collection))
        if not futures.wait([drawing], _QUIET_SECONDS).done:
            say(f"Varde is drawing the wide views of {address.collection}. They will appear by themselves.")
        drawing.result()
        self._tiles_ready.emit()

    def _furnish(self) -> None:
        if is_waiting():
            QTimer.singleShot(100, self._furnish)
            return
        added, self._added, active = self._added, [], self._iface.activeLayer()
        for provider in filter(None, (layers.provider_of(self._project.mapLayer(id)) for id in added)):
            try:
                layers.furnish(self._project, provider)
            except ValueError as error:
                self._say(str(error), Qgis.MessageLevel.Critical)
            self.panel.setUserVisible(True)
        layers.offer_only_saved(self._project)
        if active is not self._iface.activeLayer():
            self._iface.setActiveLayer(active)
        self._point_tiles()
        self.panel.follow_layers()
