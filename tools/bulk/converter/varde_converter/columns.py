"""The columns of an exported table, with names that its format allows."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property

from varde.columns import Column, Kind, free_name

from .library import ETAG_FIELD, ID_FIELD, Json, note, to_json
from .survey import Survey


@dataclass
class Field:
    name: str  # In the file.
    key: str | None  # Among the properties. The fields of the id and the etag have none.
    column: Column
    as_text: bool = False  # Whether the format lacks its type.

    @cached_property
    def kind(self) -> Kind:
        return self.column.kind()

    def value_in(self, feature: Json) -> Json:
        if self.key is None:
            return feature.get("id" if self.name == ID_FIELD else "etag")
        return feature["properties"].get(self.key)


def plan_fields(
    survey: Survey, reserved: Iterable[str] = (), length: int | None = None, clean: Callable[[str], str] = str
) -> list[Field]:
    taken = {ID_FIELD, ETAG_FIELD, *reserved}
    # Names that are allowed as they are come first, so that no changed name takes one of them.
    order = sorted(survey.columns, key=lambda key: clean(key).encode()[:length] != key.encode())
    names = {key: free_name(clean(key) or "field", taken, length) for key in order}
    fields = [Field(names[key], key, column) for key, column in survey.columns.items()]
    return [Field(ID_FIELD, None, survey.ids), *fields, Field(ETAG_FIELD, None, survey.etags)]


def renamed(fields: list[Field]) -> dict[str, str]:
    return {field.name: field.key for field in fields if field.key is not None and field.key != field.name}


def note_renamed(fields: list[Field]) -> None:
    for name, key in renamed(fields).items():
        note(f"the property {to_json(key)} is called {to_json(name)} in this file")
