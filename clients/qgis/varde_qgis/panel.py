"""The panel that takes a long edit from its workspace to its landing."""

from __future__ import annotations

import html
from collections.abc import Callable, Sized
from functools import partial
from typing import Any, cast

from qgis.core import Qgis, QgsCoordinateReferenceSystem, QgsCoordinateTransform, QgsCsException, QgsProject
from qgis.gui import QgsDockWidget
from qgis.PyQt.QtCore import QCoreApplication, pyqtSignal
from qgis.PyQt.QtWidgets import QComboBox, QHBoxLayout, QPushButton, QTabWidget, QVBoxLayout, QWidget

from . import listings
from .client import Change, Clash, Conflict, Differences, Keep, RuleBroken, Stale, VardeError, Workspace
from .client.values import Json
from .comparison import Comparison
from .dialogs import ask, detail_of, plain_label
from .findings import KEEP_MINE, KEEP_THEIRS, Refusal
from .layers import provider_of
from .provider import DEGREES
from .rows import box_of
from .saving import save
from .site import WENT_BACK, Site, events, say, sites
from .violations import findings_of, parted, told
from .waiting import wait, wait_for_change
from .watcher import Status, Watcher, status_of

_Level = Qgis.MessageLevel
_LIVE = "The live map"
_MOST_NEWS, _MOST_VERSIONS = 500, 200
_KEEPS: dict[str | None, Keep] = {KEEP_MINE: "mine", KEEP_THEIRS: "theirs", None: "merge"}


def _names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",") if name.strip()]


def _changes(changes: Sized) -> str:
    return "1 change" if len(changes) == 1 else f"{len(changes):,} changes"


class _Places(QComboBox):
    opening = pyqtSignal()

    def showPopup(self) -> None:
        self.opening.emit()
        super().showPopup()


