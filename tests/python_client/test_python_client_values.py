"""The Python client takes a data frame's own values, and no part of a page for the whole."""

import dataclasses
import sys

import numpy
import pytest
from cluster import ROOT
from service import point
from shapely.geometry import Point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde
from varde.exchange import read_reply
from varde.pages import MEDIA_TYPE, read_page
from varde.transport import Reply, Transport


def test_a_data_frames_ids_and_values_can_be_written_back(live):
    roads = live.collection(ids="client")
    values = {"lanes": 2**53 + 1, "lit": True, "width": 2.5}
    live.add(roads, point(1, 1, **values) | {"id": 7})
    with varde.Client(live.url) as db:
        frame = db.search(roads).to_geopandas()
        id, cells = frame.index.values[0], {name: frame[name].values[0] for name in values}
        assert all(isinstance(value, numpy.generic) for value in (id, *cells.values()))
        db.transact(lambda tx: tx.insert(roads, Point(2, 2), cells, id=id + 1))
        db.transact(lambda tx: tx.update(roads, id, {"small": [numpy.uint8(3), numpy.float32(0.5)]}))
    assert repr(live.item(roads, 8)["properties"]) == repr(values)
    assert repr(live.item(roads, 7)["properties"]["small"]) == "[3, 0.5]"


@pytest.mark.parametrize(
    "value", [numpy.datetime64(1, "ns"), numpy.timedelta64(1, "ns"), numpy.float32("nan"), object()]
)
def test_what_json_cannot_hold_is_still_refused(live, roads, value):
    with varde.Client(live.url) as db, pytest.raises((TypeError, ValueError), match="JSON"):
        db.transact(lambda tx: tx.insert(roads, Point(1, 1), {"value": value}))
    assert live.ids(roads) == []


def test_a_page_that_is_cut_anywhere_is_refused(live, roads):
    live.add(roads, *(point(n, 1.5, n=n) for n in range(3)))
    body = live.call("GET", f"/collections/{roads}/items", 200, headers={"Accept": MEDIA_TYPE}).content
    assert len(read_page(body).features) == 3
    for size in range(1, len(body)):
        with pytest.raises(varde.Unavailable):
            read_page(body[:size])


def test_a_search_fails_if_a_page_lacks_a_row(live, roads, monkeypatch):
    live.add(roads, point(1, 1))
    send = Transport.send

    def announce_two(*arguments, **options):
        reply = send(*arguments, **options)
        return dataclasses.replace(reply, body=reply.body[:9] + b"\2" + reply.body[10:])

    monkeypatch.setattr(Transport, "send", announce_two)
    with varde.Client(live.url) as db, pytest.raises(varde.Unavailable, match="1 of its 2"):
        db.search(roads)


def test_a_syncs_reply_that_lacks_its_rows_is_refused():
    with pytest.raises(ValueError, match="cut short"):
        read_reply(Reply(200, {}, {}, b'{"collections":[{"rowBytes":30}]}\n'))
