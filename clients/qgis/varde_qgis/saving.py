"""A save: one keyed transaction with the edits of all of a site's layers.

QGIS saves layers one by one, and each in up to four calls to its provider. The first of those calls has the
next edited layer saved, whose first call does the same. So all have passed QGIS's checks, and none has yet
lost an edit, when the innermost call sends the transaction. Every call then reports its outcome.
"""

from __future__ import annotations

import re
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from qgis.core import Qgis, QgsRectangle, QgsVectorLayer

from . import neighbours, referrers
from .clashes import merge
from .client import Commit, Conflict, Feature, OutcomeUnknown, RuleBroken, Stale, VardeError
from .client.joints import header_for_dropped, joint_headers, new_ends
from .client.transport import encoded
from .edits import Buffer, Edit, edits_of
from .findings import KEEP_THEIRS, Answers, Finding, Refusal
from .garbage import collector_paused
from .pieces import relate
from .rows import box_of, shape_of
from .site import Site, events, say
from .view import View
from .violations import findings_of, parted, told
from .waiting import Cancelled, wait

if TYPE_CHECKING:
    from .provider import Provider

_ATTEMPTS = 10
_KEPT = "Nothing was saved, and your edits are still here."
_UNKNOWN = (
    "It is not known whether the save has arrived. It is whole or absent, and your edits are still here. "
    "Save again: nothing is stored twice."
)
_EDITED_MEANWHILE = (
    "A layer was edited while it was being saved. The earlier edits are stored. Save again for the rest."
)


@dataclass
class Doubt:
    """A transaction that has gone unanswered. No other is sent until its outcome is known."""

    send: Callable[..., Commit]
    edits: list[Edit]  # One for each write.
    buffers: dict[Provider, Buffer]  # Those that QGIS still has.

    def forget(self, view: View) -> None:
        self.buffers = {provider: one for provider, one in self.buffers.items() if provider.view is not view}

    def withdraw(self) -> Commit | None:
        """Afterwards no copy of it that is still on its way can take effect. Any thread may call this."""
        try:
            return self.send(withdraw=True)
        except OutcomeUnknown:
            raise
        except VardeError:
            return None


@dataclass
class _Save:
    answers: Answers = field(default_factory=dict)
    providers: list[Provider] = field(default_factory=list)
    is_decided: bool = False
    refusal: Refusal | None = None


_under_way: dict[Site, _Save] = {}


def save(site: Site, answers: Answers) -> None:
    """Saves all edited layers, with answers to the findings of a refusal."""
    layer = next((one.layer for one in site.providers() if one.layer.isModified()), None)
    _under_way[site] = _Save(answers)
    try:
        if layer is not None:
            layer.commitChanges(False)
    finally:
        del _under_way[site]


@collector_paused()
def save_through(provider: Provider, part: Buffer) -> dict[int, int] | None:
    """For a provider's call. It gives the new features' numbers by their provisional ones, or None."""
    site = provider.view.site
    if (numbers := provider.editing.numbers_after(part)) is not None:
        return numbers
    is_outermost = site not in _under_way
    save = _under_way.setdefault(site, _Save())
    try:
        if not Buffer.of(provider.layer).holds(part):  # A script has bypassed the layer's buffer.
            return _send(site, {provider: part}, {}, is_buffered=False)[provider]
        _gather(site, save, provider)
        if save.refusal:
            raise save.refusal
        return provider.editing.numbers_after(part)
    except Refusal as refusal:
        provider.clearErrors()
        provider.report(str(refusal))
        return None
    finally:
        if is_outermost:
            del _under_way[site]


def _gather(site: Site, save: _Save, provider: Provider) -> None:
    save.providers.append(provider)
    is_grouped = provider.layer.editBuffer().editBufferGroup() is not None  # QGIS then saves them all itself.
    try:
        for other in site.providers():
            if save.is_decided or is_grouped or other in save.providers or not other.layer.isModified():
                continue
            if (
                not other.editing.buffer().is_empty
                and not other.layer.commitChanges(False)
                and not save.is_decided
            ):
                errors = " ".join(other.layer.commitErrors())
                raise Refusal(f"QGIS does not let {other.layer.name()} be saved. {errors} {_KEPT}")
        if not save.is_decided:
            save.is_decided = True
            buffers = {one: one.editing.buffer() for one in site.providers() if one.layer.isEditable()}
            for one, numbers in _send(site, buffers, save.answers, is_buffered=True).items():
                if not buffers[one].is_empty:
                    one.editing.note_saved(buffers[one], numbers)
                elif one is not provider and one.layer.isModified():
                    _end_without_writes(one.layer, is_grouped)
    except Refusal as refusal:
        save.is_decided, save.refusal = True, refusal
        events.refused.emit(site, refusal)


