"""varde backup and varde restore."""

import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import requests
from cluster import VARDE, varde, wait_until
from service import Service, delete, feature, insert, line, point, update


@contextmanager
def relay(cluster, before_page, forge=lambda body: body):
    """The URL of a go-between that calls before_page(number) ahead of each page. A true result refuses it.

    The nodes behind it do not see the folder of a restore.
    """
    pages = iter(range(10**9))

    class Relay(BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, content = 400, b'{"detail": "the line is cut"}'
            if self.path.endswith("/parts"):
                status = 404
            elif not (self.path.endswith("/pages") and before_page(next(pages))):
                reply = requests.request(self.command, cluster.url + self.path, data=forge(body), timeout=60)
                status, content = reply.status_code, reply.content
            if self.path == "/cluster/routes":
                for node in cluster.nodes:
                    content = content.replace(node.url.encode(), url.encode())
            self.send_response(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PUT = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield url
        server.shutdown()


def scatter(count, seed, size=200):
    draw = random.Random(seed).uniform
    return [line(*((draw(-3, 3), draw(-3, 3)) for _ in "123"), text="x" * size) for _ in range(count)]


def at(cluster, workspace):
    return Service(cluster.url + workspace.url[workspace.url.index("/workspaces") :])


def snapshot_of(output):
    return output.split("snapshot ")[1][:16]


def set_window(cluster, seconds):
    Service(cluster.url).call("PATCH", "/cluster/settings", 200, json={"recentSeconds": seconds})


def outlast_window(cluster, collection, by_seconds):
    """Gives clean-up its chance. The window is short only meanwhile, since a slower request would fail."""
    now = int(Service(cluster.url).search(collection)["snapshot"], 16)
    set_window(cluster, 1)
    wait_until(lambda: int(cluster.status()["horizon"], 16) > now + by_seconds * 10**9)
    set_window(cluster, 300)


def test_workspaces_that_close_during_the_backup_are_open_after_the_restore(make_cluster, tmp_path):
    source = make_cluster(nodes=3, shard_features=2000)
    live = Service(source.url)
    live.call("PATCH", "/cluster/settings", 200, json={"copyBytes": 1000})
    roads, wells = live.collection(title="Roads"), live.collection(ids="client", storageCrs="EPSG:25833")
    made = live.add(roads, *scatter(1500, 1, size=2000), feature(None))
    live.add(wells, *({**point(10, 60 + n / 100, depth=n), "id": n} for n in range(50)))
    pin = live.post("/snapshots", {}, 201)
    landing, discarded, clashing = live.workspace(), live.workspace(), live.workspace(bbox=[9, 59, 11, 61])
    landing.commit(
        delete(roads, made[0]),
        update(roads, made[1], lanes=2),
        *(insert(roads, one) for one in scatter(50, 2)),
    )
    discarded.commit(update(wells, 1, depth=-1))
    clashing.search(wells, bbox="9,60.095,11,60.125")
    clashing.commit(update(wells, 10, depth=-1))
    live.commit(
        update(wells, 10, depth=0), delete(wells, 11), delete(roads, made[2]), update(roads, made[3], lanes=9)
    )
    keyed = {"reads": [], "headers": {"Idempotency-Key": "k"}}
    before = live.commit(insert(roads, point(1, 1)), **keyed)
    edits = (landing, discarded, clashing)

    def everything(cluster):
        service = Service(cluster.url)
        views = [(service, {}), (service, {"snapshot": pin["snapshot"]})]
        views += [(at(cluster, edit), {"track": "false"}) for edit in (landing, discarded)]
        return (
            [view.features(name, **options) for view, options in views for name in (roads, wells)],
            [view.features(roads, bbox="1,1,1.5,1.5", **options) for view, options in views],
            [at(cluster, edit).get("/conflicts")["conflicts"] for edit in edits],
            [at(cluster, edit).get("/dependencies") for edit in edits],
            # Each cluster signs the part after the dot by itself.
            [pin | {"resume": pin["resume"].split(".")[0]} for pin in service.get("/snapshots")["snapshots"]],
            service.call("GET", f"/collections/{roads}/items/{made[3]}", 200).headers["ETag"],
        )

    expected = everything(source)
    assert [len(clashes) for clashes in expected[2]] == [0, 0, 2]
    outlast_window(source, wells, by_seconds=0)

    def meddle(page):
        if page == 0:
            landing.post("/commit")
            discarded.call("DELETE", "", 204)
            live.call("DELETE", f"/snapshots/{pin['id']}", 204)
            live.commit(*(delete(roads, one) for one in made[4:900]))
            outlast_window(source, wells, by_seconds=3)
        if page == 1:
            live.call("POST", "/cluster/splits", 204, json={"keys": [f"{n << 60:016x}" for n in (1, 2, 3)]})
        if page in (1, 2):
            outlast_window(source, wells, by_seconds=0)
        if page == 2:
            source.nodes[2].kill()

    with relay(source, meddle) as url:
        taken = varde("backup", "--url", url, "--threads", 1, tmp_path / "backup").stdout
    assert f"{roads}: 1501 features" in taken and "open workspaces: 3, pinned snapshots: 1" in taken
    assert not [held for held in source.status()["pins"] if held["kind"] == "backup"]
    source.down()

    for nodes in (1, 5):
        target = make_cluster(nodes=nodes, shard_features=400)
        restored = Service(target.url)
        restored.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1, "copyBytes": 500})
        varde("restore", "--url", target.url, tmp_path / "backup")
        set_window(target, 300)
        outlast_window(target, wells, by_seconds=1)
        assert everything(target) == expected
        for node in target.nodes:
            node.kill()
        target.up()
        assert everything(target) == expected

        restored = Service(target.url)
        assert restored.commit(insert(roads, point(1, 1)), **keyed) == before
        assert restored.search(roads, 410, snapshot=before["commit"])
        assert restored.get(f"/collections/{roads}")["title"] == "Roads"
        assert restored.ids(restored.collection()) == []
        assert at(target, landing).post("/commit")["commit"] > snapshot_of(taken)
        refusal = at(target, clashing).post("/commit", status=409)
        at(target, clashing).post("/rebase", {"upTo": refusal["upTo"], "others": "mine"})
        at(target, clashing).post("/commit")
        assert len(restored.ids(roads)) == 1501 + 49 and restored.item(wells, 10)["properties"] == {
            "depth": -1
        }
        target.down()


