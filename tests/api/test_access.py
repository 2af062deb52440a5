"""TLS, accounts, and what a web page in the user's browser may do."""

import os
import re
import shutil
import socket
import ssl
import subprocess
import time
from contextlib import contextmanager

import pytest
import requests
from cluster import VARDE, free_ports, lone_node, varde, wait_until

POINT = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [9.5, 47.1]}, "properties": {}}
ITEMS = "/collections/poles/items"


class Secured:
    def __init__(self, cluster):
        self.cluster = cluster
        self.tls = cluster.dir / "tls"
        self.root = (self.tls / "root.token").read_text().strip()

    def run(self, *arguments, token=None, **options):
        credentials = {"VARDE_CA": str(self.tls / "ca.crt"), "VARDE_TOKEN": token or self.root}
        return varde(*arguments, "--url", self.cluster.url, env={**os.environ, **credentials}, **options)

    def account(self, name, role):
        return self.run("account", "add", name, "--role", role).stdout.strip()

    def ask(self, method, path, token=None, node=0, **options):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        url = self.cluster.nodes[node].url + path
        return requests.request(method, url, headers=headers, verify=self.tls / "ca.crt", **options)


@pytest.fixture(scope="module")
def secured(make_module_cluster):
    made = Secured(make_module_cluster(tls=True))
    made.ask("POST", "/collections", made.root, json={"id": "poles"}).raise_for_status()
    return made


def test_only_the_health_check_needs_no_token(secured):
    health = secured.ask("GET", "/health")
    assert health.status_code == 200 and health.headers["Varde-Session"]
    for path in (ITEMS, "/cluster", "/metrics", "/accounts"):
        for token in (None, "root", "root.wrong", "nobody.0", secured.root[:-1]):
            reply = secured.ask("GET", path, token)
            assert (reply.status_code, reply.json()["code"]) == (401, "unauthenticated")
            assert "Basic" in reply.headers["WWW-Authenticate"]
    assert "process_cpu_seconds_total" in secured.ask("GET", "/metrics", secured.root).text


@pytest.mark.parametrize(
    ("role", "expected"),
    [
        ("reader", [200, 403, 403, 403, 403]),
        ("editor", [200, 201, 201, 403, 403]),
        ("admin", [200, 201, 201, 200, 200]),
    ],
)
def test_roles(secured, role, expected):
    token = secured.account(f"a.{role}@example.org", role)
    replies = [
        secured.ask("GET", ITEMS, token, node=1),
        secured.ask("POST", ITEMS, token, node=2, json=POINT),
        secured.ask("POST", "/workspaces", token, json={"name": role}),
        secured.ask("PATCH", "/cluster/settings", token, json={}),
        secured.ask("GET", "/accounts", token),
    ]
    assert [reply.status_code for reply in replies] == expected


def test_only_an_admin_makes_nodes_touch_files_or_undeletes(secured, tmp_path):
    token = secured.account("not.an.admin", "editor")
    for method, path in [
        ("PUT", "/cluster/archive"),
        ("DELETE", "/cluster/archive"),
        ("POST", f"/cluster/restores/{1:016x}/parts"),
        ("POST", "/cluster/deleted-collections/1/undelete"),
        ("DELETE", "/cluster/deleted-collections/1"),
    ]:
        assert secured.ask(method, path, token, json={"destination": str(tmp_path)}).status_code == 403


def test_a_token_is_also_a_password_until_it_is_replaced_or_revoked(secured):
    def statuses(token):
        return {secured.ask("GET", ITEMS, node=node, auth=("kari", token)).status_code for node in range(3)}

    old = secured.account("kari", "reader")
    assert statuses(old) == {200}
    new = secured.account("kari", "editor")
    wait_until(lambda: statuses(old) == {401})
    assert statuses(new) == {200}
    assert "editor  kari" in secured.run("account", "list").stdout
    secured.run("account", "revoke", "kari")
    wait_until(lambda: statuses(new) == {401})


def test_a_workspace_belongs_to_its_owner(secured):
    owner, other = secured.account("owner", "editor"), secured.account("other", "editor")
    opened = secured.ask("POST", "/workspaces", owner, json={"name": "roads"}).json()
    assert opened["owner"] == "owner"
    path = f"/workspaces/{opened['id']}"
    for method, step in [
        ("GET", ITEMS),
        ("POST", ITEMS),
        ("POST", "/commit"),
        ("POST", "/hold"),
        ("DELETE", ""),
    ]:
        body = POINT if (method, step) == ("POST", ITEMS) else None
        assert secured.ask(method, path + step, other, json=body).status_code == 403
    assert secured.ask("POST", path + ITEMS, owner, json=POINT).status_code == 201
    assert secured.ask("DELETE", path, secured.root).status_code == 204


