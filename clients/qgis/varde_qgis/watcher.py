"""Asks now and then what colleagues have done, and has the layers show it."""

from __future__ import annotations

import time
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from functools import partial
from weakref import WeakKeyDictionary

from qgis.PyQt.QtCore import QObject, QTimer, pyqtSignal

from .calm import is_user_busy
from .client import BBox, Changes, Commit, Differences, HistoryGone, NotFound, Review, VardeError
from .client.values import Json
from .saving import Doubt, settle
from .site import Site, events, sites
from .view import EVERYWHERE, View
from .waiting import is_waiting, start

_PAUSE_SECONDS = 2.0
_PAUSE_FACTOR = 10  # A workspace that takes long to list is listed seldom.
_LISTING_SECONDS = 30.0  # For clashes that arise where no layer has been drawn.
_TICK_MS = 100


@dataclass(frozen=True)
class Status:
    """Of a workspace. Unless it is open, it has only its description."""

    description: Json
    changes: Differences | None = None
    review: Review | None = None
    listed_at: float = field(default_factory=time.monotonic)

    @property
    def contents(self) -> tuple[str, str] | None:
        return None if self.changes is None else (self.description["base"], self.changes.shown)


def status_of(site: Site, id: str, known: Status | None = None) -> Status:
    """It lists again only what may have altered since it was `known`, if the live map has not."""
    workspace = site.link.workspace_named(id)
    try:
        description = workspace.describe()
    except NotFound:
        return Status({"id": id, "name": id, "state": "gone"})
    if description["state"] != "open":
        return Status(description)
    if known and known.description == description:
        is_alone = "owner" in description and not (description["editors"] or description["reviewers"])
        if is_alone or known.contents == replace(known, changes=workspace.changes()).contents:
            return known
    return Status(description, workspace.changes(), workspace.conflicts())


@dataclass
class _Poll:
    workspace: str
    doubt: Doubt | None
    areas: dict[View, tuple[str, BBox]]  # With the time since which to look.
    status: Status | None  # The last one, while it may still hold.
    began: float = field(default_factory=time.monotonic)
    is_outrun: bool = False  # By the user's own save or move.
    outcome: Commit | None = None
    news: dict[View, Changes | str] = field(default_factory=dict)  # Or the present, if they are not known.

    def run(self, site: Site) -> float:
        """Gives the seconds that it took."""
        if self.doubt:
            self.outcome = self.doubt.withdraw()
            return 0
        for view, (since, area) in self.areas.items():
            name = view.table.name
            try:
                self.news[view] = site.link.news(
                    name, since, None if area == EVERYWHERE else area, view.table.crs
                )
            except HistoryGone:
                self.news[view] = site.link.now(name)
        if self.workspace:
            holds = self.status and self.began < self.status.listed_at + _LISTING_SECONDS
            self.status = status_of(
                site, self.workspace, self.status if holds and not any(self.news.values()) else None
            )
        return time.monotonic() - self.began


class Watcher(QObject):
    listed = pyqtSignal(object, object)  # A site, and the Status of its workspace.
    heard = pyqtSignal(object, object)  # A site, and colleagues' changes to the live map where it is shown.
    failed = pyqtSignal(object, str)  # The text is empty once it works again.

    def __init__(self) -> None:
        super().__init__()
        self._polls: dict[Site, tuple[_Poll, Future[float]]] = {}
        self._due: dict[Site, float] = {}
        self._contents: dict[Site, tuple[str, str] | None] = {}
        self._known: dict[Site, Status] = {}
        self._since: WeakKeyDictionary[View, str] = WeakKeyDictionary()
        self._timer = QTimer(self)
        self._timer.timeout.connect(self._tick)
        self._timer.start(_TICK_MS)
        events.moved.connect(self.hurry)
        events.saved.connect(self.hurry)

    def stop(self) -> None:
        self._timer.stop()

    def hurry(self, site: Site) -> None:
        self._due[site] = 0
        self._known.pop(site, None)
        if site in self._polls:
            self._polls[site][0].is_outrun = True

    def _tick(self) -> None:
        if is_waiting():
            return
        for site, (poll, future) in list(self._polls.items()):
            if future.done() and not is_user_busy():
                del self._polls[site]
                self._finish(site, poll, future)
        for site in sites():
            if site not in self._polls and self._due.get(site, 0) <= time.monotonic():
                views = (provider.view for provider in site.providers())
                areas = {v: (self._since.get(v, v.table.snapshot), area) for v in views if (area := v.area)}
                poll = _Poll(site.workspace, site.doubt, areas, self._known.pop(site, None))
                self._polls[site] = poll, start(partial(poll.run, site))

    def _finish(self, site: Site, poll: _Poll, future: Future[float]) -> None:
        if poll.is_outrun or poll.workspace != site.workspace:
            return
        self._due[site] = time.monotonic() + _PAUSE_SECONDS
        try:
            self._due[site] += _PAUSE_FACTOR * future.result()
        except VardeError as error:
            self.failed.emit(site, error.detail)
            return
        self.failed.emit(site, "")
        if poll.doubt:
            settle(site, poll.doubt, poll.outcome)
            return
        altered = self._take_news(site, poll)
        if poll.workspace and (status := poll.status):
            self._known[site] = status
            is_altered = self._contents.get(site) != status.contents
            altered = {provider.view for provider in site.providers() if is_altered and status.contents}
            self._contents[site] = status.contents
            self.listed.emit(site, status)
            site.leave_if_landed(status.description)
        for provider in site.providers():
            if provider.view in altered:
                provider.refresh(begins_round=not provider.view.is_editing)

    def _take_news(self, site: Site, poll: _Poll) -> set[View]:
        altered = set()
        for view, news in poll.news.items():
            if view.area != poll.areas[view][1]:
                continue  # It has read elsewhere meanwhile, so the next poll covers this time again.
            self._since[view] = news if isinstance(news, str) else news.resume
            others = [] if isinstance(news, str) else [c for c in news if c.commit not in site.own_commits]
            if others or isinstance(news, str) or not news.up_to:
                altered.add(view)
                self.heard.emit(site, others)
        return altered
