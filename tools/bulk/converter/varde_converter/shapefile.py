"""The limits of a Shapefile, which GDAL meets by cutting text and rounding numbers."""

from dataclasses import dataclass
from decimal import Decimal
from itertools import pairwise

from osgeo import ogr
from varde.columns import Column, Kind, as_text

from .columns import Field
from .library import Json, Refusal, excerpt, note
from .survey import Survey

NAME_BYTES, VALUE_BYTES = 10, 254
OTHERS = "GeoPackage and GeoJSON can hold it"
# Room for later edits. Readers also tell the two kinds of integer by their width.
USUAL_WIDTHS = {Kind.INTEGER: 9, Kind.LONG: 18, Kind.REAL: 24}


def shape_type(survey: Survey) -> str:
    """Lines and polygons may each have one part or several."""
    kinds = {name if name.endswith("Point") else name.removeprefix("Multi") for name in survey.shapes}
    if len(kinds) > 1 or "GeometryCollection" in kinds:
        found = " and ".join(sorted(survey.shapes))
        raise Refusal(
            f"a Shapefile holds points, lines or polygons, but this collection has {found}; {OTHERS}"
        )
    return kinds.pop() if kinds else "Point"


def _turned(ring: Json, clockwise: bool) -> Json:
    x, y = ring[0][:2]  # Far from the origin, the products would lose a small ring's area.
    area = sum((p[0] - x) * (q[1] - y) - (q[0] - x) * (p[1] - y) for p, q in pairwise(ring))
    return ring[::-1] if area and (area < 0) != clockwise else ring


def _parts(shape: Json) -> Json:
    return shape["coordinates"] if shape["type"].startswith("Multi") else [shape["coordinates"]]


def wound(shape: Json) -> Json:
    """Only its direction tells an outline, which runs clockwise, from a hole."""
    if not shape["type"].endswith("Polygon"):
        return shape
    parts = [[_turned(ring, not at) for at, ring in enumerate(part)] for part in _parts(shape)]
    return {"type": "MultiPolygon", "coordinates": parts}


def same_shape(written: Json, found: Json) -> bool:
    """But for the direction of rings. They have one type."""
    return bool(written and found and _parts(wound(written)) == _parts(wound(found)))


@dataclass
class SizedColumn(Column):
    longest: int = 1  # Of its values as text, in bytes.
    digits: int = 1  # Before the point of its real numbers.
    decimals: int = 1
    padded: bool = False  # Whether a text starts or ends with a space.

    def add(self, value: Json) -> None:
        Column.add(self, value)
        if type(value) is str and "\0" not in value:
            size = len(value.encode())
            self.padded = self.padded or value != value.strip(" ")
        elif type(value) is int:
            size = len(str(value))
        elif type(value) is float:
            text = repr(value)
            size = len(text)
            whole, _, fraction = (f"{Decimal(text):f}" if "e" in text else text).partition(".")
            self.digits, self.decimals = max(self.digits, len(whole)), max(self.decimals, len(fraction))
        else:
            size = 0 if value is None else len(as_text(value).encode())
        if size > self.longest:
            self.longest = size


def fit(definition: ogr.FieldDefn, field: Field) -> None:
    """Makes it wide enough for all its values."""
    column, name = field.column, excerpt(field.key or field.name)
    assert isinstance(column, SizedColumn)
    if column.padded:
        note(f"a Shapefile does not keep the spaces around the texts of {name}")
    if field.kind is Kind.BOOLEAN:
        note(f"a Shapefile has no booleans, so {name} holds 0 and 1")
    if field.kind in (Kind.BOOLEAN, Kind.DATE):
        return
    width = column.longest
    if field.kind is Kind.REAL:
        width = max(column.digits, len(str(column.least)), len(str(column.most))) + 1 + column.decimals
        definition.SetPrecision(column.decimals)
    if width > VALUE_BYTES:
        raise Refusal(f"a value of {name} needs more than a Shapefile's {VALUE_BYTES} bytes; {OTHERS}")
    definition.SetWidth(max(width, USUAL_WIDTHS.get(field.kind, 80)))
