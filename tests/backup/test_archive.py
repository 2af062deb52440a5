"""varde archive, and restores to any of its moments."""

import shutil
import time
from datetime import UTC, datetime

import pytest
import requests
from cluster import varde, wait_until
from object_store import SECRET, object_store
from service import Service, delete, insert, point, update

from backup.test_backup import at, relay, scatter, set_window


def spans(live):
    return live.get("/cluster/archive")["restorable"]


def archived(live, commit):
    wait_until(lambda: any(span["to"] >= commit for span in spans(live)))
    return commit


def start(live, folder, **terms):
    live.call("PUT", "/cluster/archive", 204, json={"destination": str(folder), "stepSeconds": 0.1} | terms)
    archived(live, "")


def refusal(*arguments, **options):
    done = varde(*arguments, check=False, **options)
    assert done.returncode == 1
    return done.stderr


def test_any_moment_is_restored_though_nodes_die(make_cluster, tmp_path):
    source, folder = make_cluster(nodes=3, shard_features=300), tmp_path / "archive"
    live = Service(source.url)
    roads, wells = live.collection(historySeconds=3600), live.collection(ids="client")
    made = live.add(roads, *scatter(900, 1))
    live.add(wells, {**point(10, 60), "id": "old"})
    varde("archive", "start", "--url", source.url, folder.name, "--step", "1s", cwd=tmp_path)
    archived(live, "")
    edit = live.workspace()
    edit.commit(update(roads, made[-1], lanes=4))
    moments = {}
    for n, node in enumerate(source.nodes):
        live = Service(source.nodes[n - 1].url)
        node.kill()
        writes = [delete(roads, made[n]), update(roads, made[9], n=n)]
        commit = live.commit(*writes, *(insert(roads, one) for one in scatter(200, n + 2)))["commit"]
        moments[archived(live, commit)] = live.features(roads)
        node.start()
    time.sleep(1)  # Dates are right to a second, either way.
    before_the_mistake = datetime.now(UTC).isoformat()
    time.sleep(1)
    live.call("DELETE", f"/collections/{wells}", 204)
    edit.post("/commit")
    assert "restorable from" in varde("status", "--url", source.url, check=False).stdout
    assert "varde_archive_lag_seconds " in requests.get(source.url + "/metrics", timeout=10).text
    assert "restorable from" in varde("archive", "stop", "--url", source.url).stdout
    assert "not being archived" in refusal("archive", "status", "--url", source.url)
    latest, history = live.features(roads), live.get(f"/collections/{roads}/items/{made[9]}/history")
    source.down()

    first, _, last = moments
    for moment, expected in ((first, moments[first]), (before_the_mistake, moments[last])):
        target = make_cluster(nodes=1)
        assert (
            f"{roads}: {len(expected)} features"
            in varde("restore", "--url", target.url, "--at", moment, folder).stdout
        )
        assert Service(target.url).features(roads) == expected
        assert Service(target.url).ids(wells) == ["old"]
        at(target, edit).post("/commit")
    restored = Service(make_cluster(nodes=3).url)
    varde("restore", "--url", restored.url, folder)
    assert restored.features(roads) == latest and restored.get("/workspaces")["workspaces"] == []
    assert restored.get(f"/collections/{roads}/items/{made[9]}/history")["versions"] == history["versions"]
    restored.get(f"/collections/{wells}", 404)
    assert "begins only at" in refusal("backup", "verify", folder, "--at", "2001-01-01")
    assert "reaches only to" in refusal("backup", "verify", folder, "--at", "2101-01-01")


def test_a_bucket_takes_an_archive_and_a_backup(make_cluster, tmp_path_factory):
    source = make_cluster(nodes=3)
    live = Service(source.url)
    roads = live.collection()
    made = live.add(roads, *scatter(500, 1, size=3000))
    with object_store(tmp_path_factory.mktemp("s3"), "maps") as env:
        place, command = "s3://maps/nord kart/æ", ["archive", "start", "--url", live.url, "--step", "1s"]
        assert "403 SignatureDoesNotMatch" in refusal(
            *command, place, env=env | {"AWS_SECRET_ACCESS_KEY": "x"}
        )
        assert "AWS_ACCESS_KEY_ID" in refusal(*command, place, env=env | {"AWS_ACCESS_KEY_ID": ""})
        assert "not empty" in refusal(*command, "s3://maps", env=env)
        varde(*command, place, env=env)
        archived(live, "")
        archived(live, live.commit(delete(roads, made[0]), update(roads, made[1], lanes=2))["commit"])
        shown = [live.call("GET", path, 200).content for path in ("/cluster", "/cluster/archive", "/metrics")]
        shown.append(
            live.call("POST", "/cluster/backups", 201).content
        )  # What backups have of the catalogue.
        logs = [log.read_bytes() for log in source.dir.rglob("*.log") if b"\0" not in log.read_bytes()]
        assert len(logs) == 3 and not any(SECRET.encode() in text for text in shown + logs)
        varde("backup", "--url", live.url, "s3://maps/monday", env=env)
        for copy in (place, "s3://maps/monday/"):
            restored = Service(make_cluster(nodes=1).url)
            varde("restore", "--url", restored.url, copy, env=env)
            assert restored.features(roads) == live.features(roads)
        assert "another cluster's" in refusal("archive", "start", "--url", restored.url, place, env=env)


