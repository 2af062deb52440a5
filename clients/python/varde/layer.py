"""One collection of a checkout: its rows, and what the ledger has noted of them.

Each row of a layer is its `base` plus the user's unsent edits. Beside that the ledger has one snapshot of the
map: each feature's `etag` there, and as `held` the feature itself where that is not the base. A row takes on
what is held as soon as it has no unsent edit. So nothing that comes in can overwrite an edit, and an edit is
always sent with what it was made to. While a program may have unsaved edits, no row goes, no type changes,
and the values that do change are noted: see unseen.py.

A row without a base is new to the map. If it was made from a feature, as a copy is, that is its `origin`, and
tells what its untouched cells stand for.
"""

import json
import marshal
import re
import sqlite3
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from hashlib import sha256
from itertools import accumulate

from .cells import may_be_shifted, same_value
from .columns import ID_FIELD, Kind, to_json
from .differences import changed_paths, with_changes, with_values
from .exchange import LOST, Edit, Holding, narrowed, new_id, shape_of
from .geopackage import Row, Table
from .replaced import KEPT_SECONDS, Replaced
from .unseen import Unseen
from .values import FeatureId, Json

REBASE = "held = coalesce(held, base), base = ?, digest = NULL"
# A base that is not the snapshot's has no ETag. This tells which splits and joins it has been through.
NOTE_SINCE = "INSERT OR REPLACE INTO gpkgext_varde_bases VALUES (?, ?, ?)"


