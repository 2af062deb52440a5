"""Geometries as docs/reference/encoding.md packs them, and the ways out of that form."""

from __future__ import annotations

import math
import re
import struct
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

_NAMES = (
    *(None, "Point", "LineString", "Polygon"),
    *("MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"),
)
_POINT, _LINE, _POLYGON, _COLLECTION = 1, 2, 3, 7
_ABSENT, _RAW = 254, 255
_RUN_VERTICES, _RUN_BOX_BYTES = 129, 16
_WKB_Z = 0x8000_0000
# Most geometries are one short path of two axes with decimals, and need no tree.
# This has how each such kind starts, packed and in WKB.
_SIMPLE = {
    bytes([scale, _ABSENT, kind, 1]): struct.pack("<BI", 1, kind) + struct.pack("<I", 1) * (kind == _POLYGON)
    for scale in range(16)
    for kind in (_POINT, _LINE, _POLYGON)
}
_COUNTS = [b"", b"", *(struct.pack("<I", count) for count in range(2, 128))]  # A point has none.

Run = tuple[int, bytes]  # How many vertices, and their numbers.
Path = list[Run]  # Each run begins with the last vertex of the one before.
Node = tuple[int, list[Any]]  # A type, and its paths or its nodes.


def read_varint(data: bytes, at: int) -> tuple[int, int]:
    """The number, and where it ends."""
    value = shift = 0
    while (byte := data[at]) > 127:
        value, shift, at = value | (byte - 128) << shift, shift + 7, at + 1
    return value | byte << shift, at + 1


def read_bytes(data: bytes, at: int) -> tuple[bytes, int]:
    size = data[at]
    size, at = (size, at + 1) if size < 128 else read_varint(data, at)
    return data[at : at + size], at + size


def _read_node(data: bytes, at: int) -> tuple[Node, int]:
    kind = data[at]
    count, at = read_varint(data, at + 1)
    children: list[Any] = []
    for _ in range(count):
        child, at = _read_node(data, at) if kind > _POLYGON else _read_path(data, at)
        children.append(child)
    return (kind, children), at


def _read_path(data: bytes, at: int) -> tuple[Path, int]:
    vertices, at = read_varint(data, at)
    if vertices <= _RUN_VERTICES:
        numbers, at = read_bytes(data, at)
        return [(vertices, numbers)], at
    path = []
    for left in range(vertices, 1, 1 - _RUN_VERTICES):
        numbers, at = read_bytes(data, at + _RUN_BOX_BYTES)
        path.append((min(left, _RUN_VERTICES), numbers))
    return path, at


def _runs(node: Node) -> list[Run]:
    kind, children = node
    if kind > _POLYGON:
        return [run for child in children for run in _runs(child)]
    return [run for path in children for run in path]


class _Steps(dict[bytes, int]):
    """The values of zigzag varints. It remembers the short ones."""

    def __missing__(self, varint: bytes) -> int:
        zigzag = read_varint(varint, 0)[0]
        step = zigzag >> 1 ^ -(zigzag & 1)
        return self.setdefault(varint, step) if len(varint) <= 2 else step


_step_of = _Steps().__getitem__
_split_varints = re.compile(rb"[\x80-\xff]*[\x00-\x7f]").findall


def _vertices(numbers: bytes, scale: int) -> list[list[float]]:
    """Of two axes with decimals."""
    steps, unit = map(_step_of, _split_varints(numbers)), 10.0**scale
    x = y = 0
    return [[(x := x + east) / unit, (y := y + next(steps)) / unit] for east in steps]


def _is_simple(geometry: bytes) -> bool:
    return geometry[:4] in _SIMPLE and geometry[4] < 128


class _Tree(NamedTuple):
    scales: tuple[int, ...]  # One for each axis.
    root: Node

    @staticmethod
    def read(data: bytes) -> _Tree:
        xy, z = data[:2]
        return _Tree((xy, xy) if z == _ABSENT else (xy, xy, z), _read_node(data, 2)[0])

    def as_geojson(self, node: Node | None = None) -> dict[str, Any] | None:
        kind, children = node = node or self.root
        if kind == _COLLECTION:
            return {"type": _NAMES[kind], "geometries": [self.as_geojson(child) for child in children]}
        return {"type": _NAMES[kind], "coordinates": self._coordinates(node)} if kind else None

    def _coordinates(self, node: Node) -> list[Any]:
        kind, children = node
        if kind > _POLYGON:
            return [self._coordinates(child) for child in children]
        paths: list[list[Any]] = [self._path(path) for path in children]
        if kind == _POLYGON or not paths:
            return paths
        return paths[0] if kind == _LINE else list(paths[0][0])

    def _path(self, path: Path) -> list[list[float]]:
        flat = len(self.scales) == 2 and self.scales[0] != _RAW
        runs = [_vertices(run[1], self.scales[0]) if flat else self.vertices_slowly(*run) for run in path]
        return runs[0] + [vertex for run in runs[1:] for vertex in run[1:]]

    def vertices_slowly(self, count: int, numbers: bytes) -> list[list[float]]:
        vertices, sums, at = [], [0, 0, 0], 0
        for _ in range(count):
            vertex = []
            for axis, scale in enumerate(self.scales):
                if scale == _RAW:
                    number, at = struct.unpack_from("<d", numbers, at)[0], at + 8
                else:
                    step, at = read_varint(numbers, at)
                    sums[axis] += step >> 1 ^ -(step & 1)
                    number = sums[axis] / 10.0**scale
                if not math.isnan(number):  # A vertex without z.
                    vertex.append(number)
            vertices.append(vertex)
        return vertices


