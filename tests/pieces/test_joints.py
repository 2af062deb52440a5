"""The rule of joints, by every way in."""

import json
import uuid
from contextlib import nullcontext

import pytest
from backup.test_backup import outlast_window
from bulk.test_bulk import load
from bulk.test_bulk_formats import export
from cluster import varde
from osgeo import ogr
from service import Service, delete, feature, insert, line, update
from staff import Staff
from tablet import client

MIDDLE, ASIDE = (9.5, 47.1), (9.5001, 47.1001)
WEST, NORTH, EAST, SOUTH = (9.49, 47.1), (9.5, 47.11), (9.51, 47.1), (9.5, 47.09)
ALL = {"Varde-Parts": "all"}


class Town:
    """Three roads meet in the middle. A change maps names to their new vertices, or to None."""

    def __init__(self, live, **options):
        self.live, self.name = live, f"t{uuid.uuid4().hex[:12]}"
        live.post(
            "/collections",
            {"id": self.name, "ids": "client", "enforce": True, "joints": [self.name]} | options,
            201,
        )
        self.known = set()
        self.commit({"w": (WEST, MIDDLE), "n": (MIDDLE, NORTH), "e": (MIDDLE, EAST)})

    def writes(self, change):
        for id, vertices in change.items():
            if vertices is None:
                yield delete(self.name, id)
            elif id in self.known:
                yield update(self.name, id) | {"patch": {"geometry": line(*vertices)["geometry"]}}
            else:
                yield insert(self.name, line(*vertices, speed=50) | {"id": id})

    def commit(self, change, place=None, **options):
        reply = (place or self.live).commit(*self.writes(change), **options)
        if "commit" in reply:
            self.known = (self.known | set(change)) - {
                id for id in change if change[id] is None and not place
            }
        return reply

    def state(self):
        return {
            one["id"]: tuple(map(tuple, one["geometry"]["coordinates"]))
            for one in self.live.features(self.name)
        }


MOVE = {"w": (WEST, ASIDE), "n": (ASIDE, NORTH), "e": (ASIDE, EAST)}
ATTACH = {"s": (MIDDLE, SOUTH)}
CUT = (9.505, 47.1)


class Transaction:
    """`land` gives the refusal's text, or nothing."""

    def __init__(self, town, cluster, folder):
        self.town, self.seen = town, town.live.search(town.name)["snapshot"]

    def edit(self, change):
        self.writes = list(self.town.writes(change))

    def land(self, parts=None):
        headers = {"Varde-Seen": self.seen} | ({"Varde-Parts": parts} if parts else {})
        reply = self.town.live.call(
            "POST", "/transactions", None, json={"writes": self.writes}, headers=headers
        )
        assert reply.status_code in (200, 422), reply.text
        return reply.json().get("detail")


class Workspace:
    def __init__(self, town, cluster, folder):
        self.town, self.place = town, town.live.workspace()

    def edit(self, change):
        for write in self.town.writes(change):
            self.place.commit(write)

    def land(self, parts=None):
        self.place.post("/rebase", {"upTo": self.place.get("/conflicts")["upTo"], "others": "mine"})
        id, options = self.place.get("")["id"], ["--part-ends", parts] if parts else []
        done = varde("workspace", "commit", id, "--url", self.town.live.url, *options, check=False)
        return done.stderr if done.returncode else None

    overrule = land


class File:
    def edit(self, change):
        source = ogr.Open(str(self.path), 1)
        layer = source.GetLayer(0)
        rows = {self.id_of(row): row for row in layer}
        for id, vertices in change.items():
            row = rows.get(id) or ogr.Feature(layer.GetLayerDefn())
            if vertices is None:
                layer.DeleteFeature(row.GetFID())
                continue
            row.SetGeometry(ogr.CreateGeometryFromJson(json.dumps(line(*vertices)["geometry"])))
            if id not in rows:
                row["speed"] = 50
                self.name_new(row, id)
            assert (layer.SetFeature if id in rows else layer.CreateFeature)(row) == 0
        source.Destroy()

    def id_of(self, row):
        vertices = tuple(row.GetGeometryRef().GetPoints())
        return next(id for id, own in self.first.items() if own == vertices)

    def name_new(self, row, id):
        pass


