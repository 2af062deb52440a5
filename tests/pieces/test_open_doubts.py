"""Known gaps in what is recognised."""

from fields.test_references import Signs
from known import fails_from_here
from service import delete, insert, line, update

from pieces.test_ways import Direct, InCheckout, InWorkspace, Track


def test_the_mine_of_a_sync_keeps_the_tie_to_a_piece_that_lay_far_off(cluster, tmp_path, request):
    track = Track(cluster)
    me, them = InCheckout(track, tmp_path), Direct(track)
    me.split(3)
    them.split(5)
    them.write(them.reshaping(track.at(5), (20, 23)))
    fixer = InWorkspace(track)
    fixer.write(fixer.reshaping(track.at(20), (20, 24)))
    assert not me.land("mine") and track.state() == [(0, 3, 50), (3, 8, 50)]
    [clash] = fixer.place.get("/conflicts")["conflicts"]
    fails_from_here(request, "the answer is sent as a fresh edit, whose ties are recognised anew")
    assert clash.get("pieces")


def test_a_file_may_fix_a_road_and_then_replace_it_by_its_pieces(cluster, request):
    track = Track(cluster)
    signs = Signs(track.live, track.name, "cascade")
    signs.put_up(road := track.at(0))
    pieces = (track.new(half, speed=30, name="Main") for half in [(0, 3), (3, 8)])
    reply = track.live.call(
        "POST", "/transactions", None, json={"writes": [delete(track.name, road["id"]), *pieces]}
    )
    assert len(signs.roads()) == 1
    fails_from_here(request, "new pieces that all have a new value look like a replacement")
    assert reply.status_code == 200


def test_the_mine_of_a_sync_gives_a_joined_road_its_sign_back(cluster, tmp_path, request):
    them = Direct(track := Track(cluster, ids="client"))
    them.split(6)
    signs = Signs(track.live, track.name, "cascade")
    signs.put_up(track.at(6))
    me = InCheckout(track, tmp_path)
    me.split(1)
    them.write(track.new((0, 8), speed=50, name="Main"), delete(track.name, 1), delete(track.name, 2))
    assert not me.land("mine") and track.at(6)["id"] == 2
    fails_from_here(request, "the answer is sent as a fresh edit, so the sign follows the largest piece")
    assert signs.roads() == [2]


def test_a_second_join_that_is_adjusted_is_in_doubt(request, live):
    def road(first, last, moved=None):
        return line(
            *((500000 + x, 6600000 + 0.02 * (x == moved)) for x in range(first, last + 1, 20)), speed=80
        )

    def write(where, *writes):
        return where.commit(*writes, headers={"Content-Crs": "stored"})["ids"]

    def reshape(which, *span):
        return update(roads, which) | {"patch": {"geometry": road(*span)["geometry"]}}

    roads = live.collection(storageCrs="EPSG:25833")
    a, b, c = write(live, *(insert(roads, road(*span)) for span in ((0, 80), (80, 160), (160, 300))))
    edit = live.workspace()
    for step in (reshape(a, 0, 160), delete(roads, b), reshape(c, 280, 300), insert(roads, road(240, 280))):
        write(edit, step)
    write(edit, delete(roads, *write(edit, insert(roads, road(160, 240)))))
    write(edit, reshape(a, 0, 240, 200))
    live.commit(update(roads, c, speed=30))
    (clash,) = edit.get("/conflicts")["conflicts"]
    fails_from_here(request, "a doubt is dropped if its source and its heir each have another sure tie")
    assert clash["contested"]
