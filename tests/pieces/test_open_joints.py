"""Bugs of joints that are still open."""

import pytest

from pieces.test_joints import ASIDE, CUT, EAST, MIDDLE, Town

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_mine_does_not_land_a_tear_after_their_piece_has_taken_the_junction(live):
    town, edit = Town(live), live.workspace()
    edit.commit(*town.writes({"e": (ASIDE, EAST)}))
    town.commit({"e": (CUT, EAST), "e2": (MIDDLE, CUT)})
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
    edit.post("/commit", status=422)
