"""Searches a Promela model exhaustively."""

import subprocess
from pathlib import Path


def holds(model: str, assertion: str, folder: Path, macros: list[str], loose: tuple[str, ...]) -> bool:
    """Whether no run breaks the assertion, with the `loose` rules dropped. No other one may break."""
    defined = [f"-D{macro}" for macro in (*macros, *(f"LOOSE_{rule}" for rule in loose))]
    subprocess.run(["spin", *defined, "-a", Path(__file__).with_name(model)], cwd=folder, check=True)
    subprocess.run(
        ["cc", "-O0" if loose else "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        cwd=folder,
        check=True,
    )
    report = subprocess.run(["./pan", "-E", "-n", "-w24"], cwd=folder, capture_output=True, text=True).stdout
    print(report)
    if "assertion violated" in report:
        assert assertion in report
        return False
    assert "errors: 0" in report and "not completed" not in report and "too small" not in report
    return True
