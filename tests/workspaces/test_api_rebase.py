"""A rebase drops only what somebody chose to drop. Merges are compared with a model that knows only paths."""

import copy
import random

import pytest
from service import delete, insert, line, point, update

OBJECT = "an object"


def paths(value, path=()):
    """Every place in a feature, with what stands there."""
    if not isinstance(value, dict) or path == ("geometry",):
        return {path: value}
    found = {path: OBJECT}
    for key, inner in value.items():
        found |= paths(inner, (*path, key))
    return found


def replay(base, mine, theirs):
    """Their version after each of my changes has been made to it."""
    if mine == base or None in (mine, theirs):
        return theirs if mine == base else mine
    was, now, result = paths(base), paths(mine), paths(theirs)

    def clear(path):
        for gone in [other for other in result if other[: len(path)] == path]:
            del result[gone]

    for path in was.keys() - now.keys():
        clear(path)
    for path, value in now.items():
        if path in was and was[path] == value:
            continue
        for place in (path[:depth] for depth in range(len(path) + 1)):
            if now[place] != OBJECT or result.get(place) != OBJECT:
                clear(place)
                result[place] = now[place]
    objects = {(): {}}
    for path in sorted(result, key=len)[1:]:
        objects[path[:-1]][path[-1]] = objects[path] = {} if result[path] == OBJECT else result[path]
    return objects[()]


def draw_value(rng, depth=0):
    if depth < 2 and rng.random() < 0.45:
        return {key: draw_value(rng, depth + 1) for key in rng.sample(["a", "b", "c/~", 'd"'], 3)}
    return rng.choice([2, 3, 4.5, "x", "y", False, [2, {"k": 3, "l": 4}], []])


def draw_edit(rng, base):
    if rng.random() < 0.07:
        return None
    edited = copy.deepcopy(base)
    for _ in range(rng.randrange(3)):
        if rng.random() < 0.2:
            edited["geometry"] = point(rng.randrange(3), 1)["geometry"]
            continue
        parent = edited["properties"]
        while (inner := [one for one in parent.values() if isinstance(one, dict)]) and rng.random() < 0.6:
            parent = rng.choice(inner)
        key = rng.choice([*parent, "new"])
        parent[key] = draw_value(rng)
        if rng.random() < 0.3:
            del parent[key]
    return edited


def respell(rng, value):
    """The same value, as another JSON library might send it."""
    if isinstance(value, dict):
        return {key: respell(rng, value[key]) for key in rng.sample(list(value), len(value))}
    if isinstance(value, list):
        return [respell(rng, one) for one in value]
    return float(value) if type(value) is int else value


def merge_patch(old, new):
    if not isinstance(old, dict) or not isinstance(new, dict):
        return new
    changed = {key: merge_patch(old.get(key), new[key]) for key in new if old.get(key) != new[key]}
    return dict.fromkeys(old.keys() - new.keys()) | changed


def writes_for(rng, roads, id, base, wanted):
    if wanted is None:
        return [delete(roads, id)]
    whole = {"type": "Feature", "id": id, **respell(rng, wanted)}
    patch = {"properties": merge_patch(base["properties"], wanted["properties"])}
    if wanted["geometry"] != base["geometry"]:
        patch["geometry"] = wanted["geometry"]
    return rng.choice(
        [
            [{"op": "replace", "collection": roads, "id": id, "feature": whole}],
            [{"op": "upsert", "collection": roads, "feature": whole}],
            [delete(roads, id), insert(roads, whole)],
            [{**update(roads, id), "patch": patch}],
            [
                update(roads, id, passing=1),
                {**update(roads, id), "patch": patch},
                update(roads, id, passing=None),
            ],
        ]
    )


def content(feature):
    return feature and {part: feature[part] for part in ("geometry", "properties")}


@pytest.mark.parametrize("seed", range(4))
def test_random_edits_merge_as_the_model_does(live, seed):
    rng = random.Random(seed)
    roads = live.collection(ids="client")
    base = {id: content(point(0, 1, **{key: draw_value(rng) for key in "abc"})) for id in range(500)}
    live.add(roads, *({"type": "Feature", "id": id, **one} for id, one in base.items()))
    edit = live.workspace()
    if seed % 2:
        edit.search(roads)
    mine, theirs = ({id: draw_edit(rng, one) for id, one in base.items()} for _ in "12")
    for service, side in ((edit, mine), (live, theirs)):
        service.commit(*(write for id in base for write in writes_for(rng, roads, id, base[id], side[id])))
    expected = {id: replay(base[id], mine[id], theirs[id]) for id in base}
    contested = {id for id in base if expected[id] != replay(base[id], theirs[id], mine[id])}

    listing = edit.get("/conflicts")
    assert all(content(clash["merged"]) == expected[clash["id"]] for clash in listing["conflicts"])
    assert {clash["id"] for clash in listing["conflicts"] if clash["contested"]} == contested
    refusal = edit.post("/rebase", {"upTo": listing["upTo"], "others": "merge"}, 409)
    assert {clash["id"] for clash in refusal["conflicts"]} == contested

    answers = {id: rng.choice(["mine", "theirs"]) for id in sorted(contested)}
    resolve = [{"collection": roads, "id": id, "keep": keep} for id, keep in answers.items()]
    others = "merge" if seed < 2 else "mine"
    edit.post("/rebase", {"upTo": refusal["upTo"], "resolve": resolve, "others": others})
    edit.post("/commit")
    expected |= {id: theirs[id] for id, keep in answers.items() if keep == "theirs"}
    landed = {one["id"]: content(one) for one in live.features(roads)}
    assert landed == {id: one for id, one in expected.items() if one}


