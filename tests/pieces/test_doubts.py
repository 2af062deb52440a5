"""A tie that is neither stated nor exact moves nothing. It only asks."""

import uuid

import pytest
from fields.test_references import Signs
from service import delete, feature, insert, line, point, update

from pieces.test_pieces import METRE, area
from pieces.test_races import every_way, overrule
from pieces.test_ways import Direct, InCheckout, InWorkspace, RequestByRequest, Track

ASIDE = 0.005  # Of a track's steps, which is half a metre.


@pytest.fixture(params=["LineString", "Polygon"])
def track(cluster, request):
    return Track(cluster, request.param, "client")


def adjusted_split(editor):
    if isinstance(editor, Direct):
        road = editor.track.at(0, editor.place)
        piece = editor.track.new((3 - ASIDE, 8 + ASIDE), **road["properties"])
        editor.write(editor.reshaping(road, (0, 3)), piece)
    else:
        editor.edit(0, ((None, 3), {}), ((3 - ASIDE, 8 + ASIDE), {}))


def redraw(name, id, one):
    return update(name, id) | {"patch": {"geometry": one["geometry"]}}


def values(live, name):
    return {one["id"]: one["properties"] for one in live.features(name)}


@every_way
@pytest.mark.parametrize("splitter", ["me", "them"])
def test_an_adjusted_split_asks_about_a_fix(track, way, tmp_path, splitter):
    me, them = way(track, tmp_path), Direct(track)
    adjusted_split(me if splitter == "me" else them)
    (them if splitter == "me" else me).fix(speed=30)
    assert me.land() == ["/properties/speed"]
    assert not me.land("mine")
    assert track.state() == [(0, 3, 30), (3, 8, 50)]


@every_way
def test_an_adjusted_split_that_races_nobody_lands(track, way, tmp_path):
    adjusted_split(me := way(track, tmp_path))
    assert not me.land() and track.state() == [(0, 3, 50), (3, 8, 50)]


@pytest.mark.parametrize("way", [InWorkspace, RequestByRequest, InCheckout])
def test_theirs_takes_back_all_of_an_adjusted_split(track, way, tmp_path):
    adjusted_split(me := way(track, tmp_path))
    Direct(track).fix(speed=30)
    assert not me.land("theirs") and track.state() == [(0, 8, 30)]


def test_a_stretch_that_passes_to_a_neighbour_and_is_bent_asks_about_a_fix(live, roads):
    first, second = live.add(roads, line((0, 0), (1, 0), (2, 0), n=1), line((2, 0), (3, 0), n=1))
    me = live.workspace()
    me.commit(update(roads, first, n=2))
    live.commit(
        redraw(roads, first, line((0, 0), (1, METRE))),
        redraw(roads, second, line((1, METRE), (2, 0), (3, 0))),
    )
    assert [clash["contested"] for clash in me.get("/conflicts")["conflicts"]] == [["/properties/n"]]


def test_a_split_into_many_is_sure_once_its_last_piece_has_come(track):
    me, road = RequestByRequest(track), track.at(0)
    pieces = (track.new(stretch, **road["properties"]) for stretch in [(0, 1), (6, 8), (1, 2), (4, 6)])
    me.write(me.reshaping(road, (2, 4)), *pieces)
    Direct(track).fix(speed=30)
    assert not me.land()
    assert [speed for *_, speed in track.state()] == [30] * 5


@pytest.mark.parametrize("new", [area(0, 0, 8, 8), area(7, 0, 12, 9)], ids=["same outline", "same plot"])
def test_a_new_house_and_the_one_that_it_replaces_share_no_values(live, new):
    houses = live.collection()
    [old] = live.add(houses, area(0, 0, 8, 8, building="yes", built=1920))
    me = live.workspace()
    me.commit(update(houses, old, asbestos="yes"))
    live.commit(delete(houses, old), insert(houses, feature(new["geometry"], building="yes", built=2027)))
    [clash] = me.get("/conflicts")["conflicts"]
    assert "" in clash["contested"] and clash["pieces"][0]["contested"] == ["/geometry"]
    overrule(me)
    assert values(live, houses) == {old: {"building": "yes", "built": 1920, "asbestos": "yes"}}


@pytest.mark.parametrize("way", [InWorkspace, InCheckout])
def test_mine_brings_back_a_replaced_feature_with_its_own_fields(track, way, tmp_path):
    me = way(track, tmp_path)
    me.write(me.reshaping(track.at(0), (0, 9))) if way is InWorkspace else me.edit(0, ((0, 9), {}))
    Direct(track).write(delete(track.name, 1), track.new((7, 12), speed=50, lanes=2))
    assert not me.land("mine")
    assert values(track.live, track.name) == {1: {"speed": 50, "name": "Main"}}


