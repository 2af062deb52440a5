"""No change goes ahead with a body, a member or a parameter that it would ignore."""

import re

import pytest
from service import insert, point

from api.test_api_transactions import binary_commit, binary_page

UTM = {"type": "name", "properties": {"name": "EPSG:25833"}}


def test_a_commit_with_a_body_does_not_land(live, roads):
    edit = live.workspace()
    edit.add(roads, point(1, 1))
    for body in ('{"dryRun": true}', "dryRun=true", "[]", "false"):
        assert edit.call("POST", "/commit", 400, data=body).json()["code"] == "invalid"
    assert not live.ids(roads)
    for body in ("{}", " { }\n", "null", ""):
        edit.call("POST", "/commit", 200, data=body)
    assert len(live.ids(roads)) == 1


def test_every_change_refuses_what_it_does_not_know(live, roads):
    [road], edit = live.add(roads, point(1, 1)), live.workspace()
    pin = live.post("/snapshots", {}, 201)
    names = {"collectionId": roads, "featureId": road, "snapshotId": pin["id"], "nodeId": "1"}
    names["workspaceId"] = edit.get("")["id"]
    changes = [
        (method.upper(), re.sub(r"{(\w+)}", lambda found: names.get(found[1], pin["snapshot"]), path))
        for path, methods in live.get("/api")["paths"].items()
        for method in methods.keys() - {"get"}
    ]
    assert len(changes) > 40
    for method, path in changes:
        assert "dryRun" in live.call(method, path + "?dryRun=true", 400).text
        body = {"dryRun": True, **(point(2, 2, lanes=1) if "/items" in path else {})}
        needs_tls = method == "PUT" and path.startswith(("/accounts", "/issuer"))
        detail = live.call(method, path, 422 if needs_tls else 400, json=body).json()["detail"]
        assert re.search("dryRun|no body|not in version|inside and beside|--tls", detail), (method, path)


@pytest.mark.parametrize(
    "stray",
    [
        {"propertes": {"lanes": 2}},
        {"crs": UTM},
        {"geometry": {"type": "Point", "coordinates": [2, 2], "crs": UTM}},
        {"geometry": {"type": "Point", "coordinates": [2, 2], "radius": 5}},
    ],
)
def test_a_feature_with_a_member_that_would_be_lost_is_refused(live, roads, stray):
    [road] = live.add(roads, point(1, 1, lanes=1))
    items, sent = f"/collections/{roads}/items", {**point(2, 2), **stray}
    live.commit(insert(roads, sent), status=400)
    for method, path in (("POST", items), ("PUT", f"{items}/{road}"), ("PATCH", f"{items}/{road}")):
        live.call(method, path, 400, json=sent)
    [found] = live.features(roads, near="1,1", etags="true")
    assert found["properties"] == {"lanes": 1}
    for read in (found, live.item(roads, road)):
        live.call("PUT", f"{items}/{road}", 204, json={**read, "bbox": [1, 1, 1, 1]})


def test_a_binary_write_takes_only_the_fields_of_its_op(live, roads):
    live.add(roads, point(1, 1, lanes=1))
    [stored] = binary_page(live, roads)["features"]
    binary_commit(live, 400, 0, roads, stored, target=stored)
    binary_commit(live, 400, 1, roads, stored, target=stored, properties=b'{"lanes": 2}')
    binary_commit(live, 400, 2, roads, stored, target=stored)
    binary_commit(live, 400, 3, roads, stored, target=stored)
