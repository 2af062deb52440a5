"""Bugs of pieces that are still open."""

import pytest
from service import delete, insert, line, update

from pieces.test_races import overrule

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_fix_reaches_a_stretch_that_mine_has_moved(live):
    name = live.collection()

    def redraw(id, *vertices):
        return update(name, id) | {"patch": {"geometry": line(*vertices)["geometry"]}}

    first, second = live.add(
        name, line((0, 0), (1, 0), (2, 0), speed=50), line((2, 0), (3, 0), (6, 0), speed=50)
    )
    mover = live.workspace()
    mover.commit(redraw(first, (0, 0), (1, 0), (2, 0.9)), redraw(second, (2, 0.9), (3, 0), (6, 0)))
    live.commit(redraw(first, (0, 0), (1, 0), (2, 0), (3, 0), (6, 0)), delete(name, second))
    live.commit(redraw(first, (0, 0), (1, 0), (2, 0), (3, 0)), insert(name, line((3, 0), (6, 0), speed=50)))
    fixer = live.workspace()
    fixer.commit(update(name, first, speed=30))
    overrule(mover)
    clashes = fixer.get("/conflicts")["conflicts"]
    assert [clash["contested"] for clash in clashes] == [["/properties/speed"]]
