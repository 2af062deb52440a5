"""Tiles that are drawn from one snapshot."""

import math
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from mvt import EXTENT, Tile, degrees, place_of, units
from service import Service, delete, feature, line, move, point, update
from shapely.geometry import Point, Polygon, box, shape
from shapely.ops import transform

HERE = (10.75, 59.91)
STREET = place_of(*HERE, 15)
BUFFERED = box(-64, -64, EXTENT + 64, EXTENT + 64)


def area(*rings, **properties):
    closed = [[degrees(STREET, *at) for at in (*ring, ring[0])] for ring in rings]
    return feature({"type": "Polygon", "coordinates": closed}, **properties)


def star(draw, vertices, radius):
    x, y = draw.uniform(-500, 4600), draw.uniform(-500, 4600)
    turns = (2 * math.pi * i / vertices for i in range(vertices))
    reaches = [(radius * draw.uniform(0.3, 1), turn) for turn in turns]
    return [(x + reach * math.cos(turn), y + reach * math.sin(turn)) for reach, turn in reaches]


@pytest.mark.parametrize("storage", ["CRS84", "EPSG:25833", "EPSG:3857"])
def test_shapes_are_the_stored_ones_clipped_and_rounded(live, storage):
    draw, collection = random.Random(storage), live.collection(storageCrs=storage)
    rings = [star(draw, draw.choice([3, 5, 30, 200]), draw.choice([0.2, 3, 40, 900])) for _ in range(300)]
    features = [area(ring[:: draw.choice([1, -1])]) for ring in rings[:200]]
    features += [line(*(degrees(STREET, *at) for at in ring)) for ring in rings[200:270]]
    features += [point(*degrees(STREET, *ring[0])) for ring in rings[270:]]
    features.append(area(box(-900, -900, 5000, 5000).exterior.coords[:4], [(9, 9), (9, 900), (900, 9)]))
    made = live.add(collection, *features)
    drawn = {one.properties["@id"]: one.shape for one in Tile(live, collection, STREET).drawn}
    for name, stored in zip(made, features, strict=True):
        whole = transform(lambda x, y: units(STREET, x, y), shape(stored["geometry"]))
        if not whole.intersects(BUFFERED.buffer(-1)):
            assert name not in drawn or whole.intersects(BUFFERED.buffer(1))
            continue
        wanted = whole.intersection(BUFFERED)
        assert drawn[name].geom_type == "Multi" + whole.geom_type
        assert wanted.buffer(5).contains(drawn[name]), stored
        # What is narrower than a unit may collapse.
        assert (wanted.buffer(-2) if wanted.area else wanted).difference(drawn[name].buffer(3)).is_empty, (
            stored
        )


def test_odd_geometries_give_valid_shapes(live, roads):
    bow_tie = area([(0, 0), (900, 900), (900, 0), (0, 900)])
    mixed = [point(*degrees(STREET, 5, 5))["geometry"], bow_tie["geometry"]]
    draw = random.Random(1)
    tangle = area([(draw.uniform(-99, 4200), draw.uniform(-99, 4200)) for _ in range(3000)])
    world = feature(box(-180, -90, 180, 90).__geo_interface__)
    both = feature({"type": "GeometryCollection", "geometries": mixed})
    made = live.add(roads, bow_tie, both, tangle, world, feature(None))
    tile = Tile(live, roads, STREET)
    assert tile.ids == sorted([*made[:4], made[1]])
    drawn = {one.properties["@id"]: one.shape for one in tile.drawn}
    assert drawn[made[0]].area == 900 * 900 / 2 and drawn[made[3]].equals(BUFFERED)
    for place in ((0, 0, 0), (24, 0, 0), (24, 2**24 - 1, 2**24 - 1)):
        assert made[3] in Tile(live, roads, place).ids


def stored_in(live, epsg, ring):
    """A collection with one polygon, which is given in the collection's own coordinates."""
    collection = live.collection(storageCrs=f"EPSG:{epsg}")
    crs = {"Content-Crs": f"<http://www.opengis.net/def/crs/EPSG/0/{epsg}>"}
    polygon = feature({"type": "Polygon", "coordinates": [list(ring)]})
    live.call("POST", f"/collections/{collection}/items", 201, json=polygon, headers=crs)
    return collection


