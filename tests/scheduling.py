"""Shares the tests out among pytest-xdist's workers: the longest files first, each worker on a few cores.

`--write-durations` measures the files again, for tests/durations.txt.
"""

import os
from collections import Counter
from pathlib import Path

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadFileScheduling

DURATIONS = Path(__file__).with_name("durations.txt")
UNMEASURED_SECONDS = 40
# Workers keep to groups of so many cores, so that a busy test can slow only those of its own group.
GROUP_CORES = 3
# A file's tests share a cluster, and so a worker. Those of these files are long, and share nothing.
SPREAD = ("tests/failures/test_faults.py", "tests/upgrade/test_upgrade.py")


def core_groups() -> list[list[int]]:
    cores = sorted(os.sched_getaffinity(0))
    count = max(1, len(cores) // GROUP_CORES)
    return [cores[len(cores) * group // count : len(cores) * (group + 1) // count] for group in range(count)]


def unit_of(test: str) -> str:
    """What one worker runs whole."""
    return test if test.startswith(SPREAD) else test.partition("::")[0]


def read_durations() -> dict[str, int]:
    lines = (line.split(maxsplit=1) for line in DURATIONS.read_text().splitlines())
    return {unit: int(seconds) for seconds, unit in lines}


class Scheduling(LoadFileScheduling):  # type: ignore[misc]
    def _split_scope(self, nodeid: str) -> str:
        return unit_of(nodeid)


class Stopwatch:
    def __init__(self) -> None:
        self.milliseconds: Counter[str] = Counter()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.milliseconds[unit_of(report.nodeid)] += round(report.duration * 1000)

    def pytest_sessionfinish(self) -> None:
        measured = read_durations() | {unit: round(total / 1000) for unit, total in self.milliseconds.items()}
        present = (unit for unit in sorted(measured) if (DURATIONS.parents[1] / unit.split("::")[0]).exists())
        DURATIONS.write_text("".join(f"{measured[unit]} {unit}\n" for unit in present))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--write-durations", action="store_true", help="record how long each file takes")


def pytest_configure(config: pytest.Config) -> None:
    if worker := getattr(config, "workerinput", None):
        groups = core_groups()
        if worker["workercount"] >= len(groups):  # Or else there are cores to spare.
            os.sched_setaffinity(0, groups[int(worker["workerid"].removeprefix("gw")) % len(groups)])
    elif config.getoption("write_durations"):
        config.pluginmanager.register(Stopwatch())


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> Scheduling | None:
    return Scheduling(config, log) if config.getoption("dist") == "loadfile" else None


@pytest.hookimpl(trylast=True)  # type: ignore[misc]
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if hasattr(config, "workerinput"):
        seconds = read_durations()
        items.sort(key=lambda item: -seconds.get(unit_of(item.nodeid), UNMEASURED_SECONDS))
