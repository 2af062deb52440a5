"""Which of a file's commits a cluster has, after any number of restores.

A cluster's line is the restores that it comes from, each as the time that it went back `to` and the time at
which it `resumed`. The latter names the era that began there. The first era's name is empty.
"""

from collections.abc import Sequence

from .values import Json

Line = Sequence[Json]


def era_of(commit: str, line: Line) -> str:
    """Of a commit that the cluster has."""
    return max((str(one["resumed"]) for one in line if one["resumed"] <= commit), default="")


def has_commit(line: Line, era: str, commit: str) -> bool:
    """Another restore of the same backup gives out the same times, but has another era."""
    is_ancestor = not era or any(one["resumed"] == era for one in line)
    return is_ancestor and all(commit <= one["to"] for one in line if one["resumed"] > era)
