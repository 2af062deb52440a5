"""Nodes that meet another history than their own. test_lost_disks.py has the restarts and reboots."""

import json
import shutil
import signal
import subprocess
import threading
import time
import uuid
from contextlib import ExitStack
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from cluster import ROOT, VARDE, free_ports, lone_node, notes_of, varde, wait_until
from machines import run

from failures.test_lost_disks import ITEMS, Machines, make_collection, names, put, replicas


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


def status(url):
    return varde("status", "--url", url, check=False)


def remove_all_members(cluster):
    """Puts three new nodes in their place, and returns a folder with images of the old ones."""
    former, images = cluster.nodes, cluster.dir.with_name("images")
    assert make_collection(cluster.url) == put(cluster.url, "first") == 201
    cluster.down()
    shutil.copytree(cluster.dir, images)
    cluster.up(nodes=6)
    present = cluster.node(4).url
    for node in former:
        wait_until(
            lambda n=node.id: varde("admin", "remove", n, "--url", present, check=False).returncode == 0
        )
    wait_until(lambda: put(present, "second") in (201, 409))
    wait_until(lambda: not any(node.alive for node in former))
    return images


def test_removed_nodes_that_return_from_images_are_stopped(make_cluster):
    cluster = make_cluster()
    former, images = cluster.nodes, remove_all_members(cluster)
    with ExitStack() as stack:
        processes = []
        for node in former:
            data = images / node.data.relative_to(cluster.dir)
            listen = [f"--listen={node.url.removeprefix('http://')}", f"--peer-listen={node.peer}"]
            command = [VARDE, "node", f"--data={data}", *listen]
            process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            processes.append(stack.enter_context(process))
            stack.callback(processes[-1].kill)
        for process in processes:
            assert "has been removed from its cluster" in process.communicate(timeout=30)[1]
    assert names(cluster.node(4).url) == {"first", "second"}


def test_a_session_from_after_the_growth_stops_a_founders_old_machine(machines, state_home):
    machines.grow_and_restore_the_first_image(reboot=True)
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: names(machines.urls[1]))
    session = {"Varde-Session": requests.get(machines.urls[1] + ITEMS).headers["Varde-Session"]}
    for index in (1, 2):
        machines.kill(index)
    shutil.rmtree(state_home)
    machines.start(0)

    def refusal_of_the_session():
        reply = requests.get(machines.urls[0] + ITEMS, headers=session)
        assert reply.status_code == 503
        return "old copy of its disk" in reply.text

    wait_until(refusal_of_the_session)
    wait_until(lambda: "A node has diverged" in requests.get(machines.urls[0] + ITEMS).text)


def test_a_removed_founder_that_went_on_alone_says_that_it_has_diverged(machines, state_home):
    machines.grow_and_restore_the_first_image(reboot=True)
    for index in (1, 2, 3):
        machines.start(index, *machines.join)
    wait_until(
        lambda: varde("admin", "remove", 1, "--url", machines.urls[1], check=False).returncode == 0, 60
    )
    for index in (1, 2, 3):
        machines.kill(index)
    shutil.rmtree(state_home)
    machines.start(0)
    wait_until(lambda: put(machines.urls[0], "apart") in (201, 409))
    for index in (1, 2, 3):
        machines.start(index, *machines.join)
    machines.running[0].wait(timeout=60)
    assert "has diverged" in refusal(machines.root / "0", machines.base)


def test_a_founders_folder_from_its_days_alone_waits_after_a_reboot(machines):
    machines.grow_and_restore_the_first_image(reboot=True)
    machines.start(0)
    listened = time.monotonic() + 4  # Twice as long as a node that knows of nobody listens.
    while time.monotonic() < listened:
        assert names(machines.urls[0]) is None
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: names(machines.urls[0]) == {"alone", "grown"})


