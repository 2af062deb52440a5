"""GDAL's reader of TopoJSON respells values, and empties or skips what it cannot read, without a word."""

import json

from osgeo import gdal

from .archives import open_file
from .library import Json, Refusal
from .opened import Opened


def _has_heights(coordinates: Json) -> bool:
    if coordinates and isinstance(coordinates[0], list):
        return any(map(_has_heights, coordinates))
    return len(coordinates) > 2


def open_layer(dataset: gdal.Dataset, path: str, name: str) -> Opened:
    with open_file(path) as file:
        topology = json.load(file)
    objects, layer = topology["objects"], dataset.GetLayerByName(name)
    # Each GeometryCollection is a layer, and the other objects together are one more.
    if objects.get(name, {}).get("type") == "GeometryCollection":
        members = objects[name]["geometries"]
    else:
        members = [one for one in objects.values() if one.get("type") != "GeometryCollection"]
    positions = [topology.get("arcs", []), *(one.get("coordinates", []) for one in members)]
    if len(members) != layer.GetFeatureCount() or _has_heights(positions):
        raise Refusal(
            "GDAL cannot read TopoJSON that has heights, nested collections or objects without geometry; "
            "convert it to GeoJSON, as topo2geo does"
        )
    rest = iter(members)

    def amend(_feature: object, properties: Json) -> None:
        member = next(rest)
        properties.clear()
        if "id" in member:
            properties["id"] = str(member["id"])
        properties.update(member.get("properties") or {})

    return Opened(dataset, layer, amend=amend)
