"""Exports that a release has made, and imports that it has begun."""

import pytest
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from bulk.test_bulk import load
from bulk.test_bulk_edited_exports import District
from bulk.test_bulk_export_identity import Signs
from bulk.test_bulk_export_values import Wells
from bulk.test_bulk_formats import refusal
from bulk.test_bulk_resume import lines, resuming
from cluster import wait_until
from service import Service, point

from upgrade.releases import V030, V040
from upgrade.test_upgrade import PATIENCE, is_well
from upgrade.test_versions import FORMAT


@pytest.mark.parametrize("ending", ["geojson", "gpkg", "shp"])
def test_the_rounds_of_an_export_go_on(cluster, live, tmp_path, ending):
    with V040.installed():
        houses = District(cluster, live, tmp_path / f"district.{ending}")
        houses.edit(1, state="first")
        assert houses.send().returncode == 0
    houses.colleague(1, state="theirs")
    houses.edit(2, state="second")
    assert houses.send().returncode == 0
    assert houses.states() == {1: "theirs", 2: "second", 3: "old", 4: "old"}
    assert live.item(houses.name, 2)["properties"] == houses.more | {"state": "second"}


def test_a_table_whose_base_has_no_types_is_refused_while_its_columns_are_moved(cluster, live, tmp_path):
    with V040.installed():
        wells = Wells(cluster, live, tmp_path / "wells.csv")

    def swapped(row):
        order = [{"postcode": "depth", "depth": "postcode"}.get(key, key) for key in row]
        return {key: row[key] for key in order}

    wells.save_table(swapped)
    assert "has changed type" in refusal(wells.send()) and wells.text() == wells.before
    wells.save_table(swapped)
    wells.check_only_the_name_is_stored()


@pytest.mark.parametrize("is_restored", [False, True])
def test_what_a_release_has_added_is_found_on_the_map(make_cluster, tmp_path, is_restored):
    live = Service((cluster := make_cluster(nodes=1)).url)
    added = [point(2, 2, text="yield"), point(3, 3, text="slow")]
    with V040.installed():
        signs = Signs(cluster, live, live.collection(), tmp_path / "signs.ndjson")
        assert signs.send(added).returncode == 0
    if is_restored:
        signs.cluster = restore(make_cluster, backed_up(live, tmp_path / "backup"))
        signs.live = Service(signs.cluster.url)
    assert signs.send([*added, point(4, 4, text="go")]).returncode == 0
    assert signs.texts() == ["go", "slow", "stop", "yield"]


def test_what_a_release_has_added_is_not_added_again(cluster, live, roads, tmp_path):
    with V040.installed():
        signs = Signs(cluster, live, roads, tmp_path / "signs.ndjson")
    assert signs.send([point(2, 2, text="yield", cost=None), point(3, 3, text="slow")]).returncode == 0
    assert signs.texts() == ["slow", "stop", "yield"]


def test_no_undo_is_offered_for_a_part_of_an_import(make_cluster, tmp_path):
    with V030.installed():
        cluster = make_cluster(nodes=3)

    def upgrade(node):
        node.stop()
        node.start()
        wait_until(lambda: is_well(node), PATIENCE)

    for node in cluster.nodes[:2]:
        upgrade(node)
    (path := tmp_path / "roads.ndjson").write_text(lines(range(500)) + "bad\n")
    assert "every node to be upgraded" in refusal(load(cluster, "roads", path, check=False))
    Service(cluster.url).get("/collections/roads", 404)
    stopped = load(
        cluster, "roads", path, "--allow-duplicates", "--max-refused=0", "--threads=1", check=False
    )
    assert cluster.status()["format"] == V030.format
    assert 0 < len(Service(cluster.url).ids("roads")) < 500
    upgrade(cluster.nodes[2])
    wait_until(lambda: all(has_new_format(node) for node in cluster.nodes), PATIENCE)
    resumed = load(cluster, "roads", path, *resuming(stopped), check=False)
    assert len(Service(cluster.url).ids("roads")) == 500 and "varde revert" not in resumed.stderr
    path.write_text(lines([0]))
    assert "varde revert" in load(cluster, "paths", path).stderr


def has_new_format(node):
    return f"\nvarde_cluster_format {FORMAT}\n" in Service(node.url).call("GET", "/metrics", 200).text
