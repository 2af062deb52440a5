"""What a GML file has that GDAL would misread without a word."""

from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from itertools import pairwise
from xml.etree.ElementTree import Element, iterparse, tostring

from osgeo import ogr

from .archives import open_file
from .library import Refusal, excerpt, trying

_GML, _LINK = "{http://www.opengis.net/gml", "{http://www.w3.org/1999/xlink}href"
_NIL = "{http://www.w3.org/2001/XMLSchema-instance}nil"
SHAPES = {"Point", "LineString", "Curve", "Polygon", "Surface", "Solid", "Geometry"}
SHAPES = {f"{kind}{shape}" for kind in ("", "Multi", "Composite", "Orientable") for shape in SHAPES}
SHAPES |= {"Tin", "TriangulatedSurface", "PolyhedralSurface", "Triangle", "GeometryCollection"}
SHAPES |= {"SimplePolygon", "SimpleRectangle", "SimpleTriangle", "SimpleMultiPoint"}
_POSITIONS = {"pos", "posList", "coordinates", "coord"}
_REMARKS = {"metaDataProperty", "description", "descriptionReference"}  # Of a geometry, but no part of it.
# GDAL looks for a geometry inside these, and heeds none of their attributes.
_WRAPPERS = {"OrientableCurve", "OrientableSurface", "MultiSolid", "CompositeSolid"}
_USUAL_MARKS = {"cs": ",", "ts": " ", "decimal": "."}


def local(tag: str) -> str:
    return tag.rpartition("}")[2]


@dataclass
class Contents:
    """Of all the elements that have one name, which may be a layer's."""

    # For their positions: the srsName of the outermost geometry, and the one that holds. Either may be "".
    namings: set[tuple[str, str]] = field(default_factory=set)
    most_shapes: int = 0  # In one of them.
    holders: dict[str, None] = field(default_factory=dict)  # The paths to their geometries, in order.
    has_other_shapes: bool = False  # A second one at the same path.
    has_hidden_shapes: bool = False  # In a boundedBy of the application's own, as in CityGML.
    has_repeats: bool = False  # Two children of one name, at any depth outside the geometries.
    local_links: set[str] = field(default_factory=set)
    linked_part: str = ""  # Of a geometry.
    unread: set[str] = field(default_factory=set)  # The attributes that GDAL passes over.
    # Elements such as width_uom, beside one with that attribute. GDAL would make one list of the two.
    like_attributes: set[str] = field(default_factory=set)


@dataclass
class _Open:
    element: Element
    contents: Contents
    is_in_shape: bool
    is_heeded: bool  # It is a part of what GDAL reads as a geometry.
    envelope: str  # The dimension of the nearest one that tells it.
    crs_name: str  # Its own, its envelope's or the one that it inherits.
    outer_name: str  # The srsName of what GDAL reads as a geometry.
    shapes: int = 0
    holders: set[str] = field(default_factory=set)
    children: set[str] = field(default_factory=set)
    attributes: set[str] = field(default_factory=set)  # The children's units and links, as GDAL names them.
    namings: set[tuple[str, str]] = field(default_factory=set)


