"""A split, a join or a fix meets a colleague's, by every way in."""

import pytest
from service import delete, feature, line, update
from tablet import client

from pieces.test_ways import (
    Direct,
    InAtomicImport,
    InCheckout,
    InExport,
    InWorkspace,
    RequestByRequest,
    Track,
)

ANSWERING = [InWorkspace, RequestByRequest, InCheckout]  # An import deletes nothing, and has no "theirs".
every_way = pytest.mark.parametrize("way", [*ANSWERING, InExport, InAtomicImport])
answering_ways = pytest.mark.parametrize("way", ANSWERING)


@pytest.fixture(params=[("LineString", "server"), ("Polygon", "client")], ids="-".join)
def track(cluster, request):
    return Track(cluster, *request.param)


@pytest.fixture
def me(way, track, tmp_path):
    return way(track, tmp_path)


@pytest.fixture
def them(track):
    return Direct(track)


@every_way
def test_my_split_gets_their_fix(track, me, them):
    me.split(3)
    me.split(6, start=3)
    them.fix(speed=30)
    assert not me.land()
    assert track.state() == [(0, 3, 30), (3, 6, 30), (6, 8, 30)]


@every_way
def test_my_fix_reaches_their_pieces(track, me, them):
    me.fix(speed=30)
    them.split(3, second={"name": "Side"})
    them.split(6, start=3)
    assert not me.land()
    assert track.state() == [(0, 3, 30), (3, 6, 30), (6, 8, 30)]
    assert [name for *_, name in track.state("name")] == ["Main", "Side", "Side"]


@every_way
def test_my_fix_reaches_a_piece_whose_road_has_gone(track, me, them):
    me.fix(speed=30)
    them.split(3)
    them.remove(0)
    assert not me.land()
    assert track.state() == [(3, 8, 30)]


@every_way
@pytest.mark.parametrize("splitter", ["me", "them"])
def test_the_same_value_on_one_half_still_reaches_the_other(track, me, them, splitter):
    one, other = (me, them) if splitter == "me" else (them, me)
    one.split(3, first={"speed": 30})
    other.fix(speed=30)
    assert not me.land()
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


@every_way
@pytest.mark.parametrize(("half", "speeds"), [("first", [30, 60]), ("second", [60, 30])])
def test_another_value_on_either_half_is_contested(track, me, them, half, speeds):
    me.split(3, **{half: {"speed": 30}})
    them.fix(speed=60)
    assert me.land() == ["/properties/speed"]
    assert track.state() == [(0, 8, 60)]
    assert not me.land("mine")
    assert [speed for *_, speed in track.state()] == speeds


@every_way
def test_my_fix_contests_a_value_of_their_piece(track, me, them):
    me.fix(speed=30)
    them.split(3, second={"speed": 60})
    assert me.land() == ["/properties/speed"]
    assert track.state() == [(0, 3, 50), (3, 8, 60)]
    assert not me.land("mine")
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


@every_way
def test_rival_splits_are_one_clash(track, me, them):
    me.split(3)
    them.fix(speed=30)
    them.split(5)
    them.split(7, start=5)
    assert me.land() == ["/geometry"]
    assert track.state() == [(0, 5, 30), (5, 7, 30), (7, 8, 30)]
    assert not me.land("mine")
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


@answering_ways
def test_theirs_takes_back_all_of_my_split(track, me, them):
    me.split(3)
    them.split(5)
    assert not me.land("theirs")
    assert track.state() == [(0, 5, 50), (5, 8, 50)]


@every_way
def test_the_same_split_twice_is_made_once(track, me, them):
    me.split(3, second={"speed": 30})
    them.split(3, second={"name": "Side"})
    assert not me.land()
    assert (track.state(), track.state("name")[1]) == ([(0, 3, 50), (3, 8, 30)], (3, 8, "Side"))


@every_way
def test_a_fix_of_a_road_that_they_have_joined_is_contested(track, them, way, tmp_path):
    them.split(3)
    me = way(track, tmp_path)
    me.fix(3, speed=30)
    them.join(0, 3)
    assert me.land() == ["/properties/speed"]
    assert track.state() == [(0, 8, 50)]
    assert not me.land("mine")
    assert track.state() == [(0, 8, 30)]


