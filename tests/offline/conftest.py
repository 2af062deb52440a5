from pathlib import Path

import pytest
from service import Service, line
from tablet import Tablet, client


@pytest.fixture
def tablet(live: Service, roads: str, tmp_path: Path) -> Tablet:
    """It has the roads a to e, and not the one called far."""
    near = (line((x, 1), (x, 2), name=name, lanes=1, state="old") for x, name in enumerate("abcde", 1))
    live.add(roads, *near, line((50, 1), (50, 2), name="far"))
    return Tablet(client.Client(live.url), tmp_path / "district.gpkg", roads).check_out((0, 0, 10, 10))