class Checkout(File):
    def __init__(self, town, cluster, folder):
        self.town, self.path, self.first = town, folder / "town.gpkg", town.state()
        client.Client(town.live.url).checkout(self.path, town.name)

    def overrule(self, parts=None):
        return self.land(parts, "--keep", "mine")

    def land(self, parts=None, *options):
        options += ("--part-ends", parts) if parts else ()
        done = varde("sync", self.path, "--url", self.town.live.url, *options, check=False)
        return done.stdout + done.stderr if done.returncode else None


class Export(File):
    options = ()

    def __init__(self, town, cluster, folder):
        self.town, self.cluster, self.path, self.first = town, cluster, folder / "town.gpkg", town.state()
        export(cluster, town.name, self.path)

    def name_new(self, row, id):
        row["varde_id"] = id

    def land(self, parts=None):
        options = [*self.options, *(["--part-ends", parts] if parts else [])]
        done = load(self.cluster, self.town.name, self.path, "--upsert", *options, check=False)
        return done.stderr if done.returncode else None


class AtomicImport(Export):
    options = ("--atomic",)


DELETING = [Transaction, Workspace, Checkout]
every_way = pytest.mark.parametrize("way", [*DELETING, Export, AtomicImport])


@pytest.fixture
def town(live):
    return Town(live)


@pytest.fixture
def me(way, town, cluster, tmp_path):
    return way(town, cluster, tmp_path)


def token_in(text):
    return text.split("with the token ")[1][:16]


def rules_broken(refusal):
    return [(one["rule"], one["id"], tuple(one["junction"]["at"])) for one in refusal["violations"]]


@every_way
def test_a_move_a_split_and_attachments_that_race_nobody_land_first_time(town, me):
    cut = (9.505, 47.10005)
    change = MOVE | {"e": (cut, EAST), "e2": (ASIDE, cut), "s": (ASIDE, SOUTH), "far": ((9, 47), (9, 48))}
    me.edit(change)
    assert not me.land()
    assert sorted(town.state().values()) == sorted(change.values())


@pytest.mark.parametrize(
    "change",
    [
        {"w": (WEST, (9.495, 47.101), MIDDLE)},
        {"w": (MIDDLE, WEST)},
        {"w": ((9.48, 47.1), MIDDLE)},
        {"w": ((*WEST, 5), (*MIDDLE, 7))},
        {"w": None},
        {"n": None, "e": None, "w": (WEST, MIDDLE, EAST)},
        {"w": None, "e": None},
        {"w": None, "e": None, "x": (WEST, SOUTH)},
        {"w": None, "n": None, "e": None, "x": (WEST, MIDDLE, EAST)},
        {"w": None, "e": None, "x": (WEST, MIDDLE), "y": (MIDDLE, EAST)},
        {"e": None, "e1": (MIDDLE, CUT), "e2": (CUT, EAST)},
        {"e": (CUT, (9.507, 47.1)), "e1": (MIDDLE, CUT), "e2": ((9.507, 47.1), EAST)},
    ],
)
def test_what_keeps_the_network_whole_needs_no_word(town, change):
    town.commit(change)


@pytest.mark.parametrize(
    "change",
    [
        {"w": (WEST, ASIDE)},
        {"w": (WEST, ASIDE), "n": (ASIDE, NORTH)},
        MOVE | {"e": ((9.5001, 47.10011), EAST)},
        {"e": (CUT, EAST)},
        {"e": None, "w": (WEST, MIDDLE, EAST)},
        {"e": None, "w": None, "x": (WEST, MIDDLE, EAST)},
        {"e": None, "w": None, "x": (WEST, EAST)},
        {"e": None, "w": None, "x": (WEST, MIDDLE, CUT), "y": (CUT, EAST)},
        {"n": None, "e": None, "e2": (MIDDLE, EAST), "w": (WEST, ASIDE)},
    ],
)
def test_a_tear_is_refused_unless_it_is_meant(town, change):
    before = town.state()
    [violation] = town.commit(change, status=422)["violations"]
    assert violation["rule"] == "joints" and tuple(violation["junction"]["at"]) == MIDDLE
    assert {one["id"] for one in violation["junction"]["features"]} >= {"w", "n", "e"}
    assert town.state() == before
    town.commit(change, headers=ALL)


@every_way
def test_a_writer_can_say_that_it_parts_ends(town, me):
    me.edit({"w": (WEST, ASIDE)})
    assert not me.land("all")
    assert town.state()["w"] == (WEST, ASIDE)


