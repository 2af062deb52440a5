"""A rebase stores what its listing showed, also where references tie one clash to another."""

import pytest
from bulk.test_bulk import load
from pieces.test_ways import Direct, InExport, Track
from service import delete, insert, point, update
from staff import Staff

from fields.test_filled import SCHEMA, change
from fields.test_references import Signs


def named(id, **values):
    return point(1, 1, **values) | {"id": id}


class Town:
    """The roads A and B. The sign s refers to A."""

    def __init__(self, live, on_delete="cascade"):
        self.live, self.roads = live, live.collection(ids="client", historySeconds=3600)
        self.signs = Signs(live, self.roads, on_delete, ids="client", historySeconds=3600).name
        live.add(self.roads, named("A", speed=80), named("B", speed=80))
        live.add(self.signs, named("s", road="A", text="80"))

    def values(self, place=None):
        features = (place or self.live).features(self.signs, track="false")
        return {one["id"]: values_of(one) for one in features}


def values_of(feature):
    return feature and {name: value for name, value in feature["properties"].items() if value is not None}


def clashes_of(edit):
    listing = edit.get("/conflicts")
    return listing["upTo"], {one["id"]: one for one in listing["conflicts"]}


def rebase(edit, status=200, **answers):
    up_to, clashes = clashes_of(edit)
    resolve = [
        {"collection": clashes[id]["collection"], "id": id, "keep": one} for id, one in answers.items()
    ]
    edit.post("/rebase", {"upTo": up_to, "resolve": resolve}, status)


def test_a_sign_that_went_with_my_own_road_does_not_delete_a_colleagues_of_its_id(live):
    town, edit = Town(live), live.workspace()
    edit.commit(insert(town.roads, named("sketch")), insert(town.signs, named("t", road="sketch")))
    edit.commit(delete(town.roads, "sketch"), update(town.roads, "B", speed=60))
    live.add(town.signs, named("t", road="B"))
    assert values_of(clashes_of(edit)[1]["t"]["merged"]) == {"road": "B"}
    rebase(edit, t="merge")
    assert [one["id"] for one in edit.get("/changes")["changes"]] == ["B"]
    edit.post("/commit")
    assert town.values()["t"] == {"road": "B"}


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
@pytest.mark.parametrize("for_road", ["mine", "theirs"])
@pytest.mark.parametrize("i_delete", [True, False])
def test_a_signs_clash_shows_its_result_for_each_answer_about_its_road(live, on_delete, for_road, i_delete):
    town, edit = Town(live, on_delete), live.workspace()
    edit.features(town.signs)
    if i_delete:
        edit.commit(update(town.signs, "s", height=2))
        edit.commit(delete(town.roads, "A"))
        live.commit(update(town.roads, "A", speed=30), update(town.signs, "s", text="30"))
    else:
        edit.commit(update(town.roads, "A", speed=30))
        live.commit(delete(town.roads, "A"))
    sign = clashes_of(edit)[1]["s"]
    assert sign["dependsOn"] == [{"collection": town.roads, "id": "A"}]
    assert sign["merged"] != sign["mergedOtherwise"]
    rebase(edit, A=for_road, s="mine")
    edit.post("/commit")
    assert town.values().get("s") == values_of(sign["merged" if for_road == "mine" else "mergedOtherwise"])


def test_merge_does_not_let_a_sign_that_comes_back_overwrite_a_colleagues(live):
    town, edit = Town(live), live.workspace()
    edit.add(town.signs, named("t", road="A", text="yield"))
    edit.commit(delete(town.roads, "A"))
    live.commit(update(town.roads, "A", speed=30), insert(town.signs, named("t", road="A", text="stop")))
    assert clashes_of(edit)[1]["t"]["contested"] == ["/properties/text"]
    rebase(edit, 409, A="theirs", t="merge")
    rebase(edit, A="theirs", t="theirs")
    assert town.values(edit)["t"]["text"] == "stop"


