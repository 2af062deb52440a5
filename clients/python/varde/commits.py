"""The commits that a checkout has made, kept so that it can make them again in a cluster that lacks them.

After a restore they are *owed*. Each is then sent by itself, in their order, with the edits as they were
made. The rows play no part in that, since they have gone on with others' changes and the user's later ones.
"""

import json
import sqlite3
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from .columns import to_json
from .cuts import groups_of
from .differences import changed_paths, is_moved, with_changes
from .exchange import LOST, Edit
from .restores import Restored
from .values import Json

_KEPT_NANOSECONDS = 90 * 86_400 * 10**9
# "landed" has those that the present cluster has, and "lost" those that only others have. A commit that was
# made again has the `first` time of the original. Earlier releases wrote no "landings".
TABLES = """
CREATE TABLE IF NOT EXISTS gpkgext_varde_landed (at TEXT NOT NULL, edits TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS gpkgext_varde_lost (at TEXT NOT NULL, era TEXT NOT NULL, edits TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS gpkgext_varde_landings (at TEXT PRIMARY KEY, first TEXT NOT NULL, seen TEXT);
CREATE TABLE IF NOT EXISTS gpkgext_varde_owed (first TEXT NOT NULL, seen TEXT, edits TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS gpkgext_varde_columns (first TEXT PRIMARY KEY, layers TEXT NOT NULL);
"""


class Commit(NamedTuple):
    first: str  # The time at which it first landed.
    seen: str | None  # The map that it was drawn on. None if the cluster lacks that, or it is not known.
    edits: list[Edit]


def _edits_in(text: str) -> list[Edit]:
    return [Edit(*edit) for edit in json.loads(text)]


def _that_change(edits: Iterable[Edit]) -> list[Edit]:
    return [edit for edit in edits if changed_paths(edit.base, edit.mine)]


def _as_sent_to(cluster: Restored, commit: Commit) -> Commit:
    def dated(edit: Edit) -> Edit:
        version = edit.etag or edit.since
        return edit._replace(etag=None, since=LOST) if version and not cluster.has(version) else edit

    seen = commit.seen if commit.seen and cluster.has(commit.seen) else None
    return Commit(commit.first, seen, list(map(dated, commit.edits)))


def _take_out(landed: Edit, commits: Iterable[Commit]) -> None:
    """An earlier release sent lost edits again as part of its next commit."""
    for commit in commits:
        for place, edit in enumerate(commit.edits):
            if edit[:2] == landed[:2]:
                base = with_changes(edit.base, landed.base, landed.mine)
                commit.edits[place] = edit._replace(etag=None, base=base, since=LOST)
                return


def changes_of(names: Collection[tuple[str, str]], edits: Sequence[Edit]) -> list[Edit]:
    """The edits of those features, but for any that may be part of a split or a join: that stays whole."""
    groups = groups_of([(edit.collection, edit.base, edit.mine) for edit in edits], True)
    return [
        edit
        for group in groups
        for edit in map(edits.__getitem__, group)
        if edit[:2] in names
        and (len(group) == 1 or (edit.base and edit.mine and not is_moved(edit.base, edit.mine)))
    ]