def test_a_founder_marks_its_growth_though_its_first_thread_shares_no_group(machines, state_home):
    url = machines.urls[0]
    machines.start(0, "--replicas=1")
    assert make_collection(url) == put(url, "first") == 201
    machines.start(1, "--join", url)
    wait_until(lambda: next(state_home.glob("varde/*.grown"), None), 5)
    wait_until(lambda: varde("admin", "remove", 2, "--url", url, check=False).returncode == 0)
    await_the_removal_in_every_cache(machines, 0)
    machines.kill(0, reboot=True)
    machines.start(0)
    wait_until(lambda: names(url) == {"first"})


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
    assert "node 2 has one" in varde(*trust, check=False).stderr
    assert names(machines.urls[0]) != {"alone"}
    machines.start(2, *machines.join)
    for url in machines.urls[:3]:
        wait_until(lambda url=url: names(url) == {"alone", "grown"})


def test_a_refused_override_names_the_mark_that_is_in_its_way(machines, state_home):
    machines.grow_and_restore_the_first_image(reboot=True, with_caches=True)
    machines.start(0)
    trust = ("admin", "trust-disk", 1, "--accept-loss", "--url", machines.urls[0])
    (mark,) = state_home.glob("varde/*.grown")
    assert mark.name in varde(*trust, check=False).stderr
    machines.kill(0)
    mark.unlink()
    machines.start(0)
    varde(*trust)
    wait_until(lambda: names(machines.urls[0]) == {"alone"})


def test_found_starts_no_second_cluster_where_the_first_calls(machines, tmp_path):
    start_three(machines)
    machines.kill(0)
    shutil.rmtree(tmp_path / "0")
    assert "give --join in place of --found" in refusal(tmp_path / "0", machines.base, "--found")
    machines.start(0, *machines.join)
    wait_until(lambda: names(machines.urls[0]) == {"first"})


def test_found_starts_no_second_cluster_in_the_folder_of_the_first(machines, tmp_path, state_home):
    start_three(machines)
    wait_until(lambda: any(state_home.glob("varde/*.founded")))
    for index in range(3):
        machines.kill(index)
    shutil.rmtree(tmp_path / "0")
    assert "give --join in place of --found" in refusal(tmp_path / "0", machines.base, "--found")
    varde("init", "--data", tmp_path / "0")
    machines.start(0, "--found")
    assert make_collection(machines.urls[0]) == 201


def await_the_removal_in_every_cache(machines, index):
    """A cache that has a later collection has the removal too."""
    requests.post(f"{machines.urls[index]}/collections", json={"id": "afterwards"}).raise_for_status()
    for view in (lane / "catalog.view" for lane in machines.root.glob(f"{index}/lane-*")):
        wait_until(lambda view=view: view.exists() and b"afterwards" in view.read_bytes())


def shrink_to_a_joiner_and_reboot(machines, founder):
    """Returns the URL of the joiner, whose --join is `founder`."""
    machines.start(0)
    assert make_collection(machines.urls[0]) == put(machines.urls[0], "first") == 201
    url, join = machines.urls[1], ("--join", founder)
    machines.start(1, *join)
    wait_until(lambda: varde("admin", "remove", 1, "--url", url, check=False).returncode == 0)
    machines.running[0].wait(timeout=30)
    wait_until(lambda: put(url, "second") in (201, 409))
    await_the_removal_in_every_cache(machines, 1)
    machines.kill(1, reboot=True)
    machines.start(1, *join)
    return url


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_cluster_that_has_shrunk_to_a_joiner_returns_after_a_reboot(machines, host):
    url = shrink_to_a_joiner_and_reboot(machines, machines.urls[0].replace("127.0.0.1", host))
    wait_until(lambda: names(url) == {"first", "second"})


def test_a_founder_does_not_wait_for_a_removed_node_that_held_nothing(machines):
    url, join = machines.urls[0], ("--join", machines.urls[1])
    machines.start(0, *join, "--replicas=1")
    wait_until(lambda: make_collection(url) == 201)
    assert put(url, "first") == 201
    machines.start(1, "--join", url)
    wait_until(lambda: machines.urls[1] in requests.get(f"{url}/cluster/nodes").text)
    varde("admin", "remove", 2, "--url", url)
    await_the_removal_in_every_cache(machines, 0)
    machines.kill(0, reboot=True)
    machines.start(0, *join)
    wait_until(lambda: names(url) == {"first"})


