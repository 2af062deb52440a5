"""The merge of one feature, for the models of syncs. Every value that anyone enters is new."""

from typing import Any

Row = dict[str, Any] | None


def merge(base: Row, mine: Row, theirs: Row) -> tuple[bool, Row]:
    """Whether it must clash, and what it becomes if mine wins."""
    if not (base and mine and theirs):
        return theirs not in (base, mine), mine
    changes = {key: value for key, value in mine.items() if value != base.get(key)}
    return any(theirs.get(key) != base.get(key) for key in changes), theirs | changes
