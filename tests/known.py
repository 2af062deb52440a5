"""Known issues as strict expected failures."""

import time
from collections.abc import Callable

import pytest


def fails_from_here(request: pytest.FixtureRequest, reason: str) -> None:
    """Call it just before the promise's assertion, so that a failed set-up is not excused."""
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def ever(condition: Callable[[], object], timeout: float = 30) -> bool:
    """For a wrong answer that takes a moment to appear. Unlike wait_until, it does not fail without one."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True
