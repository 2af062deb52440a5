"""The messages of a sync, as docs/reference/sync-protocol.md describes them."""

import json
import struct
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from hashlib import sha256
from operator import xor
from typing import NamedTuple

from .cells import positions, wkb_of
from .columns import to_json
from .cuts import groups_of
from .differences import changed_keys, changed_paths, is_moved, with_values
from .pages import read_rows, spell_ids
from .routing import key_of
from .transport import Reply
from .values import FeatureId, Json

_PARTS, _WORD = 3, 0xFFFF_FFFF
_MOST_MISSES = 3
_LONGEST_RUN = 32 << 20
LOST = '"ffffffffffffffff"'  # As an edit's `since`: a restore has lost its base.


class Edit(NamedTuple):
    """Its features have "id", "geometry" and "properties"."""

    collection: str
    name: str  # The id as text, since 7 and "7" are one.
    etag: str | None
    base: Json | None
    mine: Json | None
    since: str | None = None  # Without an ETag: that of the newest version that the base has all of.


def narrowed(edit: Edit, feature: Json | None) -> Json | None:
    """The edit's base, with the feature's values in just the places that it changes."""
    if not (edit.base and edit.mine and feature):
        return feature
    return with_values(edit.base, feature, changed_paths(edit.base, edit.mine))


def still_wanted(sent: Sequence[Edit], edits: Sequence[Edit]) -> bool:
    """Whether `edits` only add to those that were sent, and take back or replace nothing of them."""
    by_name = {edit[:2]: edit for edit in edits}

    def stands(old: Edit) -> bool:
        new = by_name.get(old[:2])
        if not (new and new.mine and old.mine):
            return new is not None and new.mine is old.mine
        paths = changed_paths(old.base or {"geometry": None, "properties": {}}, old.mine)
        return not changed_paths(new.mine, with_values(new.mine, old.mine, paths))

    return all(map(stands, sent))


def _groups(edits: Sequence[Edit], among_those_that_stay: bool = True) -> list[list[int]]:
    return groups_of([(edit.collection, edit.base, edit.mine) for edit in edits], among_those_that_stay)


def _perhaps_cut(edits: Sequence[Edit]) -> set[int]:
    """The places of those that may be part of a split or a join. The cluster needs all of their bases."""
    return {place for group in _groups(edits) if len(group) > 1 for place in group if edits[place].base}


def _spell(edit: Edit, is_whole: bool) -> Json:
    base, mine = edit.base, edit.mine
    is_whole = is_whole or (edit.since == LOST and base is not None)
    whole = base or mine or {}
    keys = changed_keys(base, mine) if base and mine else whole["properties"]
    moves = is_moved(base, mine) if base and mine else True

    def fields(side: Json) -> Json:
        return {"properties": {key: side["properties"][key] for key in keys if key in side["properties"]}}

    spelt: Json = {"collection": edit.collection, "id": whole["id"]}
    spelt |= {"etag": edit.etag} if edit.etag else {"since": edit.since} if edit.since and base else {}
    if is_whole:
        return spelt | {
            name: {"type": "Feature", "geometry": side["geometry"], "properties": side["properties"]}
            for name, side in (("was", base), ("mine", narrowed(edit, mine)))
            if side
        }
    if base:
        spelt["base"] = fields(base)
        if moves:
            spelt["base"]["geometryHash"] = sha256(wkb_of(base["geometry"])).hexdigest()[:16]
    if mine:
        spelt["mine"] = {
            "type": "Feature",
            "geometry": mine["geometry"] if moves else None,
            **fields(mine),
        }
    return spelt


def body_of(edits: Sequence[Edit], answers: Mapping[str, Json] = {}, are_whole: bool = False) -> str:
    """`answers` has further members for some, by "collection/name"."""
    whole = range(len(edits)) if are_whole else _perhaps_cut(edits)
    spelt = [
        _spell(edit, place in whole) | answers.get(f"{edit.collection}/{edit.name}", {})
        for place, edit in enumerate(edits)
    ]
    return to_json({"edits": spelt})


def _runs(edits: Sequence[Edit], tries: int = 2) -> Iterator[tuple[list[Edit], int]]:
    """Those that must go together, and their bytes. One that is too long is cut where it matters least."""
    for places in _groups(edits, tries == 2) if tries else ([place] for place in range(len(edits))):
        run = [edits[place] for place in places]
        weight = sum(len(to_json(edit).encode()) for edit in run)
        yield from _runs(run, tries - 1) if weight > _LONGEST_RUN and len(run) > 1 else [(run, weight)]


def in_parts(edits: Sequence[Edit], size: int) -> Iterator[list[Edit]]:
    """Each takes about that many bytes, with the features that the cluster must read for it."""
    part: list[Edit] = []
    taken = 0
    for run, weight in _runs(edits):
        if part and taken + weight > size:
            yield part
            part, taken = [], 0
        part += run
        taken += weight
    yield part


