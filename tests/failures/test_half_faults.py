"""Links, logs and limits that half work. The simulator's `Links` suite has the rest."""

import os
import subprocess
from contextlib import contextmanager, suppress

import requests
from cluster import VARDE, answers, free_ports, varde, wait_until
from machines import machines, repeated_in_namespaces

POINT = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [9.5, 47.1]}, "properties": {}}


def test_status_names_a_broken_link_and_advises_no_override(request, tmp_path):
    if repeated_in_namespaces(f"{request.path}::{request.node.name}", tmp_path):
        return
    with machines(tmp_path, 3) as nodes:
        requests.post(f"{nodes[0].url}/collections", json={"id": "wells"}).raise_for_status()
        wait_until(lambda: varde("status", "--url", nodes[0].url, check=False).stdout.count("Stop no") == 0)
        nodes[0].ignore(nodes[1])
        nodes[1].ignore(nodes[0])

        def names_the_link(node):
            status = varde("status", "--url", node.url, check=False)
            assert "--accept-loss" not in status.stdout
            return "Requests go through node 3" in status.stdout

        for node in nodes:
            wait_until(lambda node=node: names_the_link(node))
            wait_until(lambda url=node.url: requests.post(f"{url}/collections/wells/items", json=POINT).ok)


def test_a_node_serves_and_stops_while_nobody_reads_its_log(tmp_path):
    port, (reading, writing) = free_ports(2), os.pipe()
    os.set_blocking(writing, False)
    with suppress(BlockingIOError):
        while True:
            os.write(writing, b"\n")
    os.set_blocking(writing, True)
    command = [VARDE, "node", f"--data={tmp_path}", f"--listen=127.0.0.1:{port}", "--found", "--threads=1"]
    with subprocess.Popen(command, stderr=writing) as node:
        try:
            wait_until(lambda: answers(f"http://127.0.0.1:{port}"))
            node.terminate()
            assert node.wait(30) == 0
        finally:
            node.kill()
            os.close(reading)
            os.close(writing)


@contextmanager
def node_with_few_files(data, limit):
    """Gives its URL, and a function that adds a few shards' features over a connection that stays open."""
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    options = [f"--data={data}", f"--listen=127.0.0.1:{port}", "--found", "--threads=1"]
    command = ["prlimit", f"--nofile={limit}", VARDE, "node", *options, "--shard-features=50"]
    places = iter(range(10**6))
    with subprocess.Popen(command) as node, requests.Session() as http:

        def grow():
            points = (
                POINT | {"geometry": {"type": "Point", "coordinates": [9 + next(places) / 1e4, 47]}}
                for _ in range(100)
            )
            writes = [{"op": "insert", "collection": "wells", "feature": point} for point in points]
            return http.post(f"{url}/transactions", json={"writes": writes})

        try:
            wait_until(lambda: answers(url))
            wait_until(lambda: http.post(f"{url}/collections", json={"id": "wells"}).ok)
            yield url, grow
        finally:
            node.kill()


def test_status_warns_before_data_files_use_up_the_limit(tmp_path):
    with node_with_few_files(tmp_path, 128) as (url, grow):
        assert "open files" not in varde("status", "--url", url, check=False).stdout

        def grows_and_warns():
            grow().raise_for_status()
            return "limit of 128 open files" in varde("status", "--url", url, check=False).stdout

        wait_until(grows_and_warns, 60)
        assert "\nprocess_max_fds 128\n" in requests.get(f"{url}/metrics").text
