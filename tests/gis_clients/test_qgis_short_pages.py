"""A save from QGIS reads on when its search for neighbours ends a page early."""

from contextlib import ExitStack

import requests
from gis import qgis_layer
from service import Service, line

from gis_clients.test_qgis_saves import draw, rounded


def test_a_new_feature_meets_neighbours_beyond_a_short_page(make_cluster):
    live = Service(make_cluster(nodes=1, memory="64MB").url)
    roads = live.collection()
    joints = [[9.0000004 + n / 1e3, 47.0000003] for n in range(140)]
    for joint in joints:
        live.add(roads, line(joint, [joint[0], 47.001], history="x" * 100_000))
    layer, search = qgis_layer(live, roads), f"/collections/{roads}/items?limit=2000&bbox=8,46,10,48"
    with ExitStack() as unread:
        # Replies that nobody reads keep the node's memory, so that other pages end early.
        for _ in range(3):
            plain = {"Accept-Encoding": "identity"}
            unread.enter_context(requests.get(live.url + search, headers=plain, stream=True, timeout=60))
        assert live.get(search)["numberReturned"] < len(joints)
        new = draw(layer, line(*rounded(joints, 1e6)))
    assert live.item(roads, new)["geometry"]["coordinates"] == joints
