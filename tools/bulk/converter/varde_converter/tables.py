"""Features from the rows of a table: its header, and which rows count."""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, islice

from osgeo import osr

from . import crs
from .layers import Contents, check_names_differ, take_identity
from .library import Json, Refusal, excerpt, note
from .places import ADVICE, Places, parse_shape

Row = tuple[int, Sequence[Json]]  # With its line, from 1.
Parser = Callable[[str], Json]

TOP_ROWS = 50  # The header is among these.
_DECIMAL = re.compile(r"\s*[-+]?\d+[.,]\d+\s*")
_WHOLE_DEGREES = re.compile(r"\s*[-+]?\d{1,3}\s*")


def filled(cells: Sequence[Json]) -> int:
    return sum(cell is not None and str(cell).strip() != "" for cell in cells)


def find_header(top: Sequence[Row]) -> Row | None:
    """The first row that names columns of geometry, if the rows above it are too short to be data."""
    widest = 0
    for row in top:
        if Places(row[1]) and filled(row[1]) > widest:
            return row
        widest = max(widest, filled(row[1]))
    return None


def header_without_geometry(top: Sequence[Row]) -> Row:
    """The first row, unless it seems that the table's geometry or its header has been missed."""
    rows = [row for row in top if filled(row[1])]
    if not rows:
        raise Refusal("the table is empty")
    line, names = rows[0]
    columns = ", ".join(excerpt(name) for name in names[:20])

    def looks_placed(cells: Sequence[Json]) -> bool:
        decimals = sum(bool(_DECIMAL.fullmatch(cell)) for cell in cells)
        return (
            decimals >= 2 or filled(cells) > filled(names) + 1 or any(parse_shape(str(c))[0] for c in cells)
        )

    headless = sum(bool(_WHOLE_DEGREES.fullmatch(name)) for name in names) >= 2
    if headless or any(looks_placed(cells) for _, cells in rows):
        raise Refusal(
            f"no header with geometry was found: {ADVICE}, but line {line} has {columns}. "
            "For a table that has no geometry, add an empty column WKT"
        )
    note(f"no geometry was found: {ADVICE}")
    return line, names


def read_table(
    header: Sequence[str],
    rows: Iterable[Row],
    declared: osr.SpatialReference | None,
    given: int | None,
    parsers: Sequence[Parser | None] = (),
) -> Contents:
    """`rows` follow the header, and hold nothing beyond its last column."""
    names = [name.strip() for name in header]
    check_names_differ([name for name in names if name])
    body = (row for row in rows if any(cell is not None and str(cell).strip() for cell in row[1]))
    first = list(islice(body, TOP_ROWS))
    plain = Places(names)
    code = next(filter(None, (plain.code_in(cells) for _, cells in first if len(cells) >= len(names))), None)
    if code:
        if declared is not None and (own := crs.resolve(declared, given)) not in (None, code):
            raise Refusal(f"the rows are in EPSG:{code}, but the .prj file says EPSG:{own}")
        declared = crs.system(code)
    system = crs.system(given) if given else declared
    places = Places(names, projected=bool(system and system.IsProjected()))
    places.code = code
    return Contents(declared, _features(names, chain(first, body), places, parsers), dict.fromkeys(names, ""))


def _features(
    names: list[str], rows: Iterable[Row], places: Places, parsers: Sequence[Parser | None]
) -> Iterator[Json | Refusal]:
    needed = max(index + 1 for index, name in enumerate(names) if name)
    keys = [name or f"field_{index + 1}" for index, name in enumerate(names)]
    check_names_differ(keys)
    unnamed = [key for key, name in zip(keys, names, strict=True) if not name]
    typed = [(key, parse) for key, parse in zip(keys, parsers, strict=False) if parse]
    for line, cells in rows:
        try:
            if len(cells) < needed:
                raise Refusal(f"it has {len(cells)} values, but the header has {needed}")
            shape, used = places.take(cells)
            properties = {key: None if cell == "" else cell for key, cell in zip(keys, cells, strict=False)}
            for column in used:
                del properties[keys[column]]
            for key in unnamed:
                if properties.get(key) is None:
                    properties.pop(key, None)
            for key, parse in typed:
                if properties.get(key) is not None:
                    properties[key] = _parsed(key, properties[key], parse)
            yield take_identity(properties) | {"geometry": shape, "properties": properties}
        except Refusal as refusal:
            yield Refusal(f"{refusal} (line {line})")


def _parsed(name: str, text: Json, parse: Parser) -> Json:
    try:
        return parse(text)
    except (ValueError, KeyError):
        raise Refusal(
            f"the column {excerpt(name)} holds {excerpt(text)}, which is not of its type in the .csvt file"
        ) from None