def test_status_names_old_disks_that_only_their_own_machines_can_tell(machines, tmp_path):
    start_three(machines)
    for index in (0, 1):
        machines.kill(index)
        shutil.copytree(tmp_path / str(index), tmp_path / f"image-{index}")
        machines.start(index, *machines.join)
        wait_until(lambda: "All is well" in status(machines.urls[0]).stdout)
    for index in (2, 1, 0):
        machines.kill(index)
    for index in (0, 1):
        shutil.rmtree(tmp_path / str(index))
        (tmp_path / f"image-{index}").rename(tmp_path / str(index))
    for index in range(3):
        machines.start(index, *machines.join)
    said = wait_until(lambda: "commits may be lost" in (said := status(machines.urls[2]).stdout) and said)
    assert "Node 1: it runs from another copy" in said and "Node 3:" not in said and "All is well" not in said
    wait_until(lambda: names(machines.urls[2]) == {"first"})
    # Just after a start it fails for other reasons too.
    wait_until(lambda: status(machines.urls[2]).stdout.splitlines()[-2].startswith("Node 2: it runs from"))
    assert status(machines.urls[2]).returncode == 2
    for index in (0, 1):
        machines.kill(index)
        machines.start(index, *machines.join)
        wait_until(lambda: status(machines.urls[2]).returncode == 0)


def test_status_names_a_disk_with_a_corrupt_log(machines, tmp_path):
    start_three(machines)

    def long_log():
        """Damage in its second block is neither beyond its end, nor like a write that was cut short."""
        assert put(machines.urls[0], uuid.uuid4().hex) == 201
        logs = tmp_path.glob("2/lane-*/*.log")
        return next((log for log in logs if any(log.read_bytes()[3 * 4096 :])), None)

    log = wait_until(long_log)
    machines.kill(2)
    with log.open("r+b") as file:
        file.seek(len(log.read_bytes()[: 2 * 4096].rstrip(b"\0")) - 8)
        file.write(b"?" * 8)
    machines.start(2, *machines.join)
    wait_until(lambda: "Node 3: a part of its log was corrupt" in status(machines.urls[0]).stdout)


def test_a_twin_on_the_same_machine_does_not_share_the_note(machines, tmp_path):
    machines.start(0)
    assert make_collection(machines.urls[0]) == 201
    machines.running[0].send_signal(signal.SIGSTOP)
    shutil.copytree(tmp_path / "0", tmp_path / "3")
    machines.start(3)
    assert notes_of(machines.running[0].pid)
    assert not notes_of(machines.running[3].pid)


def test_a_hung_node_can_be_replaced_and_stops_when_it_wakes(machines):
    start_three(machines)
    machines.running[2].send_signal(signal.SIGSTOP)
    replace(machines, 2, by=3)
    wait_until(lambda: varde("status", "--url", machines.urls[0], check=False).returncode == 0)
    assert names(machines.urls[3]) == {"first"}

    machines.running[2].send_signal(signal.SIGCONT)
    machines.running[2].wait(timeout=30)
    wait_until(lambda: status(machines.urls[0]).returncode == 0)
    assert requests.get(f"{machines.urls[0]}/cluster").json()["nodes"][2]["url"] == machines.urls[3]
    machines.kill(0)
    wait_until(lambda: put(machines.urls[3], "second") in (201, 409))
    assert "node 3 now runs at" in refusal(machines.root / "2", machines.base + 4)


def test_a_running_node_is_not_replaced_on_the_word_of_one_that_is_cut_off(machines):
    start_three(machines)
    told = requests.get(f"{machines.urls[0]}/cluster").json()
    told["catalogue"]["trouble"] = "it does not answer"
    told["nodes"][2]["up"] = False
    (machines.root / "cluster").write_text(json.dumps(told))
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=machines.root)
    ) as cut_off:
        threading.Thread(target=cut_off.serve_forever, daemon=True).start()
        join = f"--join=http://127.0.0.1:{cut_off.server_port}"
        said = refusal(machines.root / "3", machines.base + 6, join, "--replace=3")
        cut_off.shutdown()
    assert "node 3 is still running" in said


