"""Retry keys, rules and the original of an undeletion."""

import time

from backup.test_archive import refusal
from cluster import varde, wait_until
from service import feature, insert, line, point

from api.test_deleting_collections import remove
from api.test_undelete import kept

SHELF = "/cluster/deleted-collections"
HOUSE = feature({"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 1], [0, 0]]]})
THROUGH_THE_HOUSE = line((-1, 0.5), (2, 0.5))


def undelete(live, name):
    varde("collection", "undelete", "--url", live.url, name, "--as", name)


def test_a_refusal_is_final_for_its_key(live):
    roads, taken = live.collection(), live.collection()
    remove(live, roads)
    request = f"{SHELF}/{kept(live)[roads]['number']}/undelete", {"as": taken}, 409
    first = live.post(*request, headers={"Idempotency-Key": roads})
    remove(live, taken)
    assert live.post(*request, headers={"Idempotency-Key": roads}) == first
    live.get(f"/collections/{taken}", 404)


def test_a_repeat_gets_201_after_the_next_deletion_and_brings_nothing_back(live):
    roads = live.collection()
    remove(live, roads)
    path = f"{SHELF}/{kept(live)[roads]['number']}/undelete"

    def send():
        return live.call("POST", path, None, json={"as": roads}, headers={"Idempotency-Key": roads})

    wait_until(lambda: send().status_code == 201)
    remove(live, roads)
    assert send().status_code == 201
    live.get(f"/collections/{roads}", 404)


def test_a_repeated_purge_spares_what_was_deleted_since(live):
    earlier = live.collection()
    remove(live, earlier)
    purge = "DELETE", f"{SHELF}/{kept(live)[earlier]['number'] + 1}", 204
    live.call(*purge, headers={"Idempotency-Key": earlier})
    roads = live.collection()
    remove(live, roads)
    live.call(*purge, headers={"Idempotency-Key": earlier})
    assert roads in kept(live)


def test_the_original_is_kept_until_it_is_purged(live):
    roads = live.collection()
    made = live.add(roads, point(1, 1))
    remove(live, roads)
    undelete(live, roads)
    assert [one["state"] for one in live.get(SHELF)["originals"] if one["id"] == roads] == ["undeleted"]
    assert "is kept" in refusal("collection", "undelete", "--url", live.url, roads, "--as", "twice")
    varde("collection", "purge", "--url", live.url, roads, "--confirm", roads)
    assert roads not in varde("collection", "deleted", "--url", live.url).stdout.split()
    assert live.ids(roads) == made


def test_a_purge_takes_only_one_of_a_name(live):
    roads = live.collection()
    remove(live, roads)
    live.collection(id=roads)
    made = set(live.add(roads, HOUSE))
    remove(live, roads)
    first, second = (
        one["number"] for one in live.get("/cluster/deleted-collections")["collections"] if one["id"] == roads
    )
    varde("collection", "undelete", "--url", live.url, roads, "--number", first, "--as", roads)
    purge = ["collection", "purge", "--url", live.url, roads, "--confirm", roads]
    assert f"{first} (undeleted)" in refusal(*purge)
    varde(*purge, "--number", first)
    varde("collection", "undelete", "--url", live.url, roads, "--number", second, "--as", f"other-{roads}")
    assert set(live.ids(f"other-{roads}")) == made


def test_lines_keep_out_of_undeleted_polygons_even_if_they_were_deleted_too(live):
    roads = live.collection()
    houses = live.collection(enforce=True, notCrossedBy=[roads])
    live.add(houses, HOUSE)
    for name in (houses, roads):
        remove(live, name)
    for name in (roads, houses):
        undelete(live, name)
    wait_until(lambda: live.get(f"/collections/{houses}")["notCrossedBy"] == [roads], 60)
    live.commit(insert(roads, THROUGH_THE_HOUSE), status=422)


def test_a_line_that_was_drawn_meanwhile_is_reported(live):
    roads = live.collection()
    houses = live.collection(enforce=True, notCrossedBy=[roads])
    live.add(houses, HOUSE)
    remove(live, houses)
    live.add(roads, THROUGH_THE_HOUSE)
    undelete(live, houses)
    found = wait_until(lambda: live.get(f"/collections/{houses}")["proposedRules"].get("violations"), 60)
    assert [violation["rule"] for violation in found] == ["notCrossedBy"]


def test_an_old_copy_under_another_name_refuses_no_line(live):
    roads = live.collection()
    houses = live.collection(enforce=True, notCrossedBy=[roads])
    live.add(houses, HOUSE)
    remove(live, houses)
    said = varde("collection", "undelete", "--url", live.url, houses, "--as", f"old-{houses}").stderr
    live.add(roads, THROUGH_THE_HOUSE)
    assert "notCrossedBy" in said and live.get(f"/collections/old-{houses}")["enforce"]


def test_the_rule_finds_undeleted_lines_whose_original_was_purged(live):
    roads = live.collection()
    houses = live.collection(enforce=True, notCrossedBy=[roads])
    live.add(houses, HOUSE)
    remove(live, houses)
    for _ in range(2):
        remove(live, roads)
        undelete(live, roads)
        varde("collection", "purge", "--url", live.url, roads, "--confirm", roads)
    time.sleep(2)  # What is purged is hidden at once, and dropped at the catalogue's next tick.
    undelete(live, houses)
    live.commit(insert(roads, THROUGH_THE_HOUSE), status=422)
