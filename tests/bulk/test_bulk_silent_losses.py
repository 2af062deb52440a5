"""What a reader would lose without a word is kept or refused."""

import json
import re
import signal
import subprocess

import pytest
from cluster import VARDE, wait_until
from service import point

from bulk.test_bulk import exported, load
from bulk.test_bulk_formats import refusal
from bulk.test_bulk_resume import lines

FLAT = {"type": "Point", "coordinates": [10, 61], "properties": {"case": "2020/01/02"}}


def topology(folder, *members):
    objects = {"map": {"type": "GeometryCollection", "geometries": members}}
    (path := folder / "map.topojson").write_text(
        json.dumps({"type": "Topology", "objects": objects, "arcs": []})
    )
    return path


@pytest.mark.parametrize("lost", [{"type": None}, {"type": "Point", "coordinates": [10, 60, 5]}])
def test_topojson_is_read_exactly_or_refused(cluster, roads, tmp_path, lost):
    assert "topo2geo" in refusal(load(cluster, roads, topology(tmp_path, FLAT, lost), check=False))
    load(cluster, roads, topology(tmp_path, FLAT))
    assert [one["properties"] for one in exported(cluster, roads)] == [FLAT["properties"]]


def test_a_json_fg_feature_is_not_stored_without_its_place(cluster, roads):
    well = point(0, 0) | {"geometry": None, "place": point(583029, 6680197)["geometry"]}
    assert "JSON-FG" in refusal(load(cluster, roads, "-", input=json.dumps(well), check=False))


def test_an_empty_number_of_a_mif_file_is_null(cluster, roads, tmp_path):
    columns = "CoordSys Earth Projection 1, 104\nColumns 3\n  name Char(9)\n  pumps Integer\n  depth Float\n"
    (path := tmp_path / "w.mif").write_text(
        f'Version 300\nDelimiter ","\n{columns}Data\nPoint 10 60\nPoint 11 60\n'
    )
    path.with_suffix(".mid").write_text('"a,b",,\n"c",0,0\n')
    load(cluster, roads, path)
    found = sorted(tuple(one["properties"].values()) for one in exported(cluster, roads))
    assert found == [("a,b", None, None), ("c", 0, 0)]


def test_an_interrupted_import_names_its_undo(cluster, live, roads):
    command = [
        "env",
        "--default-signal=INT",
        VARDE,
        "import",
        "--url",
        cluster.url,
        "--collection",
        roads,
        "-",
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        running.stdin.write(lines(range(500)))
        running.stdin.flush()
        wait_until(lambda: live.get(f"/collections/{roads}/items", limit=1)["features"])
        running.send_signal(signal.SIGINT)
        running.wait()
        assert re.search(r"varde revert \w+ --batch import-", running.stderr.read())
