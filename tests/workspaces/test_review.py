"""Listing a workspace's changes, and letting others look."""

import json
import random
import sys

import pytest
from cluster import ROOT
from service import Service, delete, feature, insert, line, move, next_link, point, update
from staff import Staff

sys.path.insert(0, str(ROOT / "clients/python"))
import varde


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(tls=True, shard_features=500))


def changes(edit, **parameters):
    return [change for page in edit.pages("/changes", **parameters) for change in page["changes"]]


def by_id(listed):
    found = {(change["collection"], change["id"]): change for change in listed}
    assert len(found) == len(listed)
    return found


def contents(service, collections):
    return {(name, one["id"]): one for name in collections for one in service.features(name)}


def differences(before, after):
    found = {}
    for key in before.keys() | after.keys():
        base, mine = before.get(key), after.get(key)
        change = "inserted" if not base else "updated" if mine else "deleted"
        if base != mine:
            found[key] = {"collection": key[0], "id": key[1], "change": change, "base": base, "mine": mine}
    return found


def test_the_listing_is_the_difference_from_the_base_at_any_page_size(live):
    rng = random.Random(1)
    roads, parcels = live.collection(), live.collection(ids="client")

    def place():
        return rng.uniform(-170, 170), rng.uniform(-80, 80)

    def draw():
        return rng.choice(
            [point(*place(), n=1), point(5, 5, n=1), line(place(), place(), n=1), feature(None, n=1)]
        )

    river = line(*((x / 40, (x % 7) * 10 + x / 1e5) for x in range(-6000, 6000)), n=1)
    known = [(roads, id) for id in live.add(roads, river, *(draw() for _ in range(1200)))]
    known += [(parcels, id) for id in live.add(parcels, *({**draw(), "id": n} for n in range(600)))]
    before = contents(live, [roads, parcels])
    edit = live.workspace()
    assert edit.get("/changes")["changes"] == []

    edit.commit(update(*known.pop(0), n=2))
    known += [(roads, id) for id in edit.add(roads, *(draw() for _ in range(200)))]
    known += [(parcels, id) for id in edit.add(parcels, *({**draw(), "id": f"new/{n}"} for n in range(200)))]
    rng.shuffle(known)
    edit.commit(
        *(update(*key, n=2) for key in known[:600]),
        *(move(*key, *place()) for key in known[400:800]),
        *(update(*key, n=1) for key in known[300:500] + known[1000:1200]),
        *(delete(*key) for key in known[700:1000]),
    )
    live.commit(*(update(*key, later=True) for key in list(before)[:300]))
    live.add(roads, point(1, 1))

    dependencies = edit.get("/dependencies")
    listings = [changes(edit, limit=limit) for limit in (7, 100, 10000)]
    assert edit.get("/dependencies") == dependencies
    assert listings[0] == listings[1] == listings[2]
    assert by_id(listings[0]) == differences(before, contents(edit, [roads, parcels]))
    assert {change["change"] for change in listings[0]} == {"inserted", "updated", "deleted"}


def test_pages_show_one_state_while_the_owner_writes(cluster, live, roads):
    edit = live.workspace()
    made = edit.add(roads, *(point(n, n, n=1) for n in range(20)))
    whole = changes(edit)
    first = edit.get("/changes", limit=5)
    edit.commit(*(delete(roads, id) for id in made[10:]), *(update(roads, id, n=2) for id in made[:10]))
    edit.add(roads, point(30, 30))
    elsewhere = Service(cluster.nodes[1].url)
    rest = [
        one for page in elsewhere.pages(next_link(first).removeprefix(live.url)) for one in page["changes"]
    ]
    assert first["changes"] + rest == whole
    assert len(changes(edit)) == 11


def test_a_listing_outlasts_only_a_rebase_that_leaves_the_changes_alone(live, roads):
    ids = live.add(roads, *(point(n, n, a=1, b=1) for n in range(4)))
    edit = live.workspace()
    edit.commit(*(update(roads, id, a=2) for id in ids[:3]))
    whole, first = changes(edit), edit.get("/changes", limit=1)

    def rebase_over(id):
        live.commit(update(roads, id, b=2))
        edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})

    rebase_over(ids[3])
    assert edit.get(next_link(first))["changes"] == whole[1:2]
    rebase_over(ids[0])
    assert "list its changes again" in edit.get(next_link(first), 410)["detail"]
    merged = by_id(changes(edit))[roads, ids[0]]
    assert (merged["base"]["properties"], merged["mine"]["properties"]) == (
        {"a": 1, "b": 2},
        {"a": 2, "b": 2},
    )


def test_a_few_changes_among_many_idle_writes_are_found(live):
    parcels = live.collection(ids="client")
    features = [{**point(n / 1e3, 1, n=n), "id": n} for n in range(25_000)]
    live.add(parcels, *features)
    for n in (0, 12_345, 24_999):
        features[n]["properties"]["n"] = -1
    edit = live.workspace()
    edit.commit(*({"op": "upsert", "collection": parcels, "feature": one} for one in features))
    assert sorted(change["id"] for change in changes(edit)) == [0, 12_345, 24_999]


def test_changes_follow_crs_and_refuse_bad_requests(live, roads):
    edit, other = live.workspace(), live.workspace()
    edit.add(roads, point(15, 60), point(16, 60))
    listed = changes(edit, crs="EPSG:25833", limit=1)
    assert [round(one["mine"]["geometry"]["coordinates"][0], -3) for one in listed] == [500_000, 556_000]
    cursor = next_link(edit.get("/changes", limit=1)).split("cursor=")[1]
    assert "another workspace" in other.get("/changes", 400, cursor=cursor)["detail"]
    for wrong in ({"cursor": "x"}, {"limit": 0}, {"crs": "nonsense"}, {"since": "0"}):
        edit.get("/changes", 400, **wrong)
    edit.post("/commit")
    assert "committed" in edit.get("/changes", 404)["detail"]


