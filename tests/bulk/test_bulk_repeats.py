"""Import looks for a file's features in the collection before it stores any."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from cluster import varde

from bulk import test_bulk_values
from bulk.test_bulk import exported, load, point, write_lines

refused = test_bulk_values.refused


@pytest.mark.parametrize("geometry", [{"type": "Point", "coordinates": [10.1, 60.1]}, None])
def test_a_second_import_of_a_file_adds_nothing(cluster, tmp_path, geometry):
    def well(name):
        return write_lines(
            tmp_path / name, [{"type": "Feature", "geometry": geometry, "properties": {"v": name}}]
        )

    for name in ("a.geojsonl", "b.geojsonl"):
        load(cluster, tmp_path.name, well(name))
    for options in ([], ["--atomic"]):
        done = load(cluster, tmp_path.name, well("a.geojsonl"), *options, check=False)
        assert done.returncode == 1 and "already has a feature exactly like" in done.stderr
    assert len(exported(cluster, tmp_path.name)) == 2
    load(cluster, tmp_path.name, well("a.geojsonl"), "--allow-duplicates")
    assert len(exported(cluster, tmp_path.name)) == 3


def grid(count, shift):
    return [point(n % 120 + shift, n // 120 / 10, properties={"n": n}) for n in range(count)]


def past_the_first_chunk(last):
    return [point(n, 0, properties={"text": "x" * (1 << 20)}) for n in range(17)] + [last]


def test_one_feature_that_is_stored_already_is_found_anywhere_in_a_file(cluster, refused, tmp_path):
    odd = [point(180, 1), point(0, 0, geometry=None)]
    stored = grid(25_000, 0) + odd
    load(cluster, tmp_path.name, write_lines(tmp_path / "old.geojsonl", stored))
    new = grid(700, 0.5) + [point(-180, -5), point(1, 60)]
    for features in [[*new, point(500, 500), one] for one in (stored[12_345], *odd)] + [
        past_the_first_chunk(stored[7])
    ]:
        said = refused(write_lines(tmp_path / "new.geojsonl", features))
        assert f"exactly like line {len(features)}," in said
    load(cluster, tmp_path.name, write_lines(tmp_path / "new.geojsonl", new))
    assert len(exported(cluster, tmp_path.name)) == len(stored + new)


@pytest.mark.parametrize("geometry", [None, {"type": "LineString", "coordinates": []}])
@pytest.mark.parametrize("crs", ["EPSG:4326", "EPSG:31467"])
def test_a_property_named_geometry_hides_no_second_import(cluster, refused, tmp_path, geometry, crs):
    one = point(0, 0, geometry=geometry, properties={"geometry": "unknown"})
    path = write_lines(tmp_path / "t.geojsonl", [one])
    load(cluster, tmp_path.name, path, "--crs", crs)
    assert "exactly like line 1," in refused(path, "--crs", crs)


@contextmanager
def proxy(url, meddle):
    """`meddle` hears the target of each search, and may give a status to answer with."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            reply = requests.request(self.command, url + self.path, headers=self.headers, data=body)
            status = meddle(self.path) if "/items?" in self.path else None
            content = b"" if status else reply.content.replace(url.encode(), own.encode())
            self.send_response(status or reply.status_code)
            headers = {key: reply.headers[key] for key in ("Varde-Session", "ETag") if key in reply.headers}
            for name, value in {**headers, "Content-Length": len(content), "Connection": "close"}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_POST = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        own = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield own
        server.shutdown()


def test_a_stored_feature_late_in_a_pipe_is_not_added_again(cluster, tmp_path):
    def pipe(last):
        text = "\n".join(map(json.dumps, [*past_the_first_chunk(point(1, 1)), *grid(20_000, 0.5), last]))
        return load(cluster, tmp_path.name, "-", input=text, check=False)

    load(cluster, tmp_path.name, write_lines(tmp_path / "t.geojsonl", [point(50, 50)]))
    assert "exactly like line 20019," in pipe(point(50, 50)).stderr
    assert pipe(point(51, 51)).returncode == 0
    assert len(exported(cluster, tmp_path.name)) == 20_020


