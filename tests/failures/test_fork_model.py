"""In tests/models/forks.pml a fork never vouches for a replica that has forgotten a promise."""

import os

import pytest
from models.spin import holds

FAULTS = 3 if os.environ.get("DEEP_MODELS") else 2


def test_the_rules_are_safe_and_leave_no_heir_in_doubt(tmp_path):
    assert holds("forks.pml", "forgot_nothing", tmp_path, [f"FAULTS={FAULTS}"], ())


@pytest.mark.parametrize("rule", ["FRESHNESS", "SOUND_PARENT"])
def test_a_looser_rule_is_not(tmp_path, rule):
    assert not holds("forks.pml", "forgot_nothing", tmp_path, ["FAULTS=1"], (rule,))


def test_an_heir_stays_in_doubt_unless_a_fork_in_the_log_passes_through_a_tombstone(tmp_path):
    assert not holds("forks.pml", "counts_in_c", tmp_path, ["FAULTS=0"], ("BURIED",))
