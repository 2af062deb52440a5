"""GPX. GDAL makes a number of every extension that looks like one, so those that it would change get a mark
that makes them text."""

import re
from xml.etree import ElementTree

from osgeo import gdal, ogr

from . import markup
from .library import Json, open_file
from .opened import Opened

_MARK = "\ue000"
_LIKE_A_NUMBER = re.compile(r"\s*[-+.\d][-+.\deEdD]*\s*")
_PLAIN_NUMBER = re.compile(r"\s*-?((0|[1-9]\d{0,8})|(0|[1-9]\d*)\.\d+)\s*", re.ASCII)


def _needs_mark(text: str) -> bool:
    return text.startswith(_MARK) or bool(
        _LIKE_A_NUMBER.fullmatch(text) and not _PLAIN_NUMBER.fullmatch(text)
    )


def _unmark(_: ogr.Feature, properties: Json) -> None:
    for name, value in properties.items():
        if isinstance(value, str):
            properties[name] = value.removeprefix(_MARK)


def open_layer(dataset: gdal.Dataset, path: str, name: str) -> Opened:
    with open_file(path) as file:
        root = markup.parse(file.read())
    marked = [
        one for one in root.iterfind(".//extensions/*") if len(one) == 0 and _needs_mark(one.text or "")
    ]
    if not marked:
        return Opened(dataset, dataset.GetLayerByName(name))
    for one in marked:
        one.text = f"{_MARK}{one.text}"
    dataset = markup.open_changed(path, ElementTree.tostring(root, encoding="utf-8", xml_declaration=True))
    return Opened(dataset, dataset.GetLayerByName(name), amend=_unmark)
