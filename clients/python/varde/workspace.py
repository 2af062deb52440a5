"""Long edits."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal, TypeVar

from .errors import Conflict, NotFound, OutcomeUnknown, Unavailable, VardeError
from .joints import Parting, joint_headers
from .map import Map
from .transport import Transport, Tries, next_cursor
from .values import Clash, Feature, FeatureId, Json, Keep, Review, Ties

Resolver = Keep | Callable[[Clash], Keep]
_Item = TypeVar("_Item")

_COMMIT_PATIENCE_SECONDS = 600.0  # A large commit outlasts one request; repeating it waits for the same one.
_LONGEST_COMMIT_SECONDS = 3600.0


@dataclass(frozen=True)
class Difference:
    """A feature that a workspace has changed."""

    collection: str
    id: FeatureId
    change: Literal["inserted", "updated", "deleted"]
    base: Feature | None
    mine: Feature | None
    authors: tuple[str, ...] = ()  # The latest is last.
    ties: Ties | None = None

    @staticmethod
    def parse(json: Json) -> "Difference":
        base, mine = (Feature.parse(json[name]) if json[name] else None for name in ("base", "mine"))
        authors = tuple(json.get("authors", ()))
        return Difference(
            json["collection"], json["id"], json["change"], base, mine, authors, Ties.parse(json)
        )


class Differences(list[Difference]):
    """Every change of a workspace, as one account was shown them."""

    def __init__(self, differences: Iterable[Difference], shown: str) -> None:
        super().__init__(differences)
        self.shown = shown


class Workspace(Map):
    """The map at a base, with private edits on top. It lives on the server until committed or discarded."""

    def __init__(self, transport: Transport, description: Json, crs: str | None) -> None:
        self.id: str = description["id"]
        self.name: str = description["name"]
        self.owner: str | None = description.get("owner")
        self.overlaps: list[Json] | None = description.get("overlaps")  # Others in its area, as it opened.
        self._commit = Tries()
        self._landed = False
        super().__init__(transport, f"/workspaces/{self.id}", crs)

    @property
    def url(self) -> str:
        """A service address for QGIS or GDAL."""
        return self._transport.routes.choose(None) + self._root

    def describe(self) -> Json:
        """As it is now: its "state", "base", "reviewers", "editors" and more."""
        return self._transport.send("GET", self._root).checked()

    def share(self, *reviewers: str) -> None:
        """Lets just these accounts look, or with "*" every account. Their reads add no dependencies."""
        self._transport.send("PATCH", self._root, {"reviewers": list(reviewers)}).checked()

    def set_editors(self, *editors: str) -> None:
        """Lets just these accounts work in it beside the owner."""
        self._transport.send("PATCH", self._root, {"editors": list(editors)}).checked()

    def hand_over(self, owner: str) -> None:
        """The last owner stays as an editor."""
        self.owner = self._transport.send("PATCH", self._root, {"owner": owner}).checked()["owner"]

    def changes(self) -> Differences:
        """How it differs from its base."""
        changes, last_page = self._listing("changes", Difference.parse)
        return Differences(changes, last_page["shown"])

    def approve(self, changes: Differences) -> None:
        """Fails with the code "stale" if the workspace has changed since they were listed."""
        self._transport.send("POST", f"{self._root}/approval", {"shown": changes.shown}).checked()

    def withdraw_approval(self) -> None:
        self._transport.send("DELETE", f"{self._root}/approval").checked()

    def approved_by(self) -> str | None:
        """Who has approved its changes as they are now."""
        approver: str | None = self.describe().get("approvedBy")
        return approver

    def violations(self) -> list[Json]:
        """What the rules would refuse, as in RuleBroken."""
        return list(self._transport.send("GET", f"{self._root}/violations").checked()["violations"])

    def conflicts(self) -> Review:
        clashes, last_page = self._listing("conflicts", Clash.parse)
        return Review(last_page["upTo"], clashes)

    def rebase(self, review: Review, resolve: Resolver, *, exact: bool = False) -> str:
        """Answers the review's clashes, and returns the new base. Later clashes stay pending.

        "merge" keeps both sides' changes, and raises Conflict if any is contested. "mine" lets my change win
        a contest. "theirs" drops all my changes to the feature. With `exact`, an answer is refused if its
        feature has been written in the workspace since the review.
        """
        body: Json = {"upTo": review.up_to} | ({"exact": True} if exact else {})
        if isinstance(resolve, str):
            body["others"] = resolve
        else:
            body["resolve"] = [
                {"collection": clash.collection, "id": clash.id, "keep": resolve(clash)}
                for clash in review.clashes
            ]
        query = {"crs": self._wire_crs}
        reply = self._transport.send("POST", f"{self._root}/rebase", body, query=query)
        return str(reply.checked()["base"])

    def hold(self) -> float:
        """Makes clashing writes wait, and returns for how many seconds. Raises Unavailable if refused."""
        return float(self._transport.send("POST", f"{self._root}/hold", patience=0).checked()["seconds"])

    def release(self) -> None:
        self._transport.send("DELETE", f"{self._root}/hold").checked()

    def commit(
        self, message: str = "", *, shown: Differences | None = None, part_ends: Parting = False
    ) -> str:
        """Returns the commit's timestamp, also when repeated. Conflict leaves the workspace intact.

        It raises Stale if the changes are no longer those that were `shown`.
        """
        body = ({"message": message} if message else {}) | ({} if shown is None else {"shown": shown.shown})
        if (
            not self._commit.in_doubt
        ):  # Or its key must stay, so that no unanswered try lands after a refusal.
            self._commit = Tries()
        reply = self._transport.send(
            "POST",
            f"{self._root}/commit",
            body or None,
            query={"crs": self._wire_crs},
            headers=joint_headers(part_ends),
            tries=self._commit,
            needs_news=not self._landed,
            patience=_COMMIT_PATIENCE_SECONDS,
            grows_to=_LONGEST_COMMIT_SECONDS,
        )
        self._landed |= reply.status == 200
        return str(reply.checked()["commit"])

    def land(
        self, resolve: Resolver, *, rebases: int = 10, message: str = "", part_ends: Parting = False
    ) -> str:
        """Commits, answering clashes with `resolve` until none is left.

        The first round blocks nobody, so `resolve` may take its time over the backlog. Later rounds take
        a hold, so that a busy area cannot outrun them.
        Answering a contested clash with "merge" raises Conflict.
        """
        try:
            for done in range(rebases):
                with suppress(Conflict):
                    return self.commit(message, part_ends=part_ends)
                if done > 0:
                    with suppress(Unavailable, OutcomeUnknown, Conflict):
                        self.hold()
                # After either error, the next round is shown whatever is still unanswered.
                try:
                    review = self.conflicts()
                    self.rebase(review, resolve)
                except Conflict as refusal:
                    if refusal.up_to == review.up_to:  # Nothing is new, so the answers themselves fall short.
                        raise
                except OutcomeUnknown:
                    pass
            return self.commit(message, part_ends=part_ends)
        except Exception:
            with suppress(VardeError):
                self.release()
            raise

    def discard(self) -> None:
        """Raises NotFound if it has been committed, unless commit() or land() has told so."""
        try:
            self._transport.send("DELETE", self._root).checked()
        except NotFound:
            with self._transport.following_restores():
                if (
                    not self._landed
                    and self._transport.send("GET", self._root).json.get("state") == "committed"
                ):
                    raise

    def _listing(self, name: str, parse: Callable[[Json], _Item]) -> tuple[list[_Item], Json]:
        items: list[_Item] = []
        cursor = None
        while True:
            query = {"cursor": cursor, "crs": self._wire_crs}
            page = self._transport.send("GET", f"{self._root}/{name}", query=query).checked()
            items += map(parse, page[name])
            if (cursor := next_cursor(page)) is None:
                return items, page
