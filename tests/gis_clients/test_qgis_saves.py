"""What becomes of QGIS's requests when it saves, checked without it."""

import json
import math
import re
import socket
import time
from contextlib import ExitStack
from functools import partial
from itertools import product
from urllib.parse import urlsplit

import pytest
import requests
from cluster import varde, wait_until
from gis import QGIS, client, qgis_layer
from history_helpers import outlast_window
from service import Service, feature, line, point, update


def patch(layer, name, status=204, /, **properties):
    return layer.call("PATCH", f"/items/{name}", status, json={"properties": properties})


def draw(layer, new, status=201):
    return layer.post("/items", new, status).get("id")


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_stale_save_is_refused_and_own_saves_are_not(live, roads, in_workspace):
    mine, theirs = live.add(roads, point(1, 1, lanes=1), point(2, 2, lanes=1))
    place = live.workspace() if in_workspace else live
    layer, other_layer = qgis_layer(place, roads), qgis_layer(place, roads)
    layer.get("/items", limit=1000)
    patch(other_layer, theirs, lanes=2)
    layer.get("/items", limit=1000)  # QGIS keeps the features that it has.
    patch(layer, theirs, 412, lanes=2)
    layer.call("DELETE", f"/items/{theirs}", 412)
    layer.call("PUT", f"/items/{theirs}", 412, json=point(3, 3))
    for name in (mine, draw(layer, point(5, 5))):
        patch(layer, name, lanes=3)
        patch(layer, name, lanes=4)
        patch(other_layer, name, 412, lanes=5)
    place.commit(update(roads, mine, lanes=9))
    patch(layer, mine, 412, lanes=5)
    assert [place.item(roads, name)["properties"]["lanes"] for name in (mine, theirs)] == [9, 2]
    patch(qgis_layer(place, roads), mine, lanes=10)


def test_a_save_from_before_a_rebase_keeps_what_that_brought(live, roads):
    fixed, untouched, own = live.add(roads, *(point(n, n, lanes=1) for n in range(3)))
    edit = live.workspace(track={"collections": []})
    live.commit(update(roads, fixed, lanes=2))
    layer = qgis_layer(edit, roads)
    patch(layer, own, lanes=7)
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})
    patch(layer, fixed, 412, lanes=7)
    patch(layer, untouched, lanes=7)
    patch(layer, own, lanes=8)
    patch(qgis_layer(edit, roads), fixed, lanes=3)


def test_a_rebase_makes_only_what_it_changes_stale(live, roads):
    kept, merged = live.add(roads, point(1, 1, lanes=1), point(2, 2, lanes=1))
    edit = live.workspace(track={"collections": []})
    [new] = edit.add(roads, point(3, 3))
    edit.commit(update(roads, kept, lanes=2), update(roads, merged, lanes=2))
    live.commit(update(roads, merged, name="new"))
    layer = qgis_layer(edit, roads)
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "merge"})
    patch(layer, kept, lanes=3)
    patch(layer, new, lanes=3)
    patch(layer, merged, 412, name="mine")


def test_a_colleague_who_restores_an_own_value_is_not_overwritten(live, roads):
    [road] = live.add(roads, point(1, 1, lanes=1))
    layer = qgis_layer(live, roads)
    patch(layer, road, lanes=2)
    patch(layer, road, lanes=3)
    live.commit(update(roads, road, lanes=2))
    patch(layer, road, 412, lanes=4)


