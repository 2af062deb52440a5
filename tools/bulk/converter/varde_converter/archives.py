"""Files that may lie in a zip archive, under the names that GDAL has for them."""

import os
import shutil
import struct
import tempfile
import zipfile
import zlib
from pathlib import PurePath
from typing import IO

from osgeo import gdal

from .library import Refusal, excerpt, trying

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


def _steps(member: zipfile.ZipInfo) -> list[str]:
    return member.filename.replace("\\", "/").split("/")


def root_of(path: str) -> str:
    """GDAL lists no member with a name like /a or ../a, so such an archive is copied with plain names."""
    with zipfile.ZipFile(path) as archive:  # GDAL takes a damaged one for an empty one.
        files = [member for member in archive.infolist() if _steps(member)[-1]]
        if not any({"", ".."} & set(_steps(member)) for member in files):
            return f"{ARCHIVE}{path}}}"
        with tempfile.TemporaryFile() as spool:
            with zipfile.ZipFile(spool, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as copy:
                for member in files:
                    name = "/".join(step for step in _steps(member) if step not in ("", ".", ".."))
                    if name in copy.NameToInfo:
                        raise Refusal(f"the archive has {excerpt(name)} twice; unpack the one to import")
                    with archive.open(member) as old, copy.open(name, "w", force_zip64=True) as new:
                        shutil.copyfileobj(old, new)
            return f"{ARCHIVE}/proc/self/fd/{os.dup(spool.fileno())}}}"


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
                try:
                    with archive.open(member) as file:
                        while file.read(1 << 20):
                            pass
                except NotImplementedError:  # GDAL knows more methods, such as Deflate64.
                    name = "/".join(_steps(member)).removeprefix("./")
                    if _sum_by_gdal(f"{ARCHIVE}{outer}}}/{name}") not in (None, member.CRC):
                        raise Refusal(
                            f"{excerpt(name)} in the archive is damaged: its CRC is wrong"
                        ) from None


def _sum_by_gdal(path: str) -> int | None:
    """None if it cannot open the file either."""
    with trying():
        if not (file := gdal.VSIFOpenL(path, "rb")):
            return None
        crc = 0
        while part := gdal.VSIFReadL(1, 1 << 20, file):
            crc = zlib.crc32(part, crc)
        gdal.VSIFCloseL(file)
    return crc
