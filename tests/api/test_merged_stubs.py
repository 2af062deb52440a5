"""A merge can bring a large feature's stub to its home, after the whole version was cleaned away there."""

import random

from cluster import wait_until
from service import Service, delete, line, point, update


def key(x, y):
    column, row = (int(degrees * 2**21) + 2**30 for degrees in (x, y))
    return f"{sum((column >> i & 1) << 2 * i | (row >> i & 1) << 2 * i + 1 for i in range(31)):016x}"


def test_a_read_by_id_never_gets_the_stub(make_cluster):
    live = Service(make_cluster(nodes=1, recent_window="2s", shard_features=1000).url)
    name, noise = live.collection(), random.Random(1)

    def shards():
        return len(live.get("/cluster")["shards"])

    others = live.add(name, *(point(x + noise.random() / 2, 60.2) for x in (7, 8.2) for _ in range(300)))
    live.call("POST", "/cluster/splits", 204, json={"keys": [key(8, 56)]})
    wait_until(lambda: shards() == 3)
    (river,) = live.add(name, line(*([7.5 + i / 80000, 60.1 + noise.random() / 100] for i in range(80000))))
    pin = live.post("/snapshots", {"bbox": [8.1, 60.15, 8.8, 60.25]}, 201)["snapshot"]
    live.commit(*(update(name, one, seen=True) for one in others[300:320]))
    live.commit(update(name, river, name="new"))
    path = f"/collections/{name}/items/{river}?snapshot={pin}"
    wait_until(lambda: live.call("GET", path, None).status_code == 410)

    live.commit(*(delete(name, one) for one in others))
    wait_until(lambda: shards() == 2)
    live.call("GET", path, 410)
