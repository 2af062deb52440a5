"""A cluster of 0.2.0, which is too old to serve beside this version. `make test-upgrade` builds that."""

import itertools
import threading
from collections.abc import Callable
from typing import Any

import pytest
from cluster import Cluster, Node, varde, wait_until
from service import Service, insert, point, update

from upgrade.releases import V020
from upgrade.test_upgrade import PATIENCE, committed, in_the_background, is_well
from upgrade.test_versions import FORMAT


@pytest.fixture
def older(make_cluster: Callable[..., Cluster]) -> Cluster:
    with V020.installed():
        cluster = make_cluster(nodes=3, shard_features=60)
    wait_until(lambda: cluster.status()["format"] == 2)
    return cluster


def upgrade(*nodes: Node) -> None:
    """They are killed, so that their logs hold entries that only the new version applies."""
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()


def await_the_new_format(cluster: Cluster) -> None:
    wait_until(lambda: all(map(is_well, cluster.nodes)) and cluster.status()["format"] == FORMAT, PATIENCE)


def test_a_half_upgraded_cluster_says_so_and_loses_nothing(older: Cluster) -> None:
    pairs = Service(older.url).collection()
    stop = threading.Event()
    results: list[Any] = []

    def send(number: int) -> Any:
        body = {"writes": [insert(pairs, point(x + number / 1e4, 47, number=number)) for x in (-100, 100)]}
        tries = (committed(node.url, f"pair {number}", body) for node in itertools.cycle(older.nodes))
        reply = wait_until(lambda: next(tries), PATIENCE)
        return reply["commit"], reply["ids"]

    def write() -> None:
        while not stop.wait(0.01):
            results.append(send(len(results)))

    def await_writes() -> None:
        enough = len(results) + 70
        wait_until(lambda: len(results) >= enough, PATIENCE)

    with in_the_background(write, stop):
        await_writes()
        for node in older.nodes[:-1]:
            upgrade(node)
            wait_until(lambda: is_well(older.nodes[-1]), PATIENCE)
            closed = Service(node.url)
            read = closed.get(f"/collections/{pairs}/items", 503)
            for refusal in (read, closed.commit(insert(pairs, point(0, 0, number=-1)), status=503)):
                assert "cannot serve beside" in refusal["detail"]
            await_writes()
            status = varde("status", "--url", node.url, check=False)
            assert status.returncode == 2 and "An upgrade is under way" in status.stdout
        upgrade(older.nodes[-1])
        await_the_new_format(older)
        await_writes()
    assert [send(number) for number in range(len(results))] == results
    for node in older.nodes:
        stored = sorted(found["properties"]["number"] for found in Service(node.url).features(pairs))
        assert stored == sorted([*range(len(results))] * 2)


def test_a_rebase_hides_no_deletion_from_an_older_workspace(older: Cluster) -> None:
    live = Service(older.url)
    edits = {}
    for name in (live.collection() for _ in range(9)):
        edits[name] = live.workspace()
        edits[name].add(name, point(10, 60))
    upgrade(*older.nodes)
    await_the_new_format(older)
    # Each node in turn rebases at once, and so mostly before it has heard of the deletion.
    for node, (name, edit) in zip(itertools.cycle(older.nodes), reversed(edits.items())):
        live.call("DELETE", f"/collections/{name}", 204)
        elsewhere = Service(edit.url.replace(live.url, node.url))
        elsewhere.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
        edit.post("/commit", status=410)


def test_an_older_revert_lists_a_null_that_it_brings_back(older: Cluster) -> None:
    """Format 2 could not mark a workspace's edits as those of a revert."""
    live = Service(older.url)
    houses = live.collection()

    def revert() -> Any:
        [house] = live.add(houses, point(10, 60, colour=None))
        cleared = live.commit(update(houses, house, colour=None))["commit"]
        reply = live.call("POST", f"/commits/{cleared}/revert", None)
        return reply.status_code == 201 and reply.json()["id"]

    workspace = wait_until(revert, PATIENCE)  # Once every node is known to stamp its commits.
    upgrade(*older.nodes)
    await_the_new_format(older)
    assert '"colour":null' in live.call("GET", f"/workspaces/{workspace}/changes", 200).text


def test_an_older_workspace_lands_after_the_deletion_of_another_collection(
    older: Cluster, request: pytest.FixtureRequest
) -> None:
    live = Service(older.url)
    scratch, wells = live.collection(), live.collection()
    edit = live.workspace()
    edit.add(wells, point(10, 60))
    upgrade(*older.nodes)
    await_the_new_format(older)
    live.call("DELETE", f"/collections/{scratch}", 204)
    reply = edit.call("POST", "/commit", None)
    assert reply.ok or f"'{scratch}' has been deleted" in reply.text
    request.applymarker(pytest.mark.xfail(strict=True, reason="it has no list of its collections"))
    assert reply.ok
