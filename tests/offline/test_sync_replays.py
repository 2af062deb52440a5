"""After a restore, a file makes its lost commits again as they were made, or asks."""

import pytest
from backup.test_restore_chains import backed_up
from cluster import varde
from service import Service, insert, line, point, update
from staff import Person, Staff
from tablet import Tablet, by_name, client

from .test_sync_interrupted import Killed


def road(*easts, **properties):
    return line(*((east, 1) for east in easts), **properties)


def reshape(roads, id, new):
    return update(roads, id) | {"patch": {"geometry": new["geometry"]}}


class Story:
    """A map, its backup and its tablets. Features have their names as ids."""

    def __init__(self, make_cluster, folder, *features, **options):
        self.make_cluster, self.folder, self.tablets = make_cluster, folder, []
        self.live = Service(make_cluster(nodes=1).url)
        self.roads = self.live.collection(id="roads", ids="client", **options)
        self.live.add(self.roads, *(one | {"id": one["properties"]["name"]} for one in features))
        self.tablet = self.check_out()
        self.backup = backed_up(self.live, folder / "backup")

    def check_out(self):
        path = self.folder / f"{len(self.tablets)}.gpkg"
        self.tablets.append(Tablet(client.Client(self.live.url), path, self.roads).check_out())
        return self.tablets[-1]

    def restore(self):
        self.live = Service(self.make_cluster(nodes=1, restore=True).url)
        varde("restore", "--url", self.live.url, self.backup)
        for tablet in self.tablets:
            tablet.db = client.Client(self.live.url)

    def values(self, field):
        return {name: one["properties"].get(field) for name, one in by_name(self.live, self.roads).items()}

    def shapes(self):
        return {name: one["geometry"]["coordinates"] for name, one in by_name(self.live, self.roads).items()}


@pytest.fixture
def story(make_cluster, tmp_path):
    return lambda *features, **options: Story(make_cluster, tmp_path, *features, **options)


def clashes_of(tablet):
    with pytest.raises(client.Conflict) as refusal:
        tablet.sync()
    return {clash.id: list(clash.contested) for clash in refusal.value.clashes}


def test_half_of_a_colleagues_lost_split_is_not_sent_as_ones_own(story):
    s = story(road(1, 2, 3, name="a"))
    s.tablet.change("a", "LINESTRING(1 1, 1.5 1.1, 2 1, 3 1)")
    s.tablet.sync()
    half = line((1, 1), (1.5, 1.1), (2, 1))
    s.live.commit(reshape("roads", "a", half), insert("roads", road(2, 3, name="piece") | {"id": "piece"}))
    s.tablet.sync()
    s.restore()
    assert s.tablet.sync().recovered == 1
    assert s.shapes() == {"a": [[1, 1], [1.5, 1.1], [2, 1], [3, 1]]}
    s.tablet.assert_equals(s.live)


def test_an_addition_keeps_its_uuid_and_its_cleared_default(story):
    fields = {
        "surface": {"type": "integer", "default": 1},
        "uuid": {"type": "string", "x-varde-generated": "uuid"},
    }
    s = story(road(1, 2, name="a"), schema={"properties": fields})
    s.tablet.change(None, "LINESTRING(5 5, 6 6)", name="new")
    s.tablet.sync()
    s.tablet.sql("UPDATE LAYER SET surface = NULL WHERE name = 'new'")
    s.tablet.sync()
    uuids = s.values("uuid")
    s.restore()
    assert s.tablet.sync().sent == 2
    assert s.values("surface") == {"a": 1, "new": None} and s.values("uuid") == uuids