@every_way
@pytest.mark.parametrize("joined", [(0, 8), (8, 0)], ids=str)
def test_my_fix_does_not_spread_over_a_new_road_that_they_have_joined_to_it(track, me, them, joined):
    me.fix(speed=30)
    them.write(track.new((8, 12), speed=50, name="Main"))
    them.join(*joined)
    assert me.land() == ["/properties/speed"]
    assert track.state() == [(0, 12, 50)]
    assert not me.land("mine")
    assert track.state() == [(0, 12, 30)]


def test_my_fix_leaves_a_new_road_that_they_have_joined_and_split_off_again(track, them):
    me = InWorkspace(track)
    me.fix(speed=30)
    them.write(track.new((8, 12), speed=50, name="Main"))
    them.join(0, 8)
    them.split(8)
    assert not me.land()
    assert track.state() == [(0, 8, 30), (8, 12, 50)]


@every_way
@pytest.mark.parametrize("joined", [(0, 8), (8, 0)], ids=str)
def test_my_split_neither_loses_nor_doubles_a_new_road_that_they_have_joined_to_it(track, me, them, joined):
    me.split(3)
    them.write(track.new((8, 12), speed=50, name="Main"))
    them.join(*joined)
    assert "/geometry" in me.land()
    if isinstance(me, InWorkspace):
        assert not me.land("mine")
        assert track.state() == [(0, 3, 50), (3, 8, 50), (8, 12, 50)]
    else:  # A file lacks the shape to give back.
        assert "/geometry" in me.land("mine")
        assert track.state() == [(0, 12, 50)]


@every_way
def test_a_fix_does_not_undo_theirs_on_a_road_that_they_have_then_joined(track, them, way, tmp_path):
    them.split(3, first={"speed": 70})
    me = way(track, tmp_path)
    me.fix(3, speed=70)
    them.fix(0, speed=50)
    them.join(3, 0)
    assert me.land() == ["/properties/speed"]
    assert track.state() == [(0, 8, 50)]


@answering_ways
@pytest.mark.parametrize("fixed", [[0], [3], [0, 3]])
def test_my_join_takes_only_a_fix_that_all_of_it_has(track, them, way, tmp_path, fixed):
    them.split(3)
    me = way(track, tmp_path)
    me.join(0, 3)
    for start in fixed:
        them.fix(start, speed=30)
    if len(fixed) == 2:
        assert not me.land() and track.state() == [(0, 8, 30)]
        return
    assert me.land() == ["/properties/speed"]
    assert not me.land("theirs")
    assert track.state() == [(0, 3, 30 if 0 in fixed else 50), (3, 8, 30 if 3 in fixed else 50)]


@every_way
def test_my_split_of_what_they_have_joined_brings_its_neighbour_back(track, them, way, tmp_path):
    them.split(3)
    me = way(track, tmp_path)
    me.split(5, start=3)
    them.join(0, 3)
    assert me.land() == ["/geometry"]
    assert not me.land("mine")
    assert track.state() == [(0, 3, 50), (3, 5, 50), (5, 8, 50)]


@every_way
@pytest.mark.parametrize("joined", [(0, 3), (3, 0)])
@pytest.mark.parametrize("fixer", ["me", "them", "both"])
def test_a_neighbour_that_comes_back_has_both_sides_fixes(track, them, way, tmp_path, joined, fixer):
    them.split(3)
    me = way(track, tmp_path)
    me.split(5, start=3)
    them.join(*joined)
    (them if fixer == "them" else me).fix(speed=30)
    if fixer == "both":
        them.fix(name="Side")
    assert "/geometry" in me.land()
    assert not me.land("mine")
    others = 30 if fixer == "them" else 50
    assert track.state() == [(0, 3, 30), (3, 5, others), (5, 8, others)]
    assert {name for *_, name in track.state("name")} == {"Side" if fixer == "both" else "Main"}


def test_a_join_that_is_split_elsewhere_in_the_same_change_is_tied(track, them, tmp_path):
    them.split(3)
    me, colleague = InWorkspace(track), InCheckout(track, tmp_path)
    me.split(2)
    colleague.join(3, 0)
    colleague.split(1)
    assert not colleague.land() and me.land() and not me.land("mine")
    assert track.state() == [(0, 2, 50), (2, 3, 50), (3, 8, 50)]