def test_large_bodies_cross_tls_both_ways(secured):
    feature = {**POINT, "properties": {"note": "".join(f"{i:x}" for i in range(150_000))}}
    made = secured.ask("POST", ITEMS, secured.root, node=1, json=feature)
    path = made.headers["Location"].removeprefix(secured.cluster.nodes[1].url)
    for node in range(3):
        assert secured.ask("GET", path, secured.root, node=node).json()["properties"] == feature["properties"]


def test_commands_check_the_servers_certificate(secured, tmp_path):
    varde("certs", "--dir", tmp_path, "127.0.0.1")
    wrong = {**os.environ, "VARDE_CA": str(tmp_path / "ca.crt"), "VARDE_TOKEN": secured.root}
    assert "VARDE_CA" in varde("status", "--url", secured.cluster.url, env=wrong, check=False).stderr
    assert "All is well" in secured.run("status").stdout


@pytest.mark.parametrize("certificate", ["none", "another cluster's"])
def test_the_peer_port_wants_this_clusters_certificate(secured, tmp_path, certificate):
    context = ssl.create_default_context(cafile=secured.tls / "ca.crt")
    if certificate != "none":
        varde("certs", "--dir", tmp_path, "127.0.0.1")
        context.load_cert_chain(tmp_path / "127.0.0.1/node.crt", tmp_path / "127.0.0.1/node.key")
    host, port = secured.cluster.nodes[0].peer.split(":")
    with (
        context.wrap_socket(socket.create_connection((host, int(port)), 5), server_hostname=host) as link,
        pytest.raises(ssl.SSLError, match="alert"),
    ):
        link.recv(1)


