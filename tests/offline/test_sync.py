"""varde checkout and varde sync: merging, clashes, rules, approval and restores."""

import json

import pytest
from cluster import varde, wait_until
from service import Service, delete, feature, insert, line, move, point, update
from staff import Staff
from tablet import Tablet, by_name, client

BOX = "0,0,10,10"


def test_edits_land_as_one_commit_and_merge_with_colleagues(live, roads, tablet):
    old = by_name(live, roads)
    tablet.change("a", lanes=2)
    tablet.change("b", "LINESTRING(2 1,2.5 1.5,2 2)", state=None)
    tablet.remove("c")
    tablet.change(None, "LINESTRING(7 7,8 8)", name="new")
    live.commit(
        *(update(roads, old["a"]["id"], state="paved"), update(roads, old["b"]["id"], owner="town")),
        *(
            delete(roads, old["d"]["id"]),
            move(roads, old["e"]["id"], 60, 1),
            move(roads, old["far"]["id"], 9, 9),
        ),
    )
    done = tablet.sync()
    now = by_name(live, roads)
    assert (done.sent, done.received, done.unsent) == (4, 5, 0) and set(now) == {"a", "b", "e", "far", "new"}
    assert now["a"]["properties"] == {"name": "a", "lanes": 2, "state": "paved"}
    assert now["b"]["properties"] == {"name": "b", "lanes": 1, "owner": "town"}
    assert len(now["b"]["geometry"]["coordinates"]) == 3
    assert {now[name]["etag"] for name in ("a", "b", "new")} == {f'"{done.commit}"'}
    tablet.assert_equals(live, bbox=BOX, snapshot=done.snapshot)
    again = tablet.sync()
    assert (again.sent, again.received) == (0, 0)
    tablet.change("new", "LINESTRING(70 7,80 8)")
    assert tablet.sync().sent == 1 and by_name(live, roads)["new"]["id"] == now["new"]["id"]
    tablet.assert_equals(live, bbox=BOX)


def test_a_clash_lands_nothing_until_each_is_answered(live, roads, tablet):
    def sync(*options):
        return varde("sync", "--url", live.url, *options, tablet.path, check=False)

    a, b, c, d = (by_name(live, roads)[name]["id"] for name in "abcd")
    tablet.change("a", lanes=2)
    tablet.change("b", "LINESTRING(2 1,3 3)", lanes=5)
    tablet.change("c", lanes=7)
    tablet.remove("d")
    tablet.change("e", lanes=9)
    live.commit(
        update(roads, a, lanes=3, state="new"),
        move(roads, b, 4, 4),
        delete(roads, c),
        update(roads, d, lanes=4),
    )
    before = by_name(live, roads)
    refused = sync()
    assert refused.returncode == 1 and "4 of the edits" in refused.stderr
    assert f"{roads}/{a}\n  lanes\n    base:   1\n    mine:   2\n    theirs: 3\n" in refused.stdout
    listed = {clash["id"]: clash for clash in map(json.loads, sync("--json").stdout.splitlines())}
    assert [listed[id]["contested"] for id in (a, b, c, d)] == [
        ["/properties/lanes"],
        ["/geometry"],
        [""],
        [""],
    ]
    assert "2 of the edits" in sync("--theirs", f"{roads}/{b}", "--mine", f"{roads}/{c}").stderr
    assert by_name(live, roads) == before
    live.commit(update(roads, a, lanes=6))
    assert "theirs: 6" in sync("--mine", f"{roads}/{a}", "--theirs", f"{roads}/{d}").stdout
    assert "Sent 3 edits" in sync("--keep", "mine").stdout
    now = by_name(live, roads)
    assert [now[name]["properties"]["lanes"] for name in "abcde"] == [2, 1, 7, 4, 9]
    assert now["a"]["properties"]["state"] == "new" and now["b"] == before["b"] and now["c"]["id"] == c
    tablet.assert_equals(live, bbox=BOX)


def test_several_collections_in_their_own_systems(live, tmp_path):
    wells, parcels = live.collection(), live.collection(ids="client", storageCrs="EPSG:3006")
    live.add(wells, point(15, 60, name="well"), point(25, 60, name="far"))
    live.add(parcels, point(15, 60, name="parcel") | {"id": 7})
    path = tmp_path / "both.gpkg"
    command = (
        "checkout",
        "--url",
        live.url,
        "--collection",
        f"{wells},{parcels}",
        "--bbox",
        "14,59,16,61",
        path,
    )
    assert "--bbox-crs" in varde(*command, check=False).stderr
    assert "2 features" in varde(*command, "--bbox-crs", "EPSG:4326").stdout
    assert "unsent edits" in varde(*command, "--bbox-crs", "EPSG:4326", check=False).stderr
    db = client.Client(live.url, crs="EPSG:3006")
    Tablet(db, path, wells).change("well", name="deep")
    tablet = Tablet(db, path, parcels)
    with tablet.layer() as layer:
        assert (
            layer.GetSpatialRef().GetAuthorityCode(None) == "3006" and round(layer.GetExtent()[0]) == 500000
        )
    tablet.change(None, "POINT(500001.25 6651400.5)", name="chosen", varde_id="8")
    tablet.change("parcel", name="copy", copy=True)
    assert tablet.sync().sent == 3 and set(by_name(live, wells)) == {"deep", "far"}
    assert db.get(parcels, 8).geometry["coordinates"] == [500001.25, 6651400.5]
    assert live.ids(parcels)[:2] == [7, 8] and live.ids(parcels)[2] > 2**52


