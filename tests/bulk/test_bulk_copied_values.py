"""A value that is copied in an export keeps its type, also where the format spells two types alike."""

import pytest
from osgeo import ogr
from service import point

from bulk.test_bulk import load
from bulk.test_bulk_formats import export

HOUSES = {"a": "12", "b": 3, "c": 12, "d": "true", "e": False}


class Street:
    def __init__(self, cluster, live, path, ids):
        self.cluster, self.live, self.path, self.ids = cluster, live, path, ids
        self.name = live.collection(ids=ids)
        for place, (name, house) in enumerate(HOUSES.items(), 1):
            live.add(
                self.name,
                point(place, 1, name=name, house=house) | ({"id": place} if ids == "client" else {}),
            )
        export(cluster, self.name, path)

    def edit(self, which, copy_to=None, **values):
        source = ogr.Open(str(self.path), 1)
        layer = source.GetLayer(0)
        [row] = [one for one in layer if one["name"] == which]
        for key, value in values.items():
            row[key] = value
        if copy_to:
            row.SetFID(-1)
            row["varde_id"], row["varde_etag"] = copy_to if self.ids == "client" else None, None
            if "name" not in values:
                row.SetGeometry(ogr.CreateGeometryFromWkt(f"POINT({copy_to} 1)"))
        assert (layer.CreateFeature if copy_to else layer.SetFeature)(row) == 0

    def send(self):
        load(self.cluster, self.name, self.path, "--upsert")
        features = self.live.features(self.name)
        return sorted((one["properties"]["name"], repr(one["properties"]["house"])) for one in features)


def listed(*pairs):
    return sorted((name, repr(house)) for name, house in (*HOUSES.items(), *pairs))


@pytest.mark.parametrize(("ending", "ids"), [("shp", "server"), ("shp", "client"), ("tab", "client")])
def test_a_copied_row_has_the_types_of_its_original(cluster, live, tmp_path, ending, ids):
    street = Street(cluster, live, tmp_path / f"houses.{ending}", ids)
    for place, name in enumerate(HOUSES, 10):
        street.edit(name, copy_to=place)
    assert street.send() == street.send() == listed(*HOUSES.items())


def test_a_copy_that_is_edited_keeps_them(cluster, live, tmp_path):
    street = Street(cluster, live, tmp_path / "houses.shp", "client")
    street.edit("a", copy_to=10, name="x")
    street.edit("c", copy_to=11, name="y")
    assert street.send() == listed(("x", "12"), ("y", 12))
    street.edit("y", name="z")
    assert street.send() == listed(("x", "12"), ("z", 12))


def test_so_does_a_cell_that_is_pasted_and_other_text_stays_text(cluster, live, tmp_path):
    street = Street(cluster, live, tmp_path / "houses.shp", "server")
    street.edit("a", house="3")
    street.edit("b", house="14")
    assert street.send()[:2] == street.send()[:2] == [("a", "3"), ("b", "'14'")]
    street.edit("a", house="false")
    assert street.send()[0] == ("a", "False")
