"""An export's rounds go on after time has passed, after a kill and after a restore."""

import subprocess

import pytest
import requests
from api.test_undelete_tries import undelete
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from cluster import VARDE, wait_until
from service import Service, point

from bulk import test_bulk_edited_exports
from bulk.test_bulk_edited_exports import District
from bulk.test_bulk_export_identity import Signs, send_and_die
from bulk.test_bulk_formats import refusal
from bulk.test_bulk_resume import proxy

district = test_bulk_edited_exports.district


def test_an_export_is_imported_after_the_versions_of_its_time_are_gone(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, recent_window="2s")
    houses = District(cluster, live := Service(cluster.url), tmp_path / "district.ndjson")
    then = live.get(f"/collections/{houses.name}/count")["snapshot"]
    for id in houses.states():
        houses.colleague(id, floors=2)
    past = f"{cluster.url}/collections/{houses.name}/items/1?snapshot={then}"
    wait_until(lambda: requests.get(past, timeout=30).status_code == 410, 60)
    houses.edit(1, state="mine")
    assert houses.send().returncode == 0 and houses.states()[1] == "mine"


def test_an_edit_that_a_killed_import_never_stored_is_no_clash(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)  # The import would reach other nodes past the proxy.
    houses = District(cluster, live := Service(cluster.url), tmp_path / "district.ndjson")
    for id in (1, 2):
        houses.edit(id, state="mine", note="x" * 1000)
    houses.colleague(1, floors=2)

    def kill(_):
        first.kill()
        return False, 503

    with proxy(cluster.url, kill) as url:
        first = subprocess.Popen(
            [VARDE, "import", "--url", url, "--collection", houses.name, "--upsert", houses.path]
        )
        assert first.wait(60) == -9
    houses.colleague(2, floors=2)
    assert set(houses.states().values()) == {"old"}
    done = houses.send()
    assert done.returncode == 0, done.stderr
    assert houses.states() == {1: "mine", 2: "mine", 3: "old", 4: "old"}
    assert [live.item(houses.name, id)["properties"]["floors"] for id in (1, 2)] == [2, 2]


def test_a_correction_is_found_behind_later_changes(district):
    houses = district("ndjson")
    houses.edit(1, state="mine")
    send_and_die(houses)
    houses.colleague(1, state="old")
    houses.colleague(1, floors=2)
    assert "a clash" in refusal(houses.send()) and houses.states()[1] == "old"


@pytest.mark.parametrize("options", [[], ["--allow-duplicates"]])
def test_an_addition_does_not_block_the_round_after_an_undeletion(cluster, live, roads, tmp_path, options):
    signs = Signs(cluster, live, roads, tmp_path / "signs.ndjson")
    added = [point(2, 2, text="yield"), point(3, 3, text="slow")]
    assert signs.send(added, *options).returncode == 0
    live.call("DELETE", f"/collections/{roads}", 204)
    undelete(live, roads)
    assert signs.send([*added, point(4, 4, text="go")]).returncode == 0
    assert signs.texts() == ["go", "slow", "stop", "yield"]


def test_an_addition_that_a_restore_lacks_comes_back_only_on_request(make_cluster, tmp_path):
    live = Service((lost := make_cluster(nodes=1)).url)
    signs = Signs(lost, live, name := live.collection(), tmp_path / "signs.ndjson")
    [id] = [one["id"] for one in live.features(name) if one["properties"]["text"] == "yield"]
    live.call("DELETE", f"/collections/{name}/items/{id}", 204)
    signs.cluster = restore(make_cluster, backed_up(live, tmp_path / "backup"))
    signs.live, added = Service(signs.cluster.url), [point(2, 2, text="yield")]
    assert "an earlier import added it" in refusal(signs.send(added)) and signs.texts() == ["stop"]
    for options in (["--overwrite"], []):
        assert signs.send(added, *options).returncode == 0 and signs.texts() == ["stop", "yield"]
