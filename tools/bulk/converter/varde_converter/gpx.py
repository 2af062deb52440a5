"""GPX. GDAL makes a number of every extension that looks like one, so those that it would change get a mark
that makes them text."""

import re
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from osgeo import gdal, ogr

from . import markup
from .archives import open_file
from .library import Json, Refusal, excerpt, note
from .opened import Opened, open_dataset

_MARK = "\ue000"
_LIKE_A_NUMBER = re.compile(r"\s*[-+.\d][-+.\deEdD]*\s*")
_NUMBER = re.compile(r"\s*[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?\s*", re.ASCII)
_POINTS = {"waypoints": "wpt", "routes": "rtept", "route_points": "rtept"}
_POINTS |= {"tracks": "trkpt", "track_points": "trkpt"}
_MEASURES = {"ele", "course", "speed", "magvar", "geoidheight", "hdop", "vdop", "pdop", "ageofdgpsdata"}
_PLAIN_NUMBER = re.compile(r"\s*-?((0|[1-9]\d{0,8})|(0|[1-9]\d*)\.\d+)\s*", re.ASCII)


def _needs_mark(text: str) -> bool:
    return text.startswith(_MARK) or bool(
        _LIKE_A_NUMBER.fullmatch(text) and not _PLAIN_NUMBER.fullmatch(text)
    )


def _unmark(_: ogr.Feature, properties: Json) -> None:
    for name, value in properties.items():
        if isinstance(value, str):
            properties[name] = value.removeprefix(_MARK)


def _has_value(text: str | None) -> bool:
    return (text or "").strip().lower() not in ("", "nan", "-nan", "+nan")


def _check_numbers(root: Element, layer: str) -> None:
    """GDAL reads as much of a number as it can, so 59,9 is 59, and it leaves out a point that has none."""
    measures = _MEASURES if layer.endswith("points") else {"ele"}
    for point in root.iter(_POINTS[layer]):
        texts = {name: point.get(name, "") for name in ("lat", "lon")}
        texts |= {one.tag: one.text or "" for one in point if one.tag in measures and _has_value(one.text)}
        for name, text in texts.items():
            if not _NUMBER.fullmatch(text):
                raise Refusal(
                    f"a <{point.tag}> has {excerpt(text)} as its {name}, which is not written like 59.9"
                )


def _choose_heights(root: Element, layer: str) -> None:
    """GDAL would give 0 to a point without one."""
    points = () if layer.endswith("points") else root.iter(_POINTS[layer])
    raised = [_has_value(one.findtext("ele")) for one in points]
    gdal.SetConfigOption("GPX_ELE_AS_25D", "YES" if raised and all(raised) else "NO")
    if any(raised) and not all(raised):
        note(f"only some points have heights, so the lines get none; see the layer {layer[:-1]}_points")


def open_layer(path: str, name: str) -> Opened:
    with open_file(path) as file:
        root = markup.parse(file.read())
    _check_numbers(root, name)
    _choose_heights(root, name)
    marked = [
        one for one in root.iterfind(".//extensions/*") if len(one) == 0 and _needs_mark(one.text or "")
    ]
    if not marked:
        dataset = open_dataset(path)
        return Opened(dataset, dataset.GetLayerByName(name))
    for one in marked:
        one.text = f"{_MARK}{one.text}"
    dataset = markup.open_changed(path, ElementTree.tostring(root, encoding="utf-8", xml_declaration=True))
    return Opened(dataset, dataset.GetLayerByName(name), amend=_unmark)