def test_a_deletion_and_a_later_drawing_do_not_become_a_join(story):
    s = story(road(1, 2, name="a", speed=80), road(2, 3, name="b", speed=80))
    s.live.collection(id="signs", ids="client")
    s.tablet.db.set_reference("signs", "road", "roads", on_delete="cascade")
    s.live.add("signs", point(2.5, 1, road="b") | {"id": "stop"})
    s.tablet.sync()
    s.backup = backed_up(s.live, s.folder / "later")
    s.tablet.remove("b")
    s.tablet.sync()
    s.tablet.change("a", "LINESTRING(1 1, 2 1, 3 1)")
    s.tablet.sync()
    assert s.live.ids("signs") == []
    s.restore()
    s.tablet.sync()
    assert s.live.ids("signs") == [] and s.shapes() == {"a": [[1, 1], [2, 1], [3, 1]]}


def test_a_fix_of_ones_own_lost_piece_stays_on_that_piece(story):
    s = story(road(1, 2, 3, name="a", speed=80))
    s.tablet.change("a", "LINESTRING(2 1, 3 1)", copy=True, name="piece", varde_id="piece")
    s.tablet.change("a", "LINESTRING(1 1, 2 1)")
    s.tablet.sync()
    s.tablet.change("a", speed=30)
    s.tablet.sync()
    s.tablet.change("a", speed=20)
    s.restore()
    assert s.tablet.sync().sent == 4
    assert s.values("speed") == {"a": 20, "piece": 80}


def test_edits_that_undo_anothers_lost_work_wait_for_that(story):
    s = story(road(1, 2, name="a", speed=80))
    first, second = s.tablet, s.check_out()
    first.change(None, "LINESTRING(5 5, 6 6)", name="mistake", varde_id="mistake")
    first.change("a", speed=30)
    first.sync()
    second.sync()
    second.remove("mistake")
    second.sql("UPDATE LAYER SET speed = 80")
    second.sync()
    s.restore()
    assert clashes_of(second) == {"a": ["/properties/speed"], "mistake": [""]}
    first.sync()
    second.sync()
    assert s.values("speed") == {"a": 80}


@pytest.mark.parametrize("was_sent", [True, False])
@pytest.mark.parametrize("answer", ["mine", "theirs", "the split"])
def test_a_fix_of_a_colleagues_lost_piece_asks(story, answer, was_sent):
    s = story(road(1, 2, 3, name="a", speed=80, lanes=1), road(7, 8, name="b", speed=80, lanes=1))
    split = (
        reshape("roads", "a", road(1, 2)),
        insert("roads", road(2, 3, name="piece", speed=80) | {"id": "p"}),
    )
    s.live.commit(*split, update("roads", "b", lanes=2))
    s.tablet.sync()
    s.tablet.sql("UPDATE LAYER SET speed = 30 WHERE name != 'piece'")
    if was_sent:
        s.tablet.sync()
    s.restore()
    assert clashes_of(s.tablet) == {"a": ["/geometry"]}
    assert s.values("speed") == {"a": 80, "b": 80}
    if answer == "the split":
        s.live.commit(*split)
    s.tablet.sync(answers={} if answer == "the split" else {("roads", "a"): answer})
    wanted = {"mine": {"a": 30}, "theirs": {"a": 80}, "the split": {"a": 30, "piece": 80}}
    assert s.values("speed") == wanted[answer] | {"b": 30} and s.values("lanes")["b"] == 1
    s.tablet.assert_equals(s.live)


def test_a_lost_base_can_be_answered_while_the_file_is_open(story):
    s = story(road(1, 2, 3, name="a", speed=80))
    s.live.commit(reshape("roads", "a", road(1, 2)))
    s.tablet.sync()
    s.tablet.change("a", speed=30)
    s.restore()
    with s.tablet.being_edited():
        assert clashes_of(s.tablet) == {"a": ["/geometry"]}
        s.tablet.sync("mine")
    assert s.values("speed") == {"a": 30} and len(s.shapes()["a"]) == 3


