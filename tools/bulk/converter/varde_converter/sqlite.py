"""GeoPackage and SQLite, where any column can hold any value, and GDAL cuts it to the column's type."""

import re
from collections.abc import Iterator
from datetime import datetime, timedelta

from osgeo import gdal, ogr
from varde.columns import JSON_NOTE, json_or_text

from .fields import Getter, fields_of, shortest_single, without_nan
from .library import Json, Refusal, check, checked_name, excerpt, note
from .opened import DAMAGED, Opened

_NO_INTEGER = "typeof({0}) IN ('real','text','blob')"
_MISFITS = {
    ogr.OFTInteger: _NO_INTEGER + " OR {0} NOT BETWEEN -2147483648 AND 2147483647",
    ogr.OFTInteger64: _NO_INTEGER,
    ogr.OFTReal: "typeof({0}) IN ('text','blob') OR typeof({0}) = 'integer' AND {0} != CAST({0} AS REAL)",
    ogr.OFTString: "typeof({0}) = 'blob' OR instr({0}, char(0))",
}
_LISTS = (ogr.OFTIntegerList, ogr.OFTInteger64List, ogr.OFTRealList, ogr.OFTStringList)
_NO_BOOLEAN = "{0} NOT IN (0, 1)"
_FIRST_DAY, _LAST_DAY = 1721425.5, 5373484.0  # The Julian days of the years 1 to 9999.
_MOMENT = re.compile(
    r"(\d{4})[-/](\d\d)[-/](\d\d)(?:[T ](\d\d:\d\d)(:\d\d)?(\.\d+)?(Z|[-+]\d\d)?:?(\d\d)?)?", re.ASCII
)


def _quoted(name: str) -> str:
    return '"' + checked_name(name).replace('"', '""') + '"'


def _select(dataset: gdal.Dataset, query: str) -> Iterator[ogr.Feature]:
    found = dataset.ExecuteSQL(query)
    check(DAMAGED)
    try:
        yield from iter(found.GetNextFeature, None) if found is not None else ()
    finally:
        dataset.ReleaseResultSet(found)


def _check_values(dataset: gdal.Dataset, table: str, fields: list[ogr.FieldDefn]) -> None:
    tests = [
        _NO_BOOLEAN if one.GetSubType() == ogr.OFSTBoolean else _MISFITS[one.GetType()] for one in fields
    ]
    cases = " ".join(
        f"WHEN {tests[at].format(_quoted(one.GetName()))} THEN {at}" for at, one in enumerate(fields)
    )
    [index] = [row.GetField(0) for row in _select(dataset, f"SELECT min(CASE {cases} END) FROM {table}")]
    if index is not None:
        field = fields[int(index)]
        raise Refusal(
            f"the column {excerpt(field.GetName())} has the type {field.GetTypeName()} but holds other "
            "values, which GDAL would cut; correct them, or make it a column of text"
        )


def _fix_order(dataset: gdal.Dataset, layer: ogr.Layer) -> None:
    """Two queries may get the rows in different orders, since SQLite scans any index that has their columns.

    A temporary copy has no index, and hides the original by having its name.
    """
    table, name = _quoted(layer.GetName()), layer.GetName().replace("'", "''")
    plain = "type = 'table' AND rootpage > 0 AND sql NOT LIKE '%WITHOUT%ROWID%'"
    query = f"SELECT type FROM sqlite_master WHERE name = '{name}' COLLATE NOCASE AND {plain}"
    numbered = bool(list(_select(dataset, query)))
    if numbered and layer.GetFIDColumn() and layer.GetGeometryColumn():
        return  # Hardly any index has the geometry, and the keys would tell.
    found = _select(dataset, f"PRAGMA table_xinfo({table})")
    columns = ", ".join(_quoted(row["name"]) for row in found if int(row["hidden"]) != 1)
    copied = "_rowid_, " * numbered + columns
    for statement in (
        f"CREATE TEMP TABLE {table} ({columns})",  # Without types, so that no value is converted.
        f"INSERT INTO temp.{table} ({copied}) SELECT {copied} FROM main.{table}",
    ):
        dataset.ExecuteSQL(statement)
        check("the rows could not be copied to a temporary file")
    layer.ResetReading()


def _moment(name: str, value: Json) -> str:
    if not (parts := _MOMENT.fullmatch(str(value))):
        raise Refusal(f"the column {excerpt(name)} holds {excerpt(str(value))}, which is not a date")
    year, month, day, time, seconds, fraction, zone, minutes = parts.groups("")
    if zone not in ("", "Z"):
        zone += f":{minutes or '00'}"
    time = time and f"T{time}{seconds or ':00'}{fraction if fraction.strip('.0') else ''}{zone}"
    return f"{year}-{month}-{day}{time}"