@every_way
def test_a_move_must_have_seen_a_new_road(town, me):
    me.edit(MOVE)
    town.commit(ATTACH)
    before = town.state()
    assert 'feature "s"' in me.land()
    assert town.state() == before


@every_way
def test_a_snapped_end_must_still_meet(town, me):
    me.edit(ATTACH)
    town.commit(MOVE)
    assert "has since been moved" in me.land()
    assert town.state() == MOVE


@pytest.mark.parametrize("way", DELETING)
@pytest.mark.parametrize("change", [MOVE, dict.fromkeys("wne")])
def test_an_answer_is_to_the_junction_as_it_was_shown(town, me, change):
    me.edit(change)
    town.commit(ATTACH)
    token = token_in(me.land("all"))
    town.commit({"s2": (MIDDLE, (9.4, 47))})
    assert not me.land(token_in(me.land(token)))
    assert {"s", "s2"} <= set(town.state())


@pytest.mark.parametrize("way", DELETING)
def test_a_neighbours_fix_does_not_stop_a_deletion(town, me):
    me.edit({"w": None})
    town.live.commit(*(update(town.name, id, speed=30) for id in "ne"))
    if isinstance(me, Workspace):
        me.place.post("/commit")
    else:
        assert not me.land()


def test_a_sync_of_any_age_knows_that_its_junction_has_gone(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    town = Town(Service(cluster.url))
    me = Checkout(town, cluster, tmp_path)
    me.edit(ATTACH)
    town.commit(MOVE)
    outlast_window(cluster, town.name, by_seconds=2)
    with pytest.raises(client.RuleBroken) as broken:
        client.Client(cluster.url).sync(me.path)
    client.Client(cluster.url).sync(me.path, part_ends=[broken.value.violations[0]["junction"]["token"]])
    assert len(town.state()) == 4


def test_a_writer_that_tells_nothing_cannot_snap_to_a_junction_that_has_just_moved(town):
    first = town.state()
    town.commit(MOVE)
    refusal = town.live.post(f"/collections/{town.name}/items", line(MIDDLE, SOUTH) | {"id": "s"}, 422)
    assert rules_broken(refusal) == [("joints", "s", MIDDLE)]
    town.commit(first)
    town.commit(dict.fromkeys(first))
    town.commit(first)


def test_what_was_attached_to_a_split_that_is_given_up_does_not_land_loose(town):
    edit = town.live.workspace()
    edit.commit(*town.writes({"e": (MIDDLE, CUT), "e2": (CUT, EAST), "s": (CUT, SOUTH)}))
    town.commit({"e": (MIDDLE, (9.507, 47.1)), "e3": ((9.507, 47.1), EAST)})
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "theirs"})
    assert rules_broken(edit.get("/violations")) == [("joints", "s", CUT)]
    edit.post("/commit", status=422)
    edit.commit(*town.writes({"e": (MIDDLE, CUT), "e2": (CUT, (9.507, 47.1))}))
    edit.post("/commit")


def test_a_revert_obeys_it(live):
    town = Town(live, historySeconds=3600)

    def undo(commit, status):
        opened = live.post(f"/commits/{commit['commit']}/revert", status=201)
        return live.post(f"/workspaces/{opened['id']}/commit", status=status)

    undo(town.commit(MOVE), 200)
    moved = town.commit(MOVE)
    attached = town.commit({"s": (ASIDE, SOUTH)})
    assert rules_broken(undo(moved, 422))[0][2] == ASIDE
    town.commit({"further": (SOUTH, (9.5, 47))})
    assert rules_broken(undo(attached, 422)) == [("joints", "s", SOUTH)]


def test_a_batch_of_moves_is_reverted(live):
    town = Town(live, historySeconds=3600)
    first, since, batch = town.state(), live.search(town.name)["snapshot"], uuid.uuid4().hex
    town.commit(MOVE, headers={"Varde-Batch": batch})
    town.commit(
        {id: tuple(CUT if one == ASIDE else one for one in MOVE[id]) for id in MOVE},
        headers={"Varde-Batch": batch},
    )
    opened = live.post(f"/commits/{since}/revert?batch={batch}", status=201)
    live.post(f"/workspaces/{opened['id']}/commit")
    assert town.state() == first


