"""Opens a layer in the way that its format needs."""

from osgeo import gdal

from . import as_written, booleans, dxf, gml, gpx, kml, mapinfo, osm, shapefile_parts, sqlite, topojson
from .library import trying
from .opened import Opened, open_dataset


def _driver_of(path: str) -> str:
    with trying():
        driver = gdal.IdentifyDriverEx(path, gdal.OF_VECTOR)
    return str(driver.ShortName) if driver else ""


def open_any(path: str) -> gdal.Dataset:
    driver = _driver_of(path)
    gdal.SetConfigOption("DXF_ENCODING", dxf.encoding_of(path) if driver == "DXF" else None)
    return gml.open_gml(path)[0] if driver == "GML" else open_dataset(path)


def open_layer(path: str, name: str, given: int | None) -> Opened:
    if _driver_of(path) == "GML":
        return gml.open_layer(path, name)
    dataset = open_any(path)
    match driver := dataset.GetDriver().ShortName:
        case "ESRI Shapefile":
            return shapefile_parts.open_layer(path, dataset.GetLayerByName(name), given)
        case "GPKG" | "SQLite":
            return sqlite.open_table(dataset, name)
        case "LIBKML":
            return kml.open_layer(path, name)
        case "OSM":
            return osm.open_layer(path, name)
        case "GPX":
            return gpx.open_layer(path, name)
        case "TopoJSON":
            return topojson.open_layer(dataset, path, name)
        case "MapInfo File":
            mapinfo.check(path, dataset.GetLayerByName(name))
    layer = dataset.GetLayerByName(name)
    amend = mapinfo.empty_numbers(path, layer) if path.lower().endswith(".mif") else None
    amend = amend or as_written.text_reading(driver, path, layer)
    return Opened(dataset, layer, getters=booleans.getters(driver, path, layer), amend=amend)
