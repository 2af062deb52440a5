"""A checkout, as a crew edits it with GDAL or QGIS."""

import json
import os
import re
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from cluster import ROOT
from osgeo import ogr
from service import Json, Service

sys.path.insert(0, str(ROOT / "clients/python"))
import varde as client  # noqa: E402

__all__ = ["Tablet", "by_name", "client"]

_QGIS = """
import json, sys
from qgis.core import *
from qgis.PyQt.QtCore import QVariant
application = QgsApplication([], False)
application.initQgis()
layer = QgsVectorLayer(sys.argv[1], "layer", "ogr")
assert layer.isValid() and layer.startEditing()
named = {feature["name"]: feature for feature in layer.getFeatures()}
def change(name, field, value):
    assert layer.changeAttributeValue(named[name].id(), layer.fields().indexOf(field), value)
def merge(kept, other):
    one, two = named[kept], named[other]
    union = one.geometry().combine(two.geometry())
    assert QgsVectorLayerEditUtils(layer).mergeFeatures(one.id(), [two.id()], one.attributes(), union)[0]
exec(sys.argv[2])
assert not layer.isEditable() or layer.commitChanges(), layer.commitErrors()
del layer
application.exitQgis()
"""


def by_name(service: Service, collection: str) -> dict[str, Json]:
    features = service.features(collection, etags="true")
    named = {feature["properties"]["name"]: feature for feature in features}
    assert len(named) == len(features)
    return named


class Tablet:
    """Features go by their property "name"."""

    def __init__(self, db: client.Client, path: Path, collection: str) -> None:
        self.db, self.path, self.collection = db, path, collection

    def check_out(self, *bbox: Any, **options: Any) -> "Tablet":
        self.db.checkout(self.path, self.collection, *bbox, **options)
        return self

    def sync(self, *keep: Any, **options: Any) -> client.Synced:
        return self.db.sync(self.path, *keep, **options)

    @contextmanager
    def layer(self) -> Iterator[ogr.Layer]:
        dataset = ogr.Open(str(self.path), 1)
        try:
            yield dataset.GetLayerByName(self.collection)
        finally:
            dataset.Destroy()

    def change(self, which: str | None, wkt: str | None = None, copy: bool = False, **values: Json) -> None:
        """With None, it adds a feature."""
        with self.layer() as layer:
            rows = [row for row in layer if row["name"] == which] if which else []
            [row] = rows if which else [ogr.Feature(layer.GetLayerDefn())]
            for field, value in values.items():
                row[field] = value
            if wkt:
                row.SetGeometry(ogr.CreateGeometryFromWkt(wkt))
            if copy:
                row.SetFID(-1)
            assert (layer.SetFeature if row.GetFID() >= 0 else layer.CreateFeature)(row) == 0

    def remove(self, which: str) -> None:
        with self.layer() as layer:
            [fid] = [row.GetFID() for row in layer if row["name"] == which]
            assert layer.DeleteFeature(fid) == 0

    @contextmanager
    def being_edited(self) -> Iterator[None]:
        """Holds the file as QGIS does while a layer is in edit mode."""
        with closing(sqlite3.connect(self.path)) as gis:
            gis.executescript("PRAGMA journal_mode = WAL; SELECT * FROM gpkg_contents")
            yield

    def sql(self, statement: str, *values: Any) -> list[Any]:
        """LAYER stands for its table."""
        with closing(sqlite3.connect(self.path, isolation_level=None)) as db:
            client.geopackage.add_index_functions(db)
            return db.execute(statement.replace("LAYER", self.collection), values).fetchall()

    def in_qgis(self, script: str) -> None:
        """It has `layer`, its features `named`, and change(name, field, value). Its edits are then saved."""
        python = Path(os.environ["QGIS_PREFIX_PATH"], "bin/python")
        shared = python.parent.parent / "share"
        settings = {
            "QT_QPA_PLATFORM": "offscreen",
            "PYTHONPATH": f"{shared}/qgis/python",
            "PROJ_DATA": f"{shared}/proj",
        }
        source = f"{self.path}|layername={self.collection}"
        subprocess.run(
            [python, "-c", _QGIS, source, script], env=os.environ | settings, check=True, timeout=120
        )

    def assert_equals(self, service: Service, **search: Any) -> None:
        """As GDAL reads it, through its spatial index too."""

        def as_time(value: Json) -> Json:
            """GDAL spells a time in UTC otherwise."""
            time = re.fullmatch(r"(\d{4})/(\d\d)/(\d\d) ([\d:]{8})(\.\d{3})?\+00", str(value))
            return "{}-{}-{}T{}{}Z".format(*time.groups(".000")) if time else value

        def plain(feature: Json) -> Json:
            values = {key: as_time(one) for key, one in feature["properties"].items() if one is not None}
            return str(values.pop("varde_id", feature["id"])), (feature["geometry"], values)

        with self.layer() as layer:
            rows = [plain(json.loads(row.ExportToJson()) | {"properties": row.items()}) for row in layer]
            layer.SetSpatialFilterRect(-1e9, -1e9, 1e9, 1e9)
            assert layer.GetFeatureCount() == sum(bool(geometry) for _, (geometry, _) in rows)
        expected = service.features(self.collection, **search)
        assert dict(rows) == dict(map(plain, expected)) and len(rows) == len(expected)
