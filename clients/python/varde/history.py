"""A feature's past, and undoing a commit."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime
from urllib.parse import quote

from .errors import VardeError
from .transport import Transport, next_cursor
from .values import Feature, FeatureId, Json, Ties
from .workspace import Workspace

_PAGE = 1000
_REVERT_PATIENCE_SECONDS = (
    600.0  # A large revert outlasts one request; repeating it gives the same workspace.
)


def _parse_time(text: str) -> datetime:
    return datetime.fromisoformat(text.replace("Z", "+00:00"))


@dataclass(frozen=True)
class Version:
    """What one commit did to a feature."""

    commit: str
    time: datetime | None  # None if wrong clocks have left its date unknown.
    feature: Feature | None  # None for a deletion.
    author: str | None
    approver: str | None
    pick: str | None = None  # For `revert`: it tells the commit from others with its timestamp.
    co_authors: tuple[str, ...] = ()  # They wrote other fields of it in the same workspace.
    message: str | None = None
    ties: Ties | None = None

    @staticmethod
    def parse(json: Json) -> Version:
        feature = Feature.written_by(json["commit"], json["feature"]) if json["feature"] else None
        return Version(
            json["commit"],
            _parse_time(json["time"]) if "time" in json else None,
            feature,
            json.get("author"),
            json.get("approver"),
            json.get("pick"),
            tuple(json.get("coAuthors", ())),
            json.get("message"),
            Ties.parse(json),
        )


class Versions(list[Version]):
    """Newest first. Those that had ended by `since` are no longer kept; if that is None, all are."""

    since: datetime | None = None


class Ambiguous(VardeError):
    """Several commits have that timestamp. Pass the "id" of one of `commits` as `pick`."""

    commits: list[Json]


class History:
    """Part of `Client`."""

    _transport: Transport
    _crs: str | None
    _wire_crs: str | None

    def keep_history(self, collection: str, seconds: float) -> None:
        """Keeps each version for so long after it has ended. Less than before drops the rest for good."""
        self._transport.send(
            "PATCH", f"/collections/{quote(collection, safe='')}", {"historySeconds": seconds}
        ).checked()

    def history(self, collection: str, id: FeatureId, *, limit: int | None = None) -> Versions:
        """All of a feature's versions, or the newest `limit`. Raises NotFound if it has none."""
        path = f"/collections/{quote(collection, safe='')}/items/{quote(str(id), safe='')}/history"
        versions = Versions()
        query: dict[str, object] = {"crs": self._wire_crs}
        while True:
            query["limit"] = _PAGE if limit is None else min(limit - len(versions), _PAGE)
            page = self._transport.send("GET", path, query=query).checked()
            versions += map(Version.parse, page["versions"])
            versions.since = _parse_time(page["sinceTime"]) if "sinceTime" in page else None
            query["cursor"] = next_cursor(page)
            if query["cursor"] is None or len(versions) == limit:
                return versions

    def revert(self, commit: str, *, pick: str | None = None, name: str | None = None) -> Workspace:
        """A new workspace that undoes the commit with this timestamp. The map changes only when that lands.

        Raises Ambiguous, or HistoryGone if what the commit replaced is no longer kept.
        """
        reply = self._transport.send(
            "POST",
            f"/commits/{quote(commit, safe='')}/revert",
            {"name": name},
            query={"pick": pick},
            patience=_REVERT_PATIENCE_SECONDS,
        )
        if reply.status == 409:
            ambiguous = Ambiguous(reply.json["code"], reply.json["detail"])
            ambiguous.commits = reply.json["commits"]
            raise ambiguous
        return Workspace(self._transport, reply.checked(), self._crs)
