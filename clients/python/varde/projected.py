"""A checkout's clashes in the client's coordinates. The cluster knows neither the file's base nor its edits,
so pyproj transforms them, and only those geometries that are looked at."""

import re
from collections.abc import Mapping
from dataclasses import replace
from functools import lru_cache, partial
from typing import Any

from .cells import with_positions
from .errors import VardeError
from .values import Clash, Json


@lru_cache
def _transformer(epsg: int, crs: str) -> Any:
    try:
        import pyproj
    except ImportError:
        raise VardeError(
            "invalid", f'the clash is in EPSG:{epsg}: install pyproj, or pass crs="EPSG:{epsg}" to Client'
        ) from None
    return pyproj.Transformer.from_crs(epsg, crs, always_xy=True)


def _transformed(geometry: Json, epsg: int, crs: str) -> Json:
    move = partial(_transformer(epsg, crs).transform, errcheck=True)
    return dict(with_positions(geometry, lambda position: (*move(*position[:2]), *position[2:])))


def in_system(clash: Clash, systems: Mapping[str, int], crs: str) -> Clash:
    """`systems` has the EPSG code of each collection."""
    epsg = systems[clash.collection]
    is_there = re.split("[:/]", crs)[-1].replace("CRS84", "4326") == str(epsg)
    sides: dict[str, Any] = {
        name: side.with_geometry_from(partial(_transformed, side.geometry, epsg, crs))
        for name in ("base", "mine", "theirs", "merged")
        if (side := getattr(clash, name)) and side.geometry and not is_there
    }
    return replace(clash, pieces=tuple(in_system(piece, systems, crs) for piece in clash.pieces), **sides)
