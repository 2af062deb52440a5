"""The cells of Excel's workbooks, through openpyxl and xlrd."""

import io
import re
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import date, datetime, time, timedelta
from typing import IO, Any
from xml.etree.ElementTree import iterparse

from .archives import open_file
from .library import Json, Refusal
from .tables import Row

_LITERAL = re.compile(r'"[^"]*"|[\\_*].|\[(?![hms]+\])[^]]*\]', re.IGNORECASE)
# A word that is not made of the codes of dates, or the fraction of a second.
_NO_CODE = re.compile(r"[a-z]*[cfijklopqruvwx][a-z]*|(?<=[s\]])[.,]0+")
# The built-in formats of dates and times in East Asia and Thailand, which openpyxl does not know.
_LOCAL_DATES = {*range(27, 37), *range(50, 59), *range(71, 82)}
_EPOCHS = {False: datetime(1899, 12, 30), True: datetime(1904, 1, 1)}


class Padded(str):
    """A whole number that its format shows with leading zeros, such as a postcode."""


@contextmanager
def _reading() -> Iterator[None]:
    try:
        with warnings.catch_warnings(action="ignore"):  # They are about styles and extensions.
            yield
    except ImportError as error:
        raise Refusal(f"this format needs the module {error.name}; install python3-{error.name}") from None
    except Refusal:
        raise
    except Exception as error:  # The libraries have no one kind.
        raise Refusal(f"the workbook cannot be read: {error}") from None


def iso_text(moment: date | time) -> str:
    text = moment.isoformat()
    return text.removesuffix("000") if "." in text else text


def duration_text(span: timedelta) -> str:
    """Such as 36:00:00."""
    hours, rest = divmod(abs(span), timedelta(hours=1))
    return f"{'-' * (span < timedelta())}{hours:02}{iso_text((datetime.min + rest).time())[2:]}"


def plain_number(number: float) -> float:
    """A spreadsheet does not tell 3.0 from 3."""
    return int(number) if abs(number) < 2**53 and number == int(number) else number


def _shown(number: float, style: str, from_1904: bool) -> Json:
    """A date or a time is a number of days, which only its format tells from others."""
    codes = _LITERAL.sub(" ", style).split(";")[0].lower()
    if re.fullmatch("[0 -]+", codes) and 0 <= number == int(number):
        digits = str(int(number))
        return (
            Padded(digits.zfill(width)) if len(digits) < (width := codes.count("0")) else plain_number(number)
        )
    codes = _NO_CODE.sub("", codes.replace("am/pm", " ").replace("general", "0"))
    if re.search("[0#?]", codes) and "yy" not in codes:  # The letters beside digits are a unit.
        return plain_number(number)
    has_time = bool(re.search("[hs]", codes))
    if not has_time and not re.search("[dmy]", codes):
        return plain_number(number)
    span = timedelta(milliseconds=round(number * 86_400_000))
    if "[" in codes or (not re.search("[dy]", codes) and has_time and number < 61):
        return duration_text(span)
    # Excel takes 1900 for a leap year.
    moment = _EPOCHS[from_1904] + span + timedelta(days=not from_1904 and 0 < number < 60)
    return iso_text(moment if has_time or moment.time() != time() else moment.date())


def rows(path: str, sheet: str) -> Iterator[Row]:
    with _reading():
        import openpyxl
        from openpyxl.cell.text import Text
        from openpyxl.reader import excel
        from openpyxl.utils.escape import unescape

        def escaped_strings(source: IO[bytes]) -> list[str]:
            texts = []
            for _, node in iterparse(source):
                if node.tag.endswith("}si"):
                    texts.append(Text.from_tree(node).content)  # type: ignore[no-untyped-call]
                    node.clear()
            return texts

        # Its own drops each "x005F_", after which an escape cannot be told from text that looks like one.
        vars(excel)["read_string_table"] = escaped_strings

        def cells_of(computed: bool) -> tuple[Any, bool]:
            book = openpyxl.load_workbook(open_file(path), read_only=True, data_only=computed)
            book._date_formats = set()  # It takes a unit such as 0\ \m for a date, and a duration for a day.
            book[sheet].reset_dimensions()  # Some programs state too few rows.
            return book[sheet].rows, book.epoch.year == 1904

        (results, from_1904), (formulas, _) = cells_of(computed=True), cells_of(computed=False)

        def value_of(cell: Any, written: Any) -> Json:
            if cell.value is None and written.data_type == "f" and cell.data_type == "n":
                raise Refusal(
                    f"the formula in {cell.coordinate} has no result; save the file from a spreadsheet"
                )
            if isinstance(cell.value, str):
                return unescape(cell.value)  # type: ignore[no-untyped-call]
            if isinstance(cell.value, date | time):
                return iso_text(cell.value)
            if type(cell.value) not in (int, float):
                return cell.value
            style = cell.number_format
            if style == "General" and cell.style_array.numFmtId in _LOCAL_DATES:
                style = "h" if cell.value < 1 else "d"
            return _shown(cell.value, style, from_1904)

        for line, (cells, written) in enumerate(zip(results, formulas, strict=True), 1):
            yield line, list(map(value_of, cells, written))


def old_rows(path: str, sheet: str) -> Iterator[Row]:
    with _reading(), open_file(path) as file:
        import xlrd

        book = xlrd.open_workbook(file_contents=file.read(), formatting_info=True, logfile=io.StringIO())

        def value_of(cell: Any) -> Json:
            if cell.ctype == xlrd.XL_CELL_BOOLEAN:
                return bool(cell.value)
            if cell.ctype == xlrd.XL_CELL_ERROR:
                return xlrd.error_text_from_code[cell.value]
            if cell.ctype not in (xlrd.XL_CELL_NUMBER, xlrd.XL_CELL_DATE):
                return cell.value
            style = book.format_map[book.xf_list[cell.xf_index].format_key].format_str
            return _shown(cell.value, style or "d" * (cell.ctype == xlrd.XL_CELL_DATE), bool(book.datemode))

        for line, cells in enumerate(book.sheet_by_name(sheet).get_rows(), 1):
            yield line, list(map(value_of, cells))
