"""Holds the columns of an edited export to those that it was given, which its base has recorded."""

from varde.spellings import Spellings, value_of

from .library import ID_FIELD, Json, Refusal, excerpt

# Each column's type by its name, spelled as in a .csvt file. It is empty where each cell has its own.
Columns = dict[str, str]
Spelt = dict[str, Spellings]  # Of the columns that lack the type of their values.

# Changes of type that keep every value. A Shapefile's integers change type with their column's width.
_HARMLESS = {("Integer", "Integer64"), ("Integer", "Real")}


def check_columns(found: Columns, exported: Columns, numbers_rows: bool) -> None:
    if ID_FIELD not in found and (ID_FIELD in exported or numbers_rows):
        raise Refusal(
            f"the export has lost its column {ID_FIELD}, so nothing says which features its rows are. "
            "Put that back, or export again and repeat the edits"
        )
    retyped = [
        f"{excerpt(name)} from {was} to {found[name]}"
        for name, was in exported.items()
        if found.get(name, was) != was and (was, found[name]) not in _HARMLESS
    ]
    if retyped:
        raise Refusal(
            "columns have changed type since the export, which may have changed values that nobody edited: "
            f"{', '.join(retyped)}. Give them their types back, or drop them, which leaves them as the map "
            "has them"
        )


def as_meant(record: Json | Refusal, spelt: Spelt) -> Json | Refusal:
    if not spelt or isinstance(record, Refusal):
        return record
    cells = record["properties"]
    meant = {name: value_of(cells[name], spellings) for name, spellings in spelt.items() if name in cells}
    return record | {"properties": cells | meant}
