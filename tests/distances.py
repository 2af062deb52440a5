"""Distances by brute force, to judge searches by distance. It shares nothing with the server but PROJ."""

from collections.abc import Iterator, Sequence

import numpy
import pyproj
from service import Json
from shapely.geometry import Point, shape

EARTH = pyproj.Geod(ellps="WGS84")
SAMPLES = numpy.linspace(0, 1, 33)


def paths_of(geometry: Json) -> Iterator[Sequence[Sequence[float]]]:
    def nested(items: Json) -> Iterator[Json]:
        if items and isinstance(items[0][0], list):
            for item in items:
                yield from nested(item)
        elif items:
            yield items

    kind = geometry["type"]
    if kind == "GeometryCollection":
        for part in geometry["geometries"]:
            yield from paths_of(part)
    elif kind in ("Point", "MultiPoint"):
        points = geometry["coordinates"] if kind == "MultiPoint" else [geometry["coordinates"]]
        yield from ([point, point] for point in points)
    else:
        yield from nested(geometry["coordinates"])


def polygons_of(geometry: Json) -> list[Json]:
    if geometry["type"] == "GeometryCollection":
        return [polygon for part in geometry["geometries"] for polygon in polygons_of(part)]
    return [shape(geometry)] if "Polygon" in geometry["type"] else []


class Survey:
    """Geometries by id, in a collection's own coordinates, in which their edges are straight."""

    def __init__(self, geometries: dict[Json, Json], crs: str = "EPSG:4326") -> None:
        self.ids = [name for name, geometry in geometries.items() if geometry]
        self.to_degrees = pyproj.Transformer.from_crs(crs, "EPSG:4326", always_xy=True)
        edges = [
            (index, *start[:2], *end[:2])
            for index, name in enumerate(self.ids)
            for path in paths_of(geometries[name])
            for start, end in zip(path, path[1:], strict=False)
        ]
        self.edges = numpy.array(edges, dtype=float)
        self.polygons = [(name, one) for name in self.ids for one in polygons_of(geometries[name])]

    def distances(self, longitude: float, latitude: float) -> dict[Json, float]:
        """Samples every edge, and then again and again around its nearest sample."""
        owner, x0, y0, x1, y1 = (column[:, None] for column in self.edges.T)
        low, high = numpy.zeros_like(x0), numpy.ones_like(x0)
        for _ in range(8):
            t = low + (high - low) * SAMPLES
            east, north = self.to_degrees.transform(x0 + (x1 - x0) * t, y0 + (y1 - y0) * t)
            origin = numpy.full_like(east, longitude), numpy.full_like(east, latitude)
            metres = EARTH.inv(*origin, east, numpy.clip(north, -90, 90))[2]
            best, step = numpy.take_along_axis(t, metres.argmin(1)[:, None], 1), (high - low) / 32
            low, high = numpy.maximum(best - step, 0), numpy.minimum(best + step, 1)
        nearest = numpy.full(len(self.ids), numpy.inf)
        numpy.minimum.at(nearest, owner[:, 0].astype(int), metres.min(1))
        found = dict(zip(self.ids, nearest.tolist(), strict=True))
        here = Point(self.to_degrees.transform(longitude, latitude, direction="INVERSE"))
        return found | {name: 0.0 for name, polygon in self.polygons if polygon.intersects(here)}


def assert_nearest(found: list[Json], truth: dict[Json, float], limit: int) -> None:
    """Ties may come in either order."""
    expected = sorted(truth.values())[:limit]
    assert len({one["id"] for one in found}) == len(found) == len(expected)
    assert [one["distance"] for one in found] == sorted(one["distance"] for one in found)
    for one, metres in zip(found, expected, strict=True):
        tolerance = 1e-3 + 1e-8 * metres
        assert abs(truth[one["id"]] - metres) <= tolerance, (one["id"], truth[one["id"]], metres)
        assert abs(one["distance"] - metres) <= tolerance, (one, metres)
