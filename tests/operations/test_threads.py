"""A connection goes to the thread that its request names."""

import http.client
import json
import re
import socket
import ssl
from urllib.parse import urlsplit

import pytest
import requests
from cluster import varde, wait_until

THREADS = 3
KEY = f"{1 << 40:016x}"


class Caller:
    def __init__(self, cluster, tls):
        address = urlsplit(cluster.url).netloc
        self.headers = {}
        if tls:
            folder = cluster.dir / "tls"
            context = ssl.create_default_context(cafile=folder / "ca.crt")
            self.connection = http.client.HTTPSConnection(address, context=context, timeout=30)
            self.headers["Authorization"] = "Bearer " + (folder / "root.token").read_text().strip()
        else:
            self.connection = http.client.HTTPConnection(address, timeout=30)

    def call(self, method, path, thread=None, body=None):
        headers = {**self.headers, "Varde-Near": KEY, "Content-Type": "application/json"}
        if thread is not None:
            headers["Varde-Thread"] = thread
        self.connection.request(method, path, body and json.dumps(body), headers)
        reply = self.connection.getresponse()
        text = reply.read().decode()
        assert reply.status < 300, text
        return reply.headers, text

    def moves(self):
        return int(
            re.search(r"^varde_http_connection_moves_total (\d+)", self.call("GET", "/metrics")[1], re.M)[1]
        )


@pytest.mark.parametrize("tls", [False, True])
def test_only_the_leading_thread_gives_no_correction(make_cluster, tls):
    caller = Caller(make_cluster(nodes=1, threads=THREADS, tls=tls), tls)

    def corrections_agree():
        named = [caller.call("GET", "/", thread)[0].get("Varde-Thread") for thread in range(THREADS)]
        return any(
            named == [None if t == leader else str(leader) for t in range(THREADS)]
            for leader in range(THREADS)
        )

    wait_until(corrections_agree)
    kept = caller.connection.sock
    caller.call("POST", "/collections", 0, {"id": "places"})
    before = caller.moves()
    point = {"type": "Point", "coordinates": [1, 2]}
    for number in range(1, 7):
        feature = {"type": "Feature", "geometry": point, "properties": {"text": str(number) * 100_000}}
        caller.call("POST", "/collections/places/items", number % THREADS, feature)
    for stays in (0, None, THREADS, -1, "one", "1.0", 10**30):
        page = json.loads(caller.call("GET", "/collections/places/items", stays)[1])
        assert sorted(f["properties"]["text"] for f in page["features"]) == [
            str(n) * 100_000 for n in range(1, 7)
        ]
    assert caller.moves() == before + 6
    assert caller.connection.sock is kept


def test_pipelined_requests_move_with_their_connection(make_cluster):
    address = urlsplit(make_cluster(nodes=1, threads=THREADS).url)
    ask = "GET /nowhere{} HTTP/1.1\r\nHost: localhost\r\nVarde-Thread: {}\r\n{}\r\n"
    requests = [ask.format(n, n % THREADS, "Connection: close\r\n" * (n == 49)) for n in range(50)]
    with socket.create_connection((address.hostname, address.port), timeout=30) as connection:
        connection.sendall("".join(requests).encode())
        replies = connection.makefile().read()
    assert re.findall(r"/nowhere(\d+)", replies) == [str(n) for n in range(50)]


def test_the_command_keeps_its_connections_on_their_threads(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, threads=THREADS, shard_features=2000)
    varde("generate", "--url", cluster.url, "--features", "20k")
    before = Caller(cluster, False).moves()
    load = ("--clients", 6, "--seconds", 2, "--edits", 0, "--warm-up", 0)
    varde(
        "bench", "--url", cluster.url, *load, "--records", tmp_path / "records", "--json", tmp_path / "report"
    )
    operations = json.loads((tmp_path / "report").read_text())["rate"] * 2
    assert 0 < Caller(cluster, False).moves() - before < operations / 4


def test_a_load_spreads_its_towns_over_the_threads_of_one_node(make_cluster):
    cluster = make_cluster(nodes=1, threads=16)
    varde("generate", "--url", cluster.url, "--features", "100k")
    shards = requests.get(f"{cluster.url}/cluster/routes", timeout=15).json()["shards"]
    assert len(shards) > 20
    assert {shard["thread"] for shard in shards} == set(range(16))


def test_every_thread_searches_a_popular_shard(make_cluster, tmp_path):
    url = make_cluster(nodes=1, threads=THREADS).url
    varde("generate", "--url", url, "--features", "20k")

    def guests_have_answered():
        load = ("--rate", 1000, "--seconds", 1, "--warm-up", 0, "--edits", 0)
        varde("bench", "--url", url, "--records", tmp_path, *load)
        metrics = requests.get(f"{url}/metrics", timeout=30).text
        return int(re.search(r"^varde_guest_searches_total (\d+)", metrics, re.M)[1]) > 100

    wait_until(guests_have_answered)