def new_id(seed: bytes, geometry: Json | None, client_ids: bool) -> FeatureId:
    tag, place = struct.unpack_from("<QQ", sha256(seed).digest())
    if client_ids:
        return int(1 << 52 | tag >> 12)
    vertex = next(positions(geometry), None) if geometry else None
    return spell_ids([(key_of(*vertex[:2]) if vertex else 1 << 63 | place >> 2) << 64 | tag])[0]


def shape_of(name: str, geometry: Json | None) -> tuple[bytes, int]:
    """The hash by which a feature's geometry need not be sent again, and its size."""
    wkb = wkb_of(geometry)
    return sha256(name.encode() + wkb).digest()[:8], len(wkb)


def read_reply(reply: Reply) -> Json:
    """Each of its collections gets its "features"."""
    if reply.checked():
        return reply.json
    head, _, rows = reply.body.partition(b"\n")
    answer: Json = json.loads(head)
    for part in answer["collections"]:
        if len(rows) < part["rowBytes"]:
            raise ValueError("the reply is cut short")
        part["features"], rows = read_rows(rows[: part["rowBytes"]]), rows[part["rowBytes"] :]
    return answer


def missing_from(sketch: Json, etags: Mapping[str, str]) -> list[str] | None:
    """The features that must go for the rest to be the sketch's set. None if that cannot be told."""
    marks = {
        int.from_bytes(sha256((name + etag).encode()).digest()[:16], "little"): name
        for name, etag in etags.items()
    }
    rest = reduce(xor, marks, int.from_bytes(bytes.fromhex(sketch["sum"]), "little"))
    cells = [word for (word,) in struct.iter_unpack("<I", bytes.fromhex(sketch["cells"]))]
    if not rest or not cells:
        return None if rest else []
    width = len(cells) // _PARTS

    def places(mark: int) -> list[int]:
        return [part * width + (mark >> 32 * (part + 1) & _WORD) % width for part in range(_PARTS)]

    by_word: dict[int, list[int]] = {}
    for mark in marks:
        by_word.setdefault(mark & _WORD, []).append(mark)
        for place in places(mark):
            cells[place] ^= mark & _WORD
    missing, due = [], list(range(len(cells)))
    while due:
        place = due.pop()
        for mark in by_word.get(cells[place], ()):
            if mark in marks and place in places(mark):
                missing.append(marks.pop(mark))
                rest ^= mark
                for other in places(mark):
                    cells[other] ^= mark & _WORD
                    due.append(other)
    return None if rest else missing


@dataclass
class Holding:
    """What a copy has of one collection, and what has come in for it."""

    since: str | None  # It has every feature of this snapshot,
    etags: dict[str, str]  # among these.
    geometry_of: Callable[[str], Json | None] = lambda _: None  # Before any changes.
    identity: str = ""  # Of the collection, unless no node has told it.
    changes: dict[str, Json | None] = field(default_factory=dict)
    misses: int = 0  # Sketches that could not be read.

    @property
    def have(self) -> str:
        """Claiming more features than it has gets it a larger sketch."""
        return f"{len(self.etags) + 100 * self.misses**2}:{self.since}" if self.since else ""

    def reach(self, resume: str) -> None:
        """If no sketch can be read, it lacks some old features, as after a restore, and needs them all."""
        self.since = None if self.misses == _MOST_MISSES else resume
        self.misses %= _MOST_MISSES

    def add_shapes(self, part: Json) -> bool:
        """Gives features back the geometries that were left out. Returns whether it had the right ones."""
        features, rest = part["features"], int(part.get("shapeSum", "0"), 16)
        for place in part.get("shapeless", ()):
            name = str(features[place].id)
            features[place] = replace(features[place], geometry=self.geometry_of(name))
            rest ^= int.from_bytes(shape_of(name, features[place].geometry)[0], "little")
        return not rest

    def take(self, part: Json, edits: Sequence[Edit], commit: str | None) -> bool:
        """From a reply. Returns whether it now has exactly the reply's snapshot."""
        for edit in map(edits.__getitem__, part["asSent"]):
            self.changes[edit.name], self.etags[edit.name] = edit.mine, f'"{commit}"'
        news = {str(feature.id): feature for feature in part["features"]}
        for name, feature in news.items():
            if self.etags.get(name) != feature.etag:
                self.changes[name] = {
                    "id": feature.id,
                    "geometry": feature.geometry,
                    "properties": feature.properties,
                }
                self.etags[name] = feature.etag
        if "unchanged" not in part:
            return False
        old = {name: etag for name, etag in self.etags.items() if name not in news}
        missing = missing_from(part["unchanged"], old) if self.since or part["asSent"] else list(old)
        if missing is None:
            self.misses += 1
            return False
        self.drop(missing)
        return True

    def drop(self, names: Iterable[str]) -> None:
        for name in names:
            self.changes[name] = None
            del self.etags[name]
