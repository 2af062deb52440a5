"""Which edits of a sync may belong to one split or join. The cluster decides, if it gets them together."""

import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import NamedTuple

from .cells import positions
from .differences import is_moved
from .values import Json

_MOST_PAIRS, _PAIRS_EACH = 1_000_000, 32  # Beyond them, all are taken to touch.
_ADDED, _DELETED, _SHIFTED, _RESHAPED = range(4)
_PAIRS = """SELECT a.id, b.id FROM boxes a CROSS JOIN boxes b
    WHERE b.w <= a.e AND a.w <= b.e AND b.s <= a.n AND a.s <= b.n AND a.id < b.id"""

Sides = tuple[str, Json | None, Json | None]  # The collection, the base and mine.


class _Change(NamedTuple):
    place: int
    kind: int
    box: tuple[float, float, float, float]  # West, east, south and north.


def _extent(feature: Json | None) -> list[float]:
    shape = feature and feature["geometry"]
    points = list(positions(shape)) if shape and "Point" not in shape["type"] else []
    return [edge(point[axis] for point in points) for axis in (0, 1) for edge in (min, max)] if points else []


def _change_of(place: int, base: Json | None, mine: Json | None) -> _Change | None:
    if base and mine and not is_moved(base, mine):
        return None
    old, new = _extent(base), _extent(mine)
    if not (boxes := [box for box in (old, new) if box]):
        return None
    west, east, south, north = (edge(box[i] for box in boxes) for i, edge in enumerate((min, max, min, max)))
    reach = 1e-6 if -90 <= south <= north <= 90 else 0.1
    kind = _ADDED if not base else _RESHAPED if mine else _DELETED
    if old and new:
        w, e, s, n = (after - before for before, after in zip(old, new, strict=True))
        if max(abs(w - e), abs(s - n)) < reach / 100 and max(abs(w), abs(s)) > 2 * reach:
            kind = _SHIFTED
    return _Change(place, kind, (west - reach, east + reach, south - reach, north + reach))


def _touching(changes: Sequence[_Change]) -> Iterator[tuple[_Change, _Change]]:
    with closing(sqlite3.connect(":memory:")) as db:
        db.execute("CREATE VIRTUAL TABLE boxes USING rtree(id, w, e, s, n)")
        db.executemany(
            "INSERT INTO boxes VALUES (?, ?, ?, ?, ?)", ((i, *one.box) for i, one in enumerate(changes))
        )
        for count, (one, other) in enumerate(db.execute(_PAIRS)):
            if count > _MOST_PAIRS + _PAIRS_EACH * len(changes):
                firsts = {change.kind: change for change in changes}
                yield from ((first, change) for change in changes for first in firsts.values())
                return
            yield changes[one], changes[other]


def groups_of(edits: Sequence[Sides], among_those_that_stay: bool = True) -> list[list[int]]:
    """Every edit's place is in one group."""
    heads = list(range(len(edits)))

    def head_of(place: int) -> int:
        while heads[place] != place:
            heads[place] = heads[heads[place]]
            place = heads[place]
        return place

    def may_be_tied(kinds: set[int]) -> bool:
        if kinds & {_ADDED, _DELETED}:
            return len(kinds) > 1
        return among_those_that_stay and _RESHAPED in kinds

    places: dict[str, list[int]] = {}
    for place, (collection, _, _) in enumerate(edits):
        places.setdefault(collection, []).append(place)
    for some in places.values():
        if len(some) == 1 or not any(edits[place][1] for place in some):
            continue
        changes = [change for place in some if (change := _change_of(place, *edits[place][1:]))]
        for one, other in _touching(changes) if may_be_tied({change.kind for change in changes}) else ():
            if may_be_tied({one.kind, other.kind}):
                heads[head_of(other.place)] = head_of(one.place)
    groups: dict[int, list[int]] = {}
    for place in range(len(edits)):
        groups.setdefault(head_of(place), []).append(place)
    return list(groups.values())