@pytest.mark.parametrize(
    ("epsg", "outline"),
    [
        (3832, box(3.0e6, -2.5e6, 3.7e6, -2.0e6)),  # Across the antimeridian.
        (3413, box(-2e6, -2e6, 2e6, 2e6)),  # Round the north pole.
        (3857, box(-20037508.3, -1e6, 20037508.3, 1e6)),  # Round the equator.
        (25833, box(-1e5, 6.5e6, 9e5, 7.5e6)),  # With edges that bend by kilometres.
        (4326, Polygon([(84, -9), (84, 60), (-9, -9)])),  # Likewise. Latitudes come first.
    ],
)
def test_a_large_area_is_drawn_where_searches_find_it(live, epsg, outline):
    collection, draw = stored_in(live, epsg, outline.exterior.coords), random.Random(epsg)

    def is_found(x, y):
        return bool(live.features(collection, bbox=f"{x},{y},{x},{y}"))

    def is_drawn(x, y, zoom):
        tile = Tile(live, collection, place := place_of(x, y, zoom))
        return any(one.shape.contains(Point(units(place, x, y))) for one in tile.drawn)

    spots = [(x, y) for x in (-179.5, -100, 0.1, 15, 179.5) for y in (-20, 3, 63, 80)]
    assert {is_found(*spot) for spot in spots} == {True, False}
    for spot in spots:
        assert {is_drawn(*spot, zoom) for zoom in (0, 3, 14)} == {is_found(*spot)}, spot
    x, inside = draw.choice([spot for spot in spots if is_found(*spot)])
    outside = -60
    while inside - outside > 1e-5:
        middle = (inside + outside) / 2
        inside, outside = (middle, outside) if is_found(x, middle) else (inside, middle)
    for zoom, step in ((14, 1e-4), (2, 0.3)):
        assert is_drawn(x, inside + step, zoom) and not is_drawn(x, outside - step, zoom)


def test_a_session_gets_the_rules_that_it_has_set_at_any_node(cluster, roads):
    client = Service(cluster.nodes[0].url, token=True)
    client.add(roads, point(*HERE, a=1, b=2))
    for field in "abab":
        client.call("PATCH", f"/collections/{roads}", 200, json={"tiles": [{"fields": [field]}]})
        token = {"Varde-Session": str(client.http.headers["Varde-Session"])}
        for node in cluster.nodes:
            [(_, properties)] = Tile(Service(node.url), roads, STREET, **token).drawn
            assert set(properties) == {"@id", field}


def test_values_keep_their_kinds(live):
    values = {"text": 'Å "b"\n', "low": -(2**63), "high": 2**64 - 1, "real": 2.0, "yes": True, "": "2.0"}
    wells = live.collection(ids="client")
    live.add(wells, {**point(*HERE, **values, none=None, list=[1, "a"], **{"@id": "x"}), "id": 7})
    [(_, properties)] = Tile(live, wells, STREET).drawn
    assert repr(properties) == repr({"@id": "7", **values, "list": '[1,"a"]'})


def test_the_etag_follows_the_content(cluster, live, roads):
    empty = Tile(live, roads, STREET)
    assert empty.reply.status_code == 204
    made = live.add(roads, *(point(*degrees(STREET, 3 * n, 3 * n), n=n) for n in range(1200)))
    first = Tile(live, roads, STREET)
    assert first.reply.headers["Cache-Control"] == "private, no-cache" and first.etag != empty.etag
    assert first.reply.headers["Content-Encoding"] == "gzip"
    plain = Tile(live, roads, STREET, **{"Accept-Encoding": "identity"})
    assert plain.etag != first.etag and plain.reply.content == first.reply.content

    live.add(roads, point(0, 0))
    for node in cluster.nodes:
        same = Tile(Service(node.url), roads, STREET, **{"If-None-Match": first.etag})
        assert (same.reply.status_code, same.etag) == (304, first.etag) and same.at > first.at
    live.commit(update(roads, made[5], n=-1))
    changed = Tile(live, roads, STREET, **{"If-None-Match": first.etag})
    assert changed.reply.status_code == 200 and changed.etag != first.etag


