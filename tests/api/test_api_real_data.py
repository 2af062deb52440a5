"""Real maps answer searches exactly as GEOS does by brute force."""

import json
import random
import subprocess

import pytest
from cluster import DATA, varde
from service import Service
from shapely.geometry import LineString, Point, box, shape

LIECHTENSTEIN = DATA / "liechtenstein-2013.osm.pbf"


@pytest.mark.skipif(not LIECHTENSTEIN.exists(), reason="needs the test data")
@pytest.mark.parametrize("layer", ["points", "lines", "multilinestrings", "multipolygons", "other_relations"])
def test_liechtenstein(cluster, tmp_path, layer):
    path = tmp_path / f"{layer}.geojson"
    subprocess.run(
        ["ogr2ogr", "-f", "GeoJSON", "-lco", "ID_GENERATE=YES", path, LIECHTENSTEIN, layer], check=True
    )
    varde("import", "--url", cluster.url, "--collection", layer, path)
    source = {one["id"]: one for one in json.loads(path.read_text())["features"]}
    stored = {one["id"]: one for one in Service(cluster.url).features(layer, limit=500)}
    assert stored == source

    # GEOS has no predicates on collections, so their members stand in.
    shapes = [
        (name, shape(part))
        for name, one in source.items()
        for part in one["geometry"].get("geometries", [one["geometry"]])
    ]
    shapes = [(name, whole, whole.bounds) for name, whole in shapes if not whole.is_empty]
    draw, found = random.Random(layer), 0
    for turn in range(200):
        # Every other box has a corner exactly on a feature's bounds.
        x, y = (
            draw.choice(shapes)[2][:2] if turn % 2 else (draw.uniform(9.47, 9.64), draw.uniform(47.04, 47.27))
        )
        width, height = (draw.choice([0, 1e-4, 1e-3, 1e-2, 5e-2]) * draw.uniform(-1, 1) for _ in "xy")
        edges = (min(x, x + width), min(y, y + height), max(x, x + width), max(y, y + height))
        area = (
            box(*edges)
            if width and height
            else LineString([edges[:2], edges[2:]])
            if width or height
            else Point(x, y)
        )
        expected = sorted({name for name, whole, _ in shapes if area.intersects(whole)})
        assert Service(cluster.nodes[turn % 3].url).ids(layer, bbox=",".join(map(repr, edges))) == expected, (
            edges
        )
        found += len(expected)
    assert found > 50
