"""GeoJSON geometry to and from GDAL's, through WKB, which keeps every bit. A missing height is NaN there."""

from osgeo import ogr
from varde.wkb import CODES, COLLECTION, WITH_HEIGHTS, UnknownType, from_wkb, has_heights, members, to_wkb

from .library import Json, Refusal, note

_PLAIN = {code + extra for code in CODES.values() for extra in (0, WITH_HEIGHTS)}


def from_ogr(shape: ogr.Geometry) -> Json:
    wkb = shape.ExportToIsoWkb(ogr.wkbNDR)
    code = int.from_bytes(wkb[1:5], "little")
    if code not in _PLAIN or code % WITH_HEIGHTS == COLLECTION:
        wkb = _simplified(shape).ExportToIsoWkb(ogr.wkbNDR)
    try:
        return from_wkb(wkb)
    except UnknownType as error:
        name = ogr.GeometryTypeToName(error.args[0] % WITH_HEIGHTS)
        raise Refusal(f"its geometry holds a {name}, which cannot be stored") from None


def _simplified(shape: ogr.Geometry) -> ogr.Geometry:
    if shape.IsMeasured():
        note("M values are not stored")
        shape.SetMeasured(False)
    if shape.HasCurveGeometry():
        note("curves are stored as lines")
        shape = shape.GetLinearGeometry()
    kind = ogr.GT_Flatten(shape.GetGeometryType())
    if kind == ogr.wkbTriangle:
        return ogr.ForceToPolygon(shape)
    if kind in (ogr.wkbTIN, ogr.wkbPolyhedralSurface):
        return ogr.ForceToMultiPolygon(shape)
    return shape


def to_wkt(geometry: Json) -> str:
    """GDAL's own WKT rounds the numbers. WKT cannot leave out only some heights, so that gives WKB in hex."""
    heights = has_heights(geometry)

    def text(items: Json) -> str:
        if isinstance(items, dict):
            return f"{items['type'].upper()}{' Z' * heights} {part(members(items))}"
        if items and not isinstance(items[0], list | dict):
            return " ".join(map(repr, items)) + " nan" * (heights and len(items) == 2)
        return part(items)

    def part(items: Json) -> str:
        if not items:
            return "EMPTY"
        return f"({','.join(map(text, items)) if isinstance(items[0], list | dict) else text(items)})"

    wkt = text(geometry)
    return to_wkb(geometry, heights).hex() if "nan" in wkt else wkt
