"""Tells which edits of one layer are QGIS's splits and merges."""

from __future__ import annotations

from qgis.core import Qgis, QgsGeometry, QgsSpatialIndex

from .edits import Edit, random_id, shape_of_side
from .table import Table


def tolerance(table: Table) -> float:
    """A point that QGIS has put on an edge is off it by far less, in metres or in degrees."""
    return 1e-6 if table.crs else 1e-11


def inner_point(shape: QgsGeometry) -> QgsGeometry:
    is_line = shape.type() == Qgis.GeometryType.Line
    return shape.interpolate(shape.length() / 2) if is_line else shape.pointOnSurface()


def meet(one: QgsGeometry, other: QgsGeometry, edit: Edit) -> bool:
    return bool(0 <= one.distance(other) <= tolerance(edit.view.table))


def relate(edits: list[Edit]) -> None:
    _find_splits(edits)
    _find_joins(edits)


def _find_splits(edits: list[Edit]) -> None:
    by_number = {edit.number: edit for edit in edits}
    for piece in edits:
        if original := by_number.get(piece.cut_from or 0):
            piece.split_from = original if original.base and original.is_moved else None
            piece.id = random_id(piece.view) if piece.view.table.has_client_ids else None


def _find_joins(edits: list[Edit]) -> None:
    """A feature has grown over the middle of one that the same save deletes."""
    deleted = [edit for edit in edits if edit.base and not edit.mine]
    grown = [edit for edit in edits if deleted and edit.mine and not edit.split_from and edit.is_moved]
    shapes, index = [shape_of_side(edit.mine) for edit in grown], QgsSpatialIndex()
    for place, shape in enumerate(shapes):
        if not shape.isEmpty():
            index.addFeature(place, shape.boundingBox())
    for gone in deleted if grown else ():
        shape = shape_of_side(gone.base)
        if shape.type() not in (Qgis.GeometryType.Line, Qgis.GeometryType.Polygon):
            continue
        point = inner_point(shape)
        for place in sorted(index.intersects(point.boundingBox().buffered(tolerance(gone.view.table)))):
            if meet(point, shapes[place], gone) and not meet(point, shape_of_side(grown[place].base), gone):
                grown[place].joined_from.append(gone)
                break


def related_to(edit: Edit, edits: list[Edit]) -> list[Edit]:
    """The edit, and all that belong to one split or join with it."""
    links = [(one, other) for one in edits for other in (one.split_from, *one.joined_from) if other]
    group = [edit]
    for member in group:
        for link in links:
            if member in link:
                group += [end for end in link if end not in group]
    return group
