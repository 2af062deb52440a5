"""What the panel lists, and shows on the map and by field: a change, a clash, or a reason for a refusal."""

from __future__ import annotations

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field, replace

from .client import Feature, FeatureId
from .client.values import Json

BASE, MINE, THEIRS = "Base", "Mine", "Theirs"
BEFORE, AFTER, MAP = "Before", "After", "On the map"
KEEP_MINE, KEEP_THEIRS, STRAIGHTEN = "Keep mine", "Keep theirs", "Save it simplified"
PART = "Part the ends"

Answers = Mapping[Hashable, str]  # By a finding's `question`.


@dataclass(frozen=True)
class Finding:
    collection: str
    id: FeatureId | None  # None for a new feature.
    text: str
    sides: dict[str, Json | None] = field(default_factory=dict)  # Each has "geometry" and "properties".
    crs: str | None = None  # None is longitude and latitude.
    contested: tuple[str, ...] = ()  # JSON Pointers.
    choices: tuple[str, ...] = ()
    question: Hashable = None  # It differs as soon as an answer would mean something else.
    pieces: tuple[Finding, ...] = ()  # Such as what splits and joins tie to it. They take its answer.

    def __eq__(self, other: object) -> bool:
        """Python takes 1 for true."""
        return (
            isinstance(other, Finding) and vars(self) == vars(other) and repr(self.sides) == repr(other.sides)
        )


def as_piece(finding: Finding) -> Finding:
    whose = " and ".join(label.lower() for label in (MINE, THEIRS) if finding.sides.get(label)) or "neither"
    return replace(finding, text=f"A piece of {whose}{', contested' * bool(finding.contested)}", choices=())


class Refusal(Exception):
    def __init__(self, text: str, findings: list[Finding] | None = None) -> None:
        super().__init__(text)
        self.findings = findings or []


def side_of(feature: Feature | None) -> Json | None:
    return None if feature is None else {"geometry": feature.geometry, "properties": feature.properties}


def named(pointers: tuple[str, ...]) -> str:
    """Such as "its shape, name"."""
    parts = (
        pointer.removeprefix("/properties/").replace("~1", "/").replace("~0", "~") for pointer in pointers
    )
    return ", ".join("its shape" if part == "/geometry" else part for part in parts if part)


def clash_told(mine: Json | None, theirs: Json | None, contested: tuple[str, ...]) -> str:
    if theirs is None:
        return "A colleague has deleted it"
    if mine is None:
        return "You have deleted it, and a colleague has changed it"
    if not contested:
        return "A colleague has reshaped or split it"
    return f"You have both changed {named(contested) or 'it'}"
