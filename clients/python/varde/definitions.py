"""What is done to a collection as a whole."""

from __future__ import annotations

import time
from collections.abc import Sequence
from typing import Literal
from urllib.parse import quote

from .errors import OutcomeUnknown
from .transport import Transport, Tries
from .values import Json


def _path_of(collection: str) -> str:
    return f"/collections/{quote(collection, safe='')}"


class Definitions:
    """Part of `Client`."""

    _transport: Transport

    def delete_collection(self, name: str) -> None:
        """With all its features. It can be undeleted for a day. With accounts it takes an admin."""
        self._transport.send("DELETE", _path_of(name)).checked()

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
        } | ({"joints": described["joints"]} if "joints" in described else {})

    def set_rules(
        self,
        collection: str,
        *,
        enforce: bool = True,
        schema: Json | None = None,
        no_overlap: bool | None = None,
        not_crossed_by: str | Sequence[str] | None = None,
        joints: str | Sequence[str] | None = None,
    ) -> None:
        """Makes a collection refuse what breaks its JSON Schema, is no valid geometry, or is in the way.

        `joints` names the collections, with itself, in which ends of lines that meet must go on meeting.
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
        if joints is not None:
            body["joints"] = [joints] if isinstance(joints, str) else list(joints)
        self._propose(collection, body)

    def set_schema(self, collection: str, schema: Json) -> None:
        """Its `default` and `x-varde-generated` are filled in from now on, whether or not it is enforced.

        It raises RuleBroken, changing nothing, if existing features have values that contradict them.
        """
        self._propose(collection, {"schema": schema})

    def filled_fields(self, collection: str) -> Json:
        """The value of each of its "defaults", and the kind of each field that is "generated"."""
        described = self._transport.send("GET", _path_of(collection)).checked()
        return {member: described.get(member, {}) for member in ("defaults", "generated")}

    def references(self, collection: str) -> Json:
        """By field, each with its `collection`, its `onDelete` and perhaps a `key`."""
        return self._transport.send("GET", _path_of(collection)).checked().get("references", {})

    def set_reference(
        self,
        collection: str,
        field: str,
        target: str,
        *,
        key: str | None = None,
        on_delete: Literal["refuse", "clear", "cascade"] = "refuse",
    ) -> None:
        """The field must be null or name a feature of `target`, by its id or by the unique field `key`.

        It waits until the features have been checked, and raises RuleBroken, changing nothing, for orphans.
        """
        reference = {"collection": target, "key": key, "onDelete": on_delete}
        self._propose(collection, {"references": {field: reference}})

    def drop_reference(self, collection: str, field: str) -> None:
        self._propose(collection, {"references": {field: None}})

    def indexes(self, collection: str) -> list[Json]:
        """Each with its `fields`, whether it is `unique`, its `state` and its `progress`."""
        return self._transport.send("GET", _path_of(collection)).checked().get("indexes", [])

    def set_indexes(self, collection: str, indexes: Sequence[Json]) -> None:
        """Replaces them all, such as with [{"fields": ["street", "number"], "unique": True}].

        It waits until the features have been checked against a new unique one, and raises RuleBroken,
        changing nothing, if some repeat a key.
        """
        self._propose(collection, {"indexes": list(indexes)})

    def _propose(self, collection: str, body: Json) -> None:
        path, tries = _path_of(collection), Tries()
        # Only a repeat of the request can tell the verdict: a description may be old, or another's.
        while (reply := self._transport.send("PATCH", path, body, tries=tries)).status == 202:
            tries.in_doubt = True
            try:
                with self._transport.following_restores():
                    self._await_check(path, reply.json["proposedRules"])
            except Exception as error:  # Also that of the program's function for tokens.
                detail = f"the check goes on, and the rules may come to stand: {error}"
                raise OutcomeUnknown("outcome-unknown", detail) from error
        reply.checked()

    def _await_check(self, path: str, asked: Json) -> None:
        proposed = asked
        while proposed == asked:
            time.sleep(0.5)
            proposed = self._transport.send("GET", path).checked().get("proposedRules", {})
