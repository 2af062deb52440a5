"""Valid GML that import refuses or misnames. Only `pytest.fail` is excused."""

import pytest
from gis_clients.test_open_qgis import known

from bulk import test_bulk_values
from bulk.test_bulk import load
from bulk.test_bulk_gml import LINKED, spot
from bulk.test_bulk_markup import SIX, gml, line, listed, oriented, wrapped

read = test_bulk_values.read


@known("GDAL misreads it, and import has no reader of geometry of its own")
@pytest.mark.parametrize(
    "features",
    [
        [line("1 2 3 4") + line("5 6 7 8")],
        [line("1 2 3 4"), '<a:g x:href="#g"/>'],
        [line("1 2 3 4"), LINKED],
        [oriented('orientation="-"')],
        [wrapped("MultiCurve", "", "curveMember", listed('srsDimension="3"'), line(SIX))],
    ],
    ids=["repeated", "linked", "linked part", "reversed", "partly raised"],
)
def test_gml_with_a_repeated_linked_reversed_or_partly_raised_geometry_is_read(cluster, tmp_path, features):
    if load(cluster, tmp_path.name, gml(tmp_path, *features), check=False).returncode:
        pytest.fail("it is refused")


@known("GDAL names the fields, and gives two things one name")
@pytest.mark.parametrize(
    ("insides", "field", "meant"),
    [
        (['<a:width uom="m">4</a:width><a:width_uom>feet</a:width_uom>'], "width_uom", "feet"),
        (["<a:addr><a:A><gml:name>in</gml:name></a:A></a:addr>", "<gml:name>own</gml:name>"], "name", "own"),
    ],
    ids=["unit", "nested name"],
)
def test_a_gml_field_holds_only_its_own_value(read, tmp_path, insides, field, meant):
    found = read(gml(tmp_path, *(inside + spot() for inside in insides)))
    if (values := [one["properties"][field] for one in found if one["properties"].get(field)]) != [meant]:
        pytest.fail(f"it holds {values}")
