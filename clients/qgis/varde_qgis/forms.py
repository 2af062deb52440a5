"""What a field's schema makes of its place in QGIS's forms. The server still checks every save."""

from __future__ import annotations

import uuid
from typing import Any

from qgis.core import Qgis, QgsEditorWidgetSetup, QgsExpression, QgsField, QgsFieldConstraints
from qgis.core import QgsValueMapFieldFormatter as ValueMap

from .client.columns import as_text
from .client.values import Json

MARK = int(
    Qgis.FieldMetadataProperty.CustomProperty
)  # On the id field: it tells one layer's from all others.
GENERATED = "x-varde-generated"
_GENERATED = {
    "uuid": "Varde gives a new feature its UUID",
    "modified": "Varde notes the time of each save",
    "author": "Varde notes who has saved it",
    "length": "Varde measures the length at each save",
    "area": "Varde measures the area at each save",
}
_LIMITS = {
    "minimum": "{} >= {}",
    "maximum": "{} <= {}",
    "exclusiveMinimum": "{} > {}",
    "exclusiveMaximum": "{} < {}",
    "minLength": "length({}) >= {}",
    "maxLength": "length({}) <= {}",
}


def labelled_codes(definition: Json) -> dict[str, tuple[Any, str]]:
    """Each code with its label, by the text that a drop-down list gives for it."""
    codes = [(code, code) for code in definition.get("enum", ())]
    if definition.get("type") == "boolean":
        codes = [(True, True), (False, False)]  # A tick box would make a missing value false.
    labelled = [one for one in definition.get("oneOf", ()) if isinstance(one, dict) and "const" in one]
    codes += [(one["const"], one.get("title", one["const"])) for one in labelled]
    return {as_text(code): (code, as_text(label)) for code, label in codes if code is not None}


def _constraints(field: QgsField, definition: Json, is_required: bool) -> QgsFieldConstraints:
    constraints = QgsFieldConstraints()
    if is_required and "null" not in definition.get("type", ()):
        constraints.setConstraint(
            QgsFieldConstraints.Constraint.ConstraintNotNull,
            QgsFieldConstraints.ConstraintOrigin.ConstraintOriginProvider,
        )
    name = QgsExpression.quotedColumnRef(field.name())
    limits = " AND ".join(
        test.format(name, definition[word])
        for word, test in _LIMITS.items()
        if type(definition.get(word)) in (int, float)
    )
    if limits:
        constraints.setConstraintExpression(f"{name} IS NULL OR ({limits})", limits)
        constraints.setConstraint(
            QgsFieldConstraints.Constraint.ConstraintExpression,
            QgsFieldConstraints.ConstraintOrigin.ConstraintOriginProvider,
        )
    return constraints


def furnish(field: QgsField, definition: Json, is_required: bool, is_key: bool) -> QgsField:
    generated = _GENERATED.get(str(definition.get(GENERATED)))
    field.setAlias(as_text(definition.get("title", "")))
    field.setComment(as_text(definition.get("description", generated or "")))
    field.setReadOnly(definition.get("readOnly") is True)
    field.setConstraints(_constraints(field, definition, is_required and not generated))
    if generated:  # A copy or a piece gets its own.
        field.setSplitPolicy(Qgis.FieldDomainSplitPolicy.UnsetField)
    if "default" in definition:  # Or QGIS would give a merged feature the default.
        field.setMergePolicy(Qgis.FieldDomainMergePolicy.LargestGeometry)
    if is_key or generated:
        field.setDuplicatePolicy(Qgis.FieldDuplicatePolicy.UnsetField)
    if codes := labelled_codes(definition):
        choices = [{label: text} for text, (_, label) in codes.items()]
        empty = [] if is_required else [{"<NULL>": ValueMap.NULL_VALUE}]
        field.setEditorWidgetSetup(QgsEditorWidgetSetup("ValueMap", {"map": empty + choices}))
    elif not field.isDateOrTime():  # A spin box would round.
        field.setEditorWidgetSetup(QgsEditorWidgetSetup("TextEdit", {}))
    return field


def furnish_id(field: QgsField, is_chosen: bool) -> QgsField:
    """The piece of a split keeps the id until it is saved, which tells what it was cut from."""
    field.setMetadata(MARK, uuid.uuid4().hex)
    field.setReadOnly(not is_chosen)
    field.setDuplicatePolicy(Qgis.FieldDuplicatePolicy.UnsetField)
    field.setComment("Leave it empty for a random one" if is_chosen else "Varde gives a new feature its id")
    return field