@pytest.mark.parametrize(("earlier", "values"), [([], range(1, 200)), ([2, 3, 1], [2, 3] * 100)])
def test_a_save_can_be_repeated_after_its_node_has_crashed(make_cluster, earlier, values):
    cluster = make_cluster()
    live, doomed = Service(cluster.node(1).url), cluster.node(3)
    roads = live.collection()
    ids = live.add(roads, *(point(1, 1, n=0) for _ in range(32)))
    layer = qgis_layer(Service(doomed.url), roads)
    for n, id in product(earlier, ids):
        patch(layer, id, n=n)
    url = urlsplit(layer.url)
    with ExitStack() as connections:
        for id in ids:  # They are sent ahead, so that the node is in the midst of a write to each feature.
            time.sleep(0.001)  # Or all are at the same step of it.
            bodies = (json.dumps({"properties": {"n": n}}) for n in values)
            head = f"PATCH {url.path}/items/{id} HTTP/1.1\r\nHost: a\r\nUser-Agent: {QGIS['User-Agent']}\r\n"
            text = "".join(f"{head}Content-Length: {len(body)}\r\n\r\n{body}" for body in bodies)
            connections.enter_context(socket.create_connection((url.hostname, url.port))).sendall(
                text.encode()
            )
        wait_until(lambda: all(one["properties"]["n"] > 1 for one in live.features(roads)))
        doomed.kill()
    for id in ids:
        save_again = partial(requests.patch, f"{live.url}{url.path}/items/{id}", json={"n": 0}, headers=QGIS)
        wait_until(lambda save_again=save_again: save_again().status_code == 204)


def test_a_layer_of_a_replaced_collection_deletes_nothing_in_vain(live, roads):
    [road] = live.add(roads, point(1, 1))
    layer = qgis_layer(live, roads)
    live.call("DELETE", f"/collections/{roads}", 204)
    live.post("/collections", {"id": roads}, 201)
    live.add(roads, point(1, 1))
    layer.call("DELETE", f"/items/{road}", 412)


def test_a_workspace_still_merges_other_fields(live, roads):
    [road] = live.add(roads, point(1, 1, lanes=1, name="old"))
    edit = live.workspace(track={"collections": []})
    patch(qgis_layer(edit, roads), road, lanes=2)
    live.commit(update(roads, road, name="new"))
    edit.post("/commit")
    assert live.item(roads, road)["properties"] == {"lanes": 2, "name": "new"}


def test_without_a_layer_a_blind_write_must_be_chosen(live, roads):
    [road] = live.add(roads, point(1, 1))
    plugin = client(f"{live.url}/collections/{roads}", QGIS)
    patch(plugin, road, 412, lanes=2)
    plugin.call("DELETE", f"/items/{road}", 204, headers={"If-Match": "*"})


@pytest.mark.parametrize("ids", ["server", "client"])
def test_a_repeated_save_stores_each_feature_once(live, ids):
    poles = live.collection(ids=ids, enforce=True, schema={"properties": {"n": {"maximum": 9}}})
    layer = qgis_layer(live, poles)
    first = [draw(layer, point(1, 1, n=1)), draw(layer, feature(None, n=2))]
    draw(layer, point(3, 3, n=30), 422)
    assert [draw(layer, point(1, 1, n=1)), draw(layer, feature(None, n=2))] == first
    assert live.ids(poles) == sorted(first)
    # It is another feature if the first has become something else, or is another layer's.
    patch(layer, first[0], n=5)
    others = [draw(layer, point(1, 1, n=1)), draw(qgis_layer(live, poles), point(1, 1, n=1))]
    assert len(live.ids(poles)) == len({*first, *others}) == 4
    for _ in range(2):
        layer.call("DELETE", f"/items/{first[1]}", 204)


def save(layer, *features):
    """As QGIS does: it reads each new feature back, and stops at a refusal. Gives the last reply's status."""
    for new in features:
        reply = layer.http.post(layer.url + "/items", json=new)
        if reply.status_code != 201:
            break
        layer.get(f"/items/{reply.json()['id']}")
    return reply.status_code


def confirm_repeat(layer, refused):
    """Follows the link in the refusal, as its reader would in a browser."""
    link = re.search(r"http\S+", layer.post("/items", refused, 409)["detail"])[0]
    assert "save again" in requests.get(link).text


@pytest.fixture(params=["server", "client"])
def poles(live, request):
    return live.collection(ids=request.param, enforce=True, schema={"properties": {"n": {"maximum": 9}}})


def numbers(live, poles):
    return sorted(one["properties"]["n"] for one in live.features(poles))


ONE, TWO, BAD, MENDED = point(1, 1, n=1), point(2, 2, n=2), point(3, 3, n=30), point(3, 3, n=3)


