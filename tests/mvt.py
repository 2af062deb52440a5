"""Reads vector tiles by the letter of the specification, and fails on what it forbids."""

import math
import struct
from collections.abc import Iterator
from typing import Any, NamedTuple

import requests
from service import Json, Service
from shapely.geometry import LinearRing, MultiLineString, MultiPoint, MultiPolygon

EXTENT = 4096

Place = tuple[int, int, int]  # Zoom, row and column.


def world_position(longitude: float, latitude: float, zoom: int) -> tuple[float, float]:
    """In tiles from the north-west."""
    north = math.asinh(math.tan(math.radians(latitude))) / math.pi
    return (longitude + 180) / 360 * 2**zoom, (1 - north) / 2 * 2**zoom


def place_of(longitude: float, latitude: float, zoom: int) -> Place:
    column, row = world_position(longitude, latitude, zoom)
    return zoom, int(row), int(column)


def units(place: Place, longitude: float, latitude: float) -> tuple[float, float]:
    column, row = world_position(longitude, latitude, place[0])
    return (column - place[2]) * EXTENT, (row - place[1]) * EXTENT


def degrees(place: Place, x: float, y: float) -> tuple[float, float]:
    zoom, row, column = place
    north = math.pi * (1 - 2 * (row + y / EXTENT) / 2**zoom)
    return (column + x / EXTENT) / 2**zoom * 360 - 180, math.degrees(math.atan(math.sinh(north)))


def varint(stream: Iterator[int]) -> int:
    value = 0
    for shift in range(0, 70, 7):
        byte = next(stream)
        value |= (byte & 127) << shift
        if byte < 128:
            return value
    raise ValueError("a number has too many bytes")


def varints(data: bytes) -> list[int]:
    stream = iter(data)
    return [varint(stream) for _ in range(sum(byte < 128 for byte in data))]


def signed(number: int) -> int:
    return (number >> 1) ^ -(number & 1)


def fields(data: bytes) -> dict[int, list[Any]]:
    found: dict[int, list[Any]] = {}
    stream = iter(data)
    for key in stream:  # No field has a number above 15.
        length = {0: None, 1: 8, 2: -1}[key & 7]
        length = varint(stream) if length == -1 else length
        value = varint(stream) if length is None else bytes(next(stream) for _ in range(length))
        found.setdefault(key >> 3, []).append(value)
    return found


def value_of(data: bytes) -> Json:
    [(kind, [value])] = fields(data).items()
    if kind == 3:
        return struct.unpack("<d", value)[0]
    return (
        value.decode() if kind == 1 else signed(value) if kind == 6 else bool(value) if kind == 7 else value
    )


def shape_of(kind: int, commands: list[int]) -> Any:
    paths: list[list[tuple[int, int]]] = []
    x = y = closed = 0
    stream = iter(commands)
    for command in stream:
        action, count = command & 7, command >> 3
        assert count > 0 and (action == 2 or count == 1 or kind == 1)
        closed += action == 7
        for _ in range(0 if action == 7 else count):
            east, south = signed(next(stream)), signed(next(stream))
            assert action == 1 or east or south
            x, y = x + east, y + south
            if action == 1:
                paths.append([])
            paths[-1].append((x, y))
    assert paths and closed == (len(paths) if kind == 3 else 0)
    if kind < 3:
        return MultiLineString(paths) if kind == 2 else MultiPoint([only for [only] in paths])
    polygons: list[tuple[Any, list[Any]]] = []
    for path in paths:
        assert path[0] != path[-1]
        if LinearRing(path).is_ccw:
            polygons.append((path, []))
        else:
            polygons[-1][1].append(path)
    shape = MultiPolygon(polygons)
    assert shape.is_valid, shape.wkt[:2000]
    return shape


class Drawn(NamedTuple):
    shape: Any
    properties: dict[str, Json]


def decode(data: bytes, name: str) -> list[Drawn]:
    if not data:
        return []
    [encoded] = fields(data)[3]
    layer = fields(encoded)
    assert (layer[15], layer[1], layer[5]) == ([2], [name.encode()], [EXTENT])
    keys, values = [key.decode() for key in layer.get(3, [])], [value_of(one) for one in layer.get(4, [])]
    drawn = []
    for feature in map(fields, layer[2]):
        tags = varints(feature.get(2, [b""])[0])
        properties = {keys[key]: values[value] for key, value in zip(tags[::2], tags[1::2], strict=True)}
        assert 2 * len(properties) == len(tags)
        drawn.append(Drawn(shape_of(feature[3][0], varints(feature[4][0])), properties))
    return drawn


class Tile:
    def __init__(self, service: Service, collection: str, place: Place, **headers: str) -> None:
        path = f"/collections/{collection}/tiles/WebMercatorQuad/{'/'.join(map(str, place))}"
        self.reply: requests.Response = service.call("GET", path, None, headers=headers)
        assert self.reply.status_code in (200, 204, 304), self.reply.text
        self.collection, self.place = collection, place
        self.etag = self.reply.headers["ETag"]
        self.is_overview = "Varde-Overview" in self.reply.headers
        assert self.is_overview != ("Varde-Snapshot" in self.reply.headers)
        self.at = self.reply.headers["Varde-Overview" if self.is_overview else "Varde-Snapshot"]

    @property
    def drawn(self) -> list[Drawn]:
        return decode(self.reply.content, self.collection)

    @property
    def ids(self) -> list[str]:
        return sorted(one.properties["@id"] for one in self.drawn)
