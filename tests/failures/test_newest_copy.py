"""The manual's steps for an override keep every commit that some node still has."""

import time

import pytest
from cluster import varde, wait_until
from service import Service, point

from failures.test_overrides import is_well


class Map:
    def __init__(self, cluster):
        self.cluster, self.values = cluster, []
        self.collection = Service(cluster.url).collection()
        wait_until(lambda: is_well(cluster.url), 60)

    def write(self, node):
        values = range(len(self.values), len(self.values) + 150)
        Service(node.url).add(self.collection, *(point(n * 37 % 340 - 170, n % 80, value=n) for n in values))
        self.values += values
        time.sleep(3)  # For the replicas that the commit did not wait for.

    def is_whole_at(self, node):
        found = Service(node.url).features(self.collection)
        return sorted(feature["properties"]["value"] for feature in found) == self.values


def overrule(node, asked):
    return varde("admin", "trust-disk", node.id, "--accept-loss", "--url", asked.url, check=False)


def lose_and_recover(cluster, lost, stale, current):
    for node in lost:
        node.pause()
    for node in lost:
        node.wipe()
    stale.start()
    time.sleep(2)  # It catches up on the shards that it shares with the other survivor.
    for node in lost:
        node.start()
    time.sleep(3)  # It stands for election in the others.

    def has_recovered():
        for node in (*lost, current, stale):
            overrule(node, current)
        return is_well(cluster.url)

    wait_until(has_recovered, 90)


def test_the_later_of_two_survivors_wins_among_five_replicas(make_cluster):
    cluster = make_cluster(nodes=5, replicas=5, shard_features=10, threads=1)
    *lost, current, stale = cluster.nodes
    written = Map(cluster)
    written.write(current)
    stale.stop()
    written.write(current)
    lose_and_recover(cluster, lost, stale, current)
    assert written.is_whole_at(stale)


def test_a_split_that_a_stale_node_replays_does_not_replace_the_grown_child(make_cluster):
    cluster = make_cluster(nodes=4, shard_features=10, repair_after="6s", threads=1)
    current, stale, *lost = cluster.nodes
    written = Map(cluster)
    written.write(current)
    stale.kill()
    written.write(current)

    def is_rebuilt():
        status = cluster.status()
        return all(stale.id not in group["replicas"] for group in [*status["shards"], status["catalogue"]])

    wait_until(is_rebuilt, 90)
    written.write(current)
    lose_and_recover(cluster, lost, stale, current)
    assert written.is_whole_at(stale)


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_nobody_is_led_to_give_up_a_node_that_is_only_down(make_cluster, absence):
    cluster = make_cluster(threads=1)
    stale, lost, current = cluster.nodes
    written = Map(cluster)
    written.write(current)
    stale.kill()
    written.write(current)
    lost.wipe()
    lost.start()
    getattr(current, absence)()
    stale.start()

    def advice():
        said = varde("status", "--url", stale.url, check=False).stdout
        return said if "They wait for node 3" in said else None

    said = wait_until(advice)
    assert "Start node 3" in said and "trust-disk" not in said
    for node in (stale, lost):
        assert "start node 3 first" in overrule(node, stale).stderr
    current.start() if absence == "kill" else current.resume()
    wait_until(lambda: is_well(stale.url), 60)
    assert written.is_whole_at(stale)
