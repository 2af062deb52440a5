"""historySeconds: a feature's history, searches by date, and the feed beyond the recent window."""

import time
from datetime import UTC, datetime, timedelta

from cluster import varde, wait_until
from history_helpers import (
    old_versions,
    outlast_window,
    revert,
    settings,
    signed_in,
    start_with_a_wrong_clock,
    versions,
)
from service import Service, delete, insert, line, move, point, update

DAY = 86400


def date():
    time.sleep(0.05)
    now = datetime.now(UTC).isoformat()
    time.sleep(0.05)
    return now


def summary(listed):
    return [(one["commit"], one["feature"] and one["feature"]["properties"]) for one in listed]


def split(live, *keys):
    live.call("POST", "/cluster/splits", 204, json={"keys": [f"{key:016x}" for key in keys]})


def test_every_version_is_listed_newest_first(live):
    wells = live.collection(ids="client", historySeconds=DAY)
    assert live.get(f"/collections/{wells}")["historySeconds"] == DAY
    steps = [
        (insert(wells, {**point(1, 1, depth=1), "id": "a/history"}), {"depth": 1}),
        (move(wells, "a/history", -120, -40), {"depth": 1}),
        (delete(wells, "a/history"), None),
        (insert(wells, {**point(2, 2, depth=3), "id": "a/history"}), {"depth": 3}),
        (delete(wells, "a/history"), None),
    ]
    expected = [(live.commit(write)["commit"], properties) for write, properties in steps][::-1]
    for limit in (1, 2, 5, 100):
        listed = versions(live, wells, "a%2Fhistory", limit=limit)
        assert summary(listed) == expected
    assert listed[3]["feature"]["geometry"]["coordinates"] == [-120, -40]
    assert listed[3]["feature"]["id"] == "a/history"
    assert abs(datetime.fromisoformat(listed[0]["time"]) - datetime.now(UTC)) < timedelta(minutes=1)
    page = live.get(f"/collections/{wells}/items/a%2Fhistory/history", limit=5, crs="EPSG:4326")
    assert page["links"] == [] and "since" not in page
    assert page["versions"][3]["feature"]["geometry"]["coordinates"] == [-40, -120]


def test_ids_with_slashes(live):
    places = live.collection(ids="client")
    live.add(places, *({**point(1, 1), "id": name} for name in ("way/1", "museum", "museum/history")))
    assert versions(live, places, "way/1")[0]["feature"]["id"] == "way/1"
    assert live.item(places, "museum/history")["id"] == "museum/history"
    assert versions(live, places, "museum", limit=10)[0]["feature"]["id"] == "museum"
    assert versions(live, places, "museum/history")[0]["feature"]["id"] == "museum/history"


def test_a_workspace_and_a_huge_commit_make_one_version_each(live):
    roads = live.collection(historySeconds=DAY)
    made = live.commit(*(insert(roads, point(n / 1000, 1, n=0)) for n in range(9000)))
    road = made["ids"][0]
    edit = live.workspace()
    edit.commit(update(roads, road, n=1))
    edit.commit(update(roads, road, n=2))
    assert len(versions(live, roads, road)) == 1
    landed = edit.post("/commit")["commit"]
    assert summary(versions(live, roads, road)) == [(landed, {"n": 2}), (made["commit"], {"n": 0})]


def test_a_long_history_with_large_versions_is_paged(live):
    roads = live.collection(historySeconds=DAY)
    (road,) = live.add(roads, point(1, 1, n=0))
    for n in range(1, 1300):
        live.commit(update(roads, road, n=n, text="x" * 400_000 if 600 < n < 610 else None))
    for limit in (97, 10000):
        listed = versions(live, roads, road, limit=limit)
        assert [one["feature"]["properties"]["n"] for one in listed] == list(reversed(range(1300)))


def test_bad_requests(live):
    roads = live.collection(historySeconds=DAY)
    first, second = live.add(roads, point(1, 1), point(2, 2))
    live.commit(update(roads, first, n=1))
    live.get(f"/collections/{roads}/items/absent/history", 404)
    live.get(f"/collections/absent/items/{first}/history", 404)
    path = f"/collections/{roads}/items/{first}/history"
    live.get(path, 400, limit=0)
    live.get(path, 400, cursor="x")
    link = live.get(path, limit=1)["links"][0]["href"]
    live.get(link.replace(first, second), 400)
    for wrong in (-1, "1", 1e10, True):
        live.post("/collections", {"id": "wrong", "historySeconds": wrong}, 400)
    for wrong in ("yesterday", "2026-02-30", "9999-01-01", "2026-01-01T25:00:00Z"):
        live.search(roads, 400, snapshot=wrong)
    assert live.search(roads, snapshot="1900-01-01")["features"] == []


