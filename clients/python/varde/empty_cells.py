"""A new row's empty cells are sent as absent. The cluster is told their columns, so that a field which may be
null does not get its default. A field that has no column still does."""

from collections.abc import Iterable
from urllib.parse import quote

from .exchange import Edit
from .transport import Transport
from .values import Json

_LONGEST_HEADER = 2000  # It shares 8 KB with others.


def _spelt(columns: Iterable[tuple[str, str]]) -> str:
    return ",".join(f"{quote(collection, safe='')}/{quote(key, safe='')}" for collection, key in columns)


def empty_header(transport: Transport, layers: Json, edits: Iterable[Edit]) -> dict[str, str]:
    keys = {name: {key for key, _ in about["columns"].values()} for name, about in layers.items()}
    empty: dict[str, set[str]] = {}
    for edit in edits:
        if edit.mine and not edit.base:
            empty.setdefault(edit.collection, set()).update(
                keys[edit.collection] - edit.mine["properties"].keys()
            )
    columns = sorted((collection, key) for collection in empty for key in empty[collection])
    if len(_spelt(columns)) > _LONGEST_HEADER:
        defaults = {collection: _defaults_of(transport, collection) for collection in empty}
        columns = [(collection, key) for collection, key in columns if key in defaults[collection]]
    return {"Varde-Empty": _spelt(columns)} if columns else {}


def _defaults_of(transport: Transport, collection: str) -> Json:
    reply = transport.send("GET", f"/collections/{quote(collection, safe='')}", lists_nodes=False)
    return {} if reply.status in (404, 410) else dict(reply.checked().get("defaults", {}))