class Survey:
    def __init__(self, path: str) -> None:
        self.by_name: dict[str, Contents] = defaultdict(Contents)
        self.crs_names: set[str] = set()  # Also those of envelopes.
        self.crs_name = ""  # The document's.
        self.lone_shape = ""  # Its name, if the document is only a geometry.
        self.is_from_fme = False
        self.has_links = False
        self.has_attributes = False  # That GDAL reads only when told to.
        self.shape_ids: set[str] = set()  # As links name them.
        self.remainders: set[int] = set()  # The lengths of the lists that state no dimension, modulo 6.
        # The dimensions that lists and points have, that lists inherit or count, and that envelopes state.
        self.own: set[str] = set()
        self.inherited: set[str] = set()
        self.of_envelopes: set[str] = set()
        self.around: set[str] = set()  # Those of the envelopes nearest to the lists that state none.
        self.unheeded: set[str] = set()  # Those that lists inherit or count, where GDAL takes another.
        self.mixes: set[frozenset[str]] = set()  # Those that meet in one geometry. An unstated one is "".
        self._mix: set[str] = set()
        self._open: list[_Open] = []
        with open_file(path) as file:
            self.is_from_fme = b'xmlns:fme="http://www.safe.com/gml/fme"' in file.read(4096)  # As GDAL tells.
        with open_file(path) as file:
            for event, element in iterparse(file, ("start", "end")):
                (self._start if event == "start" else self._end)(element, local(element.tag))

    def _start(self, element: Element, tag: str) -> None:
        above = self._open[-1] if self._open else _Open(element, Contents(), False, False, "", "", "")
        is_shape = tag in SHAPES and element.tag.startswith(_GML)
        name = element.get("srsName", "")
        if name:
            self.crs_names.add(name)
        if is_shape:
            self.shape_ids.update(f"#{id}" for key, id in element.items() if key.endswith("}id"))
            self.lone_shape = self.lone_shape if self._open else tag
        elif not above.is_in_shape:
            self._take_property(element, tag, above)
        is_outermost = is_shape and tag not in _WRAPPERS and not above.is_heeded
        if is_outermost:
            self._take_shape()
        if tag == "OrientableCurve" and element.get("orientation") == "-":
            raise Refusal("an OrientableCurve is reversed, which GDAL would ignore; reverse its positions")
        self._open.append(
            _Open(
                element,
                self.by_name[tag],
                is_in_shape=is_shape or above.is_in_shape,
                is_heeded=is_outermost or above.is_heeded,
                envelope=above.envelope,
                crs_name=name or above.crs_name,
                outer_name=name if is_outermost else above.outer_name,
            )
        )

    def _take_shape(self) -> None:
        steps = [local(one.element.tag) for one in self._open]
        for at, owner in enumerate(self._open, 1):
            owner.shapes += 1
            owner.holders.add(path := "|".join(steps[at:]))
            owner.contents.holders[path] = None
            owner.contents.has_hidden_shapes |= "boundedBy" in steps[at:]

    def _take_property(self, element: Element, tag: str, above: _Open) -> None:
        if tag in above.children:
            for owner in self._open:
                owner.contents.has_repeats = True
        above.children.add(tag)
        if not element.attrib:
            return
        if tag in ("Envelope", "Box") and above.element.tag.endswith("boundedBy") and len(self._open) > 1:
            self._open[-2].crs_name = element.get("srsName") or self._open[-2].crs_name
            return
        link = element.get(_LINK, "")
        above.attributes.update(f"{tag}_{local(key)}" for key in ("uom", _LINK) if key in element.attrib)
        keys = {local(key) for key in element.attrib if key != _NIL}
        self.has_links |= bool(link)
        self.has_attributes |= len(self._open) > 2 and bool(keys - {"uom", "id", "fid"})
        self.by_name[tag].unread |= keys - {"id", "fid", "gid", "srsName", "srsDimension", "schemaLocation"}
        for owner in self._open if link or _NIL in element.attrib else ():
            if link.startswith("#"):
                owner.contents.local_links.add(link)
            if _NIL in element.attrib:
                owner.contents.unread |= keys

    def _end(self, element: Element, tag: str) -> None:
        if tag in ("pos", "posList") and self._open[-1].is_in_shape:
            if "," in (text := element.text or ""):
                raise Refusal(f"the positions {excerpt(text.strip())} have commas; write them like 10.5 59.9")
            if tag == "posList":
                self._take_list(element, text)
            elif size := len(text.split()):
                self.own.add(str(size))
                self._mix.add(str(size))
        elif tag == "coordinates" and self._open[-1].is_in_shape:
            if element.attrib.items() <= _USUAL_MARKS.items():
                self._take_coordinates(element, (element.text or "").strip())
            else:
                self._take_marked_coordinates(element, (element.text or "").strip())
        elif tag == "lowerCorner" and len((element.text or "").split()) == 2:
            self._take_envelope("2")
        elif tag == "Envelope" and (dimension := element.get("srsDimension")):
            self.of_envelopes.add(dimension)
            self._take_envelope(dimension)
        if alike := self._open[-1].attributes & self._open[-1].children:
            for owner in self._open:
                owner.contents.like_attributes |= alike
        ended = self._open.pop()
        if ended.is_in_shape and tag in _POSITIONS:
            ended.namings.add((ended.outer_name, ended.crs_name))
        elif ended.is_in_shape and _LINK in element.attrib and not ended.namings and tag not in _REMARKS:
            for owner in self._open:
                owner.contents.linked_part = element.attrib[_LINK]
        if ended.namings:
            namings = {(outer, name or ended.crs_name) for outer, name in ended.namings}
            ended.contents.namings |= namings
            if self._open:
                self._open[-1].namings |= namings
        if not self._open:
            self.crs_name = ended.crs_name
        ended.contents.most_shapes = max(ended.contents.most_shapes, ended.shapes)
        ended.contents.has_other_shapes |= ended.shapes > len(ended.holders)
        if self._open:
            self._open[-1].element.remove(element)
            if self._mix and not self._open[-1].is_in_shape:
                self.mixes.add(frozenset(self._mix))
                self._mix.clear()

    def _take_envelope(self, dimension: str) -> None:
        for parent, child in pairwise(self._open):
            if child.element.tag.endswith("}boundedBy"):
                parent.envelope = dimension

    def _take_coordinates(self, element: Element, text: str) -> None:
        positions = text.split()
        # If a space follows the first number, GDAL takes commas to part the positions, as in 1 2, 3 4.
        are_parted_by_commas = bool(text) and "," not in positions[0] and "cs" not in element.attrib
        if any(one.startswith(",") or (one.endswith(",") and not are_parted_by_commas) for one in positions):
            raise Refusal(f"a position in {excerpt(text)} has a comma at an end; write them like 1,2 3,4")
        sizes = {str(position.count(",") + 1) for position in positions}
        if sizes <= {"2", "3"}:
            self._mix |= sizes

    def _take_marked_coordinates(self, element: Element, text: str) -> None:
        """With other marks than the usual. GDAL must read the positions that those give."""
        marks = {name: element.get(name, usual) for name, usual in _USUAL_MARKS.items()}

        def parts(whole: str, mark: str) -> list[str]:
            return whole.split(mark if mark.strip(" ") else None)

        copy = Element(
            "coordinates", {name: element.attrib[name] for name in marks if name in element.attrib}
        )
        copy.text = text
        with trying(), suppress(RuntimeError, ValueError):
            meant = [
                tuple(float(number.replace(marks["decimal"], ".")) for number in parts(one, marks["cs"]))
                for one in parts(text, marks["ts"])
                if one.strip()
            ]
            read = ogr.CreateGeometryFromGML(f"<LineString>{tostring(copy, 'unicode')}</LineString>")
            if read is not None and (read.GetPoints() or []) == meant:
                self._mix |= {str(len(position)) for position in meant}
                return
        raise Refusal(f"GDAL would misread the positions {excerpt(text)}; write them like 1,2 3,4")

    def _take_list(self, element: Element, text: str) -> None:
        length, count = len(text.split()), element.get("count", "").strip()
        stating = [one for one in self._open if one.element.get("srsDimension")]
        told = stating[-1].element.attrib["srsDimension"] if stating else ""
        heeded = told if stating and stating[-1].is_heeded else "2"
        if not told and count.isdecimal() and 0 < int(count) < length and length % int(count) == 0:
            told = str(length // int(count))
        if told:
            (self.own if element.get("srsDimension") else self.inherited).add(told)
            self.unheeded |= {told} - {heeded}
        else:
            self.remainders.add(length % 6)
            self.around.add(self._open[-1].envelope)
        if length:
            self._mix.add(told)


survey_of = cache(Survey)