def test_backup_under_load_is_one_snapshot(make_cluster, tmp_path):
    source = make_cluster(nodes=3, shard_features=500)
    live = Service(source.url)
    roads = live.collection()
    made = live.add(roads, *scatter(3000, 1))
    stop = threading.Event()

    def edit(number):
        service, mine = Service(source.nodes[number].url), made[number::3]
        while not stop.is_set():
            workspace = service.workspace()
            for editor in (service, workspace):
                editor.commit(
                    delete(roads, mine.pop()), *(insert(roads, one) for one in scatter(4, len(mine)))
                )
            workspace.post("/commit")

    with ThreadPoolExecutor(3) as pool:
        editors = [pool.submit(edit, number) for number in range(3)]
        try:
            wait_until(lambda: len(live.ids(roads)) > 3100)
            taken = varde("backup", "--url", source.url, tmp_path / "backup").stdout
        finally:
            stop.set()
        assert [editor.result() for editor in editors] == [None] * 3

    target = make_cluster(nodes=4)
    varde("restore", "--url", target.url, tmp_path / "backup")
    restored = Service(target.url)
    assert restored.features(roads) == live.features(roads, snapshot=snapshot_of(taken))
    for listed in restored.get("/workspaces")["workspaces"]:
        count = len(restored.ids(roads))
        restored.post(f"/workspaces/{listed['id']}/commit")
        assert len(restored.ids(roads)) - count in (0, 3)


@pytest.fixture(scope="module")
def small_backup(cluster, tmp_path_factory):
    live = Service(cluster.url)
    live.post("/collections", {"id": "roads"}, 201)
    live.add("roads", *scatter(2000, 1, size=2000))
    folder = tmp_path_factory.mktemp("small") / "backup"
    varde("backup", "--url", cluster.url, "--threads", 1, folder)
    return folder


def test_a_restore_that_stopped_shows_nothing_and_can_be_repeated(cluster, make_cluster, small_backup):
    target = make_cluster(nodes=3)
    with relay(target, lambda page: page == 2) as url:
        assert "the line is cut" in varde("restore", "--url", url, small_backup, check=False).stderr
    restored = Service(target.url)
    assert "restored" in restored.get("/collections", 503)["detail"]
    restored.post("/collections", {"id": "other"}, 503)
    status = varde("status", "--url", target.url, check=False)
    assert status.returncode == 2 and "if `varde restore` has stopped, run it again" in status.stdout
    varde("restore", "--url", target.url, small_backup)
    assert restored.features("roads") == Service(cluster.url).features("roads", limit=300)
    exports = {
        varde("export", "--url", url, "--collection=roads").stdout for url in (target.url, cluster.url)
    }
    assert len(exports) == 1


def test_empty_shards_wait_for_a_slow_restore_and_then_merge(make_cluster, small_backup):
    target = make_cluster(nodes=1)
    set_window(target, 1)
    with relay(target, lambda _: True) as url:
        assert "the line is cut" in varde("restore", "--url", url, small_backup, check=False).stderr
    before = len(target.status()["shards"])
    keys = [f"{n << 40:016x}" for n in range(1, 9)]
    requests.post(f"{target.url}/cluster/splits", json={"keys": keys}, timeout=30).raise_for_status()
    time.sleep(5)
    wait_until(lambda: len(target.status()["shards"]) >= before + len(keys), 5)
    varde("restore", "--url", target.url, small_backup)
    wait_until(lambda: len(target.status()["shards"]) < before + len(keys), 60)