def test_two_equal_new_features_are_never_saved_as_one(live, poles):
    layer = qgis_layer(live, poles)
    assert [save(layer, ONE, TWO, ONE) for _ in range(5)] == [409] * 5
    confirm_repeat(layer, ONE)
    assert save(layer, ONE, TWO, ONE) == 409
    confirm_repeat(layer, ONE)
    assert save(layer, ONE, TWO, point(1, 1, n=4)) == 201
    assert numbers(live, poles) == [1, 2, 4]
    assert "exactly like this one" in layer.post("/items", TWO, 409)["detail"]


def test_a_copy_of_a_saved_feature_is_refused_also_after_a_mended_save(live, poles):
    layer = qgis_layer(live, poles)
    assert [save(layer, ONE), save(layer, BAD), save(layer, MENDED), save(layer, ONE)] == [201, 422, 201, 409]


def test_a_copy_of_a_feature_from_an_earlier_save_is_refused_also_after_a_refusal(live, roads):
    layer, bad = qgis_layer(live, roads), {"type": "Feature", "geometry": 1}
    assert save(layer, ONE) == 201
    time.sleep(3)  # The user draws.
    assert [save(layer, TWO, bad) for _ in range(2)] == [400, 400]
    assert [save(layer, ONE) for _ in range(2)] == [409, 409]
    confirm_repeat(layer, ONE)  # The save had only stalled.
    assert save(layer, ONE, TWO) == 201
    assert numbers(live, roads) == [1, 2]


def test_a_lone_copy_is_refused_however_often_it_is_saved(live, poles):
    layer = qgis_layer(live, poles)
    assert [save(layer, ONE) for _ in range(4)] == [201, 409, 409, 409]
    assert save(layer, point(1, 1, n=4)) == 201
    assert numbers(live, poles) == [1, 4]


def test_an_insert_that_is_repeated_without_being_read_back_needs_the_users_word(live, poles):
    """Its reply was lost, or a script adds two equal features."""
    layer = qgis_layer(live, poles)
    first = draw(layer, ONE)
    confirm_repeat(layer, ONE)
    assert [draw(layer, ONE)] == [first] == live.ids(poles)


def test_a_mended_save_needs_no_further_try(live, poles):
    layer = qgis_layer(live, poles)
    assert [save(layer, ONE, TWO, BAD) for _ in range(3)] == [422] * 3
    time.sleep(3)  # The user mends it.
    assert save(layer, ONE, TWO, MENDED, point(4, 4, n=4)) == 201
    assert numbers(live, poles) == [1, 2, 3, 4]


def test_a_save_that_broke_off_unseen_is_finished_on_the_users_word(live, poles):
    layer = qgis_layer(live, poles)
    save(layer, ONE, TWO)
    confirm_repeat(layer, ONE)
    assert save(layer, ONE, TWO, MENDED) == 201
    assert numbers(live, poles) == [1, 2, 3]


@pytest.mark.parametrize("changed", [point(2, 2, n=5), point(5, 5, n=2)])
def test_a_feature_that_is_changed_after_a_failed_save_is_not_doubled_in_silence(live, poles, changed):
    layer = qgis_layer(live, poles)
    assert save(layer, ONE, TWO, BAD) == 422
    assert save(layer, ONE) == 201
    assert "delete the first form" in layer.post("/items", changed, 409)["detail"]
    assert numbers(live, poles) == [1, 2]
    assert save(layer, ONE, changed, MENDED) == 201


def rounded(vertices, scale):
    return [[math.floor(number * scale + 0.5) / scale for number in vertex] for vertex in vertices]


def test_a_patch_moves_no_vertex_by_rounding(live):
    parcels = live.collection(storageCrs="EPSG:3067")
    in_metres = {"headers": {"Content-Crs": "EPSG:3067"}}
    edge = [[round(369195 + n * 0.137, 3), round(6682700 + n * 10.013, 3)] for n in range(40)]
    own, _ = (
        live.post(f"/collections/{parcels}/items", line(*part), 201, **in_metres)["id"]
        for part in (edge[:20], edge[20:])
    )
    sent = [[float(round(number * 1e17)) / 1e17 for number in vertex] for vertex in edge]
    assert sent[:20] != edge[:20] and sent[20:] != edge[20:]
    body = {"geometry": line(*sent)["geometry"]}
    qgis_layer(live, parcels).call("PATCH", f"/items/{own}", 204, json=body, **in_metres)
    assert live.item(parcels, own, crs="EPSG:3067")["geometry"]["coordinates"] == edge


