"""Real processes under `varde check` while they are killed, paused, cut off and robbed of their disks."""

import json
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import permutations
from pathlib import Path
from typing import Self

import pyproj
import pytest
import requests
from cluster import VARDE, Cluster, Node, varde
from faults import SECONDS, SEED, WINDOW, Troublemaker, checked
from machines import Machine, await_service, machines, repeated_in_namespaces
from service import Service, point


class Nemesis(Troublemaker[Node]):
    """Only one node ever loses data."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(cluster.nodes)
        self.unlucky = self.random.choice(cluster.nodes)
        self.backup = folder / "backup"
        self.cluster = cluster

    def rage(self, faults: list[Callable[[Self], None]]) -> None:
        super().rage(faults)
        self.cluster.up()

    def kill(self) -> None:
        self.outage(self.some_nodes(), Node.kill, Node.start)

    def kill_all(self) -> None:
        self.outage(self.nodes, Node.kill, Node.start)

    def pause(self) -> None:
        self.outage(self.some_nodes(), Node.pause, Node.resume)

    def planned_stop(self) -> None:
        self.outage([self.random.choice(self.nodes)], Node.stop, Node.start)

    def wipe(self) -> None:
        self.outage([self.unlucky], Node.wipe, Node.start)

    def roll_back(self) -> None:
        self.unlucky.kill()
        shutil.copytree(self.unlucky.data, self.backup)
        self.unlucky.start()
        time.sleep(2)
        self.unlucky.wipe()
        self.backup.rename(self.unlucky.data)
        self.unlucky.start()

    def corrupt(self) -> None:
        self.unlucky.kill()
        for path in sorted(self.unlucky.data.glob("*/*")):
            if path.is_file() and (content := path.read_bytes().rstrip(b"\0")) and self.random.random() < 0.5:
                offset = self.random.randrange(len(content))
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(bytes([content[offset] ^ 1]))
        self.unlucky.start()


class MachineNemesis(Troublemaker[Machine]):
    def pause(self) -> None:
        self.outage(self.some_nodes(), Machine.pause, Machine.resume)

    def vanish(self) -> None:
        self.outage(self.some_nodes(), Machine.vanish, Machine.reappear)

    def fill_disks(self) -> None:
        self.outage(self.some_nodes(), Machine.fill_disk, Machine.free_disk)

    def jump_clocks(self) -> None:
        for node in self.some_nodes():
            node.set_clock(self.random.uniform(-1, 1) * self.random.choice([1, 100, 86400]))

    def partition(self) -> None:
        side = self.some_nodes()
        self.cut([(a, b) for a in self.nodes for b in self.nodes if (a in side) != (b in side)])

    def cut_some_links(self) -> None:
        self.cut(self.random.sample(list(permutations(self.nodes, 2)), len(self.nodes)))

    def cut(self, links: list[tuple[Machine, Machine]]) -> None:
        for receiver, sender in links:
            receiver.ignore(sender)
        time.sleep(self.random.choice([0.5, 2, 4, 15]))
        for node in self.nodes:
            node.listen()


@pytest.mark.parametrize(
    ("nodes", "faults"),
    [
        pytest.param(5, [Nemesis.kill, Nemesis.pause, Nemesis.kill_all], id="processes"),
        pytest.param(3, [Nemesis.wipe, Nemesis.roll_back, Nemesis.corrupt, Nemesis.kill], id="disks"),
    ],
)
def test_promises_hold_under_faults(make_cluster, tmp_path, nodes, faults):
    cluster = make_cluster(nodes=nodes, shard_features=100, recent_window=WINDOW)
    with checked(cluster.nodes, tmp_path):
        Nemesis(cluster, tmp_path).rage(faults)


def test_promises_hold_on_machines_with_bad_networks_disks_and_clocks(request, tmp_path):
    if repeated_in_namespaces(f"{request.path}::{request.node.name}", tmp_path):
        return
    kinds = [
        [MachineNemesis.partition, MachineNemesis.cut_some_links],
        [MachineNemesis.vanish, MachineNemesis.pause, MachineNemesis.fill_disks],
        [MachineNemesis.jump_clocks],
    ]
    with (
        machines(tmp_path, 5, "--shard-features=100", f"--recent-window={WINDOW}") as nodes,
        checked(nodes, tmp_path, "--fixers=40"),
        ThreadPoolExecutor() as pool,
    ):
        nemeses = [MachineNemesis(nodes, 3 * SEED + index) for index in range(len(kinds))]
        list(pool.map(MachineNemesis.rage, nemeses, kinds))
        await_service(nodes)


def test_promises_hold_when_a_machine_is_destroyed(request, tmp_path):
    if repeated_in_namespaces(f"{request.path}::{request.node.name}", tmp_path):
        return
    with (
        machines(tmp_path, 5, "--shard-features=100", f"--recent-window={WINDOW}") as nodes,
        checked(nodes, tmp_path, "--fixers=100"),
    ):
        MachineNemesis(nodes).rage([MachineNemesis.partition, MachineNemesis.pause])
        await_service(nodes)
        nodes.pop(SEED % len(nodes)).vanish()
        time.sleep(SECONDS / 4)


def test_promises_hold_with_tls_and_accounts(make_cluster, tmp_path, monkeypatch):
    cluster = make_cluster(nodes=3, threads=2, tls=True, shard_features=100, recent_window=WINDOW)
    monkeypatch.setenv("VARDE_CA", str(cluster.dir / "tls/ca.crt"))
    monkeypatch.setenv("VARDE_TOKEN", (cluster.dir / "tls/root.token").read_text().strip())
    with checked(cluster.nodes, tmp_path):
        Nemesis(cluster, tmp_path).rage([Nemesis.kill, Nemesis.pause])


def test_imports_projections_and_roles_hold_under_faults(make_cluster, tmp_path, monkeypatch):
    cluster = make_cluster(nodes=3, tls=True, shard_features=2000)
    for name in ("VARDE_CA", "REQUESTS_CA_BUNDLE"):
        monkeypatch.setenv(name, str(cluster.dir / "tls/ca.crt"))
    monkeypatch.setenv("VARDE_TOKEN", (cluster.dir / "tls/root.token").read_text().strip())
    token = varde("account", "add", "--url", cluster.url, "--role=reader", "kari").stdout.strip()
    readers = [Service(node.url) for node in cluster.nodes]
    for reader in readers:
        reader.http.headers["Authorization"] = f"Bearer {token}"
    dice, places, refusals = random.Random(SEED), [], []
    to_degrees = pyproj.Transformer.from_crs(25833, "OGC:CRS84").transform

    def feed(process):
        for _ in range(1000):
            place = dice.uniform(2e5, 4e5), dice.uniform(66e5, 68e5)
            print(json.dumps(point(*place, n=len(places))), file=process.stdin, flush=True)
            places.append(to_degrees(*place))

    command = [VARDE, "import", "--url", cluster.url, "--collection=wells", "--crs=EPSG:25833", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process, ThreadPoolExecutor() as pool:
        feed(process)
        rage = pool.submit(Nemesis(cluster, tmp_path).rage, [Nemesis.kill, Nemesis.pause])
        while not rage.done():
            feed(process)
            with suppress(requests.ConnectionError):
                reply = dice.choice(readers).call(
                    "POST", "/collections/wells/items", None, json=point(11, 60)
                )
                refusals.append(reply.status_code)
            time.sleep(0.3)
        rage.result()
    assert process.returncode == 0
    assert 403 in refusals and set(refusals) <= {403, 503}
    for reader in readers:
        for west, south, east, north in (0, 50, 20, 70), (10.5, 60, 12, 60.7):
            found = reader.features("wells", bbox=f"{west},{south},{east},{north}")
            inside = [n for n, (x, y) in enumerate(places) if west <= x <= east and south <= y <= north]
            assert sorted(each["properties"]["n"] for each in found) == inside


def test_a_coordinator_that_never_returns_leaves_nothing_locked(make_cluster, tmp_path):
    cluster = make_cluster(nodes=5, shard_features=100, recent_window=WINDOW)
    with checked(cluster.nodes, tmp_path, "--fixers=40", "--think-ms=1"):
        time.sleep(SECONDS / 4)
        cluster.nodes[SEED % len(cluster.nodes)].kill()


def test_a_backup_taken_under_faults_restores_one_snapshot(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, shard_features=100, recent_window=WINDOW)
    with checked(cluster.nodes, tmp_path, "--editors=8") as more, ThreadPoolExecutor() as pool:
        rage = pool.submit(Nemesis(cluster, tmp_path).rage, [Nemesis.kill, Nemesis.pause])
        taken = []
        while not rage.done():
            folder = tmp_path / f"backup-{len(taken)}"
            taken.append((folder, varde("backup", "--url", cluster.url, "--threads=1", folder).stdout))
            time.sleep(SECONDS / 4)
        rage.result()
        for folder, report in taken:
            copy = make_cluster(nodes=1)
            varde("restore", "--url", copy.url, folder)
            more += ["--restored", copy.url, re.findall(r"snapshot (\w{16})", report)[0]]


def test_promises_hold_under_overload_and_faults(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, threads=1, shard_features=2000, recent_window=WINDOW)
    varde("generate", "--url", cluster.url, "--features=20k")
    flood = ["--url", cluster.url, "--rate=60000", "--edits=10", "--warm-up=0", f"--seconds={SECONDS}"]
    with checked(cluster.nodes, tmp_path, "--crowd=1500"), ThreadPoolExecutor() as pool:
        bench = pool.submit(varde, "bench", *flood, f"--json={tmp_path}/report", check=False, cwd=tmp_path)
        time.sleep(2)
        Nemesis(cluster, tmp_path).rage([Nemesis.kill, Nemesis.pause])
        print(bench.result().stdout, bench.result().stderr)
    report = json.loads((tmp_path / "report").read_text())
    assert report["checked"] > 0 and report["wrong"] == 0


def test_planned_stops_fail_no_request(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, shard_features=100, recent_window=WINDOW)
    with checked(cluster.nodes, tmp_path, "--calm"):
        Nemesis(cluster, tmp_path).rage([Nemesis.planned_stop])


def test_a_confined_check_works_among_more_shards_than_one_commit_may_touch(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, shard_features=200, recent_window=WINDOW)
    varde("generate", "--url", cluster.url, "--features=300k")
    while len(requests.get(f"{cluster.url}/cluster/routes", timeout=15).json()["shards"]) <= 2000:
        time.sleep(0.5)
    with checked(cluster.nodes, tmp_path, "--confined", "--at", "6.5", "58.3", "--map-size=16", "--calm"):
        time.sleep(SECONDS / 4)