def test_any_clients_fix_of_a_lost_version_is_contested(story):
    s = story(road(1, 2, 3, name="a", speed=80))
    lost = s.live.commit(reshape("roads", "a", road(1, 2)))["commit"]
    s.restore()
    edit = {"collection": "roads", "id": "a", "etag": f'"{lost}"', "base": {"properties": {"speed": 80}}}
    edit["mine"] = {"type": "Feature", "properties": {"speed": 30}}
    [clash] = s.live.post("/sync", {"edits": [edit]}, 409, headers={"Idempotency-Key": "k"})["conflicts"]
    assert clash["lostBase"] and s.values("speed") == {"a": 80}


def test_many_commits_land_once_each_though_the_sync_is_cut_off(story, monkeypatch):
    s = story(road(1, 2, name="a", speed=0))
    for speed in range(1, 31):
        s.tablet.change("a", speed=speed)
        s.tablet.sync()
    s.restore()
    start = s.live.get("/collections/roads/count")["snapshot"]
    note = client.ledger.Ledger.note_landed

    def die_at_the_fifth(ledger, edits, commit):
        if edits[0].mine["properties"]["speed"] == 5:
            raise Killed
        note(ledger, edits, commit)

    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(client.ledger.Ledger, "note_landed", die_at_the_fifth)
        s.tablet.sync()
    assert s.tablet.sync().sent == 26
    commits = s.live.get("/changes", collections="roads", since=start)["commits"]
    assert [one["changes"][0]["feature"]["properties"]["speed"] for one in commits] == list(range(1, 31))


@pytest.mark.parametrize("way_out", ["mend", "drop", "part"])
def test_a_road_that_was_snapped_to_a_lost_junction_is_refused(story, way_out):
    s = story(road(1, 2, name="a"), road(2, 3, name="b"), enforce=True, joints=["roads"])
    s.live.commit(reshape("roads", "a", line((1, 1), (2, 2))), reshape("roads", "b", line((2, 2), (3, 1))))
    s.tablet.sync()
    s.tablet.change(None, "LINESTRING(2 2, 3 1)", name="snapped", varde_id="snapped")
    s.tablet.change(None, "POINT(9 9)", name="well")
    s.tablet.sync()
    s.restore()
    with pytest.raises(client.RuleBroken) as refusal:
        s.tablet.sync()
    [junction] = (one["junction"] for one in refusal.value.violations)
    assert junction["at"] == [2, 2] and set(s.shapes()) == {"a", "b"}
    if way_out == "mend":
        s.tablet.change("snapped", "LINESTRING(2 1, 3 1)")
    s.tablet.sync(
        answers={("roads", "snapped"): "theirs"} if way_out == "drop" else {},
        part_ends=[junction["token"]] if way_out == "part" else False,
    )
    wanted = {"mend": [[2, 1], [3, 1]], "drop": None, "part": [[2, 2], [3, 1]]}
    assert s.shapes().get("snapped") == wanted[way_out] and "well" in s.shapes()
    s.tablet.assert_equals(s.live)


def test_a_road_that_was_drawn_on_the_backups_map_needs_no_answer(story):
    s = story(road(1, 2, name="a"), enforce=True, joints=["roads"])
    s.tablet.change(None, "LINESTRING(2 1, 5 5)", name="dead end")
    s.tablet.sync()
    s.restore()
    assert s.tablet.sync().sent == 1


@pytest.mark.parametrize("was_kept", [False, True])
def test_commits_that_an_earlier_release_sent_again_as_one_are_not_repeated(story, was_kept):
    """It noted no landings. The later backup has the first of the two edits, and a colleague's undoing."""
    s = story(road(1, 2, name="a", speed=80), road(3, 4, name="b", speed=80))
    old = s.live
    s.tablet.change("a", speed=30)
    s.tablet.sync()
    old.commit(update("roads", "a", speed=80))
    s.restore()
    s.tablet.change("b", speed=30)
    s.tablet.sync()
    if not was_kept:
        (_, one), (at, other) = s.tablet.sql("SELECT at, edits FROM gpkgext_varde_landed ORDER BY at")
        s.tablet.sql("DELETE FROM gpkgext_varde_landed")
        s.tablet.sql("INSERT INTO gpkgext_varde_landed VALUES (?, ?)", at, f"{one[:-1]},{other[1:]}")
        s.tablet.sql("DROP TABLE gpkgext_varde_landings")
    s.backup = backed_up(old, s.folder / "later")
    s.restore()
    s.tablet.sync()
    assert s.values("speed") == {"a": 80, "b": 30}


