"""What ties the copies of a checkout together, if it was copied with unsent edits.

The first edit after a sync makes a random tag. Under it the cluster keeps what each copy has sent, and lists
an edit as a clash if another has sent it and the map lacks it again. See src/api/sync/siblings.h.
"""

import json
import sqlite3
from collections.abc import Iterable

from .columns import to_json
from .geopackage import quoted
from .values import Json

_NEW_TAG = "INSERT INTO gpkgext_varde_copies (tag) SELECT hex(randomblob(16))"
_ALL_ANSWERED = "null"


class Copies:
    """The table has a row while there may be unsent edits."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db

    def _rows(self) -> list[tuple[str, str]]:
        return self._db.execute("SELECT tag, answers FROM gpkgext_varde_copies").fetchall()

    def await_edit(self, tables: Iterable[str]) -> None:
        """A layer that is replaced loses its triggers, but is entered in the contents anew."""
        self._db.execute("DELETE FROM gpkgext_varde_copies")
        for table in tables:
            [(name,)] = self._db.execute("SELECT quote(?)", (table,))
            events = {event: f"{event} ON {quoted(table)}" for event in ("insert", "update", "delete")}
            events["entry"] = f"INSERT ON gpkg_contents WHEN NEW.table_name = {name}"
            for label, event in events.items():
                self._db.execute(
                    f"CREATE TRIGGER IF NOT EXISTS {quoted(f'gpkgext_varde_first_{label}_{table}')} "
                    f"AFTER {event} BEGIN {_NEW_TAG} "
                    "WHERE NOT EXISTS (SELECT 1 FROM gpkgext_varde_copies); END"
                )

    def part(self) -> None:
        """Once its edits have landed, the file shares no more with the earlier copies."""
        self._db.execute("DELETE FROM gpkgext_varde_copies")
        self._db.execute(_NEW_TAG)

    def headers(self) -> dict[str, str]:
        for tag, text in self._rows():
            return {"Varde-Copies": f"{tag};answered" if text == _ALL_ANSWERED else tag}
        return {}

    def answers(self) -> Json:
        """For each feature whose edit the user has let win, the ETag of what it won over."""
        return next((json.loads(text) or {} for _, text in self._rows()), {})

    def note_answers(self, answers: Json, is_whole: bool) -> None:
        """`is_whole` if they cover all that the other copies have sent."""
        self._db.execute(
            "UPDATE gpkgext_varde_copies SET answers = ? WHERE answers != ?",
            (_ALL_ANSWERED if is_whole else to_json(answers), _ALL_ANSWERED),
        )
