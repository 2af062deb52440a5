"""Restarts, reboots and old images of real nodes. old_disks_test.cc has the narrower orders."""

import shutil
from contextlib import ExitStack

import pytest
import requests
from cluster import free_ports, lone_node, notes_of, varde, wait_until

ITEMS = "/collections/c/items"


def put(url, name):
    feature = {"type": "Feature", "id": name, "geometry": {"type": "Point", "coordinates": [10, 60]}}
    return requests.post(url + ITEMS, json=feature | {"properties": {}}).status_code


def names(url):
    reply = requests.get(url + ITEMS)
    return {feature["id"] for feature in reply.json()["features"]} if reply.ok else None


def make_collection(url):
    return requests.post(f"{url}/collections", json={"id": "c", "ids": "client"}).status_code


def replicas(url):
    cluster = requests.get(f"{url}/cluster").json()
    return {len(set(group["replicas"])) for group in [*cluster.get("shards", []), cluster["catalogue"]]}


class Machines:
    """Three nodes that are started one by one, as on machines of their own."""

    def __init__(self, root, stack):
        self.root, self.stack, self.base, self.running = root, stack, free_ports(10), {}
        self.urls = [f"http://127.0.0.1:{self.base + 2 * index}" for index in range(5)]
        self.join = ("--join", ",".join(self.urls[:3]))
        varde("init", "--data", root / "0")

    def start(self, index, *options, at=None):
        port = self.base + 2 * (index if at is None else at)
        node = lone_node(self.root / str(index), port, "--threads=2", *options)
        self.running[index] = self.stack.enter_context(node)

    def kill(self, index, reboot=False):
        process = self.running.pop(index)
        notes = notes_of(process.pid)
        assert len(notes) == 2
        process.kill()
        process.wait()
        for note in notes if reboot else []:
            note.unlink()

    def grow_and_restore_the_first_image(self, reboot, with_caches=False):
        """Leaves all three down, and the first with its folder from when it was alone."""
        self.start(0)
        assert make_collection(self.urls[0]) == put(self.urls[0], "alone") == 201
        if with_caches:  # Without its copy of the catalogue, a node takes no override.
            wait_until(lambda: len(list(self.root.glob("0/lane-*/catalog.view"))) == 2)
        self.kill(0)
        shutil.copytree(self.root / "0", self.root / "image")
        self.start(0)
        for index in (1, 2):
            self.start(index, *self.join)
        wait_until(lambda: replicas(self.urls[0]) == {3})
        wait_until(lambda: varde("status", "--url", self.urls[0], check=False).returncode == 0)
        assert put(self.urls[1], "grown") == 201
        self.kill(0, reboot)
        for index in (1, 2):
            self.kill(index)
        shutil.rmtree(self.root / "0")
        shutil.copytree(self.root / "image", self.root / "0")


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def test_two_of_three_resume_after_crashes_but_not_after_reboots(make_cluster):
    cluster = make_cluster()
    assert make_collection(cluster.url) == put(cluster.url, "first") == 201
    first, second, third = cluster.nodes
    wait_until(lambda: varde("status", "--url", cluster.url, check=False).returncode == 0)
    for node in cluster.nodes:
        node.kill()
    first.start()
    second.start()
    wait_until(lambda: put(first.url, "second") in (201, 409))

    second.reboot()
    second.start()
    reply = requests.get(first.url + ITEMS)
    assert reply.status_code == 503
    third.start()
    wait_until(lambda: names(third.url) == {"first", "second"})


def test_a_founder_that_names_others_acknowledges_nothing_on_one_disk(machines):
    url = machines.urls[0]
    machines.start(0, *machines.join)
    assert make_collection(url) == 503
    status = varde("status", "--url", url, check=False)
    assert status.returncode != 0
    machines.kill(0, reboot=True)
    machines.start(0, *machines.join)
    assert make_collection(url) == 503

    machines.start(1, *machines.join)
    wait_until(lambda: make_collection(url) == 201)
    assert replicas(url) == {2}
    assert put(url, "first") == 201
    machines.start(2, *machines.join)
    wait_until(lambda: replicas(url) == {3})
    assert names(machines.urls[2]) == {"first"}


def test_a_deliberate_single_node_returns_after_a_reboot(machines):
    url = machines.urls[0]
    machines.start(0, "--join", url)
    assert make_collection(url) == put(url, "first") == 201
    machines.kill(0, reboot=True)
    machines.start(0, "--join", url)
    wait_until(lambda: names(url) == {"first"})


@pytest.mark.parametrize("evidence", ["note", "join"])
def test_an_image_from_the_days_alone_waits_for_the_others(machines, evidence):
    machines.grow_and_restore_the_first_image(reboot=evidence == "join")
    machines.start(0, *(machines.join if evidence == "join" else ()))
    assert names(machines.urls[0]) is None
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: names(machines.urls[0]) == {"alone", "grown"})


def test_a_node_that_went_on_alone_stops_and_its_writes_can_be_exported(machines, tmp_path, state_home):
    machines.grow_and_restore_the_first_image(reboot=True)
    shutil.rmtree(state_home)
    machines.start(0)
    wait_until(lambda: put(machines.urls[0], "diverged") == 201)
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: "A node has diverged" in requests.get(machines.urls[0] + ITEMS).text)
    wait_until(lambda: names(machines.urls[1]) == {"alone", "grown"})
    assert varde("status", "--url", machines.urls[1], check=False).returncode != 0
    machines.kill(0)
    again = varde("node", "--data", tmp_path / "0", "--listen=127.0.0.1:0", check=False, timeout=30)
    assert "has diverged" in again.stderr

    # The steps of docs/operating/operations.md.
    for mark in tmp_path.glob("0/lane-*/diverged"):
        mark.unlink()
    machines.start(0, at=3)
    assert '"diverged"' in varde("export", "--url", machines.urls[3], "--collection=c", "-").stdout
    assert names(machines.urls[1]) == {"alone", "grown"}