@pytest.mark.parametrize("word", [b"TITLE", b"NAME", b"TEXT", b"lanes >"])
def test_a_node_refuses_what_is_forged_after_verifying(make_cluster, tmp_path, word):
    source = Service(make_cluster(nodes=1).url)
    roads = source.collection(title="TITLE")
    source.add(roads, point(1, 1, text="TEXT"))
    edit = source.workspace(name="NAME")
    edit.search(roads, filter="lanes > 1")
    varde("backup", "--url", source.url, tmp_path / "backup")

    target = make_cluster(nodes=1)
    with relay(target, lambda _: False, lambda body: body.replace(word, b"\xff" * len(word))) as url:
        assert (
            "of the backup is malformed"
            in varde("restore", "--url", url, tmp_path / "backup", check=False).stderr
        )
    varde("restore", "--url", target.url, tmp_path / "backup")
    assert Service(target.url).features(roads) == source.features(roads)
    assert at(target, edit).get("/dependencies") == edit.get("/dependencies")


def test_a_node_whose_disk_is_nearly_full_can_be_backed_up(make_cluster, tmp_path):
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode != 0:
        pytest.skip("a small disk needs a mount namespace")
    source = make_cluster(nodes=1)
    live, node = Service(source.url), source.nodes[0]
    roads = live.collection()
    live.add(roads, *scatter(10, 1))
    source.down()
    (tmp_path / "small").mkdir()
    script = f"""mount -t tmpfs -o size=200m none small && cp -a '{node.data}' small/data &&
        exec '{VARDE}' node --data small/data --listen {node.url.removeprefix("http://")}"""
    with subprocess.Popen(["unshare", "-rm", "sh", "-c", script], cwd=tmp_path) as process:
        try:
            wait_until(lambda: "nearly full" in varde("status", "--url", node.url, check=False).stdout)
            assert f"{roads}: 10 features" in varde("backup", "--url", node.url, tmp_path / "backup").stdout
        finally:
            process.kill()


def test_a_repeat_of_a_finished_restore_says_so(make_cluster, small_backup):
    restored = make_cluster(nodes=1)
    varde("restore", "--url", restored.url, small_backup)
    again = varde("restore", "--url", restored.url, small_backup, check=False)
    assert again.returncode != 0 and "has already finished" in again.stderr


def test_never_overwrites(cluster, small_backup):
    assert "needs a new cluster" in varde("restore", "--url", cluster.url, small_backup, check=False).stderr
    assert "not empty" in varde("backup", "--url", cluster.url, small_backup, check=False).stderr
    assert "roads: 2000 features" in varde("backup", "verify", small_backup).stdout


def test_a_backup_whose_pins_are_gone_fails(cluster, small_backup, tmp_path):
    def release(_page):
        for owner in {held["owner"] for held in cluster.status()["pins"]}:
            Service(cluster.url).call("DELETE", f"/cluster/backups/{owner}", 204)
        for node in cluster.nodes:
            Service(node.url).get("/snapshots")  # Makes it hear from the catalogue.

    with relay(cluster, release) as url:
        assert "released" in varde("backup", "--url", url, "--threads", 1, tmp_path / "b", check=False).stderr
    assert "not a finished backup" in varde("backup", "verify", tmp_path / "b", check=False).stderr


@pytest.mark.parametrize(
    ("name", "spoil", "cause"),
    [
        ("parts", lambda data: data[:-1], "cut short"),
        ("parts", lambda data: data[:999] + bytes([data[999] ^ 1]) + data[1000:], "damaged"),
        ("index", lambda data: data[:-1] + bytes([data[-1] ^ 1]), "damaged"),
        ("index", lambda data: data.replace(b"format ", b"format 9", 1), "Install a newer"),
        ("index", lambda data: data.replace(b"format ", b"format x", 1), "format"),
    ],
)
def test_damage_is_found_before_a_cluster_is_touched(cluster, small_backup, tmp_path, name, spoil, cause):
    folder = shutil.copytree(small_backup, tmp_path / "copy")
    file = max(filter(Path.is_file, (folder / name).rglob("*")), key=lambda path: path.stat().st_size)
    file.write_bytes(spoil(file.read_bytes()))
    for command in (["backup", "verify"], ["restore", "--url", cluster.url]):
        done = varde(*command, folder, check=False)
        assert done.returncode == 1 and cause in done.stderr and str(file.relative_to(folder)) in done.stderr
