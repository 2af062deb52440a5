"""No deletion, split or new reference spoils what its writer has not seen."""

import json

import pytest
from bulk.test_bulk import load
from bulk.test_bulk_formats import export
from cluster import varde
from pieces.test_ways import Direct, InCheckout, InExport, InWorkspace, Track
from service import delete, insert, point, update
from staff import Staff
from tablet import Tablet, client

from fields.test_as_listed import Town, named
from fields.test_filled import SCHEMA, change
from fields.test_given_up import answer
from fields.test_references import Signs

WORK = {
    "added": lambda signs: insert(signs, named("t", road="A")),
    "edited": lambda signs: update(signs, "s", text="50"),
    "moved": lambda signs: update(signs, "u", road="A"),
}
CONCERNED = {"added": "t", "edited": "s", "moved": "u"}
RACES = [("cascade", work) for work in WORK] + [("clear", "added"), ("clear", "moved")]


def town_of(live, on_delete="cascade"):
    town = Town(live, on_delete)
    live.add(town.signs, named("u", road="B"))
    return town


def without_a(town, path, db=None):
    tablet = Tablet(db or client.Client(town.live.url), path / "town.gpkg", town.roads).check_out()
    tablet.sql("DELETE FROM LAYER WHERE varde_id = 'A'")
    return tablet


def refusal_of(tablet, **options):
    with pytest.raises(client.Conflict) as refusal:
        tablet.sync(**options)
    [clash] = refusal.value.clashes
    assert clash.contested
    return clash.id, sorted(one.id for one in clash.pieces if one.is_related)


def on_a(town):
    return sorted(id for id, values in town.values().items() if values.get("road") == "A")


@pytest.mark.parametrize(("on_delete", "work"), RACES)
@pytest.mark.parametrize("keep", ["mine", "theirs"])
def test_a_sync_asks_about_a_colleagues_sign(live, tmp_path, on_delete, work, keep):
    town = town_of(live, on_delete)
    tablet = without_a(town, tmp_path)
    live.commit(WORK[work](town.signs))
    before = on_a(town)
    assert refusal_of(tablet) == ("A", [CONCERNED[work]])
    assert on_a(town) == before
    tablet.sync(answers={(town.roads, "A"): keep})
    assert on_a(town) == ([] if keep == "mine" else before)
    tablet.assert_equals(live)


def test_an_answer_covers_only_the_signs_that_were_listed(live, tmp_path):
    town = town_of(live)
    tablet = without_a(town, tmp_path)
    live.commit(WORK["added"](town.signs))
    refusal_of(tablet)
    live.commit(WORK["moved"](town.signs))
    assert refusal_of(tablet, answers={(town.roads, "A"): "mine"}) == ("A", ["t", "u"])

    def answer_while_another_comes(clash):
        if "v" not in town.values():
            live.add(town.signs, named("v", road="A"))
            return "mine"
        return "merge"

    assert refusal_of(tablet, keep=answer_while_another_comes) == ("A", ["v"])
    assert on_a(town) == ["s", "t", "u", "v"]


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
def test_a_sync_that_has_seen_every_reference_lands_at_once(live, tmp_path, on_delete):
    town = town_of(live, on_delete)
    tablet = without_a(town, tmp_path)
    live.commit(update(town.signs, "u" if on_delete == "cascade" else "s", text="50"))
    tablet.sync()
    assert on_a(town) == []


def test_the_command_names_a_plate_on_a_sign_and_takes_an_answer(live, tmp_path):
    town = town_of(live)
    plates = Signs(live, town.signs, "cascade", ids="client").name
    tablet = without_a(town, tmp_path)
    live.add(plates, named("p", road="s"))
    refused = varde("sync", tablet.path, "--url", live.url, check=False)
    assert refused.returncode == 1 and f"deletes {plates}/p" in refused.stdout
    varde("sync", tablet.path, "--url", live.url, "--mine", f"{town.roads}/A")
    assert live.features(plates) == []


def test_a_sync_through_an_approval_asks_too(make_cluster, tmp_path):
    staff = Staff(make_cluster(nodes=1, tls=True))
    town, kari = town_of(staff.root), staff.kari
    change(town.live, town.roads, requireApproval=True)
    tablet = without_a(town, tmp_path, client.Client(kari.url, token=kari.secret, ca_file=kari.authority))
    town.live.commit(WORK["added"](town.signs))
    assert refusal_of(tablet) == ("A", ["t"])
    waiting = tablet.sync(answers={(town.roads, "A"): "mine"}).workspace
    changes = kari.get(f"/workspaces/{waiting}/changes")["changes"]
    assert sorted(one["id"] for one in changes) == ["A", "s", "t"]


