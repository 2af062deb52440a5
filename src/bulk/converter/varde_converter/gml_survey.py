"""What a GML file has that GDAL would misread without a word."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from itertools import pairwise
from xml.etree.ElementTree import Element, iterparse

from .archives import open_file
from .library import Refusal, excerpt

_GML, _LINK = "{http://www.opengis.net/gml", "{http://www.w3.org/1999/xlink}href"
_SHAPES = {"Point", "LineString", "Curve", "Polygon", "Surface", "Solid", "Geometry"}
_SHAPES = {f"{kind}{shape}" for kind in ("", "Multi", "Composite", "Orientable") for shape in _SHAPES}
_SHAPES |= {"Tin", "TriangulatedSurface", "PolyhedralSurface"}


@dataclass
class Contents:
    """Of all the elements that have one name, which may be a layer's."""

    crs_names: set[str] = field(default_factory=set)  # Of their geometries.
    most_shapes: int = 0  # In one of them.
    local_links: set[str] = field(default_factory=set)


@dataclass
class _Open:
    element: Element
    contents: Contents
    is_in_shape: bool
    shapes: int = 0
    envelope: str = ""  # The dimension of the nearest one that tells it.


class Survey:
    def __init__(self, path: str) -> None:
        self.by_name: dict[str, Contents] = defaultdict(Contents)
        self.crs_names: set[str] = set()  # Also those of envelopes.
        self.has_links = False
        self.shape_ids: set[str] = set()  # As links name them.
        self.remainders: set[int] = set()  # The lengths of the lists that state no dimension, modulo 6.
        # The dimensions that lists and points have, that lists inherit, and that envelopes state.
        self.own: set[str] = set()
        self.inherited: set[str] = set()
        self.of_envelopes: set[str] = set()
        self.around: set[str] = set()  # Those of the envelopes nearest to the lists that state none.
        self._open: list[_Open] = []
        with open_file(path) as file:
            for event, element in iterparse(file, ("start", "end")):
                (self._start if event == "start" else self._end)(element, element.tag.rpartition("}")[2])

    def _start(self, element: Element, tag: str) -> None:
        is_shape = tag in _SHAPES and element.tag.startswith(_GML)
        is_in_shape = bool(self._open) and self._open[-1].is_in_shape
        if is_shape:
            self.shape_ids.update(f"#{id}" for key, id in element.items() if key.endswith("}id"))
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
        self._open.append(_Open(element, self.by_name[tag], is_shape or is_in_shape, envelope=envelope))

    def _end(self, element: Element, tag: str) -> None:
        if tag in ("pos", "posList") and self._open[-1].is_in_shape:
            if "," in (text := element.text or ""):
                raise Refusal(f"the positions {excerpt(text.strip())} have commas; write them like 10.5 59.9")
            if tag == "posList":
                self._take_list(element, text)
            else:
                self.own.add(str(len(text.split())))
        elif tag == "lowerCorner" and len((element.text or "").split()) == 2:
            self._take_envelope("2")
        elif tag == "Envelope" and (dimension := element.get("srsDimension")):
            self.of_envelopes.add(dimension)
            self._take_envelope(dimension)
        ended = self._open.pop()
        ended.contents.most_shapes = max(ended.contents.most_shapes, ended.shapes)
        if self._open:
            self._open[-1].element.remove(element)

    def _take_envelope(self, dimension: str) -> None:
        for parent, child in pairwise(self._open):
            if child.element.tag.endswith("}boundedBy"):
                parent.envelope = dimension

    def _take_list(self, element: Element, text: str) -> None:
        if stated := [dimension for one in self._open if (dimension := one.element.get("srsDimension"))]:
            (self.own if element.get("srsDimension") else self.inherited).add(stated[-1])
        else:
            self.remainders.add(len(text.split()) % 6)
            self.around.add(self._open[-1].envelope)


survey_of = cache(Survey)
