"""What a sync must allow for, since other programs work in its file too."""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager

from .errors import VardeError
from .geopackage import quoted
from .openers import lockers_of, openers_of

# The spatial index's, GDAL's counters, and those of the format's extensions.
_NEEDED_TRIGGERS = ("rtree_", "trigger_insert_feature_count_", "trigger_delete_feature_count_", "gpkg")


def leave_wal_if_alone(db: sqlite3.Connection) -> None:
    """Outside a transaction. SQLite refuses it while another connection uses the log."""
    db.execute("PRAGMA schema_version").fetchall()  # A connection learns the mode by reading.
    try:
        db.execute("PRAGMA journal_mode = DELETE").fetchall()
    except sqlite3.OperationalError as error:
        if "locked" not in str(error):
            raise


def may_be_edited(db: sqlite3.Connection, path: str) -> bool:
    """In a transaction after leave_wal_if_alone().

    QGIS has a file open for writing just while it edits it. Where that cannot be seen, WAL mode tells: QGIS
    is in it while it edits, and with several layers loaded, until it closes the file.
    """
    openers = openers_of(path)
    if sum(one.may_write for one in openers) > 1:  # One is `db`.
        return True
    if db.execute("PRAGMA journal_mode").fetchall() != [("wal",)]:
        return False
    readers, lockers = {one.pid for one in openers if not one.may_write}, lockers_of(path)
    return not (readers & lockers and lockers <= readers | {os.getpid()})


@contextmanager
def without_users_rules(db: sqlite3.Connection, tables: list[str]) -> Iterator[None]:
    """In a transaction. Their triggers are for their own edits, and their indexes judge only the result."""
    found = db.execute(
        "SELECT type, name, tbl_name, sql FROM sqlite_master "
        "WHERE type = 'trigger' OR sql LIKE 'CREATE UNIQUE INDEX%' ORDER BY rowid"
    ).fetchall()
    rules = [
        (kind, name, sql)
        for kind, name, table, sql in found
        if table.lower() in map(str.lower, tables) and not name.startswith(_NEEDED_TRIGGERS)
    ]
    for kind, name, _ in rules:
        db.execute(f"DROP {kind} {quoted(name)}")
    try:
        yield
        for _, _, sql in rules:
            db.execute(sql)
    except sqlite3.IntegrityError as error:
        raise VardeError(
            "invalid",
            f"the map's features break a constraint of the file ({error}). Remove it, and sync again",
        ) from error
