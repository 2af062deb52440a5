"""KML. GDAL respells, overwrites or drops a placemark's own fields, so it is given the file without them."""

import io
import math
import re
import zipfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import PurePath
from xml.etree import ElementTree
from xml.etree.ElementTree import Element
from xml.parsers import expat

from osgeo import gdal, ogr

from .library import Json, Refusal, excerpt, open_file
from .opened import Opened, open_dataset

_PLACE = "varde_placemark"  # The one field that is left: where the others are in the list.
_PARSERS: dict[str, Callable[[str], Json]] = {
    **dict.fromkeys(("int", "uint", "short", "ushort"), int),
    **dict.fromkeys(("float", "double"), float),
    "bool": {"1": True, "true": True, "0": False, "false": False}.__getitem__,
}

Fields = list[tuple[str, Json]] | Refusal


def _typed(text: str, kind: str | None) -> Json:
    if kind not in _PARSERS:
        return text
    with suppress(ValueError, KeyError):
        value = _PARSERS[kind](text.strip())
        return value if math.isfinite(value) else None
    return text or None


def _is_position(text: str) -> bool:
    try:
        return len([float(number) for number in text.removesuffix(",").split(",")]) in (2, 3)
    except ValueError:
        return False


def _fields(placemark: Element, types: dict[tuple[str, str], str]) -> Fields:
    for path in placemark.iterfind(".//coordinates"):
        for position in re.sub(r"\s*,\s*", ",", path.text or "").split():
            if not _is_position(position):
                return Refusal(f"its position {excerpt(position)} cannot be read")
    fields: list[tuple[str, Json]] = []
    for data in placemark.iterfind("ExtendedData/*"):
        tag = data.tag
        if tag == "SchemaData":
            schema = data.get("schemaUrl", "").rpartition("#")[2]
            for one in data:
                name, items = one.get("name", ""), [item.text for item in one]
                fields.append((name, items or _typed(one.text or "", types.get((schema, name)))))
        elif tag == "Data":
            fields.append((data.get("name", ""), data.findtext("value")))
        else:
            fields.append((tag, "".join(data.itertext())))
    return fields


def _parse(text: bytes) -> Element:
    """Without namespaces, since many files use a prefix such as gx: that they do not declare."""
    builder, parser = ElementTree.TreeBuilder(), expat.ParserCreate()
    parser.StartElementHandler, parser.EndElementHandler = builder.start, builder.end
    parser.CharacterDataHandler = builder.data
    parser.Parse(text, True)
    root = builder.close()
    own = root.tag[: root.tag.find(":") + 1]
    for element in root.iter():
        element.tag = element.tag.removeprefix(own)
    return root


def _stripped(text: bytes, taken: list[Fields]) -> bytes:
    root = _parse(text)
    types = {
        (schema.get("id", ""), field.get("name", "")): field.get("type", "").removeprefix("xsd:")
        for schema in root.iterfind(".//Schema")
        for field in schema
    }
    for element in root.iter():
        element[:] = [child for child in element if child.tag != "Schema"]
    for placemark in root.findall(".//Placemark"):
        taken.append(_fields(placemark, types))
        for data in placemark.findall("ExtendedData"):
            placemark.remove(data)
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
                if member.lower().endswith(".kml"):
                    new.writestr(member, _stripped(old.read(member), taken))
        content = packed.getvalue()
    else:
        content = _stripped(content, taken)
    copy = f"/vsimem/{PurePath(path).name}"
    gdal.FileFromMemBuffer(copy, content)
    dataset = open_dataset(copy)

    def amend(_: ogr.Feature, properties: Json) -> None:
        fields = [] if (place := properties.pop(_PLACE, None)) is None else taken[int(place)]
        if isinstance(fields, Refusal):
            raise fields
        for key, value in fields:
            names = (key if number == 1 else f"{key}_{number}" for number in range(1, len(properties) + 3))
            properties[next(one for one in names if properties.get(one) in (None, value))] = value

    return Opened(dataset, dataset.GetLayerByName(name), amend=amend)
