"""A search's pages. Layers of one collection that are drawn together read them once."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Hashable, Iterator
from concurrent.futures import Future
from weakref import WeakValueDictionary

from .client import FeatureId, Features
from .garbage import collector_paused
from .rows import Row
from .waiting import start

_TOGETHER_SECONDS = 0.5

_Numbering = Callable[[FeatureId], int]


class Page:
    def __init__(self, pages: Iterator[Features], number_of: _Numbering) -> None:
        self.made_at = time.monotonic()
        self.snapshot = ""  # Once it has been read.
        self._pages, self._number_of, self._lock = pages, number_of, threading.Lock()
        self._contents: Future[tuple[list[Row], Page] | None] | None = None

    def read(self) -> tuple[list[Row], Page] | None:
        """Its rows and the next page. None after the last."""
        with self._lock:
            self._contents = self._contents or start(self._fetch)
        return self._contents.result()

    @collector_paused()
    def _fetch(self) -> tuple[list[Row], Page] | None:
        if (features := next(self._pages, None)) is None:
            return None
        self.snapshot = features.snapshot
        numbers = [self._number_of(one.id) for one in features]
        return list(map(Row, numbers, features, features.to_wkb())), Page(self._pages, self._number_of)


class Searches:
    """Those whose first page somebody still holds."""

    def __init__(self) -> None:
        self._firsts: WeakValueDictionary[Hashable, Page] = WeakValueDictionary()
        self._lock = threading.Lock()

    def first_page(
        self, key: Hashable, search: Callable[[], Iterator[Features]], number_of: _Numbering
    ) -> Page:
        with self._lock:
            page = self._firsts.get(key)
            if page is None or time.monotonic() > page.made_at + _TOGETHER_SECONDS:
                page = self._firsts[key] = Page(search(), number_of)
            return page
