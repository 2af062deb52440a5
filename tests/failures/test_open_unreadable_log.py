"""A node that its peers could mend. journal/waits-that-stay.md says why it is not."""

import subprocess

from cluster import ROOT, varde
from known import fails_from_here
from service import Service, point


def test_a_node_starts_although_a_file_of_its_log_stays_unreadable(
    make_cluster, tmp_path, monkeypatch, request
):
    library = tmp_path / "failing_disk.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, ROOT / "tests/failing_disk.c"], check=True)
    cluster = make_cluster(nodes=3, threads=1)
    live, node = Service(cluster.url), cluster.nodes[2]
    live.add(live.collection(), point(10, 60))
    node.stop()
    log = max(node.data.rglob("*.log"), key=lambda file: file.stat().st_size)
    faults = {"LD_PRELOAD": library, "UNREADABLE": log.resolve(), "FAIL_IN": node.data, "FAIL_AT": 0}
    with monkeypatch.context() as patch:
        for name, value in faults.items():
            patch.setenv(name, str(value))
        started = varde("cluster", "start", "--dir", cluster.dir, "--node", node.id, check=False)
    assert started.returncode == 0 or "Input/output error" in node.log.read_text()
    fails_from_here(request, "a failed read may pass, so it is not taken for damage")
    assert started.returncode == 0