def test_history_outlives_clean_up_splits_merges_and_restarts(make_cluster):
    cluster = make_cluster(nodes=3, copy_bytes=1000)
    live = Service(cluster.url)
    kept, plain = live.collection(historySeconds=DAY), live.collection()
    river = line((-100, -50), (100, 50), text="x" * 5000, n=0)
    ids = {
        name: live.add(name, river, *(point(x, x / 2, n=0) for x in range(-90, 90))) for name in (kept, plain)
    }
    since = live.search(kept)["snapshot"]
    moments = []
    for n in (1, 2, 3):
        for name in (kept, plain):
            live.commit(
                *(update(name, one, n=n) for one in ids[name][: 200 // n]),
                move(name, ids[name][1], 50 * n, -n),
            )
        moments.append((date(), live.features(kept), live.features(kept, bbox="40,-5,110,55")))
        split(live, n << 60, (n << 60) + (1 << 58))
    live.commit(delete(kept, ids[kept][0]))

    def past(service):
        feed = service.pages("/changes", collections=kept, since=since, limit=150)
        return (
            [versions(service, kept, one) for one in ids[kept][:3]],
            [
                (one["commit"], change)
                for page in feed
                for one in page["commits"]
                for change in one["changes"]
            ],
        )

    expected = past(live)
    assert [len(one) for one in expected[0]] == [5, 4, 4] and len(expected[1]) == 181 + 100 + 66 + 1
    wait_until(lambda: old_versions(live) > 690)
    outlast_window(live)
    wait_until(lambda: 348 <= old_versions(live) < 420, 90)
    cluster.down()
    cluster.up()
    live = Service(cluster.url)
    assert past(live) == expected
    for when, everything, some in moments:
        assert live.features(kept, snapshot=when, limit=50) == everything
        assert live.features(kept, snapshot=when, bbox="40,-5,110,55") == some
        assert live.get(f"/collections/{kept}/count", snapshot=when)["count"] == len(everything)
        assert live.search(kept, snapshot=when, near="0,0", limit=1)["features"][0]["id"] == ids[kept][0]
        live.search(plain, 410, snapshot=when)
    assert live.item(kept, ids[kept][0], snapshot=moments[0][0])["properties"]["n"] == 1
    assert (
        len(live.get("/changes", collections=kept, since=moments[1][0], until=moments[2][0])["commits"]) == 1
    )
    live.get("/changes", 410, collections=f"{kept},{plain}", since=since)
    short = live.get(f"/collections/{plain}/items/{ids[plain][2]}/history")
    assert len(short["versions"]) == 1 and short["since"] > short["versions"][0]["commit"]


def test_a_longer_retention_promises_nothing_that_had_gone_and_a_shorter_one_frees_space(make_cluster):
    cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    roads = live.collection()
    (road,) = live.add(roads, point(1, 1, n=0))
    first = live.search(roads)["snapshot"]
    live.commit(update(roads, road, n=1))
    outlast_window(live)
    second = live.search(roads)["snapshot"]
    live.commit(update(roads, road, n=2))
    live.call("PATCH", f"/collections/{roads}", 200, json={"historySeconds": DAY})
    assert (
        live.call("PATCH", f"/collections/{roads}", 200, json={"title": "R"}).json()["historySeconds"] == DAY
    )
    outlast_window(live, 3)
    for node in cluster.nodes:
        there = Service(node.url)
        page = there.get(f"/collections/{roads}/items/{road}/history")
        assert [one["feature"]["properties"]["n"] for one in page["versions"]] == [2, 1]
        assert first < page["since"] < second
        there.search(roads, 410, snapshot=first)
        there.get("/changes", 410, collections=roads, since=first)
        assert there.search(roads, snapshot=second)["features"][0]["properties"] == {"n": 1}

    for seconds in (1, 0):
        last = live.search(roads)["snapshot"]
        live.commit(update(roads, road, n=3 + seconds))
        live.call("PATCH", f"/collections/{roads}", 200, json={"historySeconds": seconds})
        settings(live, recentSeconds=1)
        wait_until(lambda: old_versions(live) == 0 and len(versions(live, roads, road)) == 1, 60)
        settings(live, recentSeconds=300)
        live.search(roads, 410, snapshot=last)
    assert "historySeconds" not in live.get(f"/collections/{roads}")


def test_versions_keep_their_authors_for_longer_than_retry_keys(make_cluster, monkeypatch):
    cluster = make_cluster(nodes=3, tls=True)
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", str(cluster.dir / "tls/ca.crt"))
    root, kari, ola = (signed_in(cluster, name) for name in ("root", "kari", "ola"))
    roads, plain = root.collection(historySeconds=DAY), root.collection()
    since = root.search(roads)["snapshot"]
    road, other = kari.add(roads, point(1, 1), point(-50, -50))
    edit = ola.workspace()
    edit.http.headers.update(ola.http.headers)
    edit.commit(move(roads, road, 100, 50))
    landed = edit.post("/commit")["commit"]
    kari.commit(update(roads, road, n=1))
    ola.commit(delete(roads, road))
    (well,) = kari.add(plain, point(1, 1))
    assert versions(root, plain, well)[0]["author"] == "kari"

    settings(root, retrySeconds=1)
    outlast_window(root, 5)
    split(root, 3 << 60)
    reader = signed_in(cluster, "per", "reader")
    assert [one["author"] for one in versions(reader, roads, road, limit=3)] == ["ola", "kari", "ola", "kari"]
    assert versions(reader, roads, other)[0]["author"] == "kari"
    feed = reader.get("/changes", collections=roads, since=since)["commits"]
    assert [one["authors"] for one in feed] == [["kari"], ["ola"], ["kari"], ["ola"]]
    assert reader.get(f"/commits/{landed}")["authors"] == ["ola"]

    reader.post(f"/commits/{landed}/revert", status=403)
    kari.call("PATCH", f"/collections/{roads}", 403, json={"historySeconds": 0})
    kari.call("PATCH", f"/collections/{roads}", 200, json={"historySeconds": 2 * DAY})
    root.call("PATCH", f"/collections/{roads}", 200, json={"historySeconds": DAY})


def test_history_dates_and_undo_survive_two_restores(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    roads, plain = live.collection(historySeconds=3600), live.collection()
    (road,), (well,) = live.add(roads, point(1, 1, n=0)), live.add(plain, point(2, 2, n=0))
    since = live.search(roads)["snapshot"]
    edit = live.workspace()
    edit.commit(update(plain, well, n=1))
    landed = edit.post("/commit")["commit"]
    live.commit(update(plain, well, n=2))
    dates = []
    for n in (1, 2):
        dates.append(date())
        live.commit(update(roads, road, n=n))
        expected = versions(live, roads, road)
        outlast_window(live, 2)
        varde("backup", "--url", cluster.url, tmp_path / f"backup-{n}")
        lost = date()
        cluster.down()
        cluster = make_cluster(nodes=1)
        varde("restore", "--url", cluster.url, tmp_path / f"backup-{n}")
        live = Service(cluster.url)
        outlast_window(live, 3)
        assert versions(live, roads, road) == expected
        live.search(roads, 410, snapshot=lost)

    dates.append(date())
    live.commit(update(roads, road, n=3))
    dates.append(date())
    assert [live.item(roads, road, snapshot=when)["properties"]["n"] for when in dates] == [0, 1, 2, 3]
    times = [datetime.fromisoformat(one["time"]) for one in versions(live, roads, road)][::-1]
    assert all(
        abs(one - datetime.fromisoformat(when)) < timedelta(minutes=1)
        for one, when in zip(times, dates, strict=True)
    )
    assert len(live.get("/changes", collections=roads, since=since)["commits"]) == 3
    (clash,) = revert(live, landed).get("/conflicts")["conflicts"]
    assert [clash[side]["properties"]["n"] for side in ("mine", "base", "theirs")] == [0, 1, 2]


def test_a_node_with_a_slow_clock_does_not_take_the_past_for_the_future(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster()
    leader = cluster.node(cluster.status()["catalogue"]["leader"])
    slow = next(node for node in cluster.nodes if node is not leader)
    live = Service(leader.url)
    wells = live.collection(historySeconds=DAY)
    made = live.add(wells, point(1, 1))
    time.sleep(1)
    then = date()
    slow.stop()
    start_with_a_wrong_clock(monkeypatch, tmp_path, -3600)
    slow.start()
    there = Service(slow.url)
    wait_until(lambda: there.call("GET", f"/collections/{wells}/items", None).ok)
    assert there.ids(wells, snapshot=then) == made
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).isoformat()
    assert "in the future" in there.search(wells, 400, snapshot=tomorrow)["detail"]
