"""Turns what QGIS has buffered for a layer into edits of whole features, and those into writes."""

from __future__ import annotations

import secrets
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from qgis.core import QgsFeature, QgsGeometry, QgsVectorLayer

from .client import Feature, FeatureId
from .client.cells import wkb_of
from .client.differences import Path, changed_keys, changed_paths, with_changes
from .client.values import Json
from .findings import MINE, STRAIGHTEN, Answers, Finding, Refusal, side_of
from .rows import shape_of
from .table import NeedsSimplifying, Unstorable, as_geojson, is_null
from .view import View


@dataclass
class Buffer:
    """By QGIS's numbers, which for new features are provisional and negative."""

    values: Mapping[int, Mapping[int, Any]] = field(default_factory=dict)
    shapes: Mapping[int, QgsGeometry] = field(default_factory=dict)
    deleted: frozenset[int] = frozenset()
    added: Mapping[int, QgsFeature] = field(default_factory=dict)
    typed: Mapping[int, set[int]] = field(default_factory=dict)  # The fields that were set in a new feature.
    shown: Mapping[int, Mapping[int, Any]] = field(default_factory=dict)  # What was typed over in a form.
    cut: frozenset[int] = frozenset()  # The new features that came in one command with a reshaping.
    merged_into: Mapping[int, int] = field(default_factory=dict)  # By the features that merges have deleted.
    originals: Mapping[int, int] = field(default_factory=dict)  # Of those of them that were unsaved pieces.

    @staticmethod
    def of(layer: QgsVectorLayer | None) -> Buffer:
        if layer is None or (own := layer.editBuffer()) is None:
            return Buffer()
        added = dict(sorted(own.addedFeatures().items(), reverse=True))
        return Buffer(
            own.changedAttributeValues(), own.changedGeometries(), frozenset(own.deletedFeatureIds()), added
        )

    @staticmethod
    def adding(layer: QgsVectorLayer | None, features: list[QgsFeature]) -> Buffer:
        """Those that a script gives straight to the provider have no numbers yet."""
        added = {feature.id(): feature for feature in features}
        if added.keys() != Buffer.of(layer).added.keys():
            added = {-(1 << 40) - place: feature for place, feature in enumerate(features)}
        return Buffer(added=added)

    @cached_property
    def _parts(self) -> tuple[Any, ...]:
        shapes = {number: shape.asWkb() for number, shape in self.shapes.items()}
        added = {number: feature.geometry().asWkb() for number, feature in self.added.items()}
        return self.values, shapes, self.deleted, added

    @property
    def is_empty(self) -> bool:
        return not (self.values or self.shapes or self.deleted or self.added)

    def holds(self, part: Buffer) -> bool:
        return all(not its or its == own for its, own in zip(part._parts, self._parts, strict=True))


