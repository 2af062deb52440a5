"""Spreadsheets. GDAL's reader misreads formats and comments, and gives a whole column one type."""

from itertools import chain, islice

from . import excel, opendocument
from .layers import Contents
from .library import Refusal
from .sources import ending_of
from .tables import TOP_ROWS, filled, find_header, header_without_geometry, read_table

READERS = {".ods": opendocument.rows, ".xls": excel.old_rows}


def read_sheet(path: str, sheet: str, given: int | None) -> Contents:
    rows = (row for row in READERS.get(ending_of(path), excel.rows)(path, sheet) if filled(row[1]))
    first = list(islice(rows, TOP_ROWS))
    top = [(line, ["" if cell is None else str(cell) for cell in cells]) for line, cells in first]
    line, header = find_header(top) or header_without_geometry(top)
    if line > top[0][0]:
        raise Refusal(f"the header of the sheet '{sheet}' is in row {line}; delete the rows above it")
    body = list(chain(first[1:], rows))
    width = max(len(cells) for _, cells in chain(first, body))
    padded = ((line, [*cells, *[None] * (width - len(cells))]) for line, cells in body)
    return read_table([*header, *[""] * (width - len(header))], padded, None, given)
