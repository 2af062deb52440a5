"""A road network with splits, joints and references, and unfinished work on it, goes on from a release."""

import json

import pytest
from backup.test_archive import archived, start
from cluster import varde
from service import Service, delete, insert, line, point, update
from tablet import Tablet

from upgrade.test_kept_archives import destination

ROADS = ("fixed", "checked", "exported", "drafted", "joined", "away", "side")


def stretch(road, begin, end):
    """The roads are 100 m long, and follow each other. The last branches off after the first."""
    if road == "side":
        return line((500100, 6600000 + begin), (500100, 6600000 + end))["geometry"]
    west = 500000 + 100 * ROADS.index(road)
    return line((west + begin, 6600000), (west + end, 6600000))["geometry"]


def road(name, geometry):
    return {"type": "Feature", "id": name, "geometry": geometry, "properties": {"name": name, "speed": 80}}


def reshape(name, geometry):
    return {"op": "update", "collection": "roads", "id": name, "patch": {"geometry": geometry}}


def write(where, *writes, status=200):
    return where.commit(*writes, status=status, headers={"Content-Crs": "stored"})


def split(name):
    return reshape(name, stretch(name, 0, 60)), insert("roads", road(f"{name} east", stretch(name, 60, 100)))


def network(scene):
    live = Service(scene.start(3).url)
    live.collection(id="roads", ids="client", storageCrs="EPSG:25833", enforce=True, joints=["roads"])
    references = {"road": {"collection": "roads", "onDelete": "cascade"}}
    live.collection(id="signs", ids="client", references=references)
    write(live, *(insert("roads", road(name, stretch(name, 0, 100))) for name in ROADS))
    live.add("signs", *({**point(15, 59.5, road=name), "id": name} for name in ROADS))
    start(live, destination(scene))

    fix, draft = live.workspace(name="fix"), live.workspace(name="draft")
    write(fix, update("roads", "fixed", speed=30))
    write(draft, *split("drafted"))
    write(draft, delete("roads", "side"))
    varde("checkout", "--url", live.url, "--collection", "roads", scene.folder / "roads.gpkg")
    Tablet(None, scene.folder / "roads.gpkg", "roads").change("checked", speed=30)
    varde("export", "--url", live.url, "--collection", "roads", scene.folder / "roads.geojson")

    write(live, *split("fixed"), *split("checked"), *split("exported"))
    write(live, update("roads", "drafted", speed=30))
    last = write(live, reshape("joined", stretch("joined", 0, 200)), delete("roads", "away"))["commit"]
    archived(live, last)
    varde("backup", "--url", live.url, scene.folder / "backup")
    return {
        "workspaces": [each.url.removeprefix(live.url) for each in (fix, draft)],
        "features": {name: live.features(name) for name in ("roads", "signs")},
    }


@pytest.fixture(params=["0.6.0"])
def scene(request, kept):
    return kept(network, request.param)


@pytest.fixture(params=["upgraded", "backup", "archive"])
def live(request, scene, make_cluster):
    if request.param == "upgraded":
        destination(scene)
        return Service(scene.upgraded().url)
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, scene.folder / request.param)
    return restored


def speeds(live, name):
    return [live.item("roads", each)["properties"]["speed"] for each in (name, f"{name} east")]


def test_it_opens_whole_with_its_rules(scene, live):
    assert {name: live.features(name) for name in ("roads", "signs")} == scene.facts["features"]
    assert live.item("signs", "away")["properties"] == {"road": "joined"}
    torn = write(live, reshape("side", stretch("side", 1, 100)), status=422)
    assert {each["rule"] for each in torn["violations"]} == {"joints"}
    live.commit(insert("signs", {**point(15, 59.5, road="away"), "id": "orphan"}), status=422)


def test_its_workspaces_are_asked_about_the_splits_and_land(scene, live):
    for path in scene.facts["workspaces"]:
        edit = Service(live.url + path)
        refusal = edit.post("/commit", status=409)
        (clash,) = refusal["conflicts"]
        assert [piece["id"] for piece in clash["pieces"]] == [f"{clash['id']} east"]
        assert clash["pieces"][0]["contested"] == ["/properties/speed"]  # That release's ties may be guesses.
        edit.post("/rebase", {"upTo": refusal["upTo"], "others": "mine"})
        # Where the deleted road ended, a colleague's pieces have since come to end.
        torn = edit.get("/violations")["violations"]
        assert [each["id"] for each in torn] in ([], ["side"])
        edit.post("/commit", headers={"Varde-Parts": torn[0]["junction"]["token"]} if torn else {})
    assert speeds(live, "fixed") == speeds(live, "drafted") == [30, 80]
    assert "side" not in live.ids("roads") + live.ids("signs")


def test_no_piece_lacks_the_fix_of_its_checkout_unasked(scene, live):
    done = varde("sync", "--url", live.url, scene.folder / "roads.gpkg", check=False)
    assert done.returncode == 0 or "clash" in done.stdout + done.stderr
    assert speeds(live, "checked") == ([80, 80] if done.returncode else [30, 30])


def test_no_piece_lacks_the_fix_of_its_export_unasked(scene, live):
    exported = json.loads((path := scene.folder / "roads.geojson").read_text())
    (edited,) = (each for each in exported["features"] if each["id"] == "exported")
    edited["properties"]["speed"] = 30
    path.write_text(json.dumps(exported))
    done = varde("import", "--url", live.url, "--collection", "roads", "--upsert", path, check=False)
    assert done.returncode == 0 or "clash" in done.stdout + done.stderr
    assert speeds(live, "exported") == ([80, 80] if done.returncode else [30, 30])
