"""Prints a layer as a GeoJSON document. A record that cannot be read is a string there, which says why."""

import os
import shutil
import sys
import zipfile
import zlib
from collections.abc import Collection
from xml.etree.ElementTree import ParseError
from xml.parsers.expat import ExpatError

from . import crs
from .archives import check_sums, open_file
from .csv_reader import read_csv
from .exported import Columns, Spelt, as_meant, check_columns
from .layers import Contents, read_layer
from .library import Json, Refusal, distrust_warnings, from_json, to_json
from .opened import DAMAGED
from .places import Places
from .sheets import read_sheet
from .sources import SPREADSHEETS, TEXT_TABLES, Source, choose, ending_of


def _encoded(record: Json | Refusal) -> bytes:
    try:
        return to_json(str(record) if isinstance(record, Refusal) else record).encode()
    except (UnicodeError, TypeError):
        reason = "its text is not UTF-8: save the file as that, or name a Shapefile's encoding in a .cpg file"
    except ValueError:
        reason = "it has a coordinate or another number that is not finite"
    return to_json(reason).encode()


def contents_of(
    source: Source,
    given: int | None = None,
    id_property: str = "",
    exported: Columns | None = None,
    defaulted: Collection[str] = (),
) -> Contents:
    if ending_of(source.path) in TEXT_TABLES:
        return read_csv(source.path, given, exported)
    if ending_of(source.path) in SPREADSHEETS:
        return read_sheet(source.path, source.layer, given)
    return read_layer(source.path, source.layer, given, id_property, exported is not None, defaulted)


def _print(
    source: Source,
    given: int | None,
    id_property: str,
    exported: Columns | None,
    spelt: Spelt,
    defaulted: Collection[str],
) -> None:
    with open(sys.stdout.fileno(), "wb", buffering=1 << 16) as output:
        if source.is_geojson:
            shutil.copyfileobj(open_file(source.path), output)
            return
        contents = contents_of(source, given, id_property, exported, defaulted)
        if exported is not None:
            check_columns(contents.columns, exported, numbers_rows=ending_of(source.path) == ".gpkg")
            # Properties such as lon and lat would take its place.
            if "WKT" in exported.keys() - contents.columns.keys() and Places(
                list(exported.keys() & contents.columns.keys())
            ):
                raise Refusal("the export has lost its geometry, the column WKT. Put that back")
        code = crs.resolve(contents.crs, given)
        member = {"type": "name", "properties": {"name": f"EPSG:{code}"}} if code else None
        output.write(f'{{"type":"FeatureCollection","crs":{to_json(member)},"features":[\n'.encode())
        separator = b""
        for record in contents.records:
            output.write(separator + _encoded(as_meant(record, spelt)))
            separator = b",\n"
        output.write(b"]}\n")


def read(path: str, layer: str, crs_name: str, id_property: str, defaults: str, *export: str) -> None:
    """`defaults` lists, as JSON, the collection's fields that have one.

    For an edited export, `export` is that word, and as JSON what is `spelt` and each column's type.
    """
    exported = dict(map(from_json, export[2:])) if export else None
    spelt = from_json(export[1] or "{}") if export else {}
    distrust_warnings()
    try:
        # GDAL cannot mistake an absolute path for a connection string.
        source = choose(os.path.abspath(path), layer)
        check_sums(source.path)
        _print(source, crs.code_in(crs_name), id_property, exported, spelt, from_json(defaults))
    except (zipfile.BadZipFile, zlib.error, EOFError, ParseError, ExpatError) as error:
        raise Refusal(f"{DAMAGED}: {error}") from None
