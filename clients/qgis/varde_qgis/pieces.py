"""Tells which edits of one layer are QGIS's splits and merges."""

from __future__ import annotations

from .edits import Buffer, Edit, random_id
from .table import Table


def tolerance(table: Table) -> float:
    """A point that QGIS has put on an edge is off it by far less, in metres or in degrees."""
    return 1e-6 if table.crs else 1e-11


def relate(edits: list[Edit], buffer: Buffer) -> None:
    _find_splits(edits)
    _find_joins(edits, buffer)


def _find_splits(edits: list[Edit]) -> None:
    by_number = {edit.number: edit for edit in edits}
    for piece in edits:
        if original := by_number.get(piece.cut_from or 0):
            piece.split_from = original if original.base and original.is_moved else None
            piece.id = random_id(piece.view) if piece.view.table.has_client_ids else None


def _find_joins(edits: list[Edit], buffer: Buffer) -> None:
    """A feature that was drawn anew takes nothing over. Of other edits, the server is left to judge."""
    by_number = {edit.number: edit for edit in edits}
    pieces: dict[int | None, list[Edit]] = {}
    for piece in (edit for edit in edits if edit.number in buffer.cut):
        pieces.setdefault(piece.cut_from, []).append(piece)
    for merged in buffer.merged_into:
        number = merged
        while number in buffer.merged_into:
            number = buffer.merged_into[number]
        source = by_number.get(buffer.originals.get(merged, merged))
        if not ((heir := by_number.get(number)) and heir.mine and source and source.base):
            continue
        if source is not heir and source not in heir.joined_from:
            heir.joined_from.append(source)
        if heir.base is None and heir.id is not None and heir.id == source.id:
            heir.id = random_id(heir.view)
        carried = {source.number, heir.number, heir.cut_from, None}  # The ids that later pieces may have.
        cut = [piece for one in carried for piece in pieces.get(one, ())]
        for edit in (heir, *cut) if cut or source.mine else ():
            edit.is_tangled = True
    for edit in edits if any(edit.base and not edit.mine for edit in edits) else ():
        edit.is_unrelated = not (edit.base or edit.has_original)


def related_to(edit: Edit, edits: list[Edit]) -> list[Edit]:
    """The edit, and all that belong to one split or join with it."""
    links = [(one, other) for one in edits for other in (one.split_from, *one.joined_from) if other]
    group = [edit]
    for member in group:
        for link in links:
            if member in link:
                group += [end for end in link if end not in group]
    return group
