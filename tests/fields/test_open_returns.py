"""A feature that a colleague has deleted should come back as it was, and no copy take its UUID meanwhile.

That holds in a workspace, and is open for syncs and imports.
"""

import json
from hashlib import sha256

import pytest
from bulk.test_bulk import load
from bulk.test_bulk_formats import export
from known import fails_from_here
from pieces.test_ways import Direct, InCheckout, InExport, InWorkspace, Track
from service import delete, point
from tablet import Tablet, client

from fields.test_filled import SCHEMA, change

WAYS = [InWorkspace, InCheckout, InExport]
PAVED = {"properties": {"surface": {"type": "string", "default": "paved"}}}


@pytest.mark.parametrize("way", WAYS)
def test_a_road_comes_back_without_defaults(request, cluster, tmp_path, way):
    track = Track(cluster)
    change(track.live, track.name, schema=PAVED)
    me = way(track, tmp_path)
    me.fix(speed=30)
    Direct(track).remove(0)
    assert not me.land("mine")
    if way is not InWorkspace:
        fails_from_here(request, "it is sent as a plain insert")
    assert (track.state(), track.state("surface")) == ([(0, 8, 30)], [(0, 8, None)])


def test_an_import_brings_back_a_point_without_defaults(request, cluster, live, tmp_path):
    wells, path = live.collection(), tmp_path / "wells.gpkg"
    [well] = live.add(wells, point(1, 1, name="old"))
    change(live, wells, schema=PAVED)
    export(cluster, wells, path)
    Tablet(client.Client(live.url), path, wells).change("old", name="new")
    live.commit(delete(wells, well))
    load(cluster, wells, path, "--upsert", "--overwrite")
    fails_from_here(request, "it is sent as a plain insert")
    assert live.item(wells, well)["properties"] == {"name": "new"}


@pytest.mark.parametrize("way", [InWorkspace, InExport])  # A checkout chooses the id of a piece by itself.
@pytest.mark.parametrize("order", ["split first", "deleted first"])
def test_a_split_road_comes_back_with_its_uuid(request, cluster, tmp_path, way, order):
    track = Track(cluster, schema=SCHEMA, ids="client")
    uuid, me = track.at(0)["properties"]["uuid"], way(track, tmp_path)
    track.made = -9  # The piece's id sorts first.
    steps = [lambda: me.split(3), lambda: Direct(track).remove(0)]
    for step in steps if order == "split first" else reversed(steps):
        step()
    assert not me.land("mine")
    if way is not InWorkspace:
        fails_from_here(request, "the first insert gets the UUID")
    assert [value == uuid for *_, value in track.state("uuid")] == [True, False]


@pytest.mark.parametrize("way", WAYS)
def test_a_copy_does_not_take_the_uuid_of_a_road_that_a_colleague_has_deleted(
    request, cluster, tmp_path, way
):
    track = Track(cluster, schema=SCHEMA, historySeconds=3600)
    values, me = track.at(0)["properties"], way(track, tmp_path)
    Direct(track).remove(0)
    if way is InWorkspace:
        me.write(track.new((20, 28), **values))
    else:
        me.edit(0, ((None, None), {}), ((20, 28), {}))
    assert not me.land()
    if way is not InWorkspace:
        fails_from_here(request, "only the present map is searched for its holder")
    assert track.at(20)["properties"]["uuid"] != values["uuid"]


def test_a_client_that_knows_no_pieces_is_not_offered_half_an_answer(request, cluster):
    track = Track(cluster, ids="client")
    road = track.at(0)
    edits = [
        {
            "collection": track.name,
            "id": road["id"],
            "etag": road["etag"],
            "base": {"geometryHash": geometry_hash(road["geometry"])},
            "mine": {"type": "Feature", "geometry": track.shape((0, 3)), "properties": {}},
        },
        {"collection": track.name, "id": 2, "mine": track.new((3, 8), **road["properties"])["feature"]},
    ]
    Direct(track).fix(speed=30)
    options = {"data": json.dumps({"edits": edits}), "headers": {"Idempotency-Key": "split"}}
    reply = track.live.call("POST", "/sync", None, **options)
    fails_from_here(request, "it gets a clash whose pieces it ignores")
    assert reply.status_code == 422


def geometry_hash(geometry):
    return sha256(client.cells.wkb_of(geometry)).hexdigest()[:16]
