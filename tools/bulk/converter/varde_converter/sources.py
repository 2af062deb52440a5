"""Finds the layer to read in a file, a folder or a zip archive."""

import os
import re
from dataclasses import dataclass
from pathlib import PurePath

from osgeo import gdal

from .archives import open_file, root_of
from .formats import open_any
from .library import Refusal, checked_name, note, trying
from .opened import layer_names

TEXT_TABLES = {".csv", ".tsv", ".psv", ".txt"}
SPREADSHEETS = {".xlsx", ".xlsm", ".xls", ".ods"}
GEOJSON = {".geojson", ".geojsonl", ".geojsons", ".geojsonseq", ".jsonl", ".ndjson"}
# What is looked for among several files. The others are notes, or parts of these.
DATASETS = {".shp", ".gpkg", ".fgb", ".gdb", ".gml", ".kml", ".gpx", ".tab", ".mif", ".sqlite", ".dxf"}
DATASETS |= {".kmz", ".osm", ".pbf", ".shz", ".dgn", ".jml", ".sos", ".topojson", ".mdb", ".parquet"}
DATASETS |= TEXT_TABLES - {".txt"} | SPREADSHEETS | GEOJSON


@dataclass
class Source:
    path: str  # As GDAL names it.
    layer: str
    is_geojson: bool = False


def ending_of(path: str) -> str:
    return PurePath(path).suffix.lower()


def _is_geojson(path: str) -> bool:
    with trying():
        return bool(gdal.IdentifyDriverEx(path, gdal.OF_VECTOR, allowed_drivers=["GeoJSON", "GeoJSONSeq"]))


def _holds_features(path: str) -> bool:
    if ending_of(path) == ".zip":
        note(f"{PurePath(path).name} is not looked into; unpack it to import its layers")
    if ending_of(path) != ".json":
        return ending_of(path) in DATASETS
    with open_file(path) as file:  # It may as well describe the other files.
        return _is_geojson(path) or bool(
            re.search(rb'"(Feature|FeatureCollection|features)"', file.read(1 << 20))
        )


def _datasets(path: str) -> list[str]:
    if ending_of(path) == ".zip":
        root = root_of(path)
    elif os.path.isdir(path) and ending_of(path) != ".gdb":
        root = path
    else:
        return [path]
    names = gdal.ReadDirRecursive(root) or []
    files = [PurePath(name) for name in names if not name.endswith("/")]
    files = [file for file in files if not any(part.startswith((".", "__MACOSX")) for part in file.parts)]
    found = {file.parent if ending_of(str(file.parent)) == ".gdb" else file for file in files}
    known = [file for file in found if len(found) == 1 or _holds_features(f"{root}/{file}")]
    return [f"{root}/{file}" for file in sorted(known)] or [root]


def _sources(path: str) -> list[Source]:
    stem = PurePath(checked_name(path)).stem
    if ending_of(path) in {*GEOJSON, ".json"} or (ending_of(path) != ".csv" and _is_geojson(path)):
        return [Source(path, stem, is_geojson=True)]
    if ending_of(path) in TEXT_TABLES:
        return [Source(path, stem)]
    return [Source(path, name) for name in layer_names(open_any(path))]


def choose(path: str, layer: str) -> Source:
    sources = [source for dataset in _datasets(checked_name(path)) for source in _sources(dataset)]
    if not sources:
        raise Refusal(f"{path} holds no layer of features")
    by_name = {source.layer: source for source in sources}
    if len(by_name) < len(sources):
        common = os.path.commonpath([source.path for source in sources])
        by_name = {f"{os.path.relpath(source.path, common)}:{source.layer}": source for source in sources}
    if not layer and len(sources) == 1:
        return sources[0]
    if layer not in by_name:
        raise Refusal(f"choose one of the layers of {path} with --layer: {', '.join(by_name)}")
    return by_name[layer]
