"""Lays unsaved edits over what colleagues have saved to the same features meanwhile."""

from __future__ import annotations

from .client import Feature
from .client.cells import same_value
from .client.columns import to_json
from .client.differences import Path, changed_keys, changed_paths, overlap, pointer_to, with_values
from .client.values import Json
from .edits import Edit, shape_of_side
from .findings import BASE, KEEP_MINE, KEEP_THEIRS, MINE, THEIRS, Answers, Finding, clash_told, side_of
from .heirs import Heir, heirs_of
from .pieces import inner_point, related_to


def merge(stale: list[Edit], edits: list[Edit], answers: Answers) -> list[Finding]:
    """Moves each stale edit onto the present version, or else gives the clash that its user must answer."""
    findings = []
    for view in dict.fromkeys(edit.view for edit in stale):
        own = [edit for edit in stale if edit.view is view]
        batches = view.read([edit.id for edit in own if edit.id is not None])
        for edit, feature in zip(own, (feature for batch in batches for feature in batch), strict=True):
            if finding := _merge(edit, feature, edits, answers):
                findings.append(finding)
    return findings


def _merge(edit: Edit, feature: Feature | None, edits: list[Edit], answers: Answers) -> Finding | None:
    base, mine, theirs = edit.base, edit.mine, side_of(feature)
    paths = edit.touched if edit.is_outdated else changed_paths(base, mine)
    their_paths = changed_paths(base, theirs) if edit.knows_base else [[]]
    paths = [*paths, *_spread_by_join(edit, theirs, their_paths)]
    merged = with_values(theirs, mine, paths) if theirs and mine else mine
    if base and mine and not paths:
        merged = theirs
    overwritten = changed_paths(theirs, merged)
    is_reshaped = bool(overwritten) and ["geometry"] in their_paths
    own = {str(other.id) for other in edits if other.collection == edit.collection}
    found = heirs_of(edit, theirs) if is_reshaped or (not theirs and (paths or not mine)) else []
    heirs = [one for one in found if str(one.feature.id) not in own]
    pieces = [one for one in edits if one.split_from is edit]

    # What keeping mine would make of each.
    keeps_shape = not mine or ["geometry"] in paths
    is_passed = bool(heirs) and heirs == found and not (theirs or keeps_shape)  # Its heirs stand in for it.
    kept = {edit: None if is_passed else merged}
    kept |= {piece: _passed_on(theirs or base, edit, piece) for piece in pieces}
    third_values = [path for piece in pieces for path in _value_paths(theirs, kept[piece])]
    contested = _among(their_paths, overwritten + third_values)
    if keeps_shape:
        heirs_edits = [_edit_of(edit, one.feature, None) for one in heirs if not one.is_joined]
        dropped = _take_values(edit, theirs, heirs_edits, kept)
    else:
        heirs_edits, dropped = _give_values(edit, paths, heirs)

    question = (edit.collection, str(edit.id), feature and feature.etag, *(one.feature.etag for one in found))
    answer = answers.get(question)
    if (contested or is_reshaped or heirs_edits) and answer is None:
        pointers = tuple(map(pointer_to, contested))
        text = (
            "A colleague has split or joined it"
            if found and not theirs
            else clash_told(mine, theirs, pointers)
        )
        return edit.finding(
            text + f". Keeping yours drops {', '.join(dropped)} from a piece of theirs" * bool(dropped),
            sides={BASE: base if edit.knows_base else None, MINE: mine, THEIRS: theirs},
            contested=pointers,
            choices=(KEEP_MINE, KEEP_THEIRS),
            question=question,
            pieces={MINE: [one.mine for one in pieces], THEIRS: [side_of(one.feature) for one in heirs]},
        )
    if answer == KEEP_THEIRS:
        for other in related_to(edit, edits):
            other.mine, other.touched, other.split_from, other.joined_from = other.base, [], None, []
        edit.mine = theirs
    else:
        edits += heirs_edits
        for one, side in kept.items():
            one.mine = side
    edit.base, edit.etag = theirs, feature.etag if feature else None
    edit.is_outdated, edit.knows_base = False, True
    return None