@every_way
def test_my_own_earlier_split_is_not_theirs(track, me, them):
    me.split(3)
    assert not me.land()
    if isinstance(me, InWorkspace):
        me = type(me)(track)
    me.fix(speed=30)
    them.split(1)
    assert not me.land()
    assert track.state() == [(0, 1, 30), (1, 3, 30), (3, 8, 50)]


@every_way
def test_a_split_that_has_landed_is_known_to_a_later_merge(track, me):
    colleague = InWorkspace(track)
    colleague.fix(speed=30)
    me.split(3)
    assert not me.land() and not colleague.land()
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


def undoing(track, commit):
    edit = InWorkspace(track)
    opened = track.live.post(f"/commits/{commit['commit']}/revert", status=201)
    edit.place = type(track.live)(f"{track.live.url}/workspaces/{opened['id']}")
    return edit


def test_the_revert_of_a_fix_reaches_later_pieces(track, them):
    commit = them.fix(speed=30)
    them.split(3)
    assert not undoing(track, commit).land()
    assert track.state() == [(0, 3, 50), (3, 8, 50)]


@pytest.mark.parametrize("start", [0, 3])
def test_the_revert_of_a_split_loses_no_later_fix(track, them, start):
    commit = them.split(3)
    them.fix(start, speed=30)
    before, edit = track.state(), undoing(track, commit)
    assert edit.land() == ["/properties/speed"]
    assert not edit.land("theirs")
    assert track.state() == before


@pytest.mark.parametrize(("keep", "end"), [("mine", 8), ("theirs", 3)])
def test_the_revert_of_a_split_contests_a_later_deletion_of_the_piece(track, them, keep, end):
    commit = them.split(3)
    them.remove(3)
    edit = undoing(track, commit)
    assert edit.land() == [""] and not edit.land(keep)
    assert track.state() == [(0, end, 50)]


def test_the_revert_of_a_join_gives_a_later_fix_to_both(track, them):
    them.split(3)
    commit = them.join(0, 3)
    them.fix(speed=30)
    assert not undoing(track, commit).land()
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


@answering_ways
@pytest.mark.parametrize("survivor", [1, 8])
@pytest.mark.parametrize("i_shift", [True, False])
def test_a_fix_is_not_lost_on_ground_that_passes_to_a_neighbour(track, way, tmp_path, survivor, i_shift):
    track.live.commit(track.new((8, 24), speed=50, name="Main"))
    me, them = way(track, tmp_path), Direct(track)
    shifter = me if i_shift else InWorkspace(track)
    shifter.split(1)
    shifter.join(survivor, 9 - survivor)
    (them if i_shift else me).fix(speed=30)
    assert i_shift or not shifter.land()
    assert me.land() == ["/properties/speed"]
    assert not me.land("theirs")
    assert track.state() == ([(0, 8, 30), (8, 24, 50)] if i_shift else [(0, 1, 50), (1, 24, 50)])


@answering_ways
@pytest.mark.parametrize("keep", ["mine", "theirs"])
@pytest.mark.parametrize("fixed", [[0], [8], [0, 8]], ids=str)
def test_no_answer_undoes_their_fix_of_a_road_that_i_only_reshaped(track, them, way, tmp_path, fixed, keep):
    track.live.commit(track.new((8, 24), speed=50, name="Main"))
    me = way(track, tmp_path)
    me.split(1)
    me.join(8, 1)
    for start in fixed:
        them.fix(start, speed=30 + start)
    assert me.land() == ["/properties/speed"] and not me.land(keep)
    border = 1 if keep == "mine" else 8
    assert track.state() == [(0, border, 30 if 0 in fixed else 50), (border, 24, 38 if 8 in fixed else 50)]


@every_way
def test_my_fix_does_not_undo_theirs_of_a_neighbour_that_took_ground(track, them, way, tmp_path):
    track.live.commit(track.new((8, 24), speed=50, name="Main"))
    me = way(track, tmp_path)
    me.fix(speed=30)
    them.write(them.reshaping(track.at(0), (0, 6)), them.reshaping(track.at(8), (6, 24), speed=70))
    assert me.land() == ["/properties/speed"] and not me.land("mine")
    assert track.state() == [(0, 6, 30), (6, 24, 70)]