@dataclass(eq=False)
class Edit:
    """Its versions have "geometry" and "properties". They are None where the feature does not exist."""

    view: View
    number: int
    id: FeatureId | None = None
    etag: str | None = None  # Of `base`.
    base: Json | None = None
    mine: Json | None = None
    first: Json | None = None  # What the user began from,
    drawn: Json | None = None  # and what QGIS shows. Unlike the two above, no merge changes these.
    touched: list[Path] = field(default_factory=list)  # What the user has set, even to what `base` has.
    is_outdated: bool = False  # The user may have been shown a later version than `base`.
    knows_base: bool = True  # Otherwise only its ETag is known.
    cut_from: int | None = None  # The number of the feature whose id a piece carries.
    has_original: bool = False  # It is new, and has come with another's id.
    is_unrelated: bool = False  # To what the same save deletes.
    is_tangled: bool = False  # Splits and merges have both made it, so only its shape tells its sources.
    split_from: Edit | None = None
    joined_from: list[Edit] = field(default_factory=list)
    _wkbs: dict[int, tuple[Json | None, bytes]] = field(default_factory=dict)

    @property
    def collection(self) -> str:
        return self.view.table.name

    @property
    def is_moved(self) -> bool:
        old, new = (side and side["geometry"] for side in (self.base, self.mine))
        return old is not new and self.wkb(old) != self.wkb(new)

    def wkb(self, geometry: Json | None) -> bytes:
        """Of one of its versions. A save asks often."""
        if id(geometry) not in self._wkbs:
            self._wkbs[id(geometry)] = geometry, wkb_of(geometry)
        return self._wkbs[id(geometry)][1]

    def finding(self, text: str, **others: Any) -> Finding:
        others.setdefault("sides", {MINE: self.mine or self.base})
        return Finding(self.collection, self.id, text, crs=self.view.table.crs, **others)

    def write(self) -> Json | None:
        """For a transaction. None if it changes nothing."""
        if (write := self._plain_write()) is None or self.mine is None:
            return write
        return write | self.sources()

    def sources(self) -> Json:
        if self.is_tangled:
            return {}
        joined = [other.id for other in self.joined_from if other.base and not other.mine]
        if (source := self.split_from) and source.base and source.is_moved:
            if joined in ([], [source.id]):
                return {"splitFrom": source.id}
            joined = list(dict.fromkeys([source.id, *joined]))
        return {"joinedFrom": joined} if joined or self.is_unrelated else {}

    def _plain_write(self) -> Json | None:
        base, mine = self.base, self.mine
        about: Json = {"collection": self.collection}
        if base is None:
            return mine and {"op": "insert", **about, "feature": {"type": "Feature", "id": self.id, **mine}}
        about |= {"id": self.id, "ifMatch": self.etag}
        if mine is None:
            return {"op": "delete", **about}
        values = {key: mine["properties"].get(key) for key in changed_keys(base, mine)}
        if any(isinstance(value, dict) for value in values.values()):  # A patch would merge it with the old.
            return {"op": "replace", **about, "feature": {"type": "Feature", "id": self.id, **mine}}
        patch = ({"properties": values} if values else {}) | (
            {"geometry": mine["geometry"]} if self.is_moved else {}
        )
        return {"op": "update", **about, "patch": patch} if patch else None


def shape_of_side(side: Json | None) -> QgsGeometry:
    return shape_of(wkb_of(side["geometry"]) if side else None)


def edits_of(view: View, buffer: Buffer, arrived: Mapping[int, Edit], answers: Answers) -> list[Edit]:
    """Raises a Refusal that lists all that cannot be stored."""
    edits = _with_bases(view, sorted({*buffer.values, *buffer.shapes, *buffer.deleted}))
    edits += [Edit(view, number) for number in buffer.added]
    findings = []
    for edit in edits:
        added = buffer.added.get(edit.number)
        shape = buffer.shapes.get(edit.number) if added is None else added.geometry()
        question = (edit.collection, edit.number, STRAIGHTEN)
        try:
            if added is not None:
                _insert(edit, added, edit.number in buffer.cut, question in answers)
                edit.touched = [
                    ["properties", view.table.fields[at].name()] for at in buffer.typed.get(edit.number, ())
                ]
            elif edit.number not in buffer.deleted:
                _update(edit, buffer.values.get(edit.number, {}), shape, question in answers)
                if typed_over := buffer.shown.get(edit.number):
                    _rest_on(edit, typed_over)
        except Unstorable as error:
            can_simplify = isinstance(error, NeedsSimplifying)
            shown = (
                {"geometry": as_geojson(shape, None, True), "properties": {}} if can_simplify else edit.base
            )
            choices = (STRAIGHTEN,) * can_simplify
            findings.append(edit.finding(str(error), sides={MINE: shown}, choices=choices, question=question))
        edit.drawn = edit.mine
    if findings:
        raise Refusal(
            f"A feature of {view.table.name} cannot be saved as it is. {findings[0].text}.", findings
        )
    return _after(arrived, edits)


def _with_bases(view: View, numbers: list[int]) -> list[Edit]:
    edits, unknown = [], []
    for number in numbers:
        if (id := view.numbers.id(number)) is None:
            raise Refusal(f"{view.table.name} has no feature with the number {number}.")
        edits.append(edit := Edit(view, number, id))
        if seen := view.seen.get(number):
            edit.etag, edit.is_outdated = seen.etag, bool(seen.later)
            edit.base = edit.first = side_of(seen.row.feature) if seen.row else None
        if edit.base is None:
            unknown.append((edit, id))
    found = (feature for batch in view.read([id for _, id in unknown]) for feature in batch)
    for (edit, _), feature in zip(unknown, found, strict=True):
        edit.base = edit.first = side_of(feature) or {"geometry": None, "properties": {}}
        if feature is None or edit.etag not in (None, feature.etag):
            edit.knows_base, edit.is_outdated = False, True
        else:
            edit.etag = feature.etag
    return edits


