"""The values that a sync has changed beneath another program, which may have had unsaved edits.

Nothing in the file tells whether a later edit of such a value was made to the old one or the new, so it is a
clash until the user has answered it. The doubt ends once that program has let go of the file without one.
"""

import json
import sqlite3
from collections.abc import Mapping

from .columns import to_json
from .differences import Path, changed_paths, overlap, pointer_to, with_values
from .exchange import Edit
from .values import Json


def _touched(edit: Edit, paths: list[Path]) -> list[Path]:
    edited = changed_paths(edit.base, edit.mine)
    return [path for path in paths if any(overlap(path, one) for one in edited)]


class Unseen:
    """Of one collection, within one transaction. Each feature has their paths, and its `former` values."""

    def __init__(self, db: sqlite3.Connection, collection: str) -> None:
        self._db, self._collection = db, collection
        found = db.execute("SELECT name, paths FROM gpkgext_varde_unseen WHERE collection = ?", (collection,))
        self._paths: dict[str, list[Path]] = {name: json.loads(paths) for name, paths in found}

    def _run(self, statement: str, name: str, *values: str) -> sqlite3.Cursor:
        statement += " WHERE collection = ? AND name = ?"
        return self._db.execute(statement, (*values, self._collection, name))

    def _as_last_seen(self, name: str, feature: Json) -> Json:
        found = self._run("SELECT former FROM gpkgext_varde_unseen", name).fetchall()
        return with_values(feature, json.loads(found[0][0]), self._paths[name]) if found else feature

    def _keep_only(self, name: str, paths: list[Path]) -> None:
        if paths:
            self._paths[name] = paths
            self._run("UPDATE gpkgext_varde_unseen SET paths = ?", name, to_json(paths))
        else:
            del self._paths[name]
            self._run("DELETE FROM gpkgext_varde_unseen", name)

    def note(self, name: str, before: Json | None, after: Json | None) -> None:
        if before and after and (paths := changed_paths(before, after)):
            self.note_paths(name, before, paths)

    def note_paths(self, name: str, before: Json, paths: list[Path]) -> None:
        former, known = self._as_last_seen(name, before), self._paths.setdefault(name, [])
        for path in paths:
            if path not in known:
                known.append(path)
        self._db.execute(
            "INSERT OR REPLACE INTO gpkgext_varde_unseen VALUES (?, ?, ?, ?)",
            (self._collection, name, to_json(known), to_json(former)),
        )

    def note_answered(self, edit: Edit) -> None:
        if paths := self._paths.get(edit.name):
            seen = _touched(edit, paths)
            self._keep_only(edit.name, [path for path in paths if path not in seen])

    def note_all_saved(self, edits: Mapping[str, Edit]) -> None:
        for name, paths in list(self._paths.items()):
            self._keep_only(name, _touched(edits[name], paths) if name in edits else [])

    def clash_of(self, edit: Edit) -> Json | None:
        """As the cluster lists one, and with its "base"."""
        if not (edit.base and edit.name in self._paths and (paths := _touched(edit, self._paths[edit.name]))):
            return None
        return {
            "collection": edit.collection,
            "id": edit.base["id"],
            "contested": sorted(map(pointer_to, paths)) if edit.mine else [""],
            "base": self._as_last_seen(edit.name, edit.base),
            "theirs": edit.base,
            "etag": edit.etag,
        }