JOINT, BESIDE_JOINT, LOOSE_END = [9.0010004, 47.0000003], [9.0010002, 47.0000001], [9.0000004, 47]


def add_joined_lines(layer):
    """Gives their ids. The layer goes on holding the vertices unrounded."""
    ids = [draw(layer, line(*rounded(path, 1e6))) for path in ([LOOSE_END, JOINT], [JOINT, [9.002, 47]])]
    return [layer.get(f"/items/{id}")["id"] for id in ids]


def reshape(place, roads, layer, id, *path):
    layer.call("PATCH", f"/items/{id}", 204, json={"geometry": line(*path)["geometry"]})
    return place.item(roads, id)["geometry"]["coordinates"]


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_vertex_that_the_layer_has_added_stays_shared(live, roads, in_workspace):
    [old] = live.add(roads, line([9, 48], [9, 49]))
    place = live.workspace() if in_workspace else live
    layer = qgis_layer(place, roads)
    first, second = add_joined_lines(layer)
    stored = [9.001, 47]
    for y in (47.1, 47.1, 47.2):  # A save, its repeat, and another.
        assert reshape(place, roads, layer, first, LOOSE_END, [9, y], JOINT) == [LOOSE_END, [9, y], stored]
    assert reshape(place, roads, layer, old, [9, 48], JOINT) == [[9, 48], stored]
    layer.call("DELETE", f"/items/{first}", 204)
    assert reshape(place, roads, layer, second, JOINT, [9.003, 47]) == [stored, [9.003, 47]]
    assert reshape(place, roads, layer, second, stored, BESIDE_JOINT) == [stored, BESIDE_JOINT]


def refuse_to_reshape(layer, id, *path):
    reply = layer.call("PATCH", f"/items/{id}", 409, json={"geometry": line(*path)["geometry"]})
    assert "add the layer again" in reply.text


def test_a_joint_that_a_patch_has_shown_can_be_moved_by_less_than_the_rounding(live, roads):
    layer = qgis_layer(live, roads)
    first, second = add_joined_lines(layer)
    assert reshape(live, roads, layer, first, [8, 47], JOINT)[-1] == [9.001, 47]
    assert reshape(live, roads, layer, first, [8.0000001, 47], JOINT) == [[8.0000001, 47], [9.001, 47]]
    for id, path in ((first, [[7, 47], BESIDE_JOINT]), (second, [BESIDE_JOINT, [9.002, 47]])):
        assert reshape(live, roads, layer, id, *path) == path


@pytest.mark.parametrize("path", [[LOOSE_END, BESIDE_JOINT], [[9.0000002, 47], JOINT]])
def test_a_small_move_that_may_be_of_an_added_joint_is_refused(live, roads, path):
    layer = qgis_layer(live, roads)
    first, _ = add_joined_lines(layer)
    before = live.features(roads)
    refuse_to_reshape(layer, first, *path)
    assert live.features(roads) == before
    assert reshape(live, roads, qgis_layer(live, roads), first, *path) == path


def test_a_small_move_that_one_feature_has_not_got_is_refused_for_the_other(live, roads):
    layer = qgis_layer(live, roads)
    first, second = add_joined_lines(layer)
    assert reshape(live, roads, layer, first, [8, 47], BESIDE_JOINT)[-1] == [9.001, 47]
    refuse_to_reshape(layer, second, BESIDE_JOINT, [9.002, 47])