def _value_paths(one: Json | None, other: Json | None) -> list[Path]:
    return [path for path in changed_paths(one, other) if len(path) > 1]


def _among(paths: list[Path], others: list[Path]) -> list[Path]:
    return [path for path in paths if any(overlap(path, other) for other in others)]


def _spread_by_join(edit: Edit, theirs: Json | None, their_paths: list[Path]) -> list[Path]:
    """Their values that would reach ground which I have joined to it, and which has others."""
    differing = [path for other in edit.joined_from for path in _value_paths(theirs, other.base)]
    return _among(differing, their_paths)


def _edit_of(edit: Edit, heir: Feature, mine: Json | None) -> Edit:
    return Edit(edit.view, edit.view.numbers.of(heir.id), heir.id, heir.etag, side_of(heir), mine)


def _told(side: Json, paths: list[Path]) -> list[str]:
    return [f"{path[1]} = {to_json(side['properties'].get(path[1]))[:40]}" for path in paths]


def _give_values(edit: Edit, paths: list[Path], heirs: list[Heir]) -> tuple[list[Edit], list[str]]:
    """Their pieces with my values, and the values of their own that those replace."""
    edits, dropped = [], []
    for heir in heirs:
        theirs = side_of(heir.feature)
        assert theirs and edit.mine
        mine = with_values(theirs, edit.mine, paths)
        edits.append(_edit_of(edit, heir.feature, mine))
        dropped += _told(theirs, _among(_value_paths(theirs, mine), _value_paths(edit.base, theirs)))
    return edits, list(dict.fromkeys(dropped))


def _take_values(
    edit: Edit, theirs: Json | None, gone: list[Edit], kept: dict[Edit, Json | None]
) -> list[str]:
    """Each of mine takes the values of their piece at its middle. It gives those that none of mine gets."""
    sides = [side for side in (theirs, *(one.base for one in gone)) if side]
    taken: list[tuple[Json, Json]] = []
    for one, mine in kept.items():
        if gone and mine and not (shape := shape_of_side(mine)).isEmpty():
            distances = [inner_point(shape).distance(shape_of_side(side)) for side in sides]
            nearest, set_here = sides[distances.index(min(distances))], _value_paths(edit.base, one.mine)
            paths = [path for path in _value_paths(mine, nearest) if not _among([path], set_here)]
            kept[one] = mine = with_values(mine, nearest, paths)
            taken.append((nearest, mine))
    dropped = []
    for side in (one.base for one in gone if one.base):
        paths = _among(_value_paths(edit.base, side), _value_paths(theirs or edit.base, side))
        for source, mine in taken:
            paths = _among(paths, _value_paths(side, mine)) if source is side else paths
        dropped += _told(side, paths)
    return list(dict.fromkeys(dropped))


def _passed_on(theirs: Json | None, original: Edit, piece: Edit) -> Json | None:
    """The piece with their value wherever it has only inherited one from the map."""
    if not (theirs and piece.mine and original.base):
        return piece.mine
    seen = original.view.seen.get(original.number)
    versions = [side["properties"] for side in (original.base, original.first) if side]
    versions += [one.properties for one in (seen.later if seen else ())]
    own, set_here = piece.mine["properties"], original.mine["properties"] if original.mine else {}

    def is_inherited(name: str) -> bool:
        path, value = ["properties", name], own.get(name)
        is_set = path in piece.touched or (path in original.touched and same_value(value, set_here.get(name)))
        return not is_set and any(same_value(value, version.get(name)) for version in versions)

    paths = [["properties", name] for name in changed_keys(piece.mine, theirs) if is_inherited(name)]
    return with_values(piece.mine, theirs, paths)
