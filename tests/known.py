"""Known issues as strict expected failures."""

import pytest


def fails_from_here(request: pytest.FixtureRequest, reason: str) -> None:
    """Call it just before the promise's assertion, so that a failed set-up is not excused."""
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
