"""What `track` makes a workspace depend on."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from cluster import wait_until
from service import Service, feature, line, point, update
from upgrade.test_old_reads import key_at

UTM = "http://www.opengis.net/def/crs/EPSG/0/25833"
AROUND = {"type": "Polygon", "coordinates": [[[3, 58], [8, 58], [8, 63], [3, 63], [3, 58]]]}


def clashes(edit):
    return [one["id"] for one in edit.get("/conflicts")["conflicts"]]


@pytest.mark.parametrize("fields", [[f"f{n}" for n in range(4097)], ["f" * 200_000]], ids=["many", "long"])
def test_a_list_of_fields_has_a_limit(live, fields):
    assert (
        "4096 fields" in live.post("/workspaces", {"name": "w", "track": {"fields": fields}}, 413)["detail"]
    )


def test_a_tracked_collection_that_is_made_anew_is_still_tracked(live):
    buildings = live.collection()
    edit = live.workspace(track={"collections": [buildings]})
    live.call("DELETE", f"/collections/{buildings}", 204)
    live.collection(id=buildings)
    other = live.collection()
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    assert edit.ids(buildings) == edit.ids(other) == []
    live.add(other, point(1, 1))
    assert clashes(edit) == [] and edit.get("")["track"]["collections"] == [buildings]
    assert live.add(buildings, point(1, 1)) == clashes(edit)


@pytest.mark.parametrize("storage", [{}, {"storageCrs": UTM}], ids=["degrees", "utm"])
@pytest.mark.parametrize("newer", [False, True])
def test_only_changes_in_the_tracked_area_clash(live, storage, newer):
    name = None if newer else live.collection(**storage)
    edit = live.workspace(track={"area": [5.2, 60.3, 5.4, 60.4]})
    name = name or live.collection(**storage)
    assert edit.ids(name, bbox="4,59,7,62") == []
    live.add(name, point(5.39, 60.41), point(6.5, 61.5))
    assert live.add(name, point(5.21, 60.39)) == clashes(edit)


def test_an_area_adds_no_dependency_on_pages_that_were_not_read(live, roads):
    live.add(roads, *(point(5.2 + n / 500, 60.3 + n / 500) for n in range(1, 40)))
    edit = live.workspace(track={"area": [5.2, 60.3, 5.4, 60.4]})
    read = [one["id"] for one in edit.search(roads, bbox="4,59,7,62", limit=3)["features"]]
    last = live.features(roads, bbox="4,59,7,62", limit=1)[-1]["id"]
    live.commit(update(roads, read[0], n=1), update(roads, last, n=1))
    assert clashes(edit) == [read[0]]


def test_an_old_base_is_read_inside_the_bbox_though_the_tracked_area_is_wider(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    roads = live.collection()
    (id,) = live.add(roads, point(5.5, 60.5))
    edit = live.workspace(bbox=[5, 60, 6, 61], track={"area": [5.4, 59, 9, 62]})
    outside = {"bbox": "20,20,21,21", "track": "false"}
    wait_until(
        lambda: edit.call("GET", f"/collections/{roads}/items", None, params=outside).status_code == 410
    )
    assert edit.ids(roads, bbox="5.1,60.1,5.9,60.9") == [id]
    assert edit.ids(roads, filter="S_INTERSECTS(geometry, BBOX(5.45, 60.4, 5.6, 60.6))") == [id]
    live.add(roads, point(5.2, 60.5))
    assert live.add(roads, point(5.8, 60.8)) == clashes(edit)


def test_a_hold_delays_only_the_fixes_to_a_large_feature_that_clash(live):
    rivers = live.collection(ids="client")
    vertices = ((10 + n * 1e-5, 60 + n * n % 997 * 1e-6) for n in range(30_000))
    live.add(rivers, line(*vertices, name="old", width=1) | {"id": 1})
    edit = live.workspace(track={"fields": ["width"]})
    assert edit.ids(rivers, bbox="9,59,11,61") == [1]
    edit.post("/hold")
    live.commit(update(rivers, 1, name="new"))
    with ThreadPoolExecutor() as pool:
        clashing = pool.submit(Service(live.url).commit, update(rivers, 1, width=2))
        assert not wait([clashing], timeout=0.3).done  # So the first did not wait out the hold.
        commit = edit.post("/commit")["commit"]
        assert clashing.result()["commit"] > commit


def test_a_hold_delays_only_the_workspaces_whose_change_to_a_large_feature_clashes(live):
    rivers = live.collection(ids="client")
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(11, 60), key_at(12, 60)]})
    vertices = ((10 + n * 1e-4, 60 + n * n % 997 * 1e-6) for n in range(30_000))
    live.add(rivers, line(*vertices, name="old", width=1) | {"id": 1})
    holder, harmless, harmful = (
        live.workspace(track={"fields": ["width"]}),
        live.workspace(),
        live.workspace(),
    )
    assert holder.ids(rivers, bbox="11.4,59,11.6,61") == [1]
    harmless.commit(update(rivers, 1, name="new"))
    for fields in ({"width": 2}, {"depth": 3}):
        harmful.commit(update(rivers, 1, **fields))
    holder.post("/hold")
    harmless.post("/commit")
    with ThreadPoolExecutor() as pool:
        clashing = pool.submit(harmful.post, "/commit")
        assert not wait([clashing], timeout=0.3).done  # So the first did not wait out the hold.
        commit = holder.post("/commit")["commit"]
        assert clashing.result()["commit"] > commit


def test_a_tracked_area_is_exact_for_a_search_that_covers_a_part_of_it(live):
    roads = live.collection(storageCrs=UTM)
    edit = live.workspace(track={"area": [5, 60, 6, 61]})
    assert edit.ids(roads, bbox="4,59,5.5,62") == []
    inside, _ = live.add(roads, point(5.2, 60.5), point(4.93, 60.5))
    assert clashes(edit) == [inside]


def test_a_tracked_area_is_exact_in_a_projection_that_is_not_the_collections(live, roads):
    area = [-50_000, 6_700_000, 0, 6_800_000]
    opened = live.post(
        "/workspaces", {"name": "edit", "track": {"area": area}}, 201, params={"bbox-crs": UTM}
    )
    edit = Service(f"{live.url}/workspaces/{opened['id']}")
    assert edit.ids(roads, bbox="4,59,7,62") == []
    places = point(5.4, 60.5), point(4.9, 60.2)
    inside, _ = live.add(roads, *places)
    twin = live.collection(storageCrs=UTM)
    within, _ = live.add(twin, *places)
    assert live.ids(twin, bbox=",".join(map(str, area)), **{"bbox-crs": UTM}) == [within]
    assert clashes(edit) == [inside]
    across, around = live.add(roads, line((4, 60.5), (7, 60.5)), feature(AROUND))
    assert sorted(clashes(edit)) == sorted([inside, across, around])


def test_a_read_by_id_just_outside_a_tracked_area_is_no_dependency(live):
    roads = live.collection(storageCrs=UTM)
    ids = live.add(roads, point(5.2, 60.5), point(4.93, 60.5))
    edit = live.workspace(track={"area": [5, 60, 6, 61]})
    for id in ids:
        edit.item(roads, id)
        live.commit(update(roads, id, lanes=2))
    assert clashes(edit) == ids[:1]


def test_a_tracked_area_is_exact_in_a_second_projection(own_map):
    live, area = own_map, [-50_000, 6_700_000, 0, 6_800_000]
    roads = live.collection(storageCrs=UTM.replace("25833", "25832"))
    tracked = {"name": "edit", "track": {"area": area}}
    opened = live.post("/workspaces", tracked, 201, params={"bbox-crs": UTM})
    edit = Service(f"{live.url}/workspaces/{opened['id']}")
    assert edit.ids(roads, bbox="4,59,7,62") == []
    inside, _outside = live.add(roads, point(5.4, 60.5), point(4.9, 60.2))
    assert clashes(edit) == [inside]


def test_a_search_that_is_repeated_after_a_patch_clashes_under_the_patched_version(own_map):
    [road] = own_map.add("roads", point(1, 1, lanes=1, speed=50))
    edit, fast_and_wide = own_map.workspace(), "lanes = 2 AND speed = 80"
    assert edit.ids("roads", filter=fast_and_wide) == []
    edit.commit(update("roads", road, lanes=2))
    assert edit.ids("roads", filter=fast_and_wide) == []
    own_map.commit(update("roads", road, speed=80))
    assert clashes(edit) == [road]
