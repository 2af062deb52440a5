"""GPX. GDAL makes a number of every extension that looks like one, so those that it would change get a mark
that makes them text."""

import re
from itertools import count
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from osgeo import gdal, ogr

from . import markup
from .archives import open_file
from .as_written import is_same_moment
from .fields import fields_of
from .library import Json, Refusal, excerpt, note
from .opened import Opened, open_dataset

_MARK = "\ue000"
_LIKE_A_NUMBER = re.compile(r"\s*[-+.\d][-+.\deEdD]*\s*")
_NUMBER = re.compile(r"\s*[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?\s*", re.ASCII)
_POINTS = {"waypoints": "wpt", "routes": "rtept", "route_points": "rtept"}
_POINTS |= {"tracks": "trkpt", "track_points": "trkpt"}
_MEASURES = {"ele", "course", "speed", "magvar", "geoidheight", "hdop", "vdop", "pdop", "ageofdgpsdata"}
_OWNERS = _POINTS | {"routes": "rte", "tracks": "trk"}  # The elements that are features.
_STRUCTURE = {"link", "extensions", "rtept", "trkseg"}
_TIME = "varde_time"  # An extension for the text of a time that GDAL may misread.
_PLAIN_TIME = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,3})?(Z|[-+]\d\d:(00|15|30|45))?", re.ASCII)
_PLAIN_NUMBER = re.compile(r"\s*-?((0|[1-9]\d{0,8})|(0|[1-9]\d*)\.\d+)\s*", re.ASCII)


def _needs_mark(text: str) -> bool:
    return text.startswith(_MARK) or bool(
        _LIKE_A_NUMBER.fullmatch(text) and not _PLAIN_NUMBER.fullmatch(text)
    )


def _amend(_: ogr.Feature, properties: Json) -> None:
    for name, value in properties.items():
        if isinstance(value, str):
            properties[name] = value.removeprefix(_MARK)
    if (text := properties.pop(_TIME, None)) and not is_same_moment(properties.get("time") or "", str(text)):
        properties["time"] = str(text)


def _field_name(tag: str) -> str:
    return tag.replace(":", "_")


def _gather(owner: Element, fields: set[str]) -> list[Element]:
    """Makes an extension, with a name of its own, of each value that GDAL would drop or overwrite."""
    names: set[str] = set()
    others = owner.findall("extensions/*")
    for one in list(owner):
        if one.tag in fields and one.tag not in names and one.tag not in _STRUCTURE:
            names |= {one.tag} if (one.text or "").strip() else set()
        elif one.tag == "extensions" or one.tag not in _STRUCTURE:
            others += [one] * (one.tag != "extensions")
            owner.remove(one)
    for one in list(others):
        for key, value in one.items():
            if not key.startswith(("xmlns", "xsi:")):
                others.append(added := Element(f"{one.tag}_{key.replace(':', '_')}"))
                added.text = value
    if (time := owner.findtext("time", "").strip()) and "time" in names and not _PLAIN_TIME.fullmatch(time):
        others.append(added := Element(_TIME))
        added.text = time
    for one in others:
        if len(one) or (one.text or "").strip():
            tags = (one.tag if number == 1 else f"{one.tag}_{number}" for number in count(1))
            one.tag = next(tag for tag in tags if _field_name(tag) not in names)
            names.add(_field_name(one.tag))
    if others:
        ElementTree.SubElement(owner, "extensions").extend(others)
    return others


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
    dataset = open_dataset(path)
    fields = {field.GetName() for field in fields_of(dataset.GetLayerByName(name))}
    extensions = [one for owner in list(root.iter(_OWNERS[name])) for one in _gather(owner, fields)]
    if not extensions:
        return Opened(dataset, dataset.GetLayerByName(name))
    for one in extensions:
        if len(one) or _needs_mark(one.text or ""):  # A nested one is XML, but is typed by the text inside.
            one.text = f"{_MARK}{one.text or ''}"
    root.insert(0, Element("extensions"))  # GDAL reads none unless it meets one early.
    dataset = markup.open_changed(path, ElementTree.tostring(root, encoding="utf-8", xml_declaration=True))
    return Opened(dataset, dataset.GetLayerByName(name), amend=_amend)
