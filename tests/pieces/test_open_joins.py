"""Known gaps in what "mine" does to joins and joints."""

from known import fails_from_here

from pieces.test_joints import ALL, ASIDE, EAST, FAR, MIDDLE, WEST, Town


def test_a_join_does_not_double_a_road_that_returns_after_mine(live, request):
    town, edit = Town(live), live.workspace()
    town.commit({"n": None})
    edit.commit(*town.writes({"w": None, "e": None, "x": (WEST, MIDDLE, EAST)}))
    town.commit({"e": None})
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
    town.commit({"e": (MIDDLE, EAST)})
    fails_from_here(request, "a deletion that both sides made is no longer an edit after the rebase")
    edit.post("/commit", status=409)


def test_their_parting_does_not_waive_the_rule_for_mine(live, request):
    town, edit = Town(live), live.workspace()
    edit.commit(*town.writes({"e": (ASIDE, EAST)}))
    edit.post("/commit", status=422)
    town.commit({"e": (FAR, EAST)}, headers=ALL)
    edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
    fails_from_here(request, "a parting leaves no note of the line's ends")
    edit.post("/commit", status=422)
