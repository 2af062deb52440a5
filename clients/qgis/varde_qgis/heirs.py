"""Finds the features to which a colleague has passed an edited one's ground, by splitting or joining it.

The server's records name them wherever they now lie. Those without a record are known by their places:
a history may reach back only minutes, and other programs send a split as several transactions.
"""

from __future__ import annotations

from contextlib import suppress
from functools import partial
from typing import NamedTuple

from qgis.core import Qgis, QgsGeometry

from .client import Feature, FeatureId, NotFound
from .client.differences import changed_keys
from .client.values import Json, Ties
from .edits import Edit, shape_of_side
from .findings import side_of
from .pieces import inner_point, meet, tolerance
from .rows import box_of
from .waiting import wait


class Heir(NamedTuple):
    feature: Feature
    is_joined: bool  # It has other ground too, or may have.


def heirs_of(edit: Edit, theirs: Json | None) -> list[Heir]:
    old = shape_of_side(edit.base)
    if (
        not edit.etag
        or old.type() not in (Qgis.GeometryType.Line, Qgis.GeometryType.Polygon)
        or old.isEmpty()
    ):
        return []
    placed = _by_place(edit, old, shape_of_side(theirs))
    heirs = (
        placed
        | _by_history(edit, edit.etag)
        | {name: one for name, one in placed.items() if not one.is_joined}
    )
    return [heirs[name] for name in sorted(heirs) if name != str(edit.id)]


def _ties_since(edit: Edit, id: FeatureId, etag: str) -> list[tuple[str, Ties]]:
    """Each with its version's ETag."""
    with suppress(NotFound):  # It is only in a workspace, or was deleted long ago.
        history = partial(edit.view.site.link.history, edit.collection, id)
        versions = ((f'"{one.commit}"', one.ties) for one in wait(f"Checking {edit.collection}", history))
        return [(own, ties) for own, ties in versions if ties and own >= etag]
    return []


def _by_history(edit: Edit, etag: str) -> dict[str, Heir]:
    assert edit.id is not None
    heirs, view = {}, edit.view
    family, names = [(edit.id, etag)], {str(edit.id)}
    for id, since in family:
        ties = [one for one in _ties_since(edit, id, since) if one[0] > etag]
        [[feature]] = view.read([id])
        # A workspace may have an earlier version than the live map.
        if feature and str(feature.etag) >= since:
            is_joined = any(str(other) not in names for _, one in ties for other in one.joined_from)
            was_cut = any(own == since and one.split_from is not None for own, one in ties)
            heirs[str(id)] = Heir(feature, is_joined or not was_cut)
        for own, one in ties:
            family += [(other, own) for other in one.passed_to if str(other) not in names]
            names.update(map(str, one.passed_to))
    return heirs


def _by_place(edit: Edit, old: QgsGeometry, new: QgsGeometry) -> dict[str, Heir]:
    """Newer features along what the colleague has taken from it."""
    view, heirs, lost = edit.view, {}, old if new.isEmpty() else old.difference(new)
    search = partial(view.map.search, edit.collection, box_of(old.boundingBox()), track=False)
    found = wait(f"Checking {edit.collection}", search)
    newer = [one for one in found if str(one.etag) > str(edit.etag) and str(one.id) != str(edit.id)]
    tied = _tied_in_workspace(edit) if newer and view.site.workspace else {}
    for feature in newer:
        side = side_of(feature)
        if (shape := shape_of_side(side)).type() != old.type():
            continue
        point, ties = inner_point(shape), tied.get(str(feature.id))
        if ties and ties.joined_from:
            is_heir = meet(inner_point(lost), shape, edit)
        elif ties:
            is_heir = _is_beside(point, old) and (new.isEmpty() or point.distance(old) < point.distance(new))
        else:
            is_heir = (
                meet(point, old, edit) and not meet(point, new, edit) and _is_akin(edit, side, shape, old)
            )
        if is_heir:
            is_within = old.buffer(1000 * tolerance(view.table), 1).contains(shape)
            is_joined = bool(ties.joined_from) if ties else not is_within
            heirs[str(feature.id)] = Heir(feature, is_joined)
    return heirs


def _is_beside(point: QgsGeometry, old: QgsGeometry) -> bool:
    if old.type() == Qgis.GeometryType.Line:
        return bool(0 < old.lineLocatePoint(point) < old.length())
    return bool(old.contains(point))


def _is_akin(edit: Edit, side: Json | None, shape: QgsGeometry, old: QgsGeometry) -> bool:
    """A house is no piece of the wood that was cleared for it."""
    if old.type() == Qgis.GeometryType.Line or not (side and edit.base):
        return True
    names = {name for name, value in side["properties"].items() if value is not None}
    has_same_value = bool(names - set(changed_keys(edit.base, side)))
    return has_same_value or meet(shape, QgsGeometry(old.constGet().boundary()), edit)


def _tied_in_workspace(edit: Edit) -> dict[str, Ties]:
    """A workspace tells what each piece was at its base, but not when it was cut."""
    site = edit.view.site
    changes = wait("Listing the workspace's changes", site.link.workspace_named(site.workspace).changes)
    ties = {str(one.id): one.ties for one in changes if one.collection == edit.collection and one.ties}

    def sources(one: Ties) -> set[str]:
        return {str(id) for id in (one.split_from, *one.joined_from) if id is not None}

    own = {str(edit.id)} | sources(ties.get(str(edit.id), Ties()))
    return {name: one for name, one in ties.items() if sources(one) & own}
