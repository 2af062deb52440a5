"""The workspace in which a checkout's edits wait. A sync loses nothing that people do in it."""

from hashlib import sha256

from .columns import to_json
from .transport import Transport, next_cursor
from .values import Json


def contents_of(transport: Transport, root: str) -> str | None:
    """A hash of what it would store. None if it is no longer open."""
    total, cursor = 0, None
    while True:
        reply = transport.send("GET", f"{root}/changes", query={"cursor": cursor})
        if reply.status in (404, 409, 410):
            return None
        page = reply.checked()
        for change in page["changes"]:
            mine = change.get("mine") or {}
            text = to_json([change["collection"], change["id"], mine.get("geometry"), mine.get("properties")])
            total ^= int.from_bytes(sha256(text.encode()).digest()[:16], "little")
        if (cursor := next_cursor(page)) is None:
            return f"{total:x}"


def has_other_work(transport: Transport, about: Json, contents: str | None) -> bool:
    """Than the sync's own. Without its `contents`, as from 0.4.0, only a second author shows that."""
    if contents is None:
        return len(about.get("authors", ())) > 1
    return contents_of(transport, f"/workspaces/{about['id']}") != contents
