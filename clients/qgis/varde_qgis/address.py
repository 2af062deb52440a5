"""How layers and saved connections name a map. Neither holds a token or a workspace."""

from __future__ import annotations

import json
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from qgis.core import QgsDataSourceUri, QgsSettings
from qgis.PyQt.QtGui import QIcon

PROVIDER = "varde"
_CONNECTIONS = "varde/connections"


def icon() -> QIcon:
    return QIcon(str(Path(__file__).with_name("icon.svg")))


@dataclass(frozen=True)
class Server:
    url: str
    authcfg: str = ""  # An entry in QGIS's store of credentials.

    def check(self) -> None:
        parts = urlsplit(self.url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.query or parts.fragment:
            raise ValueError("Give the address of a node, such as https://maps.example.org:7400")
        if "@" in parts.netloc:
            raise ValueError("Keep the token out of the address, and store it under Authentication")
        if self.authcfg and parts.scheme == "http":
            raise ValueError("Credentials are sent only to an https:// address")


@dataclass(frozen=True)
class Address:
    server: Server
    collection: str
    shapes: str = ""  # "points", "lines" or "polygons": only those, of a collection with several kinds.
    subset: str = ""  # The layer's filter.

    @staticmethod
    def parse(text: str) -> Address:
        uri = QgsDataSourceUri(text)
        server = Server(uri.param("url").rstrip("/"), uri.authConfigId())
        return Address(server, uri.param("collection"), uri.param("shapes"), uri.sql())

    def __str__(self) -> str:
        uri = QgsDataSourceUri()
        uri.setParam("url", self.server.url)
        uri.setParam("collection", self.collection)
        if self.shapes:
            uri.setParam("shapes", self.shapes)
        uri.setAuthConfigId(self.server.authcfg)
        uri.setSql(self.subset)
        return str(uri.uri(False)).strip()


def connections() -> dict[str, Server]:
    """Those of the browser panel, by name."""
    return {
        name: Server(*parts) for name, parts in json.loads(QgsSettings().value(_CONNECTIONS, "{}")).items()
    }


def keep_connections(servers: dict[str, Server]) -> None:
    QgsSettings().setValue(
        _CONNECTIONS, json.dumps({name: [s.url, s.authcfg] for name, s in servers.items()})
    )