def test_only_those_whom_the_owner_names_may_look(staff):
    roads = staff.kari.collection()
    edit = staff.kari.workspace(reviewers=["guest"])
    edit.add(roads, point(1, 1))

    def lookers():
        found = []
        for name in ("ola", "per", "guest"):
            person = getattr(staff, name)
            paths = ["", "/changes", "/conflicts", "/dependencies", f"/collections/{roads}/items"]
            (status,) = {person.visit(edit).call("GET", path, None).status_code for path in paths}
            listed = edit.id in [one["id"] for one in person.get("/workspaces")["workspaces"]]
            assert (status, listed) in [(200, True), (403, False)]
            found += [name] * listed
        return found

    def share(*names, status=200):
        return edit.call("PATCH", "", status, json={"reviewers": names}).json()

    assert lookers() == ["guest"]
    assert share("per", "ola")["reviewers"] == ["ola", "per"]
    assert lookers() == ["ola", "per"]
    assert "no account 'olla'" in share("olla", status=404)["detail"]
    share("*")
    assert lookers() == ["ola", "per", "guest"]
    share()
    assert lookers() == []


def test_a_reviewer_changes_nothing_and_adds_no_dependency(staff):
    roads = staff.kari.collection()
    (road,) = staff.kari.add(roads, point(1, 1, lanes=1))
    edit = staff.kari.workspace(reviewers=["ola", "root"])
    edit.add(roads, point(2, 2))
    for reviewer in (staff.ola.visit(edit), staff.root.visit(edit)):
        page = reviewer.search(roads, track="true")
        assert len(page["features"]) == 2 and reviewer.item(roads, road)
        reviewer.commit(reads=[page["receipt"]], status=403)
        reviewer.commit(insert(roads, point(3, 3)), status=403)
    ola = staff.ola.visit(edit)
    for method, path, body in [
        ("POST", "/commit", None),
        ("POST", "/hold", None),
        ("DELETE", "/hold", None),
        ("POST", "/rebase", {"upTo": ola.get("/conflicts")["upTo"]}),
        ("DELETE", "/dependencies", None),
        ("PATCH", "", {"reviewers": ["*"]}),
        ("DELETE", "", None),
    ]:
        assert "belongs to kari" in ola.call(method, path, 403, json=body).json()["detail"]

    assert edit.get("/dependencies")["dependencies"] == [] and len(changes(edit)) == 1
    staff.per.commit(update(roads, road, lanes=2))
    edit.post("/commit")


def test_review_from_the_command_line(staff):
    roads = staff.kari.collection(ids="client")
    staff.kari.add(roads, *({**point(n, n, lanes=1, name="A"), "id": n} for n in (1, 2)))
    track = [f"--track-collections={roads}", "--track-fields=lanes,name", "--track-area=-1,0,5,5"]
    id = staff.kari.run("workspace", "open", "Vaduz", *track).stdout.strip()
    edit = staff.kari.visit(Service(f"/{id}"))
    assert edit.get("")["track"] == {
        "collections": [roads],
        "fields": ["lanes", "name"],
        "area": [-1, 0, 5, 5],
    }
    edit.commit(update(roads, 1, lanes=2, name=None, lit=True), move(roads, 1, 0, 0), delete(roads, 2))
    edit.add(roads, {**point(3, 3, lanes=4), "id": "new\x1b"})

    assert "belongs to kari" in staff.ola.run("workspace", "changes", id, check=False).stderr
    staff.kari.run("workspace", "share", id, "ola", "per")
    assert f'{id}  "Vaduz"  kari' in staff.ola.run("workspace", "list").stdout
    assert sorted(staff.ola.run("workspace", "changes", id).stdout.splitlines()) == [
        f'{roads}/"new\\u001b" was inserted: {{"lanes":4}}',
        f'{roads}/1 was updated: geometry, "lanes" 1 -> 2, "lit" null -> true, "name" "A" -> null',
        f'{roads}/2 was deleted: {{"lanes":1,"name":"A"}}',
    ]
    lines = staff.ola.run("workspace", "changes", id, "--json").stdout.splitlines()
    assert list(map(json.loads, lines)) == changes(edit)
    staff.kari.run("workspace", "share", id, "--nobody")
    assert edit.get("")["reviewers"] == []

    id = staff.kari.run("workspace", "open", "Shapes", "--track-no-fields", "--reviewers=*").stdout.strip()
    described = staff.ola.get(f"/workspaces/{id}")
    assert (described["track"], described["reviewers"]) == ({"fields": []}, ["*"])


def test_review_from_python(staff):
    roads = staff.kari.collection()
    (road,) = staff.kari.add(roads, point(1, 1, lanes=1))
    kari, ola = (
        varde.Client(one.url, token=one.secret, ca_file=one.authority) for one in (staff.kari, staff.ola)
    )
    edit = kari.open_workspace("Wider")
    edit.transact(lambda tx: tx.update(roads, road, {"lanes": 2}))
    edit.transact(lambda tx: [tx.insert(roads, None, {"n": n}) for n in range(1500)])
    with pytest.raises(varde.VardeError, match="belongs to kari"):
        ola.workspace(edit.id)
    edit.share("ola")
    assert ola.workspace(edit.id).owner == "kari"
    listed = ola.workspace(edit.id).changes()
    (wider,) = (one for one in listed if one.change == "updated")
    assert (wider.id, wider.base.properties, wider.mine.properties) == (road, {"lanes": 1}, {"lanes": 2})
    assert sorted(one.mine.properties["n"] for one in listed if one.base is None) == list(range(1500))
