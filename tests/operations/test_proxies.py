"""Runs the configurations of docs/operating/proxies.md, and nginx as it comes."""

import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import threading
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest
from api.test_access import Secured
from cluster import ROOT, free_ports, wait_until
from relay import LOSE, relay_to
from service import Service, point, update

sys.path.insert(0, str(ROOT / "clients/python"))
import varde

RECIPES = dict(re.findall(r"```(\w+)\n(.*?)```", (ROOT / "docs/operating/proxies.md").read_text(), re.DOTALL))
# What a site may have around the recipe.
EAGER = """gzip on; gzip_types *; gzip_min_length 1;
proxy_cache_path cache keys_zone=z:1m; proxy_cache z; proxy_cache_valid any 1m;"""


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def running(program, text, folder, port):
    command = [shutil.which(program, path=os.environ["PATH"] + ":/usr/sbin")]
    if program == "nginx":
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        own = "access_log off; " + "".join(f"{kind}_temp_path {kind}; " for kind in kinds)
        text = f"daemon off; master_process off; pid pid; events {{}} http {{ {own} {EAGER} {text} }}"
        command += ["-e", "stderr", "-p", folder, "-c"]
    else:
        command += ["-db", "-n", "100", "-f"]
    (folder / "conf").write_text(text)
    with subprocess.Popen([*command, folder / "conf"]) as proxy:
        try:
            wait_until(lambda: proxy.poll() is not None or listens(port))
            assert proxy.poll() is None
            yield
        finally:
            proxy.kill()


@pytest.fixture(scope="module")
def secured(make_module_cluster):
    return Secured(make_module_cluster(tls=True))


@contextmanager
def by_recipe(program, secured, folder, urls=None):
    keys, port = secured.tls / "node-1", free_ports(1)
    (folder / "site.pem").write_text((keys / "node.crt").read_text() + (keys / "node.key").read_text())
    shutil.copy(secured.tls / "ca.crt", folder)
    ours = {"*:443": f"127.0.0.1:{port}", "/etc/varde": str(folder), "maps.example.org": "localhost"}
    for name, url in zip("abc", urls or [node.url for node in secured.cluster.nodes], strict=True):
        ours[f"{name}.example.org:7400"] = urlsplit(url).netloc
    text = re.sub("|".join(map(re.escape, ours)), lambda found: ours[found[0]], RECIPES[program])
    assert "example.org" not in text
    with running(program, text, folder, port):
        site = Service(f"https://127.0.0.1:{port}")
        site.http.trust_env, site.http.verify = False, str(folder / "ca.crt")
        site.http.headers["Authorization"] = f"Bearer {secured.root}"
        yield site


@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_a_recipe_serves_pages_conditions_and_large_requests(program, secured, tmp_path):
    with by_recipe(program, secured, tmp_path) as site:
        roads = site.collection(ids="client")
        site.add(roads, *({**point(1, 1, n=n, text="x" * 700_000), "id": f"a//{n}"} for n in range(3)))
        many = f"n IN ({', '.join(map(str, range(4000)))})"
        pages = list(site.pages(f"/collections/{roads}/items", filter=many, limit=2))
        assert [len(page["features"]) for page in pages] == [2, 1]
        assert all(link["href"].startswith(site.url) for link in pages[0]["links"])
        path = f"/collections/{roads}/items/a%2F%2F1"
        condition = {"If-Match": site.call("GET", path, 200).headers["ETag"]}
        site.call("PUT", path, 204, json=point(2, 2), headers=condition)
        site.call("DELETE", path, 412, headers=condition)


@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_a_recipe_passes_over_a_dead_node(program, secured, tmp_path):
    urls = [f"https://127.0.0.1:{free_ports(1)}", *(node.url for node in secured.cluster.nodes[1:])]
    with by_recipe(program, secured, tmp_path, urls) as site:
        roads = site.collection()
        added = [site.add(roads, point(1, 1))[0] for _ in range(6)]
        assert site.ids(roads) == sorted(added)


