"""GML, of which GDAL guesses the types, believes any .gfs file of the same name, and gives only one CRS."""

import os
import shutil
import tempfile
from collections.abc import Callable
from functools import partial
from itertools import count
from xml.etree import ElementTree

from osgeo import gdal, ogr

from . import crs
from .archives import ARCHIVE, open_file
from .as_written import TextReading
from .fields import fields_of
from .gml_axes import must_swap, systems
from .gml_groups import uneven_groups
from .gml_survey import Contents, Survey, survey_of
from .library import Json, Refusal, beside, excerpt, note
from .opened import Opened, open_dataset

_NIL = "___OGR_GML_NULL___"  # What GDAL puts in a list for xsi:nil.
_UNCLEAR = "the positions may be pairs or triples; give each posList an srsDimension"


def _alone(path: str) -> str:
    """A name for the file that has no others beside it."""
    if not path.startswith(ARCHIVE):
        return f"/proc/self/fd/{os.open(path, os.O_RDONLY)}"
    copy = os.memfd_create("gml")
    with open_file(path) as member, open(copy, "wb", closefd=False) as file:
        shutil.copyfileobj(member, file)
    return f"/proc/self/fd/{copy}"


def _has_unstated_heights(survey: Survey) -> bool:
    """With heights a list should have triples, but GDAL reads and writes pairs, except in CityGML."""
    if not survey.remainders or "CityModel" in survey.by_name:
        return False
    envelopes_say = "3" in survey.around | (survey.of_envelopes - survey.own - survey.inherited)
    if not envelopes_say and all(system.GetAxesCount() < 3 for system in systems(survey.crs_names)):
        return False
    are_pairs, are_triples = survey.remainders <= {0, 2, 4}, survey.remainders <= {0, 3}
    some_are_flat = bool(survey.inherited - {"3"}) or survey.around >= {"2", "3"}
    if are_pairs == are_triples or (are_triples and some_are_flat):
        raise Refusal(_UNCLEAR)
    return are_triples


def _lists_are_triples(survey: Survey) -> bool:
    """GDAL can be told only of all the lists that have no srsDimension of their own."""
    are_triples = _has_unstated_heights(survey) or "CityModel" in survey.by_name
    if survey.unheeded and not survey.remainders:
        are_triples = True
    if (are_triples and survey.inherited - {"3"}) or (survey.unheeded and not are_triples):
        raise Refusal(_UNCLEAR)
    unstated = "3" if are_triples else "2"
    if any(len({dimension or unstated for dimension in mix}) > 1 for mix in survey.mixes):
        raise Refusal(
            "only some positions of a geometry have heights, and GDAL would give the others the height 0; "
            "give all or none a height, and each posList an srsDimension"
        )
    return are_triples


def _keep_dimensions(dataset: gdal.Dataset, found: gdal.Dataset) -> gdal.Dataset:
    """GDAL gives each geometry the type of its field, and so adds or drops heights. Only `found` has looked
    at the geometries, and only at one of each feature."""
    for layer in map(dataset.GetLayer, range(dataset.GetLayerCount())):
        definition, seen = layer.GetLayerDefn(), found.GetLayerByName(layer.GetName()) or layer
        fields = list(map(definition.GetGeomFieldDefn, range(definition.GetGeomFieldCount())))
        if len(fields) > 1 or any(ogr.GT_HasZ(one.GetGeomType()) for one in (layer, seen)):
            for field in fields:
                field.SetType(ogr.wkbUnknown)
    return dataset


def _ask_for_attributes(are_wanted: bool) -> None:
    """This holds for every dataset that is opened afterwards."""
    gdal.SetConfigOption("GML_ATTRIBUTES_TO_OGR_FIELDS", "YES" if are_wanted else None)


def _with_all_geometries(alone: str, found: gdal.Dataset, survey: Survey) -> gdal.Dataset:
    """By itself GDAL finds one geometry in a feature. This adds the others to its description of the file."""
    names = [found.GetLayer(index).GetName() for index in range(found.GetLayerCount())]
    several = {
        name: contents.holders
        for name in names
        if (contents := survey.by_name[name]).most_shapes > 1 and not contents.has_other_shapes
    }
    if not several:
        return found
    with tempfile.TemporaryDirectory() as folder:
        os.symlink(alone, link := f"{folder}/file.gml")
        gdal.OpenEx(link, gdal.OF_VECTOR, open_options=["WRITE_GFS=YES", "DOWNLOAD_SCHEMA=NO"])
        description = ElementTree.parse(f"{folder}/file.gfs")
        for kind in description.iter("GMLFeatureClass"):
            if not (holders := several.get(kind.findtext("Name", ""))):
                continue
            for own in [one for one in kind if one.tag.startswith("Geom")]:
                kind.remove(own)
            for holder in holders:
                added = ElementTree.SubElement(kind, "GeomPropertyDefn")
                for tag in ("Name", "ElementPath"):
                    ElementTree.SubElement(added, tag).text = holder
        description.write(f"{folder}/file.gfs", "utf-8")
        return open_dataset(link, "FORCE_SRS_DETECTION=YES")


