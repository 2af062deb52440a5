"""Searching, paging, and the single-feature routes."""

import json
import random
from urllib.parse import quote

import pytest
from service import Service, delete, feature, insert, line, next_link, point, update

RING = [[0, 0], [4, 0], [4, 4], [0, 4], [0, 0]]
HOLE = [[1, 1], [1, 3], [3, 3], [3, 1], [1, 1]]
GEOMETRIES = [
    None,
    {"type": "Point", "coordinates": [10.123456789012345, 0.1 + 0.2, -12.5]},
    {"type": "MultiPoint", "coordinates": [[-180, -90], [180, 90]]},
    {"type": "LineString", "coordinates": [[5e-324, 1, 100], [2, 3, 101.25]]},
    {"type": "MultiLineString", "coordinates": [[[0, 1], [2, 3]], [[4, 5], [6, 7]]]},
    {"type": "Polygon", "coordinates": [RING, HOLE]},
    {"type": "MultiPolygon", "coordinates": [[RING[::-1]], [HOLE]]},
    {"type": "GeometryCollection", "geometries": [{"type": "Point", "coordinates": [1, 2]}]},
    {"type": "MultiPoint", "coordinates": []},
]


@pytest.mark.parametrize("geometry", GEOMETRIES)
def test_features_come_back_unchanged(live, roads, geometry):
    properties = {
        "big": 2**63 - 1,
        "low": -(2**63),
        "real": 0.1,
        "name": 'Å "\n\U0001f5fa',
        "more": {"a": [None, True]},
    }
    [made] = live.add(roads, feature(geometry, **properties))
    for found in (live.item(roads, made), *live.features(roads)):
        assert (found["id"], found["geometry"], found["properties"]) == (made, geometry, properties)


def test_search_is_exact_and_closed(live, roads):
    _, _, touching, _ = live.add(
        roads,
        feature({"type": "Polygon", "coordinates": [RING, HOLE]}),
        line((0, 2.9), (2.9, 5)),
        point(2.5, 2.5),
        feature(None),
    )
    assert live.ids(roads, bbox="1.5,1.5,2.5,2.5") == [touching]
    assert live.ids(roads, bbox="2.5,2.5,2.5,2.5") == [touching]
    assert len(live.ids(roads)) == 4


def test_filter_and_properties(live, roads):
    _, wide = live.add(roads, point(1, 1, lanes=1, name="a"), point(1, 1, lanes=4, name="b & c"))
    assert live.ids(roads, filter="lanes >= 2 AND name = 'b & c'") == [wide]
    for fields, expected in [("name", {"name": "b & c"}), ("", {}), ("lanes,absent", {"lanes": 4})]:
        [found] = live.features(roads, filter="lanes = 4", properties=fields)
        assert found["properties"] == expected and found["geometry"]
        assert live.item(roads, wide, properties=fields)["properties"] == expected


def test_a_property_with_a_comma_in_its_name_can_be_chosen(live, roads):
    live.add(roads, point(1, 1, **{"a,b": 1, "a": 2, "c": 3}))
    assert live.features(roads, properties='["a,b", "c"]')[0]["properties"] == {"a,b": 1, "c": 3}
    live.get(f"/collections/{roads}/items", 400, properties='["a,b", 1]')


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_withdrawn_write_gives_its_result_or_never_applies(live, roads, in_workspace):
    place = live.workspace() if in_workspace else live

    def send(key, status, **more):
        headers = {"Idempotency-Key": key + roads, **more}
        return place.post(f"/collections/{roads}/items", point(1, 1), status, headers=headers)

    withdraw = {"Varde-Withdraw": "true"}
    stored = send("arrived", 201)
    assert send("arrived", 201, **withdraw) == stored
    send("late", 412, **withdraw)
    send("late", 412)
    assert place.ids(roads) == [stored["id"]]


