"""Tells which edits of one layer are QGIS's splits and merges."""

from __future__ import annotations

from collections.abc import Mapping

from .edits import Edit, random_id
from .table import Table


def tolerance(table: Table) -> float:
    """A point that QGIS has put on an edge is off it by far less, in metres or in degrees."""
    return 1e-6 if table.crs else 1e-11


def relate(edits: list[Edit], merged_into: Mapping[int, int]) -> None:
    _find_splits(edits)
    _state_joins(edits, merged_into)


def _find_splits(edits: list[Edit]) -> None:
    by_number = {edit.number: edit for edit in edits}
    for piece in edits:
        if original := by_number.get(piece.cut_from or 0):
            piece.split_from = original if original.base and original.is_moved else None
            piece.id = random_id(piece.view) if piece.view.table.has_client_ids else None


def _state_joins(edits: list[Edit], merged_into: Mapping[int, int]) -> None:
    """A feature that was drawn anew takes nothing over. Of other edits, the server is left to judge."""
    by_number = {edit.number: edit for edit in edits}
    deleted = [edit for edit in edits if edit.base and not edit.mine]
    for gone in deleted:
        number = gone.number
        while number in merged_into:
            number = merged_into[number]
        if (heir := by_number.get(number)) and heir.mine:
            heir.joined_from.append(gone)
    for edit in edits if deleted else ():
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
