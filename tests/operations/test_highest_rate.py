"""The comparison finds a database's own limit, wherever its search starts."""

import runpy
from pathlib import Path

import pytest

find_limit = runpy.run_path(Path(__file__).parents[2] / "scripts/bench/highest_rate.py")["find_limit"]


@pytest.mark.parametrize("start", [700, 3000, 3200, 3300, 20_000])
def test_the_limit_lies_between_a_pass_and_a_failure(start):
    limit = find_limit(lambda rate: rate <= 3200, start, 0.07, trials=12)
    assert limit.passed <= 3200 < limit.failed <= 1.11 * limit.passed


def test_a_search_that_runs_out_of_trials_does_not_claim_a_limit():
    assert find_limit(lambda rate: True, 1000, 0.07, trials=3).failed is None
    assert find_limit(lambda rate: False, 1000, 0.07, trials=3).passed == 0