def test_a_replacement_through_a_node_that_was_down_outranks_the_last(machines):
    start_three(machines)
    machines.kill(0)
    wait_until(
        lambda: (
            requests.post(f"{machines.urls[1]}/collections", json={"id": "later"}).status_code in (201, 409)
        )
    )
    machines.kill(2, reboot=True)
    replace(machines, 2, by=3, through=1)
    for index in (3, 1):
        machines.kill(index, reboot=True)
    machines.start(0, *machines.join)
    replace(machines, 2, by=4)
    wait_until(lambda: requests.get(f"{machines.urls[0]}/cluster").json()["nodes"][2]["up"])
    assert "node 3 now runs at" in refusal(machines.root / "3", machines.base + 6)


def test_a_replacement_with_a_fast_clock_does_not_outrank_the_next(machines, monkeypatch, tmp_path):
    run(f"clang-19 -shared -fPIC -o {tmp_path}/wrong_clock.so {ROOT}/tests/wrong_clock.c")
    (tmp_path / "error").symlink_to(str(365 * 24 * 3600 * 1000))
    start_three(machines)
    for index in (1, 2):
        machines.kill(index, reboot=True)
    with monkeypatch.context() as fast:
        fast.setenv("LD_PRELOAD", f"{tmp_path}/wrong_clock.so")
        fast.setenv("CLOCK_ERROR", f"{tmp_path}/error")
        replace(machines, 2, by=3)
    machines.kill(3, reboot=True)
    replace(machines, 2, by=4)
    wait_until(lambda: requests.get(f"{machines.urls[0]}/cluster").json()["nodes"][2]["up"])
    assert "node 3 now runs at" in refusal(machines.root / "3", machines.base + 6)


def replace(machines, index, by, through=0):
    cluster = f"{machines.urls[through]}/cluster"
    wait_until(lambda: not requests.get(cluster).json()["nodes"][index]["up"])
    machines.start(by, "--join", machines.urls[through], f"--replace={index + 1}")


def test_a_replaced_machine_that_boots_stops_unless_its_replacement_has(machines):
    start_three(machines)
    machines.kill(2, reboot=True)
    replace(machines, 2, by=3)
    wait_until(lambda: status(machines.urls[0]).returncode == 0)
    machines.kill(1)
    wait_until(lambda: put(machines.urls[3], "second") in (201, 409))
    assert "node 3 now runs at" in refusal(machines.root / "2", machines.base + 4)
    wait_until(lambda: put(machines.urls[3], "third") in (201, 409))

    machines.kill(3)
    for index in (1, 2):
        machines.start(index, *machines.join)
    wait_until(lambda: status(machines.urls[0]).returncode == 0)
    assert names(machines.urls[2]) == {"first", "second", "third"}


def give_up_two_nodes(machines):
    """Leaves the second and third killed, and replaced at other addresses. Returns their notes."""
    start_three(machines)
    notes = [note for index in (1, 2) for note in notes_of(machines.running[index].pid)]
    for index in (1, 2):
        machines.kill(index)
    kept = {note: note.read_bytes() for note in notes}
    for index in (1, 2):
        replace(machines, index, by=index + 2)

    def overrule():
        for node in (1, 2, 3):
            varde("admin", "trust-disk", node, "--accept-loss", "--url", machines.urls[0], check=False)
        return status(machines.urls[0]).returncode == 0

    wait_until(overrule)
    wait_until(lambda: put(machines.urls[0], "second") in (201, 409))
    return kept


def test_nodes_that_an_override_gave_up_are_stopped_by_their_replacements(machines):
    give_up_two_nodes(machines)
    machines.kill(0)  # The only one that the old ones know.
    for index in (1, 2):
        assert "now runs at" in refusal(machines.root / str(index), machines.base + 2 * index)
    for index in (3, 4):
        wait_until(lambda index=index: names(machines.urls[index]) == {"first", "second"})


def test_the_folder_that_a_node_has_moved_from_does_not_stop_it(machines, tmp_path):
    start_three(machines)
    machines.kill(2, reboot=True)
    shutil.copytree(tmp_path / "2", tmp_path / "3")
    machines.start(3, *machines.join)
    wait_until(lambda: machines.urls[3] in requests.get(f"{machines.urls[0]}/cluster").text)
    wait_until(lambda: status(machines.urls[0]).returncode == 0)
    assert "node 3 now runs at" in refusal(tmp_path / "2", machines.base + 4)
    machines.kill(0)
    wait_until(lambda: put(machines.urls[3], "second") in (201, 409))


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