class Office:
    """Its roads need approval."""

    def __init__(self, make_cluster, folder):
        self.make_cluster, self.backup = make_cluster, folder / "backup"
        self.staff = Staff(make_cluster(nodes=1, tls=True))
        self.ola, kari = self.staff.ola, self.staff.kari
        self.roads = kari.collection()
        kari.add(self.roads, *(point(x, 1, name=name, lanes=1) for x, name in enumerate("ab")))
        db = client.Client(kari.url, token=kari.secret, ca_file=kari.authority)
        self.tablet = Tablet(db, folder / "d.gpkg", self.roads).check_out()
        db.require_approval(self.roads)

    def back_up(self):
        self.staff.root.run("backup", self.backup)

    def restore(self):
        new = self.make_cluster(nodes=1, tls=True, restore=True)
        authority = str(new.dir / "tls/ca.crt")
        Person(new.url, (new.dir / "tls/root.token").read_text().strip(), authority).run(
            "restore", self.backup
        )
        self.ola = Person(new.url, self.ola.secret, authority)
        self.tablet.db = client.Client(new.url, token=self.staff.kari.secret, ca_file=authority)

    def approve(self, workspace):
        view = Person(f"{self.ola.url}/workspaces/{workspace}", self.ola.secret, self.ola.authority)
        view.post("/approval", {"shown": view.get("/changes")["shown"]})

    def lanes(self):
        return [one["properties"]["lanes"] for _, one in sorted(by_name(self.ola, self.roads).items())]


@pytest.mark.parametrize("parts_before", [0, 1])
def test_a_workspace_that_the_backup_has_in_part_is_replaced(
    make_cluster, tmp_path, monkeypatch, parts_before
):
    office, send, uploads = Office(make_cluster, tmp_path), client.offline._Sync._send, []

    def back_up_on_the_way(sync, body, path, *rest):
        if path != "/sync":
            if len(uploads) == parts_before:
                office.back_up()
            uploads.append(body)
        return send(sync, body, path, *rest)

    if parts_before:
        monkeypatch.setattr(client.offline, "_MOST_EDITS", 1)
        monkeypatch.setattr(client.offline, "_PART_BYTES", 1)
    monkeypatch.setattr(client.offline._Sync, "_send", back_up_on_the_way)
    office.tablet.sql("UPDATE LAYER SET lanes = 2")
    office.tablet.sync()
    office.restore()
    done = office.tablet.sync()
    assert (done.sent, done.unsent) == (0, 2)
    assert [one["id"] for one in office.ola.get("/workspaces")["workspaces"]] == [done.workspace]
    office.approve(done.workspace)
    assert office.tablet.sync().sent == 2 and office.lanes() == [2, 2]


def test_the_file_keeps_its_work_while_lost_commits_await_approval(make_cluster, tmp_path):
    office = Office(make_cluster, tmp_path)
    office.back_up()
    for name in "ab":
        office.tablet.change(name, lanes=2)
        office.approve(office.tablet.sync().workspace)
        office.tablet.sync()
    office.tablet.change("a", lanes=3)
    office.restore()
    for unsent, lanes in ((3, [1, 1]), (2, [2, 1]), (1, [2, 2])):
        done = office.tablet.sync()
        assert (done.unsent, office.lanes()) == (unsent, lanes)
        assert office.tablet.sql("SELECT lanes FROM LAYER ORDER BY name") == [(3,), (2,)]
        office.approve(done.workspace)
    assert office.tablet.sync().unsent == 0 and office.lanes() == [3, 2]