@pytest.mark.parametrize(("program", "status"), [("haproxy", 502), ("nginx", 204)])
@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_a_lost_reply_becomes_no_refusal(program, status, method, secured, tmp_path, monkeypatch):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(secured.tls / "node-1/node.crt", secured.tls / "node-1/node.key")
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", str(secured.tls / "ca.crt"))
    with (
        relay_to(secured.cluster.url, tls) as relay,
        by_recipe(program, secured, tmp_path, [relay.url] * 3) as site,
    ):
        roads = site.collection()
        path = f"/collections/{roads}/items/{site.add(roads, point(1, 1))[0]}"
        condition = {"If-Match": site.call("GET", path, 200).headers["ETag"]}
        relay.script = [LOSE]
        site.http.close()  # On a connection that has been used, HAProxy passes the silence on.
        body = point(2, 2) if method == "PUT" else None
        assert site.http.request(method, site.url + path, json=body, headers=condition).status_code == status
        assert not site.features(roads, bbox="0,0,1,1")


def test_haproxy_stops_using_a_node_that_has_lost_its_peers(make_cluster, tmp_path):
    secured = Secured(make_cluster(tls=True))
    with by_recipe("haproxy", secured, tmp_path, [secured.cluster.url] * 3) as site:
        site.get("/health")
        for node in secured.cluster.nodes[1:]:
            node.kill()
        wait_until(lambda: "No server is available" in site.http.get(site.url + "/health").text)
        assert secured.ask("GET", "/health").ok


@contextmanager
def plain_nginx(urls, folder):
    port, servers = free_ports(1), "".join(f"server {urlsplit(url).netloc}; " for url in urls)
    location = "location / { proxy_pass http://varde; proxy_set_header Host $http_host; }"
    text = f"upstream varde {{ {servers} }} server {{ listen 127.0.0.1:{port}; {location} }}"
    with running("nginx", text, folder, port):
        yield f"http://127.0.0.1:{port}"


def test_a_client_sees_its_own_commit_through_a_cache(live, roads, tmp_path):
    with plain_nginx([live.url], tmp_path) as url, varde.Client(url, route=False) as db:
        assert len(db.search(roads, (0, 0, 2, 2))) == 0
        db.transact(lambda tx: tx.insert(roads, point(1, 1)["geometry"]))
        assert len(db.search(roads, (0, 0, 2, 2))) == 1


def test_the_client_asks_again_for_a_reply_that_was_cut_short(live, roads, tmp_path):
    def crash_while_replying(listener):
        with listener, listener.accept()[0] as link:
            link.recv(65536)
            head = b"HTTP/1.1 200 OK\r\nCache-Control: no-store\r\nContent-Type: application/json\r\n\r\n"
            link.sendall(head + b'{"changes": [')

    since = live.search(roads)["snapshot"]
    live.add(roads, point(1, 1))
    listener = socket.create_server(("127.0.0.1", 0))
    urls = [f"http://127.0.0.1:{listener.getsockname()[1]}", live.url]
    crash = threading.Thread(target=crash_while_replying, args=[listener], daemon=True)
    crash.start()
    with plain_nginx(urls, tmp_path) as url, varde.Client(url, route=False) as db:
        assert len(db.changes(roads, since)) == 1
    assert not crash.is_alive()


def test_no_request_makes_a_reply_that_nginx_takes_for_a_failure(secured, tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "EAGER", "")  # A cache would put the URL in the same buffer.
    with by_recipe("nginx", secured, tmp_path) as site:
        fields, name = [f"measurement{number:03}" for number in range(240)], "ø" * 250
        census = site.collection(ids="client")
        made = point(10, 60, other=1, **dict.fromkeys(fields, 1)) | {"id": name}
        site.post(f"/collections/{census}/items", made, 201, headers={"X-Forwarded-Host": "a" * 5000})
        for count in (*range(40, 60), 240):
            wanted, headers = {"properties": ",".join(fields[:count])}, {"Varde-Changes": "0"}
            reply = site.call(
                "GET", f"/collections/{census}/items/{name}", 200, params=wanted, headers=headers
            )
            assert list(reply.json()["properties"]) == fields[:count]
        reads = [reply.headers["Varde-Receipt"]]
        site.commit(update(census, name, **{fields[-1]: 2}), reads=reads)
        site.commit(update(census, name, other=2), reads=reads, status=409)
