"""Columns of truth values that GDAL gives as text. Only the file's own header says which they are."""

import re
from itertools import islice, takewhile
from xml.etree import ElementTree

from osgeo import ogr

from .archives import open_file
from .fields import Getter, fields_of
from .library import Refusal, beside, excerpt

_MEANINGS = (
    dict.fromkeys(("T", "TRUE", "Y", "YES", "1"), True)
    | dict.fromkeys(("F", "FALSE", "N", "NO", "0"), False)
    | dict.fromkeys(("?", ""))
)


def logical(feature: ogr.Feature, index: int) -> bool | None:
    text = feature.GetFieldAsString(index).strip().upper()
    if text not in _MEANINGS:
        raise Refusal(f"the column {excerpt(feature.GetFieldDefnRef(index).GetName())} holds no boolean")
    return _MEANINGS[text]


def _in_mapinfo(path: str) -> list[bool]:
    with open_file((path.lower().endswith(".mid") and beside(path, ".mif")) or path) as file:
        lines = (words for line in file if (words := line.lower().replace(b";", b" ").split()))
        for words in lines:
            if words[0] in (b"fields", b"columns") and words[-1].isdigit():
                return [b"logical" in column[1:] for column in islice(lines, int(words[-1]))]
    return []


def _in_gmt(path: str) -> list[bool]:
    with open_file(path) as file:
        types = re.search(rb"@T(\S+)", b"".join(takewhile(lambda line: bytes(line).startswith(b"#"), file)))
    return [name == b"logical" for name in types[1].lower().split(b"|")] if types else []


def _in_jml(path: str) -> list[bool]:
    with open_file(path) as file:
        for _, element in ElementTree.iterparse(file):
            if element.tag == "ColumnDefinitions":
                return [column.findtext("type", "").strip().upper() == "BOOLEAN" for column in element]
    return []


_HEADERS = {"MapInfo File": _in_mapinfo, "OGR_GMT": _in_gmt, "JML": _in_jml}


def getters(driver: str, path: str, layer: ogr.Layer) -> dict[str, Getter]:
    declared = _HEADERS[driver](path) if driver in _HEADERS else []
    return {
        field.GetName(): logical for field, is_one in zip(fields_of(layer), declared, strict=False) if is_one
    }
