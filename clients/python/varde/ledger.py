"""What a checkout remembers, in tables of its GeoPackage that a GIS does not show.

Each row of a layer is its `base` plus the user's unsent edits. Beside that the ledger has one snapshot of the
map: each feature's `etag` there, and as `held` the feature itself where that is not the base. A row takes on
what is held as soon as it has no unsent edit. So nothing that comes in can overwrite an edit, and an edit is
always sent with what it was made to.
"""

import json
import marshal
import re
import sqlite3
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from hashlib import sha256
from itertools import accumulate
from pathlib import Path

from .cells import to_cell
from .columns import ID_FIELD, to_json
from .errors import VardeError
from .exchange import Edit, Holding, new_id, shape_of, with_changes
from .geopackage import Row, Table, add_index_functions, create_geopackage
from .values import FeatureId, Json

_FORMAT = 1
_LOCK_SECONDS = 10
_LANDED_NANOSECONDS = 90 * 86_400 * 10**9  # For how long edits can be sent again to a restored cluster.
_TABLES = """
CREATE TABLE gpkgext_varde_state (state TEXT NOT NULL);
CREATE TABLE gpkgext_varde_features (collection TEXT NOT NULL, name TEXT NOT NULL, fid INTEGER, digest BLOB,
  etag TEXT, shape BLOB, shape_bytes INTEGER, held TEXT, base TEXT NOT NULL DEFAULT 'null',
  PRIMARY KEY (collection, name));
CREATE TABLE gpkgext_varde_landed (at TEXT NOT NULL, edits TEXT NOT NULL);
"""
_REBASE = "held = coalesce(held, base), base = ?, digest = NULL"


