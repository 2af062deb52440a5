"""The features of a layer that GDAL reads."""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass

from osgeo import _ogr, ogr, osr
from varde.spellings import MIXED, value_of

from . import geometry
from .exported import Columns
from .fields import fields_of, getter
from .formats import open_layer
from .library import (
    ETAG_FIELD,
    ID_FIELD,
    MIXED_ITEM,
    NAMES_ITEM,
    Json,
    Refusal,
    check,
    excerpt,
    from_json,
    note,
)
from .opened import DAMAGED, Opened

# What programs call a key column that only numbers the rows.
ROW_NUMBERS = ("fid", "ogc_fid", "objectid", "rowid", "_rowid_")
# Their headers say how many features there are, and a cut between two gives no error.
COUNTED = ("FlatGeobuf",)
# They leave a field unset where it is empty.
TABLES_WITHOUT_NULLS = ("FlatGeobuf", "MapInfo File")
WITHOUT_NULLS = (*TABLES_WITHOUT_NULLS, "GML")


@dataclass
class Contents:
    crs: osr.SpatialReference | None
    records: Iterator[Json | Refusal]  # Each a GeoJSON feature, or why there is none.
    columns: Columns


def read_layer(
    path: str,
    name: str,
    given: int | None,
    id_property: str,
    is_edited: bool = False,
    defaulted: Collection[str] = (),
) -> Contents:
    """An empty cell of a `defaulted` field is null, since an absent one would get its default."""
    opened = open_layer(path, name, given)
    crs = opened.layer.GetSpatialRef() or opened.crs
    if opened.layer.GetGeomType() == ogr.wkbNone:
        note("the layer has no geometry")
    check(DAMAGED)
    columns = {field.GetName(): _type_of(field) for field in fields_of(opened.layer)}
    for mixed in from_json(opened.layer.GetMetadataItem(MIXED_ITEM) or "[]"):
        if columns.get(mixed) == "String":
            columns[mixed] = "String(JSON)"
            opened.getters[mixed] = lambda feature, index: value_of(feature.GetFieldAsString(index), MIXED)
    return Contents(crs, _features(opened, id_property, is_edited, defaulted), columns)


def _type_of(field: ogr.FieldDefn) -> str:
    name: str = field.GetTypeName()
    return f"{name}({ogr.GetFieldSubTypeName(field.GetSubType())})" if field.GetSubType() else name


def take_identity(properties: Json, other_id: Json = None) -> Json:
    """The start of a feature, with what an export keeps in fields of its own."""
    record = {"type": "Feature", "id": properties.pop(ID_FIELD, other_id)}
    if ETAG_FIELD in properties:
        record["etag"] = properties.pop(ETAG_FIELD)
    return record


def _property_names(layer: ogr.Layer) -> list[str]:
    renamed = from_json(layer.GetMetadataItem(NAMES_ITEM) or "{}")
    return [renamed.get(field.GetName(), field.GetName()) for field in fields_of(layer)]


def _key_property(opened: Opened, names: list[str], id_property: str) -> str:
    """The name under which the key column is stored, if it is."""
    key: str = opened.layer.GetFIDColumn()
    if not key or key in names:
        return ""
    if key != id_property and opened.dataset.GetDriver().ShortName == "GPKG" and ID_FIELD not in names:
        return ""  # It becomes the id.
    if key == id_property or not key.lower().rstrip("_0123456789").startswith(ROW_NUMBERS):
        return key
    if ID_FIELD not in names:
        note(f"the key column {excerpt(key)} is left out; --id-property makes it the ids")
    return ""


def _features(
    opened: Opened, id_property: str, is_edited: bool, defaulted: Collection[str]
) -> Iterator[Json | Refusal]:
    layer = opened.layer
    driver, definition = opened.dataset.GetDriver().ShortName, layer.GetLayerDefn()
    own, names = [field.GetName() for field in fields_of(layer)], _property_names(layer)
    check_names_differ(own)
    renamed = {name: new for name, new in zip(own, names, strict=True) if name != new}
    check_names_differ([renamed.get(name, name) for name in own if name not in (ID_FIELD, ETAG_FIELD)])
    columns = [(i, own[i], opened.getters.get(own[i], getter(one))) for i, one in enumerate(fields_of(layer))]
    shapes = [(i, definition.GetGeomFieldDefn(i).GetName()) for i in range(1, definition.GetGeomFieldCount())]
    key = _key_property(opened, own, id_property)
    keyed = driver == "GPKG" and not {ID_FIELD, ETAG_FIELD} & set(own)
    # Or else a column whose values have all been cleared would look dropped.
    unset_is_null = is_edited and driver in WITHOUT_NULLS
    nulled = {*opened.getters, *(defaulted if driver in TABLES_WITHOUT_NULLS else ())}
    has_value, is_null = _ogr.Feature_IsFieldSetAndNotNull, _ogr.Feature_IsFieldNull

    def record_of(feature: ogr.Feature) -> Json:
        properties = {}
        for index, name, get in columns:
            if has_value(feature, index):
                properties[name] = get(feature, index)
            elif unset_is_null or name in nulled or is_null(feature, index):
                properties[name] = None
        if opened.amend:
            opened.amend(feature, properties)
        record = take_identity(properties, feature.GetFID() if keyed else None)
        if renamed:
            properties = {renamed.get(name, name): value for name, value in properties.items()}
        if key:
            properties[key] = feature.GetFID()
        for index, name in shapes:
            properties[name] = _geometry(feature.GetGeomFieldRef(index))
        record["properties"], record["geometry"] = properties, _geometry(feature.GetGeometryRef())
        return record

    count = 0
    while (feature := layer.GetNextFeature()) is not None:
        count += 1
        try:
            record = record_of(feature)
        except Refusal as refusal:
            record = refusal
        check(DAMAGED)
        yield record
    check(DAMAGED)
    yield from opened.left_out()
    if driver in COUNTED and count < layer.GetFeatureCount(force=False):
        raise Refusal(f"{DAMAGED}: it ends after {count} of its {layer.GetFeatureCount()} features")


def _geometry(shape: ogr.Geometry | None) -> Json:
    return None if shape is None else geometry.from_ogr(shape)


def check_names_differ(names: list[str]) -> None:
    if repeated := [name for name, count in Counter(names).items() if count > 1]:
        raise Refusal(f"several columns are called {excerpt(repeated[0])}; give each its own name")