@contextmanager
def tls_node(secured, data, keys, *options):
    command = [VARDE, "node", "--data", data, f"--listen=127.0.0.1:{free_ports(2)}", "--threads=1"]
    command += ["--tls", keys, "--join", secured.cluster.url, *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
        try:
            yield node
        finally:
            node.kill()


def test_a_removed_node_and_its_certificate_are_barred(make_cluster, tmp_path):
    secured = Secured(make_cluster(tls=True))

    def members():
        nodes = secured.ask("GET", "/cluster", secured.root).json()["nodes"]
        return [node["id"] for node in nodes if node["up"]]

    def new_keys(name):
        varde("certs", "--dir", secured.tls, "127.0.0.1")
        return shutil.move(secured.tls / "127.0.0.1", tmp_path / name)

    def complaint(data, keys):
        with tls_node(secured, data, keys) as node:
            return node.communicate(timeout=30)[1]

    first, renewed = new_keys("first"), new_keys("renewed")
    assert not any(secured.root.encode() in file.read_bytes() for file in first.iterdir())
    with tls_node(secured, tmp_path / "data", first):
        wait_until(lambda: members() == [1, 2, 3, 4])
    wait_until(lambda: members() == [1, 2, 3])
    unaware = shutil.copytree(tmp_path / "data", tmp_path / "unaware")
    with tls_node(secured, tmp_path / "data", renewed) as node:
        wait_until(lambda: members() == [1, 2, 3, 4])
        secured.run("admin", "remove", 4)
        assert "has been removed" in node.communicate(timeout=30)[1] and node.returncode == 0
    for keys in (first, renewed):
        assert "certificate has been revoked" in complaint(tmp_path / "empty", keys)

    # Those that know nothing of it are turned away by their peers, also after these have restarted.
    with tls_node(secured, tmp_path / "fifth", new_keys("sound")):
        wait_until(lambda: members() == [1, 2, 3, 5])
    assert (secured.cluster.nodes[0].data / "lane-0/catalog.view").exists()
    for folder in (unaware, tmp_path / "fifth"):  # A killed node may not have written it yet.
        (folder / "lane-0/catalog.view").unlink(missing_ok=True)
    secured.cluster.down()
    secured.cluster.up()
    assert "certificate has been revoked" in complaint(tmp_path / "fifth", renewed)
    assert "node 5 has been removed, or its certificate revoked" in "".join(
        node.log.read_text() for node in secured.cluster.nodes
    )
    assert "has been removed" in complaint(unaware, tmp_path / "sound")
    assert members() == [1, 2, 3]


@pytest.mark.parametrize("options", [[], ["--replace=3"]])
def test_a_machine_keeps_its_certificate_when_its_disk_is_replaced(make_cluster, tmp_path, options):
    secured = Secured(make_cluster(tls=True))
    secured.cluster.nodes[2].wipe()
    wait_until(lambda: "Node 3 is down" in secured.run("status", check=False).stdout)
    with tls_node(secured, tmp_path / "data", secured.tls / "node-3", *options) as node:
        wait_until(lambda: secured.run("status", check=False).stdout.count(" up ") == 3)
        if not options:
            secured.run("admin", "remove", 3)
        wait_until(lambda: "All is well" in secured.run("status", check=False).stdout)
        with pytest.raises(subprocess.TimeoutExpired):
            node.wait(2)


def test_certs_never_replaces_an_authority_or_a_root_token_in_silence(tmp_path):
    def certs():
        return varde("certs", "--dir", tmp_path, "127.0.0.1", check=False)

    assert "The authority is new" in certs().stdout
    assert "is new" not in certs().stdout
    (tmp_path / "root.token").unlink()
    assert "That token is new" in certs().stdout
    key = (tmp_path / "ca.key").read_bytes()
    (tmp_path / "ca.crt").unlink()
    assert "cannot load" in certs().stderr
    assert (tmp_path / "ca.key").read_bytes() == key


def test_a_node_of_another_authority_cannot_join(secured, tmp_path):
    varde("certs", "--dir", tmp_path, "127.0.0.1")
    with (tmp_path / "127.0.0.1/ca.crt").open("a") as trusted:
        trusted.write((secured.tls / "ca.crt").read_text())
    with tls_node(secured, tmp_path / "data", tmp_path / "127.0.0.1") as node:
        assert "the token is wrong" in node.communicate(timeout=30)[1]


def test_a_node_does_not_start_with_a_certificate_that_others_would_refuse(secured, tmp_path):
    def complaint(keys):
        with tls_node(secured, tmp_path / "data", keys) as node:
            return node.communicate(timeout=30)[1]

    varde("certs", "--dir", tmp_path, "127.0.0.1", "a.example.org")
    assert "is not for 127.0.0.1" in complaint(tmp_path / "a.example.org")
    shutil.copy(secured.tls / "ca.crt", tmp_path / "127.0.0.1")
    assert "does not vouch for node.crt" in complaint(tmp_path / "127.0.0.1")


def test_a_node_joins_where_clients_see_another_authority(make_cluster, tmp_path, monkeypatch):
    secured = Secured(make_cluster(nodes=1, tls=True))
    varde("certs", "--dir", secured.tls, "127.0.0.1")
    varde("certs", "--dir", tmp_path / "public", "--days=10", "127.0.0.1")
    secured.cluster.down()
    for node in ("node-1", "127.0.0.1"):
        for ending in ("crt", "key"):
            shutil.copy(tmp_path / f"public/127.0.0.1/node.{ending}", secured.tls / node / f"public.{ending}")
    shutil.copy(tmp_path / "public/ca.crt", secured.tls)
    secured.cluster.up()
    monkeypatch.setenv("VARDE_CA", str(tmp_path / "public/ca.crt"))
    with tls_node(secured, tmp_path / "data", secured.tls / "127.0.0.1"):
        wait_until(lambda: secured.run("status", check=False).stdout.count(" up ") == 2)
    metrics = secured.ask("GET", "/metrics", secured.root).text
    expiry = int(re.search(r"^varde_certificate_expiry_seconds (\d+)", metrics, re.MULTILINE)[1])
    assert round((expiry - time.time()) / 86400) == 10


def test_a_page_from_elsewhere_cannot_use_a_loopback_cluster(cluster):
    def create(name, **headers):
        return requests.post(f"{cluster.url}/collections", json={"id": name}, headers=headers)

    assert create("a", Origin="https://elsewhere.example").status_code == 403
    assert create("a", Origin="null").status_code == 403
    assert create("a", Origin="http://127.0.0.1:1").status_code == 403
    assert create("a", Origin="http://rebound.example:7400", Host="rebound.example:7400").status_code == 403
    assert requests.get(f"{cluster.url}/collections", headers={"Host": "rebound.example"}).status_code == 403
    read = requests.get(f"{cluster.url}/collections", headers={"Origin": "https://elsewhere.example"})
    assert "Access-Control-Allow-Origin" not in read.headers
    assert read.json()["collections"] == []

    assert create("a", Origin=cluster.url).status_code == 201
    assert create("b", Origin="http://localhost:7400", Host="localhost:7400").status_code == 201


def test_a_trusted_page_can(tmp_path):
    port, page = free_ports(2), {"Origin": "https://maps.example.org"}
    url = f"http://127.0.0.1:{port}/collections"
    with lone_node(tmp_path, port, "--found", "--threads=1", "--trust-origin=https://Maps.example.org/"):
        asked = requests.options(url, headers={**page, "Access-Control-Request-Method": "POST"})
        assert "POST" in asked.headers["Access-Control-Allow-Methods"]
        made = requests.post(url, json={"id": "a"}, headers=page)
        assert (made.status_code, made.headers["Access-Control-Allow-Origin"]) == (201, page["Origin"])
