"""The filter function GEOMETRY_TYPE."""

import pytest
from cluster import wait_until
from service import Service, feature, line, point

RIVER = [(i / 500, 60 + i % 2 / 1000) for i in range(20_000)]  # Other shards have only its stub.


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=1, shard_features=100, copy_bytes=200)
    live = Service(cluster.url)
    live.add(live.collection(), *(point(x / 10, 60) for x in range(400)))
    wait_until(lambda: len(live.get("/cluster")["shards"]) > 3)
    return cluster


@pytest.fixture
def live(cluster):
    return Service(cluster.url, token=True)


def test_it_parts_a_collection_by_geojsons_types(live: Service) -> None:
    places = live.collection()
    well, wells, path, river, unplaced = live.add(
        places,
        point(1, 60, geometry_type="Polygon"),
        feature({"type": "MultiPoint", "coordinates": [[1, 60], [2, 60]]}),
        line((1, 60), (2, 61)),
        line(*RIVER),
        feature(None),
    )
    for test, expected in (
        ("GEOMETRY_TYPE(geometry) = 'Point'", {well}),
        ("geometry_type(geom) IN ('Point', 'MultiPoint')", {well, wells}),
        ("GEOMETRY_TYPE(geometry) LIKE '%LineString'", {path, river}),
        ("GEOMETRY_TYPE(geometry) <> 'LineString'", {well, wells}),
        ("GEOMETRY_TYPE(geometry) IS NULL", {unplaced}),
        ("GEOMETRY_TYPE(geometry) = 'Polygon'", set()),
        ("geometry_type = 'Polygon'", {well}),
    ):
        assert set(live.ids(places, filter=test)) == expected, test
        assert live.get(f"/collections/{places}/count", filter=test)["count"] == len(expected), test
    assert live.ids(places, bbox="30,59,31,61", filter="GEOMETRY_TYPE(geometry) = 'LineString'") == [river]
    assert live.ids(places, bbox="30,59,31,61", filter="GEOMETRY_TYPE(geometry) = 'Point'") == []
    live.call("GET", f"/collections/{places}/items", 400, params={"filter": "GEOMETRY_TYPE(name) = 'Point'"})


def test_a_receipt_clashes_when_a_feature_takes_that_type(live: Service) -> None:
    places = live.collection()
    [path] = live.add(places, line((1, 60), (2, 61)))
    for shape, status in ((line((1, 60), (3, 61)), 200), (point(1, 60), 409)):
        receipt = live.search(places, filter="GEOMETRY_TYPE(geometry) = 'Point'")["receipt"]
        live.commit(
            {"op": "update", "collection": places, "id": path, "patch": {"geometry": shape["geometry"]}}
        )
        live.commit(
            {"op": "insert", "collection": places, "feature": feature(None)}, reads=[receipt], status=status
        )
