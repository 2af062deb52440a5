"""This release, and the program of the one before, which `make releases` builds."""

from collections.abc import Iterator
from contextlib import contextmanager

import cluster as harness
import pytest
from cluster import ROOT, varde

FORMAT = max(int(path.stem) for path in (ROOT / "tests/formats").glob("[0-9]*.txt"))
LAST_VERSION, LAST_FORMAT = "0.6.0", 6


@contextmanager
def last_release() -> Iterator[None]:
    """Commands and nodes that start within the block are of that release."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harness, "VARDE", ROOT / f".cache/release-{LAST_VERSION}/build/bin/varde")
        yield


def is_well_as_a_copy(url: str) -> bool:
    """This machine may have run another copy of a kept folder, of which `varde status` then rightly warns."""
    status = varde("status", "--url", url, check=False)
    if status.returncode != 2:
        return status.returncode == 0
    *warnings, problem = status.stdout.strip().split("\n\n")[-1].splitlines()
    return "have most of their replicas on nodes" in problem and all(
        "runs from another copy of its folder" in warning for warning in warnings
    )
