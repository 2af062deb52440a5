"""The Python client sends a busy leader's searches to its followers too."""

import http.client
import sys
from collections import Counter
from urllib.parse import urlsplit

import pytest
from cluster import ROOT, wait_until
from shapely.geometry import Point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde  # noqa: E402
from varde.routing import key_of  # noqa: E402

TOWN = (9.0, 47.0, 10.0, 48.0)


@pytest.fixture
def wire(monkeypatch):
    """The load that each port is made to state, and each search's port and Varde-Read."""
    loads, searches = {}, Counter()
    request, respond = http.client.HTTPConnection.request, http.client.HTTPConnection.getresponse

    def noting(self, method, url, body=None, headers=None):
        if "/items?" in url:
            searches[self.port, headers.get("Varde-Read")] += 1
        request(self, method, url, body, headers or {})

    def stating(self):
        reply = respond(self)
        del reply.headers["Varde-Load"]
        if self.port in loads:
            reply.headers["Varde-Load"] = str(loads[self.port])
        return reply

    monkeypatch.setattr(http.client.HTTPConnection, "request", noting)
    monkeypatch.setattr(http.client.HTTPConnection, "getresponse", stating)
    monkeypatch.setattr(varde.routing, "_LOAD_SECONDS", 600, raising=False)
    return loads, searches


def test_followers_get_searches_only_while_they_have_more_room(cluster, wire):
    loads, searches = wire
    with varde.Client(cluster.url) as db:
        db.create_collection("busy")
        [id] = db.transact(lambda tx: tx.insert("busy", Point(9.5, 47.5), {"n": 0})).ids
        routes, ports = db._transport.routes, [urlsplit(node.url).port for node in cluster.nodes]
        wait_until(
            lambda: db.search("busy", TOWN) and routes.thread_of(key := key_of(9.5, 47.5), routes.choose(key))
        )

        def to_followers(search=lambda: db.search("busy", TOWN), **by_role):
            """How many of 60 searches, each of which must see the client's last commit."""
            for n in range(-10, 60):
                leader = urlsplit(routes.choose(key_of(9.5, 47.5))).port
                loads.update(
                    {port: by_role.get("leader" if port == leader else "others", 0) for port in ports}
                )
                if n == 0:
                    searches.clear()
                db.transact(lambda tx, n=n: tx.update("busy", id, {"n": n}))
                assert [one.properties["n"] for one in search()] == [n]
            return sum(count for (_, read), count in searches.items() if read == "here")

        assert to_followers(leader=60) == 0
        assert to_followers(leader=100) > 30 and len({port for port, read in searches if read}) >= 2
        assert to_followers(lambda: db.begin().search("busy", TOWN), leader=100) == 0
        assert to_followers(leader=100, others=100) <= 2  # Each must first have said so.
