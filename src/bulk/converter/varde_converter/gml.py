"""GML, of which GDAL guesses the types, believes any .gfs file of the same name, and gives only one CRS."""

import os
import shutil
from xml.etree.ElementTree import iterparse

from osgeo import gdal, osr

from . import crs
from .fields import fields_of
from .library import ARCHIVE, Refusal, beside, note, open_file, trying
from .opened import Opened, open_dataset


def _alone(path: str) -> str:
    """A name for the file that has no others beside it."""
    if not path.startswith(ARCHIVE):
        return f"/proc/self/fd/{os.open(path, os.O_RDONLY)}"
    copy = os.memfd_create("gml")
    with open_file(path) as member, open(copy, "wb", closefd=False) as file:
        shutil.copyfileobj(member, file)
    return f"/proc/self/fd/{copy}"


def open_gml(path: str) -> gdal.Dataset:
    # A code such as 0301 is no number, and only a schema can tell.
    gdal.SetConfigOption("GML_FIELDTYPES", "ALWAYS_STRING")
    alone = _alone(path)
    found = open_dataset(alone, "FORCE_SRS_DETECTION=YES")
    if not (schema := beside(path, ".xsd")):
        return found
    typed = open_dataset(alone, f"XSD={schema}", "FORCE_SRS_DETECTION=YES")
    if _fields(found) <= _fields(typed):
        return typed
    note(f"{os.path.basename(schema)} lacks fields that the file has, so all are read as text")
    return found


def _fields(dataset: gdal.Dataset) -> set[tuple[str, str]]:
    layers = map(dataset.GetLayer, range(dataset.GetLayerCount()))
    found = {(layer.GetName(), field.GetName()) for layer in layers for field in fields_of(layer)}
    return {(layer, name) for layer, name in found if name not in ("fid", "gml_id")}


def _crs_names(path: str, layer: str) -> set[str]:
    """Those of the layer's geometries."""
    names, parents, within = set(), [], 0
    with open_file(path) as file:
        for event, element in iterparse(file, ("start", "end")):
            tag = element.tag.rpartition("}")[2]
            if event == "start":
                parents.append(element)
                within += tag == layer
                if within and tag not in ("Envelope", "Box") and (name := element.get("srsName")):
                    names.add(name)
            else:
                parents.pop()
                within -= tag == layer
                if parents:
                    parents[-1].remove(element)
    return names


def open_layer(dataset: gdal.Dataset, path: str, name: str) -> Opened:
    layer = dataset.GetLayerByName(name)
    systems = [own] if (own := layer.GetSpatialRef()) else []
    for text in sorted(_crs_names(path, name)):
        system = osr.SpatialReference()
        code = text.replace("http://www.opengis.net/gml/srs/epsg.xml#", "EPSG:")
        with trying():  # Other text might be taken for a file or an address to read.
            if (
                code.startswith(("EPSG:", "urn:", "http://www.opengis.net/def/crs/"))
                and system.SetFromUserInput(code) == 0
            ):
                systems.append(system)
    if len(codes := {crs.flat_code(system) for system in systems} - {None}) > 1:
        listed = " and ".join(sorted(f"EPSG:{code}" for code in codes))
        raise Refusal(f"the geometries are in {listed}; convert them to one CRS, or part the file")
    return Opened(dataset, layer, crs=systems[0] if systems else None)
