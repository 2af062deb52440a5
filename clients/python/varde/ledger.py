"""What a checkout remembers, in tables of its GeoPackage that a GIS does not show. See also layer.py."""

import json
import sqlite3
import time
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from hashlib import sha256
from pathlib import Path

from .columns import to_json
from .commits import TABLES, Commits, changes_of
from .copies import Copies
from .differences import pointer_to, with_changes
from .errors import VardeError
from .exchange import LOST, Edit, Holding
from .geopackage import add_index_functions, create_geopackage
from .layer import NOTE_SINCE, REBASE, Layer
from .restores import Line, Restored
from .sharing import leave_wal_if_alone, may_be_edited, without_users_rules
from .unseen import Unseen
from .values import Json

_FORMAT = 1
_LOCK_SECONDS = 10
_TABLES = """
CREATE TABLE gpkgext_varde_state (state TEXT NOT NULL);
CREATE TABLE gpkgext_varde_features (collection TEXT NOT NULL, name TEXT NOT NULL, fid INTEGER, digest BLOB,
  etag TEXT, shape BLOB, shape_bytes INTEGER, held TEXT, base TEXT NOT NULL DEFAULT 'null',
  PRIMARY KEY (collection, name));
"""
# A checkout by an earlier release lacks some of these.
_LATER_TABLES = """
CREATE TABLE IF NOT EXISTS gpkgext_varde_origins (collection TEXT NOT NULL, name TEXT NOT NULL,
  origin TEXT NOT NULL, PRIMARY KEY (collection, name));
CREATE TABLE IF NOT EXISTS gpkgext_varde_unseen (collection TEXT NOT NULL, name TEXT NOT NULL,
  paths TEXT NOT NULL, former TEXT NOT NULL, PRIMARY KEY (collection, name));
CREATE TABLE IF NOT EXISTS gpkgext_varde_births (layer TEXT NOT NULL, fid INTEGER NOT NULL, tag BLOB NOT NULL,
  geometry BLOB);
CREATE INDEX IF NOT EXISTS gpkgext_varde_births_by_row ON gpkgext_varde_births (layer, fid);
CREATE TABLE IF NOT EXISTS gpkgext_varde_rewrites (layer TEXT NOT NULL, fid INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS gpkgext_varde_replaced (collection TEXT NOT NULL, name TEXT NOT NULL,
  at REAL NOT NULL, paths TEXT NOT NULL, former TEXT NOT NULL);
CREATE INDEX IF NOT EXISTS gpkgext_varde_replaced_by_name ON gpkgext_varde_replaced (collection, name);
CREATE TABLE IF NOT EXISTS gpkgext_varde_bases (collection TEXT NOT NULL, name TEXT NOT NULL, since TEXT,
  PRIMARY KEY (collection, name));
CREATE TABLE IF NOT EXISTS gpkgext_varde_copies (tag TEXT NOT NULL, answers TEXT NOT NULL DEFAULT '{}');
"""
# An edit, its clash as listed, what the feature is to become, and whether it is one of several pieces.
Answer = tuple[Edit, Json, Json | None, bool]


