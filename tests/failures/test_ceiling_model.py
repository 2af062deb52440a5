"""In tests/models/host_ceiling.pml no leader commits beneath an earlier read, and each rule is needed."""

import os

import pytest
from models.spin import holds

DEEP = bool(os.environ.get("DEEP_MODELS"))  # It takes minutes, and some gigabytes.
# The kind of move, and how many faults and elections.
BOUNDS = [(0, 4, 3), (1, 2, 1), (2, 2, 1), (2, 1, 2)] if DEEP else [(0, 2, 2), (2, 1, 1)]


def is_safe(folder, move, faults, elections, *loose):
    macros = [f"MOVE={move}", f"FAULTS={faults}", f"ELECTIONS={elections}"]
    macros.append(f"READ_FIRST={int(move > 0 and not DEEP)}")
    return holds("host_ceiling.pml", "beneath", folder, macros, loose)


@pytest.mark.parametrize("bounds", BOUNDS, ids=str)
def test_the_rules_are_safe(tmp_path, bounds):
    assert is_safe(tmp_path, *bounds)


@pytest.mark.parametrize(
    ("rule", "bounds"),
    [
        ("VOTE_WITHOUT_FLOOR", (0, 0, 1)),
        ("VOTE_KEEPS_PLEDGE", (0, 0, 1)),
        ("RESTART_KEEPS_PLEDGE", (0, 1, 1)),
        ("PROMISE_NOT_DURABLE", (0, 1, 1)),
        ("OWN_CEILING", (0, 1, 1)),
        ("BARRIER", (0, 1, 1)),
        ("ANY_RESIGNATION", (0, 1, 1)),
        ("READ_AFTER_CUT", (0, 0, 0)),
        ("FLOOR_NOT_IN_CLOCK", (0, 0, 1)),
        ("MEMBERS_WITHOUT_CLOCK", (2, 2, 1)),
    ],
)
def test_a_looser_rule_is_not(tmp_path, rule, bounds):
    assert not is_safe(tmp_path, *bounds, rule)
