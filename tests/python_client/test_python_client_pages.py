"""What the Python client reads from binary pages is what GeoJSON says."""

import copy
import dataclasses
import json
import pickle
import random
import subprocess
import sys
from contextlib import suppress

import pytest
from cluster import DATA, ROOT
from service import Service, feature, insert
from shapely.geometry import Point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde

VALUES = [
    None,
    True,
    0,
    -(2**63),
    1.5,
    "",
    'a "b":',
    "\\\n\0",
    "blå 🗺",
    "x" * 300,
    "5%b %",
    [1, {}],
    {"a": {"b": ":"}},
]


def geometry(draw, nested=False):
    decimals = draw.choice([0, 3, 7, 7, 7, 13, 17])
    heights = draw.choice(["none", "none", "none", "all", "raw", "some"])
    x, y = draw.uniform(-170, 170), draw.uniform(-80, 80)

    def vertex():
        flat = [round(x + draw.uniform(-1, 1), decimals), round(y + draw.uniform(-1, 1), decimals)]
        if heights == "none" or (heights == "some" and draw.random() < 0.5):
            return flat
        return [*flat, draw.random() if heights == "raw" else draw.randrange(-999, 999) / 10]

    def line():
        return [vertex() for _ in range(draw.choice([3, 4, 9, 9, 9, 128, 129, 130, 257, 258]))]

    def polygon():
        return [[*ring, ring[0]] for ring in (line() for _ in range(draw.randint(1, 2)))]

    kind, make = draw.choice([("Point", vertex), ("LineString", line), ("Polygon", polygon)])
    form = draw.choice(["single"] * 5 + ["multi"] * 3 + ["empty"] + ["collection", "null"] * (not nested))
    if form == "collection":
        return {
            "type": "GeometryCollection",
            "geometries": [geometry(draw, True) for _ in range(draw.randint(0, 3))],
        }
    if form == "multi":
        return {"type": "Multi" + kind, "coordinates": [make() for _ in range(draw.randint(0, 3))]}
    return None if form == "null" else {"type": kind, "coordinates": make() if form == "single" else []}


def fill(live, ids):
    draw = random.Random(ids)
    name = live.collection(ids=ids)
    features = []
    for number in range(900):
        names = draw.sample(
            [f"n{i}" for i in range(400 if number % 3 else 5)] + ["", 'q":'], draw.randint(0, 6)
        )
        new = feature(geometry(draw), **{key: draw.choice(VALUES) for key in names})
        new |= {"properties": None} if number % 40 == 0 else {}
        features.append(new | ({"id": draw.choice([number, f"ø/{number}"])} if ids == "client" else {}))
    created = live.commit(*(insert(name, new) for new in features))["ids"]
    with varde.Client(live.url) as db:  # So that some are away from their homes.
        db.transact(lambda tx: [tx.update(name, id, geometry=Point(1, 2)) for id in created[::17]])
    return name


def as_geojson(live, name, **parameters):
    pages = live.pages(f"/collections/{name}/items", limit=10_000, **parameters)
    return [varde.Feature.parse(found) for page in pages for found in page["features"]]


def outline(geometry):
    """Without its empty parts, which GEOS spells in several ways."""
    if geometry is None or geometry.is_empty:
        return None if geometry is None else []
    if hasattr(geometry, "geoms"):
        return [geometry.geom_type, [outline(part) for part in geometry.geoms if not part.is_empty]]
    return json.dumps(geometry.__geo_interface__)


def assert_same_frame(features, expected):
    geopandas = pytest.importorskip("geopandas")
    kept = {}
    for index, found in enumerate(expected):
        # Shapely 1.8 refuses some empty parts.
        with suppress(Exception):
            kept[index] = outline(geopandas.GeoSeries([found.shape])[0])
    frame = varde.Features([features[i] for i in kept], "", "", None).to_geopandas()
    assert len(kept) > 0.7 * len(expected) and frame.crs == "OGC:CRS84"
    assert list(frame.index) == [expected[i].id for i in kept]
    assert [outline(geometry) for geometry in frame.geometry] == list(kept.values())


@pytest.mark.parametrize("ids", ["server", "client"])
def test_every_kind_of_feature(live, ids):
    name = fill(live, ids)
    expected = as_geojson(live, name)
    with varde.Client(live.url) as db:
        assert db.search(name) == expected
        assert [found for page in db.pages(name, page_size=77) for found in page] == expected
        assert db.search(name, properties=["n1"]) == as_geojson(live, name, properties="n1")
        assert_same_frame(db.search(name), expected)


@pytest.mark.skipif(not DATA.exists(), reason="needs the test data")
@pytest.mark.parametrize("crs", [None, "EPSG:3857"])
def test_a_real_map(live, crs):
    name = live.collection()
    path = DATA / "liechtenstein-2013.osm.pbf"
    text = subprocess.check_output(["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", path, "lines"])
    live.add(name, *json.loads(text)["features"])
    expected = as_geojson(live, name, **({"crs": crs} if crs else {}))
    with varde.Client(live.url, crs=crs) as db:
        assert db.search(name) == expected
        assert_same_frame(db.search(name), expected)


def test_a_packed_feature_behaves_as_any_other(live):
    name = live.collection()
    [id] = live.add(name, feature({"type": "Point", "coordinates": [1.5, 2]}, a=1))
    plain = varde.Feature(id, {"type": "Point", "coordinates": [1.5, 2]}, {"a": 1})
    with varde.Client(live.url) as db:
        for through in (copy.deepcopy, dataclasses.replace, lambda one: pickle.loads(pickle.dumps(one))):
            assert through(db.search(name)[0]) == plain
        features = db.search(name)
    assert not hasattr(features[0], "area")
    features[0].geometry["coordinates"][0] = 7.0
    features.append(plain)
    assert list(features.to_geopandas().geometry.x) == [7, 1.5]


def test_a_connection_follows_the_leading_thread(make_cluster):
    cluster = make_cluster(nodes=1, threads=4)
    live = Service(cluster.url)
    name = live.collection()
    for _ in range(4):  # Connections are dealt to the threads in turn.
        with varde.Client(cluster.url) as db:
            db.search(name, (1, 1, 2, 2))
            db.search(name, (1, 1, 2, 2))
    [moves] = (
        line
        for line in live.call("GET", "/metrics", 200).text.splitlines()
        if line.startswith("varde_http_connection_moves")
    )
    assert int(moves.split()[1]) >= 3
