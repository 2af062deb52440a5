"""Snapshots that outlast the recent window."""

from __future__ import annotations

import warnings
from collections.abc import Callable
from contextlib import suppress

from .errors import NotFound, VardeError
from .transport import Transport
from .values import Json


class Pin:
    """Keeps `snapshot` readable until it is released, or for `seconds` after it was made or last renewed."""

    def __init__(self, transport: Transport, description: Json) -> None:
        self._transport = transport
        self.id: str = description["id"]
        self.snapshot: str = description["snapshot"]
        self.resume: str = description.get("resume", self.snapshot)  # The same, signed by the cluster.
        self.seconds: float = description["seconds"]

    def renew(self, seconds: float | None = None) -> None:
        """Starts its time again, by default as long as before. Raises NotFound if that had run out."""
        body = {} if seconds is None else {"seconds": seconds}
        self.seconds = self._transport.send("PATCH", f"/snapshots/{self.id}", body).checked()["seconds"]

    def release(self) -> None:
        with suppress(NotFound):
            self._transport.send("DELETE", f"/snapshots/{self.id}").checked()


def release_after_block(release: Callable[[], None]) -> None:
    """An error from here would be taken for the block's own, and say that its commits wrote nothing."""
    try:
        release()
    except VardeError as error:
        warnings.warn(f"a pin could not be released, and stays until it expires: {error}", stacklevel=3)
