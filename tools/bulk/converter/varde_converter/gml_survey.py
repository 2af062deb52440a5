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
_SHAPES = {"Point", "LineString", "Curve", "Polygon", "Surface", "Solid", "Geometry"}
_SHAPES = {f"{kind}{shape}" for kind in ("", "Multi", "Composite", "Orientable") for shape in _SHAPES}
_SHAPES |= {"Tin", "TriangulatedSurface", "PolyhedralSurface"}
# GDAL looks for a geometry inside these, and heeds none of their attributes.
_WRAPPERS = {"OrientableCurve", "OrientableSurface", "MultiSolid", "CompositeSolid"}
_USUAL_MARKS = {"cs": ",", "ts": " ", "decimal": "."}


@dataclass
class Contents:
    """Of all the elements that have one name, which may be a layer's."""

    crs_names: set[str] = field(default_factory=set)  # Of their geometries.
    most_shapes: int = 0  # In one of them.
    holders: dict[str, None] = field(default_factory=dict)  # The children that are a geometry, in order.
    has_other_shapes: bool = False  # Deeper down, or in a second child of one name.
    local_links: set[str] = field(default_factory=set)


@dataclass
class _Open:
    element: Element
    contents: Contents
    is_in_shape: bool
    is_heeded: bool  # It is a part of what GDAL reads as a geometry.
    shapes: int = 0
    holders: set[str] = field(default_factory=set)
    envelope: str = ""  # The dimension of the nearest one that tells it.


class Survey:
    def __init__(self, path: str) -> None:
        self.by_name: dict[str, Contents] = defaultdict(Contents)
        self.crs_names: set[str] = set()  # Also those of envelopes.
        self.has_links = False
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
            for event, element in iterparse(file, ("start", "end")):
                (self._start if event == "start" else self._end)(element, element.tag.rpartition("}")[2])

    def _start(self, element: Element, tag: str) -> None:
        is_shape = tag in _SHAPES and element.tag.startswith(_GML)
        is_in_shape = bool(self._open) and self._open[-1].is_in_shape
        if is_shape:
            self.shape_ids.update(f"#{id}" for key, id in element.items() if key.endswith("}id"))
        if is_shape and not is_in_shape and len(self._open) > 1:
            owner, holder = self._open[-2], self._open[-1].element.tag.rpartition("}")[2]
            owner.holders.add(holder)
            owner.contents.holders[holder] = None
        name, link = element.get("srsName"), "" if is_in_shape else element.get(_LINK, "")
        self.has_links |= bool(link)
        if name:
            self.crs_names.add(name)
        for parent in self._open if is_shape or name or link else ():
            parent.shapes += is_shape and not is_in_shape
            if name and tag not in ("Envelope", "Box"):
                parent.contents.crs_names.add(name)
            if link.startswith("#"):
                parent.contents.local_links.add(link)
        envelope = self._open[-1].envelope if self._open else ""
        is_heeded = (is_shape and tag not in _WRAPPERS) or (is_in_shape and self._open[-1].is_heeded)
        if tag == "OrientableCurve" and element.get("orientation") == "-":
            raise Refusal("an OrientableCurve is reversed, which GDAL would ignore; reverse its positions")
        self._open.append(
            _Open(element, self.by_name[tag], is_shape or is_in_shape, is_heeded, envelope=envelope)
        )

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
        ended = self._open.pop()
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
