"""Writes features in the format that a file's name asks for."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from osgeo import _ogr, gdal, ogr, osr
from varde.columns import Column, Kind, as_text, free_name
from varde.wkb import CODES, to_wkb

from . import crs, geometry, shapefile
from .columns import Field, note_renamed, plan_fields, renamed
from .csv_writer import SEPARATORS, write_csv
from .library import MIXED_ITEM, NAMES_ITEM, Json, Refusal, check, checked_name, errors, note, to_json
from .proof import compare
from .survey import Survey

Setter = Callable[[Any, int, Json], object]


def _set_number(feature: Any, index: int, value: Json) -> None:
    _ogr.Feature_SetFieldInteger64(feature, index, int(value))


def _set_real(feature: Any, index: int, value: Json) -> None:
    _ogr.Feature_SetField(feature, index, float(value))


_set_text = _ogr.Feature_SetFieldString
TYPES: dict[Kind, tuple[int, int, Setter]] = {
    Kind.BOOLEAN: (ogr.OFTInteger, ogr.OFSTBoolean, _set_number),
    Kind.INTEGER: (ogr.OFTInteger, ogr.OFSTNone, _ogr.Feature_SetFieldInteger64),
    Kind.LONG: (ogr.OFTInteger64, ogr.OFSTNone, _ogr.Feature_SetFieldInteger64),
    Kind.REAL: (ogr.OFTReal, ogr.OFSTNone, _set_real),
    Kind.DATE: (ogr.OFTDate, ogr.OFSTNone, _set_text),
    Kind.MOMENT: (ogr.OFTDateTime, ogr.OFSTNone, _set_text),
    Kind.TEXT: (ogr.OFTString, ogr.OFSTNone, _set_text),
    Kind.JSON: (ogr.OFTString, ogr.OFSTJSON, lambda f, i, value: _set_text(f, i, to_json(value))),
}
AS_TEXT: tuple[int, int, Setter] = (ogr.OFTString, ogr.OFSTNone, lambda f, i, v: _set_text(f, i, as_text(v)))


def _for_excel(text: str) -> str:
    """Its readers take _x0041_ for an A, and GDAL does not escape that."""
    return re.sub("_(?=x[0-9A-Fa-f]{4}_)", "_x005F_", text)


AS_EXCEL_TEXT = (ogr.OFTString, ogr.OFSTNone, lambda f, i, value: _set_text(f, i, _for_excel(as_text(value))))


@dataclass(frozen=True)
class Format:
    driver: str
    lacks: frozenset[Kind] = frozenset({Kind.DATE, Kind.MOMENT, Kind.JSON})  # These are written as text.
    pads_heights: bool = False  # Whether a feature without heights gets zeros beside one that has them.


FIRST_SHEET_DATE = "1900-03-01"  # Programs disagree on what the number of an earlier day means.
GEOPACKAGE = Format("GPKG", frozenset())
SHAPEFILE = Format("ESRI Shapefile", frozenset({Kind.MOMENT, Kind.JSON}), pads_heights=True)
FORMATS = {
    ".gpkg": GEOPACKAGE,
    ".shp": SHAPEFILE,
    ".shz": SHAPEFILE,
    ".shp.zip": SHAPEFILE,
    ".fgb": Format("FlatGeobuf", frozenset({Kind.DATE, Kind.JSON}), pads_heights=True),
    ".xlsx": Format("XLSX", frozenset({Kind.MOMENT, Kind.JSON})),
    ".ods": Format("ODS", frozenset({Kind.MOMENT, Kind.JSON})),
}


def _format_of(path: Path) -> Format:
    for ending, known in FORMATS.items():
        if path.name.lower().endswith(ending):
            return known
    for driver in map(gdal.GetDriver, range(gdal.GetDriverCount())):
        about = driver.GetMetadata()
        endings = about.get("DMD_EXTENSIONS", "").split()
        if about.get("DCAP_VECTOR") and about.get("DCAP_CREATE") and path.suffix[1:].lower() in endings:
            return SHAPEFILE if driver.ShortName == SHAPEFILE.driver else Format(driver.ShortName)
    raise Refusal(f"GDAL writes no format that ends in {path.suffix}; try .gpkg, .fgb, .shp.zip or .csv")


@dataclass
class ZonedColumn(Column):
    """For a GeoPackage, whose times QGIS converts to UTC when it merges or splits features."""

    is_utc: bool = True

    def add(self, value: Json) -> None:
        super().add(value)
        if self.is_utc and isinstance(value, str):
            self.is_utc = value.endswith("Z")


class Writer:
    def __init__(self, survey: Survey, form: Format) -> None:
        self.survey, self.form = survey, form
        self.is_sheet = form.driver in ("XLSX", "ODS")
        if form is SHAPEFILE:
            self.fields = plan_fields(
                survey, [], shapefile.NAME_BYTES, lambda key: re.sub(r"[:\s]", "_", key)
            )
        else:
            self.fields = plan_fields(survey, ["wkt"] if self.is_sheet else [])
        for field in self.fields:
            field.as_text = self._lacks_type(field)
        self.types = list(map(self._type_of, self.fields))

    def _type_of(self, field: Field) -> tuple[int, int, Setter]:
        if self.form.driver == "XLSX" and (field.as_text or field.kind is Kind.TEXT):
            return AS_EXCEL_TEXT
        if self._is_mixed(field):
            return ogr.OFTString, ogr.OFSTNone, TYPES[Kind.JSON][2]
        return AS_TEXT if field.as_text else TYPES[field.kind]

    def _is_mixed(self, field: Field) -> bool:
        """QGIS clears what is no list or object in a JSON column when it merges features."""
        has_others = field.column.types - {list, dict, type(None)}
        return self.form is GEOPACKAGE and field.kind is Kind.JSON and bool(has_others)

    def _lacks_type(self, field: Field) -> bool:
        if isinstance(field.column, ZonedColumn) and field.kind is Kind.MOMENT:
            return not field.column.is_utc
        too_early = self.is_sheet and field.kind is Kind.DATE and field.column.earliest < FIRST_SHEET_DATE
        return too_early or field.kind in self.form.lacks

    def write(self, path: Path, name: str, system: osr.SpatialReference) -> None:
        trouble = f"GDAL could not write {path.name}"
        dataset = gdal.GetDriverByName(self.form.driver).Create(str(path), 0, 0, 0, gdal.GDT_Unknown)
        if dataset is None:
            errors.append("the format cannot be made from features alone")
        check(trouble)
        if self.form is GEOPACKAGE and name.lower().startswith(("gpkg", "sqlite_")):  # Those are reserved.
            name = f"layer_{name}"
        layer = dataset.CreateLayer(name, system, self._geometry_type(), self._options())
        check(trouble)
        self._create_fields(layer)
        check(trouble)
        layer.StartTransaction()
        self._write_features(layer, trouble)
        layer.CommitTransaction()
        del layer, dataset  # This closes the file.
        check(trouble)

    def _geometry_type(self) -> int:
        shapes, heights = self.survey.shapes, self.survey.heights
        if self.is_sheet:
            return int(ogr.wkbNone)
        if self.form is SHAPEFILE:
            code = CODES[shapefile.shape_type(self.survey)]
        else:
            code = CODES[min(shapes)] if len(shapes) == 1 else ogr.wkbUnknown
        return int(ogr.GT_SetZ(code)) if any(heights) else code

    def _options(self) -> list[str]:
        if self.form is GEOPACKAGE:  # A field with the name of one of these columns would be lost in it.
            taken = {field.name.lower() for field in self.fields}
            return [f"FID={free_name('fid', taken)}", f"GEOMETRY_NAME={free_name('geom', taken)}"]
        return ["ENCODING=UTF-8"] if self.form is SHAPEFILE else []

    def _create_fields(self, layer: ogr.Layer) -> None:
        for field, (kind, subtype, _) in zip(self.fields, self.types, strict=True):
            definition = ogr.FieldDefn(
                _for_excel(field.name) if self.form.driver == "XLSX" else field.name, kind
            )
            definition.SetSubType(subtype)
            if self.form is SHAPEFILE:
                shapefile.fit(definition, field)
            layer.CreateField(definition)
            if field.kind is Kind.JSON and field.kind in self.form.lacks:
                note(f"this format has no lists, objects or mixed types, so {to_json(field.name)} holds text")
        if self.is_sheet:
            layer.CreateField(ogr.FieldDefn("WKT", ogr.OFTString))
        if self.form is not GEOPACKAGE:
            note_renamed(self.fields)
        elif names := renamed(self.fields):
            layer.SetMetadataItem(NAMES_ITEM, to_json(names))
        if mixed := [field.name for field in self.fields if self._is_mixed(field)]:
            layer.SetMetadataItem(MIXED_ITEM, to_json(mixed))

    def _write_features(self, layer: ogr.Layer, trouble: str) -> None:
        definition = layer.GetLayerDefn()
        # Some formats have fields of their own, which come first.
        first = definition.GetFieldCount() - len(self.fields) - self.is_sheet
        if first < 0:
            raise Refusal(f"{trouble}: the format does not take these fields")
        setters = {field.key: (first + i, self.types[i][2]) for i, field in enumerate(self.fields)}
        set_id, etag_at = self.types[0][2], first + len(self.fields) - 1
        raised = self.form.pads_heights and any(self.survey.heights)
        for feature, heights in zip(self.survey.features(), self.survey.heights, strict=True):
            row = ogr.Feature(definition)
            set_id(row, first, feature["id"])
            _set_text(row, etag_at, feature["etag"])
            for key, value in feature["properties"].items():
                if value is not None:
                    index, setter = setters[key]
                    setter(row, index, value)
            if (shape := feature["geometry"]) and self.is_sheet:
                _set_text(row, len(self.fields), geometry.to_wkt(shape))
            elif shape:
                if self.form is SHAPEFILE:
                    shape = shapefile.wound(shape)
                wkb = to_wkb(shape, raised or bool(heights))
                row.SetGeometryDirectly(ogr.CreateGeometryFromWkb(wkb))
            if layer.CreateFeature(row) != 0 or errors:
                errors.append("it was not taken")
                check(f"{trouble}, at the feature {feature['id']}")


def write(lines: str, target: str, name: str, crs_name: str) -> None:
    path, code = Path(checked_name(target)), crs.code_in(crs_name) or crs.WGS84
    system = crs.system(code)
    if path.suffix.lower() in SEPARATORS:
        survey = Survey(lines)
        compare(path, survey, write_csv(survey, path, system), code, "CSV")
        return
    form = _format_of(path)
    gdal.SetConfigOption("OGR_SHAPE_ALLOW_NON_FINITE_COORDINATES", "YES")
    # GDAL would make every ring an outline, unless all the heights are equal.
    gdal.SetConfigOption("SHAPE_REWIND_ON_WRITE", "NO")
    gdal.SetConfigOption("OGR_SQLITE_SYNCHRONOUS", "OFF")  # The caller syncs the finished file.
    columns: dict[Format, type[Column]] = {SHAPEFILE: shapefile.SizedColumn, GEOPACKAGE: ZonedColumn}
    writer = Writer(Survey(lines, columns.get(form, Column)), form)
    writer.write(path, name, system)
    compare(path, writer.survey, writer.fields, code, form.driver)