@pytest.mark.parametrize("crs", ["OGC:CRS84", "EPSG:25832"])
def test_a_small_move_that_one_feature_has_got_is_stored_for_the_other(live, crs):
    roads, next_joint = live.collection(storageCrs=crs), [9.0020004, 47]
    layer = qgis_layer(live, roads)
    paths = ([LOOSE_END, JOINT], [JOINT, next_joint], [next_joint, [9.003, 47]])
    ids = [draw(layer, line(*rounded(path, 1e6))) for path in paths]
    reshape(live, roads, layer, ids[0], [8, 47], JOINT)
    reshape(live, roads, layer, ids[0], [8, 47], BESIDE_JOINT)
    reshape(live, roads, layer, ids[1], BESIDE_JOINT, next_joint)
    first, second, third = (live.item(roads, id, crs=crs)["geometry"]["coordinates"] for id in ids)
    assert second == [first[-1], third[0]]
    assert live.item(roads, ids[1])["geometry"]["coordinates"][0] == pytest.approx(BESIDE_JOINT, abs=1e-9)


def test_an_old_vertex_can_be_moved_a_little_after_a_new_feature_was_snapped_to_it(live, roads):
    [old] = live.add(roads, line([9, 48], [9.001, 47]))
    layer = qgis_layer(live, roads)
    new = draw(layer, line([9, 47], [9.001, 47]))
    for id, path in ((new, [LOOSE_END, JOINT]), (old, [[9, 48], JOINT])):
        assert reshape(live, roads, layer, id, *path) == path


def test_roads_that_are_snapped_to_an_added_vertex_meet_after_its_feature_is_deleted(live, roads):
    first, second = live.add(roads, *(line([x, 48], [x, 49]) for x in (8, 9)))
    layer = qgis_layer(live, roads)
    added = layer.get(f"/items/{draw(layer, line(*rounded([LOOSE_END, JOINT], 1e6)))}")["id"]
    joint = reshape(live, roads, layer, first, [8, 48], JOINT)[-1]
    layer.call("DELETE", f"/items/{added}", 204)
    assert reshape(live, roads, layer, second, [9, 48], JOINT)[-1] == joint


@pytest.mark.parametrize("crs", ["OGC:CRS84", "EPSG:25832"])
def test_a_joint_stays_shared_without_being_read_back_and_in_another_projection(live, crs):
    roads = live.collection(storageCrs=crs)
    layer = qgis_layer(live, roads)
    ids = [draw(layer, line(*rounded([start, JOINT], 1e6))) for start in (LOOSE_END, [9.002, 47])]
    reshape(live, roads, layer, ids[0], [8, 47], JOINT)
    ends = [live.item(roads, id, crs=crs)["geometry"]["coordinates"][-1] for id in ids]
    assert ends[0] == ends[1]


def test_a_joint_that_another_has_added_holds_no_vertex(live, roads):
    [old] = live.add(roads, line([9, 48], [9, 49]))
    layer = qgis_layer(live, roads)
    add_joined_lines(qgis_layer(live, roads))
    assert reshape(live, roads, layer, old, [9, 48], JOINT) == [[9, 48], JOINT]


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_split_keeps_vertices_values_and_unseen_fields(live, roads, in_workspace):
    start, cut, end = [9.123456789, 47.1], [9.223456789, 47.2], [9.323456789, 47.312345678]
    values = {"refs": ["E6"], "code": 2, "tags": {"osm": 2**62 + 1}, "unseen": "kept"}
    road, _ = live.add(roads, line(start, end, **values), point(50, 50, code="unknown"))
    place = live.workspace() if in_workspace else live
    layer = qgis_layer(place, roads)
    layer.call("PATCH", f"/items/{road}", 204, json={"geometry": line(start, cut)["geometry"]})
    shown = {"refs": '["E6"]', "code": "2", "tags": f'{{"osm":{2**62 + 1}}}'}
    half = place.item(roads, draw(layer, line(*rounded([cut, end], 1e6), **shown)))
    assert (half["geometry"]["coordinates"], half["properties"]) == ([cut, end], values)


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_half_that_is_changed_before_it_is_saved_keeps_the_rest(live, roads, in_workspace):
    start, cut, end = [9.123456789, 47.1], [9.223456789, 47.2], [9.323456789, 47.312345678]
    values = {"speed": 50, "code": 1000000, "lit": True, "unseen": "kept"}
    place = live.workspace() if in_workspace else live
    road, _ = place.add(roads, line(start, end, **values), point(50, 50, code="unknown", oneway=True))
    layer = qgis_layer(place, roads)
    layer.call("PATCH", f"/items/{road}", 204, json={"geometry": line(start, cut)["geometry"]})
    shown = {"speed": 30, "code": "1e+06", "lit": "false", "oneway": None}
    half = place.item(roads, draw(layer, line(*rounded([cut, end], 1e6), **shown)))
    assert half["geometry"]["coordinates"] == [cut, end]
    assert half["properties"] == values | {"speed": 30, "lit": False}
    side_road = place.item(roads, draw(layer, line(*rounded([cut, [9, 48]], 1e6), speed=20)))
    assert side_road["properties"] == {"speed": 20}