class Panel(QgsDockWidget):
    """It shows the site of the active layer."""

    def __init__(self, iface: Any, watcher: Watcher) -> None:
        super().__init__("Varde", iface.mainWindow())
        self.setObjectName("VardePanel")
        self._iface, self._watcher = iface, watcher
        self._site: Site | None = None
        self._status: Status | None = None
        self._problem = ""
        self._obstacle: str | None = None
        self._refusals: set[str] = set()  # QGIS keeps them in its message bar.
        self._expects_changes = False  # Since the user has saved.
        self._has_unread_changes = False
        self._history_site: Site | None = None
        self._is_landing_refused = False  # Rather than a save.
        self.buttons: dict[str, QPushButton] = {}
        self.places, self.state, self.tabs = _Places(), plain_label(), QTabWidget()
        self.places.setSizeAdjustPolicy(QComboBox.SizeAdjustPolicy.AdjustToMinimumContentsLengthWithIcon)
        canvas, button = iface.mapCanvas(), self._button
        self.changes = Comparison(canvas)
        self.clashes = Comparison(canvas, button("Rebase", self._rebase))
        self.news = Comparison(canvas)
        self.history = Comparison(
            canvas, button("Show history", self._read_history), button("Undo…", self._undo)
        )
        self.refused = Comparison(
            canvas, button("Save again", self._save_again), button("Land again…", self._land)
        )
        self._titles = {
            self.changes: "Changes",
            self.clashes: "Clashes",
            self.news: "Colleagues",
            self.history: "History",
            self.refused: "Refused",
        }
        top, bottom, body = QHBoxLayout(), QHBoxLayout(), QWidget()
        for text, act in (("New…", self._open), ("Share…", self._share), ("Discard…", self._discard)):
            top.addWidget(button(text, act))
        for text, act in (
            ("Ask for review…", self._ask_for_review),
            ("Approve…", self._approve),
            ("Land…", self._land),
        ):
            bottom.addWidget(button(text, act))
        for tab, title in self._titles.items():
            self.tabs.addTab(tab, title)
            tab.answered.connect(self._update)
        self.news.note.setText("What others commit to the live map, where your layers have been drawn.")
        self.history.note.setText("Select a feature, and press Show history.")
        layout = QVBoxLayout(body)
        layout.addWidget(self.places)
        layout.addLayout(top)
        layout.addWidget(self.state)
        layout.addWidget(self.tabs, 1)
        layout.addLayout(bottom)
        self.tabs.setUsesScrollButtons(False)  # The panel is then as wide as its tabs.
        self.setWidget(body)

        self.places.opening.connect(partial(self._attempt, self._list_places))
        self.places.activated.connect(self._go)
        iface.currentLayerChanged.connect(self.follow_layers)
        watcher.listed.connect(self._take_status)
        watcher.heard.connect(self._take_news)
        watcher.failed.connect(self._take_problem)
        events.moved.connect(self._after_move)
        events.saved.connect(self._after_save)
        events.refused.connect(self._after_refusal)
        self._update()

    def _button(self, text: str, act: Callable[[Site], None]) -> QPushButton:
        button = self.buttons[text] = QPushButton(text)
        button.clicked.connect(lambda: self._attempt(act))
        return button

    def _attempt(self, act: Callable[[Site], None]) -> None:
        """What stopped the last one stays in the message bar until now."""
        self._take_back(lambda text: text == self._obstacle)
        try:
            if self._site:
                act(self._site)
        except (VardeError, ValueError) as error:
            self._obstacle = detail_of(error)
            say(self._obstacle, _Level.Critical)

    def _take_back(self, is_outdated: Callable[[str], bool]) -> None:
        bar = self._iface.messageBar()
        for item in bar.items():
            if is_outdated(html.unescape(item.text())):
                bar.popWidget(item)

    # What it shows.

    def follow_layers(self) -> None:
        provider, known = provider_of(self._iface.activeLayer()), sites()
        site = self._site if self._site in known else known[0] if known else None
        site = provider.view.site if provider else site
        self._turn_to(site)
        if site and self.places.currentData() != site.workspace:  # A project has been opened.
            self._after_move(site)

    def _turn_to(self, site: Site | None) -> None:
        if site is not self._site:
            self._site, self._problem = site, ""
            self.news.set_findings([])
            self._forget_refusal()
            self._after_move(site)

    def _after_move(self, site: Site | None) -> None:
        if site is self._site:
            self._status, self._has_unread_changes = None, False
            self.changes.set_findings([])
            self.clashes.set_findings([])
            self.clashes.forget_answers()
            if self._is_landing_refused:
                self._forget_refusal()
            if site and site.workspace:
                self._take_back(lambda text: text.endswith(WENT_BACK))
            self._offer([])
            self._update()
            if site:
                self._watcher.hurry(site)

    def _after_save(self, site: Site) -> None:
        if site is self._site:
            self._expects_changes = True
            not_committed = QCoreApplication.translate("QgisApp", "Could not commit changes to layer %1")
            outdated = {
                not_committed.replace("%1", one.layer.name())
                for one in site.providers()
                if one.layer is not None
            }
            outdated |= self._refusals
            self._refusals = set()
            self._take_back(outdated.__contains__)
            self._forget_refusal()
            self._update()

    def _forget_refusal(self) -> None:
        if self.tabs.currentWidget() is self.refused:  # Or the tab beside it would draw an old history.
            self.tabs.setCurrentWidget(self.changes)
        self._is_landing_refused = False
        self.refused.set_findings([])
        self.refused.forget_answers()
        self.refused.note.clear()

    def _after_refusal(self, site: Site, refusal: Refusal, is_of_landing: bool = False) -> None:
        self._turn_to(site)
        self._is_landing_refused = is_of_landing
        self.refused.note.setText(str(refusal))
        self._refusals.add(str(refusal))
        self.refused.set_findings(refusal.findings)
        self._update()
        self._bring_up(self.refused)

    def _bring_up(self, tab: Comparison) -> None:
        self.tabs.setCurrentWidget(tab)
        self.setUserVisible(True)

    def _take_status(self, site: Site, status: Status) -> None:
        if site is not self._site or status is self._status or status.description["id"] != site.workspace:
            return
        changes = list(map(listings.of_difference, status.changes or ()))
        if self._status and changes != self.changes.findings and not self._expects_changes:
            self._has_unread_changes = True
        is_first, self._status, self._expects_changes = self._status is None, status, False
        self.changes.set_findings(changes)
        clashes = map(listings.of_clash, status.review.clashes if status.review else ())
        self.clashes.set_findings(sorted(clashes, key=lambda finding: not finding.contested))
        if is_first:
            self._offer([])
        self._update()

    def _take_news(self, site: Site, changes: list[Change]) -> None:
        if site is self._site:
            fresh = [
                one for one in map(listings.of_change, reversed(changes)) if one not in self.news.findings
            ]
            self.news.set_findings([*fresh, *self.news.findings][:_MOST_NEWS])
            self._update()

    def _take_problem(self, site: Site, text: str) -> None:
        if site is self._site and text != self._problem:
            self._problem = text
            self._update()

    def _offer(self, workspaces: list[Json]) -> None:
        own = self._site.workspace if self._site else ""
        current = [self._status.description if self._status else {"id": own, "name": "A workspace"}] * bool(
            own
        )
        self.places.clear()
        self.places.addItem(_LIVE, "")
        for one in {one["id"]: one for one in (*current, *workspaces)}.values():
            self.places.addItem(one["name"] + (f" ({one['owner']})" if "owner" in one else ""), one["id"])
        self.places.setCurrentIndex(self.places.findData(own))

    def _told(self) -> str:
        if self._site is None:
            return "Add a layer from Varde in the Browser panel."
        if not self._site.workspace:
            return "Each save goes straight to the live map. For a long edit, press New."
        about = self._status.description if self._status else {"state": "open"}
        if about["state"] != "open":
            ended = (
                "has landed"
                if about["state"] == "committed"
                else "is discarded, or no longer shared with you"
            )
            return f"This workspace {ended}. Choose another place: unsaved edits come along."
        roles = {"Editors": about.get("editors"), "Reviewers": about.get("reviewers")}
        parts = [f"{role}: {', '.join(names)}." for role, names in roles.items() if names]
        parts += [f"Approved by {about['approvedBy']}."] if "approvedBy" in about else []
        return " ".join(["Saves stay in this workspace until it lands.", *parts])

    def _update(self) -> None:
        self.state.setText(
            self._told() + (f" The map may be out of date: {self._problem}" if self._problem else "")
        )
        is_open = bool(self._status and self._status.contents)
        for text, button in self.buttons.items():
            is_general = text in ("New…", "Show history", "Undo…", "Save again")
            button.setEnabled(self._site is not None and (is_general or is_open))
        self.buttons["Rebase"].setEnabled(is_open and self.clashes.is_answered)
        self.buttons["Save again"].setEnabled(self.refused.is_answered)
        self.buttons["Land again…"].setEnabled(is_open and self.refused.is_answered)
        self.buttons["Save again"].setVisible(not self._is_landing_refused)
        self.buttons["Land again…"].setVisible(self._is_landing_refused)
        self.buttons["Undo…"].setEnabled(bool(self.history.findings))
        self.places.setEnabled(self._site is not None)
        self.clashes.note.setText(
            "" if self.clashes.is_answered else "Answer each that has a [?], and rebase."
        )
        for place, (tab, title) in enumerate(self._titles.items()):
            self.tabs.setTabText(place, f"{title} {len(tab.findings):,}" if tab.findings else title)
        self.tabs.setTabVisible(self.tabs.indexOf(self.refused), bool(self.refused.note.text()))

    def _read_status(self, site: Site) -> None:
        self._watcher.hurry(site)
        self._take_status(site, wait("Listing the workspace", partial(status_of, site, site.workspace)))

    # What the user does.

    def _list_places(self, site: Site) -> None:
        self._offer(wait("Listing the workspaces", partial(site.link.descriptions, "workspaces")))

    def _go(self, place: int) -> None:
        if self._site and (id := self.places.itemData(place)) != self._site.workspace:
            name = self.places.itemText(place)
            self.places.setCurrentIndex(self.places.findData(self._site.workspace))
            text = f"Your unsaved edits come along, and their save will go to: {name}."
            if not self._site.has_unsaved_edits() or ask(self, "Switch", text):
                self._attempt(partial(self._enter, id=id))

    def _enter(self, site: Site, id: str) -> None:
        _check_settled(site)
        site.enter(id)
        if id:
            self._read_status(site)

    def _open(self, site: Site) -> None:
        _check_settled(site)
        canvas, project = self._iface.mapCanvas(), QgsProject.instance()
        transform = QgsCoordinateTransform(
            canvas.mapSettings().destinationCrs(), QgsCoordinateReferenceSystem(DEGREES), project
        )
        try:
            west, south, east, north = box_of(transform.transformBoundingBox(canvas.extent()))
        except QgsCsException:
            raise ValueError("Zoom in to the area that you will edit") from None
        track = {"area": (max(west, -180), max(south, -90), min(east, 180), min(north, 90)), "fields": []}
        opened: list[Workspace] = []

        def open_(name: str) -> None:
            opening = partial(site.link.open_workspace, name, track=track)
            opened.append(wait_for_change("Opening the workspace", opening))

        text = "A private copy of the map. Colleagues will see that you work in the area on the screen."
        if ask(self, "Open a workspace", text, {"Name": ""}, open_):
            self._enter(site, opened[0].id)
            others = [
                one["name"] + (f" ({one['owner']})" if "owner" in one else "")
                for one in opened[0].overlaps or ()
            ]
            if others:
                say(f"Others are working here too: {', '.join(others)}.", _Level.Warning)

    def _set_people(
        self, site: Site, title: str, text: str, role: str, set_names: Callable[..., None]
    ) -> None:
        names = ", ".join(self._status.description[role] if self._status else ())
        if ask(
            self,
            title,
            text,
            {role.title(): names},
            lambda given: wait_for_change(title, partial(set_names, *_names(given))),
        ):
            self._read_status(site)

    def _share(self, site: Site) -> None:
        text = "These accounts may edit, rebase and land it too. Put commas between them."
        self._set_people(site, "Share", text, "editors", _workspace(site).set_editors)

    def _ask_for_review(self, site: Site) -> None:
        _check_saved(site)
        text = "These accounts will find it among their workspaces, and can approve it. * stands for all."
        self._set_people(site, "Ask for review", text, "reviewers", _workspace(site).share)

    def _discard(self, site: Site) -> None:
        _check_saved(site)
        self._read_status(site)
        text = f"This deletes the workspace and its {_changes(self.changes.findings)} for good."
        if ask(self, "Discard", text, do=partial(wait_for_change, "Discarding", _workspace(site).discard)):
            site.enter("")

    def _rebase(self, site: Site) -> None:
        _check_settled(site)
        if not (review := self._status and self._status.review):
            return
        answers = dict(self.clashes.answers)

        def keep(clash: Clash) -> Keep:
            return _KEEPS[answers.get(listings.of_clash(clash).question)]

        text = f"Take in the live map's changes, with the clashes in the list: {len(review.clashes):,}."
        if review.clashes and not ask(self, "Rebase", text):
            return
        try:
            wait_for_change("Rebasing", partial(_workspace(site).rebase, review, keep, exact=True))
        except Conflict:
            say("Nothing was rebased, since the clashes have changed. Look at them again.", _Level.Warning)
            self._read_status(site)
        else:
            self._enter(site, site.workspace)
            say("The workspace now has the live map's changes.", _Level.Success)

    def _shown_changes(self, site: Site) -> Differences:
        """Those that the user has had in the list."""
        _check_saved(site)
        self._read_status(site)
        if self._has_unread_changes:
            self._has_unread_changes = False
            self._bring_up(self.changes)
            raise ValueError(
                "Somebody has altered the workspace's changes. Look at them, and then press again."
            )
        if not self._status or self._status.changes is None:
            raise ValueError(self._told())
        return self._status.changes

    def _approve(self, site: Site) -> None:
        changes = self._shown_changes(site)
        text = f"Approve the {_changes(changes)} in the list? Any later save ends the approval."
        if ask(
            self,
            "Approve",
            text,
            do=partial(wait_for_change, "Approving", partial(_workspace(site).approve, changes)),
        ):
            self._read_status(site)

    def _land(self, site: Site) -> None:
        changes = self._shown_changes(site)
        messages: list[str] = []
        if self.clashes.findings:
            self._bring_up(self.clashes)
            raise ValueError("Nothing has landed. Look at the clashes and rebase first.")
        text = f"Put {_changes(changes)} on the live map, all at once."
        parts = parted(self.refused.answers) if self._is_landing_refused else []
        text += f" Junctions whose ends you part: {len(parts):,}." * bool(parts)
        if not ask(self, "Land", text, {"Message": ""}, messages.append):
            return
        try:
            land = partial(_workspace(site).commit, messages[0], shown=changes, part_ends=parts)
            commit = wait("Landing", land)
        except RuleBroken as error:
            changed = {(one.collection, one.id): one for one in self.changes.findings}
            own = [changed.get((one["collection"], one.get("id"))) for one in error.violations]
            findings = findings_of(site, error.violations, own, ("", site.workspace))
            refusal = Refusal(f"Nothing has landed. {told(error.detail, findings)}", findings)
            self._after_refusal(site, refusal, is_of_landing=True)
        except (Conflict, Stale) as error:
            self._read_status(site)
            self._bring_up(self.clashes if isinstance(error, Conflict) else self.changes)
            say(f"Nothing has landed: {error.detail}", _Level.Warning)
        except VardeError as error:
            if error.code not in ("outcome-unknown", "cancelled"):
                raise
            say("The landing may still happen, whole or not at all. The panel will show it.", _Level.Warning)
        else:
            site.own_commits.add(commit)
            site.enter("")
            say("The workspace has landed. You now see the live map.", _Level.Success)

    def _save_again(self, site: Site) -> None:
        save(site, dict(self.refused.answers))

    def _read_history(self, site: Site) -> None:
        layer = self._iface.activeLayer()
        provider = provider_of(layer)
        numbers = layer.selectedFeatureIds() if provider else ()
        if not provider or len(numbers) != 1 or (id := provider.view.numbers.id(numbers[0])) is None:
            raise ValueError("Select one saved feature of a layer from Varde")
        name = provider.view.table.name
        versions = wait("Reading the history", partial(site.link.history, name, id, limit=_MOST_VERSIONS + 1))
        since = f"{versions.since.astimezone():%Y-%m-%d %H:%M}" if versions.since else ""
        self.history.note.setText(
            "On the live map." + f" Versions from before {since} are not kept." * bool(since)
        )
        self.history.set_findings(listings.of_versions(name, id, versions)[:_MOST_VERSIONS])
        self._history_site = site
        self._update()

    def _undo(self, site: Site) -> None:
        _check_saved(site)
        if site is not self._history_site or not (chosen := self.history.chosen()):
            raise ValueError("Choose a version in a feature's history")
        commit, pick = cast(tuple[str, str | None], chosen[0].question)
        opened: list[Workspace] = []

        def revert(name: str) -> None:
            opened.append(wait_for_change("Undoing", partial(site.link.revert, commit, pick=pick, name=name)))

        text = "This opens a workspace that undoes the whole commit. Look it over, and land it."
        if ask(self, "Undo", text, {"Name": f"Undo of {chosen[0].text[:19]}"}, revert):
            self._enter(site, opened[0].id)
            self._bring_up(self.changes)


def _workspace(site: Site) -> Workspace:
    return site.link.workspace_named(site.workspace)


def _check_settled(site: Site) -> None:
    if site.is_unsettled():
        raise ValueError("A save has gone unanswered. Save again first.")


def _check_saved(site: Site) -> None:
    _check_settled(site)
    if site.has_unsaved_edits():
        raise ValueError("Save or discard your unsaved edits first.")
