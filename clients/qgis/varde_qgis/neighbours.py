"""What a new, moved or deleted shape rests on: the shapes that it touches, as the user has seen them.

A search for those is compared with what each layer has shown, and its receipt goes with the save. So a road
cannot be snapped to a junction that has just moved. In a workspace it is checked again at the landing.
"""

from __future__ import annotations

import json
from collections.abc import Iterator
from functools import partial
from itertools import compress

import numpy
from qgis.core import Qgis, QgsGeometry, QgsRectangle

from .client import Feature, FeatureId, Features
from .client.cells import wkb_of
from .client.values import Json, as_wkt
from .edits import Edit
from .findings import BASE, KEEP_MINE, THEIRS, Answers, Finding, side_of
from .pieces import tolerance
from .rows import Row, box_of, shape_of
from .view import View
from .waiting import start, wait

_FILTER_LETTERS = 200_000  # The server takes 256 KiB.
_EARTH = QgsRectangle(-180, -90, 180, 90)

_Near = list[tuple[list[QgsGeometry], list[Row]]]  # Some shapes, and what has been seen in their boxes.


def check(views: list[View], edits: list[Edit], answers: Answers) -> tuple[list[str], list[Finding]]:
    """The receipts, and the neighbours that are not as they were shown."""
    receipts: list[str] = []
    findings: list[Finding] = []
    moved = [edit for edit in edits if edit.is_moved]
    for crs in dict.fromkeys(edit.view.table.crs for edit in moved):
        pairs = (
            (side["geometry"], shape_of(edit.wkb(side["geometry"])))
            for edit in moved
            for side in (edit.base, edit.mine)
            if side and edit.view.table.crs == crs
        )
        # A filter cannot name a place off the earth. The write's own refusal says which feature it is.
        geometries = [
            (geometry, shape)
            for geometry, shape in pairs
            if not shape.isEmpty() and (crs or _EARTH.contains(shape.boundingBox()))
        ]
        filters = list(_filters([_outline(*pair) for pair in geometries]))
        shapes = [shape for _, shape in geometries]
        own_views = [
            view
            for view in views
            if view.table.crs == crs and (view.seen or any(edit.view is view for edit in moved))
        ]
        searches = {
            name: start(partial(_search, view, filters))
            for name, view in {view.table.name: view for view in own_views}.items()
        }
        near = {view: _seen_near(view, shapes) for view in own_views}  # While the server searches.
        found = {name: wait(f"Checking {name}", search.result) for name, search in searches.items()}
        receipts += [answer.receipt for answers in found.values() for answer in answers]
        for view in own_views:
            own = {str(edit.id) for edit in edits if edit.collection == view.table.name}
            present = {str(feature.id): feature for answer in found[view.table.name] for feature in answer}
            findings += _differences(view, present, own, near[view])
    unanswered = {one.question: one for one in findings if one.question not in answers}
    return receipts, list(unanswered.values())


def _search(view: View, filters: list[str]) -> list[Features]:
    return [view.map.search(view.table.name, filter=one, properties=[], track=False) for one in filters]


def _outline(geometry: Json, shape: QgsGeometry) -> str:
    if geometry["type"] == "LineString":  # The same text, in a third of the time.
        path = json.dumps(geometry["coordinates"], separators=(" ", ":"))
        text = f"LineString({path[2:-2].replace('] [', ',')})"
    else:
        text = as_wkt(geometry)
    return text if len(text) < _FILTER_LETTERS else str(shape.boundingBox().asWktPolygon())


def _filters(outlines: list[str]) -> Iterator[str]:
    while outlines:
        count = letters = 0
        while count < len(outlines) and (not count or letters + len(outlines[count]) < _FILTER_LETTERS):
            count, letters = count + 1, letters + len(outlines[count]) + 1
        yield f"S_INTERSECTS(geometry,GEOMETRYCOLLECTION({','.join(outlines[:count])}))"
        outlines = outlines[count:]


def _seen_near(view: View, shapes: list[QgsGeometry]) -> _Near:
    """Lines are tested together. Polygons may overlap, and so cannot be."""
    rows, margin = view.seen_in_round(), tolerance(view.table)
    is_line = [shape.type() == Qgis.GeometryType.Line for shape in shapes]
    lines = list(compress(shapes, is_line))
    near = []
    for group in (lines, *([shape] for shape, skip in zip(shapes, is_line, strict=True) if not skip)):
        boxes = numpy.array([box_of(shape.boundingBox()) for shape in group]).reshape(-1, 4)
        near.append((group, rows.touching_any(boxes + [-margin, -margin, margin, margin])))
    return near


def _seen_to_touch(view: View, near: _Near, known: set[str]) -> dict[str, FeatureId]:
    """But for those that are `known`."""
    margin, touching = tolerance(view.table), {}
    for group, rows in near:
        if others := [row for row in rows if str(row.feature.id) not in known]:
            whole = QgsGeometry.collectGeometry(group)
            engine = QgsGeometry.createGeometryEngine(whole.constGet())
            engine.prepareGeometry()
            for row in others:
                if 0 <= engine.distance(row.shape.constGet()) <= margin:
                    touching[str(row.feature.id)] = row.feature.id
    return touching


def _differences(view: View, present: dict[str, Feature], own: set[str], near: _Near) -> Iterator[Finding]:
    lost = _seen_to_touch(view, near, own | present.keys())
    elsewhere = (feature for batch in view.read(list(lost.values())) for feature in batch)
    for name, now in (present | dict(zip(lost, elsewhere, strict=True))).items():
        seen = view.seen.get(view.numbers.find(name) or 0)
        if name in own or (seen and now and seen.etag == now.etag):
            continue
        old = seen.row.feature if seen and seen.round == view.round and seen.row else None
        if old and now and wkb_of(old.geometry) == wkb_of(now.geometry):
            continue
        if not old and (seen and seen.round == view.round or not _was_in_sight(view, now)):
            continue
        what = "deleted" if now is None else "moved or reshaped" if old else "added"
        sides = {BASE: side_of(old), THEIRS: side_of(now)}
        yield Finding(
            view.table.name,
            name,
            f"A colleague has {what} it, and it touches what you drew",
            {label: side and side | {"properties": {}} for label, side in sides.items()},
            view.table.crs,
            choices=(KEEP_MINE,),
            question=(view.table.name, name, now and wkb_of(now.geometry)),
        )


def _was_in_sight(view: View, feature: Feature | None) -> bool:
    shape = shape_of(wkb_of(feature.geometry) if feature else None)
    edges = ([min(max(edge, -1e9), 1e9) for edge in box] for box in view.looked)
    return any(shape.intersects(QgsRectangle(*box)) for box in edges)