def test_an_area_of_many_replies_and_many_deletions(live, roads, tmp_path):
    ids = live.add(roads, *(point(n / 1000, 1, name=f"{n}", note="x" * 600) for n in range(7000)))
    tablet = Tablet(client.Client(live.url), tmp_path / "large.gpkg", roads).check_out(filter="note <> 'out'")
    tablet.change("5", note="mine")
    live.commit(
        *(update(roads, id, note="y" * 600) for id in ids[1500:]),
        *(delete(roads, id) for id in ids[100:1400]),
        update(roads, ids[0], note="out"),
    )
    assert tablet.sync().received == 6801
    tablet.assert_equals(live, filter="note <> 'out'")


@pytest.mark.parametrize("hashes_collide", [False, True])
def test_a_geometry_that_the_file_has_is_not_sent_again(live, roads, tmp_path, monkeypatch, hashes_collide):
    river, moved = (line(*((n / 100, north + n % 7) for n in range(500)), name="river") for north in (1, 2))
    ids = live.add(roads, river, river)
    tablet = Tablet(client.Client(live.url), tmp_path / "rivers.gpkg", roads).check_out()
    live.commit(update(roads, ids[0], depth=2), update(roads, ids[1]) | {"patch": moved})
    if hashes_collide:
        wrong, _ = client.exchange.shape_of(ids[1], moved["geometry"])
        monkeypatch.setattr(client.ledger.Ledger, "largest_shapes", lambda _: wrong[:4])
    sizes, read_reply = [], client.offline.read_reply
    monkeypatch.setattr(
        client.offline, "read_reply", lambda reply: sizes.append(len(reply.body)) or read_reply(reply)
    )
    assert tablet.sync().received == 2 and len(sizes) == 1 + hashes_collide and sizes[0] < 3500
    assert not hashes_collide or sizes[1] > 3500
    tablet.assert_equals(live)


def test_rules_refuse_the_whole_sync(live, tmp_path):
    def square(x):
        return f"POLYGON(({x} 0,{x + 1} 0,{x + 1} 1,{x} 1,{x} 0))"

    schema = {"properties": {"name": {"type": "string"}, "area": {"type": "number"}}}
    parcels = live.collection(enforce=True, noOverlap=True, schema=schema)
    tablet = Tablet(client.Client(live.url), tmp_path / "empty.gpkg", parcels).check_out()
    live.add(
        parcels, feature({"type": "Polygon", "coordinates": [[[0, 0], [2, 0], [2, 2], [0, 0]]]}, name="old")
    )
    tablet.change(None, square(1), name="over", area=1.5)
    tablet.change(None, square(5), name="apart")
    with pytest.raises(client.RuleBroken, match="overlaps"):
        tablet.sync()
    for wkt, reason in ((square(500), "not longitude"), ("LINESTRING(1 1)", "position")):
        tablet.change("over", wkt)
        with pytest.raises(client.VardeError, match=f"feature .* of '{parcels}'.*{reason}"):
            tablet.sync()
    assert set(by_name(live, parcels)) == {"old"}
    tablet.change("over", square(3))
    assert tablet.sync().sent == 2
    tablet.assert_equals(live)


