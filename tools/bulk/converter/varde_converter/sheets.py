"""Spreadsheets. GDAL's reader misreads formats and comments, and gives a whole column one type."""

from collections.abc import Sequence
from itertools import chain, islice

from . import excel, opendocument
from .layers import Contents
from .library import Json, Refusal, excerpt, note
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
    header = [*header, *[""] * (width - len(header))]
    codes = {at for _, cells in body for at, cell in enumerate(cells) if isinstance(cell, excel.Padded)}
    for at in sorted(codes):
        note(f"the column {excerpt(header[at])} shows leading zeros, so its whole numbers are stored as text")

    def stored(cells: Sequence[Json]) -> list[Json]:
        row = [*cells, *[None] * (width - len(cells))]
        for at in codes:
            row[at] = str(row[at]) if type(row[at]) in (int, excel.Padded) else row[at]
        return row

    return read_table(header, ((line, stored(cells)) for line, cells in body), None, given)
