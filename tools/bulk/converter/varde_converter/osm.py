"""OpenStreetMap. GDAL joins up those nodes of a way that the file has, and leaves out objects, rings and
tags, all without a word. So its layer is held against what the file has."""

import re
from collections.abc import Iterator
from itertools import combinations
from pathlib import Path
from xml.etree import ElementTree

from osgeo import gdal, ogr

from . import markup
from .archives import open_file
from .fields import fields_of
from .library import Json, Refusal, note
from .opened import Opened, open_dataset
from .osm_objects import AREAS, LINES, Objects, Tags

_KINDS = ("node", "way", "relation")  # In the order that GDAL needs.
_NO_TAGS = {"osm_id", "osm_way_id", "other_tags"}


def _quoted(text: str) -> str:
    return '"' + re.sub(r'["\\]', r"\\\g<0>", text) + '"'


class _Audit:
    def __init__(self, layer: ogr.Layer, objects: Objects) -> None:
        self.objects, self.name = objects, layer.GetName()
        self.fields = {field.GetName() for field in fields_of(layer)} - _NO_TAGS
        self.ways_left, self.relations_left = set(objects.ways), set(objects.relations)
        self.outlines: set[int] = set()  # The ways for which a relation stands, with all their tags.

    def _properties(self, tags: Tags) -> Json:
        """As GDAL has them."""
        own = {key: value for key, value in tags.items() if key in self.fields}
        others = ",".join(f"{_quoted(key)}=>{_quoted(tags[key])}" for key in tags if key not in own)
        return own | {"other_tags": others} if others else own

    def amend(self, _: ogr.Feature, properties: Json) -> None:
        if (way := properties.get("osm_id" if self.name == LINES else "osm_way_id")) is not None:
            self.ways_left.discard(way := int(way))
            self.objects.check_way(way)
            if area := self.objects.areas.get(way):
                properties.update(self._properties(area.tags))
            return
        self.relations_left.discard(number := int(properties["osm_id"]))
        self.objects.check_relation(number)
        if not self.objects.has_all_ways(number):
            note("some relations reach beyond the file, and have only those of their members that are in it")
        relation, areas = self.objects.relations[number], self.objects.areas
        outer = {way: areas[way].tags for way, role in relation.ways if role == "outer" and way in areas}
        tags = relation.tags
        if outer and tags.keys() <= {"type", "created_by"}:  # Its tags are on its outline.
            tags = next(iter(outer.values())) | tags
        if outer:
            properties.update(self._properties(tags))
        self.outlines.update(way for way, own in outer.items() if own.items() <= tags.items())

    def left_out(self) -> Iterator[Json | Refusal]:
        for left, record_of in (
            (self.ways_left - self.outlines, self._way),
            (self.relations_left, self._relation),
        ):
            for number in sorted(left):
                try:
                    yield record_of(number)
                except Refusal as refusal:
                    yield refusal

    def _way(self, way: int) -> Json:
        self.objects.check_way(way)
        if not (area := self.objects.areas.get(way)):
            raise Refusal(f"GDAL leaves out the way {way}; sort the file, as with osmium sort")
        shape = {"type": "MultiPolygon", "coordinates": [[[self.objects.places[one] for one in area.nodes]]]}
        properties = {"osm_way_id": str(way)} | self._properties(area.tags)
        return {"type": "Feature", "properties": properties, "geometry": shape}

    def _relation(self, number: int) -> Json:
        self.objects.check_relation(number)
        relation = self.objects.relations[number]
        found = [way in self.objects.ends for way, _ in relation.ways]
        if any(found) and (all(found) or self.name != AREAS):
            raise Refusal(f"GDAL makes no shape of the ways of the relation {number}")
        note("some relations are stored without geometry, since the file lacks the members that make it")
        properties = {"osm_id": str(number)} | self._properties(relation.tags)
        return {"type": "Feature", "properties": properties, "geometry": None}


def _is_plain(content: bytes) -> bool:
    """Whether nothing is marked as deleted, and each kind of object is over before the next begins."""
    tags = [f"<{kind}".encode() for kind in _KINDS]
    is_sorted = all(not 0 <= content.find(later) < content.rfind(tag) for tag, later in combinations(tags, 2))
    return is_sorted and not re.search(rb"action=.delete|visible=.false", content)


def _made_plain(content: bytes) -> bytes:
    """An editor keeps what was deleted. Overpass puts members last, and repeats some without tags."""
    root = markup.parse(content)
    objects = [one for kind in _KINDS for one in root.iterfind(kind)]
    tagged = {(one.tag, one.get("id")) for one in objects if one.find("tag") is not None}
    kept = {
        (one.tag, one.get("id")): one
        for one in objects
        if (one.tag, one.get("id")) not in tagged or one.find("tag") is not None
    }
    root[:] = [
        one for one in kept.values() if one.get("action") != "delete" and one.get("visible") != "false"
    ]
    return bytes(ElementTree.tostring(root, encoding="utf-8"))


def open_layer(path: str, name: str) -> Opened:
    settings = Path(gdal.FindFile("gdal", "osmconf.ini")).read_text()
    gdal.FileFromMemBuffer("/vsimem/osmconf.ini", re.sub(r"(?m)^(ignore|unsignificant)=.*$", "", settings))
    with open_file(path) as file:
        content = file.read(32)
        is_xml = b"OSMHeader" not in content
        if is_xml or name != "points":
            content += file.read()
    if is_xml and not _is_plain(content):
        path, content = "/vsimem/plain.osm", _made_plain(content)
        gdal.FileFromMemBuffer(path, content)
    # An editor gives new objects negative ids, which GDAL's own index does not take.
    indexing = "NO" if is_xml else "YES"
    dataset = open_dataset(path, "CONFIG_FILE=/vsimem/osmconf.ini", f"USE_CUSTOM_INDEXING={indexing}")
    dataset.ExecuteSQL(f"SET interest_layers = {name}")  # Or the other layers' features pile up in memory.
    layer = dataset.GetLayerByName(name)
    if name == "points":
        return Opened(dataset, layer)
    [area_tags] = re.findall(r"(?m)^closed_ways_are_polygons=(.*)$", settings)
    audit = _Audit(layer, Objects(content, is_xml, name, set(area_tags.split(","))))
    return Opened(dataset, layer, amend=audit.amend, left_out=audit.left_out)
