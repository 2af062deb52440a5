"""The change feed."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from service import Service, delete, insert, line, point, update

AREA = "-2,-2,2,2"


def move(collection, name, shape):
    return {"op": "update", "collection": collection, "id": name, "patch": {"geometry": shape["geometry"]}}


def summary(pages):
    return [
        (commit["commit"], sorted((change["id"], change["change"]) for change in commit["changes"]))
        for page in pages
        for commit in page["commits"]
    ]


def test_whole_commits_in_order(live):
    live.call(
        "POST", "/cluster/splits", 204, json={"keys": [f"{quarter << 60:016x}" for quarter in (1, 2, 3)]}
    )
    roads, wells = live.collection(ids="client"), live.collection(ids="client")
    since = live.commit(insert(roads, {**point(9, 9), "id": "far"}))["commit"]
    edit = live.workspace()
    edit.add(wells, {**point(1, -1), "id": "landed"})
    commits = [
        live.commit(
            insert(roads, {**line((-1, -1), (1, -1), (1, 1)), "id": "a"}),
            insert(wells, {**point(1, 1), "id": "b"}),
        ),
        live.commit(update(roads, "far", lanes=2)),
        live.commit(move(wells, "b", point(-1, -1)), move(roads, "far", point(-1, 1))),
        live.commit(delete(wells, "b"), move(roads, "a", point(9, 9))),
        edit.post("/commit"),
    ]
    expected = [
        (commits[0]["commit"], [("a", "put"), ("b", "put")]),
        (commits[2]["commit"], [("b", "put"), ("far", "put")]),
        (commits[3]["commit"], [("a", "left"), ("b", "deleted")]),
        (commits[4]["commit"], [("landed", "put")]),
    ]
    feed = {"collections": f"{roads},{wells}", "bbox": AREA}
    for limit in (2, 3, 100):
        assert summary(live.pages("/changes", since=since, limit=limit, **feed)) == expected
    page = live.get("/changes", since=since, limit=3, **feed)
    assert (
        summary(live.pages("/changes", since=page["upTo"], until=commits[3]["commit"], **feed))
        == expected[1:3]
    )
    net = live.get("/changes", since=commits[0]["commit"], net="true", **feed)
    assert summary([net]) == [
        (net["upTo"], [("a", "left"), ("b", "deleted"), ("far", "put"), ("landed", "put")])
    ]


@pytest.mark.parametrize(("old", "new"), [(7, "7"), ("7", 7)])
@pytest.mark.parametrize("net", ["true", "false"])
def test_a_change_spells_its_id_as_its_feature_does(live, old, new, net):
    wells = live.collection(ids="client")
    since = live.commit(insert(wells, point(1, 1) | {"id": old}))["commit"]
    live.commit(delete(wells, old), insert(wells, point(1, 1) | {"id": new}))
    (commit,) = live.get("/changes", collections=wells, since=since, net=net)["commits"]
    assert [(change["id"], change["feature"]["id"]) for change in commit["changes"]] == [(new, new)]


def test_large_commit_spans_pages(live):
    roads = live.collection()
    since = live.search(roads)["snapshot"]
    made = live.add(roads, *(point(x / 200, 1) for x in range(-125, 125)))
    pages = list(live.pages("/changes", collections=roads, since=since, limit=100))
    assert [commit["complete"] for page in pages for commit in page["commits"]] == [False, False, True]
    assert [name for _, changes in summary(pages) for name, _ in changes] == sorted(made)
    assert pages[0]["upTo"] < pages[0]["commits"][0]["commit"] <= pages[-1]["upTo"]


@pytest.mark.parametrize("copy_bytes", [65536, 0])
def test_tablet_stays_in_step_while_shards_split(make_cluster, copy_bytes):
    cluster = make_cluster(nodes=3, shard_features=200)
    live = Service(cluster.url)
    live.call("PATCH", "/cluster/settings", 200, json={"copyBytes": copy_bytes})
    roads = live.collection()

    def edit_at_random(seed):
        service, draw, mine = Service(cluster.nodes[seed % 3].url), random.Random(seed), []

        def anywhere():
            return line(*((draw.uniform(-4, 4), draw.uniform(-4, 4)) for _ in range(4)))

        for _ in range(60):
            mine += service.add(roads, *(anywhere() for _ in range(6)))
            draw.shuffle(mine)
            service.commit(
                delete(roads, mine.pop()),
                move(roads, mine[0], anywhere()),
                update(roads, mine[1], n=len(mine)),
            )

    first = live.search(roads, bbox=AREA)
    since, copy = first["snapshot"], {}
    with ThreadPoolExecutor(3) as pool:
        editors = [pool.submit(edit_at_random, seed) for seed in range(3)]
        finished = False
        while not finished:
            finished = all(editor.done() for editor in editors)
            for page in live.pages("/changes", collections=roads, bbox=AREA, since=since, limit=20):
                for change in (change for commit in page["commits"] for change in commit["changes"]):
                    if change["change"] == "put":
                        copy[change["id"]] = change["feature"]
                    else:
                        assert copy.pop(change["id"], None) or copy_bytes == 0
                since = page["upTo"]
            assert copy == {one["id"]: one for one in live.features(roads, bbox=AREA, snapshot=since)}
        assert [editor.result() for editor in editors] == [None] * 3
    assert len(copy) > 100 and sorted(copy) == live.ids(roads, bbox=AREA)


def test_tablet_that_was_offline_catches_up_from_its_pin(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    roads = live.collection()
    changed, removed, _ = live.add(roads, point(1, 1), point(1, 1), point(1, 1))
    feed = {
        "collections": roads,
        "bbox": AREA,
        "since": live.post("/snapshots", {"bbox": [-2, -2, 2, 2]}, 201)["snapshot"],
    }
    for lanes in range(3):
        live.commit(update(roads, changed, lanes=lanes))
    live.commit(delete(roads, removed), delete(roads, *live.add(roads, point(1, 1))))
    wait_until(lambda: live.call("GET", "/changes", None, params=feed).status_code == 410, 60)
    [(_, changes)] = summary(live.pages("/changes", net="true", **feed))
    assert changes == sorted([(changed, "put"), (removed, "deleted")])


def test_commits_name_their_authors_after_splits_and_a_crash(make_cluster, monkeypatch):
    cluster = make_cluster(nodes=3, tls=True)
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", str(cluster.dir / "tls/ca.crt"))

    def signed_in(url, token):
        service = Service(url)
        service.http.headers["Authorization"] = f"Bearer {token}"
        return service

    root_token = (cluster.dir / "tls/root.token").read_text().strip()
    root = signed_in(cluster.url, root_token)
    kari, ola = (
        root.call("PUT", f"/accounts/{name}", 200, json={"role": "editor"}).json()["token"]
        for name in ("kari", "ola")
    )
    roads = root.collection(ids="client")
    since = root.search(roads)["snapshot"]
    writes = [insert(roads, {**point(x, x), "id": x}) for x in (-1, 1)]
    fix = signed_in(cluster.url, kari).commit(*writes)["commit"]
    edit = signed_in(signed_in(cluster.url, ola).workspace().url, ola)
    edit.commit(delete(roads, 1))
    landed = edit.post("/commit")["commit"]

    root.call("POST", "/cluster/splits", 204, json={"keys": [f"{3 << 60:016x}"]})
    cluster.nodes[0].kill()
    root = signed_in(cluster.url, root_token)
    commits = root.get("/changes", collections=roads, since=since, bbox="0.5,0.5,2,2")["commits"]
    assert [(one["commit"], one["authors"]) for one in commits] == [(fix, ["kari"]), (landed, ["ola"])]
    assert root.get(f"/commits/{landed}")["authors"] == ["ola"]
    root.get(f"/commits/{since}", 404)


def test_bad_feed(live):
    roads = live.collection()
    since = live.search(roads)["snapshot"]
    live.get("/changes", 400, collections=roads)
    live.get("/changes", 404, collections="absent", since=since)
    live.get("/changes", 400, collections=roads, since=since, until="0000000000000001")
    live.get("/changes", 400, collections=roads, since="7fffffffffffffff")
