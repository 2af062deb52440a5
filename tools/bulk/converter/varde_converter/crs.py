"""Which EPSG system a file is in. Coordinates are never converted, so a wrong answer misplaces them all."""

import math
import re

from osgeo import osr

from .library import Refusal, trying

WGS84 = 4326
LIKELY = 70  # PROJ's confidence in a system that is the same but for its name.
TOLERANCE_METRES = 0.01


def system(code: int) -> osr.SpatialReference:
    result = osr.SpatialReference()
    with trying():
        if result.ImportFromEPSG(code) != 0:
            raise Refusal(f"GDAL does not know EPSG:{code}")
    result.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return result


def code_in(name: str) -> int | None:
    """Of a name as `varde` passes it, such as EPSG:3067."""
    if name and not re.fullmatch(r"EPSG:\d+", name):
        raise Refusal(f"'{name}' does not name a CRS; write it like EPSG:25833")
    return int(name[5:]) if name else None


def _epsg_code(crs: osr.SpatialReference) -> int | None:
    authority, code = crs.GetAuthorityName(None), crs.GetAuthorityCode(None)
    if (authority, code) == ("OGC", "CRS84"):
        return WGS84
    return int(code) if authority == "EPSG" else None


def _horizontal(crs: osr.SpatialReference) -> osr.SpatialReference:
    flat = crs.Clone()
    with trying():
        flat.DemoteTo2D(None)
    flat.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return flat


def flat_code(crs: osr.SpatialReference) -> int | None:
    return _epsg_code(_horizontal(crs))


def is_north_first(crs: osr.SpatialReference) -> bool:
    """In the order of axes that EPSG gives it."""
    flat = _horizontal(crs)
    return bool(flat.EPSGTreatsAsLatLong() or flat.EPSGTreatsAsNorthingEasting())


def _projects_alike(declared: osr.SpatialReference, code: int) -> bool:
    """Whether a definition that calls itself by the code has that projection, whatever its datum."""
    named = _horizontal(system(code))
    area = named.GetAreaOfUse()
    if not area or not declared.IsProjected() or not named.IsProjected():
        return True
    places = []
    with trying():
        for one in (named, declared):
            if (into := osr.CreateCoordinateTransformation(_horizontal(one.CloneGeogCS()), one)) is None:
                return True
            places.append(
                into.TransformPoint(
                    area.west_lon_degree, area.south_lat_degree / 2 + area.north_lat_degree / 2
                )[:2]
            )
    return not math.dist(*places) > 10


def _agree(declared: osr.SpatialReference, code: int) -> bool:
    """Whether the same numbers mean the same places in both, all over the area that the code is made for."""
    named = _horizontal(system(code))
    area = named.GetAreaOfUse()
    with trying():
        into = osr.CreateCoordinateTransformation(system(WGS84), named)
        across = osr.CreateCoordinateTransformation(named, declared)
        if not area or into is None or across is None:
            return False
        # PROJ takes a datum that it does not know for any other, so only the ellipsoid tells them apart.
        if abs(named.GetSemiMajor() - declared.GetSemiMajor()) > TOLERANCE_METRES:
            return False
        width = (area.east_lon_degree - area.west_lon_degree) % 360 or 360
        height = area.north_lat_degree - area.south_lat_degree
        metres = 111e3 if named.IsGeographic() else named.GetLinearUnits()
        for right, up in ((0.25, 0.25), (0.5, 0.75), (0.75, 0.5)):
            longitude = (area.west_lon_degree + right * width + 180) % 360 - 180
            place = into.TransformPoint(longitude, area.south_lat_degree + up * height)[:2]
            if not math.dist(place, across.TransformPoint(*place)[:2]) * metres < TOLERANCE_METRES:
                return False
    return True


def _identify(declared: osr.SpatialReference) -> int | None:
    with trying():
        matches = [(confidence, _epsg_code(match)) for match, confidence in declared.FindMatches()]
    likely = {(confidence, code) for confidence, code in matches if code and confidence >= LIKELY}
    best = [code for confidence, code in likely if confidence == max(likely)[0]]
    return best[0] if len(best) == 1 and _agree(declared, best[0]) else None


def prj_text(named: osr.SpatialReference) -> str:
    """Esri's form, which a Shapefile of the same name has too, unless it does not lead back to the code."""
    esri = osr.SpatialReference()
    with trying():
        text: str = named.ExportToWkt(["FORMAT=WKT1_ESRI"])
        if text and esri.ImportFromWkt(text) == 0 and _identify(_horizontal(esri)) == _epsg_code(named):
            return text
    return str(named.ExportToWkt(["FORMAT=WKT2"]))


def resolve(declared: osr.SpatialReference | None, given: int | None) -> int | None:
    """The code that the file declares, if any. The caller still has to compare it with the one given."""
    if declared is None:
        return None
    name = declared.GetName()
    # GeoPackage has two placeholders for a system that is not known.
    if name.lower().startswith("undefined"):
        if declared.IsLocal() and not given:
            raise Refusal("the file says that its CRS is unknown; name it with --crs, such as EPSG:25833")
        return None
    flat = _horizontal(declared)
    if code := _epsg_code(declared) or _epsg_code(flat):
        if not _projects_alike(flat, code):
            raise Refusal(f"the file's CRS calls itself EPSG:{code}, but is another projection; correct it")
        return code
    if given and _agree(flat, given):
        return given
    if code := _identify(flat):
        return code
    convert = "convert the file to a system that has one, as with ogr2ogr -t_srs"
    if given:
        raise Refusal(
            f"the file declares the CRS '{name}', which has no EPSG code and is not EPSG:{given}. "
            f"--crs does not change coordinates, so {convert}"
        )
    raise Refusal(
        f"the file's CRS, '{name}', has no EPSG code. If it is the same as one that has, name that with "
        f"--crs; otherwise {convert}"
    )
