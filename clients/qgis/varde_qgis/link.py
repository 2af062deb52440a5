"""The Python client, with QGIS's credentials and the few requests that only the plugin makes."""

from __future__ import annotations

import base64
import tempfile
from functools import partial
from pathlib import Path
from urllib.parse import quote

from qgis.core import QgsApplication
from qgis.PyQt.QtCore import QUrl
from qgis.PyQt.QtNetwork import QNetworkRequest

from .address import Server
from .client import BBox, Change, Changes, Client, Commit, Feature, FeatureId, Map, VardeError, Workspace
from .client.transport import Tries, next_cursor
from .client.values import Json
from .waiting import check_not_cancelled, start

_MOST_NEWS = 200
_TILES_SECONDS = 600.0


def _token_of(server: Server) -> str:
    """QGIS is asked for each try of a request, so that it renews a sign-on."""
    check_not_cancelled()
    if not server.authcfg:
        return ""
    request = QNetworkRequest(QUrl(server.url))
    # QGIS's decryption leaves an error in its thread's OpenSSL, which Python would take for a connection's.
    sign = partial(QgsApplication.authManager().updateNetworkRequest, request, server.authcfg)
    is_known, request = start(sign).result()
    scheme, _, secret = bytes(request.rawHeader(b"Authorization")).decode().partition(" ")
    if scheme == "Basic":
        secret = base64.b64decode(secret).decode().partition(":")[2]
    if is_known and scheme in ("Basic", "Bearer") and secret:
        return secret
    hint = ". Give it as their password" if scheme == "Basic" else ""
    raise VardeError("unauthenticated", f"QGIS's stored credentials '{server.authcfg}' give no token{hint}")


def _root_of(workspace: str) -> str:
    return f"/workspaces/{quote(workspace, safe='')}" if workspace else ""


class Link(Client):
    """Each `workspace` is an id, or empty for the live map. A `crs` of None is longitude and latitude."""

    def __init__(self, server: Server) -> None:
        server.check()
        token = partial(_token_of, server)
        with tempfile.TemporaryDirectory() as folder:
            trusted = Path(folder, "trusted.pem")
            if server.url.startswith("https:"):
                trusted.write_bytes(bytes(QgsApplication.authManager().trustedCaCertsPemText()))
            super().__init__(server.url, token=token, ca_file=str(trusted))

    def map(self, workspace: str, crs: str | None) -> Map:
        return Map(self._transport, _root_of(workspace), crs)

    def workspace_named(self, id: str) -> Workspace:
        """Without asking whether it exists."""
        return Workspace(self._transport, {"id": quote(id, safe=""), "name": ""}, None)

    def descriptions(self, kind: str) -> list[Json]:
        """Of all "collections" or "workspaces"."""
        return list(self._get(f"/{kind}")[kind])

    def schema(self, workspace: str, collection: str) -> Json:
        return self._get(f"{_root_of(workspace)}{self._collection(collection)}/schema")

    def tiles_path(self, workspace: str, collection: str) -> str:
        return f"{_root_of(workspace)}{self._collection(collection)}/tiles/WebMercatorQuad/{{z}}/{{y}}/{{x}}"

    def await_tiles(self, collection: str) -> None:
        """The first request for a wide tile has them all drawn, and is refused while that takes long."""
        path = self.tiles_path("", collection).format(z=0, y=0, x=0)
        self._transport.send("GET", path, patience=_TILES_SECONDS).checked()

    def now(self, collection: str) -> str:
        return self.changes(collection, "now").resume

    def catch_up(self, collection: str) -> None:
        """Later reads see all that anybody has committed by now, since this one is sent without a session."""
        query = {"collections": collection, "since": "now"}
        self._transport.send("GET", "/changes", query=query, headers={"Varde-Session": ""}).checked()

    def news(self, collection: str, since: str, bbox: BBox | None, crs: str | None) -> Changes:
        """What has changed on the live map, in longitude and latitude. Of very many, only the first."""
        edges = bbox and ",".join(map(repr, bbox))
        query = {"collections": collection, "since": since, "limit": _MOST_NEWS}
        query |= {"bbox": edges, "bbox-crs": crs and f"{crs}:xy"}
        page = self._transport.send("GET", "/changes", query=query).checked()
        changes = [Change.parse(commit, one) for commit in page["commits"] for one in commit["changes"]]
        if next_cursor(page) is None:
            return Changes(changes, page["upTo"], page["resume"])
        return Changes(changes, "", self.now(collection))

    def read_with_receipt(self, workspace: str, collection: str, id: FeatureId) -> tuple[Feature | None, str]:
        path = f"{_root_of(workspace)}{self._collection(collection)}/items/{quote(str(id), safe='')}"
        reply = self._transport.send("GET", path, query={"track": "false" if workspace else None})
        receipt = reply.headers.get("Varde-Receipt", "")
        if reply.status == 404 and receipt:
            return None, receipt
        return Feature.parse(reply.checked() | {"etag": reply.headers["ETag"]}), receipt

    def preview(self, workspace: str, edits: list[Json]) -> list[Json]:
        """The merges of those that meet a colleague's change."""
        path = f"{_root_of(workspace)}/sync"
        reply = self._transport.send("POST", path, {"edits": edits}, query={"preview": "true"})
        return list(reply.checked()["merges"])

    def write(
        self, workspace: str, body: str, headers: dict[str, str], key: str, withdraw: bool = False
    ) -> Commit:
        """A transaction whose ETags add no dependencies to a workspace."""
        reply = self._transport.send(
            "POST",
            f"{_root_of(workspace)}/transactions",
            body,
            query={"track": "false" if workspace else None},
            headers=headers | ({"Varde-Withdraw": "true"} if withdraw else {}),
            tries=Tries(key, in_doubt=withdraw),
        ).checked()
        return Commit(reply["commit"], reply["ids"])
