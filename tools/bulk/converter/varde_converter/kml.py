"""KML. GDAL respells, overwrites or drops a placemark's own fields, so it is given the file without them."""

import io
import re
import zipfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import PurePath
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from osgeo import ogr

from . import markup
from .archives import open_file
from .fields import without_nan
from .library import Json, Refusal, excerpt, note
from .opened import Opened

_PLACE = "varde_placemark"  # The one field that is left: where the others are in the list.
_PARSERS: dict[str, Callable[[str], Json]] = {
    **dict.fromkeys(("int", "uint", "short", "ushort"), int),
    **dict.fromkeys(("float", "double"), lambda text: without_nan(float(text))),
    "bool": {"1": True, "true": True, "0": False, "false": False}.__getitem__,
}
_SHAPES = {"Point", "LineString", "LinearRing", "Polygon", "MultiGeometry", "gx:Track", "gx:MultiTrack"}
_TIMES = {"when": "timestamp", "begin": "begin", "end": "end"}  # As GDAL names them.

Fields = list[tuple[str, Json]] | Refusal


def _typed(text: str, kind: str | None) -> Json:
    if kind not in _PARSERS:
        return text
    with suppress(ValueError, KeyError):
        return _PARSERS[kind](text.strip())
    return text or None


def _is_position(text: str) -> bool:
    try:
        return len([float(number) for number in text.removesuffix(",").split(",")]) in (2, 3)
    except ValueError:
        return False


def _parted(text: str) -> list[str]:
    """Positions with only commas between them have three numbers each, unless they may as well have two."""
    numbers = text.removesuffix(",").split(",")
    with suppress(ValueError):
        may_be_pairs = len(numbers) % 2 == 0 and all(abs(float(one)) <= 90 for one in numbers[1::2])
        if len(numbers) % 3 == 0 and (not may_be_pairs or {float(one) for one in numbers[2::3]} == {0}):
            return [",".join(numbers[at : at + 3]) for at in range(0, len(numbers), 3)]
    return [text]


def _mend_shapes(placemark: Element) -> Refusal | None:
    """GDAL keeps only the last of several things where it expects one, and takes no ring for a line."""
    if placemark.find(".//Model") is not None:
        return Refusal("its geometry is a Model, which cannot be stored")
    if sum(one.tag in _SHAPES for one in placemark) > 1:
        return Refusal("it has several geometries outside a MultiGeometry")
    for parent in (placemark, *placemark.iter("MultiGeometry")):
        for ring in parent.iterfind("LinearRing"):
            ring.tag = "LineString"
    for polygon in placemark.iter("Polygon"):
        if len(polygon.findall("outerBoundaryIs/LinearRing")) > 1:
            return Refusal("its polygon has several outer boundaries")
        holes = polygon.findall("innerBoundaryIs/LinearRing")
        polygon[:] = [one for one in polygon if one.tag != "innerBoundaryIs"]
        for hole in holes:
            ElementTree.SubElement(polygon, "innerBoundaryIs").append(hole)
    return None


def _mend_tracks(placemark: Element) -> Refusal | None:
    """GDAL puts a position that it cannot read at (0, 0), and crashes on one without a time."""
    tracks = list(placemark.iter("gx:Track"))
    for track in tracks:
        places, times = ([one for one in track if one.tag == tag] for tag in ("gx:coord", "when"))
        if times and len(times) != len(places):
            return Refusal(f"its track has {len(places)} positions but {len(times)} times")
        gaps = set()
        for at, place in enumerate(places):
            if not (text := (place.text or "").strip()):
                note("a track's gaps, which have a time but no position, are left out")
                gaps |= {place, *times[at : at + 1]}
            elif "," in text or not _is_position(",".join(text.split())):
                return Refusal(f"its position {excerpt(text)} cannot be read")
        track[:] = [one for one in track if one not in gaps]
    if all(track.find("when") is not None for track in tracks):
        return None
    for several in placemark.iter("gx:MultiTrack"):
        several.tag = "MultiGeometry"
    for track in tracks:
        text = " ".join(",".join((one.text or "").split()) for one in track.iter("gx:coord"))
        track.tag, track[:] = "LineString", track.findall("ExtendedData")
        ElementTree.SubElement(track, "coordinates").text = text
    return None


def _take_unread(placemark: Element) -> list[tuple[str, Json]]:
    """What GDAL drops, and dates, to which it adds a day and a time."""
    fields = [(one.tag, one.text) for one in placemark if one.tag in ("address", "phoneNumber")]
    for time in (*placemark.findall("TimeStamp"), *placemark.findall("TimeSpan")):
        for one in [one for one in time if one.tag in _TIMES and "T" not in (one.text or "T")]:
            fields.append((_TIMES[one.tag], (one.text or "").strip()))
            time.remove(one)
    if placemark.tag == "PhotoOverlay":
        fields += [("icon", (one.text or "").strip()) for one in placemark.iterfind("Icon/href")]
    if placemark.get("id"):
        note("the placemarks' id attributes are not stored")
    return fields


