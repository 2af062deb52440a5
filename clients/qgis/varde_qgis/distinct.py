"""A field's different values in a large layer, as a style by categories needs them.

The server is asked for features with a value that is not known yet, until there are none.
"""

from __future__ import annotations

from functools import partial
from typing import Any

from qgis.core import QgsExpression

from .filters import Cql, compiled, quoted_name
from .view import View
from .waiting import wait

_PAGE = 2000


def distinct_values(view: View, index: int, subset: Cql, limit: int) -> list[Any] | None:
    """None where the server's equality is not QGIS's, or the values are too many."""
    table = view.table
    column = table.columns[index - 1]
    name, field = quoted_name(column.name), QgsExpression.quotedColumnRef(column.name)

    def values_where(test: str, most: int) -> list[Any]:
        cql = subset.both(Cql(test)).text
        search = partial(
            view.map.search, table.name, filter=cql, properties=[column.name], limit=most, track=False
        )
        found = wait(f"Listing the values of {column.name}", search)
        return [column.shown(feature.properties.get(column.name)) for feature in found]

    if not (subset.is_exact and compiled(QgsExpression(f"{field} IS NULL"), table).is_exact):
        return None
    known: dict[Any, None] = {}
    test = f"{name} IS NOT NULL"
    while not 0 <= limit <= len(known) and (values := values_where(test, _PAGE)):
        if column.kind not in ("string", "integer", "number") or known.keys() >= set(values):
            return None
        known |= dict.fromkeys(values)
        among = compiled(
            QgsExpression(f"{field} IN ({','.join(map(QgsExpression.quotedValue, known))})"), table
        )
        if not among.is_exact:
            return None
        test = f"({name} IS NOT NULL AND (NOT {among.text} OR ({name} = {name}) IS NULL))"
    return [*known, *values_where(f"{name} IS NULL", 1)][: None if limit < 0 else limit]
