"""What a program needs that shows a workspace to a person, and acts only on what it has shown."""

import sys

import pytest
import shapely.wkb
from cluster import ROOT
from service import feature, line, point

sys.path.insert(0, str(ROOT / "clients/python"))

import varde


def test_an_answer_gives_iso_wkb(live, roads):
    shapes = [point(1, 2), line((1, 2, 3), (1 / 3, 4, 5)), line((1, 2, 3), (2, 4, 5)), feature(None)]
    live.add(roads, *shapes)
    with varde.Client(live.url) as db:
        found = db.search(roads)
    wkbs = found.to_wkb()
    assert sorted(int.from_bytes(wkb[1:5], "little") for wkb in wkbs if wkb) == [1, 1002, 1002]
    assert [wkb and shapely.wkb.loads(wkb) for wkb in wkbs] == [one.shape for one in found]


def test_a_workspace_acts_only_on_what_was_shown(live, roads):
    road, other = live.add(roads, point(1, 2, lanes=1), point(2, 2))
    with varde.Client(live.url) as db:
        edit = db.open_workspace("wider")
        assert edit.get(roads, other, track=False)
        assert live.get(f"/workspaces/{edit.id}/dependencies")["dependencies"] == []
        edit.transact(lambda tx: tx.update(roads, road, {"lanes": 2}))
        db.transact(lambda tx: tx.update(roads, road, {"lanes": 3}))
        review, changes = edit.conflicts(), edit.changes()
        edit.transact(lambda tx: tx.update(roads, road, {"lanes": 4}))
        with pytest.raises(varde.Conflict):
            edit.rebase(review, "mine", exact=True)
        edit.rebase(edit.conflicts(), "mine", exact=True)
        with pytest.raises(varde.Stale):
            edit.commit(shown=changes)
        assert edit.describe()["state"] == "open"
        edit.commit(shown=edit.changes())
        assert db.get(roads, road).properties == {"lanes": 4}