def test_an_outage_stops_no_commit_and_a_long_one_leaves_a_named_gap(make_cluster, tmp_path):
    source, folder = make_cluster(nodes=1), tmp_path / "archive"
    live = Service(source.url)
    roads = live.collection()
    [road] = live.add(roads, point(1, 1))
    set_window(source, 1)

    def outage(ends):
        folder.rename(tmp_path / "unmounted")
        wait_until(lambda: "mounted" in live.get("/cluster/archive").get("trouble", ""))
        during = live.commit(update(roads, road, state="during"))["commit"]
        after = live.commit(update(roads, road, state="after"))["commit"]
        assert varde("status", "--url", source.url, check=False).returncode == 2
        ends(after)
        assert not folder.exists()
        (tmp_path / "unmounted").rename(folder)
        archived(live, after)
        return during

    start(live, folder)
    during = outage(lambda _: time.sleep(3))
    assert len(spans(live)) == 1
    varde("restore", "--url", source.url, folder, "--at", during, "--collection", roads, "--as", "then")
    assert live.item("then", road)["properties"] == {"state": "during"}

    start(live, folder, holdSeconds=1)
    during = outage(lambda after: wait_until(lambda: source.status()["horizon"] > after))
    assert len(spans(live)) == 2 and "gap " in varde("archive", "status", "--url", source.url).stdout
    assert f"({spans(live)[0]['to']}) to " in refusal("backup", "verify", folder, "--at", during)
    assert "then: 1 features" in varde("backup", "verify", folder).stdout


def test_a_bare_mount_point_does_not_pass_for_the_archive(own_map, tmp_path):
    folder = tmp_path / "archive"
    start(own_map, folder)
    folder.rename(tmp_path / "unmounted")
    folder.mkdir(exist_ok=True)
    assert "mounted" in refusal("archive", "start", "--url", own_map.url, folder, "--hold", "12h")
    shutil.rmtree(folder)
    (tmp_path / "unmounted").rename(folder)
    archived(own_map, own_map.commit(insert("roads", point(1, 1)))["commit"])
    assert "roads: 1 features" in varde("backup", "verify", folder).stdout


