"""The features of a layer that GDAL reads."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from osgeo import _ogr, gdal, ogr, osr

from . import geometry
from .fields import fields_of, getter
from .flaws import check_geopackage
from .library import ID_FIELD, NAMES_ITEM, Json, Refusal, check, errors, excerpt, from_json
from .shapefile_parts import check_shapefile

DAMAGED = "GDAL could not read the file: it is damaged, or not what its name's ending says"
# Their headers say how many features there are, and a cut between two gives no error.
COUNTED = ("FlatGeobuf",)


@dataclass
class Contents:
    crs: osr.SpatialReference | None
    records: Iterator[Json | Refusal]  # Each a GeoJSON feature, or why there is none.


def open_dataset(path: str, *options: str) -> gdal.Dataset:
    dataset = gdal.OpenEx(path, gdal.OF_VECTOR | gdal.OF_VERBOSE_ERROR, open_options=list(options))
    if dataset is None:
        errors.append("no driver takes it")
    check(DAMAGED)
    return dataset


def layer_names(dataset: gdal.Dataset) -> list[str]:
    return [dataset.GetLayer(index).GetName() for index in range(dataset.GetLayerCount())]


def _shapefile_options(layer: ogr.Layer) -> list[str]:
    # GDAL takes Windows' mark for its own code page to mean Latin-1, which has control codes for € and Š.
    latin = layer.GetMetadataItem("SOURCE_ENCODING", "SHAPEFILE") == "ISO-8859-1"
    # Without ADJUST_TYPE, an integer of 19 digits is read as a real number.
    return ["ADJUST_TYPE=YES", *["ENCODING=CP1252"] * latin]


def read_layer(path: str, name: str, given: int | None, id_property: str) -> Contents:
    dataset = open_dataset(path)
    driver = dataset.GetDriver().ShortName
    if driver == "ESRI Shapefile":
        check_shapefile(path, dataset.GetLayerByName(name), given)
        dataset = open_dataset(path, *_shapefile_options(dataset.GetLayerByName(name)))
    elif driver == "GPKG":
        check_geopackage(dataset, dataset.GetLayerByName(name))
    elif driver == "OSM":  # Otherwise the other layers' features pile up in memory.
        dataset.ExecuteSQL(f"SET interest_layers = {name}")
    layer = dataset.GetLayerByName(name)
    crs = layer.GetSpatialRef()
    check(DAMAGED)
    return Contents(crs, _features(dataset, layer, id_property))


def _property_names(layer: ogr.Layer) -> list[str]:
    renamed = from_json(layer.GetMetadataItem(NAMES_ITEM) or "{}")
    return [renamed.get(field.GetName(), field.GetName()) for field in fields_of(layer)]


def _features(dataset: gdal.Dataset, layer: ogr.Layer, id_property: str) -> Iterator[Json | Refusal]:
    driver, definition = dataset.GetDriver().ShortName, layer.GetLayerDefn()
    names = _property_names(layer)
    own = [field.GetName() for field in fields_of(layer)]
    id_at = own.index(ID_FIELD) if ID_FIELD in own else -1
    columns = [(i, names[i], getter(field)) for i, field in enumerate(fields_of(layer)) if i != id_at]
    check_names_differ([name for _, name, _ in columns])
    get_id = getter(definition.GetFieldDefn(id_at)) if id_at >= 0 else None
    shapes = [(i, definition.GetGeomFieldDefn(i).GetName()) for i in range(1, definition.GetGeomFieldCount())]
    key_wanted = id_property and id_property == layer.GetFIDColumn() and id_property not in names
    has_value, is_null = _ogr.Feature_IsFieldSetAndNotNull, _ogr.Feature_IsFieldNull
    count = 0
    while (feature := layer.GetNextFeature()) is not None and not errors:
        count += 1
        properties = {}
        for index, name, get in columns:
            if has_value(feature, index):
                properties[name] = get(feature, index)
            elif is_null(feature, index):
                properties[name] = None
        record: Json = {"type": "Feature", "properties": properties}
        if get_id is not None:
            record["id"] = get_id(feature, id_at) if has_value(feature, id_at) else None
        elif driver == "GPKG":
            record["id"] = feature.GetFID()
        if key_wanted:
            properties[id_property] = feature.GetFID()
        try:
            record["geometry"] = _geometry(feature.GetGeometryRef())
            for index, name in shapes:
                properties[name] = _geometry(feature.GetGeomFieldRef(index))
        except Refusal as refusal:
            record = refusal
        yield record
    check(DAMAGED)
    if driver in COUNTED and count < layer.GetFeatureCount(force=False):
        raise Refusal(f"{DAMAGED}: it ends after {count} of its {layer.GetFeatureCount()} features")


def _geometry(shape: ogr.Geometry | None) -> Json:
    return None if shape is None else geometry.from_ogr(shape)


def check_names_differ(names: list[str]) -> None:
    if repeated := [name for name, count in Counter(names).items() if count > 1]:
        raise Refusal(f"several columns are called {excerpt(repeated[0])}; give each its own name")
