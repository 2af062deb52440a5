"""Which node to ask. Any node answers anything, so a stale choice costs only a hop."""

import bisect
import math
import operator
import random
import time
from collections.abc import Iterable
from typing import NamedTuple

from .values import Json

_FIRST_PROBE_SECONDS = 0.25
_LONGEST_PROBE_SECONDS = 4.0
_MOST_HOLDERS = 5
# As in src/base/promptness.cc. Loads are percentages of a processor.
_LOAD_SECONDS, _HARMLESS_LOAD, _CLEARLY_BUSIER = 3.0, 60, 8
_SHARE_PER_POINT, _LARGEST_SHARE = 0.02, 0.9
_SPREAD = [int(format(bits, "b"), 4) for bits in range(2048)]  # A zero before each bit.
_first_key = operator.itemgetter(0)


def _spread(coordinate: float) -> int:
    if -256 < coordinate < 256:
        step = 2**30 + math.floor(coordinate * 2**21)
    else:
        inner = math.copysign(256, coordinate)
        far = 2**30 + inner * 2**21 + (coordinate - inner) * 16 // 1
        step = int(min(2**31 - 1, far)) if far > 0 else 0
    return _SPREAD[step >> 22] << 44 | _SPREAD[step >> 11 & 2047] << 22 | _SPREAD[step & 2047]


def key_of(x: float, y: float) -> int:
    """A place's key on the curve that shards divide, as docs/reference/encoding.md defines it."""
    return _spread(x) | _spread(y) << 1


class Place(NamedTuple):
    url: str
    thread: str  # Empty if it is not known.


class _Leader(NamedTuple):
    url: str  # Each is empty if it is not known.
    thread: str
    holders: tuple[str, ...] = ()  # The last few that were said to have a replica.
    followers: tuple[Place, ...] = ()


class Routes:
    """Threads may share it: each table is replaced whole."""

    def __init__(self, seeds: Iterable[str]) -> None:
        self._seeds = [url.rstrip("/") for url in seeds]
        self._urls = self._seeds
        self._secure = any(url.startswith("https:") for url in self._seeds)
        self._leaders: list[tuple[int, _Leader]] = [(0, _Leader("", ""))]  # Each holds until the next key.
        self._failed_at: dict[str, float] = {}  # These get requests only if all have failed.
        self._probe_at: dict[str, float] = {}
        self._loads: dict[Place, tuple[int, float]] = {}  # As each last stated it, and when.

    def learn_nodes(self, table: Json) -> int:
        """From GET /cluster/nodes. Returns how many of them have an address that it can use."""
        listed = {node["url"] for node in table["nodes"] if self._allows(node["url"])}
        self._urls = list({*self._seeds, *listed})
        return len(listed)

    def learn_leader(self, correction: str, thread: str = "", readers: str = "") -> None:
        """From a reply's Varde-Route, Varde-Thread, and Varde-Readers or Varde-Followers."""
        first, last, url = correction.split(" ", 2)
        if not self._allows(url):
            return
        begin, end, leaders = int(first, 16), int(last, 16), self._leaders
        low = bisect.bisect_left(leaders, begin, key=_first_key)
        high = bisect.bisect_right(leaders, end, key=_first_key)
        words = readers.split()
        followers = tuple(one for one in map(Place, words[::2], words[1::2]) if self._allows(one.url))
        others = words[::2] or self._leader_of(begin).holders
        holders = (url, *(other for other in others if other != url and self._allows(other)))
        self._leaders = [
            *leaders[:low],
            (begin, _Leader(url, thread, holders[:_MOST_HOLDERS], followers)),
            (end, leaders[high - 1][1]),
            *leaders[high:],
        ]

    def is_seed(self, url: str) -> bool:
        return url in self._seeds

    def _allows(self, url: str) -> bool:
        """A client that began with TLS never leaves it."""
        return url.startswith("https:" if self._secure else "http")

    def _leader_of(self, key: int | None) -> _Leader:
        leaders = self._leaders
        if key is None:
            return _Leader("", "")
        return leaders[bisect.bisect_right(leaders, key, key=_first_key) - 1][1]

    def thread_of(self, key: int | None, url: str) -> str:
        leader = self._leader_of(key)
        return leader.thread if leader.url == url else ""

    def leads(self, url: str, near: str | None) -> bool:
        return near is not None and self._leader_of(int(near, 16)).url == url

    def choose(self, key: int | None) -> str:
        (leader, _, holders, _), urls = self._leader_of(key), self._urls
        if leader and leader not in self._failed_at:
            return leader
        # The shard's replicas are the first to know its next leader.
        if sound := [url for url in holders if url not in self._failed_at]:
            return random.choice(sound)
        # A node that fails slowly must not keep its turn ahead of one that never has.
        sound = [url for url in urls if url not in self._failed_at]
        return random.choice(sound) if sound else min(urls, key=lambda url: self._failed_at.get(url, 0))

    def note_load(self, place: Place, stated: str) -> None:
        """From Varde-Load, which a host with room leaves out."""
        self._loads[place] = int(stated) if stated.isdecimal() else 0, time.monotonic()

    def _load(self, place: Place) -> int:
        load, when = self._loads.get(place, (0, 0.0))
        return load if time.monotonic() < when + _LOAD_SECONDS else 0

    def is_busy(self, place: Place) -> bool:
        return self._load(place) > _HARMLESS_LOAD

    def follower_for(self, key: int) -> Place | None:
        """For a share of a busy leader's searches. The leader keeps a tenth, which brings news of it."""
        url, thread, _, followers = self._leader_of(key)
        load, drawn = self._load(Place(url, thread)), random.random()
        for follower in followers:
            excess = load - max(self._load(follower) + _CLEARLY_BUSIER, _HARMLESS_LOAD)
            if excess > 0 and follower.url not in self._failed_at:
                drawn -= min(_SHARE_PER_POINT * excess, _LARGEST_SHARE / len(followers))
                if drawn < 0:
                    return follower
        return None

    def take_due_probes(self) -> list[str]:
        """The failed nodes to ask now whether they are ready. The longer one is away, the rarer that is."""
        now, due = time.monotonic(), []
        for url, failed_at in self._failed_at.copy().items():
            if self._urls != [url] and self._probe_at[url] <= now:
                self._probe_at[url] = now + min(now - failed_at, _LONGEST_PROBE_SECONDS)
                due.append(url)
        return due

    def failed(self, url: str, rest: float = _FIRST_PROBE_SECONDS) -> None:
        self._probe_at[url] = time.monotonic() + rest
        self._failed_at[url] = time.monotonic()

    def answered(self, url: str) -> None:
        self._failed_at.pop(url, None)
