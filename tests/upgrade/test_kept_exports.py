"""Exports that a release has made, and imports that it has begun."""

import time

import pytest
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from bulk.test_bulk import load
from bulk.test_bulk_edited_exports import District
from bulk.test_bulk_export_identity import Signs
from bulk.test_bulk_export_values import Wells
from bulk.test_bulk_formats import refusal
from bulk.test_bulk_resume import lines, resuming
from history_helpers import start_with_a_wrong_clock
from service import Service, point

from upgrade.scenes import revived

ENDINGS = ["geojson", "gpkg", "shp"]
ADDED = [point(2, 2, text="yield"), point(3, 3, text="slow")]

from_each_release = pytest.mark.parametrize("version", ["0.4.0", "0.5.0", "0.6.0"])


def exports(scene):
    live = Service((cluster := scene.start()).url)
    helpers = [District(cluster, live, scene.folder / f"district.{ending}") for ending in ENDINGS]
    for houses in helpers:
        houses.edit(1, state="first")
        assert houses.send().returncode == 0
    helpers.append(Wells(cluster, live, scene.folder / "wells.csv"))
    for name in ("once", "twice"):
        helpers.append(Signs(cluster, live, live.collection(), scene.folder / f"{name}.ndjson"))
    assert helpers[-1].send(ADDED).returncode == 0
    return {
        helper.path.name: {
            key: vars(helper)[key] for key in vars(helper).keys() - {"cluster", "live", "path"}
        }
        for helper in helpers
    }


def reopened(scene, kind, name):
    cluster = scene.upgraded()
    return revived(
        kind, cluster=cluster, live=Service(cluster.url), path=scene.folder / name, **scene.facts[name]
    )


@from_each_release
@pytest.mark.parametrize("ending", ENDINGS)
def test_the_rounds_of_an_export_go_on(kept, version, ending):
    houses = reopened(kept(exports, version), District, f"district.{ending}")
    houses.colleague(1, state="theirs")
    houses.edit(2, state="second")
    assert houses.send().returncode == 0
    assert houses.states() == {1: "theirs", 2: "second", 3: "old", 4: "old"}
    assert houses.live.item(houses.name, 2)["properties"] == houses.more | {"state": "second"}


def test_a_table_whose_base_has_no_types_is_refused_while_its_columns_are_moved(kept):
    wells = reopened(kept(exports, "0.4.0"), Wells, "wells.csv")

    def swapped(row):
        order = [{"postcode": "depth", "depth": "postcode"}.get(key, key) for key in row]
        return {key: row[key] for key in order}

    wells.save_table(swapped)
    assert "has changed type" in refusal(wells.send()) and wells.text() == wells.before
    wells.save_table(swapped)
    wells.check_only_the_name_is_stored()


def test_an_edited_table_changes_only_what_was_edited(kept):
    wells = reopened(kept(exports, "0.5.0"), Wells, "wells.csv")
    wells.save_table(dict)
    wells.check_only_the_name_is_stored()


@from_each_release
@pytest.mark.parametrize("is_restored", [False, True])
def test_what_a_release_has_added_is_found_on_the_map(kept, version, make_cluster, tmp_path, is_restored):
    signs = reopened(kept(exports, version), Signs, "twice.ndjson")
    if is_restored:
        signs.cluster = restore(make_cluster, backed_up(signs.live, tmp_path / "backup"))
        signs.live = Service(signs.cluster.url)
    assert signs.send([*ADDED, point(4, 4, text="go")]).returncode == 0
    assert signs.texts() == ["go", "slow", "stop", "yield"]


@from_each_release
def test_what_a_release_has_added_is_not_added_again(kept, version):
    signs = reopened(kept(exports, version), Signs, "once.ndjson")
    assert signs.send([point(2, 2, text="yield", cost=None), point(3, 3, text="slow")]).returncode == 0
    assert signs.texts() == ["slow", "stop", "yield"]


def stopped_import(scene):
    """A cluster of 0.3.0 records no batch."""
    cluster = scene.start()
    (path := scene.folder / "roads.ndjson").write_text(lines(range(500)) + "bad\n")
    scene.install("0.5.0")
    stopped = load(
        cluster, "roads", path, "--allow-duplicates", "--max-refused=0", "--threads=1", check=False
    )
    assert 0 < len(Service(cluster.url).ids("roads")) < 500
    return resuming(stopped)


def test_no_undo_is_offered_for_a_part_of_an_import(kept, monkeypatch, tmp_path):
    scene = kept(stopped_import, "0.3.0")
    # An import can be resumed only for so long, so it is a minute later.
    stopped_at = (scene.folder / "facts.json").stat().st_mtime
    start_with_a_wrong_clock(monkeypatch, tmp_path, int(stopped_at + 60 - time.time()))
    cluster, path = scene.upgraded(), scene.folder / "roads.ndjson"
    resumed = load(cluster, "roads", path, *scene.facts, check=False)
    assert len(Service(cluster.url).ids("roads")) == 500 and "varde revert" not in resumed.stderr
    path.write_text(lines([0]))
    assert "varde revert" in load(cluster, "paths", path).stderr
