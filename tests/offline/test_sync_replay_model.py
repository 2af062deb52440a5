"""Tablets take turns at random edits. After a restore they sync in any order, and the map must come back."""

import random
from contextlib import suppress

import pytest
from backup.test_restore_chains import backed_up
from tablet import client

from .test_sync_replays import Story, road


def wkt_of(vertices):
    return f"LINESTRING({', '.join(f'{x} {y}' for x, y in vertices)})"


def edit(story, tablet, chance, number):
    """Each value is new, so that no version comes twice."""
    name, vertices = chance.choice(sorted(story.shapes().items()))
    kind, new = chance.choice(["fix", "fix", "add", "bend", "split", "remove"]), f"new{number}"
    if kind == "fix":
        tablet.change(name, **{chance.choice(["speed", "lanes"]): 100 + number})
    elif kind == "bend" and len(vertices) > 2:
        tablet.change(name, wkt_of([vertices[0], (vertices[1][0], vertices[1][1] + 0.01), *vertices[2:]]))
    elif kind == "split" and len(vertices) > 2:
        cut = chance.randrange(1, len(vertices) - 1)
        tablet.change(name, wkt_of(vertices[cut:]), copy=True, name=new, varde_id=new)
        tablet.change(name, wkt_of(vertices[: cut + 1]))
    elif kind == "remove" and len(story.shapes()) > 2:
        tablet.remove(name)
    else:
        tablet.change(None, wkt_of((x, 2 + number) for x in range(5)), name=new, varde_id=new, speed=50)


@pytest.mark.parametrize("seed", range(4))
def test_the_map_comes_back_unless_a_tablet_is_asked(make_cluster, tmp_path, seed):
    chance = random.Random(seed)
    roads = (road(*range(10 * n, 10 * n + 7), name=f"r{n}", speed=80, lanes=1) for n in range(3))
    story = Story(make_cluster, tmp_path, *roads)
    tablets, moment = [story.tablet, story.check_out(), story.check_out()], chance.randrange(4)
    for number in range(14):
        if number == moment:
            story.backup = backed_up(story.live, tmp_path / "later")
        tablet = chance.choice(tablets)
        tablet.sync()
        edit(story, tablet, chance, number)
        tablet.sync()
    before = story.shapes(), story.values("speed"), story.values("lanes")
    story.restore()
    for _ in range(14):
        for tablet in chance.sample(tablets, len(tablets)):
            with suppress(client.Conflict):
                tablet.sync()
                tablets.remove(tablet)
    assert tablets or (story.shapes(), story.values("speed"), story.values("lanes")) == before
