"""The addresses that a cluster lists for its nodes may lead to another cluster from where a client is."""

import subprocess
import sys

import pytest
from cluster import ROOT, VARDE, answers, free_ports, lone_node, wait_until
from operations.test_other_cluster import proxy as proxy
from service import Service, point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde as library


@pytest.fixture
def pair(tmp_path):
    """The first lists the address of the second as its own."""
    port = free_ports(2)
    meant, stranger = (Service(f"http://127.0.0.{host}:{port}") for host in (1, 2))
    command = [
        VARDE,
        "node",
        f"--data={tmp_path}/other",
        f"--listen=127.0.0.2:{port}",
        "--memory=128MB",
        "--found",
    ]
    with subprocess.Popen([*command, "--threads=1"]) as other:
        try:
            with lone_node(tmp_path / "data", port, "--found", "--threads=1", "--advertise=127.0.0.2"):
                wait_until(lambda: answers(stranger.url))
                for service in (meant, stranger):
                    service.collection(id="wells")
                yield meant, stranger
        finally:
            other.kill()


def test_python_keeps_to_its_cluster(pair):
    meant, stranger = pair
    for _ in range(20):
        library.Client(meant.url).transact(lambda tx: tx.insert("wells", point(1, 1)["geometry"]))
    assert (len(meant.ids("wells")), stranger.ids("wells")) == (20, [])


def test_python_passes_over_a_learnt_node_that_it_does_not_trust(proxy):
    url, authority, token = proxy
    db = library.Client(url, ca_file=authority, token=token)
    db.create_collection("wells")
    for _ in range(20):
        db.transact(lambda tx: tx.insert("wells", point(1, 1)["geometry"]))
    assert len(db.search("wells")) == 20
    with pytest.raises(library.VardeError, match="certificate verify failed") as refusal:
        library.Client(url, token=token).search("wells")
    assert refusal.value.code == "untrusted"
