"""What a writer tells the rule of joints."""

from collections.abc import Iterable, Sequence

from .exchange import Edit
from .values import Json

_MOST_DROPPED = 150  # In one header.

Parting = bool | str | Sequence[str]  # All that it has seen meet, or the tokens of junctions from RuleBroken.


def joint_headers(part_ends: Parting = False, seen: str | None = None) -> dict[str, str]:
    tokens = ["all"] * part_ends if isinstance(part_ends, bool) else part_ends
    parts = tokens if isinstance(tokens, str) else ",".join(tokens)
    return ({"Varde-Parts": parts} if parts else {}) | ({"Varde-Seen": seen} if seen else {})


def _ends_of(feature: Json | None) -> set[str]:
    geometry = (feature or {}).get("geometry") or {}
    if geometry.get("type") not in ("LineString", "MultiLineString"):
        return set()
    lines = [geometry["coordinates"]] if geometry["type"] == "LineString" else geometry["coordinates"]
    return {f"{float(end[0])!r} {float(end[1])!r}" for line in lines for end in (*line[:1], *line[-1:])}


def new_ends(before: Json | None, after: Json | None) -> set[str]:
    return _ends_of(after) - _ends_of(before)


def header_for_dropped(places: Iterable[str]) -> dict[str, str]:
    listed = sorted(places)[:_MOST_DROPPED]
    return {"Varde-Dropped": ",".join(listed)} if listed else {}


def _by_new_end(edits: Iterable[Edit]) -> dict[str, list[str]]:
    names: dict[str, list[str]] = {}
    for edit in edits:
        for end in sorted(new_ends(edit.base, edit.mine)):
            names.setdefault(end, []).append("/".join(edit[:2]))
    return names


def snapped_to(dropped: Iterable[Edit], others: Iterable[Edit]) -> dict[str, list[str]]:
    """For each place at which edits that are given up had a new end, the others that have one too."""
    places = _by_new_end(dropped)
    return {end: names for end, names in _by_new_end(others).items() if end in places} if places else {}


def dropped_header(snapped: dict[str, list[str]], edits: Iterable[Edit]) -> dict[str, str]:
    """Those places, unless the ends have been taken away, or something new has been drawn to meet them."""
    ends = _by_new_end(edits) if snapped else {}
    places = [end for end, names in snapped.items() if end in ends and set(ends[end]) <= set(names)]
    return header_for_dropped(places)