def test_a_replacement_that_then_takes_ground_from_its_neighbour_is_still_in_doubt(track):
    me, them = InWorkspace(track), Direct(track)
    me.fix(speed=30)
    them.split(3)
    them.write(delete(track.name, 2), track.new((3, 8), speed=50, name="Canal"))
    them.write(them.reshaping(track.at(0), (0, 2)), them.reshaping(track.at(3), (2, 8)))
    assert me.land() == ["/properties/speed"]


def test_a_road_that_is_lifted_is_no_source_of_one_at_a_third_height(live, roads):
    [road] = live.add(roads, line((0, 0, 1), (8, 0, 1), n=1))
    me = live.workspace()
    me.commit(update(roads, road, n=2))
    live.commit(
        redraw(roads, road, line((0, 0, 99), (4, 0, 99))), insert(roads, line((4, 0, 50), (8, 0, 50), n=1))
    )
    assert not any(clash.get("pieces") for clash in me.get("/conflicts")["conflicts"])


def test_two_replacements_on_one_course_do_not_fuse(live, roads):
    course = (0, 0), (4, 0)
    [old] = live.add(roads, line(*course, highway="track"))
    me = live.workspace()
    me.commit(delete(roads, old), insert(roads, line(*course, waterway="ditch")))
    live.commit(delete(roads, old), insert(roads, line(*course, barrier="fence")))
    assert me.get("/conflicts")["conflicts"][0]["contested"]
    overrule(me)
    assert list(values(live, roads).values()) == [{"waterway": "ditch"}]


@every_way
@pytest.mark.parametrize(("second", "asks"), [({}, False), ({"speed": 10}, True)])
def test_a_new_field_passes_unasked_only_to_a_piece_with_the_same_values(track, way, tmp_path, second, asks):
    Direct(track).write(track.new((20, 21), speed=1, name="Far"))
    Direct(track).write(update(track.name, 1, name=None))
    me = way(track, tmp_path)
    me.fix(name="High")
    Direct(track).split(3, second=second)
    assert me.land() == ["/properties/name"] * asks
    assert track.state("name")[1] == (3, 8, None if asks else "High")


@every_way
def test_a_unique_key_passes_to_no_piece(cluster, way, tmp_path):
    track = Track(cluster, ids="client", indexes=[{"fields": ["name"], "unique": True}])
    me = way(track, tmp_path)
    me.fix(name="High")
    Direct(track).split(3, second={"name": None})
    assert me.land() == ["/properties/name"] and not me.land("mine")
    assert track.state("name") == [(0, 3, "High"), (3, 8, None)]


def test_equal_splits_that_keep_opposite_halves_keep_the_key(cluster):
    track = Track(cluster, ids="client", indexes=[{"fields": ["name"], "unique": True}])
    me, them = InWorkspace(track), Direct(track)
    me.split(3, second={"name": None})
    them.write(them.reshaping(track.at(0), (3, 8)), track.new((0, 3), speed=50))
    assert me.land() == ["/properties/name"] and not me.land("mine")
    assert track.state("name") == [(0, 3, None), (3, 8, "Main")]


@pytest.mark.parametrize("on_delete", ["refuse", "clear", "cascade"])
@pytest.mark.parametrize("end", [4, 8 + ASIDE], ids=["some of its ground", "adjusted"])
@pytest.mark.parametrize("way", [Direct, InWorkspace])
def test_a_doubt_holds_up_a_deletion_until_its_referrers_are_seen_to(track, way, on_delete, end):
    Direct(track).split(3)
    signs, (first, second) = Signs(track.live, track.name, on_delete), (track.at(0), track.at(3))
    signs.put_up(second)
    me, [sign] = way(track), track.live.features(signs.name)
    join = me.reshaping(first, (0, end)), delete(track.name, second["id"])
    if way is Direct:
        refusal = me.place.commit(*join, status=422)
    else:
        me.write(*join)
        join, refusal = (), me.place.post("/commit", status=422)
    assert [one["id"] for one in refusal["violations"]] == [sign["id"]]
    me.write(*join, update(signs.name, sign["id"], road=first["id"]))
    assert way is Direct or not me.land()
    assert signs.roads() == [first["id"]]


