"""The manual's steps bring back the commits that only a copy which is set aside has."""

import itertools
import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import requests
from cluster import varde, wait_until

from failures.outvoting import outvote, send_rescued, stop_the_last

CRS = "EPSG:25833"


def point(name, east, value):
    geometry = {"type": "Point", "coordinates": [500000.123 + east, 6650000.456]}
    return {"type": "Feature", "geometry": geometry, "properties": {"name": name, "value": value}}


class Map:
    """Two collections with the same features: one has its clients' ids, and one the server's."""

    def __init__(self):
        self.ids = {}

    def send(self, url, method, name, value=None):
        for collection in ("named", "unnamed"):
            items = f"{url}/collections/{collection}/items"
            feature = point(name, len(name), value) if value else None
            if method == "POST" and collection == "named":
                feature["id"] = name
            headers = {"Content-Crs": f"<{CRS}>", "Idempotency-Key": f"{collection}-{name}-{value}"}
            target = items if method == "POST" else self.ids[collection, name].replace("URL", url)
            request = requests.Request(method, target, json=feature, headers=headers).prepare()
            reply = wait_until(lambda request=request: requests.Session().send(request))
            if method == "POST":
                self.ids[collection, name] = (
                    "URL/collections" + reply.headers["Location"].split("/collections")[1]
                )


def contents(url, collection):
    features = requests.get(f"{url}/collections/{collection}/items", params={"crs": CRS}).json()["features"]
    for one in features:
        assert one["geometry"] == point("", len(one["properties"]["name"]), 0)["geometry"]
    return sorted((one["properties"]["name"], one["properties"]["value"]) for one in features)


@contextmanager
def without_histories(url):
    """A proxy that answers for every feature's history as the cluster does in an area that was lost."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            reply = requests.get(url + self.path)
            self.send_response(410 if "/history" in self.path else reply.status_code)
            self.send_header("ETag", reply.headers.get("ETag", ""))
            self.send_header("Content-Length", str(len(reply.content)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(reply.content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_outvoted_commits_are_brought_back_and_later_ones_stay(make_cluster, tmp_path):
    cluster, edits = make_cluster(nodes=3), Map()
    ahead, _, behind = cluster.nodes
    for name, ids in (("named", "client"), ("unnamed", "server")):
        assert requests.post(f"{ahead.url}/collections", json={"id": name, "ids": ids, "storageCrs": CRS}).ok
    assert requests.post(f"{ahead.url}/collections", json={"id": "unnamed.new", "ids": "client"}).ok
    for name in ("deleted later", "changed", "deleted", "both", "untouched", "changed, deleted", "newest"):
        edits.send(ahead.url, "POST", name, "old")
    stop_the_last(cluster, "named")
    space = wait_until(lambda: requests.post(f"{ahead.url}/workspaces", json={"name": "w"})).json()["id"]
    url, deleted_since = behind.url, ("changed, deleted", "deleted later", "newest")

    def lost():
        edits.send(ahead.url, "POST", "new/1", "lost")
        edits.send(ahead.url, "PUT", "changed", "lost")
        edits.send(ahead.url, "PUT", "both", "lost")
        edits.send(ahead.url, "PUT", "changed, deleted", "lost")
        edits.send(ahead.url, "DELETE", "deleted")
        draft = {"type": "Feature", "id": "draft", "geometry": None, "properties": {}}
        assert requests.post(f"{ahead.url}/workspaces/{space}/collections/named/items", json=draft).ok
        for items in (f"workspaces/{space}/collections/unnamed.new/items", "collections/unnamed.new/items"):
            assert requests.post(f"{ahead.url}/{items}", json={**draft, "id": "dotted"}).ok

    def later():
        edits.send(url, "PUT", "both", "later")
        for name in deleted_since:
            edits.send(url, "DELETE", name)

    outvote(cluster, tmp_path, lost, later)

    def rescue(out, at=url):
        return varde("admin", "rescue", "--data", ahead.data, "--url", at, tmp_path / out, check=False)

    with without_histories(url) as proxy:
        torn = rescue("torn", proxy)
    assert torn.returncode == 0 and "/named.doubtful.absent.geojsonl: 4 features" in torn.stdout, torn.stderr

    said = rescue("first").stdout
    assert (
        "/sync-0001.json: 7 edits" in said and f"named.doubtful.geojsonl: 4 features, for --crs {CRS}" in said
    )
    assert "is not empty" in rescue("first").stderr
    assert (
        json.loads((tmp_path / f"first/unnamed+new.workspace-{space}.geojsonl").read_text())["id"] == "dotted"
    )
    assert send_rescued(url, tmp_path / "first/sync-0001.json").ok
    assert requests.get(f"{url}/collections/unnamed.new/items/dotted").ok
    for name in ("named", "unnamed"):
        assert requests.get(edits.ids[name, "new/1"].replace("URL", url)).ok
        expected = [("both", "later"), ("changed", "lost"), ("new/1", "lost"), ("untouched", "old")]
        assert contents(url, name) == expected
        doubtful = (tmp_path / f"first/{name}.doubtful.geojsonl").read_text().splitlines()
        assert sorted(json.loads(line)["properties"]["name"] for line in doubtful) == ["both", *deleted_since]
    assert '"draft"' in (tmp_path / f"first/named.workspace-{space}.geojsonl").read_text()
    assert rescue("second").returncode == 0
    assert not any((tmp_path / "second" / name).exists() for name in ("sync-0001.json", "named.geojsonl"))

    # Once the map has forgotten that time, nothing shows whether a feature was lost or deleted.
    assert requests.delete(f"{url}/collections/named/items/new%2F1").ok
    assert requests.patch(f"{url}/cluster/settings", json={"recentSeconds": 1}).ok
    outs = (f"late-{count}" for count in itertools.count())

    def has_forgotten():
        printed = rescue(next(outs)).stdout
        assert "/sync-" not in printed and "/named.geojsonl" not in printed
        return "/named.doubtful.absent.geojsonl: 4 features" in printed

    wait_until(has_forgotten)

    (ahead.data / "lane-0/7.aside").write_text("garbage")
    damaged = rescue("third")
    assert damaged.returncode == 1 and "7.aside (it is damaged)" in damaged.stderr
    assert (tmp_path / "third/named.doubtful.geojsonl").exists()
