"""What one layer has fetched, and which version of each feature its user has seen. Threads share it.

Each answer comes from one snapshot. A save is checked against `seen`. While the layer is being edited, that
keeps the first version of each feature that was shown since the last save, although the layer goes on to show
later ones: a form or a dragged vertex may still rest on the first.
"""

from __future__ import annotations

import math
import threading
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial

from qgis.core import Qgis

from .client import BBox, Feature, FeatureId, Map
from .client.cells import wkb_of
from .garbage import collector_paused
from .pages import Searches
from .rows import Row, Rows, meet
from .site import Site, say
from .table import Table
from .waiting import Feedback, Postponed, Pulse, start, wait

EVERYWHERE: BBox = (-math.inf, -math.inf, math.inf, math.inf)
MOST_ROWS = 60_000  # Of one answer that is kept.
_MOST_ANSWERS = 8
_MOST_SEEN = 4 * MOST_ROWS  # Of any more, only the ETag is kept.
_PAGE = 4000
_AT_ONCE = 4  # Reads by id,
_IDS_A_WAIT = 200  # and how many of them share a wait.


def _joined(one: BBox, other: BBox) -> BBox:
    return min(one[0], other[0]), min(one[1], other[1]), max(one[2], other[2]), max(one[3], other[3])


@dataclass(slots=True)
class Seen:
    etag: str | None
    row: Row | None
    round: int
    later: tuple[Feature, ...] = ()  # The versions that have been shown since.


@dataclass
class _Answer:
    box: BBox
    cql: str
    rows: Rows

    def covers(self, box: BBox, cqls: Sequence[str]) -> bool:
        return self.cql in cqls and _joined(self.box, box) == self.box


@dataclass
class _Cache:
    """A refresh replaces it, so that a read which is under way fills only the old one."""

    workspace: str
    map: Map
    answers: deque[_Answer] = field(default_factory=lambda: deque(maxlen=_MOST_ANSWERS))
    rows: dict[int, Row] = field(default_factory=dict)
    area: BBox | None = None  # A change outside it alters nothing that has been read.

    def widen(self, box: BBox) -> None:
        self.area = _joined(self.area or box, box)