@pytest.mark.parametrize("answered_by", ["seen", "etag"])
def test_an_app_that_sends_no_varde_seen_is_dated_by_its_holdings(live, answered_by):
    town = town_of(live)
    resume = live.get("/sync", collections=town.roads)["resume"]
    road = live.get(f"/collections/{town.roads}/items/A")
    live.commit(WORK["added"](town.signs))
    edit = {"collection": town.roads, "id": "A", "was": {key: road[key] for key in named("A")}}

    def sync(key, status):
        target = f"/sync?collections={town.roads}&have=2:{resume}"
        data = json.dumps({"edits": [edit]})
        return live.call("POST", target, status, data=data, headers={"Idempotency-Key": key}).json()

    [clash] = sync("first", 409)["conflicts"]
    assert [(one["id"], one["merged"]) for one in clash["related"]] == [("t", None)]
    edit[answered_by] = clash[answered_by]  # A client of 0.6.0 knows only the ETag.
    live.commit(WORK["moved"](town.signs))
    [clash] = sync("second", 409)["conflicts"]
    assert [one["id"] for one in clash["related"]] == ["u"]
    edit[answered_by] = clash[answered_by]
    sync("third", 200)


@pytest.mark.parametrize("on_delete", ["cascade", "clear"])
def test_mine_shows_the_sign_on_a_piece_that_it_drops(cluster, tmp_path, on_delete):
    track = Track(cluster)
    signs, me = Signs(track.live, track.name, on_delete), InCheckout(track, tmp_path)
    me.edit(0, ((None, 5), {}))
    Direct(track).split(6)
    sign = signs.put_up(track.at(6))
    road, related = refusal_of(me.tablet)
    assert related == [sign]
    me.tablet.sync(answers={(track.name, road): "mine"})
    assert not any(signs.roads())


def test_an_import_names_the_sign_on_a_piece_that_overwrite_drops(cluster, tmp_path):
    track = Track(cluster)
    signs, me = Signs(track.live, track.name, "cascade"), InExport(track, tmp_path)
    me.edit(0, ((None, 5), {}))
    Direct(track).split(6)
    sign = signs.put_up(track.at(6))
    assert sign in load(cluster, track.name, me.path, "--upsert", check=False).stderr
    assert f'deletes "{sign}"' in load(cluster, track.name, me.path, "--upsert", "--overwrite").stderr


@pytest.mark.parametrize(("on_delete", "work"), RACES)
@pytest.mark.parametrize("tells", ["receipt", "header"])
def test_a_transaction_is_refused_until_it_has_read_the_sign(live, on_delete, work, tells):
    town = town_of(live, on_delete)
    page = live.get(f"/collections/{town.roads}/items")
    live.commit(WORK[work](town.signs))
    reads, headers = ([page["receipt"]], {}) if tells == "receipt" else ([], {"Varde-Seen": page["snapshot"]})

    def send(status):
        body = {"reads": reads, "writes": [delete(town.roads, "A")]}
        return live.call("POST", "/transactions", status, json=body, headers=headers).json()

    assert [(one["collection"], one["id"]) for one in send(409)["conflicts"]] == [
        (town.signs, CONCERNED[work])
    ]
    reads.append(live.get(f"/collections/{town.signs}/items")["receipt"])
    send(200)
    assert on_a(town) == []


def test_a_join_passes_on_a_new_sign_without_a_question(cluster, tmp_path):
    track = Track(cluster)
    Direct(track).split(3)
    signs, me = Signs(track.live, track.name, "cascade"), InCheckout(track, tmp_path)
    me.join(0, 3)
    signs.put_up(track.at(3))
    assert not me.land()
    assert signs.roads() == [track.at(0)["id"]]


def split_and_sign(cluster, key=None, **options):
    track = Track(cluster, schema=SCHEMA, **options)
    return track, Signs(track.live, track.name, "cascade", key, **options)


@pytest.mark.parametrize("keep", ["mine", "theirs"])
@pytest.mark.parametrize("way", [InCheckout, InExport])
def test_a_files_split_asks_about_a_new_sign(cluster, tmp_path, way, keep):
    track, signs = split_and_sign(cluster)
    me = way(track, tmp_path)
    me.split(3)
    sign = signs.put_up(track.at(0))
    if way is InCheckout:
        assert refusal_of(me.tablet)[1] == [sign]
        assert not me.land(keep)
    else:
        assert sign in load(cluster, track.name, me.path, "--upsert", check=False).stderr
        assert keep == "theirs" or not me.land(keep)
    assert len(track.state()) == (2 if keep == "mine" else 1)


