"""The programs of earlier releases, which `make releases` builds."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import cluster as harness
import pytest


@dataclass(frozen=True)
class Release:
    version: str
    format: int

    @property
    def program(self) -> Path:
        return harness.ROOT / f".cache/release-{self.version}/build/bin/varde"

    @contextmanager
    def installed(self) -> Iterator[None]:
        """Commands and nodes that start within the block are of this release."""
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(harness, "VARDE", self.program)
            yield


V020, V030, V040 = Release("0.2.0", 2), Release("0.3.0", 3), Release("0.4.0", 4)
# Those that upgrade one node at a time.
from_each_release = pytest.mark.parametrize("release", [V030, V040], ids=[V030.version, V040.version])