def test_pages_are_one_snapshot_at_any_node(cluster, live, roads):
    draw = random.Random(1).uniform
    made = live.add(
        roads, *(line((draw(-9, 9), draw(-9, 9)), (draw(-9, 9), draw(-9, 9))) for _ in range(1500))
    )
    page = live.search(roads, bbox="-10,-10,10,10", limit=97)
    snapshot, seen, victims = page["snapshot"], [], list(made)
    for turn in range(100):
        assert page["snapshot"] == snapshot and 0 < len(page["features"]) == page["numberReturned"] <= 97
        seen += [found["id"] for found in page["features"]]
        if not (link := next_link(page)):
            break
        live.commit(
            delete(roads, victims.pop()), *(insert(roads, point(draw(-9, 9), draw(-9, 9))) for _ in range(50))
        )
        page = live.get(cluster.nodes[turn % 3].url + link[link.index("/collections") :])
    assert sorted(seen) == sorted(made)


def test_limit(live, roads):
    live.add(roads, *(point(1, 1) for _ in range(12)))
    assert len(live.get(f"/collections/{roads}/items")["features"]) == 10
    assert next_link(live.search(roads, limit=12)) is None
    assert live.search(roads, limit=10**12)["numberMatched"] == 12


def test_next_link_keeps_the_filter_as_text(live, roads):
    made = live.add(roads, *(point(x, 1, name="a&b=c #+%Å") for x in range(3)), point(9, 1, name="a"))
    assert live.ids(roads, filter="name = 'a&b=c #+%Å'", limit=1) == sorted(made[:3])


def test_cursor_belongs_to_its_search(live, roads):
    live.add(roads, point(1, 1), point(2, 2))
    link = next_link(live.search(roads, bbox="0,0,3,3", limit=1))
    live.get(link.replace("bbox=0", "bbox=-1"), 400)
    live.get(link[:-8], 400)


def test_item_life_cycle(live, roads):
    posted = live.call("POST", f"/collections/{roads}/items", 201, json=point(1, 2, lanes=1, name="a"))
    url = posted.headers["Location"]
    assert url == f"{live.url}/collections/{roads}/items/{posted.json()['id']}"
    assert live.call("GET", url, 200).headers["ETag"] == posted.headers["ETag"]

    live.call("PATCH", url, 204, json={"properties": {"lanes": 2, "name": None}})
    live.call("PATCH", url, 204, json={"speed": 50})
    live.call("PATCH", url, 204, json={"geometry": point(-100, -50)["geometry"]})
    found = live.get(url)
    assert (found["properties"], found["geometry"]["coordinates"]) == ({"lanes": 2, "speed": 50}, [-100, -50])

    live.call("PATCH", url, 204, json={**found, "properties": {"lanes": 3}})
    assert live.get(url)["properties"] == {"lanes": 3, "speed": 50}

    live.call("PUT", url, 204, json=point(3, 4, name="b"))
    assert live.get(url)["properties"] == {"name": "b"}
    live.call("DELETE", url, 204)
    assert live.call("GET", url, 404).headers["Varde-Receipt"]
    for method, body in [("PUT", point(1, 1)), ("PATCH", {"lanes": 1}), ("DELETE", None)]:
        live.call(method, url, 404, json=body)
        live.call(method, url, 412, json=body, headers={"If-Match": "*"})
    assert live.ids(roads) == []


@pytest.mark.parametrize("in_workspace", [False, True])
def test_if_match(live, roads, in_workspace):
    [made] = live.add(roads, point(1, 1, lanes=1))
    service = live.workspace() if in_workspace else live
    url = f"/collections/{roads}/items/{made}"
    first = service.call("GET", url, 200).headers["ETag"]
    second = service.call("PATCH", url, 204, json={"lanes": 2}, headers={"If-Match": first}).headers["ETag"]
    assert first != second == service.call("GET", url, 200).headers["ETag"]
    for stale in (first, f"W/{second}", '"junk"'):
        assert service.call("DELETE", url, 412, headers={"If-Match": stale}).json()["code"] == "stale"
    service.commit({**delete(roads, made), "ifMatch": first}, status=412)
    service.call("DELETE", url, 204, headers={"If-Match": f"{first}, {second}"})