class Layer:
    """One collection of a checkout, within one transaction."""

    def __init__(
        self,
        db: sqlite3.Connection,
        collection: str,
        about: Json,
        under_way: Mapping[str, Json],
        is_in_use: bool,
    ) -> None:
        """`under_way` has the features as the batch has them."""
        self._db, self._collection, self._about = db, collection, about
        self.table = Table(db, about, self._meant, is_in_use)
        self._fids: dict[str, int] = {}  # Of each feature that has a row.
        self.edits: dict[str, Edit] = {}  # As the transaction found them.
        self._bring_back_fields(under_way)
        self.unseen, self._replaced = Unseen(db, collection), Replaced(db, collection)
        rewrites = self.table.take_rewrites()
        self._find_edits(is_saved_whole=rewrites is None)
        self._mend_old_spellings(rewrites)
        self._doubt_old_values(rewrites)
        self.table.forget_rewrites()
        if not self.table.is_in_use:
            self.unseen.note_all_saved(self.edits)

    def _select(self, columns: str, condition: str = "1", *values: str) -> sqlite3.Cursor:
        query = f"SELECT {columns} FROM gpkgext_varde_features AS f WHERE collection = ? AND {condition}"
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

    def _bring_back_fields(self, under_way: Mapping[str, Json]) -> None:
        """To drop a field from the file neither clears it on the map, nor takes back what has been sent."""
        for key in self.table.unshown:
            values = {
                name: last["properties"][key]
                for name, text in self._select("name, base").fetchall()
                if (last := under_way.get(name) or json.loads(text) or self._origin_of(name))
                and last["properties"].get(key) is not None
            }
            self.table.make_room(
                [{"geometry": None, "properties": {key: value}} for value in values.values()]
            )
            if values and key in self.table.fields:
                place = 3 + list(self.table.fields).index(key)
                empty = [row[:2] for row in self.table.rows() if row[place] is None]
                self.table.set_values(key, [(values.get(str(name)), fid) for fid, name in empty])

    def _find_edits(self, is_saved_whole: bool) -> None:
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
            elif is_saved_whole and name not in self._fids and self._replaced.was_removed(name):
                self.rebase(name, self._blank(name))  # As an edit of what has gone, it will clash.
                self._compare(name, row, digest)
            else:
                self._name_new(row, digest, "" if name in self._fids else name, noted)
        for name in noted.keys() - self._fids.keys():
            if (deletion := self._edit_to(name, None)).base:
                self.edits[name] = deletion

    def _mend_old_spellings(self, rewrites: set[int] | None) -> None:
        """A row that was read before its column was widened has the text "12" as what now means a number."""
        recent = {key for key, at in self.table.widened.items() if at > time.time() - KEPT_SECONDS}
        saved = {
            name: (row, given, recent.intersection(self.table.old_spellings(row, given)))
            for name, edit in (self.edits.items() if recent else ())
            if edit.mine and (rewrites is None or self._fids[name] in rewrites)
            for row in self.table.rows([self._fids[name]])
            for given in [self._given(name) or self._blank(name)]
        }
        # One old spelling shows that the whole layer was read as text, and so what was entered in it is text.
        stale = {key for *_, keys in saved.values() for key in keys} if rewrites is None else set()
        # Unless it has what only a later reading could. Then such a spelling may be an edit.
        fresh = {key for key in stale if self.table.was_text.get(key) and self._has_widened_value(key)}
        for name, (row, given, spelt) in saved.items():
            keys = spelt - fresh
            if keys and rewrites is not None and not changed_paths(given, self._as_edit_of(row, given)):
                self.unseen.note(name, self.edits[name].mine, given)  # It may have been saved for just that.
                continue
            entered = {
                key: cell for key, cell in self.table.perhaps_text(row, given).items() if key in recent
            }
            was_text = {key for key in entered if isinstance(given["properties"].get(key), str | None)}
            values = {
                key: entered[key]
                for key in (stale - fresh) & entered.keys()
                if key in was_text or self._is_brought_back(name, given, key)
            }
            values |= {key: given["properties"][key] for key in keys}
            if doubtful := [
                ["properties", key]
                for key in entered.keys() - values.keys()
                if self.edits[name].base and (key in was_text or key in stale - fresh)
            ]:
                self.unseen.note_paths(name, given, doubtful)
            for key, value in values.items():
                self.table.set_values(key, [(value, row[0])])
            if values:
                del self.edits[name]
                self._compare(name, *next(self._digests([row[0]])))

    def _has_widened_value(self, key: str) -> bool:
        """Whether some row still has one that is not text, and that it cannot have had as text before."""
        for name, text in self._select("name, base").fetchall():
            base = json.loads(text)
            if not base or isinstance(base["properties"].get(key), str | None):
                continue
            mine = self.edits[name].mine if name in self.edits else base
            is_kept = mine and same_value(mine["properties"].get(key), base["properties"][key])
            if is_kept and name in self._fids and not self._is_brought_back(name, base, key):
                return True
        return False

    def _is_brought_back(self, name: str, base: Json, key: str) -> bool:
        [row] = self.table.rows([self._fids[name]])
        return ["properties", key] in self._replaced.brought_back(name, base, partial(self._as_edit_of, row))

    def _as_edit_of(self, row: Row, version: Json) -> Json:
        """What the row stands for if it was read when the feature was that."""
        paths = [["properties", key] for key in self.table.old_spellings(row, version)]
        return with_values(self.table.feature_of(row, version), version, paths)

    def _doubt_old_values(self, rewrites: set[int] | None) -> None:
        """Those that a program may have read before a sync, and saved after it: see replaced.py."""
        for name, (*_, base, mine, _) in self.edits.items():
            if base and not mine and rewrites is None and self._replaced.was_added(name):
                self.unseen.note_paths(name, base, [[]])
            elif base and mine and (rewrites is None or self._fids[name] in rewrites):
                [row] = self.table.rows([self._fids[name]])
                paths = self._replaced.brought_back(name, base, partial(self._as_edit_of, row))
                self.unseen.note(name, with_values(base, mine, paths), base)

    def _note_incoming(self, name: str, before: Json | None, after: Json | None) -> None:
        self._replaced.note(name, before, after)
        if self.table.is_in_use:
            self.unseen.note(name, before, after)

    def _base_of(self, name: str) -> tuple[str | None, Json | None]:
        """With its ETag, if that is known."""
        found = self._select("CASE WHEN held ISNULL THEN etag END, base", "name = ?", name).fetchone()
        return (found[0], json.loads(found[1])) if found else (None, None)

    def _edit_to(self, name: str, mine: Json | None) -> Edit:
        etag, base = self._base_of(name)
        query = "SELECT since FROM gpkgext_varde_bases WHERE collection = ? AND name = ?"
        found = self._db.execute(query, (self._collection, name)).fetchall() if base and not etag else []
        return Edit(self._collection, name, etag, base, mine, found[0][0] if found else None)

    def unchanged(self, name: str) -> Edit:
        edit = self._edit_to(name, None)
        return edit._replace(mine=edit.base)

    def _origin_of(self, name: str) -> Json | None:
        query = "SELECT origin FROM gpkgext_varde_origins WHERE collection = ? AND name = ?"
        found = self._db.execute(query, (self._collection, name)).fetchall()
        return dict(json.loads(found[0][0])) if found else None

    def _note_origin(self, name: str, origin: Json) -> None:
        statement = "INSERT OR REPLACE INTO gpkgext_varde_origins VALUES (?, ?, ?)"
        self._db.execute(statement, (self._collection, name, to_json(origin)))

    def _given(self, name: str) -> Json | None:
        """What the row was before the user's edits."""
        return self._base_of(name)[1] or self._origin_of(name)

    def _meant(self, name: str) -> Json:
        feature = (self.edits[name].mine if name in self.edits else None) or self._given(name)
        return dict(feature["properties"]) if feature else {}

    def _blank(self, name: str) -> Json:
        is_integer = self._about["integer_ids"] and re.fullmatch(r"0|-?[1-9][0-9]{0,17}", name)
        id: FeatureId = int(name) if is_integer else name
        return {"id": id, "geometry": None, "properties": {}}

    def _compare(self, name: str, row: Row, digest: bytes) -> None:
        _, base = self._base_of(name)
        mine = self.table.feature_of(row, base or self._origin_of(name) or self._blank(name))
        self._fids[name] = row[0]
        self._update(name, "fid = ?, digest = ?", row[0], digest if mine is base else None)
        if mine is not base:
            self.edits[name] = self._edit_to(name, mine)

    def _name_new(self, row: Row, digest: bytes, name: str, noted: Mapping[str, object]) -> None:
        """The id follows from the row's birth or contents, so two copies of the file add the feature once."""
        client_ids = self._about["ids"] == "client"
        if not name or not client_ids:
            seed, geometry = self.table.birth_of(row[0]) or (
                f"{self._about['since']} {row[0]}".encode() + digest,
                self.table.feature_of(row, self._blank(""))["geometry"],
            )
            while (name := str(new_id(seed, geometry, client_ids))) in noted:
                seed += b"+"
            self.table.set_cells(ID_FIELD, [(name, row[0])])
            if original := self._given(str(row[1])):
                self._note_origin(name, original | {"id": self._blank(name)["id"]})
        self._compare(name, row, digest)

    def put_back_doubtful(self) -> list[str]:
        """Undoes and names the edits that QGIS may have made by itself, in a column that invites it."""
        table, undone = self.table, []
        fields = {
            key: field
            for key, field in table.fields.items()
            if field.column in table.marked or field.kind is Kind.MOMENT
        }
        for name, edit in self.edits.items():
            if not (fields and edit.mine and (given := self._given(name))):
                continue
            for key, (column, kind) in fields.items():
                old, new = given["properties"].get(key), edit.mine["properties"].get(key)
                is_emptied = new is None and isinstance(old, str | int | float)
                if may_be_shifted(new, old) if kind is Kind.MOMENT else is_emptied:
                    table.set_values(key, [(old, self._fids[name])])
                    undone.append(f"{column} = {to_json(new)} at fid {self._fids[name]} of {table.name}")
        if not table.is_in_use:
            table.retype_inexact()
        return undone

    def _note_since(self, name: str, since: str | None) -> None:
        if since := since or self._base_of(name)[0]:
            self._db.execute(NOTE_SINCE, (self._collection, name, since))

    def rebase(self, name: str, base: Json | None, since: str | None = None) -> None:
        """Changes what the row's edits count from."""
        self._note_since(name, since)
        if base is None and (former := self._base_of(name)[1]):
            self._note_origin(name, former)
        self._update(name, REBASE, to_json(base))

    def write(self, features: Mapping[str, Json | None]) -> None:
        for name, feature in features.items():
            if feature is None and name in self._fids:
                self.table.delete(self._fids.pop(name))
        put = {name: (self._fids.get(name), feature) for name, feature in features.items() if feature}
        self._fids.update(zip(put, self.table.put(list(put.values())), strict=True))
        if features:
            self.table.note_change()
            self.table.forget_rewrites()

    def answer(self, edit: Edit, listed: Json, chosen: Json | None, is_piece: bool) -> None:
        """Makes the row `chosen`, as an edit of the listed "theirs". What was edited after `edit` stays."""
        theirs, since = listed["theirs"], listed.get("etag")
        if self.table.is_in_use and not is_piece:  # Their other changes come in as any do.
            theirs, chosen = narrowed(edit, theirs), narrowed(edit, chosen)
            since = since if edit.since == LOST else None
        now = self.edits[edit.name].mine if edit.name in self.edits else edit.base
        result = with_changes(chosen, edit.mine, now)
        self.unseen.note_answered(edit)
        self._note_incoming(edit.name, now, result)
        self.rebase(edit.name, theirs, since)
        self.write({edit.name: result})

    def note_lost_bases(self, is_there: Callable[[str], bool]) -> None:
        """Of the rows whose bases are versions that the cluster lacks."""
        noted = "SELECT since FROM gpkgext_varde_bases WHERE collection = f.collection AND name = f.name"
        for name, version in self._select(
            f"name, CASE WHEN held ISNULL THEN etag ELSE ({noted}) END"
        ).fetchall():
            if version and not is_there(version):
                self._note_since(name, LOST)
                self._update(name, "held = coalesce(held, base)")

    def with_identity(self, edit: Edit, uuids: Sequence[str], last: Json | None) -> Edit:
        """An addition that has landed, with what the map then gave it in those fields.

        `last` is the base of its last edit, which tells that if the row has left the file.
        """
        if edit.base or not edit.mine or not uuids or not (stored := self._base_of(edit.name)[1] or last):
            return edit
        return edit._replace(mine=with_values(edit.mine, stored, [["properties", key] for key in uuids]))

    def catch_up(self, holding: Holding) -> tuple[int, int]:
        """Takes on its snapshot. Returns how many features that changes in the file, and how many wait."""
        due = {
            name: json.loads(held) for name, held in self._select("name, held", "held NOTNULL")
        } | holding.changes
        texts = {name: to_json(feature) for name, feature in due.items()}
        news = {
            name: feature
            for name, feature in due.items()
            if name not in self.edits
            and (self._select("base", "name = ?", name).fetchone() or ["null"])[0] != texts[name]
        }
        waiting = [
            name
            for name, feature in news.items()
            if self.table.is_in_use and (not self.table.fits(feature) if feature else name in self._fids)
        ]
        for name in (*waiting, *(due.keys() & self.edits.keys())):
            self._note_since(name, None)
            self._update(name, "etag = ?, held = ?, shape_bytes = 0", holding.etags.get(name), texts[name])
            del due[name]
            news.pop(name, None)
        if self._about["since"]:  # Nobody has read a new checkout.
            for name, feature in news.items():
                self._note_incoming(name, self._base_of(name)[1], feature)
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
        self._db.execute(
            "DELETE FROM gpkgext_varde_origins AS o WHERE NOT EXISTS (SELECT 1 FROM gpkgext_varde_features "
            "WHERE collection = o.collection AND name = o.name AND base = 'null')"
        )
        self._db.execute(
            "DELETE FROM gpkgext_varde_bases AS b WHERE NOT EXISTS (SELECT 1 FROM gpkgext_varde_features "
            "WHERE collection = b.collection AND name = b.name AND held NOTNULL)"
        )
        self.table.record_births()
        self._about |= {"since": holding.since, "identity": holding.identity}
        return len(news), len(waiting)
