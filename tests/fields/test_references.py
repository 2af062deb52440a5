"""References, and what deletions, splits and joins do to them."""

import pytest
from backup.test_archive import archived, start
from cluster import varde, wait_until
from pieces.test_ways import Direct, InCheckout, InWorkspace, RequestByRequest, Track
from service import Service, delete, insert, point, update
from staff import Staff
from tablet import client

from fields.test_filled import SCHEMA, change, values


class Signs:
    def __init__(self, live, target, on_delete="refuse", key=None, **options):
        self.live, self.key = live, key
        self.reference = {"collection": target, "onDelete": on_delete} | ({"key": key} if key else {})
        self.name = live.collection(references={"road": self.reference}, **options)

    def name_of(self, road):
        return road["properties"][self.key] if self.key else road["id"]

    def put_up(self, road, x=1):
        return self.live.add(self.name, point(x, 1, road=self.name_of(road)))[0]

    def roads(self, place=None):
        return [
            one["properties"].get("road") for one in (place or self.live).features(self.name, track="false")
        ]


def test_a_value_must_name_a_feature(live):
    roads = live.collection(ids="client")
    signs = Signs(live, roads).name
    live.commit(insert(signs, point(1, 1, road="7")), insert(roads, point(0, 0) | {"id": 7}))
    live.add(signs, point(1, 1, road=7), point(1, 1, road=7.0), point(1, 1, road=None), point(1, 1))
    for value in (8, "07", 7.5, True, [7], "x' OR 1=1 --"):
        [violation] = live.commit(insert(signs, point(1, 1, road=value)), status=422)["violations"]
        assert (violation["rule"], violation["field"], violation["write"]) == ("reference", "road", 0)
    violations = live.commit(delete(roads, 7), status=422)["violations"]
    assert [one["other"] for one in violations] == [{"collection": roads, "id": 7, "write": 0}] * 3
    live.commit(delete(roads, 7), insert(roads, point(2, 2) | {"id": 7}))
    live.commit(delete(roads, 7), *(update(signs, one["id"], road=None) for one in violations))


def test_a_key_changes_only_with_what_refers_to_it(live):
    roads = live.collection(indexes=[{"fields": ["number"], "unique": True}])
    signs = Signs(live, roads, "cascade", "number")
    one, two = live.add(roads, point(0, 0, number=1), point(0, 0, number=2))
    sign = signs.put_up(live.item(roads, one))
    live.commit(insert(signs.name, point(1, 1, road="1")), status=422)
    live.commit(update(roads, one, number=3), status=422)
    live.commit(update(roads, one, number=3), update(signs.name, sign, road=3))
    live.commit(delete(roads, one), update(roads, two, number=3))
    assert signs.roads() == [3]
    live.commit(insert(signs.name, point(1, 1, road=3)), delete(roads, two), status=422)
    assert "unique key" in change(live, roads, 422, indexes=[])["detail"]
    assert "refers to" in live.call("DELETE", f"/collections/{roads}", 422).text
    change(live, signs.name, references={"road": None})
    live.call("DELETE", f"/collections/{roads}", 204)


@pytest.mark.parametrize("key", [None, "uuid"])
@pytest.mark.parametrize("way", [Direct, InWorkspace, RequestByRequest, InCheckout])
@pytest.mark.parametrize(("on_delete", "left"), [("clear", [None]), ("cascade", [])])
def test_a_split_a_join_and_a_deletion(cluster, tmp_path, key, way, on_delete, left):
    track = Track(cluster, schema=SCHEMA)
    signs = Signs(track.live, track.name, on_delete, key)
    first = track.at(0)
    signs.put_up(first)

    def edit(action, *arguments):
        (tmp_path / action).mkdir()
        editor = way(track, tmp_path / action)
        getattr(editor, action)(*arguments)
        assert way is Direct or not editor.land()

    edit("split", 3)
    assert signs.roads() == [signs.name_of(first)]
    second = track.at(3)
    edit("join", 3, 0)
    assert signs.roads() == [signs.name_of(second)]
    edit("remove", 0)
    assert signs.roads() == left


def test_they_follow_the_largest_piece_even_if_deletions_are_refused(cluster):
    track = Track(cluster, schema=SCHEMA)
    signs = Signs(track.live, track.name)
    signs.put_up(track.at(0))
    track.live.commit(delete(track.name, track.at(0)["id"]), track.new((0, 3)), track.new((3, 8)))
    assert signs.roads() == [track.at(3)["id"]]


