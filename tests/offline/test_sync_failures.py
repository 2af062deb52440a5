"""Crews edit with GDAL, and with QGIS if it is there, while nodes fail and their own syncs are killed."""

import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cluster import varde
from service import Service, point
from tablet import Tablet, by_name, client

CREWS = "abc"


def test_every_edit_lands_once(make_cluster, tmp_path):
    """A crew counts its rounds in two features far apart, and adds one that the office then deletes."""
    cluster = make_cluster(nodes=3, shard_features=50)
    live, urls = Service(cluster.url), [node.url for node in cluster.nodes]
    roads = live.collection(historySeconds=600)
    live.add(roads, *(point(n / 2, n / 4, name=f"{n}", **dict.fromkeys(CREWS, 0)) for n in range(200)))
    db, calm, deleted = client.Client(*urls), threading.Event(), []
    start = db.search(roads).snapshot
    tablets = {crew: Tablet(db, tmp_path / f"{crew}.gpkg", roads).check_out() for crew in CREWS}

    def work(crew):
        tablet, rounds = tablets[crew], 0
        while not calm.is_set():
            rounds += 1
            if crew == "a" and "QGIS_PREFIX_PATH" in os.environ:
                tablet.in_qgis(f"change('0', 'a', {rounds}); change('199', 'a', {rounds})")
            else:
                for name in ("0", "199"):
                    tablet.change(name, **{crew: rounds})
            tablet.change(None, f"POINT({random.uniform(0, 100)} 20)", name=f"{crew}{rounds}")
            with suppress(subprocess.TimeoutExpired):
                lifetime = random.choice([random.uniform(0.1, 0.6), 3])
                done = varde("sync", "--url", random.choice(urls), tablet.path, check=False, timeout=lifetime)
                assert done.returncode == 0, done.stdout + done.stderr
        return rounds

    def tidy():
        for feature in db.search(roads, filter="a IS NULL"):
            db.transact(lambda tx, id=feature.id: tx.delete(roads, id))
            deleted.append(feature.properties["name"])

    def office():
        while not calm.wait(0.05):
            tidy()

    with ThreadPoolExecutor(4) as pool:
        crews, tidying = {crew: pool.submit(work, crew) for crew in CREWS}, pool.submit(office)
        try:
            for node in cluster.nodes:
                for begin, end in ((node.kill, node.start), (node.pause, node.resume)):
                    time.sleep(0.8)
                    begin()
                    time.sleep(random.uniform(0.2, 1.5))
                    end()
        finally:
            calm.set()
    rounds = {crew: future.result() for crew, future in crews.items()}
    tidying.result()
    for tablet in tablets.values():
        tablet.sync()
    tidy()

    assert sorted(deleted) == sorted(f"{crew}{n + 1}" for crew in CREWS for n in range(rounds[crew]))
    counts = {"0": [], "199": []}
    for change in db.changes(roads, start):
        if change.feature and (name := change.feature.properties["name"]) in counts:
            counts[name].append((change.commit, *(change.feature.properties[crew] for crew in CREWS)))
    assert counts["0"] == counts["199"] and counts["0"][-1][1:] == tuple(rounds.values())
    assert all(list(column) == sorted(column) for column in zip(*counts["0"], strict=True))
    assert len(by_name(live, roads)) == 200
    for tablet in tablets.values():
        tablet.sync()
        tablet.assert_equals(live)