def test_links_are_merged_and_then_expire(own_map, tmp_path):
    roads, folder = own_map.collection(), tmp_path / "archive"
    start(own_map, folder)
    commits = []

    def links():
        return [
            [int(time, 16) for time in path.name.split("-")] for path in folder.glob("index/1*-" + "?" * 16)
        ]

    def has_merged():
        commits.append(own_map.commit(insert(roads, point(1, 1)))["commit"])
        return max(until - since for since, until in links()) > 3 * 10**9

    wait_until(has_merged)
    since, until = max(links(), key=lambda link: link[1] - link[0])

    # It may itself be merged into a longer one meanwhile.
    def sole_cover():
        found = [(a, b) for a, b in links() if a < until and since < b]
        return len(found) == 1 and found[0][0] <= since and until <= found[0][1] and found[0]

    cover = wait_until(sole_cover)
    middle = next(n for n, commit in enumerate(commits) if int(commit, 16) > (since + until) // 2)
    assert (
        f"{roads}: {middle + 1} features" in varde("backup", "verify", folder, "--at", commits[middle]).stdout
    )

    (stranger := next(folder.glob("parts/0000*")) / "notes.txt").write_text("not the archive's")
    start(own_map, folder, retentionSeconds=1)
    wait_until(lambda: spans(own_map)[0]["from"] > commits[-1])
    assert not [path for begin in (since, cover[0]) for path in folder.glob(f"parts/{begin:016x}-*")]
    assert list(stranger.parent.iterdir()) == [stranger]
    assert f"{roads}: {len(commits)} features" in varde("backup", "verify", folder).stdout


@pytest.fixture(scope="module")
def stopped(cluster, tmp_path_factory):
    """An archive of two collections, and its commits: one in the base, and one in each of three links."""
    live, folder = Service(cluster.url), tmp_path_factory.mktemp("stopped") / "archive"
    live.post("/collections", {"id": "roads", "title": "Roads", "historySeconds": 3600}, 201)
    live.post("/collections", {"id": "wells"}, 201)
    made = live.add("roads", *scatter(300, 1))
    commits = [live.commit(insert("wells", point(1, 1)), delete("roads", made[0]))["commit"]]
    start(live, folder, stepSeconds=3600)
    for n in (1, 2, 3):
        commits.append(live.commit(delete("roads", made[n]), update("roads", made[9], n=n))["commit"])
        start(live, folder, stepSeconds=3600)
        archived(live, commits[-1])
    live.call("DELETE", "/cluster/archive", 200)
    return folder, commits, made[9]


def flip(path):
    path.write_bytes(path.read_bytes()[:-1] + bytes([path.read_bytes()[-1] ^ 1]))


@pytest.mark.parametrize(
    ("kind", "lost", "cause"),
    [
        ("parts", False, "damaged"),
        ("parts", True, "missing"),
        ("index", False, "damaged"),
        ("index", True, "gap after"),
    ],
)
def test_a_broken_chain_is_refused_by_name(stopped, make_cluster, tmp_path, kind, lost, cause):
    target = Service(make_cluster(nodes=1).url)
    folder, commits = shutil.copytree(stopped[0], tmp_path / "copy"), stopped[1]
    [victim] = [path for path in folder.glob(f"{kind}/1*") if path.name[:16] < commits[2] <= path.name[17:]]
    if kind == "parts":
        victim = next(victim.iterdir())
    victim.unlink() if lost else flip(victim)
    said = refusal("restore", "--url", target.url, folder)
    assert cause in said and victim.name[:16] in said
    varde("restore", "--url", target.url, folder, "--at", commits[1])
    assert len(target.ids("roads")) == 298


def test_a_restore_goes_on_where_it_stopped(stopped, live, make_cluster, tmp_path):
    folder, target = shutil.copytree(stopped[0], tmp_path / "copy"), make_cluster(nodes=1)

    def cut(page):
        time.sleep(1.1 * (page == 1))  # Progress is recorded once a second.
        return page == 3

    with relay(target, cut) as url:
        assert "the line is cut" in refusal("restore", "--url", url, folder)
    for part in folder.glob("parts/0000*/" + "?" * 16):
        if part.stat().st_size > 5000:
            part.unlink()
    assert "missing" in refusal("backup", "verify", folder)
    assert "Going on" in varde("restore", "--url", target.url, folder).stdout
    assert Service(target.url).features("roads") == live.features("roads")


@pytest.mark.parametrize("shared", [True, False])
def test_one_collection_comes_into_a_running_cluster(stopped, cluster, live, shared):
    folder, commits, road = stopped
    name = f"roads-{shared}"
    command = ["restore", folder, "--at", commits[2], "--collection", "roads"]
    with relay(cluster, lambda _: False) as url:
        varde(*command, "--as", name, "--url", cluster.url if shared else url)
    assert live.features(name) == live.features("roads", snapshot=commits[2])
    assert live.get(f"/collections/{name}")["title"] == "Roads"
    versions = [live.get(f"/collections/{one}/items/{road}/history")["versions"] for one in (name, "roads")]
    assert versions[0] == versions[1][1:] and len(versions[0]) == 3
    undo = live.post(f"/commits/{commits[1]}/revert", {}, 201)["id"]
    assert {change["collection"] for change in live.get(f"/workspaces/{undo}/changes")["changes"]} == {
        "roads"
    }
    live.commit(update(name, road, n=9))
    assert "exists already" in refusal(*command, "--as", "wells", "--url", cluster.url)
    assert "no collection 'paths'" in refusal(*command[:-1], "paths", "--as", "x", "--url", cluster.url)


def test_a_collection_from_just_before_its_rules_ended_has_them(own_map, tmp_path):
    folder = tmp_path / "archive"
    wells = own_map.collection(
        enforce=True, schema={"required": ["depth"], "properties": {"depth": {"type": "integer"}}}
    )
    start(own_map, folder, stepSeconds=15)
    before = own_map.commit(insert(wells, point(1, 1, depth=3)))["commit"]
    own_map.call("PATCH", f"/collections/{wells}", 200, json={"enforce": False})
    archived(own_map, before)
    varde("restore", folder, "--at", before, "--collection", wells, "--as", "copy", "--url", own_map.url)
    own_map.call("POST", "/collections/copy/items", 422, json=point(2, 2))
    wait_until(lambda: own_map.get("/collections/copy").get("enforce"))


def test_a_moment_just_after_a_collection_got_history_and_rules_has_them(own_map, make_cluster, tmp_path):
    folder = tmp_path / "archive"
    [road] = own_map.add("roads", point(1, 1, code=1))
    start(own_map, folder, stepSeconds=15)
    wanted = {"historySeconds": 3600, "indexes": [{"fields": ["code"], "unique": True}]}
    own_map.call("PATCH", "/collections/roads", 200, json=wanted)
    after = archived(own_map, own_map.commit(update("roads", road, code=2))["commit"])
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", folder, "--at", after, "--url", restored.url)
    assert restored.get("/collections/roads")["historySeconds"] == 3600
    assert len(restored.get(f"/collections/roads/items/{road}/history")["versions"]) == 2
    restored.call("POST", "/collections/roads/items", 422, json=point(2, 2, code=2))


def test_an_undeleted_collection_reaches_the_archive(make_cluster, tmp_path):
    live, folder = Service(make_cluster(nodes=1).url), tmp_path / "archive"
    roads = live.collection()
    made = live.add(roads, *scatter(50, 1))
    live.call("DELETE", f"/collections/{roads}", 204)
    start(live, folder)
    varde("collection", "undelete", "--url", live.url, roads, "--as", roads)
    archived(live, live.commit(delete(roads, made[0]))["commit"])
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, folder)
    assert restored.ids(roads) == sorted(made[1:])
