"""Nodes that meet another history than their own. test_lost_disks.py has the restarts and reboots."""

import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest
import requests
from cluster import VARDE, free_ports, lone_node, notes_of, varde, wait_until
from test_lost_disks import Machines, make_collection, names, put, replicas


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def refusal(data, port, *options):
    listen = f"--listen=127.0.0.1:{port}"
    return varde("node", "--data", data, listen, *options, check=False, timeout=20).stderr


def start_three(machines):
    machines.start(0)
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: replicas(machines.urls[0]) == {3})
    wait_until(lambda: varde("status", "--url", machines.urls[0], check=False).returncode == 0)
    assert make_collection(machines.urls[0]) == put(machines.urls[0], "first") == 201


def test_a_founders_folder_from_its_days_alone_waits_after_a_reboot(machines):
    machines.grow_and_restore_the_first_image(reboot=True)
    machines.start(0)
    listened = time.monotonic() + 4  # Twice as long as a node that knows of nobody listens.
    while time.monotonic() < listened:
        assert names(machines.urls[0]) is None
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: names(machines.urls[0]) == {"alone", "grown"})


def test_a_founder_that_has_grown_writes_a_missing_mark_at_its_start(machines, state_home):
    start_three(machines)
    mark = wait_until(lambda: next(state_home.glob("varde/*.grown"), None))
    for index in range(3):
        machines.kill(index)
    mark.unlink()
    machines.start(0)
    wait_until(mark.exists)


def test_an_override_does_not_put_a_founders_days_alone_over_its_peers(machines):
    machines.grow_and_restore_the_first_image(reboot=True)
    machines.start(1, *machines.join)
    machines.start(0)
    trust = ("admin", "trust-disk", 1, "--accept-loss", "--url", machines.urls[0])
    assert names(machines.urls[0]) is None  # By the time it gives up, the second node has answered it.
    varde(*trust)
    assert names(machines.urls[0]) != {"alone"}
    machines.start(2, *machines.join)
    for url in machines.urls[:3]:
        wait_until(lambda url=url: names(url) == {"alone", "grown"})


def test_found_starts_no_second_cluster_where_the_first_calls(machines, tmp_path):
    start_three(machines)
    machines.kill(0)
    shutil.rmtree(tmp_path / "0")
    assert "give --join in place of --found" in refusal(tmp_path / "0", machines.base, "--found")
    machines.start(0, *machines.join)
    wait_until(lambda: names(machines.urls[0]) == {"first"})


def test_a_twin_on_the_same_machine_does_not_share_the_note(machines, tmp_path):
    machines.start(0)
    assert make_collection(machines.urls[0]) == 201
    machines.running[0].send_signal(signal.SIGSTOP)
    shutil.copytree(tmp_path / "0", tmp_path / "3")
    machines.start(3)
    assert notes_of(machines.running[0].pid)
    assert not notes_of(machines.running[3].pid)


def test_a_hung_node_can_be_replaced(machines):
    start_three(machines)
    machines.running[2].send_signal(signal.SIGSTOP)
    wait_until(lambda: not requests.get(f"{machines.urls[0]}/cluster").json()["nodes"][2]["up"])
    machines.start(3, "--join", machines.urls[0], "--replace=3")
    wait_until(lambda: varde("status", "--url", machines.urls[0], check=False).returncode == 0)
    assert names(machines.urls[3]) == {"first"}


def test_a_lane_of_another_cluster_is_refused(tmp_path):
    port = free_ports(2)
    for name in "ab":
        varde("init", "--data", tmp_path / name)
        with lone_node(tmp_path / name, port, "--threads=1"):
            assert make_collection(f"http://127.0.0.1:{port}") == 201
    shutil.rmtree(tmp_path / "a/lane-0")
    (tmp_path / "b/lane-0").rename(tmp_path / "a/lane-0")
    assert "from another cluster" in refusal(tmp_path / "a", port)


def test_a_founding_that_never_reached_the_log_is_made_again(tmp_path):
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    varde("init", "--data", tmp_path)
    # The identity fits in this size, and the log's first block does not.
    command = ["prlimit", "--fsize=200", VARDE, "node", f"--data={tmp_path}", f"--listen=127.0.0.1:{port}"]
    with subprocess.Popen([*command, "--threads=2"], stderr=subprocess.PIPE, text=True) as node:
        assert any("cannot write the log" in line for line in node.stderr)
        node.kill()
    with lone_node(tmp_path, port):
        assert make_collection(url) == 201
        wait_until(lambda: not (tmp_path / "found").exists())


def test_cluster_up_does_not_take_another_cluster_for_its_own(make_cluster):
    port = free_ports(8)
    first = make_cluster(nodes=1, base_port=port)
    first.down()
    second = make_cluster(nodes=1, base_port=port)
    before = requests.get(f"{second.url}/cluster/settings").json()
    for command in (["up", "--recent-window=7s"], ["start", "--node=1"]):
        refused = varde("cluster", *command, "--dir", first.dir, check=False)
        assert refused.returncode != 0
        assert "in use" in refused.stderr
    assert requests.get(f"{second.url}/cluster/settings").json() == before
