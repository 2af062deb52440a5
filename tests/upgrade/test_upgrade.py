"""A cluster of the last release is upgraded one node at a time. `make test-upgrade` builds that program."""

import itertools
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from time import monotonic

import pytest
import requests
from backup.test_archive import archived, spans, start
from backup.test_kept_moments import add_road, roads_in
from cluster import varde, wait_until
from failures.test_overrides import TEARABLE, searches_agree_with_reads, tear_and_overrule
from faults import WINDOW, checked
from pieces.test_doubts import adjusted_split
from pieces.test_ways import Direct, InWorkspace, Track
from service import Service, insert, line, point, update
from tablet import Tablet, by_name, client

from upgrade.releases import FORMAT, LAST_FORMAT, last_release

PATIENCE = 180


def is_well(node):
    return varde("status", "--url", node.url, check=False).returncode == 0


def upgrade(node):
    node.stop()
    node.start()
    wait_until(lambda: is_well(node), PATIENCE)


def committed(url, key, body):
    with suppress(requests.RequestException):
        reply = requests.post(f"{url}/transactions", json=body, headers={"Idempotency-Key": key}, timeout=15)
        assert reply.status_code in (200, 429, 503, 504), reply.text
        return reply.ok and reply.json()
    return None


@contextmanager
def in_the_background(work, stop):
    with ThreadPoolExecutor() as pool:
        worker = pool.submit(work)
        try:
            yield
        finally:
            stop.set()
        worker.result()


@contextmanager
def repeating(nodes):
    """Sends each commit to every node under one key, and again after the block. Each must be stored once."""
    live = Service(nodes[0].url)
    names = [live.collection(), live.collection(storageCrs="EPSG:25833")]
    stop, results = threading.Event(), []

    def send(number, node):
        body = {"writes": [insert(name, point(15 + number / 997, 60.1, number=number)) for name in names]}
        return wait_until(lambda: committed(node.url, f"repeat {number}", body), PATIENCE)

    def work():
        for number in itertools.count():
            first, *others = (send(number, node) for node in random.sample(nodes, len(nodes)))
            assert others == [first] * len(others)
            results.append(first)
            if stop.wait(0.1):
                return

    with in_the_background(work, stop):
        yield
    assert [send(number, random.choice(nodes)) for number in range(len(results))] == results
    for name in names:
        stored = sorted(found["properties"]["number"] for found in Service(nodes[0].url).features(name))
        assert stored == list(range(len(results)))


@contextmanager
def benchmarked(url, folder):
    """Runs the mix throughout the block, and checks its answers."""
    stop, report = threading.Event(), folder / "report"
    mix = ["--url", url, "--rate=300", "--edits=5", "--warm-up=0", "--seconds=20", f"--json={report}"]

    def work():
        while not stop.is_set():
            varde("bench", *mix, check=False, cwd=folder)

    with in_the_background(work, stop):
        yield
    runs = [json.loads(line) for line in report.read_text().splitlines()]
    assert runs and all(run["checked"] > 0 and run["wrong"] == 0 for run in runs), runs


def split_and_merge(node, place):
    """Cuts empty land into shards, and waits until they have merged again."""
    keys = {f"{(1 << 58) + (place << 40) + (step << 30):016x}" for step in range(1, 5)}

    def cuts():
        return keys & {shard["keys"][0] for shard in Service(node.url).get("/cluster/routes")["shards"]}

    def split():
        requests.post(f"{node.url}/cluster/splits", json={"keys": sorted(keys)}, timeout=15)
        return cuts() == keys

    wait_until(split, PATIENCE)
    wait_until(lambda: len(cuts()) <= 2, PATIENCE)