def near(x, y, *steps):
    """Vertices that QGIS would round to one."""
    return [[x + step * 1e-7, y + 2e-7] for step in steps]


A, B, C, D = near(9, 47, 1, 3), near(9.1, 47, -2, 1, 4), near(9.1, 47.1, 2, -1), near(9, 47.1, 3, 1)
CUT, OTHER_CUT = near(9.05, 47, 2)[0], near(9.05, 47.1, 2)[0]
NEAR_CUT = near(9.1, 47, 2)[0]


@pytest.mark.parametrize(
    ("whole", "shortened", "piece"),
    [
        ([*A, *B, *C], [*A, CUT], [CUT, *B, *C]),
        ([*A, *B, *C], [CUT, *B, *C], [*A, CUT]),
        ([*A, *B, *C], [*A, *B[:2], NEAR_CUT], [NEAR_CUT, B[2], *C]),
        ([*A, *B, *C], [*A, *B[:2]], [*B[1:], *C]),
        ([*A, *B, *C, *D, A[0]], [*A, CUT, OTHER_CUT, *D, A[0]], [C[0], *B[::-1], CUT, OTHER_CUT, *C[::-1]]),
    ],
)
def test_a_split_tells_close_vertices_apart(live, roads, whole, shortened, piece):
    def shape(path):
        return feature({"type": "Polygon", "coordinates": [path]}) if path[0] == path[-1] else line(*path)

    [road] = live.add(roads, shape(whole))
    layer = qgis_layer(live, roads)
    layer.call("PATCH", f"/items/{road}", 204, json={"geometry": shape(shortened)["geometry"]})
    assert live.item(roads, draw(layer, shape(rounded(piece, 1e6))))["geometry"] == shape(piece)["geometry"]


def test_a_split_keeps_its_vertices_when_history_has_lost_them(make_cluster, tmp_path):
    live = Service(make_cluster(nodes=1).url)
    roads = live.collection()
    [road] = live.add(roads, line(A[0], B[0], C[0], unseen="kept", width=3))
    layer = qgis_layer(live, roads)
    layer.call("PATCH", f"/items/{road}", 204, json={"geometry": line(A[0], CUT)["geometry"]})
    patch(layer, road, lanes=2, width=2.5)
    outlast_window(live)
    piece = live.item(roads, draw(layer, line(*rounded([CUT, B[0], C[0]], 1e6), lanes=1, width=3.0)))
    assert piece["geometry"]["coordinates"] == [CUT, B[0], C[0]]
    assert repr(piece["properties"]) == repr({"unseen": "kept", "width": 3, "lanes": 1})
    varde("backup", "--url", live.url, tmp_path / "backup")
    varde("backup", "verify", tmp_path / "backup")


