"""A copy of an area that follows the change feed, as docs/reference/api.md describes it."""

from __future__ import annotations

import time
from collections.abc import Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from .errors import HistoryGone, VardeError
from .pins import Pin, release_after_block
from .values import BBox, Changes, Feature, FeatureId

if TYPE_CHECKING:
    from .client import Client

_PIN_AGE = 86_400  # A pin keeps old versions alive, so it is moved on after this many seconds.

_Key = tuple[str, str]  # The collection and the id. 7 and "7" are one id.


class Mirror:
    """Equals a search at `up_to`, also after a sync() that failed. Get one from Client.mirror()."""

    up_to: str
    _resume: str

    def __init__(self, db: Client, collections: Sequence[str], bbox: BBox | None, filter: str | None) -> None:
        self._db, self._collections, self._bbox, self._filter = db, collections, bbox, filter
        self._features: dict[_Key, Feature] = {}
        self._at_pin: dict[_Key, Feature | None] = {}  # How those that have changed since were at the pin.
        self._pin: Pin | None = None
        self._pinned_at = 0.0
        self._pins: list[Pin] = []  # Also those that a lost link has left behind.
        try:
            self._download(self._new_pin())
        except VardeError:
            release_after_block(self.close)
            raise

    def __enter__(self) -> Mirror:
        return self

    def __exit__(self, *_: object) -> None:
        release_after_block(self.close)

    def close(self) -> None:
        """Releases its pin."""
        self._pin = None
        self._release_other_pins()

    def features(self, collection: str) -> list[Feature]:
        return [feature for (name, _), feature in self._features.items() if name == collection]

    def get(self, collection: str, id: FeatureId) -> Feature | None:
        return self._features.get((collection, str(id)))

    def sync(self) -> None:
        """Brings the copy up to date, however long ago that was last done."""
        with self._db._transport.following_restores():
            self._sync()

    def _sync(self) -> None:
        if self._pin is None or time.time() < self._pinned_at + _PIN_AGE:
            with suppress(HistoryGone):
                self._apply(self._changes(self._resume))
                return
        pin = self._new_pin()
        if not self._catch_up(pin):
            self._download(pin)
        self._release_other_pins()

    def _changes(self, since: str, net_until: str | None = None) -> Changes:
        return self._db.changes(
            self._collections, since, self._bbox, filter=self._filter, until=net_until, net=bool(net_until)
        )

    def _put(self, key: _Key, feature: Feature | None) -> None:
        if feature is None:
            self._features.pop(key, None)
        else:
            self._features[key] = feature

    def _apply(self, changes: Changes) -> None:
        for change in changes:
            key = change.collection, str(change.id)
            if self._pin:
                self._at_pin.setdefault(key, self._features.get(key))
            self._put(key, change.feature)
        self.up_to, self._resume = changes.up_to, changes.resume

    def _catch_up(self, pin: Pin | None) -> bool:
        if self._pin is None or pin is None:
            return False
        try:
            changes = self._changes(self._pin.resume, net_until=pin.resume)
        except HistoryGone:
            return False
        # The difference is from the pin, so it lacks whatever the copy saw come and the map has lost again.
        for key, feature in self._at_pin.items():
            self._put(key, feature)
        self._apply(changes)
        self._stand_on(pin)
        return True

    def _download(self, pin: Pin | None) -> None:
        start = Changes([], pin.snapshot, pin.resume) if pin else self._changes("now")
        self._features = {
            (name, str(feature.id)): feature
            for name in self._collections
            for feature in self._db.search(name, self._bbox, filter=self._filter, snapshot=start.resume)
        }
        self._apply(start)
        self._stand_on(pin)

    def _stand_on(self, pin: Pin | None) -> None:
        self._pin, self._pinned_at, self._at_pin = pin, time.time(), {}

    def _new_pin(self) -> Pin | None:
        """None for a reader who has no pins left."""
        crosses_antimeridian = self._bbox is not None and self._bbox[0] > self._bbox[2]
        try:
            self._pins.append(self._db.pin(None if crosses_antimeridian else self._bbox))
        except VardeError as error:
            if error.code == "forbidden":
                return None
            raise
        return self._pins[-1]

    def _release_other_pins(self) -> None:
        for pin in [pin for pin in self._pins if pin is not self._pin]:
            pin.release()
            self._pins.remove(pin)
