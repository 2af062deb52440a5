"""What a node and a cluster do when a disk cannot be read, or most of a group's disks are gone."""

from contextlib import ExitStack

import pytest
import requests
from cluster import free_ports, lone_node, varde, wait_until


def test_a_node_that_cannot_read_its_copy_of_the_catalogue_does_not_start(tmp_path):
    data, port = tmp_path / "node", free_ports(2)
    view, aside = data / "lane-0/catalog.view", tmp_path / "catalog.view"
    varde("init", "--data", data)
    with lone_node(data, port):
        wait_until(view.exists)
    view.rename(aside)
    view.mkdir()
    refused = varde("node", "--data", data, f"--listen=127.0.0.1:{port}", check=False, timeout=10)
    assert refused.returncode == 1 and "cannot read catalog.view" in refused.stderr
    view.rmdir()
    view.write_bytes(aside.read_bytes()[:-1])  # A damaged one is only a lost cache.
    with lone_node(data, port):
        pass


@pytest.mark.parametrize("away_meanwhile", [False, True])
def test_a_node_rejoins_after_the_others_have_changed_address(tmp_path, away_meanwhile):
    first = free_ports(16)
    ports = {number: first + 2 * number for number in (1, 2, 3, 4)}
    running = {number: ExitStack() for number in ports}

    def url(number):
        return f"http://127.0.0.1:{ports[number]}"

    def start(number):
        joining = [] if number == 1 else ["--join", url(1)]
        running[number].enter_context(
            lone_node(tmp_path / str(number), ports[number], "--threads=1", *joining)
        )

    def nodes_up():
        return [node["id"] for node in requests.get(f"{url(1)}/cluster").json()["nodes"] if node["up"]]

    def is_settled(count):
        cluster = requests.get(f"{url(1)}/cluster").json()
        up = [node for node in cluster["nodes"] if node["up"] and not node["waiting"]]
        views = [(tmp_path / str(node["id"]) / "lane-0/catalog.view").read_bytes() for node in up]
        saved = all(url(node["id"]).encode() in view for node in up for view in views)
        return len(up) == count and saved and "trouble" not in cluster["catalogue"]

    with ExitStack() as stack:
        for each in running.values():
            stack.enter_context(each)
        varde("init", "--data", tmp_path / "1")
        for number in ports:
            start(number)
            wait_until(lambda number=number: number in nodes_up())
        varde("admin", "drain", 4, "--url", url(1))
        wait_until(lambda: varde("status", "--url", url(1), check=False).returncode == 0)
        wait_until(lambda: all((tmp_path / str(number) / "lane-0/catalog.view").exists() for number in ports))
        wait_until(lambda: is_settled(4))
        if away_meanwhile:
            running[4].close()
        for number in (1, 2, 3):
            running[number].close()
            ports[number] = first + 8 + 2 * number
            start(number)
            wait_until(lambda: is_settled(3 if away_meanwhile else 4))
        running[4].close()
        wait_until(lambda: 4 not in nodes_up())
        start(4)
        wait_until(lambda: 4 in nodes_up())