def test_a_road_lists_all_that_comes_back_with_it(live):
    town = Town(live)
    plates = Signs(live, town.signs, "cascade", ids="client", historySeconds=3600).name
    live.add(plates, *(named(number, road="s") for number in range(120)))
    edit = live.workspace()
    edit.commit(update(town.roads, "A", speed=30))
    live.commit(delete(town.roads, "A"))
    [road] = clashes_of(edit)[1].values()
    assert (len(road["related"]), road["moreRelated"]) == (100, 21)
    rebase(edit, A="mine")
    stored = {(one["collection"], one["id"]): one["mine"] for one in edit.get("/changes")["changes"]}
    assert len(stored) == 122
    assert all(stored[one["collection"], one["id"]] == one["merged"] for one in road["related"])


def test_an_approval_covers_no_deletion_that_it_did_not_show(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    town, edit = Town(staff.root), staff.kari.workspace(reviewers=["ola"])
    town.live.add(town.signs, named("t", road="B"))
    change(town.live, town.signs, requireApproval=True)
    edit.commit(insert(town.roads, named("sketch")), insert(town.signs, named("t", road="sketch")))
    edit.commit(delete(town.roads, "sketch"), update(town.roads, "B", speed=60))
    listing = staff.ola.visit(edit).get("/changes")
    assert [one["id"] for one in listing["changes"]] == ["B"]
    staff.ola.visit(edit).post("/approval", {"shown": listing["shown"]})
    rebase(edit, t="merge")
    assert edit.get("/changes")["changes"] == listing["changes"]
    edit.post("/commit")
    assert town.values()["t"] == {"road": "B"}


def test_a_write_that_changed_nothing_stays_unlisted_beside_generated_fields(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection(ids="client", schema=SCHEMA)
    staff.root.add(roads, named("A", speed=80))
    edit = staff.kari.workspace()
    edit.commit(update(roads, "A", speed=80))
    staff.per.commit(update(roads, "A", speed=30))
    rebase(edit, A="merge")
    assert edit.get("/changes")["changes"] == []


def test_an_import_names_the_piece_that_overwrite_deletes(cluster, tmp_path):
    track = Track(cluster)
    me = InExport(track, tmp_path)
    me.edit(0, ((None, 5), {}))
    Direct(track).split(6)
    piece = track.at(6)["id"]
    assert piece in load(cluster, track.name, me.path, "--upsert", check=False).stderr
    assert f'deletes "{piece}"' in load(cluster, track.name, me.path, "--upsert", "--overwrite").stderr
    assert track.state() == [(0, 5, 50)]


def test_what_lands_after_the_listing_does_not_change_what_comes_back(live):
    town = Town(live)
    cascade = {"collection": town.roads, "onDelete": "cascade"}
    turns = live.collection(ids="client", historySeconds=3600, references={"from": cascade, "to": cascade})
    live.add(turns, named("turn", **{"from": "A", "to": "B"}))
    edit = live.workspace()
    edit.commit(update(town.roads, "A", speed=30))
    live.commit(delete(town.roads, "A"))
    up_to, clashes = clashes_of(edit)
    assert "turn" in [one["id"] for one in clashes["A"]["related"]]
    live.commit(delete(town.roads, "B"))
    edit.post("/rebase", {"upTo": up_to, "others": "mine"})
    assert "turn" in [one["id"] for one in edit.get("/changes")["changes"]]


def test_a_cascade_lapses_if_a_colleague_has_given_the_key_to_another_road(live):
    roads = live.collection(ids="client", indexes=[{"fields": ["no"], "unique": True}])
    signs = Signs(live, roads, "cascade", "no")
    live.add(roads, named("old", no=1))
    live.add(signs.name, point(1, 1, road=1))
    edit = live.workspace()
    edit.commit(delete(roads, "old"))
    live.commit(delete(roads, "old"), insert(roads, named("new", no=1)))
    rebase(edit, old="merge")
    edit.post("/commit")
    assert signs.roads() == [1]
