"""A search's pages. Layers of one collection that are drawn together read them once."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Hashable, Iterator
from concurrent.futures import Future
from weakref import WeakValueDictionary

from .client import Features
from .waiting import start

_TOGETHER_SECONDS = 0.5


class Page:
    def __init__(self, pages: Iterator[Features]) -> None:
        self.made_at = time.monotonic()
        self._pages, self._lock = pages, threading.Lock()
        self._contents: Future[tuple[Features, list[bytes | None], Page] | None] | None = None

    def read(self) -> tuple[Features, list[bytes | None], Page] | None:
        """Its features, their WKB and the next page. None after the last."""
        with self._lock:
            self._contents = self._contents or start(self._fetch)
        return self._contents.result()

    def _fetch(self) -> tuple[Features, list[bytes | None], Page] | None:
        features = next(self._pages, None)
        return None if features is None else (features, features.to_wkb(), Page(self._pages))


class Searches:
    """Those whose first page somebody still holds."""

    def __init__(self) -> None:
        self._firsts: WeakValueDictionary[Hashable, Page] = WeakValueDictionary()
        self._lock = threading.Lock()

    def first_page(self, key: Hashable, search: Callable[[], Iterator[Features]]) -> Page:
        with self._lock:
            page = self._firsts.get(key)
            if page is None or time.monotonic() > page.made_at + _TOGETHER_SECONDS:
                page = self._firsts[key] = Page(search())
            return page