def _update(edit: Edit, values: Mapping[int, Any], shape: QgsGeometry | None, simplify: bool) -> None:
    assert edit.base is not None
    columns, geometry, properties = (
        edit.view.table.columns,
        edit.base["geometry"],
        dict(edit.base["properties"]),
    )
    # Where users cannot type an id, only a merge can have copied another's.
    if edit.view.table.has_client_ids and values.get(0, str(edit.id)) != str(edit.id):
        raise Unstorable("Its id cannot be changed")
    for index, value in values.items():
        if 0 < index <= len(columns):
            column = columns[index - 1]
            edit.touched.append(["properties", column.name])
            if (stored := column.stored(value, properties.get(column.name))) is not None:
                properties[column.name] = stored
            elif properties.get(column.name) is not None:
                del properties[column.name]
    if shape is not None:
        edit.touched.append(["geometry"])
        geometry = _geometry(edit, shape, geometry, simplify)
    edit.mine = {"geometry": geometry, "properties": properties}


def _geometry(edit: Edit, shape: QgsGeometry, old: Json | None, simplify: bool) -> Json | None:
    new = as_geojson(shape, old, simplify)
    if not simplify:
        edit.view.table.check_heights(old, new)
    return new


def _rest_on(edit: Edit, shown: Mapping[int, Any]) -> None:
    """A form keeps the values that it opened with, also when the layer has moved on to a later version."""
    assert edit.base is not None
    properties = dict(edit.base["properties"])
    for index, value in shown.items():
        column = edit.view.table.columns[index - 1]
        if index > 0 and ["properties", column.name] in edit.touched:
            properties[column.name] = column.stored(value, properties.get(column.name))
    if changed_keys(edit.base, base := edit.base | {"properties": properties}):
        edit.base, edit.is_outdated = base, True


def _insert(edit: Edit, added: QgsFeature, is_cut: bool, simplify: bool) -> None:
    """A piece or a copy gets its original's values as they are stored, and not as QGIS has shown them."""
    view, table = edit.view, edit.view.table
    named, *values = added.attributes() or [None]
    name = "" if is_null(named) else str(named)
    number = view.numbers.find(name)
    edit.has_original = number is not None
    seen, edit.cut_from = view.seen.get(number or 0), number if is_cut else None
    original = seen.row.feature if seen and seen.row else Feature("", None, {})
    properties = dict(original.properties)
    for column, value in zip(table.columns, values, strict=False):
        stored = column.stored(value, properties.get(column.name))
        # The server gives a default to a field that is left out.
        if stored is None and not (
            "default" in column.definition and "null" in column.definition.get("type", ())
        ):
            properties.pop(column.name, None)
        else:
            properties[column.name] = stored
    edit.mine = {
        "geometry": _geometry(edit, added.geometry(), original.geometry, simplify),
        "properties": properties,
    }
    if table.has_client_ids:
        is_number = not table.has_text_ids and name.isascii() and name.isdigit() and len(name) < 19
        edit.id = int(name) if is_number and name == str(int(name)) else name or random_id(view)


def random_id(view: View) -> FeatureId:
    """Above any that a file is likely to have, and exact in JavaScript."""
    number = 1 << 52 | secrets.randbits(52)
    return str(number) if view.table.has_text_ids else number


def _after(arrived: Mapping[int, Edit], edits: list[Edit]) -> list[Edit]:
    """Only what the user has done since a save that has arrived, which includes undoing some of it."""
    numbers = {edit.number for edit in edits}
    undone = [
        Edit(old.view, n, first=old.first, drawn=old.first) for n, old in arrived.items() if n not in numbers
    ]
    for edit in (*edits, *undone):
        if old := arrived.get(edit.number):
            edit.id, edit.etag, edit.base = old.id, old.etag, old.mine
            edit.mine = with_changes(old.mine, old.drawn, edit.drawn)
            edit.touched = changed_paths(edit.base, edit.mine)
            edit.is_outdated, edit.knows_base, edit.cut_from = False, True, None
    return [*edits, *undone]
