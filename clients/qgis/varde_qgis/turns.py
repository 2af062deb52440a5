"""Has threads take turns at handing features to QGIS.

Each call into QGIS gives up Python's lock. Two layers that are drawn together would pass it to and fro
several times for each feature, which takes half as long again as drawing one after the other.
"""

import threading
from collections.abc import Iterator
from itertools import islice
from typing import TypeVar

T = TypeVar("T")

_AT_A_TIME = 500
_PATIENCE_SECONDS = 0.25  # The other may have slow symbols, or have stopped reading.

_turn = threading.Lock()
_holder: int | None = None


def in_turns(items: Iterator[T]) -> Iterator[T]:
    """It waits for the server outside its turn. A thread that is asked again within its turn goes on."""
    global _holder
    while some := list(islice(items, _AT_A_TIME)):
        is_needed = len(some) == _AT_A_TIME and _holder != threading.get_ident()
        if not (is_needed and _turn.acquire(timeout=_PATIENCE_SECONDS)):
            yield from some
            continue
        _holder = threading.get_ident()
        try:
            yield from some
        finally:
            _holder = None
            _turn.release()
