"""Has the server merge unsaved edits with what colleagues have saved meanwhile, and asks where they clash."""

from __future__ import annotations

import secrets
from dataclasses import dataclass, replace
from functools import partial

from .client.cells import same_value
from .client.columns import to_json
from .client.differences import changed_keys, changed_paths, is_moved, pointer_to
from .client.exchange import new_id
from .client.values import FeatureId, Json
from .edits import Edit
from .findings import (
    BASE,
    KEEP_MINE,
    KEEP_THEIRS,
    MINE,
    THEIRS,
    Answers,
    Finding,
    as_piece,
    clash_told,
    side_of,
)
from .intent import as_meant
from .pieces import related_to
from .site import Site
from .waiting import wait

_Name = tuple[str, str]  # A collection, and an id in it.


@dataclass
class _Member:
    """One feature of a merge."""

    edit: Edit  # It is not among the save's if only a colleague has touched the feature.
    etag: str | None
    theirs: Json | None
    merged: Json | None  # What keeping mine makes of it.
    contested: tuple[str, ...]

    @property
    def is_written(self) -> bool:
        return bool(changed_paths(self.theirs, self.merged))

    @property
    def is_reshaped(self) -> bool:
        """By a colleague."""
        base = self.edit.base
        return bool(base and (not self.theirs or is_moved(base, self.theirs)))


def merge(site: Site, edits: list[Edit], answers: Answers) -> list[Finding]:
    """Moves the edits onto the present versions, but for the clashes that their user has yet to answer."""
    ids = {edit: _id_for(edit) for edit in edits}
    named = {(edit.collection, str(id)): edit for edit, id in ids.items()}
    sides = as_meant(edits)
    held: set[Edit] = set()  # The server needs them whole, as their pieces have gone to others.
    while True:
        stated = [one for edit in ids if (one := _stated(edit, ids, *sides[edit], edit in held))]
        merges = wait("Merging", partial(site.link.preview, site.workspace, stated))
        wanted = {one for merge in merges for one in _held(merge, named)} - held
        if not wanted:
            break
        held |= wanted
        for edit in wanted - ids.keys():
            assert edit.id is not None
            ids[edit], sides[edit] = edit.id, (edit.base, edit.mine)
    findings, own = [], set(edits)
    for one in merges:
        head = named[one["collection"], str(one["id"])]
        members = [_member(head, part, named) for part in (one, *one.get("pieces", ()))]
        can_keep_mine = "pieces" not in one or all("merged" in part for part in (one, *one["pieces"]))
        finding = _question(members, can_keep_mine)
        if finding and finding.question not in answers:
            findings.append(finding)
            continue
        keeps_theirs = bool(finding and answers[finding.question] == KEEP_THEIRS)
        for other in related_to(head, edits) if keeps_theirs else ():
            other.mine, other.touched, other.split_from, other.joined_from = other.base, [], None, []
        for member in members:
            edit = member.edit
            edit.base, edit.etag = member.theirs, member.etag
            edit.mine = member.theirs if keeps_theirs else member.merged
            edit.is_outdated, edit.knows_base = False, True
            edits += [edit] * (edit not in own and member.is_written)
    return findings


def _id_for(edit: Edit) -> FeatureId:
    """A new feature's serves only this merge."""
    if edit.base and edit.id is not None:
        return edit.id
    return new_id(secrets.token_bytes(16), None, edit.view.table.has_client_ids)


def _stated(
    edit: Edit, ids: dict[Edit, FeatureId], base: Json | None, mine: Json | None, is_held: bool
) -> Json | None:
    """As docs/reference/sync-protocol.md has it."""
    stated: Json = {"collection": edit.collection, "id": ids[edit]} | ({"etag": edit.etag} if base else {})
    if not (is_held or changed_paths(base, mine)):
        return None
    if base and mine and not (is_held or is_moved(base, mine)):
        names = changed_keys(base, mine)
        old, new = ({name: side["properties"].get(name) for name in names} for side in (base, mine))
        return stated | {"base": {"properties": old}, "mine": {"type": "Feature", "properties": new}}
    stated |= {key: {"type": "Feature", **side} for key, side in (("was", base), ("mine", mine)) if side}
    return stated | edit.sources() if mine else stated


