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


@known("GDAL gives a bare name to the first element or attribute that wants it")
@pytest.mark.parametrize(
    "inside",
    ["<a:b><a:n>in</a:n></a:b><a:n>own</a:n>", '<a:n>own</a:n><a:b><a:n uom="cm">in</a:n></a:b>'],
    ids=["name", "unit"],
)
def test_a_nested_element_leaves_the_names_of_a_features_own_alone(read, tmp_path, inside):
    (found,) = read(gml(tmp_path, inside + spot()))
    if found["properties"]["n"] != "own" or "n_uom" in found["properties"]:
        pytest.fail(f"it has {found['properties']}")