def test_the_revert_of_a_split_keeps_a_later_fix_of_the_road_itself(track, them):
    commit = them.split(3)
    them.fix(speed=30)
    edit = undoing(track, commit)
    assert edit.land() == ["/properties/speed"] and not edit.land("mine")
    assert track.state() == [(0, 8, 30)]


@answering_ways
@pytest.mark.parametrize("keep", ["mine", "theirs"])
def test_ground_that_passes_to_a_neighbour_is_never_doubled(track, way, tmp_path, keep):
    track.live.commit(track.new((8, 9), speed=50, name="Main"))
    me = way(track, tmp_path)
    me.split(1)
    me.join(8, 1)
    Direct(track).split(4)
    assert me.land() == ["/geometry"] and not me.land(keep)
    assert [one[:2] for one in track.state()] == (
        [(0, 1), (1, 9)] if keep == "mine" else [(0, 4), (4, 8), (8, 9)]
    )


def test_features_that_are_shifted_together_exchange_no_ground(track, them):
    track.live.commit(track.new((8, 16), speed=50, name="Main"))
    me = InWorkspace(track)
    me.write(me.reshaping(track.at(0), (1, 9)), me.reshaping(track.at(8), (9, 17)))
    them.fix(8, speed=30)
    me.place.post("/commit")
    assert track.state() == [(1, 9, 50), (9, 17, 30)]


@pytest.mark.parametrize("mends", [True, False])
def test_a_piece_from_before_a_rebase_does_not_miss_the_fix_that_it_took_in(track, them, mends):
    me, road = InWorkspace(track), track.at(0)
    me.write(track.new((3, 8), **road["properties"]))
    them.fix(speed=30)
    me.place.post("/rebase", {"upTo": me.place.get("/conflicts")["upTo"], "others": "merge"})
    me.write(me.reshaping(road, (0, 3)))
    assert me.land() == ["/properties/speed"]
    if mends:
        me.fix(3, speed=30)
    assert not me.land("merge" if mends else "mine")
    assert track.state() == [(0, 3, 30), (3, 8, 30 if mends else 50)]


def test_a_rebase_that_leaves_the_source_alone_makes_no_piece_clash(track):
    me, road = InWorkspace(track), track.at(0)
    me.write(track.new((3, 8), speed=70))
    me.place.post("/rebase", {"upTo": me.place.get("/conflicts")["upTo"]})
    me.write(me.reshaping(road, (0, 3)))
    me.place.post("/commit")


def test_a_revert_that_wins_against_a_later_join_doubles_no_ground(track, them):
    them.split(3)
    commit = them.split(5, start=3)
    them.join(0, 3)
    edit = undoing(track, commit)
    assert edit.land() and not edit.land("mine")
    assert track.state() == [(0, 3, 50), (3, 8, 50)]


def test_a_split_that_is_sent_in_parts_gets_their_fix(track, them, tmp_path, monkeypatch):
    monkeypatch.setattr(client.offline, "_MOST_EDITS", 1)
    monkeypatch.setattr(client.offline, "_PART_BYTES", 1)
    me = InCheckout(track, tmp_path)
    me.split(3)
    them.fix(speed=30)
    assert not me.land()
    assert track.state() == [(0, 3, 30), (3, 8, 30)]


def test_a_revert_does_not_bring_back_a_road_that_has_returned_and_been_cut_up_again(track, them):
    def cut_up(at):
        one = track.at(0)
        halves = (track.new(half, **one["properties"]) for half in ((0, at), (at, 8)))
        return them.write(delete(track.name, one["id"]), *halves)

    commit = cut_up(3)
    assert not undoing(track, commit).land()
    cut_up(5)
    edit = undoing(track, commit)
    assert not edit.land() or not edit.land("mine")
    assert track.state() == [(0, 8, 50)]


def test_neighbours_that_are_redrawn_with_their_junction_exchange_no_ground(live):
    def road(*vertices):
        return {"type": "LineString", "coordinates": [[9.5 + x / 1e5, 47 + y / 1e5] for x, y in vertices]}

    roads = live.collection()
    old = [road((0, 0), (100, 0)), road((100, 0), (200, 0)), road((50, 1), (150, -1))]
    # The junction leaves both old lines, and the third road now has a vertex on one of them.
    new = [road((0, 0), (110, 2)), road((110, 2), (200, 0)), road((50, 3), (120, 0), (150, -2))]
    ids = live.add(roads, *(feature(shape, speed=50) for shape in old))
    edit = live.workspace(track={"fields": []})
    for id, shape in zip(ids, new, strict=True):
        edit.commit(update(roads, id) | {"patch": {"geometry": shape}})
    live.commit(*(update(roads, id, speed=60 + place) for place, id in enumerate(ids)))
    edit.post("/commit")
    assert [live.item(roads, id)["properties"]["speed"] for id in ids] == [60, 61, 62]


