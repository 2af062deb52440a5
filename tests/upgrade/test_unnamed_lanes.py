"""Before 0.3.0, a lane's log did not name its cluster."""

import shutil
import tarfile

import pytest
import requests
from cluster import free_ports, lone_node, varde, wait_until

from upgrade.test_kept_data import KEPT


def kept(version, into):
    with tarfile.open(KEPT / f"{version}.tar.xz") as archive:
        archive.extractall(into)
    return into / "data"


def put_lane(source, data):
    shutil.rmtree(data / "lane-0")
    shutil.copytree(source / "lane-0", data / "lane-0")


def refusal(data):
    return varde(
        "node", "--data", data, f"--listen=127.0.0.1:{free_ports(2)}", check=False, timeout=10
    ).stderr


@pytest.mark.parametrize("version", ["0.1.0", "0.4.0"])
def test_one_of_another_cluster_is_refused(tmp_path, version):
    data = kept(version, tmp_path / "own")
    put_lane(kept("0.2.0", tmp_path / "other"), data)
    assert "from another cluster" in refusal(data)
    (data / "lane-0/catalog.view").unlink()
    assert "does not show which cluster it is from" in refusal(data)


def assert_opens(data):
    port = free_ports(2)
    with lone_node(data, port):
        wait_until(lambda: requests.get(f"http://127.0.0.1:{port}/collections/roads/items").ok)


def test_its_own_open_without_their_caches(tmp_path):
    data = kept("0.2.0", tmp_path)
    for cache in data.glob("lane-*/catalog.view"):
        cache.unlink()
    assert_opens(data)


def test_its_own_open_after_a_start_that_failed(tmp_path):
    data = kept("0.2.0", tmp_path / "own")
    untouched = kept("0.2.0", tmp_path / "untouched")
    put_lane(kept("0.1.0", tmp_path / "other"), data)
    assert "from another cluster" in refusal(data)
    put_lane(untouched, data)
    assert_opens(data)
