"""The CRS and the order of axes that a GML file means. GDAL heeds only the srsName of the outermost geometry
or of the document, and misses that north comes first in most systems with heights."""

import re
from collections.abc import Iterator
from functools import cache
from xml.sax.saxutils import quoteattr

from osgeo import osr

from . import crs, markup
from .gml_survey import Contents, Survey
from .library import Refusal, excerpt, trying

# Other text might be taken for a file or an address to read.
_CODE = re.compile(r"EPSG:|urn:|https?://(www\.)?opengis\.net/def/crs(/|-compound\?)", re.IGNORECASE)
_OLD_ADDRESS = "http://www.opengis.net/gml/srs/epsg.xml#"


def systems(names: set[str]) -> Iterator[osr.SpatialReference]:
    for text in sorted(names):
        system, code = osr.SpatialReference(), text.replace(_OLD_ADDRESS, "EPSG:")
        with trying():
            is_known = _CODE.match(code) and system.SetFromUserInput(code) == 0
        if is_known:
            yield system


@cache
def _gdal_swaps(name: str, is_from_fme: bool) -> bool:
    spaces = (
        'xmlns:gml="http://www.opengis.net/gml"' + ' xmlns:fme="http://www.safe.com/gml/fme"' * is_from_fme
    )
    point = f"<gml:Point srsName={quoteattr(name)}><gml:pos>1 2</gml:pos></gml:Point>"
    sample = f"<all {spaces}><gml:featureMember><one><at>{point}</at></one></gml:featureMember></all>"
    with trying():
        dataset = markup.open_changed("axes.gml", sample.encode())
        feature = dataset.GetLayer(0).GetNextFeature()
    return bool(feature.GetGeometryRef().GetX() == 2)


def _is_north_first(name: str, is_from_fme: bool) -> bool:
    """By custom, the short names have east first, except in what FME writes."""
    if name.startswith(_OLD_ADDRESS) or (name.upper().startswith("EPSG:") and not is_from_fme):
        return False
    return _gdal_swaps(name, is_from_fme) or any(map(crs.is_north_first, systems({name})))


def must_swap(survey: Survey, contents: Contents) -> bool | None:
    """Whether a layer's positions have north first, or None if GDAL is right about each by itself."""
    namings = {(outer, name or survey.crs_name) for outer, name in contents.namings}
    meant = {name: _is_north_first(name, survey.is_from_fme) for _, name in namings}
    # Whether GDAL falls back on the document's name depends on the rest of the file.
    may_swap_unnamed = any(_gdal_swaps(name, survey.is_from_fme) for name in survey.crs_names)
    if all(
        _gdal_swaps(outer, survey.is_from_fme) == meant[name]
        if outer
        else not (meant[name] or may_swap_unnamed)
        for outer, name in namings
    ):
        return None
    if len(set(meant.values())) == 1 and not survey.lone_shape:
        return any(meant.values())
    listed = " and ".join(excerpt(name) if name else "none" for name in sorted(meant))
    raise Refusal(
        f"GDAL would misread the order of axes where the srsName is {listed}; "
        "give each outermost geometry the same srsName, of a CRS without heights"
    )
