"""The values that recent syncs have replaced, by which a row that was read before one of them is known.

GDAL saves a row whole, and GeoPandas a layer, also what their user has not touched. If such a save brings a
replaced value back, nothing tells whether that was meant. QGIS saves only the cells that were edited.
"""

import json
import sqlite3
import time
from collections.abc import Callable, Iterator

from .columns import to_json
from .differences import Path, changed_paths, with_values
from .values import Json

KEPT_SECONDS = 7 * 86_400


class Replaced:
    """Of one collection, within one transaction."""

    def __init__(self, db: sqlite3.Connection, collection: str) -> None:
        self._db, self._collection = db, collection
        db.execute("DELETE FROM gpkgext_varde_replaced WHERE at < ?", (time.time() - KEPT_SECONDS,))

    def note(self, name: str, before: Json | None, after: Json | None) -> None:
        if paths := changed_paths(before, after):
            former = before and with_values({"geometry": None, "properties": {}}, before, filter(None, paths))
            self._db.execute(
                "INSERT INTO gpkgext_varde_replaced VALUES (?, ?, ?, ?, ?)",
                (self._collection, name, time.time(), to_json(paths), to_json(former)),
            )

    def _changes(self, name: str) -> Iterator[tuple[Path, Json | None]]:
        query = "SELECT paths, former FROM gpkgext_varde_replaced WHERE collection = ? AND name = ?"
        for paths, text in self._db.execute(query, (self._collection, name)).fetchall():
            former = json.loads(text)
            yield from ((path, former) for path in json.loads(paths))

    def was_added(self, name: str) -> bool:
        return any(not path and former is None for path, former in self._changes(name))

    def was_removed(self, name: str) -> bool:
        return any(not path and former is not None for path, former in self._changes(name))

    def brought_back(self, name: str, base: Json, read: Callable[[Json], Json]) -> list[Path]:
        """Where a row has what a sync has replaced. `read` gives it as an edit of some version."""
        return [
            path
            for path, former in self._changes(name)
            if path and former and changed_paths(base, then := with_values(base, former, [path]))
            if not changed_paths(then, with_values(then, read(then), [path]))
        ]
