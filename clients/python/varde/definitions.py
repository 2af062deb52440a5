"""What is done to a collection as a whole."""

from __future__ import annotations

import uuid
from urllib.parse import quote

from .transport import Transport


def _path_of(collection: str) -> str:
    return f"/collections/{quote(collection, safe='')}"


class Definitions:
    """Part of `Client`."""

    _transport: Transport

    def delete_collection(self, name: str) -> None:
        """For good, with all its features and their history. With accounts it takes an admin."""
        self._transport.send(
            "DELETE", _path_of(name), headers={"Idempotency-Key": uuid.uuid4().hex}
        ).checked()
