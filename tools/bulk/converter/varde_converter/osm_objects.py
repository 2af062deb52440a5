"""What an OpenStreetMap file holds for one of GDAL's layers, as pyosmium reads it."""

from collections import Counter
from dataclasses import dataclass
from typing import Any

from .library import Refusal

Tags = dict[str, str]

AREAS, LINES = "multipolygons", "lines"
_LAYERS = {"multipolygon": AREAS, "boundary": AREAS} | dict.fromkeys(
    ("multilinestring", "route"), "multilinestrings"
)
# GDAL drops these from an area's way, whatever its settings.
_DROPPED = {"area", "created_by", "converted_by", "note", "todo", "fixme", "FIXME"}


@dataclass
class Area:
    tags: Tags
    nodes: list[int]


@dataclass
class Relation:
    tags: Tags
    ways: list[tuple[int, str]]  # With their roles.


class Objects:
    def __init__(self, content: bytes, is_xml: bool, layer: str, area_tags: set[str]) -> None:
        """`area_tags` make an area of a closed way. Each is a key, or key=value."""
        try:
            import osmium
        except ImportError:
            raise Refusal("this format needs the module osmium; install python3-pyosmium") from None
        self._layer, self._area_tags = layer, area_tags
        self.relations: dict[int, Relation] = {}
        self.ways: set[int] = set()  # Those that have tags, and belong in the layer.
        self.areas: dict[int, Area] = {}  # Those of them of which GDAL may lose something.
        self.places: dict[int, tuple[float, float]] = {}  # Of at least these areas' nodes.
        self.ends: dict[int, list[int]] = {}  # Of the relations' ways that the file has.
        self._unplaced: dict[int, list[int]] = {}
        self._short: set[int] = set()
        form = "osm" if is_xml else "pbf"
        try:
            osmium.make_simple_handler(relation=self._take_relation).apply_buffer(content, form)
            self._members = {way for relation in self.relations.values() for way, _ in relation.ways}
            # The index of places takes no negative ids and no node after its way, which XML files have.
            handler = osmium.make_simple_handler(node=self._take_node if is_xml else None, way=self._take_way)
            handler.apply_buffer(content, form, not is_xml, "sparse_file_array")
        except (RuntimeError, ValueError, osmium.InvalidLocationError) as error:
            raise Refusal(f"the file cannot be read: {error}") from None

    def check_way(self, way: int) -> None:
        if way in self._short:
            raise Refusal(f"the way {way} has fewer than two nodes")
        if any(node not in self.places for node in self._unplaced.get(way, ())):
            raise Refusal(f"the way {way} has nodes that the file lacks; extract it with complete ways")

    def check_relation(self, relation: int) -> None:
        ways = {way for way, _ in self.relations[relation].ways}
        try:
            for way in ways:
                self.check_way(way)
        except Refusal as refusal:
            raise Refusal(f"in the relation {relation}, {refusal}") from None
        if self._layer == AREAS and self.has_all_ways(relation):
            ends = Counter(node for way in ways for node in self.ends[way])
            if loose := [node for node, count in ends.items() if count % 2]:
                raise Refusal(f"a ring of the relation {relation} is open at the node {loose[0]}")

    def has_all_ways(self, relation: int) -> bool:
        return all(way in self.ends for way, _ in self.relations[relation].ways)

    def _take_relation(self, relation: Any) -> None:
        if _LAYERS.get(relation.tags.get("type"), "other_relations") == self._layer:
            ways = [(one.ref, one.role) for one in relation.members if one.type == "w"]
            self.relations[relation.id] = Relation(
                dict(relation.tags), [one for one in ways if one[1] != "subarea"]
            )

    def _take_node(self, node: Any) -> None:
        if node.location.valid():
            self.places[node.id] = (node.location.lon, node.location.lat)

    def _take_way(self, way: Any) -> None:
        nodes = way.nodes
        ends = [nodes[0].ref, nodes[-1].ref] if len(nodes) > 1 else []
        tags = dict(way.tags) if self._layer in (LINES, AREAS) else {}
        is_area = len(set(ends)) == 1 and self._is_area(tags)
        if way.id in self._members:
            self.ends[way.id] = ends
        if tags and is_area == (self._layer == AREAS):
            self.ways.add(way.id)
        elif way.id not in self._members:
            return
        if not ends:
            self._short.add(way.id)
        if unplaced := [node.ref for node in nodes if not node.location.valid()]:
            self._unplaced[way.id] = unplaced
        if is_area and (way.id in self._members or not _DROPPED.isdisjoint(tags)):
            self.areas[way.id] = Area(tags, [node.ref for node in nodes])
            self.places.update((node.ref, (node.lon, node.lat)) for node in nodes if node.location.valid())

    def _is_area(self, tags: Tags) -> bool:
        if tags.get("area") in ("yes", "no"):
            return tags["area"] == "yes"
        return any(not self._area_tags.isdisjoint((key, f"{key}={value}")) for key, value in tags.items())