def test_a_split_does_not_ask_about_a_sign_that_has_only_got_another_text(cluster, tmp_path):
    track, signs = split_and_sign(cluster, historySeconds=3600)
    sign, me = signs.put_up(track.at(0)), InCheckout(track, tmp_path)
    me.split(3)
    track.live.commit(update(signs.name, sign, text="50"))
    assert not me.land()


@pytest.mark.parametrize("key", [None, "uuid"])
@pytest.mark.parametrize("way", ["checkout", "export"])
def test_a_files_new_reference_asks_if_its_road_has_been_split(cluster, tmp_path, way, key):
    track, signs = split_and_sign(cluster, key)
    road, path = track.at(0), tmp_path / "signs.gpkg"
    track.live.add(signs.name, point(1, 1, name="stop"))
    other = track.live.commit(track.new((20, 30)))["ids"][0]
    signs.put_up(track.live.item(track.name, other))
    tablet = Tablet(client.Client(track.live.url), path, signs.name)
    tablet.check_out() if way == "checkout" else export(cluster, signs.name, path)
    tablet.change("stop", road=signs.name_of(road))
    Direct(track).split(3)
    if way == "checkout":
        assert refusal_of(tablet)[1] == [road["id"]]
        tablet.sync("mine")
    else:
        assert road["id"] in load(cluster, signs.name, path, "--upsert", check=False).stderr
        assert signs.name_of(road) not in signs.roads()
        load(cluster, signs.name, path, "--upsert", "--overwrite")
    assert signs.name_of(road) in signs.roads()


@pytest.mark.parametrize("work", ["renumbered", "renamed", "bent"])
def test_a_transactions_reference_is_refused_only_if_its_key_has_changed_hands(live, work):
    roads = live.collection(ids="client", indexes=[{"fields": ["no"], "unique": True}])
    signs = Signs(live, roads, "cascade", "no").name
    live.add(roads, named("A", no=1), named("B", no=2))
    seen = {"Varde-Seen": live.get(f"/collections/{roads}/items")["snapshot"]}
    live.commit(
        *{
            "renumbered": [update(roads, "A", no=2), update(roads, "B", no=1)],
            "renamed": [update(roads, "A", name="Main")],
            "bent": [update(roads, "A") | {"patch": {"geometry": point(2, 2)["geometry"]}}],
        }[work]
    )
    body = {"writes": [insert(signs, point(1, 1, road=1))]}
    live.call("POST", "/transactions", 409 if work == "renumbered" else 200, json=body, headers=seen)


@pytest.mark.parametrize("i_split", [True, False])
def test_a_landing_is_refused_until_the_reference_has_been_written_again(cluster, i_split):
    track, signs = split_and_sign(cluster)
    road, me = track.at(0), InWorkspace(track)
    splitter, signer = (me, Direct(track)) if i_split else (Direct(track), me)
    splitter.split(3)
    [sign] = signer.place.add(signs.name, point(1, 1, road=road["id"]))
    for _ in range(2):
        [violation] = me.place.post("/commit", None, 422)["violations"]
        assert (violation["rule"], violation["id"], violation["other"]["id"]) == (
            "reference",
            sign,
            road["id"],
        )
        answer(me.place, "merge")
    me.write(update(signs.name, sign, road=road["id"]))
    me.place.post("/commit")
    assert (len(track.state()), signs.roads()) == (2, [road["id"]])


def test_to_reshape_the_road_after_a_rebase_confirms_no_reference(cluster):
    track, signs = split_and_sign(cluster)
    me = InWorkspace(track)
    me.place.add(signs.name, point(1, 1, road=track.at(0)["id"]))
    Direct(track).split(3)
    answer(me.place, "merge")
    me.write(me.reshaping(track.at(0), (0, 2)))
    me.place.post("/commit", None, 422)


def test_a_receipt_in_a_workspace_has_not_seen_what_a_rebase_took_in(live):
    town, edit = town_of(live), live.workspace()
    receipt = edit.get(f"/collections/{town.roads}/items")["receipt"]
    live.commit(WORK["added"](town.signs))
    answer(edit, "merge")
    body = {"reads": [receipt], "writes": [delete(town.roads, "A")]}
    reply = edit.call("POST", "/transactions", None, json=body)
    assert reply.status_code == 409
