"""What a program on a field tablet needs of the Python client."""

import json
import sys

import pyproj
import pytest
from cluster import ROOT
from shapely.geometry import LineString, Point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde


@pytest.fixture
def db(cluster):
    with varde.Client(cluster.url) as client:
        yield client


@pytest.fixture
def wells(db, request):
    """Wells 0 to 4, each 0.001 degrees east of the last."""
    name = request.node.name
    db.create_collection(name, ids="client")
    db.transact(
        lambda tx: [tx.upsert(name, index, Point(10 + index / 1000, 60), {"v": 0}) for index in range(5)]
    )
    return name


def test_near_gives_distances_in_any_system(cluster, db, wells):
    found = db.search(wells, near=Point(10.0031, 60), limit=3)
    assert [well.id for well in found] == [3, 4, 2]
    assert found[0].distance == pytest.approx(5.58, abs=0.01)
    assert list(found.to_geopandas().index) == [3, 4, 2]
    assert [[well.id for well in page] for page in db.pages(wells, near=(11, 60), page_size=3)] == [
        [4, 3, 2],
        [1, 0],
    ]
    x, y = pyproj.Transformer.from_crs(4326, 3857, always_xy=True).transform(10.0031, 60)
    with varde.Client(cluster.url, crs="EPSG:3857") as tiles:
        assert tiles.search(wells, near=(x, y), limit=1)[0].distance == pytest.approx(
            found[0].distance, abs=1e-3
        )
    with pytest.raises(ValueError, match="point"):
        db.search(wells, near=LineString([(0, 0), (1, 1)]))


def test_a_transaction_rests_on_the_nearest_and_on_a_count(db, wells):
    by_distance, by_count = db.begin(), db.begin()
    by_distance.search(wells, near=(9.99, 60), limit=1)
    assert by_count.count(wells, (9.9, 59, 10.0025, 61)) == 3
    db.transact(lambda tx: tx.upsert(wells, "new", Point(9.995, 60)))
    for transaction in (by_distance, by_count):
        with pytest.raises(varde.Conflict) as refusal:
            transaction.commit()
        assert [clash.id for clash in refusal.value.clashes] == ["new"]
    assert db.count(wells, intersects=Point(10, 60).buffer(0.0015), filter="v = 0") == 2


def test_if_match_takes_the_etag_of_any_read(db, wells):
    db.transact(lambda tx: tx.upsert(wells, 2, Point(10.002, 60), {"v": 1}))
    etags = {well.id: well.etag for well in db.search(wells)}
    assert etags == {well.id: well.etag for well in db.search(wells, near=(0, 0))}
    assert etags == {index: db.get(wells, index).etag for index in range(5)}
    assert etags[2] != etags[1]
    edits = [
        lambda tx: tx.update(wells, 1, {"v": 5}, if_match=etags[1]),
        lambda tx: tx.replace(wells, 2, None, {"v": 5}, if_match=etags[2]),
    ]
    for edit in edits:
        db.transact(edit)
        with pytest.raises(varde.Stale):
            db.transact(edit)
    with pytest.raises(varde.Stale):
        db.transact(lambda tx: tx.delete(wells, 1, if_match=etags[1]))
    db.transact(lambda tx: tx.delete(wells, 3, if_match=etags[3]))
    assert db.count(wells, filter="v = 5") == 2 and db.count(wells) == 4


def test_a_refusal_lists_every_stale_write(db, wells):
    old = {well.id: well.etag for well in db.search(wells)}
    db.transact(lambda tx: (tx.update(wells, 1, {"v": 5}), tx.delete(wells, 3)))
    workspace = db.open_workspace("Stale")
    for view in (db, workspace):
        with pytest.raises(varde.Stale) as refusal:
            view.transact(
                lambda tx: [tx.update(wells, id, {"v": 6}, if_match=old[id]) for id in (4, 3, 2, 1)]
            )
        assert refusal.value.writes == [
            {"write": 1, "collection": wells, "id": 3, "etag": None},
            {"write": 3, "collection": wells, "id": 1, "etag": db.get(wells, 1).etag},
        ]
    workspace.discard()


def test_receipts_can_be_saved_for_another_program(cluster, db, wells):
    morning = db.begin()
    morning.get(wells, 0)
    saved = json.dumps([*morning.receipts, db.count(wells).receipt, db.search(wells, filter="v = 9").receipt])
    with varde.Client(cluster.nodes[1].url) as evening:
        first = evening.begin(json.loads(saved))
        first.update(wells, 0, {"v": 1})
        first.commit()
        with pytest.raises(varde.Conflict):
            evening.transact(lambda tx: tx.depend_on(*json.loads(saved)), attempts=1)


def test_a_pin_is_found_again_renewed_and_released(cluster, db, wells):
    pin = db.pin((9, 59, 11, 61), seconds=100)
    db.transact(lambda tx: tx.delete(wells, 0))
    with varde.Client(cluster.nodes[1].url) as later:
        [same] = [one for one in later.pins() if one.id == pin.id]
        same.renew(500)
    pin.renew()
    assert pin.seconds == 500
    assert db.count(wells, (9, 59, 11, 61), snapshot=pin.snapshot) == 5
    assert [change.change for change in db.changes(wells, pin.snapshot, net=True)] == ["deleted"]
    pin.release()
    with pytest.raises(varde.NotFound):
        pin.renew()


def test_a_copy_follows_the_feed(db, wells):
    feed = db.follow(wells, db.count(wells).snapshot, every=0.01)
    assert next(feed) == []
    first = db.transact(lambda tx: tx.update(wells, 1, {"v": 1})).timestamp
    db.transact(lambda tx: tx.delete(wells, 2))
    changes = next(feed)
    assert [(change.id, change.change) for change in changes] == [(1, "put"), (2, "deleted")]
    assert next(feed) == []
    assert [change.id for change in db.changes(wells, first, until=changes.up_to)] == [2]
    assert db.changes(wells, first, until=first) == []
