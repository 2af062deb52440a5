from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from service import Json

from upgrade.scenes import Scene, opened


@pytest.fixture
def kept(tmp_path: Path) -> Iterator[Callable[[Callable[[Scene], Json], str], Scene]]:
    """kept(play, "0.4.0"): what that release left of that scene."""
    with ExitStack() as stack:
        yield lambda play, version: stack.enter_context(opened(play, version, tmp_path / "scene"))
