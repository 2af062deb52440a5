"""Known bugs of import."""

import pytest
from test_bulk import exported, load


@pytest.mark.xfail(
    strict=True, reason="GDAL joins up the nodes that are there, and does not say of which ways"
)
def test_a_way_with_a_missing_node_is_not_straightened(cluster, tmp_path):
    nodes = "".join(f'<node id="{n}" lat="6{n}" lon="10"/>' for n in (1, 3))
    way = '<way id="5"><nd ref="1"/><nd ref="2"/><nd ref="3"/><tag k="highway" v="path"/></way>'
    (tmp_path / "t.osm").write_text(f'<?xml version="1.0"?>\n<osm version="0.6">\n{nodes}{way}</osm>\n')
    assert load(cluster, "ways", tmp_path / "t.osm", "--layer=lines", check=False).returncode == 1


@pytest.mark.xfail(strict=True, reason="GDAL guesses the types of GPX extensions")
def test_a_code_in_a_gpx_extension_keeps_its_zero(cluster, tmp_path):
    place = '<wpt lat="60" lon="10"><extensions><code>0301</code></extensions></wpt>'
    (tmp_path / "t.gpx").write_text(f'<?xml version="1.0"?><gpx version="1.1">{place}</gpx>')
    load(cluster, "codes", tmp_path / "t.gpx", "--layer=waypoints")
    assert exported(cluster, "codes")[0]["properties"]["code"] == "0301"
