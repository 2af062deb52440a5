"""GML, of which GDAL guesses the types, believes any .gfs file of the same name, and gives only one CRS."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from xml.etree import ElementTree

from osgeo import gdal, ogr, osr

from . import crs
from .archives import ARCHIVE, open_file
from .fields import fields_of
from .gml_survey import Survey, survey_of
from .library import Refusal, beside, excerpt, note, trying
from .opened import Opened, open_dataset

_UNCLEAR = "the positions may be pairs or triples; give each posList an srsDimension"


def _alone(path: str) -> str:
    """A name for the file that has no others beside it."""
    if not path.startswith(ARCHIVE):
        return f"/proc/self/fd/{os.open(path, os.O_RDONLY)}"
    copy = os.memfd_create("gml")
    with open_file(path) as member, open(copy, "wb", closefd=False) as file:
        shutil.copyfileobj(member, file)
    return f"/proc/self/fd/{copy}"


def _systems(names: set[str]) -> Iterator[osr.SpatialReference]:
    for text in sorted(names):
        system = osr.SpatialReference()
        code = text.replace("http://www.opengis.net/gml/srs/epsg.xml#", "EPSG:")
        # Other text might be taken for a file or an address to read.
        is_code = code.startswith(("EPSG:", "urn:", "http://www.opengis.net/def/crs/"))
        with trying():
            is_known = is_code and system.SetFromUserInput(code) == 0
        if is_known:
            yield system


def _has_unstated_heights(survey: Survey) -> bool:
    """With heights a list should have triples, but GDAL reads and writes pairs, except in CityGML."""
    if not survey.remainders or "CityModel" in survey.by_name:
        return False
    envelopes_say = "3" in survey.around | (survey.of_envelopes - survey.own - survey.inherited)
    if not envelopes_say and all(system.GetAxesCount() < 3 for system in _systems(survey.crs_names)):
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


def open_gml(path: str) -> gdal.Dataset:
    survey = survey_of(path)
    # This also overrules the dimension that a list inherits.
    gdal.SetConfigOption("GML_SRS_DIMENSION_IF_MISSING", "3" if _lists_are_triples(survey) else None)
    gdal.SetConfigOption("GML_ATTRIBUTES_TO_OGR_FIELDS", "YES" if survey.has_links else None)
    # A code such as 0301 is no number, and only a schema can tell.
    gdal.SetConfigOption("GML_FIELDTYPES", "ALWAYS_STRING")
    alone = _alone(path)
    found = open_dataset(alone, "FORCE_SRS_DETECTION=YES")
    if not (schema := beside(path, ".xsd")):
        return _keep_dimensions(_with_all_geometries(alone, found, survey), found)
    typed = open_dataset(alone, f"XSD={schema}", "FORCE_SRS_DETECTION=YES")
    if _fields(found) <= _fields(typed):
        return _keep_dimensions(typed, found)
    note(f"{os.path.basename(schema)} lacks fields that the file has, so all are read as text")
    return _keep_dimensions(_with_all_geometries(alone, found, survey), found)


def _fields(dataset: gdal.Dataset) -> set[tuple[str, str]]:
    layers = map(dataset.GetLayer, range(dataset.GetLayerCount()))
    found = {(layer.GetName(), field.GetName()) for layer in layers for field in fields_of(layer)}
    return {(layer, name) for layer, name in found if name not in ("fid", "gml_id")}


def open_layer(dataset: gdal.Dataset, path: str, name: str) -> Opened:
    layer, survey = dataset.GetLayerByName(name), survey_of(path)
    contents = survey.by_name[name]
    if contents.most_shapes > max(layer.GetLayerDefn().GetGeomFieldCount(), 1):
        raise Refusal(
            "a feature has several geometries, of which GDAL would keep one; give each a property of its "
            "own, also in any .xsd file, or remove the others"
        )
    if shared := contents.local_links & survey.shape_ids:
        raise Refusal(f"a feature only links to the geometry {excerpt(min(shared))}; give each its own")
    systems = [own] if (own := layer.GetSpatialRef()) else []
    systems += _systems(contents.crs_names)
    if len(codes := {crs.flat_code(system) for system in systems} - {None}) > 1:
        listed = " and ".join(sorted(f"EPSG:{code}" for code in codes))
        raise Refusal(f"the geometries are in {listed}; convert them to one CRS, or part the file")
    return Opened(dataset, layer, crs=systems[0] if systems else None)