@pytest.mark.parametrize(("sources", "roads"), [([2], [1]), ([], [])])
def test_a_statement_settles_a_doubt(track, sources, roads):
    (me := Direct(track)).split(3)
    signs = Signs(track.live, track.name, "cascade")
    signs.put_up(track.at(3))
    me.write(me.reshaping(track.at(0), (0, 8 + ASIDE)) | {"joinedFrom": sources}, delete(track.name, 2))
    assert signs.roads() == roads


@pytest.mark.parametrize("way", [InWorkspace, RequestByRequest, InCheckout])
def test_a_road_that_is_only_trimmed_keeps_its_signs(cluster, way, tmp_path):
    track = Track(cluster, ids="client")
    signs = Signs(track.live, track.name, "cascade")
    signs.put_up(track.at(0))
    me = way(track, tmp_path)
    me.split(1)
    me.remove(0)
    assert not me.land()
    assert signs.roads() == [track.at(1)["id"]]


@pytest.mark.parametrize(
    ("old", "new"),
    [(area(0, 0, 8, 8), area(3, 3, 4, 4)), (line((0, 0), (8, 8)), line((0, 10 * METRE), (8, 9)))],
    ids=["a house in a field", "a road beside it"],
)
def test_what_is_not_near_holds_up_nothing(live, old, new):
    name = live.collection()
    [id] = live.add(name, old)
    signs = Signs(live, name, "cascade")
    live.add(signs.name, point(1, 1, road=id))
    live.commit(delete(name, id), insert(name, new))
    assert signs.roads() == []


def test_a_town_that_is_drawn_anew_is_not_one_clash(live, roads):
    def block(x, aside=0):
        return area(x + aside, aside, x + 1 + aside, 1 + aside, n=x)

    ids = live.add(roads, *map(block, range(20)))
    me = live.workspace()
    me.commit(update(roads, ids[7], n=-1))
    live.commit(*(delete(roads, id) for id in ids), *(insert(roads, block(x, METRE)) for x in range(20)))
    [clash] = me.get("/conflicts")["conflicts"]
    assert [one["theirs"]["properties"] for one in clash["pieces"]] == [{"n": 7}]


@pytest.mark.parametrize("way", [InWorkspace, InCheckout])
@pytest.mark.parametrize("stays", [False, True])
def test_mine_for_one_road_does_not_undo_a_whole_resurvey(cluster, tmp_path, way, stays):
    track, starts = Track(cluster, ids="client"), range(8, 88, 2)
    them = Direct(track)
    them.write(*(track.new((at, at + 2), speed=50, name="Main") for at in starts))
    me = way(track, tmp_path)
    me.fix(speed=30)
    them.write(
        them.reshaping(track.at(0), (0, 7)) if stays else delete(track.name, 1),
        *(delete(track.name, id) for id in range(2, 42)),
        *(track.new((at - 1 - ASIDE, at + 1), speed=50, name="Main") for at in starts),
    )
    if way is InWorkspace:
        assert me.land() and not me.land("mine")
    else:
        assert me.land()
        me.tablet.sync("mine")
    assert track.state() == [(0, 7 if stays else 8, 30), *((at - 1, at + 1, 50) for at in starts)]


def street(track, count):
    """Adds roads beyond the first. Gives their starts, and the writes that draw them anew."""
    starts = range(8, 8 + 2 * count, 2)
    Direct(track).write(*(track.new((at, at + 2), speed=50, name="Main") for at in starts))
    return starts, [
        *(delete(track.name, id) for id in range(2, 2 + count)),
        *(track.new((at + 1 - ASIDE, at + 3), speed=50, name="Main") for at in starts),
    ]


def test_theirs_takes_back_all_of_my_own_resurvey(cluster):
    track = Track(cluster, ids="client")
    starts, resurvey = street(track, 100)
    (me := InWorkspace(track)).write(*resurvey)
    Direct(track).fix(108, speed=30)
    assert not me.land("theirs")
    assert track.state() == [(0, 8, 50), *((at, at + 2, 30 if at == 108 else 50) for at in starts)]


@pytest.mark.parametrize("way", [InWorkspace, InCheckout])
@pytest.mark.parametrize("answer", ["mine", "theirs"])
def test_a_deletion_that_meets_a_resurvey_asks(cluster, tmp_path, way, answer):
    track = Track(cluster, ids="client")
    starts, resurvey = street(track, 20)
    (me := way(track, tmp_path)).remove(24)
    Direct(track).write(*resurvey)
    assert me.land() == ["/geometry"]
    assert not me.land(answer)
    assert track.state() == [(0, 8, 50), *((at + 1, at + 3, 50) for at in starts)]


