"""A table in text, with a .csvt file for its types and a .prj file. GDAL's writer rounds numbers."""

import csv
from pathlib import Path

from osgeo import osr
from varde.columns import Kind

from .columns import Field, note_renamed, plan_fields
from .crs import prj_text
from .geometry import to_wkt
from .library import Json, note, to_json
from .survey import Survey

TYPES = {
    Kind.BOOLEAN: "Integer(Boolean)",
    Kind.INTEGER: "Integer",
    Kind.LONG: "Integer64",
    Kind.REAL: "Real",
    Kind.DATE: "Date",
    Kind.MOMENT: "DateTime",
    Kind.TEXT: "String",
    Kind.JSON: "String(JSON)",
}
SEPARATORS = {".csv": ",", ".tsv": "\t", ".psv": "|"}


def _cell(value: Json, kind: Kind) -> Json:
    if value is None:
        return None
    return to_json(value) if kind is Kind.JSON else int(value) if kind is Kind.BOOLEAN else value


def write_csv(survey: Survey, path: Path, system: osr.SpatialReference) -> list[Field]:
    fields = plan_fields(survey, reserved=["wkt"], clean=str.strip)
    note_renamed(fields)
    empty_text = False
    with path.open("w", encoding="utf-8", newline="") as file:
        rows = csv.writer(file, delimiter=SEPARATORS[path.suffix.lower()])
        rows.writerow(["WKT", *(field.name for field in fields)])
        for feature in survey.features():
            shape = feature["geometry"] and to_wkt(feature["geometry"])
            cells = [_cell(field.value_in(feature), field.kind) for field in fields]
            empty_text |= "" in cells
            rows.writerow([shape, *cells])
    if empty_text:
        note("a table cannot tell empty text from null, so it will be read back as null")
    path.with_suffix(".csvt").write_text(",".join(["WKT", *(TYPES[field.kind] for field in fields)]) + "\n")
    path.with_suffix(".prj").write_text(prj_text(system), encoding="utf-8")
    return fields
