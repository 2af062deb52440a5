"""Wide tiles of more features than can be drawn on request."""

import math
import random

import pytest
from cluster import varde, wait_until
from mvt import EXTENT, Tile, degrees, place_of, units
from service import Service, delete, feature, insert, line, point, update
from shapely.geometry import MultiPoint, Point, box
from shapely.ops import transform, unary_union
from shapely.prepared import prep

TOWN = (10.75, 59.91)
REGION = place_of(*TOWN, 8)
CELL = 8
QUIET = degrees(REGION, 4000, 100)  # No town reaches there.


def spots(count, seed, spread=0.1):
    draw = random.Random(seed)
    return [
        (
            draw.triangular(TOWN[0] - spread, TOWN[0] + spread),
            draw.triangular(TOWN[1] - spread / 2, TOWN[1] + spread / 2),
        )
        for _ in range(count)
    ]


def load(service, collection, features):
    return [
        made
        for at in range(0, len(features), 5000)
        for made in service.add(collection, *features[at : at + 5000])
    ]


def town(service, count=14000, **options):
    collection = service.collection(**options)
    load(service, collection, [point(*at, odd=n % 2) for n, at in enumerate(spots(count, 1))])
    return collection


def shows(tile, position):
    return any(one.shape.distance(Point(units(tile.place, *position))) < 2 * CELL for one in tile.drawn)


def caught_up(service, collection, commit, place=REGION):
    return wait_until(lambda: (tile := Tile(service, collection, place)).at >= commit["commit"] and tile, 60)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, shard_features=3000)


@pytest.mark.parametrize("storage", ["CRS84", "EPSG:25833"])
def test_every_zoom_shows_everything_and_nothing_else(live, storage):
    collection, places = live.collection(storageCrs=storage), spots(30000, 2)
    lake = Point(10.9, 59.7).buffer(0.3).difference(Point(10.9, 59.7).buffer(0.1))
    river = line(*((10 + n / 1000, 59.9 + (n % 50) / 20000) for n in range(1500)))
    houses = [feature(box(x, y, x + 2e-4, y + 1e-4).__geo_interface__) for x, y in places]
    load(live, collection, [*houses, feature(lake.__geo_interface__), river])
    for zoom in (0, 4, 8, 10, 11):
        tile = Tile(live, collection, place := place_of(*TOWN, zoom))
        assert tile.is_overview or zoom == 11
        assert len(tile.reply.content) <= 500_000
        drawn = [one.shape for one in tile.drawn]
        inside = box(0, 0, EXTENT, EXTENT)
        sample = [Point(units(place, *at)) for at in places[::100] + river["geometry"]["coordinates"][::20]]
        parts = [part for shape in drawn for part in shape.geoms]
        assert all(
            min(shape.distance(at) for shape in drawn) < 2 * CELL for at in sample if inside.contains(at)
        )
        water = transform(lambda x, y, place=place: units(place, x, y), lake)
        around = unary_union([box(10.64, 59.85, 10.86, 59.97), lake, box(10, 59.9, 11.5, 59.903)])
        allowed = prep(transform(lambda x, y, place=place: units(place, x, y), around).buffer(3 * CELL))
        assert all(allowed.contains(part) for part in parts)
        if zoom in (8, 10):  # The lake lies in many of the tiles below, and must come out in one piece.
            largest = max(parts, key=lambda part: part.area)
            assert (
                largest.intersection(inside).symmetric_difference(water.intersection(inside)).area
                < 0.02 * largest.area
            )


def test_an_overview_follows_commits_and_its_etag_only_the_picture(cluster, live):
    collection = town(live)
    first = Tile(live, collection, REGION)
    assert first.is_overview and not shows(first, QUIET)
    added = live.commit(insert(collection, point(*QUIET)), insert(collection, point(-70, -30)))
    second = caught_up(live, collection, added)
    assert (
        shows(second, QUIET) and second.etag != first.etag and float(second.reply.headers["Varde-Lag"]) < 60
    )
    assert shows(caught_up(live, collection, added, (0, 0, 0)), (-70, -30))

    caught_up(live, collection, live.commit(delete(collection, added["ids"][0])))
    for node in cluster.nodes:
        assert (
            Tile(Service(node.url), collection, REGION, **{"If-None-Match": first.etag}).reply.status_code
            == 304
        )


