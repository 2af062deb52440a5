"""A deleted collection is kept for a day, unless it is purged."""

from concurrent.futures import ThreadPoolExecutor

from backup.test_archive import refusal
from backup.test_backup import outlast_window
from cluster import varde, wait_until
from service import Service, delete, line, point, update

from api.test_deleting_collections import remove, replace, scatter


def kept(live):
    return {one["id"]: one for one in live.get("/cluster/deleted-collections")["collections"]}


def test_it_comes_back_as_it_was_though_another_is_purged(make_cluster):
    cluster = make_cluster(nodes=3, shard_features=500, copy_bytes=1000)
    live = Service(cluster.url)
    roads, junk = live.collection(title="Roads", historySeconds=3600), live.collection()
    made = live.add(roads, *scatter(1500), line((-60, -60), (60, 60), text="x" * 5000))
    live.add(junk, *scatter(100))
    live.commit(update(roads, made[0], lanes=2), delete(roads, made[1]))
    edit = live.workspace()
    edit.commit(delete(roads, made[2]))

    def everything(name):
        histories = [live.get(f"/collections/{name}/items/{one}/history")["versions"] for one in made[:2]]
        etag = live.call("GET", f"/collections/{name}/items/{made[0]}", 200).headers["ETag"]
        return live.features(name), live.features(name, bbox="30,30,40,40"), histories, etag

    expected, before = everything(roads), live.search(roads)["snapshot"]
    replace(live, roads)
    remove(live, junk)
    edit.post("/commit", status=410)
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    edit.post("/commit")  # Without its edit of the roads.
    assert kept(live)[roads]["secondsLeft"] > 86_000
    assert "--confirm" in refusal("collection", "purge", "--url", live.url, junk)
    varde("collection", "purge", "--url", live.url, junk, "--confirm", junk)
    outlast_window(cluster, roads, by_seconds=5)
    for node in cluster.nodes:
        node.kill()
    cluster.up()

    command = ["collection", "undelete", "--url", live.url]
    assert "is kept" in refusal(*command, junk, "--as", "junk")
    assert "exists already" in refusal(*command, roads, "--as", roads)
    varde(*command, roads, "--as", "back")
    assert everything("back") == expected and live.get("/collections/back")["title"] == "Roads"
    assert live.ids(roads) == [] and kept(live) == {}
    live.search("back", 410, snapshot=before)
    live.commit(update("back", made[0], lanes=3))


def test_a_number_chooses_among_namesakes_and_a_repeat_makes_no_second(live):
    wells = live.collection(ids="client", storageCrs="EPSG:25833")
    live.add(wells, {**point(10, 60), "id": "first"})
    expected = live.features(wells)
    replace(live, wells)
    number = kept(live)[wells]["number"]
    remove(live, wells)
    command = ["collection", "undelete", "--url", live.url, wells, "--as", wells]
    assert "--number" in refusal(*command)
    assert f"{wells}  number {number}, deleted 20" in varde("collection", "deleted", "--url", live.url).stdout
    varde(*command, "--number", number)
    live.post(f"/cluster/deleted-collections/{number}/undelete", {"as": wells}, 201)
    assert Service(live.url).features(wells) == expected


def test_of_several_undeletions_at_once_none_gives_a_part(live):
    roads = live.collection()
    for n in range(20):
        live.add(roads, point(n, n, text="x" * 1_000_000))
    remove(live, roads)

    def undelete(name):
        return varde("collection", "undelete", "--url", live.url, roads, "--as", name, check=False)

    with ThreadPoolExecutor() as pool:
        outcomes = dict(zip("abc", pool.map(undelete, "abc"), strict=True))
    assert any(done.returncode == 0 for done in outcomes.values())
    for name, done in outcomes.items():
        if done.returncode == 0:
            assert live.get(f"/collections/{name}/count")["count"] == 20
        else:
            assert "kept" in done.stderr
            live.get(f"/collections/{name}", 404)


def test_it_goes_when_its_time_is_up(make_cluster):
    cluster = make_cluster(nodes=1, undelete_window="2s")
    live = Service(cluster.url)
    roads = live.collection()
    live.add(roads, *scatter(100))

    def stored():
        return sum(shard["features"] for shard in cluster.status()["shards"])

    wait_until(lambda: stored() == 100)
    remove(live, roads)
    wait_until(lambda: stored() == 0)
    assert kept(live) == {}