def open_gml(path: str, axes_as_written: bool = False) -> tuple[gdal.Dataset, gdal.Dataset]:
    """The features, and a reading of them as text. These are one dataset unless a schema gives types."""
    survey = survey_of(path)
    gdal.SetConfigOption("GML_SWAP_COORDINATES", "NO" if axes_as_written else None)
    # This also overrules the dimension that a list inherits.
    gdal.SetConfigOption("GML_SRS_DIMENSION_IF_MISSING", "3" if _lists_are_triples(survey) else None)
    # A code such as 0301 is no number, and only a schema can tell.
    gdal.SetConfigOption("GML_FIELDTYPES", "ALWAYS_STRING")
    alone = _alone(path)

    def read(*options: str, with_attributes: bool) -> gdal.Dataset:
        _ask_for_attributes(with_attributes)
        return open_dataset(alone, "FORCE_SRS_DETECTION=YES", *options)

    has_more = survey.has_links or survey.has_attributes
    found = read(with_attributes=has_more)
    if taken := _taken_names(found, partial(read, with_attributes=False)) if has_more else None:
        note(f"XML attributes are left out, since one would take the name of the field {excerpt(min(taken))}")
        has_more = False
        found = read(with_attributes=False)
    if schema := beside(path, ".xsd"):
        # GDAL takes no attributes from a schema, so those come from the reading as text.
        needed = found if survey.has_links or not has_more else read(with_attributes=False)
        typed = read(f"XSD={schema}", with_attributes=has_more)
        if _fields(needed) <= _fields(typed):
            return _keep_dimensions(typed, found), found
        note(f"{os.path.basename(schema)} lacks fields that the file has, so all are read as text")
    _ask_for_attributes(has_more)
    whole = _keep_dimensions(_with_all_geometries(alone, found, survey), found)
    return whole, whole


def _fields(dataset: gdal.Dataset) -> set[tuple[str, str]]:
    layers = map(dataset.GetLayer, range(dataset.GetLayerCount()))
    found = {(layer.GetName(), field.GetName()) for layer in layers for field in fields_of(layer)}
    return {(layer, name) for layer, name in found if name not in ("fid", "gml_id")}


def _taken_names(attributed: gdal.Dataset, read_plain: Callable[[], gdal.Dataset]) -> set[str]:
    """GDAL calls an attribute ELEMENT_ATTRIBUTE, and appends _ to the later of two with one name."""
    fields = _fields(attributed)
    doubled = {(layer, name) for layer, name in fields if (layer, name + "_") in fields}
    plain = _fields(read_plain()) if doubled else set()
    return {name for layer, name in doubled & plain if (layer, name + "_") not in plain}


def _check_shapes(layer: ogr.Layer, contents: Contents, survey: Survey) -> None:
    if contents.most_shapes > max(layer.GetLayerDefn().GetGeomFieldCount(), 1) or contents.has_other_shapes:
        raise Refusal(
            "a feature has several geometries, of which GDAL would keep one; give each a property of its "
            "own, also in any .xsd file, or remove the others"
        )
    if contents.has_hidden_shapes:
        raise Refusal("a feature has a geometry in its boundedBy, where GDAL does not look; move it out")
    if shared := contents.local_links & survey.shape_ids:
        raise Refusal(f"a feature only links to the geometry {excerpt(min(shared))}; give each its own")
    if contents.linked_part:
        raise Refusal(f"a geometry only links to its part {excerpt(contents.linked_part)}; spell that out")


def open_layer(path: str, name: str) -> Opened:
    survey = survey_of(path)
    contents = survey.by_name[survey.lone_shape or name]
    if contents.like_attributes:
        element, _, attribute = (shared := min(contents.like_attributes)).rpartition("_")
        raise Refusal(
            f"the element {excerpt(shared)} and the {attribute} of {excerpt(element)} "
            "would share one field; rename one of the two elements"
        )
    swaps = must_swap(survey, contents)
    dataset, texts = open_gml(path, axes_as_written=swaps is not None)
    layer = dataset.GetLayerByName(name)
    _check_shapes(layer, contents, survey)
    named = [own] if (own := layer.GetSpatialRef()) else []
    named += systems({one or survey.crs_name for _, one in contents.namings})
    if len(codes := {crs.flat_code(system) for system in named} - {None}) > 1:
        listed = " and ".join(sorted(f"EPSG:{code}" for code in codes))
        raise Refusal(f"the geometries are in {listed}; convert them to one CRS, or part the file")
    if contents.unread:
        listed = ", ".join(map(excerpt, sorted(contents.unread)))
        note(f"attributes of a feature's own element, or beside xsi:nil, are not stored: {listed}")
    written = texts.GetLayerByName(name)
    check_types = TextReading(layer, texts) if written and texts is not dataset else None
    groups = uneven_groups(path, name, written.GetFeatureCount()) if written and contents.has_repeats else {}
    places = count()

    def amend(feature: ogr.Feature, properties: Json) -> None:
        for index in range(feature.GetGeomFieldCount() if swaps else 0):
            if (shape := feature.GetGeomFieldRef(index)) is not None:
                shape.SwapXY()
        if check_types:
            check_types(feature, properties)
        more = groups.get(check_types.place if check_types else next(places), {})
        for key, value in properties.items() if contents.has_repeats else ():
            if isinstance(value, list):
                properties[key] = [None if one == _NIL else one for one in value]
        if taken := more.keys() & properties.keys():
            raise Refusal(f"its repeated elements need the name {excerpt(min(taken))}, which a field has")
        properties.update(more)

    return Opened(dataset, layer, crs=named[0] if named else None, amend=amend)