def _end_without_writes(layer: QgsVectorLayer, is_grouped: bool) -> None:
    """Its edits cancel out, or only add fields."""
    if not layer.editBuffer().addedAttributes():
        layer.rollBack(False)
    elif not is_grouped:
        layer.commitChanges(False)


def _send(
    site: Site, buffers: dict[Provider, Buffer], answers: Answers, is_buffered: bool
) -> dict[Provider, dict[int, int]]:
    revisions = {one: one.editing.revision for one in buffers}
    try:
        if site.doubt:
            settle(site, site.doubt, wait("Asking what became of the last save", site.doubt.withdraw))
        by_provider = {
            one: edits_of(one.view, buffer, one.editing.arrived if is_buffered else {}, answers)
            for one, buffer in buffers.items()
        }
        for one, own in by_provider.items():
            relate(own, buffers[one])
        edits = [edit for own in by_provider.values() for edit in own]
        _commit(site, edits, buffers if is_buffered else {}, answers)
    except Refusal as refusal:
        raise Refusal(f"{refusal} {_KEPT}", refusal.findings) from None
    except ValueError as error:  # Such as a coordinate that is not a number.
        raise Refusal(f"{error}. {_KEPT}") from None
    except VardeError as error:
        raise Refusal(f"{_UNKNOWN} ({error.detail})" if site.doubt else f"{error.detail}. {_KEPT}") from None
    if is_buffered and any(one.editing.revision != revision for one, revision in revisions.items()):
        # As by another plugin, behind the dialog of a wait. QGIS would clear that edit with the saved ones.
        _note_arrived(site, [edit for edit in edits if edit.write()], buffers)
        raise Refusal(_EDITED_MEANWHILE)
    for provider in site.providers():
        is_cleared = is_buffered and provider.layer.isModified()
        provider.refresh(begins_round=is_cleared or not provider.editing.has_commands)
        if is_buffered:
            provider.editing.arrived, provider.view.hidden = {}, set()
    events.saved.emit(site)
    return {provider: _note_saved(provider, own, is_buffered) for provider, own in by_provider.items()}


def _note_saved(provider: Provider, edits: list[Edit], is_buffered: bool) -> dict[int, int]:
    numbers, view = {}, provider.view
    buffer = None if is_buffered or provider.layer is None else provider.layer.editBuffer()
    held = buffer.allAddedOrEditedFeatures() if buffer else ()
    for edit in edits:
        if edit.mine and edit.id is not None and edit.number not in held:
            row = view.note_saved(Feature(edit.id, edit.mine["geometry"], edit.mine["properties"], edit.etag))
            numbers[edit.number] = row.number
            provider.reach(row.shape.boundingBox())
    return numbers


def _commit(site: Site, edits: list[Edit], buffers: dict[Provider, Buffer], answers: Answers) -> None:
    names = Counter((edit.collection, str(edit.id)) for edit in edits if edit.id is not None)
    if twice := [edit for edit in edits if names[edit.collection, str(edit.id)] > 1]:
        text = "Two features have this id, or two layers have changed it"
        raise Refusal(f"{text}: {twice[0].id}.", [edit.finding(text) for edit in twice])
    views = list(dict.fromkeys([*(edit.view for edit in edits), *(one.view for one in site.providers())]))
    is_stale = any(edit.is_outdated for edit in edits)
    conflicts: Counter[referrers.Name] = Counter()
    for _ in range(_ATTEMPTS):
        clashes = merge(site, edits, answers) if is_stale else []
        receipts, neighbours_ = neighbours.check(views, edits, answers)
        # New receipts end a conflict that the last ones had met. Others come again.
        shown, unseen = referrers.check(
            site, (name for name, count in conflicts.items() if count > 1), answers
        )
        receipts, neighbours_ = receipts + shown, neighbours_ + unseen
        if clashes or neighbours_:
            # So that one refusal asks all its questions.
            raise _clashing((clashes if is_stale else merge(site, edits, answers)) + neighbours_)
        writes = [(edit, write) for edit in edits if (write := edit.write())]
        if not writes:
            return
        written, is_stale = [edit for edit, _ in writes], False
        body = encoded({"reads": receipts, "writes": [write for _, write in writes]})
        try:
            commit = _transact(site, body, written, buffers, answers, _dropped_ends(edits, answers))
        except Stale as error:
            if not (is_stale := bool(error.writes)):
                raise _refusal(site, error, written) from None
        except Conflict as error:
            conflicts.update({(one.collection, one.id) for one in error.clashes})
        except VardeError as error:
            raise error if site.doubt else _refusal(site, error, written) from None
        else:
            _note_commit(written, commit)
            return
    raise Refusal("Colleagues keep changing these features. Save again.")


