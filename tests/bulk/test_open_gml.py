"""Valid GML that import refuses. Only `pytest.fail` is excused."""

import pytest
from gis_clients.test_open_qgis import known

from bulk.test_bulk import load
from bulk.test_bulk_gml import LINKED
from bulk.test_bulk_markup import SIX, gml, line, listed, oriented, wrapped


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
