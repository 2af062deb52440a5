"""A transaction that is too large for one entry of a log means exactly what a small one does."""

import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from service import Service, delete, insert, line, move, point, update

MANY = 9000


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, shard_features=4000)


def place(n):
    return [9 + n % 100 / 50, 47 + n / MANY]


def contents(service, collection):
    return {f["id"]: (f["geometry"]["coordinates"], f["properties"]) for f in service.features(collection)}


@pytest.mark.parametrize("in_workspace", [False, True])
def test_every_kind_of_write_has_its_effect(live, roads, in_workspace):
    service = live.workspace() if in_workspace else live
    ids = service.add(roads, *(point(*place(n), n=n) for n in range(MANY)))
    model = {id_: (place(n), {"n": n}) for n, id_ in enumerate(ids)}
    assert contents(service, roads) == model

    writes = []
    draw = random.Random(1)
    for step in range(2 * MANY):
        id_ = draw.choice(ids)
        if id_ not in model:
            continue
        if step % 5 == 0:
            writes.append(delete(roads, id_))
            del model[id_]
        elif step % 5 == 1:
            writes.append(move(roads, id_, *place(step // 2)))
            model[id_] = (place(step // 2), model[id_][1])
        else:
            writes.append(update(roads, id_, step=step))
            model[id_][1]["step"] = step
    writes += [insert(roads, line(place(n), place(MANY - n))) for n in range(3000)]
    made = service.commit(*writes)["ids"][-3000:]
    model |= {id_: ([place(n), place(MANY - n)], {}) for n, id_ in enumerate(made)}
    assert contents(service, roads) == model
    if in_workspace:
        assert contents(live, roads) == {}
        service.post("/commit")
        assert contents(live, roads) == model


def test_one_bad_write_leaves_nothing_and_a_repeat_adds_nothing(live, roads):
    (old,) = live.add(roads, point(9, 47))
    receipt = live.search(roads)["receipt"]
    live.commit(delete(roads, old))
    writes = [insert(roads, point(*place(n))) for n in range(MANY)]
    assert f"write {MANY}:" in live.commit(*writes, update(roads, old, a=1), status=404)["detail"]
    assert [c["id"] for c in live.commit(*writes, reads=[receipt], status=409)["conflicts"]] == [old]
    body = json.dumps({"writes": writes})
    for broken in (body[:-2] + ",]}", body[:-1], body[:-2] + "}}", body + "]", body[:-1] + ',"writes":[]}'):
        live.call("POST", "/transactions", 400, data=broken, headers={"Content-Type": "application/json"})
    assert live.ids(roads) == []

    tries = [live.commit(*writes, headers={"Idempotency-Key": "huge"}) for _ in range(2)]
    assert tries[0] == tries[1]
    assert live.ids(roads) == sorted(tries[0]["ids"])


def test_it_appears_at_once_and_undoes_no_fix_that_came_meanwhile(cluster, live, roads):
    ids = live.add(roads, *(point(*place(n), round=0) for n in range(MANY)))
    done = threading.Event()

    def fix(node):
        service, count = Service(node.url), 0
        while not done.is_set():
            service.commit(update(roads, ids[count % 40 * 200], **{f"f{node.id}_{count}": 1}))
            count += 1
        return count

    def watch():
        service = Service(cluster.url)
        while not done.is_set():
            assert len({f["properties"]["round"] for f in service.features(roads, properties="round")}) == 1

    with ThreadPoolExecutor() as pool:
        fixers, watcher = [pool.submit(fix, node) for node in cluster.nodes], pool.submit(watch)
        try:
            for number in range(1, 5):
                live.commit(*(update(roads, id_, round=number) for id_ in ids))
        finally:
            done.set()
    watcher.result()
    properties = [f["properties"] for f in live.features(roads)]
    assert {each["round"] for each in properties} == {4}
    assert sum(len(each) - 1 for each in properties) == sum(fixer.result() for fixer in fixers)


def test_a_few_writes_to_large_features_are_huge_too(live, roads):
    ids = live.add(roads, *(line(place(n), place(MANY - n), text="x" * 1_000_000) for n in range(12)))
    live.commit(*(update(roads, id_, n=n) for n, id_ in enumerate(ids)), delete(roads, ids[0]))
    found = {f["id"]: f["properties"] for f in live.features(roads)}
    assert found == {id_: {"text": "x" * 1_000_000, "n": n} for n, id_ in enumerate(ids) if n > 0}


def test_refused_ones_do_not_shatter_the_map(make_cluster):
    cluster = make_cluster(nodes=1, shard_features=400)
    live = Service(cluster.url)
    roads, notes = live.collection(), live.collection(ids="client")
    draw = random.Random(1).uniform
    writes = [insert(roads, point(draw(5, 25), draw(58, 70))) for _ in range(40_000)]
    for _ in range(8):
        live.commit(*writes, delete(notes, "absent"), status=404)
    live.commit(*writes)
    wait_until(lambda: all(shard["features"] <= 400 for shard in cluster.status()["shards"]), 120)
    assert len(cluster.status()["shards"]) <= 4 * len(writes) / 400  # Each may be a quarter full.
