"""Hundreds of heavy tiles at once."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests
from mvt import EXTENT, Tile, degrees, place_of
from service import Service, point

CLIENTS = 400


def test_they_stay_within_the_memory_of_a_node(make_cluster):
    cluster = make_cluster(nodes=1, memory="128MB")
    live, place, draw = Service(cluster.url), place_of(10.75, 59.91, 14), random.Random(1)
    wells = live.collection()
    spots = [degrees(place, draw.uniform(0, EXTENT), draw.uniform(0, EXTENT)) for _ in range(5000)]
    for at in range(0, len(spots), 500):
        live.add(wells, *(point(*spot, a=draw.randbytes(400).hex()) for spot in spots[at : at + 500]))
    alone = Tile(live, wells, place)
    assert not alone.is_overview

    def fetch(_):
        reply = requests.get(alone.reply.url, headers={"Accept-Encoding": "identity"}, timeout=60)
        assert reply.status_code in (429, 503) or reply.content == alone.reply.content
        return reply.status_code

    with ThreadPoolExecutor(CLIENTS) as pool:
        statuses = list(pool.map(fetch, range(2 * CLIENTS)))
    status = Path(f"/proc/{cluster.node(1).pid}/status").read_text()
    peak_mb = int(status.partition("VmHWM:")[2].split()[0]) // 1024
    print(f"{statuses.count(200)} were served, in {peak_mb} MB")
    assert 200 in statuses and peak_mb < 128