@pytest.mark.parametrize("kind", ["LineString", "Polygon"])
@pytest.mark.parametrize("way", [Direct, InWorkspace])
def test_the_largest_of_the_pieces_that_copy_a_uuid_gets_it_and_the_signs(cluster, way, kind):
    track = Track(cluster, kind, schema=SCHEMA)
    signs = Signs(track.live, track.name, "cascade", "uuid")
    signs.put_up(whole := track.at(0))
    me = way(track)
    pieces = [track.new(stretch, **whole["properties"]) for stretch in [(0, 1), (1, 6), (6, 8)]]
    me.write(delete(track.name, whole["id"]), *pieces)
    assert way is Direct or not me.land()
    assert signs.roads() == [signs.name_of(track.at(1))] == [signs.name_of(whole)]


@pytest.mark.parametrize("kind", ["LineString", "Polygon"])
@pytest.mark.parametrize("way", [Direct, InWorkspace, RequestByRequest])
@pytest.mark.parametrize("rejoins", [False, True])
def test_a_piece_that_was_cut_off_is_no_heir_of_the_rest(cluster, way, kind, rejoins):
    track = Track(cluster, kind)
    signs = Signs(track.live, track.name, "cascade")
    signs.put_up(track.at(0))
    me = way(track)
    me.split(7)
    if rejoins:
        me.join(7, 0)
    else:
        me.remove(0)
    if way is not Direct and not rejoins:  # A workspace is one change, and leaves an eighth of the road.
        [violation] = me.place.post("/commit", status=422)["violations"]
        me.write(delete(signs.name, violation["id"]))
    assert way is Direct or not me.land()
    assert signs.roads() == ([track.at(0)["id"]] if rejoins else [])


