"""After any of these but OutcomeUnknown, the request wrote nothing."""

from collections.abc import Callable

from .values import Clash, Commit, Json


class VardeError(Exception):
    def __init__(self, code: str, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class NotFound(VardeError):
    pass


class HistoryGone(VardeError):
    pass


class Stale(VardeError):
    """A feature has been written since the ETag in `if_match`."""

    writes: list[Json]  # Of a transaction: each "write", with its "collection", "id" and present "etag".


class Unavailable(VardeError):
    pass


class OutcomeUnknown(VardeError):
    """It may have happened. For a transaction, `retry()` finds out, and applies it at most once."""

    retry: Callable[[], Commit] | None = None


class Conflict(VardeError):
    clashes: list[Clash]  # For a workspace, the first page of them.
    up_to: str | None  # For a workspace, the listing that they belong to.
    incomplete: bool  # An old read of many features has changed in ways that cannot be listed.


class RuleBroken(VardeError):
    violations: list[Json]  # Each names its "collection", "id", "field" and "rule". Up to 100.


def error_of(status: int, problem: Json) -> VardeError:
    code, detail = problem.get("code", str(status)), problem.get("detail", "the reply gives no reason")
    if code == "conflict":
        conflict = Conflict(code, detail)
        conflict.clashes = [Clash.parse(clash) for clash in problem.get("conflicts", [])]
        conflict.up_to = problem.get("upTo")
        conflict.incomplete = problem.get("incomplete", False)
        return conflict
    if "violations" in problem:
        broken = RuleBroken(code, detail)
        broken.violations = problem["violations"]
        return broken
    if status == 412:
        stale = Stale(code, detail)
        stale.writes = problem.get("stale", [])
        return stale
    kinds = {
        404: NotFound,
        408: Unavailable,
        421: Unavailable,
        410: HistoryGone,
        429: Unavailable,
        503: Unavailable,
    }
    return kinds.get(status, OutcomeUnknown if status >= 500 else VardeError)(code, detail)