class Layer:
    """One collection of a checkout, within one transaction."""

    def __init__(self, db: sqlite3.Connection, collection: str, about: Json) -> None:
        self._db, self._collection, self._about = db, collection, about
        self.table = Table(db, about)
        self._fids: dict[str, int] = {}  # Of each feature that has a row.
        self.edits: dict[str, Edit] = {}  # As the transaction found them.
        self._bring_back_fields()
        self._find_edits()

    def _select(self, columns: str, condition: str = "1", *values: str) -> sqlite3.Cursor:
        query = f"SELECT {columns} FROM gpkgext_varde_features WHERE collection = ? AND {condition}"
        return self._db.execute(query, (self._collection, *values))

    def _update(self, name: str, changes: str, *values: object) -> None:
        key = self._collection, name
        self._db.execute("INSERT OR IGNORE INTO gpkgext_varde_features (collection, name) VALUES (?, ?)", key)
        statement = f"UPDATE gpkgext_varde_features SET {changes} WHERE collection = ? AND name = ?"
        self._db.execute(statement, (*values, *key))

    def _digests(self, fids: Sequence[int] | None = None) -> Iterator[tuple[Row, bytes]]:
        """A row that has the digest which the ledger noted is its base, and need not be compared."""
        fields = [repr(field).encode() for field in self.table.fields.items()]
        heads = list(accumulate(fields, lambda head, field: sha256(head + field).digest(), initial=b""))
        for row in self.table.rows(fids):
            used = len(fields)
            while used and row[2 + used] is None:  # So a new field changes only the rows that use it.
                used -= 1
            yield row, sha256(heads[used] + marshal.dumps(row[2 : 3 + used], 2)).digest()[:16]

    def _bring_back_fields(self) -> None:
        """To drop a field from the file does not clear it on the map."""
        for key in self.table.unshown:
            values = {
                name: base["properties"][key]
                for name, text in self._select("name, base")
                if (base := json.loads(text)) and base["properties"].get(key) is not None
            }
            self.table.make_room(
                [{"geometry": None, "properties": {key: value}} for value in values.values()]
            )
            if values and (field := self.table.fields.get(key)):
                place = 3 + list(self.table.fields).index(key)
                empty = [row[:2] for row in self.table.rows() if row[place] is None]
                cells = [(to_cell(field.kind, values.get(str(name))), fid) for fid, name in empty]
                self.table.set_cells(field.column, cells)

    def _find_edits(self) -> None:
        noted = {name: (fid, digest) for name, fid, digest in self._select("name, fid, digest")}
        suspects = []
        for row, digest in self._digests():
            name = "" if row[1] is None else str(row[1])
            if noted.get(name) == (row[0], digest):
                self._fids[name] = row[0]
            else:
                suspects.append((name, row, digest))
        # A copy or a part of a feature has its id too. The original has kept its fid, unless the layer has
        # been numbered anew, and then its contents tell.
        rows_of = Counter(name for name, _, _ in suspects) + Counter(self._fids.keys())
        is_renumbered = any(
            rows_of[name] == 1 and name in noted and noted[name][0] != row[0] for name, row, _ in suspects
        )

        def rank(suspect: tuple[str, Row, bytes]) -> tuple[bool, bool, int]:
            name, row, _ = suspect
            base = self._base_of(name)[1] if rows_of[name] > 1 else None
            has_its_fid = name in noted and noted[name][0] == row[0] and not is_renumbered
            return not has_its_fid, not base or self.table.feature_of(row, base) is not base, row[0]

        for name, row, digest in sorted(suspects, key=rank):
            if name in noted and name not in self._fids:
                self._compare(name, row, digest)
            else:
                self._name_new(row, digest, "" if name in self._fids else name, noted)
        for name in noted.keys() - self._fids.keys():
            etag, base = self._base_of(name)
            if base:
                self.edits[name] = Edit(self._collection, name, etag, base, None)

    def _base_of(self, name: str) -> tuple[str | None, Json | None]:
        """With its ETag, if that is known."""
        found = self._select("CASE WHEN held ISNULL THEN etag END, base", "name = ?", name).fetchone()
        return (found[0], json.loads(found[1])) if found else (None, None)

    def _blank(self, name: str) -> Json:
        is_integer = self._about["integer_ids"] and re.fullmatch(r"0|-?[1-9][0-9]{0,17}", name)
        id: FeatureId = int(name) if is_integer else name
        return {"id": id, "geometry": None, "properties": {}}

    def _compare(self, name: str, row: Row, digest: bytes) -> None:
        etag, base = self._base_of(name)
        mine = self.table.feature_of(row, base or self._blank(name))
        self._fids[name] = row[0]
        self._update(name, "fid = ?, digest = ?", row[0], digest if mine is base else None)
        if mine is not base:
            self.edits[name] = Edit(self._collection, name, etag, base, mine)

    def _name_new(self, row: Row, digest: bytes, name: str, noted: Mapping[str, object]) -> None:
        """The id follows from the row, so two copies of the file add the feature once."""
        client_ids = self._about["ids"] == "client"
        if not name or not client_ids:
            geometry = self.table.feature_of(row, self._blank(""))["geometry"]
            seed = f"{self._about['since']} {row[0]}".encode() + digest
            while (name := str(new_id(seed, geometry, client_ids))) in noted:
                seed += b"+"
            self.table.set_cells(ID_FIELD, [(name, row[0])])
        self._compare(name, row, digest)

    def rebase(self, name: str, base: Json | None) -> None:
        """Changes what the row's edits count from."""
        self._update(name, _REBASE, to_json(base))

    def write(self, features: Mapping[str, Json | None]) -> None:
        for name, feature in features.items():
            if feature is None and name in self._fids:
                self.table.delete(self._fids.pop(name))
        put = {name: (self._fids.get(name), feature) for name, feature in features.items() if feature}
        self._fids.update(zip(put, self.table.put(list(put.values())), strict=True))
        if features:
            self.table.note_change()

    def answer(self, edit: Edit, theirs: Json | None, chosen: Json | None) -> None:
        """Makes the row `chosen`, as an edit of `theirs`. What was edited after `edit` stays."""
        now = self.edits[edit.name].mine if edit.name in self.edits else edit.base
        self.rebase(edit.name, theirs)
        self.write({edit.name: with_changes(chosen, edit.mine, now)})

    def unsend(self, edit: Edit) -> None:
        """Makes an edit that had landed count as unsent."""
        _, base = self._base_of(edit.name)
        if base is None and edit.mine and edit.name not in self._fids:
            self.write({edit.name: edit.mine})
        self.rebase(edit.name, with_changes(base or edit.mine, edit.mine, edit.base))

    def catch_up(self, holding: Holding) -> int:
        """Takes on its snapshot. Returns how many features that changes in the file."""
        due = {
            name: json.loads(held) for name, held in self._select("name, held", "held NOTNULL")
        } | holding.changes
        for name in due.keys() & self.edits.keys():
            self._update(
                name, "etag = ?, held = ?, shape_bytes = 0", holding.etags.get(name), to_json(due.pop(name))
            )
        texts = {name: to_json(feature) for name, feature in due.items()}
        news = {
            name: feature
            for name, feature in due.items()
            if (self._select("base", "name = ?", name).fetchone() or ["null"])[0] != texts[name]
        }
        self.write(news)
        self._db.executemany(
            "DELETE FROM gpkgext_varde_features WHERE collection = ? AND name = ?",
            [(self._collection, name) for name in due],
        )
        kept = {name: shape_of(name, feature["geometry"]) for name, feature in due.items() if feature}
        rows = list(self._digests([self._fids[name] for name in kept]))
        self._db.executemany(
            "INSERT INTO gpkgext_varde_features VALUES (?, ?, ?, ?, ?, ?, ?, NULL, ?)",
            (
                (self._collection, name, row[0], digest, holding.etags[name], *shape, texts[name])
                for (name, shape), (row, digest) in zip(kept.items(), rows, strict=True)
            ),
        )
        self._about["since"] = holding.since
        return len(news)


