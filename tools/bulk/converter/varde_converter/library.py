"""GDAL's errors and warnings. It goes on past what it cannot read or write, so only these tell."""

import ctypes
import io
import os
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stderr
from functools import cache
from typing import Any

from osgeo import _gdal, gdal
from varde.columns import ID_FIELD as ID_FIELD
from varde.columns import from_json as from_json
from varde.columns import to_json as to_json

Json = Any

ETAG_FIELD = "varde_etag"  # The version that was exported.
# A layer's metadata item: the properties' names, by the names of fields that could not have them.
NAMES_ITEM = "VARDE_NAMES"
MIXED_ITEM = "VARDE_MIXED"  # Another: the text fields that hold values of several types, as JSON.

_HARMLESS = re.compile(
    "processing may be really slow|invalid winding order"
    # Such a record is refused by itself. The last two are about a ring of under four positions.
    r"|Non closed ring|^organizePolygons\(\) received an unexpected geometry"
    "|^Geometry of polygon .*cannot be translated to Simple Geometry"
    "|application_id|user_version|referenced in gpkg_contents"  # A GeoPackage's labels.
    "|^Field format '.*' not supported|^geometry column '.*' of type"  # sqlite.py reads these columns.
    "|^Unsupported column type"
    # GML's own, on the second scan for a CRS.
    r"|^Field with same name \((name|description|identifier)\) already exists"
    r"|^Value '[-+]?\d+\.0*' of field .* parsed incompletely to integer"  # Only zeros are cut.
)

errors: list[str] = []  # Since the last check().
_strict = False


class Refusal(Exception):
    """Why a record or a file cannot be converted, in words for the user."""


def reason_for(error: Exception) -> str:
    if isinstance(error, Refusal | OSError):
        return str(error)
    if isinstance(error, MemoryError):
        return "the converter has run out of memory"
    return f"the file cannot be converted: {error} ({type(error).__name__})"


def checked_name(name: str) -> str:
    """GDAL gives out names that it will not take back."""
    if any("\ud800" <= letter <= "\udfff" for letter in name):
        raise Refusal(f"the name '{name}' is not UTF-8; rename it")
    return name


def beside(path: str, ending: str) -> str | None:
    """The file that has the same name and this ending, if there is one."""
    names = (os.path.splitext(path)[0] + case for case in (ending, ending.upper()))
    return next((name for name in names if gdal.VSIStatL(name)), None)


def excerpt(text: str) -> str:
    return to_json(text[:40] + "..." * (len(text) > 40))


@cache
def note(text: str) -> None:
    """Prints each text once."""
    print(text, file=sys.stderr)


@contextmanager
def quietly() -> Iterator[None]:
    """Without notes."""
    with redirect_stderr(io.StringIO()):
        yield


def check(trouble: str) -> None:
    if errors:
        first = errors[0]
        errors.clear()
        raise Refusal(f"{trouble}: {first}")


@contextmanager
def trying() -> Iterator[None]:
    """For calls whose result says whether they worked."""
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        yield
    finally:
        gdal.PopErrorHandler()


def distrust_warnings() -> None:
    """For reading: GDAL only warns of most values that it cuts or leaves out."""
    global _strict
    _strict = True


def _hear(level: int, _number: int, said: bytes) -> None:
    message = said.decode(errors="replace")
    if level < gdal.CE_Warning or (level == gdal.CE_Warning and _HARMLESS.search(message)):
        return
    if level >= gdal.CE_Failure or _strict:
        errors.append(message)
    elif note.cache_info().currsize < 100:
        note(f"GDAL: {message}")


gdal.SetConfigOption("OSR_USE_NON_DEPRECATED", "NO")  # A code's successor may be another projection.
gdal.DontUseExceptions()
# Not through GDAL's module, which loses a message that is not UTF-8.
_HANDLER = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_int, ctypes.c_char_p)(_hear)
ctypes.CDLL(_gdal.__file__).CPLPushErrorHandler(_HANDLER)