@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_huge_move_lands_and_is_remembered(town, in_workspace):
    def chain(y):
        return {f"r{n}": ((10 + n / 1e4, y), (10 + (n + 1) / 1e4, y)) for n in range(9000)}

    town.commit(chain(47))
    seen, place = town.live.search(town.name, limit=1)["snapshot"], in_workspace and town.live.workspace()
    town.commit(chain(47.001), place)
    if place:
        place.post("/commit")
    town.commit({"s": ((10.5, 47), SOUTH)}, headers={"Varde-Seen": seen}, status=422)
    town.commit({"s": ((10.5, 47.001), SOUTH)}, headers={"Varde-Seen": seen})


def test_it_is_added_online_and_binds_every_collection_that_it_names(live):
    roads, ferries, rails = (live.collection(ids="client") for _ in range(3))
    live.commit(
        *(
            insert(name, line(MIDDLE, end) | {"id": 1})
            for name, end in [(roads, WEST), (ferries, EAST), (rails, NORTH)]
        )
    )
    tears = {
        name: update(name, 1) | {"patch": {"geometry": line(ASIDE, end)["geometry"]}}
        for name, end in [(ferries, EAST), (rails, NORTH)]
    }
    db = client.Client(live.url)
    db.set_rules(roads, joints=[roads, ferries])
    assert db.rules(roads)["joints"] == [roads, ferries]
    assert live.commit(tears[ferries], status=422)["violations"][0]["other"] == {"collection": roads, "id": 1}
    live.call("DELETE", f"/collections/{ferries}", 422)
    shown = varde("collection", "rules", rails, "--enforce", "--joints", ferries, "--url", live.url).stdout
    assert f"'{rails}', '{ferries}' that meet" in shown
    assert len(live.commit(tears[rails], status=422)["violations"][0]["junction"]["features"]) == 3
    db.set_rules(rails, joints=[])
    live.commit(tears[rails])
    transaction = db.begin()
    transaction.update(ferries, 1, geometry=line(ASIDE, EAST)["geometry"])
    with pytest.raises(client.RuleBroken):
        transaction.commit()
    transaction.commit(part_ends=True)


def test_bad_input_is_refused(town):
    live, path = town.live, f"/collections/{town.name}"
    live.call("PATCH", f"/collections/{live.collection()}", 422, json={"joints": [town.name]})
    live.call("PATCH", path, 404, json={"joints": ["missing"]})
    live.call("PATCH", path, 422, json={"joints": [live.collection(storageCrs="EPSG:3067")]})
    live.call("PATCH", path, 400, json={"joints": True})
    for headers in (
        {"Varde-Parts": "yes"},
        {"Varde-Dropped": "1 nan"},
        {"Varde-Seen": "yesterday"},
        {"Varde-Seen": "7" + 15 * "f"},
    ):
        town.commit(ATTACH, headers=headers, status=400)
    town.commit(ATTACH, live.workspace(), headers=ALL, status=400)


def test_the_parts_of_a_line_have_ends_too(town):
    both = feature({"type": "MultiLineString", "coordinates": [[SOUTH, MIDDLE], [(9, 47), (9, 48)]]})
    town.live.commit(insert(town.name, both | {"id": "m"}))
    assert '"m"' in town.commit(MOVE, status=422)["detail"]


