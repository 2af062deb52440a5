"""No import stores a record twice or skips one, however it stops and is resumed."""

import json
import re
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from api.test_access import Secured
from cluster import VARDE, varde, wait_until
from service import Service, feature, point

PADDING = "x" * 40_000  # So that some 400 features fill one of the chunks in which a file is read.


def lines(numbers, padding=PADDING):
    return "".join(json.dumps(point(n / 1e3, 2, n=n, text=padding)) + "\n" for n in numbers)


def run(url, name, text, *options):
    return varde("import", "--url", url, "--collection", name, "-", *options, input=text, check=False)


def resuming(done):
    return ["--resume", re.findall(r"--resume (\S+-\d+)", done.stderr)[-1]]


def stored(service, name):
    return sorted(one["properties"]["n"] for one in service.features(name, properties="n"))


def stop_early(url, name):
    """Stores two chunks of 1,000 features."""
    return resuming(run(url, name, lines(range(1000)) + "bad\n", "--max-refused=0", "--threads=1"))


@contextmanager
def proxy(url, meddle):
    """`meddle` hears the number of each batch, and says whether to pass it on and with what to answer."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            passes, status = meddle(next(numbers)) if len(body) > 1000 else (True, None)
            headers, content = {}, b""
            if passes:
                reply = requests.request(self.command, url + self.path, headers=self.headers, data=body)
                content = reply.content.replace(url.encode(), own.encode())
                headers = {} if status else {"Varde-Session": reply.headers["Varde-Session"]}
            self.send_response(status or reply.status_code)
            for name, value in {**headers, "Content-Length": len(content), "Connection": "close"}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    numbers = iter(range(10**6))
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        own = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield own
        server.shutdown()


@pytest.mark.parametrize("status", [400, 408, 413])
@pytest.mark.parametrize("first_is_lost", [False, True])
def test_a_refusal_on_the_way_doubles_nothing(make_cluster, status, first_is_lost):
    url, text = make_cluster(nodes=1).url, lines(range(50))
    script = [(True, 504)] * first_is_lost + [(False, status)]
    with proxy(url, lambda number: script[number] if number < len(script) else (True, None)) as front:
        first = run(front, "trees", text)
    assert run(url, "trees", text, *resuming(first)).returncode == 0
    assert stored(Service(url), "trees") == list(range(50))


def test_a_pipe_that_broke_off_is_resumed(cluster, live):
    text = lines(range(1000))
    first = run(cluster.url, "piped", text[:25_000_000])
    assert first.returncode == 1 and "breaks off" in first.stderr
    assert run(cluster.url, "piped", text, *resuming(first)).returncode == 0
    assert stored(live, "piped") == list(range(1000))


@pytest.mark.parametrize("numbers", [range(1, 2000), [*range(500), *range(501, 2000)], range(100), []])
def test_a_changed_input_is_refused(cluster, live, tmp_path, numbers):
    name = tmp_path.name
    options = stop_early(cluster.url, name)
    before = stored(live, name)
    assert "has changed" in run(cluster.url, name, lines(numbers), *options).stderr
    assert stored(live, name) == before
    assert run(cluster.url, name, lines(range(1000)), *options).returncode == 0
    assert stored(live, name) == list(range(1000))


def test_another_account_or_collection_is_refused(make_cluster):
    secured = Secured(make_cluster(nodes=1, tls=True))
    text, other = lines(range(50)), secured.account("ola", "editor")
    options = resuming(secured.run("import", "--collection=trees", "-", input=text))
    for name, token in (("trees", other), ("shrubs", None)):
        done = secured.run(
            "import", "--collection", name, "-", *options, input=text, token=token, check=False
        )
        assert "does not know that import" in done.stderr
    assert secured.run("count", "trees").stdout.split()[0] == "50"


def test_an_import_that_the_cluster_may_have_forgotten_is_refused(make_cluster):
    url, text = make_cluster(nodes=1, retry_window="2s").url, lines(range(50))
    options, began = resuming(run(url, "trees", text)), time.monotonic()
    wait_until(lambda: time.monotonic() > began + 2)
    assert run(url, "trees", text, *options).returncode == 1
    assert stored(Service(url), "trees") == list(range(50))


@pytest.mark.parametrize("backed_up", [False, True])
def test_a_restore_makes_no_resumed_import_skip(make_cluster, tmp_path, backed_up):
    old, new = make_cluster(nodes=1).url, make_cluster(nodes=1).url
    Service(old).post("/collections", {"id": "trees"}, 201)
    options = stop_early(old, "trees") if backed_up else []
    varde("backup", "--url", old, tmp_path / "backup")
    options = options or stop_early(old, "trees")
    varde("restore", "--url", new, tmp_path / "backup")
    done = run(new, "trees", lines(range(1000)), *options)
    assert (done.returncode, stored(Service(new), "trees")) == (
        (0, list(range(1000))) if backed_up else (1, [])
    )


def test_what_was_deleted_with_its_collection_is_not_taken_for_stored(cluster, live):
    options = stop_early(cluster.url, "felled")
    live.call("DELETE", "/collections/felled", 204)
    assert "no collection" in run(cluster.url, "felled", lines(range(1000)), *options).stderr
    live.post("/collections", {"id": "felled"}, 201)
    assert "has been deleted" in run(cluster.url, "felled", lines(range(1000)), *options).stderr
    assert stored(live, "felled") == []


def test_what_a_rule_refused_is_stored_once_it_has_ended(cluster, live):
    name = live.collection(enforce=True)
    crossed = {"type": "Polygon", "coordinates": [[[0, 0], [1, 1], [1, 0], [0, 1], [0, 0]]]}
    text = "".join(json.dumps(feature(crossed, n=n) if n % 2 else point(1, 1, n=n)) + "\n" for n in range(20))
    options = resuming(run(cluster.url, name, text, "--max-refused=3"))
    assert "10 of the records" in run(cluster.url, name, text, *options).stderr
    live.call("PATCH", f"/collections/{name}", 200, json={"enforce": False})
    for _ in range(2):
        assert run(cluster.url, name, text, *options).returncode == 0
    assert stored(live, name) == list(range(20))


def test_a_hang_up_says_how_to_resume(cluster, tmp_path):
    (path := tmp_path / "in.ndjson").write_text(lines([1], "") + "broken\n" * 20_000)
    command = [VARDE, "import", "--url", cluster.url, "--collection=hung", "--max-refused=20000", path]
    with subprocess.Popen(
        command, stderr=subprocess.PIPE, preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL)
    ) as process:
        process.stderr.readline()  # It cannot finish while its complaints go unread.
        process.send_signal(signal.SIGHUP)
        assert b"--resume" in process.stderr.read()


def test_an_import_outlives_the_node_that_it_was_given(make_cluster):
    cluster = make_cluster()
    command = [VARDE, "import", "--url", cluster.nodes[0].url, "--collection=trees", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        process.stdin.write(lines(range(600)))  # This returns only once the second chunk is being read.
        process.stdin.flush()
        cluster.nodes[0].kill()
        process.communicate(lines(range(600, 1300)))
    assert process.returncode == 0
    assert stored(Service(cluster.url), "trees") == list(range(1300))


def test_a_refused_upsert_does_not_come_back_over_a_later_one(cluster, live):
    name = live.collection(enforce=True, ids="client")
    crossed = {"type": "Polygon", "coordinates": [[[0, 0], [1, 1], [1, 0], [0, 1], [0, 0]]]}
    versions = [
        (1, feature(crossed, n=0)),
        (2, feature(crossed, n=1)),
        (1, point(1, 1, n=2, text=PADDING * 30)),
    ]
    text = "".join(json.dumps({**one, "id": id}) + "\n" for id, one in versions)
    options = resuming(run(cluster.url, name, text, "--upsert"))
    live.call("PATCH", f"/collections/{name}", 200, json={"enforce": False})
    assert run(cluster.url, name, text, "--upsert", *options).returncode == 0
    assert stored(live, name) == [1, 2]
