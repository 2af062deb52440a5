"""0.3.0's records of keyed writes answer repeats, through an upgrade or a restore."""

import pytest
from api.test_repeats import Keyed
from cluster import varde, wait_until
from service import Service, insert, point

from upgrade.releases import V030
from upgrade.test_upgrade import PATIENCE, is_well
from upgrade.test_versions import FORMAT


def awkward_writes(live, deleter):
    """Every kind of record. Each collection but the first is then deleted, or made anew with other ids."""
    log, freed, renewed, missing = (live.collection() for _ in range(4))
    deleter.call("DELETE", f"/collections/{missing}", 204)
    well = point(10, 60) | {"id": 7}

    def write(status, *more):
        return Keyed(live, "POST", "/transactions", status, {"writes": [insert(log, well), *more]})

    writes = [
        write(200),
        write(200, insert(freed, well)),
        write(404, insert(missing, well)),
        write(404, insert(f"new-{log}", well)),
        write(422, insert(renewed, well) | {"op": "upsert"}),
        write(None, insert(log, well | {"note": "only 0.3.0 takes this"})),
    ]
    superseded = write(200, insert(renewed, well))
    superseded.request = "POST", "/transactions", 410
    for name in (freed, renewed):
        deleter.call("DELETE", f"/collections/{name}", 204)
    for name in (freed, renewed, missing, f"new-{log}"):
        live.collection(id=name, ids="client")
    deleter.call("DELETE", f"/collections/{freed}", 204)
    stored = live.ids(log)

    def check(node):
        there = Service(node.url)
        for one in writes:
            assert one.repeat(there).json() == one.first.json()
        superseded.repeat(there)
        assert there.ids(log) == stored

    return check


def test_each_release_answers_the_others_repeats(make_cluster, tmp_path):
    with V030.installed():
        cluster = make_cluster(nodes=3)
        wait_until(lambda: cluster.status()["format"] == V030.format)
        # It is upgraded last. Until then, an upgraded node refuses deletions, which it could not undo.
        deleter = Service(cluster.nodes[-1].url)
        checks = [awkward_writes(Service(cluster.url), deleter)]
        varde("backup", "--url", cluster.url, tmp_path / "backup")
    restored = make_cluster(nodes=1)
    varde("restore", "--url", restored.url, tmp_path / "backup")
    checks[0](restored)

    for upgraded in cluster.nodes:
        upgraded.stop()
        upgraded.start()
        wait_until(lambda node=upgraded: is_well(node), PATIENCE)
        if upgraded.url == cluster.nodes[-1].url:
            wait_until(lambda: cluster.status()["format"] == FORMAT)
        checks.append(awkward_writes(Service(upgraded.url), deleter))
        for node in cluster.nodes:
            for check in checks:
                check(node)


def test_ids_that_a_node_without_the_grid_made_are_named_again(make_cluster, tmp_path):
    (tmp_path / "proj.db").symlink_to("/usr/share/proj/proj.db")
    with V030.installed(), pytest.MonkeyPatch.context() as released:
        released.setenv("PROJ_DATA", str(tmp_path))
        cluster = make_cluster(nodes=1)
        live = Service(cluster.url)
        wells = live.collection(storageCrs="EPSG:31467")
        body = {"writes": [insert(wells, point(9, 50)), insert(wells, point(9, 53))]}
        write = Keyed(live, "POST", "/transactions", 200, body)
        cluster.down()
    cluster.up()
    live = Service(cluster.url)
    assert write.repeat(live).json() == write.first.json()
    assert len(live.ids(wells)) == 2
    assert live.post("/transactions", body)["ids"][0][:16] != write.first.json()["ids"][0][:16]