def test_a_clash_points_to_what_is_contested(live):
    roads = live.collection(ids="client")
    live.add(roads, {**point(1, 1, tags={"a/b": 1, "c": 1}), "id": "both"}, {**point(1, 1), "id": "gone"})
    edit = live.workspace()
    for service, number in ((edit, 2), (live, 3)):
        patch = point(number, 1, tags={"a/b": number, "c": 0})
        twin = {**point(1, 1, **{"lanes": number, f"only{number}": True}), "id": "twin"}
        service.commit({**update(roads, "both"), "patch": patch}, insert(roads, twin))
    edit.commit(update(roads, "gone", lanes=1))
    live.commit(delete(roads, "gone"))
    clashes = {clash["id"]: clash for clash in edit.get("/conflicts")["conflicts"]}
    assert {id: clash["contested"] for id, clash in clashes.items()} == {
        "both": ["/geometry", "/properties/tags/a~1b"],
        "gone": [""],
        "twin": ["/properties/lanes"],
    }
    assert clashes["twin"]["merged"]["properties"] == {"lanes": 2, "only2": True, "only3": True}


def test_null_for_an_absent_field_is_no_change(live, roads):
    [road] = live.add(roads, point(1, 1, lanes=1))
    edit = live.workspace()
    edit.commit(
        {"op": "replace", "collection": roads, "id": road, "feature": point(1, 1, lanes=2, name=None)}
    )
    live.commit(update(roads, road, name="new"))
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "merge"})
    edit.post("/commit")
    assert live.item(roads, road)["properties"] == {"lanes": 2, "name": "new"}


def test_the_hold_recipe_keeps_a_split_and_a_new_name(live, roads):
    [road] = live.add(roads, line((0, 0), (2, 0), name="old"))
    edit = live.workspace()
    edit.search(roads, bbox="0,0,2,2")
    shorter, rest = line((0, 0), (1, 0), name="old"), line((1, 0), (2, 0), name="old")
    edit.commit({"op": "replace", "collection": roads, "id": road, "feature": shorter}, insert(roads, rest))
    live.commit(update(roads, road, name="new"))
    edit.post("/hold")
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "merge"})
    edit.post("/commit")
    assert content(live.item(roads, road)) == content(line((0, 0), (1, 0), name="new"))


@pytest.mark.parametrize("first", ["GET", "PATCH", "PUT"])
@pytest.mark.parametrize("late", ["PATCH", "PUT", "DELETE"])
def test_theirs_does_not_drop_a_write_made_after_the_listing(live, roads, first, late):
    road, other = live.add(roads, point(1, 1, lanes=1), point(2, 2, lanes=1))
    item = f"/collections/{roads}/items/{road}"
    edit = live.workspace()
    assert edit.call(first, item, None, json=None if first == "GET" else point(1, 1, lanes=2)).ok
    live.commit(update(roads, road, lanes=3))
    old = edit.get("/conflicts")
    edit.call(late, item, 204, json=None if late == "DELETE" else point(1, 1, lanes=4))
    refusal = edit.post("/rebase", {"upTo": old["upTo"], "others": "theirs"}, 409)
    [clash] = refusal["conflicts"]
    assert content(clash["mine"]) == (None if late == "DELETE" else content(point(1, 1, lanes=4)))

    edit.commit(update(roads, other, lanes=5))
    edit.post("/rebase", {"upTo": refusal["upTo"], "others": "theirs"})
    assert [edit.item(roads, id)["properties"]["lanes"] for id in (road, other)] == [3, 5]


def test_a_clash_can_be_settled_by_hand_before_it_is_answered(live, roads):
    [road] = live.add(roads, point(1, 1, name="a", lanes=1))
    edit = live.workspace()
    edit.item(roads, road)
    live.commit(update(roads, road, name="b", lanes=2))
    up_to = edit.get("/conflicts")["upTo"]
    edit.commit(update(roads, road, name="a and b"))
    edit.post("/rebase", {"upTo": up_to, "others": "merge"}, 409)
    edit.post("/rebase", {"upTo": up_to, "others": "mine"})
    assert edit.item(roads, road)["properties"] == {"name": "a and b", "lanes": 2}
