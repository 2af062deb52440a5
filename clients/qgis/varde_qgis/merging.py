"""Lays unsaved edits over what colleagues have saved to the same features meanwhile."""

from __future__ import annotations

from .client import Feature
from .client.cells import same_value
from .client.differences import Path, changed_keys, changed_paths, overlap, pointer_to, with_values
from .client.values import Json
from .edits import Edit
from .findings import BASE, KEEP_MINE, KEEP_THEIRS, MINE, THEIRS, Answers, Finding, clash_told, side_of
from .pieces import related_to, their_pieces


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
    merged = with_values(theirs, mine, paths) if theirs and mine else mine
    if base and mine and not paths:
        merged = theirs
    their_paths = changed_paths(base, theirs) if edit.knows_base else [[]]
    overwritten = changed_paths(theirs, merged)
    contested = [path for path in their_paths if any(overlap(path, other) for other in overwritten)]
    is_reshaped = bool(overwritten) and ["geometry"] in their_paths
    own = {str(other.id) for other in edits if other.collection == edit.collection}
    found = their_pieces(edit, theirs) if theirs and is_reshaped else []
    pieces = [one for one in found if str(one.id) not in own]
    question = (edit.collection, str(edit.id), feature and feature.etag, *(one.etag for one in found))
    answer = answers.get(question)
    if (contested or is_reshaped) and answer is None:
        pointers = tuple(map(pointer_to, contested))
        return edit.finding(
            clash_told(mine, theirs, pointers),
            sides={BASE: base if edit.knows_base else None, MINE: mine, THEIRS: theirs},
            contested=pointers,
            choices=(KEEP_MINE, KEEP_THEIRS),
            question=question,
            pieces={
                MINE: [one.mine for one in edits if one.split_from is edit],
                THEIRS: list(map(side_of, pieces)),
            },
        )
    if answer == KEEP_THEIRS:
        for other in related_to(edit, edits):
            other.mine, other.touched, other.split_from, other.joined_from = other.base, [], None, []
        merged = theirs
    else:
        edits += [_to_their_piece(edit, paths, piece) for piece in pieces]
    for piece in edits:
        if piece.split_from is edit and theirs:
            _pass_on(theirs, edit, piece)
    edit.base, edit.mine, edit.etag = theirs, merged, feature.etag if feature else None
    edit.is_outdated, edit.knows_base = False, True
    return None


def _to_their_piece(edit: Edit, paths: list[Path], piece: Feature) -> Edit:
    """It goes if I keep my own shape. Otherwise it gets my values wherever it still has the base's."""
    theirs, mine = side_of(piece), None
    if theirs and edit.base and edit.mine and ["geometry"] not in paths:
        own = changed_paths(edit.base, theirs)
        mine = with_values(
            theirs, edit.mine, [path for path in paths if not any(overlap(path, o) for o in own)]
        )
    return Edit(edit.view, edit.view.numbers.of(piece.id), piece.id, piece.etag, theirs, mine)


def _pass_on(theirs: Json, original: Edit, piece: Edit) -> None:
    """The piece gets their value wherever it has only inherited one from the map."""
    if not (piece.mine and original.base):
        return
    seen = original.view.seen.get(original.number)
    versions = [original.base["properties"], *(one.properties for one in (seen.later if seen else ()))]
    own, set_here = piece.mine["properties"], original.mine["properties"] if original.mine else {}

    def is_inherited(name: str) -> bool:
        path, value = ["properties", name], own.get(name)
        is_set = path in piece.touched or (path in original.touched and same_value(value, set_here.get(name)))
        return not is_set and any(same_value(value, version.get(name)) for version in versions)

    paths = [["properties", name] for name in changed_keys(piece.mine, theirs) if is_inherited(name)]
    piece.mine = with_values(piece.mine, theirs, paths)