def as_geojson(geometry: bytes) -> dict[str, Any] | None:
    if not _is_simple(geometry):
        return _Tree.read(geometry).as_geojson()
    kind, path = geometry[2], _vertices(read_bytes(geometry, 5)[0], geometry[0])
    return {
        "type": _NAMES[kind],
        "coordinates": [path] if kind == _POLYGON else path if kind == _LINE else path[0],
    }


def first_vertex(geometry: bytes) -> Sequence[float]:
    """East and north. It must have one."""
    if not _is_simple(geometry):
        tree = _Tree.read(geometry)
        return tree.vertices_slowly(1, _runs(tree.root)[0][1])[0][:2]
    x, at = read_varint(geometry, 6 if geometry[5] < 128 else 7)
    y, unit = read_varint(geometry, at)[0], 10.0 ** geometry[0]
    return (x >> 1 ^ -(x & 1)) / unit, (y >> 1 ^ -(y & 1)) / unit


def _doubles(counts: list[int], numbers: list[bytes], scales: tuple[int, ...]) -> list[bytes]:
    """The coordinates of each run, as WKB has them. All runs are read at once."""
    if scales[0] == _RAW or not counts:
        return numbers
    import numpy

    data = numpy.frombuffer(b"".join(numbers), numpy.uint8)
    lasts = numpy.flatnonzero(data < 128)
    zigzag = data[lasts].astype(numpy.int64)
    longer = numpy.arange(len(lasts))
    while len(longer := longer[data[lasts[longer] - 1] > 127]):  # From each number's last byte to its first.
        lasts[longer] -= 1
        zigzag[longer] = zigzag[longer] << 7 | data[lasts[longer]] & 127
    steps = (zigzag >> 1 ^ -(zigzag & 1)).reshape(-1, len(scales))
    firsts = numpy.cumsum([0, *counts[:-1]])
    steps[firsts[1:]] -= numpy.add.reduceat(steps, firsts)[:-1]  # So that each run starts from zero.
    doubles = (steps.cumsum(axis=0) / numpy.array([10.0**scale for scale in scales])).astype("<f8").tobytes()
    edges = [*(firsts * 8 * len(scales)).tolist(), len(doubles)]
    return [doubles[begin:end] for begin, end in pairwise(edges)]


def _write_wkb(node: Node, axes: int, doubles: Iterator[bytes], out: list[bytes]) -> None:
    kind, children = node
    out.append(struct.pack("<BI", 1, kind | _WKB_Z if axes == 3 else kind))
    if kind == _POINT and not children:
        out.append(struct.pack("<d", math.nan) * axes)
    elif kind >= _POLYGON or not children:
        out.append(struct.pack("<I", len(children)))
    for child in children:
        if kind > _POLYGON:
            _write_wkb(child, axes, doubles, out)
            continue
        text = next(doubles)
        if len(child) > 1:
            text += b"".join([next(doubles)[8 * axes :] for _ in child[1:]])
        out.append(text if kind == _POINT else struct.pack("<I", len(text) // (8 * axes)) + text)


def as_wkb(geometries: Sequence[bytes | None]) -> list[bytes | None]:
    """Needs NumPy. Gives None for a null one, and the rare ones that have raw numbers and a z."""
    simple: defaultdict[int, list[int]] = defaultdict(list)
    others: defaultdict[tuple[int, ...], dict[int, Node]] = defaultdict(dict)
    known = [geometry or b"" for geometry in geometries]
    for index, geometry in enumerate(known):
        if _is_simple(geometry):
            simple[geometry[0]].append(index)
        elif geometry:
            scales, root = _Tree.read(geometry)
            if root[0] and (len(scales) == 2 or _RAW not in scales):
                others[scales][index] = root
    written: list[bytes | None] = [None] * len(geometries)
    for scale, indices in simple.items():
        members = [known[index] for index in indices]
        numbers = [member[6:] if member[5] < 128 else member[7:] for member in members]
        paths = _doubles([member[4] for member in members], numbers, (scale, scale))
        for index, member, path in zip(indices, members, paths, strict=True):
            written[index] = _SIMPLE[member[:4]] + _COUNTS[member[4]] + path
    for scales, roots in others.items():
        runs = [run for root in roots.values() for run in _runs(root)]
        doubles = iter(_doubles([run[0] for run in runs], [run[1] for run in runs], scales))
        for index, root in roots.items():
            pieces: list[bytes] = []
            _write_wkb(root, len(scales), doubles, pieces)
            written[index] = b"".join(pieces)
    return written