class Ledger:
    """`state` has the "area", the "layers", any "batch" under way, and the clashes last "listed"."""

    def __init__(self, path: str, new_state: Json | None = None) -> None:
        address = f"{Path(path).absolute().as_uri()}?mode={'rwc' if new_state else 'rw'}"
        self.db = sqlite3.connect(address, timeout=_LOCK_SECONDS, isolation_level=None, uri=True)
        try:
            add_index_functions(self.db)
            self.db.execute("PRAGMA synchronous = OFF")
            if new_state:
                create_geopackage(self.db)
                self.db.executescript(_TABLES)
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
        with self.db:
            self.db.execute("BEGIN IMMEDIATE")
            if self._stored_state() != self._saved:
                raise VardeError("busy", "another sync of this file is running")
            yield
            if (text := to_json(self.state)) != self._saved:
                self.db.execute("UPDATE gpkgext_varde_state SET state = ?", (text,))
        self._saved = text

    def layer(self, collection: str) -> Layer:
        return Layer(self.db, collection, self.state["layers"][collection])

    def layers(self) -> dict[str, Layer]:
        return {collection: self.layer(collection) for collection in self.state["layers"]}

    def edits(self) -> list[Edit]:
        return [edit for layer in self.layers().values() for _, edit in sorted(layer.edits.items())]

    def holdings(self) -> dict[str, Holding]:
        query = "SELECT name, etag FROM gpkgext_varde_features WHERE collection = ? AND etag NOTNULL"
        return {
            collection: Holding(
                about["since"],
                dict(self.db.execute(query, (collection,))),
                partial(self._held_geometry, collection),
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
        self.db.executemany(
            f"UPDATE gpkgext_varde_features SET {_REBASE} WHERE collection = ? AND name = ?",
            [(to_json(edit.mine), edit.collection, edit.name) for edit in edits],
        )
        oldest = f"{max(int(commit, 16) - _LANDED_NANOSECONDS, 0):016x}"
        self.db.execute("DELETE FROM gpkgext_varde_landed WHERE at < ?", (oldest,))
        self.db.execute("INSERT INTO gpkgext_varde_landed VALUES (?, ?)", (commit, to_json(edits)))

    def go_back_to(self, snapshot: str, resume: str) -> int:
        """After a restore. The edits that landed later count as unsent again, and it returns their number."""
        query = "SELECT edits FROM gpkgext_varde_landed WHERE at > ? ORDER BY rowid DESC"
        lost = [Edit(*edit) for (edits,) in self.db.execute(query, (snapshot,)) for edit in json.loads(edits)]
        layers = self.layers()
        for edit in lost:
            layers[edit.collection].unsend(edit)
        self.db.execute("DELETE FROM gpkgext_varde_landed WHERE at > ?", (snapshot,))
        for about in self.state["layers"].values():
            about["since"] = resume
        return len(lost)

    def catch_up(self, holdings: Mapping[str, Holding]) -> tuple[int, int]:
        """Returns how many features have changed in the file, and how many have unsent edits."""
        layers = self.layers()
        self.state["synced"] = time.time()
        received = sum(layer.catch_up(holdings[collection]) for collection, layer in layers.items())
        return received, sum(len(layer.edits) for layer in layers.values())