def _held(merge: Json, named: dict[_Name, Edit]) -> list[Edit]:
    """Those that would have to become again what the user has seen, as far as that is known."""
    view, held = named[merge["collection"], str(merge["id"])].view, []
    for part in (merge, *merge["pieces"]) if "pieces" in merge else ():
        name = merge["collection"], str(part["id"])
        seen = view.seen.get(number := view.numbers.of(part["id"]))
        if "merged" in part:
            continue
        is_before = seen and seen.round == view.round and str(seen.etag) < part.get("tiedAt", "")
        if name not in named and seen and seen.row and is_before:
            side = side_of(seen.row.feature)
            named[name] = Edit(view, number, part["id"], seen.etag, side, side)
        if name in named and named[name].knows_base:
            held.append(named[name])
    return held


def _member(head: Edit, part: Json, named: dict[_Name, Edit]) -> _Member:
    def side(feature: Json | None) -> Json | None:
        return feature and {"geometry": feature["geometry"], "properties": feature["properties"] or {}}

    id, view = part["id"], head.view
    edit = named.get((head.collection, str(id))) or Edit(view, view.numbers.of(id), id)
    merged = side(part["merged"]) if "merged" in part else edit.mine
    return _Member(edit, part.get("etag"), side(part["theirs"]), merged, tuple(part["contested"]))


def _question(members: list[_Member], can_keep_mine: bool) -> Finding | None:
    """A new shape is asked about too. It may be a split whose parts another program has sent one by one."""
    head, *pieces = members
    is_overruled = any(
        one.is_reshaped or (one.edit.base and not one.edit.mine and changed_paths(one.edit.base, one.theirs))
        for one in members
    )
    if can_keep_mine and not head.contested and not (is_overruled and any(one.is_written for one in members)):
        return None
    if pieces and not head.theirs and any(one.theirs for one in pieces):
        text = "A colleague has split or joined it"
    else:
        text = clash_told(head.edit.mine, head.theirs, head.contested)
    if not can_keep_mine:
        text += ". Yours cannot be kept, since no layer has shown all its pieces as they were before"
    elif dropped := list(dict.fromkeys(told for one in pieces for told in _dropped(one, head))):
        text += f". Keeping yours drops {', '.join(dropped)} from a piece of theirs"
    return replace(
        _shown(head, text),
        choices=(KEEP_MINE,) * can_keep_mine + (KEEP_THEIRS,),
        question=(
            head.edit.collection,
            str(head.edit.id),
            can_keep_mine,
            frozenset((str(one.edit.id), one.etag) for one in members if one.etag),
        ),
        pieces=tuple(as_piece(_shown(one, "")) for one in pieces),
    )


def _shown(member: _Member, text: str) -> Finding:
    edit = member.edit
    sides = {BASE: edit.base if edit.knows_base else None, MINE: edit.mine, THEIRS: member.theirs}
    return edit.finding(text, sides=sides, contested=member.contested)


def _dropped(piece: _Member, head: _Member) -> list[str]:
    """The contested values that a colleague has given to it."""
    base = piece.edit.base or head.edit.base
    if not (piece.theirs and base):
        return []
    theirs, kept = piece.theirs["properties"], (piece.merged or {"properties": {}})["properties"]
    return [
        f"{name} = {to_json(theirs.get(name))[:40]}"
        for name in changed_keys(base, piece.theirs)
        if any(f"{one}/".startswith(f"{pointer_to(['properties', name])}/") for one in head.contested)
        and not (piece.merged and same_value(theirs.get(name), kept.get(name)))
    ]
