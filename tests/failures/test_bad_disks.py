"""A node deletes nothing that it could not read. bad_reads_test.cc has the narrower cases."""

import itertools
import os
import shutil
import subprocess

import pytest
import requests
from cluster import ROOT, VARDE, answers, free_ports, lone_node, notes_of, varde, wait_until
from machines import repeated_in_namespaces, run
from service import Service, insert, point

FEATURES = 600


class Single:
    """A stopped node that has logs and data files."""

    def __init__(self, data):
        self.data, self.port = data, free_ports(2)
        self.url = f"http://127.0.0.1:{self.port}"
        with self.running("--found") as process:
            requests.post(f"{self.url}/collections", json={"id": "c", "ids": "client"}).raise_for_status()
            self.load()
            wait_until(lambda: self.files("*.data"))
            self.notes = notes_of(process.pid)

    def running(self, *options, data=None):
        return lone_node(data or self.data, self.port, "--threads=1", *options)

    def load(self):
        for first in range(0, FEATURES, 50):
            features = [
                {
                    "type": "Feature",
                    "id": f"f{n}",
                    "geometry": {"type": "Point", "coordinates": [10 + n / 1000, 60]},
                    "properties": {"text": os.urandom(20_000).hex()},
                }
                for n in range(first, first + 50)
            ]
            body = {"writes": [{"op": "upsert", "collection": "c", "feature": each} for each in features]}
            wait_until(lambda body=body: requests.post(f"{self.url}/transactions", json=body).ok)

    def files(self, pattern):
        return {path: path.stat().st_size for path in self.data.glob(f"lane-0/{pattern}")}

    def is_whole(self):
        reply = requests.get(f"{self.url}/collections/c/items?limit=1000&properties=")
        return reply.ok and len(reply.json()["features"]) == FEATURES

    def expect_whole(self):
        with self.running():
            wait_until(self.is_whole)


@pytest.fixture
def single(tmp_path):
    node = Single(tmp_path / "data")
    yield node
    shutil.rmtree(tmp_path)
    for note in node.notes:
        note.unlink(missing_ok=True)


def test_each_file_operation_of_a_start_may_fail(single, tmp_path):
    library, log = tmp_path / "failing_disk.so", tmp_path / "log"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, ROOT / "tests/failing_disk.c"], check=True)
    shutil.copytree(single.data, tmp_path / "image", copy_function=os.link)
    identity, note = (single.data / "identity").read_bytes(), single.notes[0].read_bytes()
    command = [VARDE, "node", f"--data={single.data}", f"--listen=127.0.0.1:{single.port}", "--memory=128MB"]
    refusals = 0
    for number in itertools.count(1):
        faults = {"LD_PRELOAD": str(library), "FAIL_IN": str(single.data), "FAIL_AT": str(number)}
        before = single.files("*")
        with log.open("w") as out, subprocess.Popen(command, env=os.environ | faults, stderr=out) as node:
            wait_until(lambda: node.poll() is not None or "serving" in log.read_text())
            refused = node.poll() is not None
            node.kill()
        said = log.read_text()
        if "injected" not in said.split("serving")[0]:
            break
        assert (single.data / "identity").read_bytes() == identity
        if refused:
            refusals += 1
            assert "Input/output error" in said
            assert single.files("*") == before, said
            continue
        single.expect_whole()
        # Every start adds a file, so without this there would always be one more operation.
        shutil.rmtree(single.data)
        shutil.copytree(tmp_path / "image", single.data, copy_function=os.link)
        single.notes[0].write_bytes(note)
    assert refusals > 10
    single.expect_whole()


@pytest.mark.parametrize("harm", ["all emptied", "newest removed"])
def test_lost_logs_can_be_put_back(single, tmp_path, harm):
    logs = sorted(single.files("*.log"))[0 if harm == "all emptied" else -1 :]
    for log in logs:
        log.rename(tmp_path / log.name)
        if harm == "all emptied":
            log.touch()
    refused = varde("node", "--data", single.data, "--listen=127.0.0.1:0", check=False, timeout=20)
    assert "put them back" in refused.stderr
    for log in logs:
        (tmp_path / log.name).replace(log)
    single.expect_whole()


def test_a_copy_by_hard_links_leaves_the_original_whole(single, tmp_path):
    sizes = single.files("*.data")
    largest = max(sizes, key=sizes.get)
    assert sizes[largest] > 4 << 20
    shutil.copytree(single.data, tmp_path / "copy", copy_function=os.link)
    with single.running(data=tmp_path / "copy"):
        wait_until(lambda: single.load() or largest.stat().st_nlink == 1, timeout=120)
    assert single.files("*.data") == sizes
    single.expect_whole()


def test_cluster_up_leaves_the_folders_of_other_nodes_alone(tmp_path):
    kept = tmp_path / "node-2" / "identity"
    kept.parent.mkdir()
    kept.write_text("of another cluster")
    port = free_ports(6)
    refused = varde("cluster", "up", "--dir", tmp_path, f"--base-port={port}", check=False)
    varde("cluster", "down", "--dir", tmp_path, check=False)
    assert "already holds a node's data" in refused.stderr
    assert kept.read_text() == "of another cluster"
    assert not answers(f"http://127.0.0.1:{port}")


@pytest.mark.parametrize("drained", [True, False])
def test_shards_can_leave_a_disk_that_is_nearly_full(request, tmp_path, drained):
    if repeated_in_namespaces(request.node.nodeid, tmp_path):
        return
    run("ip link set lo up")
    (small := tmp_path / "small").mkdir()
    run(f"mount -t tmpfs -o size=1g disk {small}")
    first, second = Service("http://127.0.0.1:7400"), Service("http://127.0.0.1:7410")
    with lone_node(small / "data", 7400, "--found", "--replicas=1"):
        wells = first.collection()
        ids = first.add(wells, *(point(10, 60, n=n) for n in range(100)))
        run(f"mount -o remount,size={shutil.disk_usage(small).used + (12 << 20)} {small}")
        wait_until(lambda: "nearly full" in varde("status", "--url", first.url, check=False).stdout)
        with lone_node(tmp_path / "roomy", 7410, f"--join={first.url}"):
            wait_until(lambda: [node["up"] for node in first.get("/cluster")["nodes"]] == [True, True])
            if drained:
                varde("admin", "drain", 1, "--url", second.url, timeout=60)
            else:
                wait_until(
                    lambda: all(shard["replicas"] == [2] for shard in second.get("/cluster")["shards"])
                )
            assert second.ids(wells) == sorted(ids)
            second.commit(insert(wells, point(10, 60)))