@pytest.mark.parametrize("in_workspace", [False, True])
@pytest.mark.parametrize("method", ["PUT", "PATCH", "DELETE"])
def test_if_none_match(live, roads, in_workspace, method):
    [made] = live.add(roads, point(1, 1, lanes=1))
    service = live.workspace() if in_workspace else live
    url, body = f"/collections/{roads}/items/{made}", None if method == "DELETE" else point(2, 2, lanes=2)
    tag = service.call("GET", url, 200).headers["ETag"]
    for ruled_out in ("*", tag, f'"other", W/{tag}'):
        service.call(method, url, 412, json=body, headers={"If-None-Match": ruled_out, "If-Match": tag})
    service.call(
        method, url, 400, json=body, headers={"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}
    )
    assert service.call("GET", url, 200).headers["ETag"] == tag
    service.call(method, url, 204, json=body, headers={"If-None-Match": '"other"'})


def test_no_write_ignores_a_condition(live, roads):
    edit = live.workspace()
    edit.add(roads, point(1, 1))
    for service, method, path, body in [
        (live, "PATCH", f"/collections/{roads}", {"title": "changed"}),
        (live, "POST", "/transactions", {"writes": [insert(roads, point(1, 1))]}),
        (live, "PATCH", "/cluster/settings", {"replicas": 1}),
        (edit, "POST", "/commit", None),
        (edit, "DELETE", "", None),
    ]:
        for condition in ({"If-Match": '"0000000000000001"'}, {"If-None-Match": "*"}):
            assert "cannot be met" in service.call(method, path, 412, json=body, headers=condition).text
    items = f"/collections/{roads}/items"
    live.post(items, point(1, 1), 412, headers={"If-Match": '"0000000000000001"'})
    assert live.ids(roads) == [] and live.get(f"/collections/{roads}").get("title") != "changed"
    live.post(items, point(1, 1), 201, headers={"If-None-Match": "*"})
    live.call("PATCH", f"/collections/{roads}", 200, json={"title": "changed"}, headers={"If-Match": "*"})


@pytest.mark.parametrize("key", ["id", "crs", "bbox", "links", "type"])
def test_a_flat_patch_is_applied_or_refused(live, key):
    roads = live.collection(ids="client")
    moved = {"geometry": point(2, 2)["geometry"]}
    for value in ("new", "road", 5, [1, 2, 3, 4], {"name": "x"}, None):
        for others in ({}, {"lanes": 2}, moved):
            live.commit(
                {"op": "upsert", "collection": roads, "feature": {**point(1, 1, **{key: 0}), "id": "road"}}
            )
            reply = live.call("PATCH", f"/collections/{roads}/items/road", None, json={key: value, **others})
            assert live.item(roads, "road")["properties"].get(key) == (value if reply.ok else 0)
            assert reply.ok or (
                'inside "properties"' in reply.json()["detail"] and (key == "id" or others == moved)
            )


def test_an_id_cannot_be_changed(live):
    roads = live.collection(ids="client")
    live.add(roads, {**point(1, 1, lanes=1), "id": 7})
    for method, status in (("PUT", 422), ("PATCH", 400)):
        url = f"/collections/{roads}/items/7"
        assert "id cannot be" in live.call(method, url, status, json={**point(1, 1), "id": 8}).text
        live.call(method, url, 204, json={**point(1, 1), "id": "7"})
    assert live.ids(roads) == [7]


def test_qgis_is_given_ids_that_it_can_append_to_a_url(live):
    roads = live.collection(ids="client")
    plain = ["B", "way/123", "å b+c", 7]
    names = ["B#1", "B?", "B/", "B%231", "%42", "x/../B", "/B", *plain]
    live.add(roads, *({**point(1, 1, name=name, tags={"a": 1, "b": 1}), "id": name} for name in names))
    qgis = Service(live.url)
    qgis.http.headers["User-Agent"] = "Mozilla/5.0 QGIS/34400/Debian"
    shown = {one["properties"]["name"]: one["id"] for one in qgis.features(roads)}
    assert [shown[name] for name in plain] == plain
    for done, name in enumerate(names, 1):
        url = f"/collections/{roads}/items/{shown[name]}"
        qgis.call("PATCH", url, 204, json={"properties": {"tags": {"a": None}}}, headers={"If-Match": "*"})
        assert qgis.get(url)["properties"] == {"name": name, "tags": {"a": None}}
        qgis.call("DELETE", url, 204, headers={"If-Match": "*"})
        assert {one["id"] for one in live.features(roads)} == set(names[done:])


@pytest.mark.parametrize("name", [7, -(2**63), "7", "way/12?a=b#c d+%", "Tromsø\r\nX: y", '"'])
def test_client_chosen_ids(live, name):
    roads = live.collection(ids="client")
    url = live.call("POST", f"/collections/{roads}/items", 201, json={**point(1, 1), "id": name}).headers[
        "Location"
    ]
    assert url.endswith("/items/" + quote(str(name), safe=""))
    live.call("PUT", url, 204, json=point(-100, 50, lanes=2))
    assert live.commit(update(roads, name, lanes=3))["ids"] == [name]
    assert live.get(url)["id"] == name and live.ids(roads) == [name]
    for same in (name, str(name)):
        assert live.commit(insert(roads, {**point(9, 9), "id": same}), status=409)["code"] == "exists"
    live.call("DELETE", url, 204)
    assert live.add(roads, {**point(2, 2), "id": name}) == [name]


def test_missing_client_id(live):
    roads = live.collection(ids="client")
    assert '"id"' in live.commit(insert(roads, point(1, 1)), status=422)["detail"]
    # GIS clients send none, so Part 4's POST makes one up.
    posts = [
        live.post(f"/collections/{roads}/items", point(1, 1), 201, headers={"Idempotency-Key": "k"})
        for _ in "12"
    ]
    assert posts[0] == posts[1] and live.ids(roads) == [posts[0]["id"]]


def test_collection_names_stay_text(live):
    reply = live.call("POST", "/collections", 201, json={"id": "veier_på:2027", "title": '<"Veier">'})
    assert reply.headers["Location"].endswith("/collections/veier_p%C3%A5%3A2027")
    assert live.get(reply.headers["Location"])["title"] == '<"Veier">'
    assert live.post("/collections", {"id": "veier_på:2027"}, 409)["code"] == "exists"


def test_every_node_sees_a_new_collection_and_commit(cluster):
    nodes = [Service(node.url) for node in cluster.nodes]
    for turn in range(9):
        roads = nodes[turn % 3].collection()
        made = nodes[(turn + 1) % 3].add(roads, point(turn * 30 - 120, 1))
        assert nodes[(turn + 2) % 3].ids(roads) == made


def test_bodies_as_editors_save_them(live, roads):
    text = "\ufeff" + json.dumps({**point(1, 1, name="Å"), "bbox": [1, 1, 1, 1]}, indent=2).replace(
        "\n", "\r\n"
    )
    live.call("POST", f"/collections/{roads}/items", 201, data=text.encode())
    assert [found["properties"] for found in live.features(roads)] == [{"name": "Å"}]


def test_head_has_no_body(live, roads):
    head = live.call("HEAD", f"/collections/{roads}/items", 200)
    assert head.headers["Content-Type"] == "application/geo+json" and head.content == b""
    assert live.ids(roads) == []


@pytest.mark.parametrize("places", [1, 7, 1000])
def test_a_search_of_many_megabytes_finds_each_feature_once(live, roads, places):
    draw = random.Random(places)
    spots = [(draw.uniform(0, 1), draw.uniform(0, 1)) for _ in range(places)]
    sizes = [draw.choice([0, 500, 50_000]) for _ in range(400)]
    made = live.add(roads, *(point(*draw.choice(spots), text="x" * size) for size in sizes))
    for limit in (10_000, 90):
        found = live.features(roads, bbox="0,0,1,1", limit=limit)
        assert sorted(each["id"] for each in found) == sorted(made)
