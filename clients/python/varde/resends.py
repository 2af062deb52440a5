"""Keeps the threads of one client from multiplying an overload."""

import threading
import time
from collections import Counter

_EARNED, _AT_REST, _MOST_SAVED = 0.1, 32.0, 512.0
_TRICKLE_SECONDS = 0.05


class Resends:
    """Those that fail again are held to a tenth of the successes, and a trickle. Others cost nothing."""

    def __init__(self) -> None:
        self.causes: Counter[str] = Counter()
        self._saved, self._trickled_at = _AT_REST, time.monotonic()
        self._changed = threading.Condition()

    def take(self, cause: str, deadline: float) -> None:
        """Waits for leave to send a request again. At the deadline it has its last try without."""
        with self._changed:
            while True:
                now = time.monotonic()
                trickled, self._trickled_at = (now - self._trickled_at) / _TRICKLE_SECONDS, now
                self._saved = max(self._saved, min(self._saved + trickled, _AT_REST))
                if self._saved >= 1 or now >= deadline:
                    break
                self._changed.wait(_TRICKLE_SECONDS)
            self._saved = max(self._saved - 1, 0)
            self.causes[cause] += 1

    def note_success(self, of_a_resend: bool) -> None:
        with self._changed:
            self._saved = min(self._saved + _EARNED + of_a_resend, _MOST_SAVED)
            self._changed.notify(int(self._saved))
