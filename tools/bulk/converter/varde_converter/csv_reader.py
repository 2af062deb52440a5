"""Tables in text. GDAL's reader guesses at headers, and drops or shifts what does not fit without a word."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import islice

from osgeo import osr

from .archives import open_file
from .exported import Columns
from .fields import without_nan
from .layers import Contents
from .library import Refusal, beside, check, from_json, note
from .tables import TOP_ROWS, Parser, Row, filled, find_header, header_without_geometry, read_table

SEPARATORS = ",;\t|"
_BOOLEANS = {"1": True, "true": True, "0": False, "false": False}
_DAY, _ZONE = r"\d{4}-\d\d-\d\d", r"(Z|[-+]\d\d:\d\d)?"


def _date(text: str, form: str = rf"{_DAY}(T\d\d:\d\d(:\d\d(\.\d+)?)?{_ZONE})?") -> str:
    """GDAL writes dates as 2020/01/31 12:00:00+01."""
    text = re.sub(r"^(\d{4})/(\d\d)/(\d\d)", r"\1-\2-\3", text.strip()).replace(" ", "T", 1)
    text = re.sub(r"(:.*[-+]\d\d):?(\d\d)?$", lambda zone: f"{zone[1]}:{zone[2] or '00'}", text)
    if not re.fullmatch(form, text):
        raise ValueError(text)
    return text


# An export's dates have one spelling. Any that says less or more has been through another program.
_EXPORTED_DATES: dict[str, Parser] = {
    "Date": lambda text: _date(text, _DAY),
    "DateTime": lambda text: _date(text, rf"{_DAY}T\d\d:\d\d:\d\d(\.\d+)?{_ZONE}").replace("+00:00", "Z"),
}


def _parser(kind: str) -> Parser | None:
    """For a type of a .csvt file. Text needs none."""
    kind = kind.strip().lower()
    if "boolean" in kind:
        return lambda text: _BOOLEANS[text.strip().lower()]
    if "json" in kind:
        return from_json
    parsers: dict[str, Parser] = {
        "integer": lambda text: int(text.replace("_", "?")),
        "real": lambda text: without_nan(float(text.replace(",", ".").replace("_", "?"))),
        "date": _date,
    }
    return next(
        (parse for name, parse in parsers.items() if kind.startswith(name) and "list" not in kind), None
    )


def _rows(lines: Iterable[str], separator: str, padded: bool) -> Iterator[Row]:
    quotes = 0

    def counted() -> Iterator[str]:
        nonlocal quotes
        for text in lines:
            quotes += text.count('"')
            yield text

    reader = csv.reader(counted(), delimiter=separator, skipinitialspace=padded, strict=True)
    line = 1
    with suppress(csv.Error):
        for cells in reader:
            if quotes % 2:
                break
            yield line, cells
            line = reader.line_num + 1
        else:
            return
    raise Refusal(f'line {line} has a quote that is not closed or not doubled; write 5" pipe as "5"" pipe"')


def _top(lines: list[str], separator: str) -> list[Row]:
    rows = []
    with suppress(Refusal):
        for row in _rows(lines, separator, padded=True):
            rows.append(row)
    return rows


def _layout(lines: list[str]) -> tuple[str, int]:
    """The separator, and the header's line."""
    stated = re.match(r'"?sep=(.)', lines[0], re.IGNORECASE) if lines else None
    if stated:
        lines = ["\n", *lines[1:]]
    tops = {separator: _top(lines, separator) for separator in (stated[1] if stated else SEPARATORS)}
    headers = {separator: header for separator, top in tops.items() if (header := find_header(top))}
    if not headers:
        separator = max(
            tops, key=lambda one: next(filter(None, (filled(cells) for _, cells in tops[one])), 0)
        )
        if not tops[separator]:
            list(_rows(lines, separator, padded=True))  # Says what is wrong with the first row.
        return separator, header_without_geometry(tops[separator])[0]
    separator = min(headers, key=lambda one: (headers[one][0], -len(headers[one][1])))
    start = headers[separator][0]
    if any(filled(cells) for line, cells in tops[separator] if line < start):
        note(f"the header is line {start}, and the text above it is left out")
    return separator, start


def _text_beside(path: str, ending: str) -> str:
    if not (name := beside(path, ending)):
        return ""
    with open_file(name) as file:
        return file.read().decode("utf-8-sig", errors="replace").strip()


def _declared_crs(path: str) -> osr.SpatialReference | None:
    if not (text := _text_beside(path, ".prj")):
        return None
    declared = osr.SpatialReference()
    text = text.replace("\0", " ")  # Some programs pad the file.
    declared.ImportFromWkt(text)
    check("the .prj file beside the table cannot be read")
    return declared


def _exported_kinds(names: list[str], stated: list[str], exported: Columns) -> list[str]:
    """A .csvt file goes by position, so it counts only if it was rewritten with the table. Even then it only
    types new columns, and lets those of small integers take fractions."""
    if len(stated) != len(names) or stated == list(exported.values()):
        stated = ["String"] * len(names)
    return [
        "Real" if exported.get(name) == "Integer" and kind.startswith("Real") else exported.get(name, kind)
        for name, kind in zip(names, stated, strict=True)
    ]


def read_csv(path: str, given: int | None, exported: Columns | None = None) -> Contents:
    csv.field_size_limit(1 << 30)
    types = _text_beside(path, ".csvt")
    if exported == {} and not types:
        raise Refusal("the export's .csvt file, which has the columns' types, is missing")

    def lines() -> Iterator[str]:
        # A program wrote a table that has types, so the line breaks in its values are as they were meant.
        with io.TextIOWrapper(
            open_file(path), "utf-8-sig", newline="" if types or exported else None
        ) as file:
            try:
                yield from file
            except UnicodeDecodeError:
                raise Refusal(
                    "the text is not UTF-8: save the file as that, or convert it with iconv"
                ) from None

    top = list(islice(lines(), TOP_ROWS))
    separator, start = _layout(top)
    # A space within a quoted name is no padding.
    padded = f"{separator} " in re.sub(r'"[^"]*"', '""', top[start - 1])

    def rows() -> Iterator[Row]:
        found = _rows(islice(lines(), start - 1, None), separator, padded)
        return ((line + start - 1, cells) for line, cells in found)

    # These faults put the rows around them in doubt too, so they are looked for before any is stored.
    checked = rows()
    header = next(checked)[1]
    for line, cells in checked:
        if len(cells) > len(header) and filled(cells[len(header) :]):
            raise Refusal(f"line {line} has more values than the header; quote those that hold a separator")
    kinds = re.split(f"[{SEPARATORS}]", types.replace('"', "")) if types else []
    names = [name.strip() for name in header]
    if exported:
        kinds = _exported_kinds(names, kinds, exported)
    if kinds and len(kinds) != len(header):
        raise Refusal(f"the .csvt file gives {len(kinds)} types, but the table has {len(header)} columns")
    parsers = [(exported is not None and _EXPORTED_DATES.get(kind)) or _parser(kind) for kind in kinds]
    contents = read_table(header, islice(rows(), 1, None), _declared_crs(path), given, parsers)
    return replace(contents, columns=contents.columns | dict(zip(names, kinds, strict=False)))
