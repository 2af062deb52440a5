"""What is done to a collection as a whole."""

from __future__ import annotations

import time
import uuid
from collections.abc import Sequence
from urllib.parse import quote

from .errors import error_of
from .transport import Transport
from .values import Json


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

    def require_approval(self, collection: str, required: bool = True) -> None:
        """It then changes only through workspaces that a second editor has approved."""
        self._transport.send("PATCH", _path_of(collection), {"requireApproval": required}).checked()

    def rules(self, collection: str) -> Json:
        """Those that stand, as the keywords of `set_rules`."""
        described = self._transport.send("GET", _path_of(collection)).checked()
        return {
            "enforce": described.get("enforce", False),
            "no_overlap": described.get("noOverlap", False),
            "not_crossed_by": described.get("notCrossedBy", []),
        }

    def set_rules(
        self,
        collection: str,
        *,
        enforce: bool = True,
        schema: Json | None = None,
        no_overlap: bool | None = None,
        not_crossed_by: str | Sequence[str] | None = None,
    ) -> None:
        """Makes a collection refuse what breaks its JSON Schema, is no valid geometry, or is in the way.

        What is left out stays as it was, and `enforce=False` ends every rule. It waits until the existing
        features have been checked, and raises RuleBroken, changing nothing, if some are against it.
        """
        crossers = [not_crossed_by] if isinstance(not_crossed_by, str) else not_crossed_by
        body = {
            "enforce": enforce,
            "schema": schema,
            "noOverlap": no_overlap,
            "notCrossedBy": None if crossers is None else list(crossers),
        }
        described = self._transport.send("PATCH", _path_of(collection), body).checked()
        while described.get("proposedRules", {}).get("state") == "checking":
            time.sleep(0.5)
            described = self._transport.send("GET", _path_of(collection)).checked()
        if "proposedRules" in described:
            violations = described["proposedRules"]["violations"]
            raise error_of(
                422, {"code": "unprocessable", "detail": violations[0]["detail"], "violations": violations}
            )