class View:
    def __init__(self, site: Site, table: Table) -> None:
        self.site = site
        self.table = table
        self.numbers = site.numbers[table.name]
        self.is_editing = False
        self.hidden: set[int] = set()  # They are saved, but QGIS still shows them as new features.
        self.seen: dict[int, Seen] = {}
        self.round = 0  # A save, a discard, or a refresh outside editing begins the next.
        self.looked: list[BBox] = []  # Where it has shown every feature in this round.
        self._reads: list[tuple[BBox, str]] = []  # Its searches in this round, with their snapshots.
        self._lock = threading.Lock()
        self._cache = _Cache(site.workspace, site.link.map(site.workspace, table.crs))

    @property
    def map(self) -> Map:
        return self._cache.map

    @property
    def area(self) -> BBox | None:
        return self._cache.area

    def refresh(self, begins_round: bool) -> None:
        with self._lock:
            self.site.searches = Searches()
            self._cache = _Cache(self.site.workspace, self.site.link.map(self.site.workspace, self.table.crs))
            if begins_round:
                self.round += 1
                self.looked, self._reads = [], []
                if len(self.seen) > _MOST_SEEN:
                    for seen in self.seen.values():
                        seen.row = None

    def hold(self, number: int) -> None:
        """The user has edited it, so what was seen of it must stay."""
        if seen := self.seen.get(number):
            seen.round = self.round

    def note_saved(self, feature: Feature) -> Row:
        row = self._row(feature)
        self.seen[row.number] = Seen(feature.etag, row, self.round - 1)
        return row

    def seen_in_round(self) -> Rows:
        return Rows([seen.row for seen in list(self.seen.values()) if seen.round == self.round and seen.row])

    def snapshots_of(self, box: BBox) -> list[str]:
        """The snapshots at which it has shown some of that box in this round."""
        return [snapshot for read, snapshot in list(self._reads) if meet(read, box)]

    def search(
        self, box: BBox, cql: str, wider: str, limit: int | None, feedback: Feedback | Pulse | None
    ) -> Iterator[Row]:
        """At least the features that touch the box and match `cql`, which implies `wider`."""
        cache = self._cache
        for answer in reversed(list(cache.answers)):
            if answer.covers(box, ("", wider, cql)):
                yield from answer.rows.all if box == answer.box else answer.rows.touching(box)
                return
        cache.widen(box)
        bbox = None if box == EVERYWHERE else box
        name = self.table.name
        search = partial(
            cache.map.pages, name, bbox, filter=cql or None, limit=limit, track=False, page_size=_PAGE
        )
        page = self.site.searches.first_page(
            (cache.workspace, name, box, cql, limit), search, self.numbers.of
        )
        held, count = [page], 0  # So that another layer can begin there too.
        kept: list[Row] = []
        while contents := wait(f"Reading {name}: {count:,} features so far", page.read, feedback):
            if not count:
                self._reads.append((box, page.snapshot))
            rows, page = contents
            count += len(rows)
            self._note(cache, rows, count <= MOST_ROWS)
            if count <= MOST_ROWS:
                kept += rows
            else:
                held.clear()
            yield from rows
        if count <= MOST_ROWS and count != limit:
            with self._lock:
                cache.answers.append(_Answer(box, cql, Rows(kept)))
                if not cql and cache is self._cache:
                    self.looked.append(box)

    def get(self, ids: Iterable[FeatureId], feedback: Feedback | Pulse | None) -> Iterator[Row]:
        cache, missing = self._cache, []
        for id in ids:
            if row := cache.rows.get(self.numbers.find(id) or 0):
                yield row
            else:
                missing.append(id)
        try:
            for features in self.read(missing, feedback, cache.map):
                yield from self._keep(cache, features)
        except Postponed as error:
            if error.request:
                error.request.add_done_callback(partial(self._keep_late, cache))
            raise

    def _keep(self, cache: _Cache, features: list[Feature | None]) -> list[Row]:
        rows = [self._row(feature) for feature in features if feature]
        for row in rows:
            cache.widen(EVERYWHERE if row.shape.isEmpty() else row.box)
        self._note(cache, rows, True)
        return rows

    def _keep_late(self, cache: _Cache, request: Future[list[Feature | None]]) -> None:
        """For the paint that is repeated."""
        if not request.exception():
            self._keep(cache, request.result())

    def read(
        self, ids: Sequence[FeatureId], feedback: Feedback | Pulse | None = None, map_: Map | None = None
    ) -> Iterator[list[Feature | None]]:
        """As they are now, in batches. The user is not taken to have seen them."""
        place = map_ or self.map

        def get_each(part: Sequence[FeatureId]) -> list[Feature | None]:
            return [place.get(self.table.name, id, track=False) for id in part]

        def fetch(batch: Sequence[FeatureId]) -> list[Feature | None]:
            size = math.ceil(len(batch) / _AT_ONCE)
            parts = [start(partial(get_each, batch[at : at + size])) for at in range(0, len(batch), size)]
            return [feature for part in parts for feature in part.result()]

        for at in range(0, len(ids), _IDS_A_WAIT):
            text = f"Reading {self.table.name}: {at:,} of {len(ids):,} features"
            yield wait(text, partial(fetch, ids[at : at + _IDS_A_WAIT]), feedback)

    def _row(self, feature: Feature) -> Row:
        return Row(self.numbers.of(feature.id), feature, wkb_of(feature.geometry))

    def _look_for_heights(self, rows: list[Row]) -> None:
        """The layer's type has come from a sample, and QGIS converts what it exports or processes to that."""
        table = self.table
        if table.may_hide_heights and any(row.has_heights and row.kind == table.kind for row in rows):
            table.may_hide_heights = False
            self.site.with_heights.add((table.name, table.kind))
            text = f"Some features of {table.name} have heights, which exports of this flat layer leave out."
            say(f"{text} Add the layer again, and it will have them.", Qgis.MessageLevel.Warning)

    @collector_paused()
    def _note(self, cache: _Cache, rows: list[Row], keeps: bool) -> None:
        self._look_for_heights(rows)
        with self._lock:
            if len(cache.rows) > _MOST_SEEN:
                cache.rows.clear()
            if keeps:
                cache.rows.update((row.number, row) for row in rows)
            seen, round, is_current = self.seen, self.round, cache is self._cache
            for row in rows:
                old = seen.get(row.number)
                if not old or (is_current and not (self.is_editing and old.round == round)):
                    seen[row.number] = Seen(row.feature.etag, row if keeps else None, round)
                elif row.feature.etag not in (old.etag, *(one.etag for one in old.later[-1:])):
                    old.later += (row.feature,)
