"""Flaws of a file that make GDAL give wrong values or too few features, and no error."""

from osgeo import gdal, ogr

from .fields import fields_of
from .library import Refusal, excerpt

# SQLite lets any column hold any value. These are the kinds that GDAL would cut to fit.
_MISFITS = {
    ogr.OFTInteger: "'real','text','blob'",
    ogr.OFTInteger64: "'real','text','blob'",
    ogr.OFTReal: "'text','blob'",
}


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def check_geopackage(dataset: gdal.Dataset, layer: ogr.Layer) -> None:
    numbers = [field for field in fields_of(layer) if field.GetType() in _MISFITS]
    if not numbers:
        return
    cases = " ".join(
        f"WHEN typeof({_quoted(field.GetName())}) IN ({_MISFITS[field.GetType()]}) THEN {index}"
        for index, field in enumerate(numbers)
    )
    found = dataset.ExecuteSQL(f"SELECT min(CASE {cases} END) FROM {_quoted(layer.GetName())}")
    if found is None:
        return  # GDAL has reported why.
    index = found.GetNextFeature().GetField(0)
    dataset.ReleaseResultSet(found)
    if index is not None:
        field = numbers[int(index)]
        raise Refusal(
            f"the column {excerpt(field.GetName())} has the type {field.GetTypeName()} but holds other "
            "values, which GDAL would cut; correct them, or make it a column of text"
        )
