"""A sync does what its user said: with named answers, with a waiting workspace, and with small edits."""

import pytest
from cluster import varde
from service import insert, line, point, update
from tablet import Tablet, by_name, client

from . import test_sync_unseen
from .test_sync_unseen import clashes_of, tablet_of

staff = test_sync_unseen.staff


@pytest.mark.parametrize(("named", "rest"), [("mine", "theirs"), ("theirs", "mine")])
def test_an_outdated_answer_does_not_become_that_for_the_rest(live, roads, tablet, named, rest):
    a = by_name(live, roads)["a"]["id"]
    tablet.change("a", lanes=2)
    live.commit(update(roads, a, lanes=3))
    clashes_of(tablet)
    live.commit(update(roads, a, state="paved"))
    assert set(clashes_of(tablet, keep=rest, answers={(roads, a): named})) == {"a"}
    tablet.sync(rest, answers={(roads, a): named})
    assert live.item(roads, a)["properties"]["lanes"] == (2 if named == "mine" else 3)


def test_dropped_edits_do_not_land_when_their_clashes_have_gone(live, roads, tablet):
    a, b = (by_name(live, roads)[name]["id"] for name in "ab")
    answers = {(roads, a): "theirs", (roads, b): "theirs"}
    tablet.remove("a")
    tablet.sql("UPDATE LAYER SET lanes = 2, state = 'worn' WHERE name IN ('b', 'c')")
    live.commit(update(roads, a, lanes=3), update(roads, b, lanes=3))
    with pytest.raises(client.Conflict):
        tablet.sync()
    live.commit(update(roads, a, lanes=1), update(roads, b, lanes=2))
    assert [tablet.sync(answers=answers).sent for _ in range(2)] == [1, 0]
    assert [by_name(live, roads)[name]["properties"]["state"] for name in "abc"] == ["old", "old", "worn"]
    tablet.assert_equals(live, bbox="0,0,10,10")
    tablet.change("b", state="later")
    with pytest.raises(client.VardeError, match="no clash"):
        tablet.sync(answers=answers)
    assert tablet.sync().sent == 1


def waiting_tablet(staff, folder, **options):
    roads, tablet = tablet_of(staff.kari, folder)
    tablet.db.require_approval(roads)
    tablet.change("a", lanes=2)
    return roads, tablet, tablet.sync(**options).workspace


def approve(person, id):
    person.post(f"/workspaces/{id}/approval", {"shown": person.get(f"/workspaces/{id}/changes")["shown"]})


def test_work_in_a_waiting_workspace_is_not_discarded(staff, tmp_path):
    roads, tablet, id = waiting_tablet(staff, tmp_path)
    staff.kari.post(f"/workspaces/{id}/transactions", {"writes": [insert(roads, point(2, 2, name="there"))]})
    tablet.change("a", lanes=3)
    with pytest.raises(client.VardeError, match=f"{id}.*someone has worked in it"):
        tablet.sync()
    tablet.change("a", lanes=2)
    tablet.change(None, "POINT(3 3)", name="further")
    assert tablet.sync().workspace == id
    for _ in range(2):
        approve(staff.ola, id)
        id = tablet.sync().workspace
    assert id is None and set(by_name(staff.kari, roads)) == {"a", "there", "further"}


def test_a_rebase_of_a_waiting_workspace_is_no_work_in_it(staff, tmp_path):
    roads, tablet, id = waiting_tablet(staff, tmp_path)
    root, theirs = (
        f"/workspaces/{id}",
        staff.ola.post("/workspaces", {"name": "x", "reviewers": ["*"]}, status=201)["id"],
    )
    paving = update(roads, by_name(staff.kari, roads)["a"]["id"], state="paved")
    staff.ola.post(f"/workspaces/{theirs}/transactions", {"writes": [paving]})
    approve(staff.per, theirs)
    staff.ola.post(f"/workspaces/{theirs}/commit")
    staff.kari.post(
        f"{root}/rebase", {"upTo": staff.kari.get(f"{root}/conflicts")["upTo"], "others": "merge"}
    )
    tablet.change("a", lanes=3)
    approve(staff.ola, tablet.sync().workspace)
    tablet.sync()
    assert by_name(staff.kari, roads)["a"]["properties"].items() >= {"lanes": 3, "state": "paved"}.items()


def test_further_edits_keep_the_reviewers(staff, tmp_path):
    _, tablet, _ = waiting_tablet(staff, tmp_path, reviewers=["per"])
    tablet.change(None, "POINT(3 3)", name="further")
    assert staff.kari.get(f"/workspaces/{tablet.sync().workspace}")["reviewers"] == ["per"]


def test_the_next_shift_is_told_who_can_land_the_approved_edits(staff, tmp_path):
    roads, tablet, id = waiting_tablet(staff, tmp_path)
    approve(staff.per, id)
    tablet.change(None, "POINT(3 3)", name="further")
    assert f"only kari or an admin can commit the workspace {id}" in staff.ola.run("sync", tablet.path).stdout
    staff.kari.post(f"/workspaces/{id}/commit")
    assert "Waiting for approval: 1 edit" in staff.ola.run("sync", tablet.path).stdout
    assert by_name(staff.kari, roads)["a"]["properties"]["lanes"] == 2


def test_text_can_be_mended_to_a_number(live, roads, tmp_path):
    live.add(roads, point(1, 1, name="a", lanes=1), point(1, 1, name="b", lanes="2"))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    tablet.change("b", lanes="2")
    assert tablet.sync().sent == 1 and by_name(live, roads)["b"]["properties"]["lanes"] == 2


@pytest.mark.parametrize("is_whole_layer", [False, True])
def test_heights_can_be_removed(live, roads, tmp_path, is_whole_layer):
    live.add(roads, line((9, 47, -9999), (10, 47, -9999), name="a"))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    if is_whole_layer:
        tablet.sql("UPDATE gpkg_geometry_columns SET z = 0")
    tablet.change("a", "LINESTRING(9 47,10 47)")
    tablet.sync()
    assert by_name(live, roads)["a"]["geometry"]["coordinates"][0] == [9, 47, *[-9999] * is_whole_layer]


def test_an_import_of_a_checkout_keeps_its_types(live, roads, tmp_path):
    values = [[1, 2], {"a": 1}, 2, "2", "E6"]
    live.add(roads, *(point(1, 1, name=f"{n}", odd=value) for n, value in enumerate(values)))
    client.Client(live.url).checkout(path := tmp_path / "d.gpkg", roads)
    assert "a checkout" in varde("import", "--url", live.url, "--collection", roads, "--upsert", path).stderr
    assert [one["properties"]["odd"] for _, one in sorted(by_name(live, roads).items())] == values


def test_a_clash_is_in_the_clients_coordinates(live, tmp_path):
    wells = live.collection(storageCrs="EPSG:25833")
    [id] = live.add(wells, point(15, 60, name="a", depth=1))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", wells).check_out()
    tablet.change("a", depth=2)
    live.commit(update(wells, id, depth=3))
    assert "500000" in varde("sync", "--url", live.url, "--json", tablet.path, check=False).stdout
    seen = []
    tablet.sync(lambda clash: seen.append(clash.theirs.geometry["coordinates"]) or "mine")
    assert seen == [pytest.approx([15, 60])]
    assert live.item(wells, id)["geometry"]["coordinates"] == pytest.approx([15, 60])
