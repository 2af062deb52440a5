"""The rule notCrossedBy of a collection that comes back binds the collections that then have those names."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from api.test_deleting_collections import remove
from api.test_undelete_tries import HOUSE, THROUGH_THE_HOUSE, undelete
from cluster import varde, wait_until
from service import Service, feature, insert
from shapely.geometry import box

from backup.test_archive import archived, refusal, start
from backup.test_backup import relay


@pytest.fixture
def deleted(make_cluster, tmp_path):
    """Houses and their roads, both backed up and deleted."""
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    live.collection(id="roads")
    live.collection(id="houses", enforce=True, notCrossedBy=["roads"])
    live.add("houses", HOUSE)
    varde("backup", "--url", live.url, tmp_path / "backup")
    for name in ("houses", "roads"):
        remove(live, name)
    return cluster, live, ["restore", tmp_path / "backup", "--collection"]


def assert_roads_keep_out(live):
    live.commit(insert("roads", THROUGH_THE_HOUSE), status=422)


def test_an_undeleted_rule_finds_restored_lines(deleted):
    _, live, restore = deleted
    varde(*restore, "roads", "--as", "roads", "--url", live.url)
    undelete(live, "houses")
    assert_roads_keep_out(live)


def test_it_binds_the_lines_of_that_name_and_not_an_old_copy(deleted):
    _, live, _ = deleted
    live.collection(id="roads")
    varde("collection", "undelete", "--url", live.url, "roads", "--as", "old-roads")
    undelete(live, "houses")
    assert_roads_keep_out(live)
    live.add("old-roads", THROUGH_THE_HOUSE)


def test_polygons_wait_for_their_lines(deleted):
    _, live, restore = deleted
    undeleting = ["collection", "undelete", "--url", live.url, "houses", "--as", "houses"]
    assert "needs a collection 'roads'" in refusal(*undeleting)
    assert "needs a collection 'roads'" in refusal(*restore, "houses", "--as", "houses", "--url", live.url)
    live.collection(id="roads", storageCrs="EPSG:25833")
    assert "same storageCrs" in refusal(*undeleting)
    remove(live, "roads")
    live.collection(id="roads")
    varde(*undeleting)
    assert_roads_keep_out(live)


def test_lines_are_known_by_name_after_their_purge(deleted):
    _, live, _ = deleted
    live.collection(id="roads")
    undelete(live, "houses")
    remove(live, "houses")
    remove(live, "roads")
    for one in live.get("/cluster/deleted-collections")["collections"]:
        if one["id"] == "roads":
            live.call("DELETE", f"/cluster/deleted-collections/{one['number']}", 204)
    time.sleep(2)  # What is purged is hidden at once, and dropped at the catalogue's next tick.
    live.collection(id="roads")
    undelete(live, "houses")
    assert_roads_keep_out(live)


def test_a_copy_ends_if_its_lines_are_deleted_meanwhile(deleted):
    cluster, live, restore = deleted
    live.collection(id="roads")

    def delete_the_lines(page):
        if page == 0:
            remove(live, "roads")

    with relay(cluster, delete_the_lines) as url:
        refusal(*restore, "houses", "--as", "houses", "--url", url)
    live.get("/collections/houses", 404)


def test_a_rule_that_stood_does_not_fail_with_a_proposal(own_map, tmp_path):
    own_map.collection(id="houses", enforce=True, notCrossedBy=["roads"])
    for row in range(10):
        boxes = (box(20 + n / 1000, 60 + row, 20.0005 + n / 1000, 60.5 + row) for n in range(2000))
        own_map.add("houses", *(feature(one.__geo_interface__) for one in boxes))
    own_map.add("houses", HOUSE, HOUSE)
    start(own_map, tmp_path / "archive")

    def moment_of_the_check():
        with ThreadPoolExecutor() as pool:
            asked = pool.submit(requests.patch, f"{own_map.url}/collections/houses", json={"noOverlap": True})
            while not asked.done():
                was_checking, moment = is_checking(), own_map.get("/cluster")["clock"]
                if was_checking and is_checking():
                    return moment
        return None

    def is_checking():
        return own_map.get("/collections/houses").get("proposedRules", {}).get("state") == "checking"

    moment = archived(own_map, wait_until(moment_of_the_check, 60))
    remove(own_map, "houses")
    restore = ["restore", tmp_path / "archive", "--at", moment, "--url", own_map.url]
    varde(*restore, "--collection", "houses", "--as", "houses")
    wait_until(lambda: not is_checking(), 60)
    assert_roads_keep_out(own_map)


def test_collections_that_name_each_other_are_restored(make_cluster, tmp_path):
    source, target = (Service(make_cluster(nodes=1).url) for _ in range(2))
    for name in "pq":
        source.collection(id=name, enforce=True)
    for name, other in ("pq", "qp"):
        source.call("PATCH", f"/collections/{name}", 200, json={"notCrossedBy": [other]})
    source.add("q", HOUSE)
    varde("backup", "--url", source.url, tmp_path / "backup")
    restore = ["restore", tmp_path / "backup", "--url", target.url, "--collection"]
    assert "no longer names 'q'" in varde(*restore, "p", "--as", "p").stderr
    assert "no longer" not in varde(*restore, "q", "--as", "q").stderr
    target.commit(insert("p", THROUGH_THE_HOUSE), status=422)


def test_collections_that_wait_for_each_other_are_undeleted(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    numbers = {}
    for polygons, lines in (("houses", "roads"), ("roads", "houses")):
        live.collection(id=lines)
        live.collection(id=polygons, enforce=True, notCrossedBy=[lines])
        remove(live, polygons)
        numbers[polygons] = live.get("/cluster/deleted-collections")["collections"][-1]["number"]
        remove(live, lines)
    back = ["collection", "undelete", "--url", live.url, "--number"]
    assert "no longer names 'roads'" in varde(*back, numbers["houses"], "houses", "--as", "houses").stderr
    assert "no longer" not in varde(*back, numbers["roads"], "roads", "--as", "roads").stderr
    wait_until(lambda: live.get("/collections/roads")["notCrossedBy"] == ["houses"])
