"""Open bugs: text that an editor chose reaches a colleague's terminal raw."""

from cluster import varde
from known import fails_from_here
from pieces.test_ways import Direct, InCheckout, Track

HIDING = "one\n\x1b[8m"


def test_the_rules_of_a_collection_quote_a_fields_control_characters(request, live):
    name = live.collection(schema={"properties": {HIDING: {"default": 1}}})
    shown = varde("collection", "rules", name, "--url", live.url).stdout
    assert "by default" in shown
    fails_from_here(request, "the name is printed as it is")
    assert "\x1b" not in shown


def test_the_clash_of_a_sync_quotes_the_control_characters_of_a_pieces_id(request, cluster, tmp_path):
    track = Track(cluster, ids="client")
    me, them = InCheckout(track, tmp_path), Direct(track)
    me.fix(speed=60)
    piece = track.new((3, 8), speed=30, name="Main")
    piece["feature"]["id"] = HIDING
    them.write(them.reshaping(track.at(0), (0, 3)), piece)
    shown = varde("sync", me.path, "--url", track.live.url, check=False).stdout
    assert "with the piece" in shown
    fails_from_here(request, "the id is printed as it is")
    assert "\x1b" not in shown
