"""Files that may lie in a zip archive, under the names that GDAL has for them."""

import struct
import zipfile
import zlib
from contextlib import suppress
from pathlib import PurePath
from typing import IO

from .library import Refusal, excerpt

ARCHIVE = "/vsizip/{"


def _is_called(member: zipfile.ZipInfo, name: str) -> bool:
    """GDAL takes backslashes for slashes, and obeys Info-ZIP's field for a name in Unicode."""
    if member.filename.replace("\\", "/").removeprefix("./") == name:
        return True
    text = name.encode()
    checksum = zlib.crc32(member.orig_filename.encode("cp437", "replace"))
    return struct.pack("<HHBI", 0x7075, 5 + len(text), 1, checksum) + text in member.extra


def _member(archive: zipfile.ZipFile, name: str) -> zipfile.ZipInfo | None:
    return next((one for one in archive.infolist() if _is_called(one, name)), None)


def open_file(path: str) -> IO[bytes]:
    if not path.startswith(ARCHIVE):
        return open(path, "rb")
    outer, _, name = path.removeprefix(ARCHIVE).partition("}/")
    archive = zipfile.ZipFile(outer)
    if not (member := _member(archive, name)):
        raise Refusal(f"{excerpt(name)} cannot be found in the archive; unpack that first")
    return archive.open(member)


def check_sums(path: str) -> None:
    """Of a dataset's files in an archive. GDAL checks only some, and after it has given out their values."""
    if not path.startswith(ARCHIVE) and not path.lower().endswith(".shz"):
        return
    outer, _, name = path.removeprefix(ARCHIVE).removesuffix("}").partition("}/")
    with zipfile.ZipFile(outer) as archive:
        main = _member(archive, name)
        start = main.filename.removesuffix(PurePath(main.filename).suffix) + "." if main else ""
        for member in archive.infolist():
            if member.filename.startswith(start):
                with suppress(NotImplementedError), archive.open(member) as file:  # GDAL knows more methods.
                    while file.read(1 << 20):
                        pass
