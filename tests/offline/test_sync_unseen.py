"""An edit lands once, and never over a change that its author has not seen."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import VARDE, wait_until
from service import Service, delete, line, point, update
from staff import Staff
from tablet import Tablet, by_name, client

from .test_sync_files import needs_qgis
from .test_sync_interrupted import is_killed
from .test_sync_protocol import change, push


def clashes_of(tablet, **options):
    with pytest.raises(client.Conflict) as refusal:
        tablet.sync(**options)
    return {clash.mine.properties["name"]: sorted(clash.contested) for clash in refusal.value.clashes}


def test_no_row_goes_and_no_type_changes_beneath_a_program_that_is_editing(live, roads, tablet):
    old = by_name(live, roads)
    live.commit(update(roads, old["a"]["id"], lanes=3), delete(roads, old["b"]["id"]))
    live.add(roads, line((1, 1), (2, 2), name="fits"), line((1, 1), (2, 2), name="wider", state=5))
    with tablet.being_edited():
        done = tablet.sync()
        tablet.sql("UPDATE LAYER SET lanes = 2 WHERE name IN ('a', 'b')")
        tablet.sql("UPDATE LAYER SET state = '13' WHERE name = 'c'")
    assert clashes_of(tablet) == {"a": ["/properties/lanes"], "b": [""]}
    assert (done.received, done.waiting) == (2, 2)
    assert tablet.sync("theirs").waiting == 0 and by_name(live, roads)["c"]["properties"]["state"] == "13"
    assert {name for (name,) in tablet.sql("SELECT name FROM LAYER")} == {*"acde", "fits", "wider"}


def test_an_answer_brings_in_only_its_fields_while_a_program_is_editing(live, roads, tablet):
    tablet.change("a", lanes=2)
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=3, state="paved"))
    with tablet.being_edited():
        assert tablet.sync("mine").sent == 1
        tablet.sql("UPDATE LAYER SET state = 'worn' WHERE name = 'a'")
    assert clashes_of(tablet) == {"a": ["/properties/state"]}


@needs_qgis
def test_an_unsaved_edit_in_qgis_clashes(live, roads, tablet):
    old = by_name(live, roads)
    live.commit(update(roads, old["a"]["id"], lanes=3), update(roads, old["b"]["id"], state=5))
    sync = f"subprocess.check_output({[str(VARDE), 'sync', '--url', live.url, str(tablet.path)]}, env={{}})"
    tablet.in_qgis(f"import subprocess; change('a', 'lanes', 2); {sync}; change('c', 'state', '13')")
    assert clashes_of(tablet) == {"a": ["/properties/lanes"]}
    tablet.sync("theirs")
    assert by_name(live, roads)["c"]["properties"]["state"] == "13"


def test_an_answer_holds_only_for_the_clash_that_was_listed(live, roads, tablet):
    a, b = (by_name(live, roads)[name]["id"] for name in "ab")
    one, both = {(roads, a): "mine"}, {(roads, a): "mine", (roads, b): "mine"}
    tablet.sql("UPDATE LAYER SET lanes = 2")
    live.commit(update(roads, a, lanes=3), update(roads, b, lanes=3, state="paved"))
    assert set(clashes_of(tablet)) == {"a", "b"}
    assert set(clashes_of(tablet, answers=one)) == {"b"}
    live.commit(update(roads, a, lanes=4))
    tablet.change("b", state="worn")
    assert set(clashes_of(tablet, answers=both)) == {"a", "b"}
    assert tablet.sync(answers=both).sent == 5


def test_a_sync_rests_on_the_edits_that_the_map_had_already(live, roads):
    a, b = live.add(roads, point(1, 1, name="a", open=False), point(2, 2, name="b", open=False))
    holder = live.workspace()
    holder.item(roads, b)
    holder.call("POST", "/hold", None).raise_for_status()
    edits = change(roads, a, "open", True, False), change(roads, b, "open", False, True)
    with ThreadPoolExecutor(1) as pool:
        pushed = pool.submit(push, Service(live.url), *edits)
        time.sleep(0.5)
        live.commit(update(roads, a, open=True))
        holder.call("DELETE", "", 204)
    then = live.features(roads, snapshot=pushed.result()["commit"])
    assert {one["id"]: one["properties"]["open"] for one in then} == {a: False, b: True}


def test_a_workspace_rests_on_the_edits_that_its_base_had_already(live, roads):
    a, b = live.add(roads, point(1, 1, n=1), point(2, 2, n=1))
    workspace = live.workspace()
    live.commit(update(roads, a, n=2))
    push(workspace, change(roads, a, "n", 2, 1), change(roads, b, "n", 1, 4))
    workspace.call("POST", "/commit", 409)


@pytest.mark.parametrize("in_workspace", [False, True])
def test_very_many_edits_that_the_map_has_already_are_no_clashes(live, roads, in_workspace):
    ids = live.add(roads, *(point(1, 1, n=min(n, 1)) for n in range(10_100)))
    target = live.workspace() if in_workspace else live
    push(target, *(change(roads, id, "n", 0, 1) for id in ids))
    if in_workspace:
        target.post("/commit")
    assert live.item(roads, ids[0])["properties"]["n"] == 1


def test_a_repeat_gets_its_first_result_after_a_collection_or_workspace_has_gone(live, roads, tablet):
    tablet.change("a", lanes=2)
    assert is_killed(tablet, "reply")
    workspace, edit = live.workspace(), change(roads, by_name(live, roads)["b"]["id"], "lanes", 1, 2)
    first = push(workspace, edit, key="k")
    workspace.post("/commit")
    assert push(workspace, edit, key="k") == first
    live.call("DELETE", f"/collections/{roads}", 204)
    with pytest.raises(client.VardeError, match="edits landed at"):
        tablet.sync()


def test_a_refused_sync_never_lands_in_a_successor(live):
    roads = live.collection(ids="client")
    live.call("DELETE", f"/collections/{roads}", 204)
    edit = {"collection": roads, "id": "new", "mine": point(1, 1)}
    push(live, edit, status=404, key="k")
    wait_until(lambda: live.call("POST", "/collections", None, json={"id": roads, "ids": "client"}).ok)
    assert push(live, edit, status=404, key="k")["final"] and not live.features(roads)


@pytest.fixture
def staff(make_cluster):
    return Staff(make_cluster(nodes=1, tls=True))


def tablet_of(person, path):
    roads = person.collection()
    person.add(roads, point(1, 1, name="a", lanes=1))
    db = client.Client(person.url, token=person.secret, ca_file=person.authority)
    return roads, Tablet(db, path / "d.gpkg", roads).check_out()


def test_a_batch_outlasts_a_loss_of_rights_between_its_tries(staff, tmp_path, monkeypatch):
    roads, tablet = tablet_of(staff.root, tmp_path)
    staff.root.call("PUT", "/groups/crew", 204, json={"role": "editor"})
    crew = staff.hire("member", groups=["crew"])
    tablet.db = client.Client(crew.url, token=crew.secret, ca_file=crew.authority)
    tablet.change("a", lanes=2)
    attempt, replies = client.transport.Transport._try, []

    def lose_first(transport, url, method, *more):
        reply = attempt(transport, url, method, *more)
        if method == "POST":
            replies.append(reply)
            if len(replies) == 1:
                staff.root.call("PUT", "/groups/crew", 204, json={"role": "editor", "collections": ["other"]})
                wait_until(lambda: not crew.call("GET", f"/collections/{roads}", None).ok)
                raise client.OutcomeUnknown("outcome-unknown", "lost")
        return reply

    with monkeypatch.context() as patch, pytest.raises(client.OutcomeUnknown):
        patch.setattr(client.transport.Transport, "_try", lose_first)
        tablet.sync()
    assert replies[1].status == 404 and "WWW-Authenticate" in replies[1].headers
    staff.root.call("PUT", "/groups/crew", 204, json={"role": "editor"})
    staff.root.commit(update(roads, by_name(staff.root, roads)["a"]["id"], lanes=1))
    tablet.sync()
    assert by_name(staff.root, roads)["a"]["properties"]["lanes"] == 1


def test_an_edit_that_was_taken_back_does_not_land_when_approved(staff, tmp_path):
    roads, tablet = tablet_of(staff.kari, tmp_path)
    tablet.db.require_approval(roads)
    tablet.change("a", lanes=2)
    root = f"/workspaces/{tablet.sync().workspace}"
    tablet.change("a", lanes=1)
    staff.ola.post(f"{root}/approval", {"shown": staff.ola.get(f"{root}/changes")["shown"]})
    assert tablet.sync().sent == 0 and by_name(staff.kari, roads)["a"]["properties"]["lanes"] == 1
    assert tablet.db.workspaces() == []


def test_a_wrong_reviewer_can_be_corrected(staff, tmp_path):
    roads, tablet = tablet_of(staff.kari, tmp_path)
    tablet.db.require_approval(roads)
    tablet.change("a", lanes=2)
    with pytest.raises(client.VardeError, match="olla"):
        tablet.sync(reviewers=["olla"])
    assert tablet.sync(reviewers=["ola"]).workspace


@pytest.mark.parametrize("east", [182, -178])
def test_edits_across_the_antimeridian_land_when_approved(staff, tmp_path, east):
    roads, tablet = tablet_of(staff.kari, tmp_path)
    staff.kari.add(roads, point(178, -17, name="west", lanes=1), point(-179, -17, name="east", lanes=1))
    tablet.db.require_approval(roads)
    fiji = Tablet(tablet.db, tmp_path / "fiji.gpkg", roads).check_out((176, -20, east, -15))
    fiji.sql("UPDATE LAYER SET lanes = 2")
    root = f"/workspaces/{fiji.sync().workspace}"
    staff.ola.post(f"{root}/approval", {"shown": staff.ola.get(f"{root}/changes")["shown"]})
    assert fiji.sync().sent == 2