def _transact(
    site: Site,
    body: str,
    written: list[Edit],
    buffers: dict[Provider, Buffer],
    answers: Answers,
    dropped_ends: set[str],
) -> Commit:
    systems = {edit.view.table.crs for edit in written}
    crs = "stored" if len(systems) > 1 else f"{systems.pop() or 'OGC:CRS84'}:xy"
    headers = {"Content-Crs": crs} | header_for_dropped(dropped_ends)
    parts = [] if site.workspace else parted(answers)  # A workspace's joints are checked as it lands.
    headers |= joint_headers(parts, _seen_at(written))
    send = partial(site.link.write, site.workspace, body, headers, uuid.uuid4().hex)
    doubt = Doubt(send, written, buffers)
    try:
        return wait(f"Saving {len(written):,} features", send)
    except (OutcomeUnknown, Cancelled):
        site.doubt = doubt
        raise


def _dropped_ends(edits: list[Edit], answers: Answers) -> set[str]:
    """The places at which an answer has given up a new end, and other edits still have one."""
    if KEEP_THEIRS not in answers.values():
        return set()
    dropped = {end for one in edits for end in new_ends(one.first, one.drawn) & new_ends(one.mine, one.drawn)}
    return dropped & {end for one in edits for end in new_ends(one.base, one.mine)}


def _seen_at(edits: list[Edit]) -> str | None:
    """When the user first saw where the shapes were or are. The save's own receipts are later than that."""
    boxes: defaultdict[View, QgsRectangle] = defaultdict(QgsRectangle)
    for edit in edits:
        for side in filter(None, (edit.base, edit.mine)):
            boxes[edit.view].combineExtentWith(shape_of(edit.wkb(side["geometry"])).boundingBox())
    return min((at for view, box in boxes.items() for at in view.snapshots_of(box_of(box))), default=None)


def _note_commit(written: list[Edit], commit: Commit) -> None:
    for edit, id in zip(written, commit.ids, strict=True):
        edit.id, edit.etag = id, f'"{commit.timestamp}"'
        edit.view.site.own_commits.add(commit.timestamp)


def _note_arrived(site: Site, written: list[Edit], providers: Iterable[Provider]) -> None:
    """They are stored, but stay in those providers' buffers."""
    for provider in providers:
        own = [edit for edit in written if edit.view is provider.view]
        provider.editing.arrived |= {edit.number: edit for edit in own}
        provider.view.hidden |= {
            provider.view.numbers.of(e.id) for e in own if not e.base and e.id is not None
        }
    for provider in site.providers():
        provider.refresh(begins_round=False)


def settle(site: Site, doubt: Doubt, commit: Commit | None) -> None:
    """With what `doubt.withdraw()` has given."""
    if site.doubt is not doubt:
        return
    site.doubt = None
    if commit is None:
        say("The unanswered save did not arrive, and now never will.", Qgis.MessageLevel.Warning)
        return
    _note_commit(doubt.edits, commit)
    _note_arrived(site, doubt.edits, doubt.buffers)
    rest = " Save again to finish it." if doubt.buffers else ""
    say(
        f"The unanswered save has arrived, with {len(doubt.edits):,} features.{rest}",
        Qgis.MessageLevel.Warning,
    )


def _clashing(findings: list[Finding]) -> Refusal:
    first = findings[0]
    more = f", and {len(findings) - 1} more" if len(findings) > 1 else ""
    return Refusal(f"{first.collection} {first.id}: {first.text}{more}.", findings)


def _refusal(site: Site, error: VardeError, written: list[Edit]) -> Refusal:
    place = re.match(r"writes?[ \[](\d+)\]?: ", error.detail)
    text = error.detail[place.end() :] if place else error.detail
    findings = [written[int(place[1])].finding(text)] if place and int(place[1]) < len(written) else []
    if isinstance(error, RuleBroken):
        own = [written[one["write"]].finding("") if "write" in one else None for one in error.violations]
        findings = findings_of(site, error.violations, own, (site.workspace,))
    return Refusal(told(text, findings), findings)
