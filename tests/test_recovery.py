"""What a node and a cluster do when a disk cannot be read, or most of a group's disks are gone."""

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
