"""The server's listings as findings. Their coordinates are longitude and latitude."""

from __future__ import annotations

from .client import Change, Clash, Difference, Versions
from .client.differences import changed_paths, pointer_to
from .client.values import FeatureId, Json
from .findings import (
    AFTER,
    BASE,
    BEFORE,
    KEEP_MINE,
    KEEP_THEIRS,
    MINE,
    THEIRS,
    Finding,
    as_piece,
    clash_told,
    named,
    side_of,
)


def _what(old: Json | None, new: Json | None) -> str:
    if not (old and new):
        return "Added" if new else "Deleted"
    return f"Changed {named(tuple(map(pointer_to, changed_paths(old, new)))) or 'only a spelling'}"


def _by(authors: tuple[str | None, ...] | list[str]) -> str:
    return f", by {', '.join(filter(None, authors))}" if any(authors) else ""


def of_difference(difference: Difference) -> Finding:
    old, new = side_of(difference.base), side_of(difference.mine)
    text = _what(old, new) + _by(difference.authors)
    return Finding(difference.collection, difference.id, text, {BEFORE: old, AFTER: new})


def of_clash(clash: Clash) -> Finding:
    base, mine, theirs = map(side_of, (clash.base, clash.mine, clash.theirs))
    if clash.contested:
        text = clash_told(mine, theirs, clash.contested)
    else:
        what = _what(base, theirs)
        text = f"A colleague has {what[0].lower()}{what[1:]}{' it' * (' ' not in what)}. A rebase keeps that"
    text += f", in {len(clash.pieces) + 1} pieces" if clash.pieces else ""
    return Finding(
        clash.collection,
        clash.id,
        text,
        {BASE: base, MINE: mine, THEIRS: theirs},
        contested=clash.contested,
        choices=(KEEP_MINE, KEEP_THEIRS) if clash.contested else (),
        question=repr(clash),
        pieces=tuple(as_piece(of_clash(one)) for one in clash.pieces),
    )


def of_change(change: Change) -> Finding:
    what = {"put": "Added or changed", "deleted": "Deleted", "left": "Moved away"}.get(
        change.change, "Removed"
    )
    text = what + _by(change.authors) + (f": {change.message}" if change.message else "")
    sides = {THEIRS: side_of(change.feature)} if change.feature else {}
    return Finding(change.collection, change.id, text, sides, question=change.commit)


def of_versions(collection: str, id: FeatureId, versions: Versions) -> list[Finding]:
    """Each one's `question` is its commit and its pick."""
    findings = []
    for version, earlier in zip(versions, [*versions[1:], None], strict=True):
        old, new = side_of(earlier.feature if earlier else None), side_of(version.feature)
        is_known = earlier is not None or versions.since is None
        time = f"{version.time.astimezone():%Y-%m-%d %H:%M:%S}" if version.time else "Undated"
        text = (
            f"{time} {_what(old, new) if is_known else 'Written'}{_by((version.author, *version.co_authors))}"
        )
        text += f", approved by {version.approver}" if version.approver else ""
        text += f": {version.message}" if version.message else ""
        sides = ({BEFORE: old} if is_known else {}) | {AFTER: new}
        findings.append(Finding(collection, id, text, sides, question=(version.commit, version.pick)))
    return findings