def test_edits_wait_for_approval_and_a_reader_only_receives(make_cluster, tmp_path):
    staff = Staff(make_cluster(nodes=1, tls=True))
    kari, ola = staff.kari, staff.ola
    roads = kari.collection()
    a, _ = kari.add(roads, point(1, 1, name="a", lanes=1), point(2, 2, name="b", lanes=1))
    kari.call("PATCH", f"/collections/{roads}", 200, json={"requireApproval": True})
    tablet, guest = (
        Tablet(
            client.Client(one.url, token=one.secret, ca_file=one.authority), tmp_path / name, roads
        ).check_out((0, 0, 9, 9))
        for one, name in ((kari, "kari.gpkg"), (staff.guest, "guest.gpkg"))
    )

    def approve(id):
        ola.post(f"/workspaces/{id}/approval", {"shown": ola.get(f"/workspaces/{id}/changes")["shown"]})

    tablet.change("a", lanes=2)
    first = tablet.sync()
    assert (first.sent, first.unsent) == (0, 1) and first.workspace in kari.run("sync", tablet.path).stdout
    tablet.change(None, "POINT(3 3)", name="c")
    second = tablet.sync().workspace
    assert [one["id"] for one in ola.get("/workspaces")["workspaces"]] == [second] != [first.workspace]
    approve(second)
    other = staff.per.workspace(reviewers=["ola"])
    other.commit(update(roads, a, state="paved"))
    approve(other.id)
    other.post("/commit")
    third = tablet.sync().workspace  # The merged feature needs a new approval.
    assert third not in (None, second) and set(by_name(kari, roads)) == {"a", "b"}
    approve(third)
    tablet.change("c", lanes=4)
    landed = tablet.sync()
    assert (landed.sent, landed.unsent) == (2, 1) and by_name(kari, roads)["c"]["properties"] == {"name": "c"}
    approve(landed.workspace)
    kari.post(f"/workspaces/{landed.workspace}/commit")
    assert (tablet.sync().sent, kari.get("/workspaces")["workspaces"]) == (1, [])
    assert kari.item(roads, a)["properties"] == {"name": "a", "lanes": 2, "state": "paved"}
    tablet.assert_equals(kari)

    guest.change("b", lanes=8)
    with pytest.raises(client.VardeError, match="role"):
        guest.sync()
    guest.change("b", lanes=1)
    assert guest.sync().received == 2
    guest.assert_equals(kari)


def test_a_restore_gets_back_the_edits_that_it_lost(make_cluster, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    roads = old.collection()
    ids = old.add(roads, *(point(x, 1, name=name, lanes=1) for x, name in enumerate("abcde")))
    tablet = Tablet(client.Client(old.url), tmp_path / "d.gpkg", roads).check_out((0, 0, 10, 10))
    tablet.change("a", lanes=2)
    tablet.sync()
    old.commit(update(roads, ids[0], lanes=1))
    varde("backup", "--url", old.url, tmp_path / "backup")
    old.commit(delete(roads, ids[3]), insert(roads, point(5, 5, name="lost")))
    tablet.change("b", lanes=3)
    tablet.remove("c")
    tablet.change("e", "POINT(50 1)")
    tablet.change(None, "POINT(6 6)", name="new")
    tablet.sync()
    tablet.change("new", lanes=4)
    tablet.sync()
    tablet.change("b", name="B")

    stranger = Service(make_cluster(nodes=1).url)
    stranger.collection(id=roads)
    with pytest.raises(client.HistoryGone, match="another cluster"):
        client.Client(stranger.url).sync(tablet.path)
    assert not stranger.features(roads)

    new = Service(make_cluster(nodes=1, restore=True).url)
    varde("restore", "--url", new.url, tmp_path / "backup")
    assert client.Client(new.url, session=tablet.db.session).sync(tablet.path).recovered == 5
    now = by_name(new, roads)
    assert {name: one["properties"]["lanes"] for name, one in now.items()} == {
        "a": 1,
        "B": 3,
        "d": 1,
        "e": 1,
        "new": 4,
    }
    assert (
        now["e"]["geometry"]["coordinates"] == [50, 1]
        and now["new"]["id"] == by_name(old, roads)["new"]["id"]
    )
    tablet.assert_equals(new, bbox=BOX)


def test_a_file_follows_its_map_through_restores_and_no_other_map(make_cluster, tmp_path):
    def restored(source, name):
        varde("backup", "--url", source.url, tmp_path / name)
        target = Service(make_cluster(nodes=1, restore=True).url)
        varde("restore", "--url", target.url, tmp_path / name)
        return target

    home, other = (Service(make_cluster(nodes=1).url) for _ in range(2))
    roads = other.collection(id=home.collection())
    other.add(roads, point(2, 2, name="theirs", lanes=1))
    stranger = restored(other, "other")
    home.add(roads, point(1, 1, name="a", lanes=1))  # The file has nothing as old as that backup.
    tablet = Tablet(client.Client(home.url), tmp_path / "d.gpkg", roads).check_out((0, 0, 10, 10))
    tablet.change(None, "POINT(6 6)", name="new")
    with pytest.raises(client.HistoryGone, match="another cluster"):
        client.Client(stranger.url).sync(tablet.path)
    assert set(by_name(stranger, roads)) == {"theirs"}

    grandchild = restored(restored(home, "first"), "second")
    client.Client(grandchild.url).sync(tablet.path)
    assert set(by_name(grandchild, roads)) == {"a", "new"}


def test_edits_do_not_reach_a_collection_that_was_made_anew(live, roads, tablet):
    tablet.change(None, "LINESTRING(1 1,2 2)", name="new")
    live.call("DELETE", f"/collections/{roads}", 204)
    wait_until(lambda: live.call("POST", "/collections", None, json={"id": roads}).ok)
    live.add(roads, line((1, 1), (2, 2), name="other"))
    with pytest.raises(client.VardeError, match="made anew"):
        tablet.sync()
    with tablet.layer() as layer:
        assert layer.GetFeatureCount() == 6 and set(by_name(live, roads)) == {"other"}
