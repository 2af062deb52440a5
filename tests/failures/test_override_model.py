"""In tests/models/override.pml no override loses a commit that a disk still has, and each rule is needed."""

import os

import pytest
from models.spin import holds

# How many voters, faults and elections. The deep ones take some gigabytes.
BOUNDS = [(3, 4, 3), (5, 4, 1)] if os.environ.get("DEEP_MODELS") else [(3, 4, 2), (5, 3, 1)]


def is_safe(folder, voters, faults, elections, *loose):
    macros = [f"N={voters}", f"FAULTS={faults}", f"ELECTIONS={elections}"]
    return holds("override.pml", "keeps_every_commit", folder, macros, loose)


@pytest.mark.parametrize("bounds", BOUNDS, ids=str)
def test_the_rules_are_safe(tmp_path, bounds):
    assert is_safe(tmp_path, *bounds)


@pytest.mark.parametrize(
    ("rule", "bounds"),
    [("TRUST", (3, 2, 1)), ("ANY_SURVIVOR", (5, 3, 1)), ("SILENCE", (3, 2, 1)), ("LASTING", (3, 4, 2))],
)
def test_a_looser_rule_is_not(tmp_path, rule, bounds):
    assert not is_safe(tmp_path, *bounds, rule)