def test_a_mend_is_not_overwritten_by_an_older_commit(story):
    s = story(point(1, 1, name="a", ref="A", state="open"), indexes=[{"fields": ["ref"], "unique": True}])
    s.tablet.change(None, "POINT(2 2)", name="x", varde_id="x", ref="B", state="open")
    s.tablet.sync()
    s.tablet.change("x", "POINT(2 3)", state="closed")
    s.tablet.sync()
    s.restore()
    s.live.add("roads", point(3, 3, name="y", ref="B", state="new") | {"id": "y"})
    s.tablet.change("x", state="open")
    with pytest.raises(client.RuleBroken):
        s.tablet.sync()
    s.tablet.change("x", ref="C")
    s.tablet.sync()
    assert (s.values("state")["x"], s.values("ref")["x"], s.shapes()["x"]) == ("open", "C", [2, 3])
    s.tablet.assert_equals(s.live)


def test_theirs_drops_the_later_changes_of_that_feature(story):
    s = story(road(1, 2, name="a", speed=80, lanes=1, width=1), road(5, 6, name="b", lanes=1, width=1))
    for change in ("speed = 30", "lanes = 2"):
        s.tablet.sql(f"UPDATE LAYER SET {change}")
        s.tablet.sync()
    s.tablet.sql("UPDATE LAYER SET width = 3")
    s.restore()
    s.live.commit(update("roads", "a", speed=50))
    assert clashes_of(s.tablet) == {"a": ["/properties/speed"]}
    s.tablet.sync(answers={("roads", "a"): "theirs"})
    assert s.values("speed") == {"a": 50, "b": 30}
    assert s.values("lanes") == {"a": 1, "b": 2} and s.values("width") == {"a": 1, "b": 3}
    s.tablet.assert_equals(s.live)


def test_theirs_leaves_no_half_of_a_later_split(story):
    s = story(road(1, 2, 3, name="a", speed=80))
    give_up_a_fix_that_a_split_follows(s)
    vertices = [tuple(one) for shape in s.shapes().values() for one in shape]
    assert vertices.count((3, 1)) == 1


def give_up_a_fix_that_a_split_follows(s):
    s.tablet.change("a", speed=30)
    s.tablet.sync()
    s.tablet.change("a", "LINESTRING(2 1, 3 1)", copy=True, name="piece", varde_id="piece")
    s.tablet.change("a", "LINESTRING(1 1, 2 1)")
    s.tablet.sync()
    s.restore()
    s.live.commit(update("roads", "a", speed=50))
    s.tablet.sync("theirs")


UUID = {"properties": {"uuid": {"type": "string", "x-varde-generated": "uuid"}}}


def test_an_addition_that_an_edit_took_out_of_the_file_keeps_its_uuid(story):
    s = story(point(1, 1, name="a"), schema=UUID)
    s.tablets.append(tablet := Tablet(s.tablet.db, s.folder / "part.gpkg", "roads").check_out((0, 0, 3, 3)))
    tablet.change(None, "POINT(2 2)", name="x")
    tablet.sync()
    tablet.change("x", "POINT(9 9)")
    tablet.sync()
    assert tablet.sql("SELECT name FROM LAYER") == [("a",)]
    uuids = s.values("uuid")
    s.restore()
    tablet.sync()
    assert s.values("uuid") == uuids


def test_an_addition_gets_again_the_default_of_a_column_that_it_lacked(story):
    s = story(point(1, 1, name="a"))
    level = {"level": {"type": ["number", "null"], "default": 0}}
    s.live.call("PATCH", "/collections/roads", 200, json={"schema": {"properties": level}})
    s.backup = backed_up(s.live, s.folder / "later")
    for name in "xy":
        s.tablet.change(None, "POINT(2 2)", name=name)
        s.tablet.sync()
    assert (levels := s.values("level")) == {"a": None, "x": 0, "y": None}
    for _ in range(2):
        s.restore()
        s.tablet.sync()
        assert s.values("level") == levels