def pair_of_roads(live):
    """The second begins where the first ends."""
    name = live.collection()
    first, second = live.add(name, line((0, 0), (8, 0)), line((8, 0), (16, 0)))

    def redraw(id, *vertices):
        return update(name, id) | {"patch": {"geometry": line(*vertices)["geometry"]}}

    def courses():
        return [live.get(f"/collections/{name}/items/{id}")["geometry"] for id in (first, second)]

    return first, second, redraw, courses


def overrule(edit):
    refusal = edit.call("POST", "/commit", None).json()
    edit.post("/rebase", {"upTo": refusal["upTo"], "others": "mine"})
    edit.post("/commit")
    [clash] = refusal["conflicts"]
    return {piece["id"]: piece["contested"] for piece in clash["pieces"]}


@pytest.mark.parametrize(
    ("my_first", "their_first", "their_second"),
    [
        ([(0, -2), (8, -2)], [(0, 1), (8, 1)], [(6, 0), (7, 0), (8, 2), (16, 2)]),
        ([(0, -2), (8, -2)], [(0, 1), (8, 1), (9, 0), (10, 0)], [(8, 2), (16, 2)]),
    ],
    ids=["it took ground", "it gave ground"],
)
def test_mine_takes_all_my_shapes_and_contests_a_neighbour_that_they_have_drawn_anew(
    live, my_first, their_first, their_second
):
    first, second, redraw, courses = pair_of_roads(live)
    edit = live.workspace()
    edit.commit(redraw(first, *my_first))
    live.commit(redraw(first, *their_first), redraw(second, *their_second))
    assert overrule(edit) == {second: ["/geometry"]}
    assert courses() == [line(*my_first)["geometry"], line((8, 0), (16, 0))["geometry"]]


@pytest.mark.parametrize(
    ("my_first", "their_second"),
    [([(0, -2), (8, -2)], [(6, 0), (16, 0)]), ([(1, 0), (8, 0)], [(6, 0), (7, 0), (8, 2), (16, 2)])],
    ids=["it only took ground", "it would double mine"],
)
def test_a_neighbour_that_mine_would_put_back_is_contested(live, my_first, their_second):
    first, second, redraw, courses = pair_of_roads(live)
    edit = live.workspace()
    edit.commit(redraw(first, *my_first))
    live.commit(redraw(first, (0, 0), (6, 0)), redraw(second, *their_second))
    assert overrule(edit) == {second: ["/geometry"]}
    assert courses() == [line(*my_first)["geometry"], line((8, 0), (16, 0))["geometry"]]


def test_mine_doubles_no_road_that_they_have_joined_and_then_moved(live):
    name = live.collection()
    first, second = live.add(name, line((0, 0), (8, 0)), line((8, 0), (16, 0)))

    def redraw(id, *vertices):
        return update(name, id) | {"patch": {"geometry": line(*vertices)["geometry"]}}

    edit = live.workspace()
    edit.commit(redraw(first, (-4, 0), (0, 0), (8, 0)))
    live.commit(delete(name, first), redraw(second, (0, 0), (8, 0), (16, 0)))
    live.commit(redraw(second, (0, 4), (8, 0), (16, 4)))
    assert overrule(edit) == {second: ["/geometry"]}
    assert live.item(name, second)["geometry"] == line((8, 0), (16, 0))["geometry"]


def test_after_a_merge_a_fix_can_be_given_up_on_one_piece(track, them):
    me = InWorkspace(track)
    me.fix(speed=30)
    them.split(3)
    me.place.post("/rebase", {"upTo": me.place.get("/conflicts")["upTo"], "others": "merge"})
    them.fix(3, speed=70)
    assert me.land() == ["/properties/speed"]
    assert not me.land("theirs")
    assert track.state() == [(0, 3, 30), (3, 8, 70)]