@pytest.mark.parametrize("way", [InWorkspace, InCheckout])
def test_a_piece_that_a_resurvey_has_extended_asks_about_a_fix(cluster, tmp_path, way):
    track = Track(cluster, ids="client")
    _, resurvey = street(track, 20)
    (me := way(track, tmp_path)).fix(speed=30)
    (them := Direct(track)).split(3)
    piece, (east, south) = track.at(3), track.shape((3, 9))["coordinates"][-1]
    piece["geometry"]["coordinates"].append([east, south + METRE])
    them.write(redraw(track.name, piece["id"], piece), *resurvey)
    assert me.land() == ["/geometry"]
    assert not me.land("theirs")
    assert {speed for *_, speed in track.state()} == {50}


def test_a_road_that_is_fixed_and_then_replaced_by_its_pieces_keeps_its_signs(track):
    signs = Signs(track.live, track.name, "cascade")
    signs.put_up(track.at(0))
    me = RequestByRequest(track)
    me.fix(speed=30)
    me.write(*(track.new(half, speed=30, name="Main") for half in [(0, 3), (3, 8)]), delete(track.name, 1))
    assert not me.land() and signs.roads() == [track.at(3)["id"]]


def test_a_doubt_ends_when_a_later_request_explains_the_piece(live, roads):
    first, second = live.add(roads, line((0, 1), (2, 1), n=0), line((1, 0), (1, 2), n=0))
    me = live.workspace()
    me.commit(redraw(roads, first, line((0, 1), (1, 1))))
    me.commit(insert(roads, line((1, 1), (1, 2), n=0)))
    me.commit(redraw(roads, second, line((1, 0), (1, 1))))
    me.commit(insert(roads, line((1, 1), (2, 1), n=0)))
    live.commit(update(roads, first, n=1), update(roads, second, n=2))
    assert [clash["contested"] for clash in me.get("/conflicts")["conflicts"]] == [[], []]


def test_a_piece_is_in_doubt_once_a_later_request_frees_its_ground(live, roads):
    first, second = live.add(roads, line((0, 0), (1, 0), n=0), line((1, 0), (4, 0), n=0))
    me = live.workspace()
    me.commit(redraw(roads, first, line((0, 0), (1, 0), (4, 0))), delete(roads, second))
    me.commit(insert(roads, line((2, 0), (3, METRE), (4, 0), n=0)))
    me.commit(redraw(roads, first, line((0, 0), (1, 0), (2, 0))))
    live.commit(update(roads, first, n=1), update(roads, second, n=1))
    assert [clash["contested"] for clash in me.get("/conflicts")["conflicts"]] == [["/properties/n"]]


def test_near_is_as_far_from_east_to_west_in_the_north(live, roads):
    [road] = live.add(roads, line((0, 70), (0, 70.1), n=0))
    me, east = live.workspace(), 11 * METRE
    me.commit(update(roads, road, n=1))
    live.commit(
        redraw(roads, road, line((0, 70), (0, 70.05))), insert(roads, line((east, 70.05), (east, 70.1), n=0))
    )
    assert [clash["contested"] for clash in me.get("/conflicts")["conflicts"]] == [["/properties/n"]]


def test_a_plain_split_is_sure_beside_a_great_many_redrawn_vertices(live, roads):
    def trail(aside):
        return line(*((n / 1000, 5 + aside * (n % 2)) for n in range(70_000)))

    road, *others = live.add(roads, line((0, 0), (4, 0), n=0), trail(1e-3), line((0, 5), (1, 6)))
    me = live.workspace()
    me.commit(update(roads, road, n=1))
    live.commit(
        redraw(roads, road, line((0, 0), (1, 0))),
        insert(roads, line((1, 0), (4, 0), n=0)),
        redraw(roads, others[0], trail(2e-3)),
        redraw(roads, others[1], line((0, 5), (1, 7))),
    )
    [clash] = me.get("/conflicts")["conflicts"]
    assert clash["pieces"] and not clash["contested"]


def test_a_sync_that_names_a_source_which_it_does_not_edit_is_refused(track):
    Direct(track).split(3)
    etag = track.at(0)["etag"]
    Direct(track).join(0, 3)
    fix = {"id": 1, "etag": etag, "base": {"properties": {"speed": 50}}, "mine": feature(None, speed=30)}
    piece = {"id": 9, "splitFrom": 2, "mine": feature(track.shape((5, 8)))}
    for edits, status in (([fix, piece], 409), ([piece], 422)):
        body = {"edits": [edit | {"collection": track.name} for edit in edits]}
        track.live.post("/sync", body, status, headers={"Idempotency-Key": uuid.uuid4().hex})