def _value(name: str, field: ogr.FieldDefn | None, stored: str, encoding: str) -> Json:
    """From its type and its exact text."""
    kind, _, text = stored.partition(" ")
    if kind == "null":
        return None
    value: Json = text
    if kind == "text":
        value = bytes.fromhex(text).decode(
            encoding, "surrogateescape" if encoding == "UTF-8" else "surrogatepass"
        )
    elif kind != "blob":
        value = int(text) if kind == "integer" else without_nan(float(text))
    if field is not None and field.GetType() in (ogr.OFTDate, ogr.OFTDateTime):
        if isinstance(value, int):  # It may count seconds, milliseconds or days, or spell the date.
            note(f"the column {excerpt(name)} has integers for dates, which are stored as they are")
            return value
        if isinstance(value, float) and _FIRST_DAY <= value <= _LAST_DAY:
            moment = datetime.min + timedelta(milliseconds=round((value - _FIRST_DAY) * 86_400_000))
            value = moment.isoformat(timespec="milliseconds")
            if field.GetType() == ogr.OFTDate:
                value = value.removesuffix("T00:00:00.000")
        return _moment(name, value)
    if field is not None and field.GetType() in _LISTS and kind == "text":
        return json_or_text(value)
    if field is not None and field.GetSubType() == ogr.OFSTFloat32 and isinstance(value, float):
        return shortest_single(value)
    return value


def _getters_of_checkout(dataset: gdal.Dataset, name: str) -> dict[str, Getter]:
    """For its columns of JSON, which are plain text."""
    query = "SELECT name FROM sqlite_master WHERE name IN ('gpkgext_varde_state', 'gpkg_data_columns')"
    if len(list(_select(dataset, query))) < 2:
        return {}
    note("the file is a checkout, and import stores all its features. Only varde sync stores just the edits")
    described = _select(dataset, "SELECT table_name, column_name, description FROM gpkg_data_columns")
    return {
        row["column_name"]: lambda feature, index: json_or_text(feature.GetFieldAsString(index))
        for row in described
        if row["table_name"] == name and JSON_NOTE in (row["description"] or "")
    }


def open_table(dataset: gdal.Dataset, name: str) -> Opened:
    layer, table = dataset.GetLayerByName(name), _quoted(name)
    fields = {field.GetName(): field for field in fields_of(layer)}
    definition, key = layer.GetLayerDefn(), layer.GetFIDColumn()
    shapes = [definition.GetGeomFieldDefn(at).GetName() for at in range(definition.GetGeomFieldCount())]
    others = {one.lower() for one in (key, *shapes)}
    types = {row["name"]: row["type"] for row in _select(dataset, f"PRAGMA table_info({table})")}

    def is_narrowed(field: ogr.FieldDefn) -> bool:
        """Outside a GeoPackage, every integer may have 64 bits."""
        plain = dataset.GetDriver().ShortName != "GPKG" and field.GetSubType() != ogr.OFSTBoolean
        return bool(plain and field.GetType() == ogr.OFTInteger)

    def is_misread(column: str) -> bool:
        if (field := fields.get(column)) is None:
            return column.lower() not in others
        if field.GetType() == ogr.OFTString:  # Also a type that GDAL does not know.
            return not re.search("CHAR|CLOB|TEXT|JSON", types[column].upper())
        return field.GetType() not in _MISFITS or field.GetSubType() == ogr.OFSTFloat32 or is_narrowed(field)

    exact = [column for column in types if is_misread(column)]
    checked = [one for column, one in fields.items() if column in types and column not in exact]
    checked = [one for one in checked if "deflate" not in types[one.GetName()].lower()]
    if checked:
        _check_values(dataset, table, checked)
    getters = _getters_of_checkout(dataset, name)
    if not exact:
        return Opened(dataset, layer, getters=getters)
    [encoding] = [row.GetField(0) for row in _select(dataset, "PRAGMA encoding")]
    _fix_order(dataset, layer)
    layer.SetIgnoredFields([column for column in exact if column in fields])
    cell = "typeof({0}) || ' ' || CASE WHEN typeof({0}) IN ('text','blob') THEN hex({0}) ELSE quote({0}) END"
    cells = ", ".join(f"{cell.format(_quoted(column))} AS c{at}" for at, column in enumerate(exact))
    rows = _select(
        dataset, f"SELECT {cells}, '' || {_quoted(key) if key else 0} AS k FROM {table} NOT INDEXED"
    )

    def amend(feature: ogr.Feature, properties: Json) -> None:
        row = next(rows, None)
        if row is None or (key and row["k"] != str(feature.GetFID())):
            raise Refusal(f"the rows of {excerpt(name)} come in no steady order; save them as a table")
        for at, column in enumerate(exact):
            properties[column] = _value(column, fields.get(column), row.GetFieldAsString(at), encoding)

    return Opened(dataset, layer, getters=getters | dict.fromkeys(exact, lambda *_: None), amend=amend)
