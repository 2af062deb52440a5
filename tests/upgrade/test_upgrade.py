"""A cluster of the last release is upgraded one node at a time. `make test-upgrade` builds that program."""

import itertools
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress

import pytest
import requests
from cluster import varde, wait_until
from failures.test_overrides import TEARABLE, searches_agree_with_reads, tear_and_overrule
from faults import WINDOW, checked
from service import Service, insert, point
from staff import Staff

from upgrade.releases import V030, from_each_release
from upgrade.test_versions import FORMAT

PATIENCE = 180


def is_well(node):
    return varde("status", "--url", node.url, check=False).returncode == 0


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


@from_each_release
def test_the_main_job_runs_through_a_rolling_upgrade(make_cluster, release, tmp_path):
    with release.installed():
        cluster = make_cluster(nodes=3, shard_features=1000, recent_window=WINDOW)
        varde("generate", "--url", cluster.url, "--features=20k")
    first, second, third = founders = cluster.nodes
    assert wait_until(lambda: cluster.status()["format"] == release.format)

    def upgrade(node):
        node.stop()
        node.start()
        wait_until(lambda: is_well(node), PATIENCE)

    # Otherwise its commits would keep every shard too busy to merge.
    confined = checked(founders, tmp_path, "--confined")
    with confined, benchmarked(third.url, tmp_path), repeating(founders):
        upgrade(first)
        split_and_merge(first, 1)
        # Shards move to a node of the old version, and later away from it.
        with release.installed():
            cluster.up(nodes=4)
        wait_until(lambda: cluster.status()["nodes"][-1]["replicas"] >= 5, PATIENCE)
        upgrade(second)
        split_and_merge(third, 2)
        upgrade(third)
        assert cluster.status()["format"] == release.format
        varde("admin", "drain", "--url", first.url, 4)
        upgrade(cluster.node(4))
        wait_until(lambda: cluster.status()["format"] == FORMAT, PATIENCE)
        split_and_merge(second, 3)


@pytest.mark.parametrize("upgraded", [(1,), (2, 3), (1, 2, 3)])
@from_each_release
def test_an_override_during_the_upgrade_leaves_one_map(make_cluster, release, upgraded):
    def start(node):
        with nullcontext() if node.id in upgraded else release.installed():
            node.start()

    with release.installed():
        cluster = make_cluster(**TEARABLE | {"nodes": 5})
    # It votes nowhere, but only its upgrade lets it say so.
    Service(cluster.url).call("PUT", "/cluster/nodes/5/drain", 204)
    wait_until(lambda: all(5 not in shard["replicas"] for shard in cluster.status()["shards"]))
    tear_and_overrule(cluster, start)
    wait_until(lambda: cluster.status()["format"] == FORMAT, PATIENCE)  # Each was named in a refusal.
    for node in cluster.nodes:
        assert searches_agree_with_reads(node.url)


@from_each_release
def test_a_rebase_hides_no_deletion_from_a_workspace_of_the_last_release(make_cluster, release):
    with release.installed():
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
        wanted = FORMAT if number >= len(cluster.nodes) - 1 else release.format
        wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)
        wait_until(lambda wanted=wanted: cluster.status()["format"] == wanted)
        # Before format 4, only a node of the old release deletes.
        deleter, rebaser = (0, 1 + number % 2) if wanted >= 4 else (2, 1)
        Service(cluster.nodes[deleter].url).call("DELETE", f"/collections/{name}", 204)
        elsewhere = Service(edit.url.replace(live.url, cluster.nodes[rebaser].url))
        elsewhere.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
        edit.post("/commit", status=410)


def test_accounts_keep_their_rights_and_get_no_limits_that_an_old_node_would_ignore(make_cluster):
    with V030.installed():
        staff = Staff(make_cluster(nodes=3, tls=True))
    root, roads = staff.root, staff.root.collection()
    old_pin = staff.kari.post("/snapshots", {}, 201)["id"]
    limited = {"role": "editor", "collections": [roads], "area": [0, 0, 2, 2]}
    for number, node in enumerate(staff.cluster.nodes):
        for path, body in [
            ("/accounts/local", limited),
            ("/accounts/local", {"role": "admin", "seconds": 1}),
            ("/groups/town", limited),
        ] * bool(number):
            assert "upgrade" in root.call("PUT", path, None, json=body).json()["detail"]
        staff.bearer(staff.guest.secret, 0).post("/snapshots", {}, 403)
        passing = staff.hire("passing", role="reader").secret
        for person in [staff.bearer(passing, place) for place in range(3)]:
            person.get("/cluster")
        root.run("account", "revoke", "passing")
        for place in range(3):
            staff.bearer(passing, place).get("/cluster", 401)
        node.stop()
        node.start()
        wait_until(lambda: root.run("status", check=False).returncode == 0, PATIENCE)
        staff.bearer(staff.ola.secret, number).add(roads, point(50, 50))
    wait_until(lambda: root.get("/cluster")["format"] == FORMAT, PATIENCE)
    staff.hire("local", **limited).commit(insert(roads, point(50, 50)), status=403)
    staff.guest.post("/snapshots", {}, 201)
    staff.guest.call("DELETE", f"/snapshots/{old_pin}", 403)
    staff.ola.call("DELETE", f"/snapshots/{old_pin}", 204)