def test_amended_overviews_equal_new_ones(live):
    """A rule that changes nothing has a pyramid of its own drawn."""
    draw, collection = random.Random(4), live.collection()

    def shape_at(x, y):
        reach = draw.choice([1e-4, 2e-3, 2e-2])
        shapes = (
            point(x, y),
            line((x, y), (x + reach, y + reach / 3)),
            feature(box(x, y, x + reach, y + reach).__geo_interface__),
        )
        return draw.choices(shapes, [30, 1, 1])[0]

    made = load(live, collection, [shape_at(*at) for at in spots(20000, 5)])
    places = [place_of(*TOWN, zoom) for zoom in (8, 10)]
    before = [Tile(live, collection, place).etag for place in places]
    chosen = draw.sample(made, 600)
    for seed in (6, 7):  # Features go from one quarter to another, and change their kinds.
        moves = [
            {**update(collection, one), "patch": {"geometry": shape_at(*at)["geometry"]}}
            for one, at in zip(chosen, spots(len(chosen), seed, 0.2), strict=True)
        ]
        last = live.commit(*moves[100:], *(delete(collection, one) for one in chosen[:100]))
        amended, chosen = [caught_up(live, collection, last, place) for place in places], chosen[100:]
    live.call("PATCH", f"/collections/{collection}", 200, json={"tiles": [{"fields": []}]})
    for tile, etag in zip(amended, before, strict=True):
        assert tile.is_overview and etag != tile.etag == Tile(live, collection, tile.place).etag


def test_overviews_that_do_not_fit_in_memory_are_drawn_again(make_cluster):
    live = Service(make_cluster(nodes=1, memory="64MB").url)
    draw, collection = random.Random(8), live.collection()
    walks = [[(x + n * 4e-4, y + draw.uniform(0, 4e-4)) for n in range(30)] for x, y in spots(60000, 8, 0.4)]
    load(live, collection, [line(*((round(x, 6), round(y, 6)) for x, y in walk)) for walk in walks])
    assert not shows(Tile(live, collection, REGION), QUIET)
    added = live.commit(*(insert(collection, point(*spot)) for spot in (QUIET, TOWN)))
    assert shows(caught_up(live, collection, added), QUIET)
    for zoom in range(9, 13):
        assert shows(Tile(live, collection, place_of(*TOWN, zoom)), TOWN)


def test_a_landing_arrives_and_a_workspace_is_not_shown_before(live):
    collection = town(live)
    edit = live.workspace()
    edit.add(collection, point(*QUIET))
    tile = Tile(edit, collection, REGION)
    assert tile.is_overview and not shows(tile, QUIET) and edit.get("/dependencies")["dependencies"] == []
    assert shows(Tile(edit, collection, place_of(*QUIET, 10)), QUIET)
    assert shows(caught_up(live, collection, edit.post("/commit")), QUIET)
    live.call(
        "GET", f"/workspaces/00000000000000ab/collections/{collection}/tiles/WebMercatorQuad/0/0/0", 404
    )


def test_no_node_shows_a_collection_that_has_been_deleted(cluster, live):
    nodes = [Service(node.url) for node in cluster.nodes]
    for _ in range(3):
        collection = live.collection()
        live.add(collection, *(point(*TOWN, text="x" * 50_000) for _ in range(40)))
        assert all(Tile(node, collection, REGION).is_overview for node in nodes)
        live.call("DELETE", f"/collections/{collection}", 204)
        for node in nodes:
            node.call("GET", f"/collections/{collection}/tiles/WebMercatorQuad/0/0/0", 404)


def test_a_tile_that_has_emptied_is_detailed_again(live):
    collection = town(live)
    assert Tile(live, collection, REGION).is_overview
    kept, *others = live.ids(collection)
    for at in range(0, len(others), 5000):
        live.commit(*(delete(collection, one) for one in others[at : at + 5000]))
    wait_until(lambda: not Tile(live, collection, REGION).is_overview, 60)
    assert Tile(live, collection, REGION).ids == [kept]


def test_unique_values_and_a_full_tile_stay_within_the_limit(live):
    collection, draw = live.collection(tiles=[{"fields": ["name"]}]), random.Random(3)
    places = [(draw.uniform(0, EXTENT), draw.uniform(0, EXTENT)) for _ in range(20000)]
    load(live, collection, [point(*degrees(REGION, *at), name=draw.randbytes(30).hex()) for at in places])
    tile = Tile(live, collection, REGION)
    assert tile.is_overview and len(tile.reply.content) <= 500_000
    drawn = MultiPoint([part for one in tile.drawn for part in one.shape.geoms])
    assert all(drawn.distance(Point(at)) < 6 * CELL for at in places[::100])


def test_a_polygon_with_a_saw_for_an_edge_keeps_its_outline(live, roads):
    turns = [(n / 120_000 * 2 * math.pi, 1 + n % 2 / 100) for n in [*range(120_000), 0]]
    ring = [(10 + reach * math.cos(turn), 60 + reach * math.sin(turn)) for turn, reach in turns]
    live.add(roads, feature({"type": "Polygon", "coordinates": [ring]}))
    for zoom in (5, 8):
        [(drawn, _)] = (tile := Tile(live, roads, place_of(10.9, 60, zoom))).drawn
        assert drawn.contains(Point(units(tile.place, 10.9, 60)))
        assert not drawn.contains(Point(units(tile.place, 10.9, 60.5)))


def test_a_heap_at_one_place_has_a_tile_at_every_zoom(live, roads):
    load(live, roads, [point(*TOWN, text=f"{n:0700}") for n in range(13000)])
    for zoom in (0, 13, 14, 24):
        tile = Tile(live, roads, place_of(*TOWN, zoom))
        assert tile.is_overview and shows(tile, TOWN)