def test_a_refusal_names_no_hidden_target(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    signs = Signs(staff.root, staff.root.collection(id="secret")).name
    painter = staff.hire("painter", grants=[{"role": "editor", "collections": [signs]}])
    refusal = str(painter.commit(insert(signs, point(0, 0, road="none")), status=422))
    assert "names no feature" in refusal and "secret" not in refusal


def test_a_cascade_goes_on_and_is_reverted_whole(live):
    roads = live.collection(historySeconds=600)
    references = {
        "road": {"collection": roads, "onDelete": "cascade"},
        "on": {"collection": "chain", "onDelete": "cascade"},
    }
    live.collection(id="chain", ids="client", references=references, historySeconds=600)
    [road] = live.add(roads, point(0, 0))
    links = [{"road": road, "on": 2}, {"on": 0}, {"on": 1}, {"on": 1}, {"on": 4}]
    live.add("chain", *(point(1, 1, **link) | {"id": id} for id, link in enumerate(links)))
    commit = live.commit(delete(roads, road), update("chain", 3, on=4))["commit"]
    assert live.ids("chain") == [3, 4]
    undo = live.post(f"/commits/{commit}/revert", {"name": "undo"}, 201)["id"]
    live.post(f"/workspaces/{undo}/commit")
    assert [values(live, "chain", id) for id in range(5)] == links


def test_a_huge_cascade(live, roads):
    signs = Signs(live, roads, "cascade")
    doomed, spared = live.add(roads, point(0, 0), point(1, 1))
    live.add(signs.name, *(point(n / 1000, 1, road=doomed if n else spared) for n in range(9000)))
    live.commit(delete(roads, doomed))
    assert signs.roads() == [spared]


def test_a_landing_adds_nothing_to_what_the_workspace_shows(live, roads):
    signs = Signs(live, roads, "cascade")
    [id] = live.add(roads, point(0, 0))
    road = live.item(roads, id)
    signs.put_up(road)
    remover, adder = live.workspace(), live.workspace()
    remover.commit(delete(roads, id))
    adder.add(signs.name, point(2, 2, road=id))
    assert len(remover.get("/changes")["changes"]) == 2
    late = signs.put_up(road)
    assert [one["id"] for one in remover.get("/violations")["violations"]] == [late]
    remover.post("/commit", status=422)
    remover.post("/rebase", {"upTo": remover.get("/conflicts")["upTo"]})
    remover.commit(delete(signs.name, late))
    remover.post("/commit")
    assert "names no feature" in adder.post("/commit", status=422)["detail"]
    assert signs.roads() == []


def test_they_are_checked_against_what_is_there(live, roads):
    signs = live.collection()
    [road] = live.add(roads, point(0, 0))
    _, orphan = live.add(signs, point(1, 1, road=road), point(1, 1, road="gone"))
    python = client.Client(live.url)
    with pytest.raises(client.RuleBroken) as refusal:
        python.set_reference(signs, "road", roads)
    assert [one["id"] for one in refusal.value.violations] == [orphan] and python.references(signs) == {}
    live.commit(delete(signs, orphan))
    rules = ("collection", "rules", "--url", live.url, signs)
    assert (
        f"road refers to the id of '{roads}'"
        in varde(*rules, "--refer", f"road={roads}", "--on-delete", "clear").stdout
    )
    assert python.references(signs) == {"road": {"collection": roads, "onDelete": "clear"}}
    varde(*rules, "--drop-reference", "road")
    live.commit(delete(roads, road))
    for reference, status in [
        ({"collection": "nowhere"}, 404),
        ({"collection": roads, "key": "name"}, 422),
        ({"collection": signs, "key": "name"}, 422),
        ({"collection": roads, "onDelete": "ignore"}, 400),
        (roads, 400),
    ]:
        change(live, signs, status, references={"road": reference})
    required = {"required": ["road"], "properties": {}}
    change(
        live,
        signs,
        422,
        enforce=True,
        schema=required,
        references={"road": {"collection": roads, "onDelete": "clear"}},
    )


def test_a_cascade_needs_rights_and_approval(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    root, kari, ola = staff.root, staff.kari, staff.ola
    roads = root.collection()
    signs = Signs(root, roads, "cascade", id="billboards")
    [id] = root.add(roads, point(0, 0))
    sign = signs.put_up(root.item(roads, id))
    builder = staff.hire("builder", grants=[{"role": "editor", "collections": [roads]}])
    for place in (builder, builder.workspace()):
        refusal = place.commit(delete(roads, id), status=403)["detail"]
        assert signs.name not in refusal and sign not in refusal
    change(kari, signs.name, 403, references={"road": None})
    change(root, signs.name, references={"road": {"collection": roads}})
    refusal = str(builder.commit(delete(roads, id), status=422))
    assert "may not read" in refusal and sign not in refusal

    change(root, signs.name, references={"road": signs.reference}, requireApproval=True)
    assert "requires approval" in kari.commit(delete(roads, id), status=403)["detail"]
    edit = kari.workspace(reviewers=["ola"])
    edit.commit(delete(roads, id))
    edit.post("/commit", status=403)
    listing = ola.visit(edit).get("/changes")
    assert {one["id"] for one in listing["changes"]} == {id, sign}
    ola.visit(edit).post("/approval", {"shown": listing["shown"]})
    edit.post("/commit")
    assert signs.roads() == []


def test_to_bring_back_a_sign_needs_rights(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    root = staff.root
    roads = root.collection(historySeconds=3600)
    signs = Signs(root, roads, "cascade", id="billboards", historySeconds=3600)
    [id] = root.add(roads, point(0, 0))
    sign = signs.put_up(root.item(roads, id))
    edit = staff.hire("builder", grants=[{"role": "editor", "collections": [roads]}]).workspace()
    edit.commit(update(roads, id, speed=30))
    root.commit(delete(roads, id))
    refusal = edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"}, 403)["detail"]
    assert signs.name not in refusal and sign not in refusal


@pytest.mark.parametrize("how", ["restore", "archive", "restore one", "undelete"])
def test_rules_come_back(make_cluster, tmp_path, how):
    live, saved = Service(make_cluster(nodes=1).url), tmp_path / "saved"
    if how == "archive":
        start(live, saved)
    roads = live.collection(schema=SCHEMA)
    signs = Signs(live, roads, "cascade", "uuid", schema=SCHEMA)
    [id] = live.add(roads, point(0, 0))
    signs.put_up(live.item(roads, id))
    if how == "archive":
        archived(live, live.search(roads)["snapshot"])
    else:
        varde("backup", "--url", live.url, saved)
    if how in ("restore", "archive"):
        live = signs.live = Service(make_cluster(nodes=1).url)
        varde("restore", "--url", live.url, saved)
    else:
        live.call("DELETE", f"/collections/{signs.name}", 204)
        source = (
            ("collection", "undelete", signs.name)
            if how == "undelete"
            else ("restore", saved, "--collection", signs.name)
        )
        varde(*source, "--url", live.url, "--as", signs.name)
    assert wait_until(lambda: live.get(f"/collections/{signs.name}").get("references")) == {
        "road": signs.reference
    }
    assert "uuid" in values(live, signs.name, signs.put_up(live.item(roads, id)))
    live.commit(delete(roads, id))
    assert signs.roads() == []
