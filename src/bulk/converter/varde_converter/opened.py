"""A layer that GDAL has opened, with what its format needs for the values to come out as they are."""

from collections.abc import Callable
from dataclasses import dataclass, field

from osgeo import gdal, ogr, osr

from .fields import Getter
from .library import Json, check, errors

DAMAGED = "GDAL could not read the file exactly: it is damaged, or not what its name's ending says"


def open_dataset(path: str, *options: str) -> gdal.Dataset:
    # Otherwise a look at a GML file leaves a .gfs file beside it, and may fetch its schema.
    options += ("@WRITE_GFS=NO", "@DOWNLOAD_SCHEMA=NO")
    dataset = gdal.OpenEx(path, gdal.OF_VECTOR | gdal.OF_VERBOSE_ERROR, open_options=list(options))
    if dataset is None:
        errors.append("no driver takes it")
    check(DAMAGED)
    return dataset


def layer_names(dataset: gdal.Dataset) -> list[str]:
    return [dataset.GetLayer(index).GetName() for index in range(dataset.GetLayerCount())]


@dataclass
class Opened:
    dataset: gdal.Dataset
    layer: ogr.Layer
    crs: osr.SpatialReference | None = None  # If the layer names none.
    getters: dict[str, Getter] = field(default_factory=dict)  # In place of the usual ones.
    # Changes the properties of each feature in turn, or raises a Refusal for it.
    amend: Callable[[ogr.Feature, Json], None] | None = None