def test_a_heap_of_areas_is_not_divided_into_tiles_that_each_has_them_all(live, roads):
    """Down to the streets, that would be a quarter of a million."""
    rings = ([[x - 5, y - 3], [x + 5, y - 3], [x, y + 3], [x - 5, y - 3]] for x, y in spots(7000, 2))
    load(live, roads, [feature({"type": "Polygon", "coordinates": [ring]}) for ring in rings])
    place = place_of(*TOWN, 4)
    path = f"/collections/{roads}/tiles/WebMercatorQuad/{'/'.join(map(str, place))}"
    wait_until(lambda: live.call("GET", path, None).status_code != 503)
    assert shows(Tile(live, roads, place), TOWN)


def test_overviews_outlive_a_node_and_come_back_after_a_restore(make_cluster, tmp_path):
    source = make_cluster(nodes=3, shard_features=3000)
    rules = [{"maxZoom": 10, "filter": "odd = 1", "fields": ["odd"]}]
    collection = town(Service(source.url), 26000, tiles=rules)
    assert [one.properties for one in Tile(Service(source.url), collection, REGION).drawn] == [{"odd": 1}]
    for n, node in enumerate(source.nodes):
        node.kill()
        live, spot = Service(source.url), degrees(REGION, 4000, 100 + 200 * n)
        added = live.commit(insert(collection, point(*spot, odd=1)), headers={"Idempotency-Key": str(n)})
        assert shows(last := caught_up(live, collection, added), spot) and shows(last, TOWN)
        source.up()
    street = Tile(live, collection, place_of(*TOWN, 15))

    varde("backup", "--url", source.url, tmp_path / "backup")
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, tmp_path / "backup")
    assert restored.get(f"/collections/{collection}")["tiles"] == rules
    assert Tile(restored, collection, street.place).etag == street.etag
    assert Tile(restored, collection, REGION).drawn == last.drawn


@pytest.mark.parametrize("kind", ["point", "line", "sliver"])
def test_what_lies_beside_a_seam_between_the_tiles_below_is_shown(live, kind):
    collection, middle = town(live), EXTENT / 2
    gaps = [side * gap for gap in (0.01, 0.2, 0.4, 0.6) for side in (-1, 1)]
    features, wanted = [], []
    for turned in (1, -1):
        for n, gap in enumerate(gaps):
            x, y = middle + gap, 100 + 100 * n
            ring = [
                degrees(REGION, *at[::turned]) for at in ((x, y), (x, y + 3), (x - 0.005, y + 40), (x, y))
            ]
            sliver = feature({"type": "Polygon", "coordinates": [ring]})
            features.append({"point": point(*ring[0]), "line": line(*ring[:2]), "sliver": sliver}[kind])
            wanted.append(ring[0])
    load(live, collection, features)
    tile = Tile(live, collection, REGION)
    assert tile.is_overview and [at for at in wanted if not shows(tile, at)] == []


@pytest.mark.parametrize("storage", ["CRS84", "EPSG:25833"])
def test_parts_that_lie_far_apart_are_all_drawn(live, storage):
    collection = live.collection(storageCrs=storage)
    load(live, collection, [point(*at) for at in spots(60000, 3, spread=0.9)])
    mainland, islet = box(10.7, 59.65, 11.1, 59.85), box(10, 60.1, 10.03, 60.115)
    stretches = [[[10.6, 59.9], [10.9, 59.93], [11.15, 59.9]], [[10, 60.06], [10.05, 60.07]]]
    river = {"type": "MultiLineString", "coordinates": stretches}
    live.add(collection, feature(mainland.union(islet).__geo_interface__), feature(river))
    parts = {
        "MultiPolygon": [(10.9, 59.75), (10.015, 60.107)],
        river["type"]: [(10.9, 59.93), (10.025, 60.065)],
    }
    for zoom in (4, 6, 8):
        for kind, positions in parts.items():
            for position in positions:
                tile = Tile(live, collection, place_of(*position, zoom))
                at = Point(units(tile.place, *position))
                assert any(
                    one.shape.geom_type == kind and one.shape.distance(at) < 2 * CELL for one in tile.drawn
                )


def test_the_empty_far_side_of_a_projection_is_not_divided(make_cluster):
    """There the projection tears, so that only the whole plane covers a tile."""
    cluster = make_cluster(nodes=1, threads=1, memory="16MB")
    live = Service(cluster.url)
    roads = live.collection(storageCrs="EPSG:3067")
    for seed in range(3):
        load(live, roads, [point(x + 14, y) for x, y in spots(14000, seed)])
    wait_until(lambda: sum(path.stat().st_size for path in cluster.nodes[0].data.glob("*/*.data")) > 200_000)
    assert not Tile(live, roads, (9, 147, 291)).drawn
    assert shows(Tile(live, roads, (0, 0, 0)), (TOWN[0] + 14, TOWN[1]))
