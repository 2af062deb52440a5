"""A layer that GDAL has opened, with what its format needs for the values to come out as they are."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from osgeo import gdal, ogr, osr

from .fields import Getter
from .library import Json, Refusal, check, checked_name, errors

DAMAGED = "GDAL could not read the file exactly: it is damaged, or not what its name's ending says"
_WITHOUT_LOG = "Retrying with IMMUTABLE=YES"  # For an SQLite file in WAL mode that cannot be written.


def open_dataset(path: str, *options: str) -> gdal.Dataset:
    # Otherwise a look at a GML file leaves a .gfs file beside it, and may fetch its schema.
    options += ("@WRITE_GFS=NO", "@DOWNLOAD_SCHEMA=NO")
    dataset = gdal.OpenEx(path, gdal.OF_VECTOR | gdal.OF_VERBOSE_ERROR, open_options=list(options))
    if any(_WITHOUT_LOG in error for error in errors):
        if (log := gdal.VSIStatL(f"{path}-wal")) and log.size:
            raise Refusal(
                "the last changes are in a -wal file, which cannot be read there; unpack or copy both"
            )
        errors[:] = [error for error in errors if _WITHOUT_LOG not in error]
    if dataset is None:
        errors.append("no driver takes it")
    check(DAMAGED)
    return dataset


def layer_names(dataset: gdal.Dataset) -> list[str]:
    return [checked_name(dataset.GetLayer(index).GetName()) for index in range(dataset.GetLayerCount())]


@dataclass
class Opened:
    dataset: gdal.Dataset
    layer: ogr.Layer
    crs: osr.SpatialReference | None = None  # If the layer names none.
    getters: dict[str, Getter] = field(default_factory=dict)  # In place of the usual ones.
    # Changes the properties of each feature in turn, or raises a Refusal for it.
    amend: Callable[[ogr.Feature, Json], None] | None = None
    # The records that GDAL has passed over, once it has given all the others.
    left_out: Callable[[], Iterable[Json | Refusal]] = tuple