def _fields(placemark: Element, types: dict[tuple[str, str], str]) -> Fields:
    if refusal := _mend_shapes(placemark) or _mend_tracks(placemark):
        placemark.clear()
        return refusal
    of_points = set(placemark.iterfind(".//Point/coordinates"))
    for path in placemark.iterfind(".//coordinates"):
        positions = (path.text or "").split()
        if not all(map(_is_position, positions)):  # Then the spaces beside commas are within positions.
            positions = re.sub(r"\s*,\s*", ",", path.text or "").split()
        is_point = path in of_points
        if is_point and len(set(positions)) > 1:
            return Refusal(f"its point has several positions, or decimal commas: {excerpt(path.text or '')}")
        if len(positions) == 1 and not is_point:
            positions = _parted(positions[0])
        for position in positions:
            if not _is_position(position):
                return Refusal(f"its position {excerpt(position)} cannot be read")
        path.text = " ".join(position.removesuffix(",") for position in positions)
    fields = _take_unread(placemark)
    if placemark.tag != "Placemark":
        for one in placemark:
            if (kind := types.get((placemark.tag, one.tag))) is not None:
                fields.append((one.tag, _typed(one.text or "", kind)))
    for data in placemark.iterfind(".//ExtendedData/*"):
        tag = data.tag
        if tag == "SchemaData":
            schema = data.get("schemaUrl", "").rpartition("#")[2]
            for one in data:
                name, items = one.get("name", ""), [item.text for item in one]
                fields.append((name, items or _typed(one.text or "", types.get((schema, name)))))
        elif tag == "Data":
            value = data.find("value")
            fields.append((data.get("name", ""), None if value is None else "".join(value.itertext())))
        else:
            fields.append((tag, "".join(data.itertext())))
    return fields


def _said(element: Element, name: str) -> str:
    """KML 2.0 has children where later versions have attributes."""
    return element.get(name) or element.findtext(name, "").strip()


def _stripped(text: bytes, taken: list[Fields]) -> bytes:
    root = markup.parse(text)
    types: dict[tuple[str, str], str] = {}
    tags = {"Placemark"}  # Before KML 2.2, a schema names a kind of placemark, whose fields are its children.
    for schema in root.iterfind(".//Schema"):
        name, parent = schema.get("id", ""), _said(schema, "parent")
        own = {_said(field, "name"): _said(field, "type").removeprefix("xsd:") for field in schema}
        types |= {(name, field): kind for field, kind in own.items()}
        if parent in tags:
            tags.add(name := _said(schema, "name"))
            own = {field: kind for (owner, field), kind in types.items() if owner == parent} | own
            types |= {(name, field): kind for field, kind in own.items()}
    for element in root.iter():
        element[:] = [child for child in element if child.tag != "Schema"]
    if root.find(".//NetworkLink") is not None:
        note("what a NetworkLink leads to is not imported")
    folders = [root, *root.iter("Document"), *root.iter("Folder")]
    kinds = [one for folder in folders for one in folder if one.tag in tags - {"Placemark"}]
    for placemark in dict.fromkeys(root.findall(".//Placemark") + root.findall(".//PhotoOverlay") + kinds):
        taken.append(_fields(placemark, types))
        placemark.tag = "Placemark"
        for holder in placemark.findall(".//ExtendedData/.."):
            holder[:] = [one for one in holder if one.tag != "ExtendedData"]
        data = ElementTree.SubElement(ElementTree.SubElement(placemark, "ExtendedData"), "Data", name=_PLACE)
        ElementTree.SubElement(data, "value").text = str(len(taken) - 1)
    return bytes(ElementTree.tostring(root, encoding="utf-8"))


def open_layer(path: str, name: str) -> Opened:
    taken: list[Fields] = []
    with open_file(path) as file:
        content = file.read()
    if zipfile.is_zipfile(io.BytesIO(content)):
        packed = io.BytesIO()
        with zipfile.ZipFile(io.BytesIO(content)) as old, zipfile.ZipFile(packed, "w") as new:
            for member in old.namelist():
                if member.lower().endswith(".kml") and not PurePath(member).name.startswith("._"):  # A Mac's.
                    new.writestr(member, _stripped(old.read(member), taken))
        content = packed.getvalue()
    else:
        content = _stripped(content, taken)
    dataset = markup.open_changed(path, content)
    if (layer := dataset.GetLayerByName(name)) is None:
        raise Refusal(f"the layer {excerpt(name)} holds no placemark that can be read")

    def amend(_: ogr.Feature, properties: Json) -> None:
        fields = [] if (place := properties.pop(_PLACE, None)) is None else taken[int(place)]
        if isinstance(fields, Refusal):
            raise fields
        for key, value in fields:
            names = (key if number == 1 else f"{key}_{number}" for number in range(1, len(properties) + 3))
            properties[next(one for one in names if properties.get(one) in (None, value))] = value

    return Opened(dataset, layer, amend=amend)
