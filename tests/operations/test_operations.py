"""Starting, stopping, growing and watching a cluster, as an operator does."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
import requests
from cluster import ROOT, VARDE, free_ports, lone_node, varde, wait_until


def point(x, y=47.0):
    return {"type": "Feature", "geometry": {"type": "Point", "coordinates": [x, y]}, "properties": {}}


def fill(url, count):
    requests.post(f"{url}/collections", json={"id": "poles"}).raise_for_status()
    writes = [{"op": "insert", "collection": "poles", "feature": point(9 + i / 1000)} for i in range(count)]
    requests.post(f"{url}/transactions", json={"writes": writes}).raise_for_status()


def count(url):
    reply = requests.get(f"{url}/collections/poles/items?limit=10000")
    return len(reply.json()["features"]) if reply.ok else None


def test_up_keeps_to_its_ports_and_restarts_only_what_is_down(make_cluster):
    cluster = make_cluster()
    ports = sorted(int(address.rsplit(":", 1)[1]) for n in cluster.nodes for address in (n.url, n.peer))
    assert ports == list(range(ports[0], ports[0] + 6))
    fill(cluster.url, 10)
    before = [n.pid for n in cluster.nodes]
    os.kill(before[1], 9)
    cluster.up()
    assert [n.pid == pid for n, pid in zip(cluster.nodes, before, strict=True)] == [True, False, True]

    cluster.nodes[0].pause()
    cluster.down()
    assert not any(n.alive for n in cluster.nodes)
    cluster.up()
    assert [count(n.url) for n in cluster.nodes] == [10, 10, 10]


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_small_cluster_has_one_replica_until_it_grows(make_cluster, nodes):
    cluster = make_cluster(nodes)
    fill(cluster.url, 10)
    assert {len(shard["replicas"]) for shard in cluster.status()["shards"]} <= {1, 2}
    cluster.up(nodes=3)
    wait_until(lambda: all(len(shard["replicas"]) == 3 for shard in cluster.status()["shards"]))
    assert count(cluster.nodes[2].url) == 10


def test_status_is_not_well_until_a_grown_cluster_has_its_replicas(make_cluster):
    cluster = make_cluster(nodes=3, replicas=1)
    varde("generate", "--url", cluster.url, "--features=200k")
    varde("admin", "settings", "--replicas=3", "--url", cluster.url)

    def well():
        done = varde("status", "--json", "--url", cluster.url, check=False)
        return done.returncode == 0 and json.loads(done.stdout)

    assert min(len(shard["replicas"]) for shard in wait_until(well)["shards"]) >= 3


@pytest.mark.parametrize("harm", ["wiped", "identity damaged"])
def test_a_founder_comes_back_without_founding_again(make_cluster, harm):
    cluster = make_cluster()
    fill(cluster.url, 10)
    first = cluster.nodes[0]
    first.kill()
    if harm == "wiped":
        first.wipe()
    else:
        (first.data / "identity").write_text("damaged")
    first.start()
    cluster.up()
    assert count(first.url) == 10
    assert first.log.read_text().count("(founding)") == 1


def test_a_copy_of_a_clusters_folder_leaves_the_original_alone(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    url = cluster.url
    fill(url, 10)
    cluster.down()
    copy = shutil.copytree(cluster.dir, tmp_path / "copy")
    try:
        varde("cluster", "up", "--dir", copy)
        requests.post(f"{url}/collections/poles/items", json=point(9)).raise_for_status()
        assert count(url) == 11
    finally:
        varde("cluster", "down", "--dir", copy)
    cluster.up()
    assert count(url) == 10


def test_up_leaves_no_node_that_it_could_not_list(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.down()
    (cluster.dir / "cluster.json.new").mkdir()
    assert "cluster.json" in varde("cluster", "up", "--dir", cluster.dir, check=False).stderr
    (cluster.dir / "cluster.json.new").rmdir()
    with lone_node(cluster.nodes[0].data, free_ports(2)):
        pass


def test_up_explains_a_failure_and_leaves_nothing_behind(tmp_path):
    port = free_ports(6)
    with socket.create_server(("127.0.0.1", port + 4)):
        failed = varde("cluster", "up", "--dir", tmp_path, "--base-port", port, check=False)
    assert failed.returncode == 1
    assert f"{port + 4}: Address already in use" in failed.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ([], "--join URL to join a cluster, or run `varde init`"),
        (["--join=https://127.0.0.1:1"], "--tls and https:// go together"),
        (["--found", "--advertise=localhost:7400"], "without a scheme or port"),
        (["--found", "--trust-origin=maps.example.org"], "like https://maps.example.org"),
        (["--found", "--listen=0.0.0.0:0"], "not a loopback address"),
        (["--found", "--peer-listen=0.0.0.0:0"], "not a loopback address"),
        (["--found", "--listen=nonsense"], "HOST:PORT"),
        (["--found", "--tls=/no/such/folder"], "cannot load /no/such/folder/node.crt"),
        (["--found", "--replicas=2"], "--replicas"),
    ],
)
def test_a_node_refuses_unsafe_or_unclear_options(tmp_path, options, complaint):
    listen = [] if any(option.startswith("--listen") for option in options) else ["--listen=127.0.0.1:0"]
    failed = varde("node", "--data", tmp_path, *listen, *options, check=False, timeout=20)
    assert failed.returncode != 0
    assert complaint in failed.stderr
    assert not (tmp_path / "identity").exists()


def test_nodes_found_join_and_leave(tmp_path):
    base = free_ports(8)
    urls = [f"http://127.0.0.1:{base + 2 * i}" for i in range(4)]
    with ExitStack() as stack:
        first = stack.enter_context(
            lone_node(tmp_path / "0", base, "--found", "--threads=2", "--shard-features=50")
        )
        second_copy = varde("node", "--data", tmp_path / "0", "--listen=127.0.0.1:0", check=False)
        assert "another process is using" in second_copy.stderr
        fill(urls[0], 300)
        for i in (1, 2, 3):
            stack.enter_context(lone_node(tmp_path / str(i), base + 2 * i, "--join", urls[0], "--threads=2"))
        wait_until(
            lambda: [n["up"] for n in requests.get(f"{urls[0]}/cluster").json()["nodes"]] == [True] * 4
        )

        varde("admin", "remove", 1, "--url", urls[1])
        first.terminate()
        assert first.wait(30) == 0
        assert count(urls[3]) == 300
        assert [n["id"] for n in requests.get(f"{urls[2]}/cluster").json()["nodes"]] == [2, 3, 4]
        assert "too few nodes" in varde("admin", "drain", 2, "--url", urls[1], check=False).stderr
    rethreaded = varde("node", "--data", tmp_path / "1", "--listen=127.0.0.1:0", "--threads=3", check=False)
    assert "laid out for --threads 2" in rethreaded.stderr


@pytest.mark.parametrize("init_again", [False, True])
def test_the_founder_joins_like_any_other_node_on_a_new_disk(tmp_path, init_again):
    base = free_ports(6)
    urls = [f"http://127.0.0.1:{base + 2 * i}" for i in range(3)]

    def node(index, disk, *more):
        return lone_node(tmp_path / disk, base + 2 * index, "--join", ",".join(urls), "--threads=1", *more)

    varde("init", "--data", tmp_path / "a")
    with node(0, "a") as founder, node(1, "b"), node(2, "c"):
        wait_until(lambda: requests.get(f"{urls[0]}/collections").ok)
        fill(urls[0], 10)
        wait_until(lambda: "one disk only" not in varde("status", "--url", urls[1], check=False).stdout)
        wait_until(
            lambda: {len(s["replicas"]) for s in requests.get(f"{urls[1]}/cluster").json()["shards"]} == {3}
        )
        founder.terminate()
        founder.wait()
        assert "already holds" in varde("init", "--data", tmp_path / "a", check=False).stderr
        if init_again:
            varde("init", "--data", tmp_path / "new")
        with node(0, "new"):
            wait_until(lambda: count(urls[0]) == 10)


def test_a_file_that_the_node_may_not_read_is_not_taken_for_lost(tmp_path):
    port = free_ports(2)
    with lone_node(tmp_path, port, "--found", "--threads=1"):
        fill(f"http://127.0.0.1:{port}", 10)
    next(tmp_path.glob("lane-0/*.log")).chmod(0)
    plain_user = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    command = [*plain_user, VARDE, "node", "--data", tmp_path, "--listen=127.0.0.1:0"]
    refused = subprocess.run(command, capture_output=True, text=True, timeout=10, check=False)
    assert "chown -R" in refused.stderr


def test_a_command_never_takes_a_workspace_for_the_live_map(cluster):
    workspace = requests.post(f"{cluster.url}/workspaces", json={"name": "mine"}).headers["Location"]
    done = varde(
        "import", "--url", workspace, "--collection=meant", "-", input=json.dumps(point(9)), check=False
    )
    assert "must be just a node's address" in done.stderr
    assert requests.get(f"{cluster.url}/collections/meant").status_code == 404


def test_up_says_what_it_cannot_change(cluster):
    notes = varde("cluster", "up", "--dir", cluster.dir, "--nodes=2", "--threads=4").stderr
    assert "--threads stays 1" in notes and "keeps its 3 nodes" in notes


def test_a_local_cluster_goes_on_without_a_removed_node(make_cluster):
    cluster = make_cluster(4)
    fill(cluster.url, 10)
    varde("admin", "remove", 1, "--url", cluster.url)
    wait_until(lambda: not cluster.nodes[0].alive)
    cluster.down()
    cluster.up(nodes=4)
    assert {node.id: count(node.url) for node in cluster.nodes} == dict.fromkeys((2, 3, 4, 5), 10)


def test_removal_waits_for_a_replica_that_arrives_after_the_drain():
    def state(*replicas):
        nodes = [{"id": 4, "draining": True}]
        return 200, {"nodes": nodes, "catalogue": {"replicas": [1, 2, 3]}, "shards": [{"replicas": replicas}]}

    replies = {
        "/cluster/nodes/4/drain": [(200, {})] * 2,
        "/cluster": [state(1, 2, 3), state(1, 2, 4), state(1, 2, 3)],
        "/cluster/nodes/4": [(409, {"code": "conflict", "detail": "it still has 1 replicas"}), (200, {})],
    }

    class Scripted(BaseHTTPRequestHandler):
        def answer(self):
            status, body = replies[self.path].pop(0)
            self.send_response(status)
            self.send_header("Content-Length", str(len(json.dumps(body))))
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_GET = do_PUT = do_DELETE = answer

    with HTTPServer(("127.0.0.1", 0), Scripted) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        done = varde("admin", "remove", 4, "--url", f"http://127.0.0.1:{server.server_port}", check=False)
        server.shutdown()
    assert done.returncode == 0, done.stderr
    assert not any(replies.values())


def test_a_rolling_restart_fails_no_request(make_cluster):
    cluster = make_cluster(shard_features=100)
    fill(cluster.url, 400)
    urls = [n.url for n in cluster.nodes]
    done = threading.Event()

    def work(at):
        """Moves to the next node only when a connection is refused, and repeats nothing that was sent."""
        session, inserted = requests.Session(), 0
        while not done.is_set():
            items = f"{urls[at % 3]}/collections/poles/items"
            try:
                assert session.get(items, params={"bbox": "9,46,9.2,48"}).status_code == 200
                assert session.post(items, json=point(9 + inserted % 400 / 1000)).status_code == 201
                inserted += 1
            except requests.ConnectionError as error:
                if "refused" not in str(error):
                    raise
                at += 1
            done.wait(0.005)
        return inserted

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(work, at) for at in range(6)]
        try:
            before = {n.pid for n in cluster.nodes}
            varde("cluster", "restart", "--dir", cluster.dir)
        finally:
            done.set()
    assert before.isdisjoint(n.pid for n in cluster.nodes)
    assert count(cluster.url) == 400 + sum(worker.result() for worker in workers)


def test_a_stopping_node_answers_a_connection_that_it_has_yet_to_accept(tmp_path):
    port = free_ports(2)
    with lone_node(tmp_path, port, "--found", "--threads=1") as node:
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        node.terminate()
        with socket.create_connection(("127.0.0.1", port), timeout=30) as client:
            client.sendall(b"GET /conformance HTTP/1.1\r\nHost: localhost\r\n\r\n")
            node.send_signal(signal.SIGCONT)
            assert client.makefile().readline().startswith("HTTP/1.1 200")


def test_a_stopping_node_closes_idle_connections_without_waiting_for_its_exit(tmp_path):
    """Otherwise a client takes one for sound, and its request is lost when the process ends."""
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    with lone_node(tmp_path, port, "--found", "--threads=2") as node:
        fill(url, 1)
        for _ in range(24):
            large = {**point(9), "properties": {"text": "x" * 500_000}}
            requests.post(f"{url}/collections/poles/items", json=large).raise_for_status()
        # The threads take connections in turn. The unread reply keeps one of them, and the process, going.
        unread = requests.get(f"{url}/collections/poles/items?limit=100", stream=True)
        idle = HTTPConnection("127.0.0.1", port, timeout=60)
        idle.request("GET", "/health")
        idle.getresponse().read()
        node.terminate()
        assert idle.sock.recv(1) == b""
        assert len(unread.json()["features"]) == 25
        assert node.wait(30) == 0


def test_status_says_what_is_wrong_and_what_to_do(make_cluster):
    cluster = make_cluster()
    url = cluster.nodes[0].url
    pin = requests.post(f"{url}/snapshots", json={}).json()
    well = varde("status", "--url", url, "--shards").stdout
    assert "All is well" in well
    assert f"snapshot  {pin['id']}" in well

    def report():
        return varde("status", "--url", url, check=False)

    cluster.nodes[2].kill()
    wait_until(lambda: "Node 3 is down. Start it again" in report().stdout)
    assert report().returncode == 2
    cluster.nodes[1].kill()
    wait_until(lambda: "have no majority" in report().stdout)
    assert "The catalogue does not answer" in report().stdout


def test_status_shows_a_shard_that_has_lost_every_replica(make_cluster):
    cluster = make_cluster(nodes=2, shard_features=50)
    fill(cluster.url, 400)
    lost = cluster.nodes[1]

    def holds_some():
        state = cluster.status()
        return state["moves"] == 0 and any(s["leader"] == lost.id and s["features"] for s in state["shards"])

    wait_until(holds_some)
    lost.wipe()
    lost.start()
    wait_until(lambda: all(node["up"] for node in cluster.status()["nodes"]))
    status = varde("status", "--url", cluster.url, check=False)
    assert status.returncode == 2 and "no leader" in status.stdout


def test_the_operator_can_override_a_replica_that_waits(make_cluster):
    cluster = make_cluster()
    fill(cluster.url, 10)
    for n in cluster.nodes:
        n.pause()
    for n in cluster.nodes:
        n.reboot()
    cluster.nodes[0].start()
    cluster.nodes[1].start()
    url = cluster.url
    assert count(url) is None
    assert "--accept-loss" in varde("admin", "trust-disk", 1, "--url", url, check=False).stderr
    for survivor in cluster.nodes[:2]:
        varde("admin", "trust-disk", survivor.id, "--accept-loss", "--url", survivor.url)
    wait_until(lambda: count(url) == 10)


def test_a_lone_survivor_is_the_way_back_from_two_lost_disks(make_cluster, tmp_path):
    cluster = make_cluster()
    fill(cluster.url, 10)
    survivor, base = cluster.nodes[2], free_ports(4)
    cluster.nodes[0].stop()  # A commit without node 1 shows that the survivor has all that came before.
    requests.post(f"{survivor.url}/collections", json={"id": "last"}).raise_for_status()
    requests.post(f"{survivor.url}/collections/poles/items", json=point(9)).raise_for_status()
    cluster.up()
    wait_until(lambda: all(n["peer"] for n in requests.get(f"{survivor.url}/cluster/routes").json()["nodes"]))
    joining = ["--join", survivor.url, "--replace"]
    refused = varde("node", "--data", tmp_path / "1", "--listen=127.0.0.1:0", *joining, 1, check=False)
    assert "node 1 is still running" in refused.stderr

    cluster.nodes[0].wipe()
    cluster.nodes[1].wipe()
    wait_until(lambda: "have no majority" in varde("status", "--url", survivor.url, check=False).stdout)
    with lone_node(tmp_path / "1", base, *joining, "1"), lone_node(tmp_path / "2", base + 2, *joining, "2"):
        assert count(survivor.url) is None  # Commits may have been lost, so it takes the operator's word.
        advice = varde("status", "--url", survivor.url, check=False).stdout
        assert "trust-disk" in advice and "is down" not in advice
        for replacement in (1, 2):
            varde("admin", "trust-disk", replacement, "--accept-loss", "--url", survivor.url)
        wait_until(lambda: count(f"http://127.0.0.1:{base}") == 11, timeout=60)
        wait_until(lambda: varde("status", "--url", survivor.url, check=False).returncode == 0)


def test_two_lost_disks_take_the_operators_word_though_every_node_restarts(make_cluster):
    cluster = make_cluster()
    *lost, survivor = cluster.nodes
    lost[0].stop()  # So that every commit needs the survivor's disk.
    fill(survivor.url, 10)
    cluster.down()
    for node in lost:
        node.wipe()
    for _ in range(2):
        cluster.down()
        for node in cluster.nodes:
            node.start()
        assert count(survivor.url) is None

    def accept_the_loss():
        for node in lost:
            varde("admin", "trust-disk", node.id, "--accept-loss", "--url", survivor.url, check=False)
        return count(survivor.url) == 10

    wait_until(accept_the_loss, timeout=60)


def test_disks_that_are_replaced_in_turn_need_no_operator(make_cluster):
    cluster = make_cluster()
    fill(cluster.url, 10)
    for node in cluster.nodes:
        cluster.down()
        node.wipe()
        cluster.up()
        wait_until(lambda: varde("status", "--url", cluster.url, check=False).returncode == 0)
    assert count(cluster.url) == 10


def test_a_node_without_its_log_files_keeps_its_data_until_they_are_back(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, shard_features=50)
    fill(cluster.url, 400)
    lane = cluster.nodes[0].data / "lane-0"
    wait_until(lambda: any(lane.glob("*.data")))
    cluster.down()
    aside = tmp_path / "aside"
    aside.mkdir()
    for log in lane.glob("*.log"):
        shutil.move(log, aside)
    assert "lost its .log files" in varde("cluster", "up", "--dir", cluster.dir, check=False).stderr
    for log in aside.iterdir():
        shutil.move(log, lane)
    cluster.up()
    assert count(cluster.url) == 400


def test_status_shows_shards_that_wait_while_every_node_is_up(make_cluster):
    cluster = make_cluster(nodes=6, shard_features=20)
    varde("generate", "--url", cluster.url, "--features=2000")

    def state():
        return requests.get(f"{cluster.url}/cluster").json()

    def victims():
        """The leader and another replica of some shard, which leave the catalogue its majority."""
        now = state()
        for shard in now["shards"]:
            spare = set(shard["replicas"]) - set(now["catalogue"]["replicas"])
            if now["moves"] == 0 and len(spare) >= 2 and shard["leader"] in spare:
                return [shard["leader"], (spare - {shard["leader"]}).pop()]
        return None

    lost = [cluster.node(node) for node in wait_until(victims)]
    for node in lost:
        node.wipe()
    for node in lost:
        node.start()
    wait_until(lambda: all(node["up"] for node in state()["nodes"]))
    wait_until(lambda: "but no leader" in varde("status", "--url", cluster.url, check=False).stdout)
    assert "yet to catch up" in varde("status", "--url", cluster.url, check=False).stdout
    assert "varde_shards_leaderless 0" not in requests.get(f"{cluster.url}/metrics?cluster=true").text

    def overridden():
        for node in lost:
            varde("admin", "trust-disk", node.id, "--accept-loss", "--url", cluster.url)
        return varde("status", "--url", cluster.url, check=False).returncode == 0

    wait_until(overridden)


def test_settings_can_be_changed(cluster):
    changed = json.loads(varde("admin", "settings", "--url", cluster.url, "--recent-window=2m").stdout)
    assert (changed["recentSeconds"], changed["shardFeatures"]) == (120, 500)
    cluster.up(shard_bytes="1MB")
    assert json.loads(varde("admin", "settings", "--url", cluster.url).stdout)["shardBytes"] == 1 << 20


def test_metrics_count_what_happens(cluster):
    def scrape():
        lines = requests.get(f"{cluster.url}/metrics?cluster=true").text.splitlines()
        samples = [line for line in lines if not line.startswith("# ")]
        label = '[a-z]+="[^"]+"'
        assert all(re.fullmatch(rf"[a-z_]+(\{{{label}(,{label})*\}})? [-+.e0-9]+", line) for line in samples)
        return {name: float(value) for name, value in map(str.split, samples)}

    missing = 'varde_http_replies_total{status="404"}'
    before = scrape()
    requests.get(f"{cluster.url}/nothing")
    after = scrape()
    assert after[missing] == before.get(missing, 0) + 1
    assert requests.get(f"{cluster.url}/health/?probe=1").ok
    assert after["varde_nodes_up"] == 3
    assert after["varde_replicas"] >= 3
    assert after["varde_log_write_seconds_count"] > 0


def serves_the_main_job(program, folder):
    port = free_ports(6)
    url = f"http://127.0.0.1:{port}"

    def run(*arguments):
        subprocess.run([program, *map(str, arguments)], cwd=folder, check=True, timeout=300)

    try:
        run("cluster", "up", "--dir", "cluster", "--base-port", port, "--memory=256MB")
        run("generate", "--url", url, "--features", 20000)
        run("bench", "--url", url, "--rate", 200, "--seconds", 2)
        (folder / "utm.csv").write_text("x,y\n500000,6600000\n")
        run("import", "--url", url, "--collection=table", "--crs=EPSG:25833", "utm.csv")
        run("export", "--url", url, "--collection=table", "utm.gpkg")
        run("import", "--url", url, "--collection=utm", "--ids=server", "utm.gpkg")
        projected = requests.get(f"{url}/collections/utm/items")
        return projected.ok and requests.post(f"{url}/collections/utm/items", json=point(15, 60)).ok
    finally:
        run("cluster", "down", "--dir", "cluster")
        shutil.rmtree(folder)


def test_the_debian_package_runs_outside_the_checkout(tmp_path):
    package = subprocess.check_output([ROOT / "packaging/build-deb", tmp_path], text=True).strip()
    assert "libsimdjson" in subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    assert (tmp_path / "root/lib/systemd/system/varde.service").exists()
    assert serves_the_main_job(tmp_path / "root/usr/bin/varde", tmp_path)


def test_the_portable_build_needs_only_the_c_library(tmp_path):
    subprocess.run([ROOT / "scripts/dist", tmp_path], check=True)
    loaded = subprocess.check_output(["ldd", tmp_path / "bin/varde"], text=True)
    outside = {
        name for name, path in re.findall(r"(\S+)\.so\S* => (\S+)", loaded) if str(tmp_path) not in path
    }
    assert outside <= {"libc", "libm", "libresolv", "libdl", "librt", "libpthread"}
    assert serves_the_main_job(tmp_path / "bin/varde", tmp_path)