class Ledger:
    """`state` has the "area", the "layers", any "batch" under way, and the clashes last "listed".

    The edits to send are the rows', unless commits are owed. Then they are those of the one that is due.
    """

    def __init__(self, path: str, new_state: Json | None = None) -> None:
        self._path = Path(path).absolute()
        self._is_in_use: bool | None = None  # Once this transaction has looked.
        address = f"{self._path.as_uri()}?mode={'rwc' if new_state else 'rw'}"
        self.db = sqlite3.connect(address, timeout=_LOCK_SECONDS, isolation_level=None, uri=True)
        try:
            add_index_functions(self.db)
            self.db.execute("PRAGMA synchronous = OFF")
            if new_state:
                create_geopackage(self.db)
                self.db.executescript(_TABLES + _LATER_TABLES + TABLES)
                self.db.execute(
                    "INSERT INTO gpkgext_varde_state VALUES (?)", (to_json(new_state | {"format": _FORMAT}),)
                )
            self.db.execute("PRAGMA synchronous = EXTRA")  # A batch must be on the disk before it is sent.
            if not self.db.execute(
                "SELECT 1 FROM sqlite_master WHERE name = 'gpkgext_varde_state'"
            ).fetchall():
                raise VardeError("invalid", f"{path} is not a checkout, or has been saved as a new file")
            self._saved = self._stored_state()
            self.state: Json = json.loads(self._saved)
            if self.state["format"] != _FORMAT:
                raise VardeError("invalid", f"{path} was checked out by a later version of Varde")
            self.db.executescript(_LATER_TABLES + TABLES)
            self.copies, self.commits = Copies(self.db), Commits(self.db)
        except BaseException:
            self.db.close()
            raise

    def close(self) -> None:
        """If a GIS has the file open, changes would otherwise stay in its -wal file."""
        try:
            self.db.execute("PRAGMA wal_checkpoint(PASSIVE)")
        finally:
            self.db.close()

    def _stored_state(self) -> str:
        return str(self.db.execute("SELECT state FROM gpkgext_varde_state").fetchall()[0][0])

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """It saves `state` too. None is open during a request, so a GIS can save meanwhile."""
        leave_wal_if_alone(self.db)
        self._is_in_use = None
        with self.db:
            self.db.execute("BEGIN IMMEDIATE")
            if self._stored_state() != self._saved:
                raise VardeError("busy", "another sync of this file is running")
            with without_users_rules(self.db, [about["table"] for about in self.state["layers"].values()]):
                yield
            if (text := to_json(self.state)) != self._saved:
                self.db.execute("UPDATE gpkgext_varde_state SET state = ?", (text,))
        self._saved = text

    def layer(self, collection: str) -> Layer:
        batch = None if self.commits.due() else self.state["batch"]
        sent = [Edit(*edit) for edit in (batch or {}).get("edits", ())]
        under_way = {edit.name: edit.mine for edit in sent if edit.collection == collection and edit.mine}
        if self._is_in_use is None:
            self._is_in_use = may_be_edited(self.db, str(self._path))
        return Layer(self.db, collection, self.state["layers"][collection], under_way, self._is_in_use)

    def new_key(self, body: str) -> str:
        """For a batch. A file never has one twice, but its exact copy has the same, and so makes a repeat.

        The times of the last saves tell such a copy from one in which someone has made the same edits.
        """
        self.state["keys"] = self.state.get("keys", 0) + 1
        saves = self.db.execute("SELECT last_change FROM gpkg_contents ORDER BY table_name").fetchall()
        seed = to_json([self.state["keys"], self.state["synced"], saves]) + body
        return sha256(seed.encode()).hexdigest()[:32]

    def layers(self) -> dict[str, Layer]:
        return {collection: self.layer(collection) for collection in self.state["layers"]}

    def edits(self) -> tuple[list[Edit], list[str]]:
        """And those that have been put back as doubtful. If there are any, the rest are out of date."""
        if self.commits.due():
            return self.commits.edits_of_due(), []
        layers = self.layers().values()
        undone = [one for layer in layers for one in layer.put_back_doubtful()]
        return [edit for layer in layers for _, edit in sorted(layer.edits.items())], undone

    def seen(self) -> str | None:
        """The map that the oldest of those edits may have been drawn on."""
        if self.commits.due():
            return self.commits.seen_of_due() or str(self.state["lost_time"])
        return self._seen_by_rows()

    def _seen_by_rows(self) -> str | None:
        times = [about["since"] for about in self.state["layers"].values() if about["since"]]
        return self.state.get("seen") or min(times, default=None)

    def unchanged(self, names: Iterable[tuple[str, str]]) -> dict[tuple[str, str], Edit]:
        """For each, an edit that changes nothing of it, as it was when the edits to send were made."""
        layers = self.layers()
        later = {(one.collection, one.name): one for each in self.commits.owed()[::-1] for one in each.edits}
        edits = (later.get(name) or layers[name[0]].unchanged(name[1]) for name in names)
        return {(edit.collection, edit.name): edit._replace(mine=edit.base) for edit in edits}

    def answer(self, answers: Sequence[Answer]) -> None:
        if answers and self.commits.due():
            self.commits.amend_due(
                edit._replace(etag=None, base=listed["theirs"], mine=chosen, since=listed.get("etag"))
                for edit, listed, chosen, _ in answers
            )
        elif answers:
            layers = self.layers()
            for answer in answers:
                layers[answer[0].collection].answer(*answer)

    def give_up_later(self, names: Collection[tuple[str, str]]) -> None:
        """Drops the changes of those features that follow the commit that is due, also from the rows."""
        if not (names and self.commits.due()):
            return
        self.commits.drop_later(names)
        layers = self.layers()
        for edit in changes_of(names, [edit for layer in layers.values() for edit in layer.edits.values()]):
            layers[edit.collection].answer(edit, {"theirs": edit.base}, edit.base, False)

    def unsent_in_rows(self) -> list[Edit]:
        return [edit for layer in self.layers().values() for edit in layer.edits.values()]

    def mend_due(self, names: Collection[tuple[str, str]]) -> None:
        """Moves the rows' edits of those features into the commit that is due."""
        due = {(edit.collection, edit.name): edit for edit in self.commits.edits_of_due()}
        layers, mends, mended = self.layers(), [], []
        for collection, name in names:
            if mend := layers[collection].edits.get(name):
                mends.append(mend)
                edit = due.get((collection, name), mend)
                mended.append(edit._replace(mine=with_changes(edit.mine, mend.base, mend.mine)))
                layers[collection].rebase(name, mend.mine, LOST)
        self.commits.supersede_later(mends)
        self.commits.amend_due(mended)

    def clashes_among(self, edits: Sequence[Edit]) -> list[Json]:
        """With changes that the file has, but that their author may not have seen."""
        if self.commits.due():
            return []
        unseen = {collection: Unseen(self.db, collection) for collection in self.state["layers"]}
        clashes = [clash for edit in edits if (clash := unseen[edit.collection].clash_of(edit))]
        for clash in clashes:
            was_text = self.state["layers"][clash["collection"]].get("was_text", {})
            pointers = {pointer_to(["properties", key]) for key, is_so in was_text.items() if is_so}
            clash["perhapsText"] = not pointers.isdisjoint(clash["contested"])
        return clashes

    def holdings(self) -> dict[str, Holding]:
        query = "SELECT name, etag FROM gpkgext_varde_features WHERE collection = ? AND etag NOTNULL"
        return {
            collection: Holding(
                about["since"],
                dict(self.db.execute(query, (collection,))),
                partial(self._held_geometry, collection),
                about.get("identity", ""),
            )
            for collection, about in self.state["layers"].items()
        }

    def _held_geometry(self, collection: str, name: str) -> Json | None:
        query = "SELECT coalesce(held, base) FROM gpkgext_varde_features WHERE collection = ? AND name = ?"
        found = self.db.execute(query, (collection, name)).fetchall()
        return (json.loads(found[0][0]) or {}).get("geometry") if found else None

    def largest_shapes(self) -> bytes:
        """Of lines and polygons. These fit in a header of 8 KB, which any proxy takes."""
        query = "SELECT shape FROM gpkgext_varde_features WHERE shape_bytes > 64 ORDER BY shape_bytes DESC"
        return b"".join(shape[:4] for (shape,) in self.db.execute(f"{query} LIMIT 1000"))

    def note_landed(self, edits: Sequence[Edit], commit: str) -> None:
        if self.commits.due():
            self.commits.note_landed(edits, commit, self.commits.seen_of_due())
            return
        self.db.executemany(
            f"UPDATE gpkgext_varde_features SET {REBASE} WHERE collection = ? AND name = ?",
            [(to_json(edit.mine), edit.collection, edit.name) for edit in edits],
        )
        self.db.executemany(NOTE_SINCE, [(edit.collection, edit.name, f'"{commit}"') for edit in edits])
        self.copies.part()
        if not all(edit.base for edit in edits):
            self.commits.note_columns(commit, self.state["layers"])
        seen = self._seen_by_rows()
        self.commits.note_landed(edits, commit, None if seen == self.state.get("lost_time") else seen)

    def former_etags(self, collection: str) -> list[str]:
        """Of the versions that its landed edits were made to."""
        edits = self.commits.landed_edits()
        return [edit.etag for edit in edits if edit.collection == collection and edit.etag]

    def _note_line(self, line: Line | None) -> None:
        """Of the file's present cluster. It holds until 0.4.0 syncs the file, perhaps with another."""
        self.state["line"] = [self.state["synced"], line]

    def go_back_to(self, notice: Json, uuids: Mapping[str, Sequence[str]]) -> int:
        """After a restore. Returns how many edits have come to be owed. `uuids` are generated fields."""
        noted, former = self.state.get("line", (None, None))
        cluster = Restored(notice, former if noted == self.state["synced"] else None)
        layers, due, seen = self.layers(), self.commits.due(), self._seen_by_rows()
        bases = {edit[:2]: edit.base for edit in self.commits.landed_edits() if edit.base}

        def complete(edit: Edit) -> Edit:
            return layers[edit.collection].with_identity(edit, uuids[edit.collection], bases.get(edit[:2]))

        count = self.commits.go_back_to(cluster, complete)
        for layer in layers.values():
            layer.note_lost_bases(cluster.has)
        batch = self.state["batch"]
        if count or self.commits.due() != due:  # It came after those that are lost, or is no longer owed.
            self.state |= {"batch": None, "listed": {}, "snapped": {}, "answers": {}}
        elif batch and batch.get("workspace") and not all(map(cluster.has, batch.get("uploads", [LOST]))):
            batch["is_torn"] = True
        is_known = seen and seen != self.state.get("lost_time") and cluster.has(seen)
        self.state |= {"seen": seen if is_known else cluster.lost_time, "lost_time": cluster.lost_time}
        for about in self.state["layers"].values():
            about["since"] = notice["resume"]
        self._note_line(cluster.line)
        return count

    def catch_up(self, holdings: Mapping[str, Holding], line: Line | None) -> tuple[int, int, int]:
        """Returns how many features have changed in the file, must wait, and have unsent edits."""
        layers = self.layers()
        self.state["synced"] = time.time()
        self._note_line(line)
        counts = [(*layer.catch_up(holdings[name]), len(layer.edits)) for name, layer in layers.items()]
        received, waiting, unsent = map(sum, zip(*counts, strict=True))
        if not unsent:
            self.copies.await_edit([layer.table.name for layer in layers.values()])
        return received, waiting, unsent
