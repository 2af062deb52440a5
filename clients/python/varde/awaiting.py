"""The workspace in which a checkout's edits wait. A sync loses nothing that people do in it."""

import json
from hashlib import sha256
from typing import Any

from .differences import changed_paths
from .transport import Transport, next_cursor
from .values import Json


def _edits_in(change: Json) -> list[Any]:
    """Each changed path, with its value if it has one."""
    base, mine = (
        one and {"geometry": one["geometry"], "properties": one["properties"] or {}}
        for one in (change.get("base"), change.get("mine"))
    )
    edits = []
    for path in sorted(changed_paths(base, mine)):
        values: list[Any] = [mine]
        for key in path:
            values = [one[key] for one in values if key in one]
        edits.append([path, *values])
    return edits


def contents_of(transport: Transport, root: str) -> str | None:
    """A hash of what it would change, which a rebase leaves as it is. None if it is no longer open."""
    total, cursor = 0, None
    while True:
        reply = transport.send("GET", f"{root}/changes", query={"cursor": cursor})
        if reply.status in (404, 409, 410):
            return None
        page = reply.checked()
        for change in page["changes"]:
            text = json.dumps([change["collection"], change["id"], _edits_in(change)], sort_keys=True)
            total ^= int.from_bytes(sha256(text.encode()).digest()[:16], "little")
        if (cursor := next_cursor(page)) is None:
            return f"{total:x}"


def has_other_work(transport: Transport, about: Json, contents: str | None) -> bool:
    """Than the sync's own. Without its `contents`, as from 0.4.0, only a second author shows that."""
    if contents is None:
        return len(about.get("authors", ())) > 1
    return contents_of(transport, f"/workspaces/{about['id']}") != contents
