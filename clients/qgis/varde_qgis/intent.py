"""What the user has set, although the layer has gone on to show later versions than an edit's base.

A value may then have been set to what the base has, and a piece may have inherited one that the base lacks.
A merge sees only differences from the base, and would take neither for what it is.
"""

from __future__ import annotations

import secrets

from .client.cells import same_value
from .client.differences import changed_keys, changed_paths
from .client.values import Json
from .edits import Edit
from .findings import side_of

Sides = dict[Edit, tuple[Json | None, Json | None]]


def as_meant(edits: list[Edit]) -> Sides:
    """Each one's base and result, such that they differ in just what the user has set."""
    sides: Sides = {edit: (_base_of(edit), edit.mine) for edit in edits}
    pieces: dict[Edit, list[Edit]] = {}
    for piece in edits:
        if (source := piece.split_from) and source.base and piece.mine:
            sides[piece] = None, _without_later_values(piece, source)
            pieces.setdefault(source, []).append(piece)
    for source, own in pieces.items():
        _move_on(source, own, sides)
    return sides


def _with(side: Json, name: str, value: object) -> Json:
    return side | {"properties": side["properties"] | {name: value}}


def _shown_since(edit: Edit) -> list[Json]:
    seen = edit.view.seen.get(edit.number)
    return [side for side in map(side_of, seen.later if seen else ()) if side]


def _base_of(edit: Edit) -> Json | None:
    """What has been put back, or set over an unknown value, gets a base that is unlike every version."""
    base, unlike = edit.base, secrets.token_hex(16)
    if not (base and edit.is_outdated):
        return base
    if not edit.mine:
        return base if edit.knows_base else _with(base, unlike, unlike)
    moved_on = [path[:2] for one in _shown_since(edit) for path in changed_paths(base, one)]
    changed = [path[:2] for path in changed_paths(base, edit.mine)]
    for path in edit.touched:
        if not edit.knows_base or (path in moved_on and path not in changed):
            base = _with(base, path[1], unlike) if path[1:] else base | {"geometry": None}
    return base


def _without_later_values(piece: Edit, source: Edit) -> Json:
    assert piece.mine and source.base
    mine, set_there = piece.mine, (source.mine or source.base)["properties"]
    versions = [side["properties"] for side in (source.first, *_shown_since(source)) if side]
    for name in changed_keys(source.base, mine):
        path, value = ["properties", name], mine["properties"].get(name)
        is_set = path in piece.touched or (path in source.touched and same_value(value, set_there.get(name)))
        if not is_set and any(same_value(value, version.get(name)) for version in versions):
            mine = _with(mine, name, source.base["properties"].get(name))
    return mine


def _move_on(source: Edit, pieces: list[Edit], sides: Sides) -> None:
    """Where a piece has been given the base's value over a later one, all start from that later one."""
    assert source.base
    for later in _shown_since(source)[-1:]:
        for name in changed_keys(source.base, later):
            path, value = ["properties", name], later["properties"].get(name)
            typed = [one.mine for one in pieces if one.mine and path in one.touched]
            if path in source.touched or all(name in changed_keys(source.base, one) for one in typed):
                continue
            for one in (source, *pieces):
                base, mine = sides[one]
                mine = _with(mine, name, value) if mine and path not in one.touched else mine
                sides[one] = base and _with(base, name, value), mine
