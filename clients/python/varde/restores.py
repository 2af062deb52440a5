"""Which of a file's commits a cluster has, after any number of restores.

A cluster's line is the restores that it comes from, each as the time that it went back `to` and the time at
which it `resumed`. The latter names the era that began there. The first era's name is empty.
"""

from collections.abc import Sequence

from .exchange import LOST
from .values import Json

Line = Sequence[Json]


def _has_commit(line: Line, era: str, commit: str) -> bool:
    """Another restore of the same backup gives out the same times, but has another era."""
    is_ancestor = not era or any(one["resumed"] == era for one in line)
    return is_ancestor and all(commit <= one["to"] for one in line if one["resumed"] > era)


class Restored:
    """A cluster that a file has come to, as its 410 describes it."""

    def __init__(self, notice: Json, former: Line | None) -> None:
        """`former` is the line of the cluster that the file comes from, if that is known."""
        self._notice = notice
        self.line: Line | None = notice.get("restores")
        self._former = former if self.line is not None else None
        self.lost_time = f"{int(notice['restoredTo'], 16) + 1:016x}"  # One that it knows that it lacks.

    def former_era_of(self, commit: str) -> str | None:
        if self._former is None:
            return None
        return max((str(one["resumed"]) for one in self._former if one["resumed"] <= commit), default="")

    def has_of_era(self, era: str, commit: str) -> bool:
        return self.line is not None and _has_commit(self.line, era, commit)

    def has(self, moment: str) -> bool:
        """A commit, ETag or resume token of the former cluster."""
        if moment == LOST:
            return False
        at = moment.strip('"').partition(".")[0]
        if (era := self.former_era_of(at)) is not None:
            return self.has_of_era(era, at)
        spans = self._notice.get("kept", ())
        return at <= self._notice["restoredTo"] or any(span["from"] <= at <= span["to"] for span in spans)
