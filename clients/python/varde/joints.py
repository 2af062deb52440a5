"""What a writer tells the rule of joints."""

from collections.abc import Sequence

Parting = bool | str | Sequence[str]  # All that it has seen meet, or the tokens of junctions from RuleBroken.


def joint_headers(part_ends: Parting = False, seen: str | None = None) -> dict[str, str]:
    tokens = ["all"] * part_ends if isinstance(part_ends, bool) else part_ends
    parts = tokens if isinstance(tokens, str) else ",".join(tokens)
    return ({"Varde-Parts": parts} if parts else {}) | ({"Varde-Seen": seen} if seen else {})