def test_a_tile_of_many_shards_and_pages_is_one_snapshot_with_the_sessions_commits(cluster, roads):
    writer, wide = Service(cluster.nodes[0].url, token=True), place_of(*HERE, 14)
    made = writer.add(roads, *(point(*degrees(wide, 0.8 * n + 9, 0.8 * n + 9), turn=0) for n in range(5000)))
    ends = {made[0], made[-1]}

    def turns(service, **headers):
        tile = Tile(service, roads, wide, **headers)
        return {one.properties["turn"] for one in tile.drawn if one.properties["@id"] in ends}

    with ThreadPoolExecutor() as pool:
        seen = pool.submit(lambda: [turns(Service(cluster.nodes[1].url)) for _ in range(5)])
        turn = 0
        while not seen.done():
            turn += 1
            writer.commit(*(update(roads, end, turn=turn) for end in ends))
        assert {len(one) for one in seen.result()} == {1} and len(set().union(*seen.result())) > 1
    token = {"Varde-Session": str(writer.http.headers["Varde-Session"])}
    assert turns(Service(cluster.nodes[2].url), **token) == {turn}


@pytest.mark.parametrize("zoom", [3, 15])
def test_a_workspace_shows_its_base_and_its_edits_and_depends_on_nothing(live, roads, zoom):
    place = place_of(*HERE, zoom)
    kept, gone, moved = live.add(roads, point(*HERE), point(*HERE), point(-60, -20))
    edit = live.workspace()
    edit.commit(delete(roads, gone), move(roads, moved, *HERE))
    before = edit.get("/dependencies")
    [later] = live.add(roads, point(*HERE))
    assert Tile(edit, roads, place).ids == sorted([kept, moved])
    assert Tile(live, roads, place).ids == sorted([kept, gone, later])
    assert edit.get("/dependencies") == before
    edit.post("/commit")


def test_rules_choose_features_and_fields_for_each_zoom(live):
    rules = [
        {"maxZoom": 9, "filter": "class = 'motorway'", "fields": ["class"]},
        {"minZoom": 16, "fields": []},
    ]
    roads = live.collection(tiles=rules)
    large, small = live.add(roads, point(*HERE, **{"class": "motorway"}, n=1), point(*HERE, n=2))

    def shown(zoom):
        return {
            one.properties.pop("@id"): one.properties
            for one in Tile(live, roads, place_of(*HERE, zoom)).drawn
        }

    assert shown(9) == {large: {"class": "motorway"}}
    assert shown(10) == {large: {"class": "motorway", "n": 1}, small: {"n": 2}}
    assert shown(16) == {large: {}, small: {}}
    path = f"/collections/{roads}"
    assert live.call("PATCH", path, 200, json={"title": "Roads"}).json()["tiles"] == rules
    for wrong in (
        [{"maxZoom": 25}],
        [{"minZoom": 3, "maxZoom": 2}],
        [{}, {}],
        [{"filter": "a ="}],
        [{"zoom": 1}],
        {},
    ):
        live.call("PATCH", path, 400, json={"tiles": wrong})
    live.call("PATCH", path, 413, json={"tiles": [{"fields": ["x" * 5000]}]})
    assert live.get(path)["tiles"] == rules
    assert "tiles" not in live.call("PATCH", path, 200, json={"tiles": []}).json()
    assert len(shown(9)) == 2


def test_a_wide_tile_with_bulky_properties_becomes_a_picture(live, roads):
    place, draw = place_of(*HERE, 8), random.Random(2)
    spots = [(draw.uniform(0, EXTENT), draw.uniform(0, EXTENT)) for _ in range(600)]
    live.add(roads, *(point(*degrees(place, *spot), text=draw.randbytes(500).hex()) for spot in spots))
    tile = Tile(live, roads, place)
    [(points, properties)] = tile.drawn
    assert not tile.is_overview and properties == {}
    assert max(points.distance(Point(spot)) for spot in spots) < 7


def test_tiles_that_do_not_exist(live, roads):
    for place in ("25/0/0", "1/2/0", "1/0/2", "1/0/-1", "a/b/c", "1/0", "1/0/0/0", "1//0", "99999999999/0/0"):
        live.call("GET", f"/collections/{roads}/tiles/WebMercatorQuad/{place}", 404)
    live.call("GET", "/collections/none/tiles/WebMercatorQuad/0/0/0", 404)
    for path in ("", "/WebMercatorQuad", "/WebMercatorQuad/0/0/0"):
        live.call("GET", f"/workspaces/00000000000000ab/collections/{roads}/tiles{path}", 404)
