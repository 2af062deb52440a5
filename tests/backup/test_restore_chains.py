"""What a restored cluster remembers of the clusters that came before it."""

import time
from datetime import UTC, datetime

import pytest
from cluster import free_ports, lone_node, varde, wait_until
from service import Service, insert, point

from backup.test_restored_clients import key, restore


def backed_up(service, folder):
    varde("backup", "--url", service.url, folder)
    return folder


def session_of(service):
    return {"Varde-Session": service.call("GET", "/collections", 200).headers["Varde-Session"]}


def lead_of(service):
    """Of its timestamps over the wall clock, in seconds."""
    return int(session_of(service)["Varde-Session"][:16], 16) / 1e9 - time.time()


def test_every_restore_of_a_chain_refuses_the_times_that_any_has_lost(make_cluster, tmp_path):
    service = Service(make_cluster(nodes=1).url)
    wells = service.collection(historySeconds=10**8)
    lost = []
    for number in range(3):
        kept = service.commit(insert(wells, point(1, 1)))["commit"]
        folder = backed_up(service, tmp_path / f"backup-{number}")
        lost.append((service.commit(insert(wells, point(2, 2)))["commit"], session_of(service)))
        service = Service(restore(make_cluster, folder).url)
        service.get("/changes", 200, collections=wells, since=kept)
        for commit, session in lost:
            service.get("/changes", 410, collections=wells, since=commit)
            service.search(wells, 410, snapshot=commit)
            service.call("GET", f"/collections/{wells}/items", 410, headers=session)


def test_restores_of_one_backup_refuse_each_others_sessions(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1).url)
    wells = source.collection()
    folder = backed_up(source, tmp_path / "backup")
    twins = [Service(restore(make_cluster, folder).url) for _ in range(2)]
    for one, other in (twins, twins[::-1]):
        one.call("GET", f"/collections/{wells}/items", 410, headers=session_of(other))


def test_a_restore_remembers_deleted_collections(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1).url)
    for name in ("roads", "paths"):
        source.collection(id=name)
        before = source.commit(insert(name, point(1, 1)))["commit"]
        source.call("DELETE", f"/collections/{name}", 204, **key(name))
    source.collection(id="roads")
    roads = source.add("roads", point(2, 2))
    restored = Service(restore(make_cluster, backed_up(source, tmp_path / "backup")).url)
    restored.call("DELETE", "/collections/roads", 204, **key("roads"))
    assert restored.ids("roads") == roads
    restored.collection(id="paths")
    assert restored.get("/changes", 410, collections="paths", since=before)["code"] == "collection-deleted"


def test_a_pin_keeps_its_date_through_a_chain(make_cluster, tmp_path):
    first = backed_up(Service(make_cluster(nodes=1).url), tmp_path / "first")
    middle = Service(restore(make_cluster, first).url)
    middle.post("/snapshots", {}, 201)
    [pin] = restore(make_cluster, backed_up(middle, tmp_path / "second")).status()["pins"]
    assert abs(int(pin["taken"], 16) / 1e9 - time.time()) < 3600


def test_a_stop_does_not_use_up_the_leap(make_cluster, tmp_path):
    source = Service(make_cluster(nodes=1).url)
    wells = source.collection(historySeconds=3600)
    cluster = restore(make_cluster, backed_up(source, tmp_path / "backup"))
    lead = lead_of(Service(cluster.url))
    cluster.nodes[0].kill()
    time.sleep(6)
    started = time.time()
    cluster.up()
    restored = Service(cluster.url)
    commit = restored.commit(insert(wells, point(1, 1)))["commit"]
    assert int(commit, 16) / 1e9 >= started + lead - 1
    during = datetime.fromtimestamp(started - 3, UTC).isoformat()
    assert restored.ids(wells, snapshot=during) == []


@pytest.mark.parametrize("path", ["/snapshots", "/workspaces"])
def test_a_cluster_with_pins_of_its_own_takes_no_restore(make_cluster, tmp_path, path):
    target = make_cluster(nodes=1)
    made = Service(target.url).post(path, {"name": "early"} if path == "/workspaces" else {}, 201)
    folder = backed_up(Service(make_cluster(nodes=1).url), tmp_path / "backup")
    assert "release this one's pins" in varde("restore", "--url", target.url, folder, check=False).stderr
    Service(target.url).call("DELETE", f"{path}/{made['id']}", 204)
    wait_until(lambda: varde("restore", "--url", target.url, folder, check=False).returncode == 0)


def test_a_forming_cluster_takes_no_restore(make_cluster, tmp_path):
    folder = backed_up(Service(make_cluster(nodes=1).url), tmp_path / "backup")
    port = free_ports(4)
    varde("init", "--data", tmp_path / "data")
    with lone_node(tmp_path / "data", port, f"--join=http://127.0.0.1:{port + 2}"):
        refused = varde("restore", "--url", f"http://127.0.0.1:{port}", folder, check=False)
    assert "the cluster is forming" in refused.stderr
