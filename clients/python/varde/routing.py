"""Which node to ask. Any node answers anything, so a stale choice costs only a hop."""

import bisect
import math
import operator
import random
import time
from collections.abc import Iterable

from .values import Json

_AVOID_SECONDS = 3.0
_first_key = operator.itemgetter(0)


def key_of(x: float, y: float) -> int:
    """A place's key on the curve that shards divide, as docs/encoding.md defines it."""

    def spread(coordinate: float) -> int:
        inner = min(max(coordinate, -256.0), 256.0)
        step = 2.0**30 + math.floor(inner * 2**21) + (coordinate - inner) * 16 // 1
        return int(format(int(min(2**31 - 1, step)) if step > 0 else 0, "b"), 4)

    return spread(x) | spread(y) << 1


class Routes:
    """Threads may share it: each table is replaced whole."""

    def __init__(self, seeds: Iterable[str]) -> None:
        self._seeds = [url.rstrip("/") for url in seeds]
        self._urls = self._seeds
        self._secure = any(url.startswith("https:") for url in self._seeds)
        self._leaders: list[tuple[int, str | None]] = [(0, None)]  # Each holds until the next key.
        self._failed_at: dict[str, float] = {}

    def learn_nodes(self, table: Json) -> int:
        """From GET /cluster/nodes. Returns how many of them have an address that it can use."""
        listed = {node["url"] for node in table["nodes"] if self._allows(node["url"])}
        self._urls = list({*self._seeds, *listed})
        return len(listed)

    def learn_leader(self, correction: str) -> None:
        """From a reply's Varde-Route header."""
        first, last, url = correction.split(" ", 2)
        if not self._allows(url):
            return
        begin, end, leaders = int(first, 16), int(last, 16), self._leaders
        low = bisect.bisect_left(leaders, begin, key=_first_key)
        high = bisect.bisect_right(leaders, end, key=_first_key)
        self._leaders = [*leaders[:low], (begin, url), (end, leaders[high - 1][1]), *leaders[high:]]

    def _allows(self, url: str) -> bool:
        """A client that began with TLS never leaves it."""
        return url.startswith("https:" if self._secure else "http")

    def choose(self, key: int | None) -> str:
        leaders, urls, now = self._leaders, self._urls, time.monotonic()

        def rested(url: str) -> bool:
            return now - self._failed_at.get(url, -math.inf) > _AVOID_SECONDS

        if key is not None:
            leader = leaders[bisect.bisect_right(leaders, key, key=_first_key) - 1][1]
            if leader and rested(leader):
                return leader
        # A node that fails slowly must not keep its turn ahead of one that never has.
        sound = [url for url in urls if url not in self._failed_at]
        return random.choice(sound) if sound else min(urls, key=lambda url: self._failed_at.get(url, 0))

    def failed(self, url: str) -> None:
        self._failed_at[url] = time.monotonic()

    def answered(self, url: str) -> None:
        self._failed_at.pop(url, None)