@pytest.mark.parametrize("narrowed", [{}, {"track": {"area": [70, 70, 72, 72]}}])
def test_a_workspace_clashes_with_an_import_of_the_same_file(cluster, live, roads, tmp_path, narrowed):
    path = write_lines(tmp_path / "t.geojsonl", [point(50, 50), point(51, 51)])
    edit = live.workspace(**narrowed)
    load(cluster, roads, path, "--workspace", edit.url.rpartition("/")[2])
    live.add(roads, point(50.5, 50.5))
    assert edit.get("/conflicts")["conflicts"] == []
    load(cluster, roads, path)
    edit.post("/commit", None, 409)
    varde("workspace", "commit", edit.get("")["id"], "--keep=mine", "--url", cluster.url)
    assert len(live.ids(roads)) == 3


@contextmanager
def overtaken_by(cluster, folder, features):
    """A lone node's proxy. Once an import through it has found nothing, another stores these."""
    due = [write_lines(folder / "other.geojsonl", features)]

    def overtake(_target):
        while due:
            load(cluster, folder.name, due.pop())

    with proxy(cluster.url, overtake) as front:
        yield front


@pytest.mark.parametrize("options", [[], ["--atomic"]])
def test_an_import_that_another_overtakes_adds_only_the_rest(make_cluster, tmp_path, options):
    shared = [point(50, 50), point(50, 50), point(0, 0, geometry=None)]
    cluster = make_cluster(nodes=1)
    path = write_lines(tmp_path / "t.geojsonl", [point(1, 1), *shared, point(50, 50)])
    with overtaken_by(cluster, tmp_path, [point(2, 2), *shared]) as front:
        done = varde("import", "--url", front, "--collection", tmp_path.name, path, *options)
    assert len(exported(cluster, tmp_path.name)) == 6
    assert "imported 2 features" in done.stderr and "not added again: 3" in done.stderr


def test_imports_at_once_add_each_feature_once(cluster, live, roads, tmp_path):
    features = grid(24_000, 0)
    paths = [write_lines(tmp_path / f"{n}.geojsonl", features[n * 1000 :][:21_000]) for n in range(4)]
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda path: load(cluster, roads, path, check=False), paths))
    assert all(run.returncode == 0 or "so nothing was stored" in run.stderr for run in runs)
    wanted = {n * 1000 + k for n, run in enumerate(runs) if run.returncode == 0 for k in range(21_000)}
    assert wanted and sorted(one["properties"]["n"] for one in live.features(roads)) == sorted(wanted)


def test_an_imported_feature_is_added_again_only_once_it_is_deleted(cluster, live, roads, tmp_path):
    load(cluster, roads, path := write_lines(tmp_path / "t.geojsonl", [point(50, 50)]))
    [id] = live.ids(roads)
    live.call("PUT", f"/collections/{roads}/items/{id}", 204, json=point(9, 9))
    assert "has been edited since" in load(cluster, roads, path, check=False).stderr
    assert exported(cluster, roads) == [point(9, 9, id=id)]
    live.call("DELETE", f"/collections/{roads}/items/{id}", 204)
    load(cluster, roads, path)
    assert exported(cluster, roads) == [point(50, 50, id=id)]


@pytest.fixture(scope="module")
def crowded(make_module_cluster, tmp_path_factory):
    """Runs an import of 20 places and `more`, among far more features, through a proxy."""
    url, folder = make_module_cluster(nodes=1).url, tmp_path_factory.mktemp("crowded")

    def run(url, features):
        path = write_lines(folder / "t.geojsonl", features)
        return varde("import", "--url", url, "--collection", "crowded", path, check=False)

    def run_through(meddle, more):
        with proxy(url, meddle) as front:
            return run(front, [point(6 * n + 0.5, n) for n in range(20)] + more)

    assert run(url, grid(25_000, 0)).returncode == 0
    return run_through


def test_the_searches_for_a_small_import_go_side_by_side(crowded):
    waiting, met = threading.Semaphore(), threading.Event()

    def hold_one_until_another_comes(target):
        if "%2C" not in target or len(set(target.split("bbox=")[1].split("%2C"))) > 2:
            return None
        if waiting.acquire(blocking=False):
            return None if met.wait(10) else 403
        return met.set()

    done = crowded(hold_one_until_another_comes, [grid(25_000, 0)[-1]])
    assert "exactly like line 21," in done.stderr and met.is_set()


@pytest.mark.parametrize("word", ["bbox=60.5%2C10%2C60.5", "filter="])
@pytest.mark.parametrize("status", [403, 410])
def test_a_search_that_fails_is_not_taken_for_an_empty_one(crowded, word, status):
    done = crowded(lambda target: status if word in target else None, [point(0, 0, geometry=None)])
    assert done.returncode == 1 and str(status) in done.stderr and "imported" not in done.stderr
