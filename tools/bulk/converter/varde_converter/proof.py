"""Reads an exported file back, because GDAL leaves out what a format or the disk cannot hold, often without
a word.

It prints GeoJSON lines for the export's base: a feature without an id, whose properties give the own `names`
of renamed fields, the types of the `columns` and what is `spelt` in them. Then comes each feature that comes
back changed, as it does.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

from osgeo import osr
from varde.columns import Kind, as_text
from varde.spellings import BITS, Found

from . import crs, shapefile
from .columns import Field, renamed
from .exported import Columns, Spelt, as_meant
from .formats import open_any
from .library import Json, Refusal, from_json, note, quietly, to_json
from .opened import layer_names
from .reader import contents_of
from .sources import TEXT_TABLES, Source, ending_of
from .survey import Survey


def _source(path: Path, count: int) -> Source | None:
    if ending_of(path.name) in TEXT_TABLES:
        return Source(str(path), path.stem)
    dataset = open_any(str(path))
    counts = {name: dataset.GetLayerByName(name).GetFeatureCount() for name in layer_names(dataset)}
    if sum(counts.values()) < count:
        raise Refusal(
            f"it would hold only {sum(counts.values())} of the {count} features; "
            "GeoPackage and GeoJSON can hold them all"
        )
    return Source(str(path), max(counts, key=counts.__getitem__)) if counts else None


def _pairs(survey: Survey, records: Iterator[Json | Refusal], in_order: bool) -> Iterator[tuple[Json, Json]]:
    """Each feature, with what came back."""
    places = {} if in_order else survey.places()
    with survey.open() as file:
        for _ in range(survey.count):
            back = next(records, Refusal("it ends early"))
            if isinstance(back, Refusal):
                raise back
            if not in_order:
                if (place := places.pop(str(back.get("id")), None)) is None:
                    raise Refusal("it has a feature that was not written")
                file.seek(place)
            yield survey.parse(file.readline()), back


def _same(field: Field, value: Json, found: Json) -> bool:
    """For Python, True is 1 and 1 is 1.0."""
    if field.kind is Kind.JSON and field.as_text and value is not None:
        value = as_text(value)  # The writer has said so.
    return bool(found == value) and (type(found) is type(value) or field.kind is Kind.REAL)


def _spelt(survey: Survey, fields: list[Field], columns: Columns) -> Spelt:
    spelt: Spelt = {
        field.name: BITS
        for field in fields
        if field.kind is Kind.BOOLEAN and "Boolean" not in columns.get(field.name, "")
    }
    in_text = {
        one.key: one.name for one in fields if one.key is not None and one.kind is Kind.JSON and one.as_text
    }
    found = {key: Found() for key in in_text}
    for feature in survey.features() if in_text else ():
        for key in feature["properties"].keys() & in_text.keys():
            found[key].add(feature["properties"][key])
    return spelt | {name: found[key].spellings() for key, name in in_text.items()}


def _print(feature: Json) -> None:
    sys.stdout.buffer.write(to_json(feature).encode() + b"\n")


def _changes(path: Path, survey: Survey, fields: list[Field], code: int, driver: str) -> list[str]:
    source = _source(path, survey.count)
    if source is None or not survey.count:
        return []
    contents = contents_of(source)
    knows_names = driver == "GPKG"
    about = {"names": {} if knows_names else renamed(fields), "columns": contents.columns}
    spelt = _spelt(survey, fields, contents.columns)
    _print({"type": "Feature", "geometry": None, "properties": about | {"spelt": spelt}})
    own = [field for field in fields if field.key is None]
    named = [(one, one.key, one.key if knows_names else one.name) for one in fields if one.key is not None]
    names = {name for _, _, name in named}
    changed: dict[str, Json] = {}  # With the first feature that shows it.
    for feature, back in _pairs(survey, contents.records, in_order=driver != "FlatGeobuf"):
        shape, found = feature["geometry"], from_json(to_json(back["geometry"]))
        written, properties = feature["properties"], back["properties"]
        differs = found != shape
        if differs and shape and found and shape["type"] != found["type"]:
            changed.setdefault(f"the geometry's type {shape['type']}", feature["id"])
        elif differs and not (driver == "ESRI Shapefile" and shapefile.same_shape(shape, found)):
            changed.setdefault("the geometry", feature["id"])
        for field in own:
            if not _same(field, field.value_in(feature), field.value_in(back)):
                changed.setdefault(f"the field {to_json(field.name)}", feature["id"])
        for field, key, name in named:
            value, found = written.get(key), properties.get(name)
            if found == value and (type(found) is type(value) or field.kind is Kind.REAL):
                continue
            differs = True
            if not _same(field, value, found):
                changed.setdefault(f"the field {to_json(field.name)}", feature["id"])
        if differs or not names.issuperset(properties):
            _print(as_meant(back | {"id": feature["id"]}, spelt))
    lines = [f"does not keep {part} exactly, as in the feature {one}" for part, one in changed.items()]
    if not _names(contents.crs, code):
        lines.append(f"does not say that the features are in EPSG:{code}")
    return lines


def _names(declared: osr.SpatialReference | None, code: int) -> bool:
    try:
        return crs.resolve(declared, None) == code
    except Refusal:
        return False


def compare(path: Path, survey: Survey, fields: list[Field], code: int, driver: str) -> None:
    """Names whatever does not come back as it was written, and fails if the file is not whole."""
    try:
        with quietly():
            lines = _changes(path, survey, fields, code, driver)
    except Refusal as refusal:
        cause = str(refusal).replace(str(path), path.name)
        raise Refusal(
            f"could not write all of {path.name}, to a full disk or in this format: {cause}"
        ) from None
    for line in lines:
        note(f"{path.name} {line}")
