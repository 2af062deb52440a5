"""Opens a layer in the way that its format needs."""

import re
from pathlib import Path

from osgeo import gdal, ogr

from . import gml, kml, shapefile_parts, sqlite
from .library import Refusal, beside, note, open_file, trying
from .opened import Opened, open_dataset


def _driver_of(path: str) -> str:
    with trying():
        driver = gdal.IdentifyDriverEx(path, gdal.OF_VECTOR)
    return str(driver.ShortName) if driver else ""


def open_any(path: str) -> gdal.Dataset:
    return gml.open_gml(path) if _driver_of(path) == "GML" else open_dataset(path)


def _open_osm(path: str, name: str) -> Opened:
    settings = Path(gdal.FindFile("gdal", "osmconf.ini")).read_text()
    gdal.FileFromMemBuffer("/vsimem/osmconf.ini", re.sub(r"(?m)^(ignore|unsignificant)=.*$", "", settings))
    # An editor gives new objects negative ids, which GDAL's own index does not take.
    indexing = "NO" if path.lower().endswith(".osm") else "YES"
    dataset = open_dataset(path, "CONFIG_FILE=/vsimem/osmconf.ini", f"USE_CUSTOM_INDEXING={indexing}")
    dataset.ExecuteSQL(f"SET interest_layers = {name}")  # Or the other layers' features pile up in memory.
    if name != "points":
        note("a way or relation has only those of its members that are in the file, if it has enough")
    return Opened(dataset, dataset.GetLayerByName(name))


def _count_rows(path: str) -> int:
    rows = quotes = 0
    with open_file(path) as file:
        for line in file:
            quotes += line.count(b'"')
            rows += quotes % 2 == 0 and bool(line.strip(b"\r\n\x1a"))
    return rows


def _check_mapinfo(path: str, layer: ogr.Layer) -> None:
    if path.lower().endswith(".mif"):
        if not (table := beside(path, ".mid")):
            raise Refusal("the .mid file, which holds the fields, is missing")
        if (rows := _count_rows(table)) > (count := layer.GetFeatureCount()):
            raise Refusal(f"the .mif file has {count} features but the .mid file {rows}, so it is damaged")
    if path.lower().endswith(".tab") and beside(path, ".id") and not beside(path, ".map"):
        raise Refusal("the .map file, which holds the geometry, is missing")


def open_layer(path: str, name: str, given: int | None) -> Opened:
    dataset = open_any(path)
    match dataset.GetDriver().ShortName:
        case "ESRI Shapefile":
            return shapefile_parts.open_layer(path, dataset.GetLayerByName(name), given)
        case "GPKG" | "SQLite":
            return sqlite.open_table(dataset, name)
        case "GML":
            return gml.open_layer(dataset, path, name)
        case "LIBKML":
            return kml.open_layer(path, name)
        case "OSM":
            return _open_osm(path, name)
        case "MapInfo File":
            _check_mapinfo(path, dataset.GetLayerByName(name))
    return Opened(dataset, dataset.GetLayerByName(name))