def test_only_an_admin_ends_it_and_a_refusal_hides_what_may_not_be_read(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    town, secret = Town(staff.root), staff.root.collection(id="tunnels", ids="client")
    staff.root.commit(insert(secret, line(MIDDLE, SOUTH) | {"id": "hidden"}))
    staff.root.call("PATCH", f"/collections/{town.name}", 200, json={"joints": [town.name, secret]})
    staff.kari.call("PATCH", f"/collections/{town.name}", 403, json={"joints": []})
    outsider = staff.hire("outsider", grants=[{"role": "editor", "collections": [town.name]}])
    refusal = town.commit(MOVE, outsider, status=422)
    assert "hidden" not in str(refusal) and secret not in str(refusal) and token_in(refusal["detail"])


@pytest.mark.parametrize("how", ["undelete", "restore", "restore one"])
def test_it_comes_back(make_cluster, tmp_path, how):
    live = Service(make_cluster(nodes=1).url)
    town, ferries = Town(live), live.collection(ids="client")
    seen = {"Varde-Seen": live.search(town.name)["snapshot"]}
    town.commit(MOVE)
    live.commit(insert(ferries, line(WEST, SOUTH) | {"id": "f"}))
    live.call("PATCH", f"/collections/{town.name}", 200, json={"joints": [town.name, ferries]})
    varde("backup", "--url", live.url, tmp_path / "saved")
    if how == "restore":
        town.live = live = Service(make_cluster(nodes=1).url)
    else:
        live.call("DELETE", f"/collections/{town.name}", 204)
    if how == "undelete":
        varde("collection", "undelete", "--url", live.url, town.name, "--as", town.name)
    else:
        varde(
            "restore",
            "--url",
            live.url,
            tmp_path / "saved",
            *["--collection", town.name, "--as", town.name] * (how != "restore"),
        )
    town.commit({"n": (MIDDLE, NORTH)}, status=422)
    town.commit(ATTACH, headers=seen, status=422)
    live.commit(update(ferries, "f") | {"patch": {"geometry": line(CUT, SOUTH)["geometry"]}}, status=422)


@pytest.mark.parametrize("moves_on", [False, True])
@pytest.mark.parametrize("way", [Workspace, Checkout])
def test_mine_does_not_bring_a_deleted_road_back_detached(town, me, moves_on):
    me.edit({"e": (ASIDE, EAST)})
    town.commit({"e": None})
    if moves_on:
        town.commit({"w": (WEST, CUT), "n": (CUT, NORTH)})
    assert (refusal := me.overrule()) and "leaves the junction" in refusal
    assert "e" not in town.state()
    assert not me.overrule(token_in(refusal))
    assert town.state()["e"] == (ASIDE, EAST)


@pytest.mark.parametrize("way", [Workspace, Checkout])
def test_mine_brings_a_deleted_road_back_with_its_whole_junction(town, me):
    me.edit(MOVE)
    town.commit({"e": None})
    assert not me.overrule()
    assert town.state() == MOVE


OTHER_CUT, FAR = (9.507, 47.1), (9.5002, 47.1002)
SPLIT = {"e": (CUT, EAST), "e2": (MIDDLE, CUT)}
RECUTS = {
    "a split": [SPLIT],
    "a split that keeps the junction": [{"e": (MIDDLE, CUT), "e2": (CUT, EAST)}],
    "two splits": [SPLIT, {"e": (OTHER_CUT, EAST), "e3": (CUT, OTHER_CUT)}],
    "a split and a deletion": [SPLIT, {"e": None}],
    "a split and a move": [SPLIT, {"w": (WEST, FAR), "n": (FAR, NORTH), "e2": (FAR, CUT)}],
    "a join into it": [{"n": None, "w": None, "e": (WEST, MIDDLE, EAST)}],
    "a join of it": [{"n": None, "e": None, "w": (WEST, MIDDLE, EAST)}],
}


@pytest.mark.parametrize("theirs", RECUTS)
@pytest.mark.parametrize("way", [Workspace, Checkout])
def test_mine_does_not_land_a_tear_by_undoing_a_split_or_a_join(town, me, theirs):
    me.edit({"e": (ASIDE, EAST)})
    for change in RECUTS[theirs]:
        town.commit(change)
    before = town.state()
    assert (refusal := me.overrule()) and "leaves the junction" in refusal
    assert town.state() == before
    if refusal := me.overrule("all"):
        assert not me.overrule(f"all,{token_in(refusal)}")
    assert town.state()["e"] == (ASIDE, EAST)


@pytest.mark.parametrize("theirs", RECUTS)
@pytest.mark.parametrize("way", [Workspace, Checkout])
def test_mine_undoes_a_split_or_a_join_with_its_whole_junction(town, me, theirs):
    me.edit(MOVE)
    for change in RECUTS[theirs]:
        town.commit(change)
    assert not me.overrule()
    assert town.state() == MOVE


@pytest.mark.parametrize(
    "change",
    [
        {"e": (CUT, FAR)},
        {"e": (FAR, EAST), "e2": (MIDDLE, FAR)},
        {"e": (OTHER_CUT, EAST), "e3": (CUT, OTHER_CUT)},
        {"e": (MIDDLE, EAST), "e2": None},
    ],
)
def test_a_writer_may_build_on_a_split_that_is_newer_than_it_says(town, change):
    seen = town.live.search(town.name)["snapshot"]
    town.commit(SPLIT)
    town.commit(change, headers={"Varde-Seen": seen})


@pytest.mark.parametrize("survivor", ["e", "x"])
def test_a_join_of_three_roads_does_not_pass_a_side_road(town, survivor):
    town.commit(SPLIT)
    join = dict.fromkeys(["w", "e2", "e"]) | {survivor: (WEST, MIDDLE, CUT, EAST)}
    assert [at for _, _, at in rules_broken(town.commit(join, status=422))] == [MIDDLE]


@pytest.mark.parametrize("way", [Workspace, Checkout])
def test_mine_does_not_land_a_join_at_a_side_road_after_a_split(town, me):
    me.edit({"w": None, "e": (WEST, MIDDLE, EAST)})
    town.commit(SPLIT)
    assert (refusal := me.overrule()) and 'feature "n"' in refusal
    assert not me.overrule(token_in(refusal))
    assert town.state() == {"n": (MIDDLE, NORTH), "e": (WEST, MIDDLE, EAST)}


def bind(town):
    town.live.call("PATCH", f"/collections/{town.name}", 200, json={"joints": [town.name]})


@every_way
@pytest.mark.parametrize("has_moved", [False, True])
def test_an_edit_from_before_the_rule_is_judged_by_history(cluster, live, tmp_path, way, has_moved):
    town = Town(live, joints=[], historySeconds=3600)
    me = way(town, cluster, tmp_path)
    me.edit(ATTACH)
    town.commit(MOVE if has_moved else {"far": (WEST, NORTH)})
    bind(town)
    refusal = me.land()
    assert "has since been moved" in refusal if has_moved else not refusal


def test_without_history_a_dead_end_from_before_the_rule_must_be_confirmed(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    town = Town(Service(cluster.url), joints=[])
    me = Checkout(town, cluster, tmp_path)
    me.edit(ATTACH)
    town.commit(MOVE)
    bind(town)
    outlast_window(cluster, town.name, by_seconds=2)
    assert "before the rule was set" in me.land()
    assert not me.land("all")


@pytest.mark.parametrize("their_cut", [CUT, (9.507, 47.1)], ids=["the same", "another"])
def test_a_sync_does_not_land_loose_what_was_attached_to_a_split_that_it_gives_up(
    town, cluster, tmp_path, their_cut
):
    me = Checkout(town, cluster, tmp_path)
    me.edit({"e": (MIDDLE, CUT), "e2": (CUT, EAST), "s": (CUT, SOUTH)})
    town.commit({"e": (MIDDLE, (9.502, 47.1001), their_cut), "e3": (their_cut, EAST)})
    if refusal := me.land(None, "--keep", "theirs"):
        assert me.land() == refusal and len(town.state()) == 4
        assert not me.land(token_in(refusal))
    assert bool(refusal) == (their_cut != CUT) and len(town.state()) == 5


@pytest.mark.parametrize("their_cut", [CUT, (9.507, 47.1)], ids=["the same", "another"])
def test_nor_does_a_sync_that_waits_for_approval_whoever_commits_it(make_cluster, tmp_path, their_cut):
    staff = Staff(make_cluster(nodes=1, tls=True))
    town, kari = Town(staff.root), staff.kari
    me = File()
    me.path, me.first = tmp_path / "town.gpkg", town.state()
    db = client.Client(kari.url, token=kari.secret, ca_file=kari.authority)
    db.checkout(me.path, town.name)
    me.edit({"e": (MIDDLE, CUT), "e2": (CUT, EAST), "s": (CUT, SOUTH)})
    town.commit({"e": (MIDDLE, (9.502, 47.1001), their_cut), "e3": (their_cut, EAST)})
    staff.root.call("PATCH", f"/collections/{town.name}", 200, json={"requireApproval": True})
    is_loose = their_cut != CUT
    with pytest.raises(client.RuleBroken) if is_loose else nullcontext():
        db.sync(me.path, keep="theirs")
    [root] = [f"/workspaces/{one['id']}" for one in staff.ola.get("/workspaces")["workspaces"]]
    assert [at for _, _, at in rules_broken(staff.ola.get(f"{root}/violations"))] == [CUT] * is_loose
    staff.ola.post(f"{root}/approval", {"shown": staff.ola.get(f"{root}/changes")["shown"]})
    if is_loose:
        refusal = staff.root.post(f"{root}/commit", status=422)["detail"]
        assert len(town.state()) == 4
        assert db.sync(me.path, part_ends=token_in(refusal)).sent == 1
    else:
        staff.root.post(f"{root}/commit")
    assert len(town.state()) == 5
