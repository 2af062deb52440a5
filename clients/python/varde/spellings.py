"""What a cell stands for where its column lacks the type of its values, in an export or a checkout.

Whoever writes the column records its spellings. A cell is read by those alone, never by what it looks like.
"""

import math
import re
from collections.abc import Collection
from typing import Any

from .columns import json_or_text, to_json

Spellings = Collection[str]

_NAMES = {type(None): "null", bool: "boolean", int: "number", float: "number", list: "list", dict: "object"}

# Any value is JSON there, so text that would look like some has quotes.
MIXED: Spellings = frozenset({*_NAMES.values(), "quoted"})
JSON: Spellings = frozenset({*MIXED, "numeral"})  # A number may also be spelt as we never do, like 7.10.
BITS: Spellings = ("bit",)  # Truth values are 0 and 1.

_DEEPEST = 64  # The map takes no properties that are nested further.
_SURROGATE = re.compile(r"[\ud800-\udfff]")


def _spelling_of(cell: str) -> tuple[str, Any]:
    value = json_or_text(cell)
    return "plain" if value is cell else _NAMES.get(type(value), "quoted"), value


class Found:
    """The spellings of a column that has text as it is, and other values as JSON."""

    def __init__(self) -> None:
        self._spelt: set[str] = set()
        self._mimicked: set[str] = set()

    def add(self, value: Any) -> None:
        if isinstance(value, str):
            cell = value.strip()  # A Shapefile loses the spaces round it.
            if (meant := value_of(cell, MIXED)) is not cell:
                self._mimicked.add(_NAMES.get(type(meant), "quoted"))
        elif value is not None:
            self._spelt.add(_NAMES[type(value)])

    def spellings(self) -> list[str]:
        """One by which some text would be misread tells nothing."""
        return sorted(self._spelt - self._mimicked)


def _is_storable(value: Any, depth: int = 0) -> bool:
    """Python also reads JSON that no feature can have, such as 3E501."""
    if isinstance(value, list | dict):
        parts = [*value, *value.values()] if isinstance(value, dict) else value
        return depth < _DEEPEST and all(_is_storable(part, depth + 1) for part in parts)
    if isinstance(value, str):
        return not _SURROGATE.search(value)
    if isinstance(value, float):
        return math.isfinite(value)
    return value is None or -(1 << 63) <= value < 1 << 64


def value_of(cell: Any, spellings: Spellings) -> Any:
    if not isinstance(cell, str):
        return bool(cell) if "bit" in spellings and cell in (0, 1) else cell
    spelling, value = _spelling_of(cell)
    if spelling not in spellings:
        return cell
    if "numeral" in spellings:  # The column is declared as JSON, so what the map cannot hold is refused.
        return value
    return value if _is_storable(value) and (spelling != "number" or cell == to_json(value)) else cell


def json_cell(value: Any) -> str:
    """For a column with the spellings of JSON. GDAL would end plain text at a NUL."""
    if isinstance(value, str) and "\0" not in value and _spelling_of(value)[0] == "plain":
        return value
    return to_json(value)
