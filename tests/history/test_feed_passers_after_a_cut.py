"""A page that goes on with a cut commit reports no feature that only passed near its box."""

from service import delete, insert, line, point
from upgrade.test_old_reads import key_at

BOX = "11.498,61.508,11.502,61.512"


def add_passer_by(live):
    """Gives the collection of a large river that passes near BOX, in a shard away from its home."""
    rivers = live.collection(ids="client")
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(11, 60), key_at(12, 60)]})
    vertices = ((10 + n * 1e-4, 60 + n * 1e-4 + n * n % 997 * 1e-6) for n in range(30_000))
    live.add(rivers, line(*vertices) | {"id": "near"})
    assert live.ids(rivers, bbox=BOX) == []
    return rivers


def test_a_passer_by_is_not_reported_after_a_cut(own_map):
    live = own_map
    earlier = live.collection(ids="client")
    rivers, later = add_passer_by(live), live.collection(ids="client")
    names = f"{earlier},{rivers},{later}"
    since = live.get("/changes", collections=names, since="now")["upTo"]
    wells = [insert(name, point(11.5, 61.51) | {"id": "well"}) for name in (earlier, later)]
    live.commit(delete(rivers, "near"), *wells)
    pages = live.pages("/changes", collections=names, since=since, bbox=BOX, limit=1)
    told = [change["id"] for page in pages for commit in page["commits"] for change in commit["changes"]]
    assert told.count("well") == 2
    assert "near" not in told