def test_a_far_piece_of_a_large_shape_keeps_its_vertices_when_history_has_lost_them(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    roads = live.collection()
    [road] = live.add(roads, line(A[0], B[0], C[0], ballast="x" * 1_100_000))
    layer = qgis_layer(live, roads)
    layer.call("PATCH", f"/items/{road}", 204, json={"geometry": line(A[0], CUT)["geometry"]})
    outlast_window(live)
    piece = live.item(roads, draw(layer, line(*rounded([[9.1, 47.05], C[0]], 1e6))))
    assert piece["geometry"]["coordinates"][-1] == C[0]


@pytest.mark.parametrize("piece", [[CUT, B[0], C[0]], [[9.1, 47.05], C[0]]])
def test_a_late_piece_keeps_its_vertices_whatever_was_reshaped_since(make_cluster, tmp_path, piece):
    live = Service(make_cluster(nodes=1).url)
    roads = live.collection()
    start = [9.1, 47.07]
    road, *others = live.add(roads, line(A[0], B[0], C[0]), *[line(start, [9.2, 47.07])] * 42)
    layer = qgis_layer(live, roads)
    for id in [*others[:2], road, *others[2:]]:
        reshape(live, roads, layer, id, *([A[0], CUT] if id == road else [start, [9.3, 47.07]]))
    reshape(live, roads, layer, road, [8, 47], CUT)
    outlast_window(live)
    assert live.item(roads, draw(layer, line(*rounded(piece, 1e6))))["geometry"]["coordinates"] == piece
    varde("backup", "--url", live.url, tmp_path / "backup")
    varde("backup", "verify", tmp_path / "backup")


def test_a_vertex_that_may_be_one_of_several_is_refused_and_can_be_moved_there(live, roads):
    live.add(roads, line(*A, *B, *C))
    layer = qgis_layer(live, roads)
    assert "Move it aside" in layer.post("/items", line(*rounded([[8, 46], B[1]], 1e6)), 409)["detail"]
    assert reshape(live, roads, layer, draw(layer, line([8, 46], [9, 46])), [8, 46], B[1]) == [[8, 46], B[1]]


def test_text_is_json_only_in_a_field_that_has_such_values(live):
    roads = live.collection(schema={"properties": {"declared": {"type": ["array", "null"]}}})
    [road] = live.add(roads, point(1, 1, refs=[1], tags={"a": 1}, name="x", big=2**63))
    sent = {"refs": "[2, 3]", "tags": '{"b": null}', "declared": "[]", "name": "[4]", "big": "7"}
    patch(qgis_layer(live, roads), road, **sent)
    expected = {"refs": [2, 3], "tags": {"b": None}, "declared": [], "name": "[4]", "big": 7}
    assert live.item(roads, road)["properties"] == expected


@pytest.mark.parametrize("field", ["code", "a b&å"])
def test_digits_in_a_field_with_numbers_and_text_need_the_users_word(live, roads, field):
    [road, _] = live.add(roads, point(1, 1, **{field: 2}), point(2, 2, **{field: "A"}))
    layer = qgis_layer(live, roads)
    plain, copy, other = (point(x, 9, **{field: value}) for x, value in enumerate(["B", "2", "3"]))
    assert [save(layer, plain, copy) for _ in range(2)] == [409, 409]
    as_numbers, as_text = re.findall(r"http\S+", layer.post("/items", copy, 409)["detail"])
    for link, features in ((as_numbers, [plain, copy]), (as_text, [other])):
        assert all("save again" in requests.get(link).text for _ in range(2))
        assert save(layer, *features) == 201
    requests.get(as_numbers)
    patch(layer, road, **{field: "4"})
    stored = [one["properties"][field] for one in live.features(roads)]
    assert sorted(stored, key=str) == [2, "3", 4, "A", "B"]
    assert save(qgis_layer(live, roads), point(7, 7, **{field: "2"})) == 409


def test_a_layer_from_before_a_restore_saves_nothing(make_cluster, tmp_path):
    source, target = (Service(make_cluster(nodes=1).url) for _ in range(2))
    roads = source.collection()
    [road] = source.add(roads, point(1, 1, lanes=1))
    layer = qgis_layer(source, roads)
    layer.get("")
    varde("backup", "--url", source.url, tmp_path / "early")
    patch(layer, road, lanes=2)
    varde("backup", "--url", source.url, tmp_path / "with-notes")
    varde("restore", "--url", target.url, tmp_path / "early")
    patch(client(layer.url.replace(source.url, target.url), QGIS), road, 412, lanes=3)
    patch(qgis_layer(target, roads), road, lanes=3)
