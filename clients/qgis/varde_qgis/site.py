"""A map as this QGIS sees it. All its layers show one place: the live map, or one workspace."""

from __future__ import annotations

import json
import threading
from collections import defaultdict
from dataclasses import astuple
from typing import TYPE_CHECKING
from weakref import WeakSet

from qgis.core import Qgis, QgsProject
from qgis.PyQt import sip
from qgis.PyQt.QtCore import QObject, pyqtSignal

from .address import Server
from .client import FeatureId
from .client.values import Json
from .link import Link
from .pages import Searches

if TYPE_CHECKING:
    from .provider import Provider
    from .saving import Doubt

WENT_BACK = "has landed, so your layers went back to the live map."
_PROJECT_ENTRY = ("varde", "workspaces")


class _Events(QObject):
    moved = pyqtSignal(object)  # A site has gone to another place.
    saved = pyqtSignal(object)
    refused = pyqtSignal(object, object)  # A site, and the Refusal of its save.
    said = pyqtSignal(str, object)  # For the user, with a Qgis.MessageLevel.


events = _Events()


def say(text: str, level: Qgis.MessageLevel = Qgis.MessageLevel.Info) -> None:
    events.said.emit(text, level)


class Numbers:
    """QGIS knows features by number. They last until QGIS ends, in all layers of a collection."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._numbers: dict[str, int] = {}
        self._ids: list[FeatureId] = []

    def of(self, id: FeatureId) -> int:
        if (number := self.find(id)) is not None:
            return number
        with self._lock:
            self._ids.append(id)
            return self._numbers.setdefault(str(id), len(self._ids))

    def find(self, id: FeatureId) -> int | None:
        return self._numbers.get(str(id))

    def id(self, number: int) -> FeatureId | None:
        return self._ids[number - 1] if 0 < number <= len(self._ids) else None


class Site:
    def __init__(self, server: Server) -> None:
        self.server = server
        self.link = Link(server)
        self.workspace = ""  # Its id.
        self.numbers: defaultdict[str, Numbers] = defaultdict(Numbers)
        self.searches = Searches()  # Those since any of its layers was last refreshed.
        self.own_commits: set[str] = set()
        self.with_heights: set[tuple[str, int]] = set()  # Collections, each with a kind of shape.
        self.doubt: Doubt | None = None
        self._providers: WeakSet[Provider] = WeakSet()

    def adopt(self, provider: Provider) -> None:
        self._providers.add(provider)

    def providers(self) -> list[Provider]:
        return [one for one in self._providers if not sip.isdeleted(one) and one.layer is not None]

    def has_unsaved_edits(self) -> bool:
        return any(one.layer.isModified() for one in self.providers())

    def is_unsettled(self) -> bool:
        """Whether QGIS's buffers may still hold edits that the map has too."""
        return self.doubt is not None or any(one.editing.arrived for one in self.providers())

    def enter(self, workspace: str) -> None:
        """Unsaved edits come along. Their save checks them against what it finds there."""
        self.workspace = workspace
        for provider in self.providers():
            provider.show_anew()
        events.moved.emit(self)

    def leave_if_landed(self, description: Json) -> None:
        """Unsaved edits never go to the live map without the user's word."""
        has_landed = description["id"] == self.workspace and description["state"] == "committed"
        if has_landed and not (self.has_unsaved_edits() or self.is_unsettled()):
            say(f"{description['name']} {WENT_BACK}", Qgis.MessageLevel.Warning)
            self.enter("")


_sites: dict[Server, Site] = {}
_lock = threading.Lock()


def site_of(server: Server) -> Site:
    with _lock:
        return _sites.get(server) or _sites.setdefault(server, Site(server))


def sites() -> list[Site]:
    """Those that have layers."""
    return [site for site in list(_sites.values()) if site.providers()]


def forget_unused(server: Server) -> None:
    """So that the next use reads QGIS's certificate authorities again."""
    site = _sites.get(server)
    if site and not (site.providers() or site.workspace or site.doubt):
        del _sites[server]


def keep_places_in(project: QgsProject) -> None:
    """The project notes each site's workspace, so that its layers' sources never change."""

    def note() -> None:
        places = [[*astuple(site.server), site.workspace] for site in _sites.values() if site.workspace]
        if places != noted():
            project.writeEntry(*_PROJECT_ENTRY, json.dumps(places))

    def noted() -> list[list[str]]:
        return list(json.loads(project.readEntry(*_PROJECT_ENTRY, "[]")[0]))

    def follow() -> None:
        places = {Server(url, authcfg): workspace for url, authcfg, workspace in noted()}
        for server in {*places, *_sites}:
            site_of(server).workspace = places.get(server, "")

    events.moved.connect(note)
    project.cleared.connect(follow)
    project.loadingLayer.connect(follow)  # Its entries have been read by then.
    follow()