class Commits:
    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db

    def due(self) -> str | None:
        """The `first` of the next one that is owed."""
        found = self._db.execute("SELECT first FROM gpkgext_varde_owed ORDER BY rowid LIMIT 1").fetchall()
        return str(found[0][0]) if found else None

    def seen_of_due(self) -> str | None:
        [(seen,)] = self._db.execute("SELECT seen FROM gpkgext_varde_owed ORDER BY rowid LIMIT 1")
        return str(seen) if seen else None

    def edits_of_due(self) -> list[Edit]:
        [(text,)] = self._db.execute("SELECT edits FROM gpkgext_varde_owed ORDER BY rowid LIMIT 1")
        return _edits_in(text)

    def owed(self) -> list[Commit]:
        rows = self._db.execute("SELECT first, seen, edits FROM gpkgext_varde_owed ORDER BY rowid")
        return [Commit(first, seen, _edits_in(text)) for first, seen, text in rows]

    def amend_due(self, edits: Iterable[Edit]) -> None:
        """They take the place of its edits of the same features. With no change left, it is not owed."""
        self._amend(self.due(), (*self.edits_of_due(), *edits))

    def supersede_later(self, mends: Sequence[Edit]) -> None:
        """They go ahead of the commits after the one that is due, which must not bring back older values."""
        by_name = {mend[:2]: mend for mend in mends}

        def after_its_mend(edit: Edit) -> Edit:
            if not (mend := by_name.get(edit[:2])):
                return edit
            base, mine = (with_changes(side, mend.base, mend.mine) for side in (edit.base, edit.mine))
            return edit._replace(etag=None, base=base, mine=mine, since=LOST)

        for later in self.owed()[1:]:
            self._amend(later.first, map(after_its_mend, later.edits))

    def drop_later(self, names: Collection[tuple[str, str]]) -> None:
        """Their changes in the commits after the one that is due."""
        for later in self.owed()[1:]:
            dropped = (edit._replace(mine=edit.base) for edit in changes_of(names, later.edits))
            self._amend(later.first, (*later.edits, *dropped))

    def _amend(self, first: str | None, edits: Iterable[Edit]) -> None:
        by_name = {edit[:2]: edit for edit in edits}
        if left := _that_change(by_name.values()):
            statement = "UPDATE gpkgext_varde_owed SET edits = ? WHERE first = ?"
            self._db.execute(statement, (to_json(left), first))
        else:
            self._db.execute("DELETE FROM gpkgext_varde_owed WHERE first = ?", (first,))

    def note_columns(self, first: str, layers: Json) -> None:
        """Those that the file had at a commit with additions. They decide which defaults those get."""
        columns = to_json({name: {"columns": about["columns"]} for name, about in layers.items()})
        self._db.execute("INSERT OR REPLACE INTO gpkgext_varde_columns VALUES (?, ?)", (first, columns))

    def columns_of_due(self) -> Json:
        """Empty if none is due, or they were not noted."""
        query = "SELECT layers FROM gpkgext_varde_columns WHERE first = ?"
        found = self._db.execute(query, (self.due(),)).fetchall()
        return dict(json.loads(found[0][0])) if found else {}

    def note_landed(self, edits: Sequence[Edit], at: str, seen: str | None) -> None:
        """While any is owed, they are those of the one that is due."""
        first = self.due() or at
        self._db.execute("DELETE FROM gpkgext_varde_owed WHERE first = ?", (first,))
        oldest = f"{max(int(at, 16) - _KEPT_NANOSECONDS, 0):016x}"
        for table in ("landed", "lost", "landings"):
            self._db.execute(f"DELETE FROM gpkgext_varde_{table} WHERE at < ?", (oldest,))
        self._db.execute("DELETE FROM gpkgext_varde_columns WHERE first < ?", (oldest,))
        self._db.execute("INSERT INTO gpkgext_varde_landed VALUES (?, ?)", (at, to_json(edits)))
        self._db.execute("INSERT OR REPLACE INTO gpkgext_varde_landings VALUES (?, ?, ?)", (at, first, seen))

    def landed_edits(self) -> Iterator[Edit]:
        for (text,) in self._db.execute("SELECT edits FROM gpkgext_varde_landed").fetchall():
            yield from _edits_in(text)

    def go_back_to(self, cluster: Restored, complete: Callable[[Edit], Edit]) -> int:
        """Owes those that the cluster lacks, with their edits completed. Returns how many edits that adds.

        They are also kept as lost, since a later restore may have them after all.
        """
        run = self._db.execute
        landings = {at: (first, seen) for at, first, seen in run("SELECT * FROM gpkgext_varde_landings")}
        landed = run("SELECT at, edits FROM gpkgext_varde_landed ORDER BY rowid").fetchall()
        lost = [(at, text) for at, text in landed if not cluster.has(at)]
        earlier = run("SELECT at, era, edits FROM gpkgext_varde_lost ORDER BY at").fetchall()
        found = [(at, era, text) for at, era, text in earlier if cluster.has_of_era(era, at)]
        for at, text in lost:
            run("DELETE FROM gpkgext_varde_landed WHERE at = ?", (at,))
            if (era := cluster.former_era_of(at)) is not None:
                run("INSERT INTO gpkgext_varde_lost VALUES (?, ?, ?)", (at, era, text))
        for at, era, text in found:
            run("DELETE FROM gpkgext_varde_lost WHERE at = ? AND era = ?", (at, era))
            run("INSERT INTO gpkgext_varde_landed VALUES (?, ?)", (at, text))

        def commit_of(at: str, text: str) -> Commit:
            first, seen = landings.get(at, (at, None))
            return Commit(first, seen, list(map(complete, _edits_in(text))))

        there = {landings[at][0] if at in landings else at for at, _, _ in found}
        new = [commit_of(at, text) for at, text in lost]
        for at, _, text in found:
            if at not in landings and all(one.first != at for one in new):
                for edit in _edits_in(text):
                    _take_out(edit, (one for one in new if one.first not in landings))
        new = [one._replace(edits=_that_change(one.edits)) for one in new if one.first not in there]
        owed = [one for one in new + self.owed() if one.edits and one.first not in there]
        run("DELETE FROM gpkgext_varde_owed")
        for first, seen, edits in (_as_sent_to(cluster, one) for one in owed):
            run("INSERT INTO gpkgext_varde_owed VALUES (?, ?, ?)", (first, seen, to_json(edits)))
        return sum(len(one.edits) for one in new)
