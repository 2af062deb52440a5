"""The cells of an OpenDocument spreadsheet, each of which states its type and value in its attributes."""

import re
import zipfile
from collections.abc import Iterator
from datetime import timedelta
from xml.etree.ElementTree import Element, iterparse

from .archives import open_file
from .excel import Padded, duration_text, plain_number
from .fields import without_nan
from .library import Json, Refusal
from .tables import Row

OFFICE, TABLE, TEXT = (
    f"{{urn:oasis:names:tc:opendocument:xmlns:{one}:1.0}}" for one in ("office", "table", "text")
)
MOST_COLUMNS, MOST_ROWS = 1 << 14, 1 << 24
_DURATION = re.compile(r"(-?)P(?:(\d+)D)?T?(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?")
_SPACES = {TEXT + "s": " ", TEXT + "tab": "\t", TEXT + "line-break": "\n"}


def _repeats(element: Element, attribute: str, most: int) -> int:
    return min(int(element.get(attribute, 1)), most)


def _text(element: Element) -> str:
    if element.tag in _SPACES:
        return _SPACES[element.tag] * _repeats(element, TEXT + "c", MOST_ROWS)
    if element.tag in (OFFICE + "annotation", TEXT + "ruby-text"):
        return ""
    return (element.text or "") + "".join(_text(child) + (child.tail or "") for child in element)


def _value(cell: Element) -> Json:
    shown = "\n".join(map(_text, cell.iterfind(TEXT + "p")))
    if any(name.endswith("}value-type") and kind == "error" for name, kind in cell.items()):
        return shown
    match cell.get(OFFICE + "value-type"):
        case "float" | "percentage" | "currency":
            number = cell.attrib[OFFICE + "value"]
            if re.fullmatch("0[0-9]+", digits := re.sub("[ -]", "", shown)) and int(digits) == float(number):
                return Padded(digits)
            return int(number) if number.lstrip("-").isdigit() else without_nan(plain_number(float(number)))
        case "boolean":
            return cell.get(OFFICE + "boolean-value") in ("true", "1")
        case "date":
            return cell.attrib[OFFICE + "date-value"]
        case "time" if parts := _DURATION.fullmatch(cell.attrib[OFFICE + "time-value"]):
            days, hours, minutes, seconds = map(float, parts.groups("0")[1:])
            span = timedelta(days=days, hours=hours, minutes=minutes, seconds=seconds)
            return duration_text(-span if parts[1] else span)
    return cell.get(OFFICE + "string-value") or shown


def _cells(row: Element) -> list[Json]:
    cells: list[Json] = []
    column = 0
    for cell in row:
        count = _repeats(cell, TABLE + "number-columns-repeated", MOST_COLUMNS - column)
        if (value := _value(cell)) != "":
            cells += [None] * (column - len(cells)) + [value] * count
        column += count
    return cells


def rows(path: str, sheet: str) -> Iterator[Row]:
    name, line = None, 1
    with zipfile.ZipFile(open_file(path)) as archive:
        try:
            for event, element in iterparse(archive.open("content.xml"), ("start", "end")):
                if event == "start" and element.tag == TABLE + "table":
                    name = element.get(TABLE + "name")
                elif event == "end" and element.tag == TABLE + "table-row":
                    if name == sheet:
                        count, cells = (
                            _repeats(element, TABLE + "number-rows-repeated", MOST_ROWS),
                            _cells(element),
                        )
                        yield from ((line + at, cells) for at in range(count if cells else 0))
                        line += count
                    element.clear()
        except (KeyError, ValueError, OverflowError) as error:
            raise Refusal(f"row {line} of the sheet cannot be read: {error}") from None