def test_the_main_job_runs_through_a_rolling_upgrade(make_cluster, tmp_path):
    with last_release():
        cluster = make_cluster(nodes=3, shard_features=1000, recent_window=WINDOW)
        varde("generate", "--url", cluster.url, "--features=20k")
    first, second, third = founders = cluster.nodes
    assert wait_until(lambda: cluster.status()["format"] == LAST_FORMAT)

    # Otherwise its commits would keep every shard too busy to merge.
    confined = checked(founders, tmp_path, "--confined")
    with confined, benchmarked(third.url, tmp_path), repeating(founders):
        upgrade(first)
        split_and_merge(first, 1)
        # Shards move to a node of the old version, and later away from it.
        with last_release():
            cluster.up(nodes=4)
        wait_until(lambda: cluster.status()["nodes"][-1]["replicas"] >= 5, PATIENCE)
        upgrade(second)
        split_and_merge(third, 2)
        upgrade(third)
        assert cluster.status()["format"] == LAST_FORMAT
        varde("admin", "drain", "--url", first.url, 4)
        upgrade(cluster.node(4))
        wait_until(lambda: cluster.status()["format"] == FORMAT, PATIENCE)
        split_and_merge(second, 3)


@pytest.mark.parametrize("upgraded", [(1,), (2, 3), (1, 2, 3)])
def test_an_override_during_the_upgrade_leaves_one_map(make_cluster, upgraded):
    def start_as_due(node):
        with nullcontext() if node.id in upgraded else last_release():
            node.start()

    with last_release():
        cluster = make_cluster(**TEARABLE)
    tear_and_overrule(cluster, start_as_due)
    assert cluster.status()["format"] == LAST_FORMAT
    for node in cluster.nodes:
        assert searches_agree_with_reads(node.url)


def test_a_rebase_hides_no_deletion_from_a_workspace_of_the_last_release(make_cluster):
    with last_release():
        cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    edits = {}
    for name in (live.collection() for _ in range(8)):
        edits[name] = live.workspace()
        edits[name].add(name, point(10, 60))
    for number, (name, edit) in enumerate(reversed(edits.items())):
        if number < len(cluster.nodes):
            cluster.nodes[number].stop()
            cluster.nodes[number].start()
        wanted = FORMAT if number >= len(cluster.nodes) - 1 else LAST_FORMAT
        wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)
        wait_until(lambda wanted=wanted: cluster.status()["format"] == wanted)
        live.call("DELETE", f"/collections/{name}", 204)
        elsewhere = Service(edit.url.replace(live.url, cluster.nodes[1 + number % 2].url))
        elsewhere.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
        edit.post("/commit", status=410)


def test_the_last_release_reads_what_is_archived_and_backed_up_until_the_upgrade_ends(make_cluster, tmp_path):
    with last_release():
        cluster = make_cluster(nodes=3)
    live, folder = Service(cluster.url), tmp_path / "archive"
    live.collection(id="roads")
    start(live, folder)
    commits = [archived(live, add_road(live))]
    for node in cluster.nodes:
        varde("backup", "--url", live.url, backup := tmp_path / f"backup-{node.id}")
        with last_release():
            assert roads_in(folder, "--at", commits[-1]) == roads_in(backup) == len(commits)
        node.stop()
        node.start()
        wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)
        commits.append(archived(live, add_road(live)))
    wait_until(lambda: cluster.status()["format"] == FORMAT, PATIENCE)
    commits.append(archived(live, add_road(live)))
    assert len(spans(live)) == 1
    assert [roads_in(folder, "--at", commit) for commit in commits] == [1, 2, 3, 4, 5]
    with last_release():
        restored = Service(make_cluster(nodes=1).url)
        varde("restore", "--url", restored.url, backup)
    assert len(restored.features("roads")) == 3


def test_either_release_syncs_a_checkout(live, roads, tmp_path):
    live.add(roads, point(1, 1, name="a", n=1))
    tablet = Tablet(client.Client(live.url), tmp_path / "roads.gpkg", roads)
    with last_release():
        varde("checkout", "--url", live.url, "--collection", roads, tablet.path)
    tablet.change("a", n=2)
    assert tablet.sync().sent == 1
    tablet.change(None, "POINT(2 2)", name="new")
    with last_release():
        assert "Sent 1 edit " in varde("sync", "--url", live.url, tablet.path).stdout
    assert tablet.sync().sent == 0
    assert {name: one["properties"].get("n") for name, one in by_name(live, roads).items()} == {
        "a": 2,
        "new": None,
    }


