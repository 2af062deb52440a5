"""In tests/models/host_ceiling.pml no leader commits beneath an earlier read, and each rule is needed."""

import os
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).parents[1] / "models" / "host_ceiling.pml"
DEEP = bool(os.environ.get("DEEP_MODELS"))  # It takes minutes, and some gigabytes.
# The kind of move, and how many faults and elections.
BOUNDS = [(0, 4, 3), (1, 2, 1), (2, 2, 1), (2, 1, 2)] if DEEP else [(0, 2, 2), (2, 1, 1)]


def is_safe(folder, move, faults, elections, *loose):
    macros = [
        f"-DMOVE={move}",
        f"-DFAULTS={faults}",
        f"-DELECTIONS={elections}",
        *(f"-DLOOSE_{rule}" for rule in loose),
    ]
    macros.append(f"-DREAD_FIRST={int(move > 0 and not DEEP)}")
    subprocess.run(["spin", *macros, "-a", MODEL], cwd=folder, check=True)
    subprocess.run(
        ["cc", "-O0" if loose else "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        cwd=folder,
        check=True,
    )
    report = subprocess.run(["./pan", "-E", "-n", "-w24"], cwd=folder, capture_output=True, text=True).stdout
    print(report)
    if "assertion violated" in report:
        assert "beneath" in report
        return False
    assert "errors: 0" in report and "not completed" not in report and "too small" not in report
    return True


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
