"""OpenStreetMap. GDAL joins up those nodes of a way that the file has, and does not say of which ways."""

import re
from pathlib import Path
from typing import Any

from osgeo import gdal, ogr

from .library import Json, Refusal, note, open_file
from .opened import Opened, open_dataset


def _incomplete(path: str) -> tuple[set[int], set[int]]:
    """The ways that lack a node, and the relations that have such a way."""
    try:
        import osmium
    except ImportError:
        raise Refusal("this format needs the module osmium; install python3-pyosmium") from None
    nodes: set[int] = set()
    unplaced: dict[int, list[int]] = {}
    members: dict[int, list[int]] = {}

    def take_way(way: Any) -> None:
        if refs := [node.ref for node in way.nodes if not node.location.valid()]:
            unplaced[way.id] = refs

    def take_relation(relation: Any) -> None:
        members[relation.id] = [one.ref for one in relation.members if one.type == "w"]

    with open_file(path) as file:
        content = file.read()
    # The index of places takes no negative ids and no node after its way, both of which XML files have.
    is_xml = b"OSMHeader" not in content[:32]
    take_node = (lambda node: nodes.add(node.id)) if is_xml else None
    handler = osmium.make_simple_handler(node=take_node, way=take_way, relation=take_relation)
    try:
        handler.apply_buffer(content, "osm" if is_xml else "pbf", not is_xml, "sparse_file_array")
    except (RuntimeError, ValueError, osmium.InvalidLocationError) as error:
        raise Refusal(f"the file cannot be read: {error}") from None
    ways = {way for way, refs in unplaced.items() if not nodes.issuperset(refs)}
    return ways, {relation for relation, own in members.items() if not ways.isdisjoint(own)}


def open_layer(path: str, name: str) -> Opened:
    settings = Path(gdal.FindFile("gdal", "osmconf.ini")).read_text()
    gdal.FileFromMemBuffer("/vsimem/osmconf.ini", re.sub(r"(?m)^(ignore|unsignificant)=.*$", "", settings))
    # An editor gives new objects negative ids, which GDAL's own index does not take.
    indexing = "NO" if path.lower().endswith(".osm") else "YES"
    dataset = open_dataset(path, "CONFIG_FILE=/vsimem/osmconf.ini", f"USE_CUSTOM_INDEXING={indexing}")
    dataset.ExecuteSQL(f"SET interest_layers = {name}")  # Or the other layers' features pile up in memory.
    if name == "points":
        return Opened(dataset, dataset.GetLayerByName(name))
    note("a relation has only those of its members that are in the file; what has too few is left out")
    ways, relations = _incomplete(path)

    def refuse_incomplete(_: ogr.Feature, properties: Json) -> None:
        way = properties.get("osm_id" if name == "lines" else "osm_way_id")
        if way is not None and int(way) in ways:
            raise Refusal(f"the way {way} has nodes that the file lacks; extract it with complete ways")
        if way is None and int(relation := properties["osm_id"]) in relations:
            raise Refusal(f"a way of the relation {relation} has nodes that the file lacks")

    return Opened(dataset, dataset.GetLayerByName(name), amend=refuse_incomplete)