def test_a_new_node_of_the_last_release_joins_through_an_upgraded_one(make_cluster):
    """Until it has heard the cluster's format, its messages are refused like those of an older release."""
    with last_release():
        cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    roads = live.collection()
    made = live.add(roads, point(10, 60))
    for node in cluster.nodes[:2]:
        node.stop()
        node.start()
    cluster.nodes[2].wipe()
    with last_release():
        cluster.up()
    wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)
    assert Service(cluster.nodes[2].url).ids(roads) == made
    assert not any("is refused" in node.log.read_text() for node in cluster.nodes)


@pytest.mark.parametrize(("leave", "come_back"), [("stop", "start"), ("pause", "resume")])
def test_a_node_that_missed_the_end_of_the_upgrade_works_by_the_new_rules(make_cluster, leave, come_back):
    """Under those a plain split is sure, so a fix reaches its piece without a question."""
    with last_release():
        cluster = make_cluster(nodes=5)
    live, late, last = Service(cluster.nodes[0].url), cluster.nodes[3], cluster.nodes[4]
    roads = live.collection()
    ids = live.add(roads, *(line((x, 60), (x + 1, 60), (x + 2, 60), speed=80) for x in range(0, 36, 3)))
    for node in cluster.nodes:
        if node is last:
            wait_until(lambda: cluster.status()["nodes"][3]["format"] == FORMAT, PATIENCE)
            getattr(late, leave)()
        node.stop()
        node.start()
        wait_until(lambda node=node: node is last or is_well(node), PATIENCE)
    wait_until(lambda: live.get("/cluster")["format"] == FORMAT, PATIENCE)
    edit = live.workspace()
    edit.commit(*(update(roads, road, speed=30) for road in ids))

    def split(x, road):
        shortened = {**update(roads, road), "patch": {"geometry": line((x, 60), (x + 1, 60))["geometry"]}}
        body, deadline = (
            {"writes": [shortened, insert(roads, line((x + 1, 60), (x + 2, 60), speed=80))]},
            monotonic() + PATIENCE,
        )
        while not committed(late.url, f"split {x}", body):
            assert monotonic() < deadline

    with ThreadPoolExecutor(len(ids)) as pool:
        splits = pool.map(split, range(0, 36, 3), ids)
        getattr(late, come_back)()
        list(splits)
    refusal = edit.post("/commit", status=409)
    edit.post("/rebase", {"upTo": refusal["upTo"], "others": "merge"})
    edit.post("/commit")
    assert [found["properties"]["speed"] for found in live.features(roads)] == [30] * 2 * len(ids)


def contested(workspace, url):
    at_that_node = Service(f"{url}/workspaces/{workspace.get('')['id']}")
    return [clash["contested"] for clash in at_that_node.get("/conflicts")["conflicts"]]


def test_a_doubt_is_asked_about_by_both_releases_and_an_old_tie_is_one(make_cluster):
    """The last release takes every tie for sure, and its own do not say whether they were guessed."""
    with last_release():
        cluster = make_cluster(nodes=3)
    new, old, last = cluster.nodes
    plain = Track(None, live=Service(old.url))
    fixer = InWorkspace(plain)
    fixer.fix(speed=30)
    Direct(plain).split(3)
    upgrade(new)

    theirs, mine = Track(None, live=Service(new.url)), Track(None, live=Service(new.url))
    other_fixer, splitter = InWorkspace(theirs), InWorkspace(mine)
    other_fixer.fix(speed=30)
    adjusted_split(Direct(theirs))
    adjusted_split(splitter)
    splitter.fix(3, name="Side")
    Direct(mine).fix(speed=30)
    for node in (new, old):
        assert contested(other_fixer.place, node.url) == [["/properties/speed"]]
        assert all(contested(splitter.place, node.url))

    upgrade(old)
    upgrade(last)
    wait_until(lambda: Service(old.url).get("/cluster")["format"] == FORMAT, PATIENCE)
    assert fixer.land() == other_fixer.land() == ["/properties/speed"]
    versions = plain.live.get(f"/collections/{plain.name}/items/{plain.at(3)['id']}/history")["versions"]
    assert versions[0]["splitFrom"] == plain.at(0)["id"]
